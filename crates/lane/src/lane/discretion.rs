//! Room in another's tally is reserved last.
//!
//! Others can see a reservation, by the votes that they lose to it, and it shows whether an amount
//! fits. So a member gets one only when nothing of its own can spoil the transaction any more: its key
//! and its objects are granted, and it is first in line on them. It stays there until the room is
//! granted too. Before that, the object is reserved as for a read.
//!
//! A refusal takes no room, so it reserves the range that it relies on at once. Of all else it reserves
//! what its commit would have. Whether the lane has that range already depends on the room, so every
//! transaction that has asked waits for one new grant of the object, whatever it was told.

use foldhash::HashSet;
use hopwire_model::{Moment, ObjectId, Subject, TallyClaim, Version};
use hopwire_vm::Finished;

use super::{Lane, Runner, Ticket};
use crate::Reservation;

/// The objects that are not its payer's, and whose tallies decided what `run` did.
///
/// A refusal is judged by what it has forgone. Its own claims have lost their deltas, and without
/// its delta a plain add looks bounded.
pub fn asked_of_others(
    run: &Finished,
    is_own: impl Fn(&ObjectId, &Version) -> bool,
) -> impl Iterator<Item = &ObjectId> {
    let claims = run.claims_with_reads().enumerate();
    let whole =
        claims.map(|(place, (claim, read))| (run.forgone.get(place).unwrap_or(claim), read));
    let asked = whole.filter(move |(claim, read)| {
        claim.tallies.iter().any(TallyClaim::is_bounded) && !is_own(&claim.object, read)
    });
    asked.map(|(claim, _)| &claim.object)
}

impl Lane {
    /// Takes others' room out of the `needs` of a run, which begin with those of its claims. Returns
    /// the objects that it asked about.
    pub(super) fn withhold_room(
        &mut self,
        ticket: Ticket,
        run: &Finished,
        needs: &mut [(Subject, Reservation)],
        runner: &impl Runner,
    ) -> Vec<Subject> {
        let member = self.member(ticket);
        let is_own =
            |object: &ObjectId, read: &Version| runner.is_own(&member.request, object, read);
        let asked: HashSet<_> = asked_of_others(run, is_own).collect();
        member.withheld.clear();
        if asked.is_empty() {
            return Vec::new();
        }
        let own = run.claims_with_reads().filter(|(claim, read)| is_own(&claim.object, read));
        member.moving.extend(own.map(|(claim, _)| claim.object.clone()));
        let mut subjects = Vec::new();
        for (place, (subject, need)) in needs.iter_mut().enumerate() {
            if subject.object().is_some_and(|object| asked.contains(object)) {
                subjects.push(subject.clone());
                if !run.is_refusal() {
                    let room = std::mem::replace(need, Reservation::READ);
                    member.withheld.push((subject.clone(), room));
                }
            } else if let Some(claim) = run.forgone.get(place) {
                *need = Reservation::of(claim);
            }
        }
        subjects
    }

    /// Only once for each object, or one that runs again in its turn would never be done.
    pub(super) fn ask_afresh(&mut self, ticket: Ticket, asked: Vec<Subject>) {
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        for subject in asked {
            member.asked_in.entry(subject).or_insert_with_key(|it| self.cache.ask_afresh(it));
        }
    }

    /// For a transaction that has all its other grants, and is behind nobody.
    pub(super) fn reserve_room(&mut self, ticket: Ticket, now: Moment) {
        let member = self.member(ticket);
        if !member.withheld.is_empty() {
            let (others, room) =
                (std::mem::take(&mut member.needs), std::mem::take(&mut member.withheld));
            self.need(ticket, room, now);
            self.member(ticket).needs.extend(others);
        }
    }
}
