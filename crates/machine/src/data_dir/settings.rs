//! What a restore needs of `cluster.toml`, as the node last ran with it. The file that an operator
//! puts beside the disks may be missing, or from before an edit.

use std::fs;
use std::time::Duration;

use hopwire_model::Digest;
use serde::{Deserialize, Serialize};

use super::offline::{Unsound, read_file};
use super::{DataDir, StoppedDir};
use crate::config::ClusterConfig;

const SETTINGS: &str = "settings";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct NotedSettings {
    pub founding_token: Digest,
    pub receipt_retention: Duration,
    pub dated_id_window: Duration,
}

impl ClusterConfig {
    pub fn noted_settings(&self) -> NotedSettings {
        let Self { operator_token_hash, receipt_retention, dated_id_window, .. } = *self;
        NotedSettings { founding_token: operator_token_hash, receipt_retention, dated_id_window }
    }
}

impl DataDir {
    /// Returns whether the note is safe on the disk. None is better than an outdated one.
    pub fn note_settings(&self, config: &ClusterConfig) -> bool {
        let is_saved = self.cache(SETTINGS, &config.noted_settings());
        if !is_saved {
            drop(fs::remove_file(self.path.join(SETTINGS)));
        }
        is_saved
    }
}

impl StoppedDir {
    pub fn settings(&self) -> Result<Option<NotedSettings>, Unsound> {
        read_file(self.path(), SETTINGS)
    }
}
