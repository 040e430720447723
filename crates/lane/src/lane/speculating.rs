//! Transactions that touched something which was not reserved, and those that depend on them.
//!
//! Were the first to wait for its grant before the second ran, a counter that names what it creates
//! would serve one transaction a round trip. So its run is kept as a speculation. It queues on each
//! object that it would change, and whoever touches one of those runs on the version that it left,
//! reserves, and queues too. When their grants have come, they take their turns in that order.
//!
//! One that only reads a pointer, or is away scouting, would be overtaken by the pointer's writers,
//! and want another object at every run. So once an object has changed under a transaction, it
//! queues on that one too. To queue on all that is read would put the whole lane in line.

use hopwire_model::{Moment, ObjectId};
use hopwire_vm::{Continuation, Finished};

use super::{Lane, Note, Ticket};
use crate::Reservation;

pub struct Speculation {
    /// Taken when its turn comes. One that is scouting has none.
    run: Option<Finished>,
    made: Moment,
    pub queued: Vec<ObjectId>,
}

impl Lane {
    pub(super) fn speculate(&mut self, ticket: Ticket, run: Finished, now: Moment) {
        let (mut queued, moving) = (Vec::new(), &self.waiting[&ticket].moving);
        for (claim, read) in run.claims_with_reads() {
            let changes_it = claim.appends() && Reservation::of(claim).is_possessive(read);
            if changes_it || moving.contains(&claim.object) || self.queues.has_queue(&claim.object)
            {
                let left = if claim.appends() { claim.applied_to(read) } else { read.clone() };
                self.queues.join(claim.object.clone(), ticket, left);
                queued.push(claim.object.clone());
            }
        }
        let member = self.member(ticket);
        member.speculation = Some(Speculation { run: Some(run), made: now, queued });
        (member.must_speculate, member.has_run, member.has_fallen) = (false, true, false);
        let key = member.key.clone();
        self.note(Note::Speculated);
        self.speculations.push_back((now, ticket));
        self.consider(ticket);
        self.wake_follower(&key);
    }

    /// For a transaction that must wait for a scout. Others speculate as if it will change nothing.
    pub(super) fn keep_place(&mut self, ticket: Ticket, run: &Continuation, now: Moment) {
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        let mut queued = Vec::new();
        for (need, read) in run.reads() {
            if need.at.is_none() && member.moving.contains(&need.object) {
                self.queues.join(need.object.clone(), ticket, read.clone());
                queued.push(need.object.clone());
            }
        }
        if !queued.is_empty() {
            member.speculation = Some(Speculation { run: None, made: now, queued });
            member.has_run = true;
            self.note(Note::KeptPlace);
            self.speculations.push_back((now, ticket));
        }
    }

    /// Before a run that follows a scout. If it kept a place, it runs there, and those behind it
    /// speculate again afterwards.
    pub(super) fn return_to_place(&mut self, ticket: Ticket) {
        if self.waiting[&ticket].speculation.is_some() {
            // It is about to run, and must not be made ready as well.
            self.member(ticket).is_busy = true;
            self.speculate_again(vec![ticket]);
            self.member(ticket).is_busy = false;
        }
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        for claim in std::mem::take(&mut member.relied_on) {
            let found = self.queues.expected(&claim.object).or(self.cache.latest(&claim.object));
            if found.is_some_and(|version| !claim.is_true_of(version)) {
                member.moving.insert(claim.object);
            }
        }
    }

    /// The speculative run, if the program would do just the same now. Most would, and so run once.
    pub(super) fn take_speculation_if_true(&mut self, ticket: Ticket) -> Option<Finished> {
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        let mut run = member.speculation.as_mut()?.run.take()?;
        let mut is_true = !run.called_now;
        let unpinned = run.reads.iter_mut().filter(|(need, _)| need.at.is_none());
        for (turn, (claim, (_, read))) in run.claims.iter().zip(unpinned).enumerate() {
            if member.unreserved.copy(&claim.object, turn).is_some() {
                continue;
            }
            match self.cache.latest(&claim.object).filter(|latest| claim.is_true_of(latest)) {
                Some(latest) => *read = latest.clone(),
                None => {
                    member.moving.insert(claim.object.clone());
                    is_true = false;
                }
            }
        }
        is_true.then_some(run)
    }

    /// Forgets these transactions' speculations, and all that were built on them.
    pub(super) fn speculate_again(&mut self, mut all: Vec<Ticket>) {
        let mut next = 0;
        while let Some(&ticket) = all.get(next) {
            next += 1;
            all.extend(self.speculating_follower(ticket));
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

    /// A grant or a scout is this late only after a fault. The transaction goes on waiting for it,
    /// but no longer in front of others.
    pub(super) fn abandon_stalled_speculations(&mut self, now: Moment) {
        let patience = self.timing.grant_patience + 2 * self.votes.duration();
        while let Some((made, ticket)) =
            self.speculations.pop_front_if(|(made, _)| now >= *made + patience)
        {
            if let Some(member) = self.waiting.get(&ticket)
                && member.speculation.as_ref().is_some_and(|speculation| speculation.made == made)
                && (member.must_speculate || member.lacking(&self.cache).is_some())
            {
                self.note(Note::AbandonedSpeculation);
                self.leave_queues(ticket);
                self.speculate_again(Vec::from_iter(self.speculating_follower(ticket)));
                self.consider(ticket);
            }
        }
    }
}
