//! The controllers that have lately said that they have a majority, but are slow to commit.
//!
//! Until its first vote comes, such a one is as silent as one that is lost. This only chooses the word
//! that a client is told.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{ControllerId, Moment};

use super::Notices;

/// Outlasts a try, at the end of which the word is chosen.
const BELIEVED_FOR: Duration = Duration::from_millis(1_000);

#[derive(Default)]
pub struct Slowness {
    said_at: BTreeMap<ControllerId, Moment>,
    pub notices: Notices,
}

impl Slowness {
    pub fn note(&mut self, controller: ControllerId, now: Moment) {
        self.said_at.insert(controller, now);
    }

    pub fn has(&self, controller: ControllerId, now: Moment) -> bool {
        self.said_at.get(&controller).is_some_and(|&at| now < at + BELIEVED_FOR)
    }
}
