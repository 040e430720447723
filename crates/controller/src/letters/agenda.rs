//! When a dispatcher is to look at each letter, and in what order.
//!
//! Of the letters whose time has come, callers take turns. By time alone, one caller's backlog
//! would hold up every other's timers for as long as it took to deliver.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use hopwire_model::{ObjectId, Time};

use crate::state::outbox::Poster;

#[derive(Default)]
pub struct Agenda {
    /// None is empty.
    queues: BTreeMap<Poster, BTreeSet<(Time, ObjectId)>>,
    /// Each queue is either here, under its first time,
    waiting: BTreeSet<(Time, Poster)>,
    /// or here, once that has been seen to pass.
    due: BTreeSet<Poster>,
    last_served: Poster,
}

impl Agenda {
    pub fn insert(&mut self, time: Time, letter: ObjectId, poster: Poster) {
        self.change(poster, |queue| queue.insert((time, letter)));
    }

    pub fn remove(&mut self, time: Time, letter: ObjectId, poster: Poster) {
        self.change(poster, |queue| queue.remove(&(time, letter)));
    }

    /// The next caller's earliest letter. Only the few with letters out, or held back, lack a place.
    pub fn pop_due(
        &mut self,
        now: Time,
        has_place: impl Fn(Poster) -> bool,
    ) -> Option<(ObjectId, Poster)> {
        while let Some(&(_, poster)) = self.waiting.first().filter(|(time, _)| *time <= now) {
            self.waiting.pop_first();
            self.due.insert(poster);
        }
        let later = self.due.range((Excluded(self.last_served), Unbounded));
        let in_turn = later.chain(self.due.range(..=self.last_served));
        self.last_served = in_turn.copied().find(|&poster| has_place(poster))?;
        self.change(self.last_served, BTreeSet::pop_first)
            .map(|(_, letter)| (letter, self.last_served))
    }

    /// `None` if no caller that has a place has a letter.
    pub fn next_time(&self, has_place: impl Fn(Poster) -> bool) -> Option<Time> {
        let overdue = self.due.iter().map(|&poster| (Time::default(), poster));
        let mut all = overdue.chain(self.waiting.iter().copied());
        all.find(|&(_, poster)| has_place(poster)).map(|(time, _)| time)
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    fn change<T>(
        &mut self,
        poster: Poster,
        change: impl FnOnce(&mut BTreeSet<(Time, ObjectId)>) -> T,
    ) -> T {
        let mut queue = self.queues.remove(&poster).unwrap_or_default();
        if let Some((first, _)) = queue.first() {
            self.waiting.remove(&(*first, poster));
            self.due.remove(&poster);
        }
        let result = change(&mut queue);
        if let Some((first, _)) = queue.first() {
            self.waiting.insert((*first, poster));
            self.queues.insert(poster, queue);
        }
        result
    }

    pub fn letters(&self) -> usize {
        self.queues.values().map(BTreeSet::len).sum()
    }
}
