//! One limit on the files that a node's stores keep open. A file that finds no room is opened for
//! each read, which is only slower.

use std::ops::Deref;
use std::sync::Arc;

use hopwire_model::FileKind;

use crate::fs::File;

pub struct Descriptors {
    limit: usize,
    /// Each file that is held has a clone.
    count: Arc<()>,
}

/// An open file, which counts against the limit until its last clone is dropped.
#[derive(Clone)]
pub struct Held(Arc<(Arc<dyn File>, Arc<()>)>);

impl Descriptors {
    pub fn new(limit: usize) -> Self {
        Self { limit, count: Arc::default() }
    }

    pub fn held(&self) -> usize {
        Arc::strong_count(&self.count) - 1
    }

    /// Votes read no sealed segment, so those leave half of the room to the rest.
    pub fn has_room_for(&self, kind: FileKind) -> bool {
        self.held() < if kind == FileKind::Segment { self.limit / 2 } else { self.limit }
    }

    /// Even beyond the limit.
    pub fn hold(&self, file: Arc<dyn File>) -> Held {
        Held(Arc::new((file, self.count.clone())))
    }
}

impl Deref for Held {
    type Target = dyn File;

    fn deref(&self) -> &Self::Target {
        &*self.0.0
    }
}
