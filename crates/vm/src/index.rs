//! Finding an object in a footprint, in a time that does not depend on how many there are.

use foldhash::HashMap;

use crate::Need;
use crate::footprint::{Handle, Touched};

/// Most transactions have no more objects than this, and are quicker without a table.
const SCANNED_MAX: usize = 16;

/// It does not travel. Each machine fills it as it is needed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    handles: HashMap<Need, Handle>,
    indexed: usize,
}

impl Index {
    /// The first place of `need` among `objects`, which may only have grown since the last call.
    pub fn find(&mut self, need: &Need, objects: &[Touched]) -> Option<Handle> {
        if objects.len() <= SCANNED_MAX {
            return objects.iter().position(|touched| touched.need() == need).map(|i| i as Handle);
        }
        for (place, touched) in objects.iter().enumerate().skip(self.indexed) {
            self.handles.entry(touched.need().clone()).or_insert(place as Handle);
        }
        self.indexed = objects.len();
        self.handles.get(need).copied()
    }
}

/// It says nothing that the objects do not.
impl PartialEq for Index {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Index {}
