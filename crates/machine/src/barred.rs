//! What a node tells anyone of the cluster's former machines.

use std::collections::BTreeSet;

use hopwire_model::Digest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BarredUrls {
    /// The version of the catalog that this node has.
    pub version: u64,
    /// A digest of each URL, since anyone may ask.
    pub digests: BTreeSet<String>,
}

impl BarredUrls {
    pub fn has(&self, url: &str) -> bool {
        self.digests.contains(&digest_of(url))
    }
}

pub fn digest_of(url: &str) -> String {
    Digest::of(url.trim_end_matches('/').to_ascii_lowercase().as_bytes()).to_string()
}
