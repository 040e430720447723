//! A lane's objects: their values, and the reservations that keep those true.
//!
//! A transaction *pins* what it needs until it is decided. The cache asks each leader for the sum of
//! those needs, renews that while it lasts, and releases it afterwards. The value stays a while
//! longer, as a copy that is good enough to speculate on.

mod slot;
mod versions;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{AttemptId, Claim, ControllerId, Moment, ObjectId, Subject, Topology, Version};

use self::slot::{News, Slot};
use self::versions::Versions;
use crate::lane::Ticket;
use crate::{Ask, Grant, LaneId, Reservation, Reserve, Timing};

/// A leader keeps a mark for several times as long.
const MARK_EVERY: Duration = Duration::from_secs(1);
const COPY_BYTES_MAX: usize = 64 << 20;
/// A grant can be overtaken by the outcomes of so many batches, and still be understood.
const COMMITS_REMEMBERED: usize = 8;

pub struct Cache {
    lane: LaneId,
    topology: Topology,
    timing: Timing,
    slots: HashMap<Subject, Slot>,
    /// To be looked at before the next message.
    changed: Vec<Subject>,
    hot: Vec<ObjectId>,
    /// Of the next message.
    number: u64,
    /// Each entry counts only if it is still the slot's `due`.
    renewals: VecDeque<(Moment, Subject)>,
    evictions: VecDeque<(Moment, Subject, usize)>,
    copy_bytes: usize,
    commits: VecDeque<AttemptId>,
}

impl Cache {
    /// `number` should be above every message's that an earlier lane on this node sent. If it is
    /// not, leaders ignore this one for as long as a reservation lives.
    pub fn new(lane: LaneId, topology: Topology, timing: Timing, number: u64) -> Self {
        let (slots, changed, hot, renewals, evictions, copy_bytes, commits) = Default::default();
        Self {
            lane,
            topology,
            timing,
            slots,
            changed,
            hot,
            number,
            renewals,
            evictions,
            copy_bytes,
            commits,
        }
    }

    /// The version on which the next transaction would run, if there is even a copy.
    pub fn latest(&self, object: &ObjectId) -> Option<&Version> {
        Some(&self.slots.get(&Subject::Object(object.clone()))?.versions.as_ref()?.latest)
    }

    pub fn covers(&self, subject: &Subject, need: &Reservation) -> bool {
        self.slots.get(subject).is_some_and(|slot| slot.covers(need))
    }

    /// Asks for `subject`, which is pinned, even if enough of it is held. Returns the message's number.
    pub fn ask_afresh(&mut self, subject: &Subject) -> u64 {
        let slot = self.slots.get_mut(subject).expect("it was pinned");
        slot.wanted_after = self.number;
        note_change(slot, subject, &mut self.changed);
        self.number
    }

    pub fn is_granted_after(&self, subject: &Subject, number: u64) -> bool {
        self.slots.get(subject).is_some_and(|slot| slot.granted_after >= number)
    }

    /// Takes a replica's copy, unless the lane knows better.
    pub fn offer(&mut self, object: ObjectId, copy: Version, now: Moment) {
        let (owner, subject) = (self.topology.owner(&object), Subject::Object(object));
        let slot = self.slots.entry(subject.clone()).or_insert_with(|| Slot::new(owner));
        let is_doubtful = slot.held.is_none() && now >= slot.trusted_until;
        if slot.versions.as_ref().is_none_or(|known| is_doubtful && known.is_settled()) {
            slot.versions = Some(Versions::new(copy));
        }
        if slot.is_unused() {
            self.keep_copy(subject, now);
        }
    }

    /// Returns whether `ticket` had not pinned it before. `home` owns its key.
    pub fn pin(
        &mut self,
        ticket: Ticket,
        subject: &Subject,
        need: &Reservation,
        home: ControllerId,
        now: Moment,
    ) -> bool {
        let owner = || subject.object().map_or(home, |object| self.topology.owner(object));
        let slot = self.slots.entry(subject.clone()).or_insert_with(|| Slot::new(owner()));
        let is_new = slot.add_user(ticket, need.clone());
        if let Subject::Object(object) = subject
            && now >= slot.next_mark
            && slot.is_possessive(need)
            && slot.is_hot()
        {
            slot.next_mark = now + MARK_EVERY;
            self.hot.push(object.clone());
        }
        if !slot.covers(need) {
            slot.is_short = true;
            note_change(slot, subject, &mut self.changed);
        }
        is_new
    }

