//! Rations the programs that one turn may run.
//!
//! Running a program is the dearest thing that a replica does, and the only one that brings more
//! work. Taken as they come, a burst of them would make a turn so long that the group lost its
//! leader, and the election would save up the next burst. So what exceeds the ration waits here,
//! while heartbeats, votes and outcomes go ahead.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::Moment;

use super::lobby::Stay;
use crate::message::Run;

#[derive(Default)]
pub struct Backlog {
    waiting: VecDeque<Queued>,
    run_this_turn: usize,
}

pub struct Queued {
    pub run: Box<Run>,
    pub stay: Stay,
    since: Moment,
}

impl Backlog {
    pub fn push(&mut self, run: Box<Run>, stay: Stay, now: Moment) {
        self.waiting.push_back(Queued { run, stay, since: now });
    }

    pub fn has_room(&self, ration: usize) -> bool {
        self.waiting.is_empty() && self.run_this_turn < ration
    }

    pub fn pop_within(&mut self, ration: usize) -> Option<Queued> {
        self.waiting.pop_front_if(|_| self.run_this_turn < ration)
    }

    pub fn count_run(&mut self) {
        self.run_this_turn += 1;
    }

    pub fn end_turn(&mut self) {
        self.run_this_turn = 0;
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// How long the first in line has waited.
    pub fn delay(&self, now: Moment) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |first| now.since(first.since))
    }
}
