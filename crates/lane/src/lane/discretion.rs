//! Room in another's tally is reserved last.
//!
//! Others can see a reservation, by the votes that they lose to it, and it shows whether an amount
//! fits. So a member gets one only when nothing of its own can spoil the transaction any more: its key
//! and its objects are granted, and it is first in line on them. It stays there until the room is
//! granted too. Before that, the object is reserved as for a read, whatever the run was told.

use foldhash::HashSet;
use hopwire_model::{Moment, ObjectId, Subject, TallyClaim, Version};
use hopwire_vm::Finished;

use super::{Lane, Runner, Ticket};
use crate::Reservation;

/// The objects that are not its payer's, and whose tallies decided what `run` did.
pub fn asked_of_others(
    run: &Finished,
    is_own: impl Fn(&ObjectId, &Version) -> bool,
) -> impl Iterator<Item = &ObjectId> {
    let asked = run.claims_with_reads().filter(move |(claim, read)| {
        claim.tallies.iter().any(TallyClaim::is_bounded) && !is_own(&claim.object, read)
    });
    asked.map(|(claim, _)| &claim.object)
}

impl Lane {
    /// Takes others' room out of the `needs` of a run.
    pub(super) fn withhold_room(
        &mut self,
        ticket: Ticket,
        run: &Finished,
        needs: &mut [(Subject, Reservation)],
        runner: &impl Runner,
    ) {
        let member = self.member(ticket);
        let is_own =
            |object: &ObjectId, read: &Version| runner.is_own(&member.request, object, read);
        let asked: HashSet<_> = asked_of_others(run, is_own).collect();
        member.withheld.clear();
        if asked.is_empty() {
            return;
        }
        let own = run.claims_with_reads().filter(|(claim, read)| is_own(&claim.object, read));
        member.moving.extend(own.map(|(claim, _)| claim.object.clone()));
        for (subject, need) in needs {
            if subject.object().is_some_and(|object| asked.contains(object)) {
                member.withheld.push((subject.clone(), std::mem::replace(need, Reservation::READ)));
            }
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
