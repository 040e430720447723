//! For each object, the transactions that have speculated on it and have yet to run, in order.
//!
//! A transaction joins the back of all its queues at once, so they cannot form a cycle.

use std::collections::VecDeque;

use foldhash::HashMap;
use hopwire_model::{ObjectId, Version};

use super::Ticket;

/// Each transaction is there with the version that its speculation left.
#[derive(Default)]
pub struct Queues(HashMap<ObjectId, VecDeque<(Ticket, Version)>>);

impl Queues {
    /// The object as it will probably be when all in its queue have run.
    pub fn expected(&self, object: &ObjectId) -> Option<&Version> {
        self.0.get(object)?.back().map(|(_, version)| version)
    }

    pub fn has_queue(&self, object: &ObjectId) -> bool {
        self.0.contains_key(object)
    }

    pub fn first(&self, object: &ObjectId) -> Option<Ticket> {
        self.0.get(object)?.front().map(|(ticket, _)| *ticket)
    }

    pub fn join(&mut self, object: ObjectId, ticket: Ticket, version: Version) {
        self.0.entry(object).or_default().push_back((ticket, version));
    }

    pub fn leave(&mut self, object: &ObjectId, ticket: Ticket) {
        self.change(object, |queue| {
            let place = queue.iter().position(|(other, _)| *other == ticket);
            queue.remove(place.expect("it had joined"));
        });
    }

    /// Takes out `ticket`, if it is still there, with those behind it, whom it returns.
    pub fn cut(&mut self, object: &ObjectId, ticket: Ticket) -> Vec<Ticket> {
        let mut behind = Vec::new();
        self.change(object, |queue| {
            if let Some(place) = queue.iter().position(|(other, _)| *other == ticket) {
                behind.extend(queue.drain(place..).skip(1).map(|(other, _)| other));
            }
        });
        behind
    }

    fn change(&mut self, object: &ObjectId, change: impl FnOnce(&mut VecDeque<(Ticket, Version)>)) {
        let Some(queue) = self.0.get_mut(object) else { return };
        change(queue);
        if queue.is_empty() {
            self.0.remove(object);
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
