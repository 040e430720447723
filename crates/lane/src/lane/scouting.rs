//! Fetching what the lane has no copy of. The program itself goes, hopping over the nearest
//! replicas, so one trip brings all that it lacks.

use std::collections::BTreeSet;

use hopwire_model::{ControllerId, Moment, Version};
use hopwire_vm::{Continuation, Invocation, Need};

use super::{Lane, Output, Ticket};
use crate::Return;

#[derive(Debug)]
pub struct Scout {
    pub ticket: Ticket,
    pub invocation: Invocation,
    pub need: Need,
    pub continuation: Continuation,
    /// What the transaction's earlier runs read, and the lane has. It is not worth a long way.
    pub at_hand: BTreeSet<Need>,
}

/// A scout that is away.
pub struct Scouting {
    sought: Need,
    since: Moment,
    /// How many reads the lane had given it.
    given: usize,
}

impl Lane {
    /// What a scout read, or else the controller that it could not reach, if that was why.
    pub fn handle_copies(
        &mut self,
        ticket: Ticket,
        copies: Result<Vec<(Need, Version)>, Option<ControllerId>>,
        now: Moment,
    ) {
        let Some(Scouting { sought, since, given }) =
            self.waiting.get_mut(&ticket).and_then(|member| member.scouting.take())
        else {
            return;
        };
        self.scouts.remove(&sought);
        match copies {
            Ok(copies) => {
                let is_absent =
                    |(need, copy): &(Need, Version)| *need == sought && copy.state.is_none();
                self.member(ticket).scouted_in_vain |= copies.iter().any(is_absent);
                self.member(ticket).scout_took = now.since(since);
                // What the lane gave it at a cut may have been a guess, and so was what it read above this.
                let requested = self.member(ticket).request.invocation.time;
                let closed = requested.max(sought.at.unwrap_or_default().time);
                let news = copies.into_iter().enumerate().filter(|(place, (need, _))| {
                    need.at.is_none() || *place >= given && need.recent_cut(closed).is_none()
                });
                self.take_copies(ticket, news.map(|(_, copy)| copy), now);
                self.ready.push_front(ticket);
            }
            Err(Some(controller)) => self.send_back(ticket, Return::Unreachable(controller)),
            Err(None) => self.send_back(ticket, Return::Blocked(sought.object)),
        }
    }

    pub(super) fn take_copies(
        &mut self,
        ticket: Ticket,
        copies: impl IntoIterator<Item = (Need, Version)>,
        now: Moment,
    ) {
        for (need, copy) in copies {
            match need.at {
                Some(_) => _ = self.member(ticket).past.insert(need, copy),
                // It may have brought back what the lane told it, which need never commit.
                None if self.queues.has_queue(&need.object) => {}
                None => self.cache.offer(need.object, copy, now),
            }
        }
    }

    /// Sends the transaction for `need`, unless another has gone for it already.
    pub(super) fn scout(
        &mut self,
        ticket: Ticket,
        need: Need,
        continuation: Continuation,
        now: Moment,
    ) {
        let leader = self.scouts.get(&need).copied().filter(|_| need.at.is_none());
        self.keep_place(ticket, &continuation, now);
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        (member.is_busy, member.must_speculate, member.has_fallen) = (true, true, false);
        // The takers from a linked queue all follow one scout, and that its head has then moved on
        // is only their turn coming.
        if std::mem::replace(&mut member.has_lacked, true) || leader.is_none() {
            member.relied_on = continuation.relied_on().collect();
        }
        if let Some(leader) = leader {
            let behind = std::mem::take(&mut member.behind);
            return self.member(leader).behind.extend([ticket].into_iter().chain(behind));
        }
        let given = continuation.reads().count();
        member.scouting = Some(Scouting { sought: need.clone(), since: now, given });
        let invocation = member.request.invocation.clone();
        let cached = member.objects().filter(|object| self.cache.latest(object).is_some());
        let latest = cached.map(|object| Need { object: object.clone(), at: None });
        let at_hand = latest.chain(member.past.keys().cloned()).collect();
        self.scouts.insert(need.clone(), ticket);
        self.outputs.push_back(Output::Scout(Box::new(Scout {
            ticket,
            invocation,
            need,
            continuation,
            at_hand,
        })));
    }

    /// Wakes only the first of those behind it. If that must scout too, the rest are spared a run
    /// that would find the same.
    pub(super) fn stop_scouting(&mut self, ticket: Ticket) {
        let member = self.member(ticket);
        let mut behind = std::mem::take(&mut member.behind);
        if let Some(Scouting { sought, .. }) = member.scouting.take() {
            self.scouts.remove(&sought);
        }
        while let Some(first) = behind.pop_front() {
            if let Some(member) = self.waiting.get_mut(&first) {
                member.behind.append(&mut behind);
                self.ready.push_front(first);
            }
        }
    }
}
