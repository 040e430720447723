//! A store's heads, as other threads see them while its replica works.

use std::sync::Arc;

use hopwire_model::{ObjectId, SharedHeads, Version};
use hopwire_slots::{Published, Viewer};

use super::heads::{Heads, Slots};
use crate::files::catalog::Catalog;
use crate::format::filter::Probe;

struct Sharing {
    slots: Viewer<Slots>,
    catalog: Viewer<Catalog>,
}

pub fn share(heads: &Heads, catalog: &Published<Catalog>) -> Arc<dyn SharedHeads> {
    Arc::new(Sharing { slots: heads.viewer(), catalog: catalog.viewer() })
}

impl SharedHeads for Sharing {
    /// A head is given up only after the catalog has its run, so the catalog is asked last.
    fn version(&self, object: &ObjectId) -> Option<Version> {
        self.slots.read(|slots| slots.version(object))?.or_else(|| {
            let probe = Probe::of(object.as_str().as_bytes());
            let may_have = |it: &Catalog| it.runs_for(object).any(|run| run.may_hold(probe));
            (!self.catalog.read(may_have)?).then(Version::default)
        })
    }
}