    pub fn unpin(&mut self, ticket: Ticket, subject: &Subject) {
        let slot = self.slots.get_mut(subject).expect("it was pinned");
        slot.remove_user(ticket);
        if let Subject::Receipt(..) = subject {
            // The key may just have been used, so its next user must ask.
            slot.void();
        }
        note_change(slot, subject, &mut self.changed);
    }

    /// `ticket`, which has pinned `subject`, is named by the next grant of it.
    pub fn await_grant(&mut self, ticket: Ticket, subject: &Subject) {
        let slot = self.slots.get_mut(subject).expect("it was pinned");
        slot.waiters.push(ticket);
        slot.is_short = true;
        note_change(slot, subject, &mut self.changed);
    }

    /// Returns those that waited for it.
    pub fn take_grant(
        &mut self,
        from: ControllerId,
        grant: Grant,
        heard: u64,
        now: Moment,
    ) -> Vec<Ticket> {
        let Grant { subject, reservation, version, after } = grant;
        let committed = after.filter(|after| self.commits.contains(&after.0));
        let slot = self.slots.entry(subject.clone()).or_insert_with(|| Slot::new(from));
        let was_unused = slot.is_unused();
        if !slot.take_grant(reservation, committed.map_or(version, |after| after.1), heard) {
            return Vec::new();
        }
        let waiters = std::mem::take(&mut slot.waiters);
        // A gateway asked for it. It is kept a while, since the hand-over may still be on its way.
        if was_unused {
            slot.due = now + self.timing.renew_every;
            self.renewals.push_back((slot.due, subject));
        }
        waiters
    }

    /// A transaction has run on the latest version, and joined the open batch.
    pub fn apply(&mut self, claim: &Claim, read: &Version) {
        if !claim.appends() {
            return;
        }
        let slot =
            self.slots.get_mut(&Subject::Object(claim.object.clone())).expect("it was pinned");
        let versions = slot.versions.get_or_insert_with(|| Versions::new(read.clone()));
        versions.latest = claim.applied_to(read);
        if let Some(held) = &mut slot.held {
            claim.tallies.iter().for_each(|tally| held.spend(tally.index, tally.delta.into()));
        }
    }

