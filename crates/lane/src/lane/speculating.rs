//! Transactions that touched something which was not reserved, and those that depend on them.
//!
//! Were the first to wait for its grant before the second ran, a counter that names what it creates
//! would serve one transaction a round trip. So its run is kept as a speculation. It queues on each
//! object that it would change, and whoever touches one of those runs on the version that it left,
//! reserves, and queues too. When their grants have come, they take their turns in that order.

use hopwire_model::{Moment, ObjectId};
use hopwire_vm::Finished;

use super::{Lane, Note, Ticket};
use crate::Reservation;

pub struct Speculation {
    /// Taken when its turn comes.
    run: Option<Finished>,
    made: Moment,
    pub queued: Vec<ObjectId>,
}

impl Lane {
    pub(super) fn speculate(&mut self, ticket: Ticket, run: Finished, now: Moment) {
        let mut queued = Vec::new();
        for (claim, read) in run.claims_with_reads() {
            let changes_it = claim.appends() && Reservation::of(claim).is_possessive(read);
            if changes_it || self.queues.has_queue(&claim.object) {
                let left = if claim.appends() { claim.applied_to(read) } else { read.clone() };
                self.queues.join(claim.object.clone(), ticket, left);
                queued.push(claim.object.clone());
            }
        }
        let member = self.member(ticket);
        member.speculation = Some(Speculation { run: Some(run), made: now, queued });
        (member.must_speculate, member.has_run, member.has_fallen) = (false, true, false);
        self.note(Note::Speculated);
        self.speculations.push_back((now, ticket));
        self.consider(ticket);
    }

    /// The speculative run, if the program would do just the same now. Most would, and so run once.
    pub(super) fn take_speculation_if_true(&mut self, ticket: Ticket) -> Option<Finished> {
        let mut run = self.member(ticket).speculation.as_mut()?.run.take()?;
        if run.called_now {
            return None;
        }
        let unpinned = run.reads.iter_mut().filter(|(need, _)| need.at.is_none());
        for (claim, (_, read)) in run.claims.iter().zip(unpinned) {
            *read =
                self.cache.latest(&claim.object).filter(|latest| claim.is_true_of(latest))?.clone();
        }
        Some(run)
    }

    /// Forgets these transactions' speculations, and all that were built on them.
    pub(super) fn speculate_again(&mut self, mut all: Vec<Ticket>) {
        let mut next = 0;
        while let Some(&ticket) = all.get(next) {
            next += 1;
            let member = self.member(ticket);
            member.must_speculate = true;
            for object in member.speculation.take().into_iter().flat_map(|s| s.queued) {
                all.extend(self.queues.cut(&object, ticket));
            }
        }
        all.sort_unstable();
        all.into_iter().for_each(|ticket| self.consider(ticket));
    }

    pub(super) fn leave_queues(&mut self, ticket: Ticket) {
        for object in self.member(ticket).speculation.take().into_iter().flat_map(|s| s.queued) {
            self.queues.leave(&object, ticket);
            if let Some(first) = self.queues.first(&object) {
                self.consider(first);
            }
        }
    }

    /// A grant is this late only after a fault. The transaction goes on waiting for it, but no
    /// longer in front of others.
    pub(super) fn abandon_stalled_speculations(&mut self, now: Moment) {
        let patience = self.timing.grant_patience + 2 * self.votes.duration();
        while let Some((made, ticket)) =
            self.speculations.pop_front_if(|(made, _)| now >= *made + patience)
        {
            if let Some(member) = self.waiting.get(&ticket)
                && member.speculation.as_ref().is_some_and(|speculation| speculation.made == made)
                && member.lacking(&self.cache).is_some()
            {
                self.note(Note::AbandonedSpeculation);
                self.leave_queues(ticket);
                self.consider(ticket);
            }
        }
    }
}
