//! Letters of one line that are in the lane together, and must arrive in order.
//!
//! Each names the delivery *ahead* of it. Invariant: it joins a batch only while that delivery is in
//! one, or after that has committed here, and it is then dated later. Whatever undoes the one ahead undoes all
//! behind it. That the letter ahead is merely gone would not be enough, since it may have been
//! cancelled while earlier ones still wait. `lab/spec/src/lines.rs` checks these rules.
//!
//! A follower may speculate behind a speculation. It loses its own whenever the one ahead does, so it
//! is never in front of that one in any queue.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use hopwire_model::{Moment, Subject, Time};

use super::{Lane, Member, Ticket};
use crate::{HandOver, InLine};

#[derive(Default)]
pub struct Lines {
    /// Each of these deliveries, with the key of the one ahead of it.
    members: HashMap<Ticket, Option<Subject>>,
    /// The other way round.
    followers: HashMap<Subject, Ticket>,
    /// The keys of those that have lately committed, and until when each is kept.
    delivered: HashSet<Subject>,
    kept_until: VecDeque<(Moment, Subject)>,
    /// The last one's identifier has this time.
    pub delivered_at: Time,
}

/// How far the delivery ahead of a transaction has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ahead {
    /// It is in a batch or has committed, or else there is none.
    Passed,
    Speculating,
    /// It has yet to come, or to run.
    Awaited,
}

impl Lines {
    pub fn remove(&mut self, ticket: Ticket) {
        if let Some(Some(ahead)) = self.members.remove(&ticket)
            && self.followers.get(&ahead) == Some(&ticket)
        {
            self.followers.remove(&ahead);
        }
    }

    /// `member` has committed at `time`. That is remembered `until` then, for a follower that is late.
    pub fn note_commit(&mut self, ticket: Ticket, member: &Member, time: Time, until: Moment) {
        if self.members.contains_key(&ticket) {
            self.delivered.insert(member.key.clone());
            self.kept_until.push_back((until, member.key.clone()));
            self.delivered_at = time;
        }
    }

    pub fn forget(&mut self, now: Moment) {
        while let Some((_, key)) = self.kept_until.pop_front_if(|(until, _)| *until <= now) {
            self.delivered.remove(&key);
        }
    }

    pub fn len(&self) -> usize {
        self.members.len() + self.kept_until.len()
    }
}

impl Lane {
    /// As [`Self::handle_hand_over`], for a delivery that others may follow.
    pub fn handle_letter(&mut self, request: HandOver, InLine { ahead }: InLine, now: Moment) {
        let (ticket, ahead) = (self.next_ticket, ahead.map(Subject::Receipt));
        self.lines.members.insert(ticket, ahead.clone());
        self.handle_hand_over(request, now);
        match self.waiting.contains_key(&ticket) {
            true => self.lines.followers.extend(ahead.map(|ahead| (ahead, ticket))),
            false => self.lines.remove(ticket),
        }
    }

    pub(super) fn ahead_of(&self, ticket: Ticket) -> Ahead {
        let Some(Some(key)) = self.lines.members.get(&ticket) else { return Ahead::Passed };
        // The commit of one that came by itself would not be noted.
        let ahead = self.keys.get(key).filter(|ahead| self.lines.members.contains_key(ahead));
        match ahead.map(|ahead| self.waiting.get(ahead)) {
            _ if self.lines.delivered.contains(key) => Ahead::Passed,
            Some(None) => Ahead::Passed,
            Some(Some(ahead)) if ahead.speculation.is_some() && !ahead.must_speculate => {
                Ahead::Speculating
            }
            _ => Ahead::Awaited,
        }
    }

    /// The delivery with this key has speculated, or joined a batch.
    pub(super) fn wake_follower(&mut self, key: &Subject) {
        if let Some(&follower) = self.lines.followers.get(key) {
            self.consider(follower);
        }
    }

    /// For a waiting transaction that loses its speculation: the follower that must lose its own.
    pub(super) fn speculating_follower(&self, ticket: Ticket) -> Option<Ticket> {
        let follower = self.lines.followers.get(&self.waiting[&ticket].key)?;
        self.waiting.get(follower)?.speculation.as_ref().map(|_| *follower)
    }
}
