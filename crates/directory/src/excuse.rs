//! When the override lets the time be told after an accepted loss.
//!
//! It excuses controllers that are gone, and not nodes that are still giving back their copies of the
//! catalog. A token that they gave back after the time was told would be taken for revoked.

use std::collections::BTreeMap;

use hopwire_model::NodeId;

use crate::catalog::Edition;
use crate::{Catalog, CatalogVersion};

/// About 10 s. A node that has died since its poll, or does not hear, is awaited no longer.
const IDLE_LOOKS_MAX: u32 = 20;

#[derive(Debug, Default)]
pub(crate) struct Excuse {
    /// Each node's last word: the edition of its copy, and the last deployment in its log.
    heard: BTreeMap<NodeId, (Edition, CatalogVersion)>,
    version: CatalogVersion,
    /// How often the catalog was found at that version. A count, since this process may be paused.
    idle_looks: u32,
}

impl Excuse {
    pub fn note_poll(&mut self, from: NodeId, copy: Edition, deployment: CatalogVersion) {
        self.heard.insert(from, (copy, deployment));
    }

    /// To be asked twice a second. `can_log` is whether a copy could be taken back now.
    pub fn is_in_force(&mut self, catalog: &Catalog, can_log: bool) -> bool {
        let is_idle = std::mem::replace(&mut self.version, catalog.version()) == self.version;
        self.idle_looks = if is_idle && can_log { self.idle_looks.saturating_add(1) } else { 0 };
        self.idle_looks >= IDLE_LOOKS_MAX
            || self.heard.values().all(|&(copy, deployment)| catalog.has_all_of(copy, deployment))
    }
}
