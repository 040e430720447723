//! The deliveries to one controller: which are under way, and whose turn is next.

use std::collections::BTreeMap;

use hopwire_model::{Moment, ObjectId, Shares, Time};
use hopwire_task::View;

use super::agenda::Agenda;
use super::pacing::Pacing;
use super::windows::Windows;
use crate::state::outbox::Poster;

#[derive(Default)]
pub struct Round {
    /// When to look at each letter next. One that has gone, or must wait its turn, is then dropped.
    pub agenda: Agenda,
    /// In the usual places, or those for slow ones.
    out: BTreeMap<u64, Out>,
    /// In places that their posters have earned.
    earned: BTreeMap<u64, Out>,
    /// Of those that are in the usual places.
    shares: Shares<Poster>,
    /// Of those that have stepped aside, since they are slow.
    slow: Shares<Poster>,
    /// After a delivery has found the controller, or the gateway, unable to take it.
    pub resume_at: Time,
}

pub struct Out {
    pub letter: ObjectId,
    pub poster: Poster,
    /// Its poster, unless it went out of turn.
    pub place_of: Poster,
    /// It went behind a letter that had yet to arrive.
    pub is_follower: bool,
    pub since: Moment,
    pub is_earned: bool,
    pub has_stepped_aside: bool,
}

/// What holds posters back, and lets them go faster, in all rounds alike.
#[derive(Default)]
pub struct Posters {
    pub pacing: Pacing,
    pub windows: Windows,
}

impl Round {
    pub fn is_empty(&self) -> bool {
        self.agenda.is_empty() && self.count_out() == 0
    }

    pub fn count_out(&self) -> usize {
        self.out.len() + self.earned.len()
    }

    /// For a poster whose turn [`Self::pop_due`] has just given.
    pub fn needs_earned_place(&self, poster: Poster, view: &View) -> bool {
        !has_usual_place(poster, &self.shares, self.out.len(), view)
    }

    pub fn begin(&mut self, serial: u64, out: Out, windows: &mut Windows) {
        windows.note_departure(out.place_of, out.is_earned);
        if out.is_earned {
            self.earned.insert(serial, out);
        } else {
            self.shares.add(&out.place_of, 1);
            self.out.insert(serial, out);
        }
    }

    /// `None` if that delivery is not this round's.
    pub fn end(
        &mut self,
        serial: u64,
        is_settled: bool,
        windows: &mut Windows,
        view: &View,
    ) -> Option<Out> {
        let out = self.earned.remove(&serial).or_else(|| self.out.remove(&serial))?;
        if !out.is_earned {
            if out.has_stepped_aside { &mut self.slow } else { &mut self.shares }
                .remove(&out.place_of, 1);
        }
        let took = is_settled.then(|| view.now.since(out.since));
        windows.note_answer(out.place_of, out.is_earned, took, view);
        Some(out)
    }

    /// A try that has met silence may last for its whole timeout, while later ones would learn of the
    /// loss at once. So slow ones move to as many places again, which are shared out in the same way.
    pub fn set_slow_aside(&mut self, view: &View) {
        // By then a node that met silence has found a whole controller to be lost.
        let is_slow = |out: &&mut Out| out.since + 2 * view.timing.relaunch_after <= view.now;
        for Out { place_of, has_stepped_aside, .. } in self.out.values_mut().take_while(is_slow) {
            if !*has_stepped_aside && self.slow.has_place_for(place_of, view.limits.deliveries) {
                *has_stepped_aside = true;
                self.shares.remove(place_of, 1);
                self.slow.add(place_of, 1);
            }
        }
    }

    pub fn next_look(&self, posters: &Posters, view: &View) -> Option<Time> {
        if view.catalog().is_closed() {
            return None;
        }
        let may_go = |poster| posters.may_go(poster, &self.shares, self.out.len(), view);
        Some(self.resume_at.max(self.agenda.next_time(may_go)?))
    }

    /// A letter, and whose turn it was.
    pub fn pop_due(
        &mut self,
        now: Time,
        posters: &Posters,
        view: &View,
    ) -> Option<(ObjectId, Poster)> {
        if self.next_look(posters, view)? > now {
            return None;
        }
        self.agenda
            .pop_due(now, |poster| posters.may_go(poster, &self.shares, self.out.len(), view))
    }
}

impl Posters {
    fn may_go(&self, poster: Poster, usual: &Shares<Poster>, out: usize, view: &View) -> bool {
        (has_usual_place(poster, usual, out, view) || self.windows.has_place(poster, view))
            && !self.pacing.holds(poster)
    }
}

/// A delivery may keep its place for minutes, so no caller takes more places than it leaves free. One
/// that has none may have a spare one. So many are `out`, with the slow ones.
fn has_usual_place(poster: Poster, usual: &Shares<Poster>, out: usize, view: &View) -> bool {
    let limits = view.limits;
    out < limits.deliveries + limits.spare_deliveries
        && (usual.of(&poster) == 0 || usual.has_place_for(&poster, limits.deliveries))
}
