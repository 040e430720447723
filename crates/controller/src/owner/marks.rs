//! The objects that a lane has lately found hot.
//!
//! Marks travel in the log, so that every replica can tell a passing program that a vote of its own
//! would be wasted. They are hints, and are in no checkpoint.

use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{Moment, ObjectId};

use crate::limits::Footprint;

const MARK_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Marks(HashMap<ObjectId, Moment>);

impl Marks {
    pub fn mark(&mut self, objects: &[ObjectId], now: Moment) {
        self.0.extend(objects.iter().map(|object| (object.clone(), now + MARK_LIFE)));
    }

    pub fn is_hot(&self, object: &ObjectId) -> bool {
        self.0.contains_key(object)
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|_, until| now < *until);
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("hot objects", self.0.len());
    }
}
