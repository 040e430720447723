//! The objects that a lane has lately found hot.
//!
//! Marks travel in the log, so that every replica can tell a passing program that a vote of its own
//! would be wasted. They are hints, and are in no checkpoint.

use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{Moment, ObjectId};
use hopwire_task::Footprint;

const MENTIONS_PER_LIFE: u32 = 8;

#[derive(Default)]
pub struct Marks(HashMap<ObjectId, Moment>);

impl Marks {
    /// Each mention adds a part of the `longest` life.
    pub fn mark(&mut self, objects: &[ObjectId], longest: Duration, now: Moment) {
        for object in objects {
            let until = self.0.entry(object.clone()).or_insert(now);
            *until = ((*until).max(now) + longest / if hopwire_lane::off(4) { 1 } else { MENTIONS_PER_LIFE }).min(now + longest);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_meeting_marks_an_object_briefly_and_many_for_a_whole_life() {
        let [warm, hot]: [ObjectId; 2] = ["cell:warm", "cell:hot"].map(|id| id.parse().unwrap());
        let (mut marks, life) = (Marks::default(), Duration::from_secs(10));
        marks.mark(std::slice::from_ref(&warm), life, Moment(0));
        marks.mark(&vec![hot.clone(); 100], life, Moment(0));
        let marked = [1, 2, 9, 10].map(|seconds| {
            marks.expire(Moment(0) + Duration::from_secs(seconds));
            [&warm, &hot].map(|object| marks.is_hot(object))
        });
        assert_eq!(marked, [[true, true], [false, true], [false, true], [false, false]]);
    }
}
