//! Rations the large prepares that one turn may judge, and shares that out among their payers.
//!
//! A vote on thousands of objects takes as long as a long run. Taken as they come, a burst of them
//! would hold up heartbeats, and everybody else's votes. To wait here is no more than to be late on
//! the network, and to be dropped no more than to be lost there.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::{AttemptId, Moment, NodeId};

use super::mailbag::Poster;
use super::quarters::Berth;
use crate::message::Prepare;

/// Both as [`super::quarters`] weighs a prepare: about 100 objects, and 8,000.
pub const LARGE_BYTES: usize = 16 << 10;
const BYTES_PER_TURN: usize = 1 << 20;

#[derive(Default)]
pub struct LargeVotes {
    /// Whoever is first goes next, and then to the back. None of the lines is empty.
    payers: VecDeque<(Poster, VecDeque<Waiting>)>,
    bytes_this_turn: usize,
}

pub struct Waiting {
    pub sender: NodeId,
    pub prepare: Box<Prepare>,
    pub since: Moment,
    pub berth: Berth,
}

impl LargeVotes {
    /// Whether one of this size may be judged at once. If so, it counts against this turn.
    pub fn admits(&mut self, bytes: usize) -> bool {
        let has_room = self.is_empty() && self.bytes_this_turn < BYTES_PER_TURN;
        self.bytes_this_turn += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn has(&self, attempt: AttemptId) -> bool {
        self.all().any(|waiting| waiting.prepare.attempt == attempt)
    }

    pub fn push(&mut self, payer: Poster, waiting: Waiting) {
        match self.payers.iter_mut().find(|(other, _)| *other == payer) {
            Some((_, line)) => line.push_back(waiting),
            None => self.payers.push_back((payer, [waiting].into())),
        }
    }

    /// The next, if this turn has room for one.
    pub fn pop(&mut self) -> Option<Waiting> {
        let has_room = self.bytes_this_turn < BYTES_PER_TURN;
        let (payer, mut line) = self.payers.pop_front_if(|_| has_room)?;
        let waiting = line.pop_front()?;
        if !line.is_empty() {
            self.payers.push_back((payer, line));
        }
        self.bytes_this_turn += waiting.berth.bytes();
        Some(waiting)
    }

    pub fn drop_older_than(&mut self, age: Duration, now: Moment) {
        self.payers.retain_mut(|(_, line)| {
            line.retain(|waiting| now < waiting.since + age);
            !line.is_empty()
        });
    }

    pub fn end_turn(&mut self) {
        self.bytes_this_turn = 0;
    }

    /// The longest wait.
    pub fn delay(&self, now: Moment) -> Duration {
        self.all().map(|waiting| now.since(waiting.since)).max().unwrap_or_default()
    }

    pub fn len(&self) -> usize {
        self.all().count()
    }

    pub fn is_empty(&self) -> bool {
        self.payers.is_empty()
    }

    fn all(&self) -> impl Iterator<Item = &Waiting> {
        self.payers.iter().flat_map(|(_, line)| line)
    }
}
