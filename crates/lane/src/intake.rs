//! Takes each hand-over at most once.
//!
//! A gateway tells its client `aborted` when a hand-over is returned. So a duplicate of the message
//! must not be run afterwards, and one that was run must not be returned afterwards. A hand-over
//! names a node and is never forwarded, so it is enough that the node's process remembers. It
//! ignores those that an earlier process may have seen.

use std::collections::BTreeSet;

use hopwire_model::{Moment, Time};

use crate::{HandOver, HandOverId};

#[derive(Default)]
pub struct Intake {
    /// A time that had not passed when this process started.
    started: Option<Time>,
    /// Hand-overs with deadlines up to here are forgotten.
    forgotten: Time,
    has_time: bool,
    seen: BTreeSet<HandOverId>,
    /// When, by this node's own clock, all their deadlines will have passed.
    overdue: Moment,
}

impl Intake {
    /// `started` had not passed when this process did, and `passed` has now.
    pub fn tell_time(&mut self, started: Option<Time>, passed: Option<Time>, now: Moment) {
        (self.started, self.has_time) = (started, passed.is_some());
        if let Some(passed) = passed {
            self.forget(passed);
        } else if let Some(last) = self.seen.last().filter(|_| now >= self.overdue) {
            // To forget too soon is safe, since whatever is forgotten is ignored.
            self.forget(last.deadline);
        }
    }

    fn forget(&mut self, passed: Time) {
        self.forgotten = self.forgotten.max(passed);
        while self.seen.first().is_some_and(|first| first.deadline <= self.forgotten) {
            self.seen.pop_first();
        }
    }

    /// Whether this node has surely never seen it before. If not, it must not even be answered.
    pub fn admits(&mut self, hand_over: &HandOver, now: Moment) -> bool {
        if !self.has_time {
            self.forget(hand_over.sent);
        }
        self.overdue = self.overdue.max(now + hand_over.id.deadline.since(hand_over.sent));
        self.started.is_some_and(|started| started < hand_over.sent)
            && self.forgotten < hand_over.id.deadline
            && self.seen.insert(hand_over.id)
    }

    pub fn remembered(&self) -> usize {
        self.seen.len()
    }
}
