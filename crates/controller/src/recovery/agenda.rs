//! Attempts in the order in which they are due, so that a tick touches only those that it acts on.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hopwire_model::{AttemptId, Moment};

/// An attempt stays here until it is due, even if it has ended.
#[derive(Default)]
pub struct Agenda(BinaryHeap<Reverse<(Moment, AttemptId)>>);

impl Agenda {
    pub fn add(&mut self, due: Moment, attempt: AttemptId) {
        self.0.push(Reverse((due, attempt)));
    }

    /// The one that has been due for longest.
    pub fn pop_due(&mut self, now: Moment) -> Option<AttemptId> {
        self.0.peek().filter(|Reverse((due, _))| *due <= now)?;
        self.0.pop().map(|Reverse((_, attempt))| attempt)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<(Moment, AttemptId)> for Agenda {
    fn from_iter<I: IntoIterator<Item = (Moment, AttemptId)>>(all: I) -> Self {
        Self(all.into_iter().map(Reverse).collect())
    }
}
