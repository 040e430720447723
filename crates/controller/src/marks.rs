//! The objects that a lane has lately found hot.
//!
//! Marks travel in the log, so that every replica can tell a passing program that a vote of its own
//! would be wasted. They are hints, and are in no checkpoint.

use foldhash::HashMap;
use hopwire_model::{Moment, ObjectId};
use hopwire_task::Footprint;

#[derive(Default)]
pub struct Marks(HashMap<ObjectId, Moment>);

impl Marks {
    pub fn mark(&mut self, objects: &[ObjectId], until: Moment) {
        self.0.extend(objects.iter().map(|object| (object.clone(), until)));
    }

    pub fn is_hot(&self, object: &ObjectId) -> bool {
        self.0.contains_key(object)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|_, until| now < *until);
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("hot objects", self.0.len());
    }
}