    /// The open batch, which touched `subjects`, is put to the vote.
    pub fn begin_vote<'a>(&mut self, subjects: impl Iterator<Item = &'a Subject>) {
        self.update(subjects, |versions| versions.voting = versions.latest.clone());
    }

    /// No client waits for the batch in the vote. Its prepares have gone ahead, so what only it needs
    /// is released. Each of `subjects` is there once for every user.
    pub fn abandon_vote<'a>(&mut self, subjects: impl Iterator<Item = &'a Subject>) {
        for subject in subjects {
            let slot = self.slots.get_mut(subject).expect("it was pinned");
            slot.abandoned += 1;
            note_change(slot, subject, &mut self.changed);
        }
    }

    /// That vote has ended.
    pub fn end_abandoned_vote<'a>(&mut self, subjects: impl Iterator<Item = &'a Subject>) {
        for subject in subjects {
            let slot = self.slots.get_mut(subject).expect("it was pinned");
            slot.abandoned = 0;
        }
    }

    pub fn commit<'a>(&mut self, attempt: AttemptId, subjects: impl Iterator<Item = &'a Subject>) {
        self.commits.push_front(attempt);
        self.commits.truncate(COMMITS_REMEMBERED);
        self.update(subjects, |versions| versions.committed = versions.voting.clone());
    }

    /// Drops every undecided change to `subjects`.
    pub fn roll_back<'a>(&mut self, subjects: impl Iterator<Item = &'a Subject>) {
        self.update(subjects, |versions| *versions = Versions::new(versions.committed.clone()));
    }

    /// Drops the open batch's changes to `subjects`.
    pub fn roll_back_open<'a>(&mut self, subjects: impl Iterator<Item = &'a Subject>) {
        self.update(subjects, |versions| versions.latest = versions.voting.clone());
    }

    fn update<'a>(
        &mut self,
        subjects: impl Iterator<Item = &'a Subject>,
        update: impl Fn(&mut Versions),
    ) {
        for subject in subjects {
            self.slots.get_mut(subject).and_then(|slot| slot.versions.as_mut()).map(&update);
        }
    }

    /// A vote has shown that the grant of `subject` no longer holds.
    pub fn void(&mut self, subject: &Subject) {
        self.slots.get_mut(subject).map(Slot::void);
    }

    pub fn void_all_from(&mut self, controller: ControllerId) {
        self.slots.values_mut().filter(|slot| slot.owner == controller).for_each(Slot::void);
    }

    /// What each leader must be told now.
    pub fn take_news(&mut self, now: Moment) -> BTreeMap<ControllerId, Reserve> {
        self.evict(now);
        let mut subjects = std::mem::take(&mut self.changed);
        while let Some((due, subject)) = self.renewals.pop_front_if(|(due, _)| *due <= now) {
            if let Some(slot) = self.slots.get_mut(&subject).filter(|slot| slot.due == due) {
                note_change(slot, &subject, &mut subjects);
            }
        }
        let (lane, number) = (self.lane, Some(self.number));
        let empty = || Reserve { lane, number, asks: Vec::new(), hot: Vec::new() };
        let mut messages = BTreeMap::new();
        for subject in subjects {
            let owner = self.slots[&subject].owner;
            if let Some(ask) = self.review(subject, now) {
                messages.entry(owner).or_insert_with(empty).asks.push(ask);
            }
        }
        for object in self.hot.drain(..) {
            messages.entry(self.topology.owner(&object)).or_insert_with(empty).hot.push(object);
        }
        self.number += 1;
        messages
    }

    /// The last word to each leader: what was kept for later users would hold up the next lane.
    pub fn release_all(self) -> BTreeMap<ControllerId, Reserve> {
        let (lane, number) = (self.lane, Some(self.number));
        let empty = || Reserve { lane, number, asks: Vec::new(), hot: Vec::new() };
        let kept = self.slots.into_iter().filter(|(_, slot)| !slot.is_unused());
        let mut messages = BTreeMap::new();
        // In order, so that a simulation replays exactly.
        for (subject, slot) in BTreeMap::from_iter(kept) {
            let release = Ask { subject, wanted: None, is_renewal: false };
            messages.entry(slot.owner).or_insert_with(empty).asks.push(release);
        }
        messages
    }

    fn review(&mut self, subject: Subject, now: Moment) -> Option<Ask> {
        let slot = self.slots.get_mut(&subject).expect("a changed slot is kept");
        slot.is_changed = false;
        let news = slot.review(self.number, self.timing.keep_copies, now);
        if let Some(News::Ask { wanted, is_renewal }) = news {
            slot.due = now + self.timing.renew_every;
            self.renewals.push_back((slot.due, subject.clone()));
            return Some(Ask { subject, wanted: Some(wanted), is_renewal });
        }
        if slot.is_unused() {
            slot.waiters.clear();
            slot.trusted_until = now + 2 * self.timing.renew_every;
            self.keep_copy(subject.clone(), now);
        }
        news.map(|_| Ask { subject, wanted: None, is_renewal: false })
    }

    fn keep_copy(&mut self, subject: Subject, now: Moment) {
        let slot = self.slots.get_mut(&subject).expect("it was just seen");
        let state = slot.versions.as_ref().and_then(|versions| versions.latest.state.as_ref());
        let bytes = size_of::<Slot>() + state.map_or(0, |state| state.plain.len());
        slot.due = now + self.timing.keep_copies;
        self.copy_bytes += bytes;
        self.evictions.push_back((slot.due, subject, bytes));
    }

    fn evict(&mut self, now: Moment) {
        while let Some((due, subject, bytes)) =
            self.evictions.pop_front_if(|(due, ..)| *due <= now || self.copy_bytes > COPY_BYTES_MAX)
        {
            self.copy_bytes -= bytes;
            let is_over = |slot: &Slot| slot.due == due && slot.is_unused() && !slot.is_changed;
            if self.slots.get(&subject).is_some_and(is_over) {
                self.slots.remove(&subject);
            }
        }
    }

    /// When [`Self::take_news`] next has something to do.
    pub fn next_news(&self) -> Moment {
        if !self.changed.is_empty() || !self.hot.is_empty() {
            return Moment::default();
        }
        let renewal = self.renewals.front().map_or(Moment::MAX, |(due, _)| *due);
        renewal.min(self.evictions.front().map_or(Moment::MAX, |(due, ..)| *due))
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }
}

fn note_change(slot: &mut Slot, subject: &Subject, changed: &mut Vec<Subject>) {
    if !std::mem::replace(&mut slot.is_changed, true) {
        changed.push(subject.clone());
    }
}
