//! A lane's objects: their values, and the reservations that keep those true.
//!
//! A transaction *pins* what it needs until it is decided. The cache asks each leader for the sum of
//! those needs, renews that while it lasts, and releases it afterwards. The value stays a while
//! longer, as a copy that is good enough to speculate on.

mod slot;
mod slots;
mod timeline;
mod users;
mod versions;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{
    AttemptId, Claim, ControllerId, Moment, ObjectId, Placement, Subject, Time, Version,
};
use hopwire_slots::Slot as SlotId;

use self::slot::{Basis, News, Slot};
pub use self::slots::FETCHED_AT_ONCE;
use self::slots::Slots;
use self::timeline::Timeline;
use self::versions::Versions;
use crate::lane::{FLIGHTS_MAX, Ticket};
use crate::{Ask, Grant, LaneId, Reservation, Reserve, Timing};

/// Each meeting of two rivals keeps their object marked for so much longer, and the replicas add a
/// little. So one that is only warm is soon left alone again, and its next writer has a vote of its own.
const MARK_PER_MEETING: Duration = Duration::from_secs(1);
const MARKED_AHEAD_MAX: Duration = Duration::from_secs(8);
const COPY_BYTES_MAX: usize = 64 << 20;
/// A grant can be overtaken by the outcomes of so many batches, and still be understood.
const COMMITS_REMEMBERED: usize = 8 * FLIGHTS_MAX;

pub struct Cache {
    lane: LaneId,
    placement: Arc<Placement>,
    timing: Timing,
    slots: Slots,
    /// To be looked at before the next message.
    changed: Vec<SlotId>,
    hot: Vec<ObjectId>,
    /// Of the next message.
    number: u64,
    renewals: VecDeque<Alarm>,
    /// Each with the bytes of its copy.
    evictions: VecDeque<(Alarm, usize)>,
    alarms_set: u64,
    copy_bytes: usize,
    commits: VecDeque<AttemptId>,
    /// The dates of the batches in the vote.
    voting: VecDeque<Time>,
    /// And of the last few that followed another, however they ended.
    followers: VecDeque<Time>,
}

/// One transaction's need of one object or key. It keeps the slot, and so finds it with no search.
pub struct Pin {
    pub subject: Subject,
    pub need: Reservation,
    /// The transaction waits for it: its latest run touched it, and not only an earlier one.
    pub is_awaited: bool,
    has_met_a_rival: bool,
    slot: SlotId,
}

/// It counts only while it is the latest that was set for its slot.
struct Alarm {
    due: Moment,
    slot: SlotId,
    number: u64,
}

impl Cache {
    /// `number` should be above every message's that an earlier lane on this node sent. If it is
    /// not, leaders ignore this one for as long as a reservation lives.
    pub fn new(lane: LaneId, placement: Arc<Placement>, timing: Timing, number: u64) -> Self {
        let (slots, changed, hot, renewals, evictions, copy_bytes, commits) = Default::default();
        Self {
            lane,
            placement,
            timing,
            slots,
            changed,
            hot,
            number,
            renewals,
            evictions,
            alarms_set: 0,
            copy_bytes,
            commits,
            voting: VecDeque::new(),
            followers: VecDeque::new(),
        }
    }

    /// The version on which the next transaction would run, if there is even a copy.
    pub fn latest(&self, object: &ObjectId) -> Option<&Version> {
        Some(&self.slots[self.slots.find_object(object)?].versions.as_ref()?.latest)
    }

    /// Whether the lane has changed the object since a gateway took this `copy`, or may be about to.
    /// Adds that have room do not count.
    pub fn may_outdate(&self, object: &ObjectId, copy: &Version) -> bool {
        self.slots.find_object(object).map(|id| &self.slots[id]).is_some_and(|slot| {
            slot.is_possessed
                || slot.held.as_ref().is_some_and(Reservation::may_write)
                || slot.versions.as_ref().is_some_and(|it| it.latest.revision != copy.revision)
        })
    }

    /// Keeps the past of what is pinned from `time` on, unless it is kept already.
    pub fn keep_timeline(&mut self, object: &ObjectId, time: Time) {
        let slot = self.slots.find_object(object).map(|id| &mut self.slots[id]);
        if let Some(slot) = slot.filter(|slot| !slot.is_unused()) {
            slot.timeline.get_or_insert_with(|| Timeline::new(time).into());
        }
    }

    /// The object at a `cut` before the open batch, as it seems at `time`. `None` if the lane came too late
    /// to know. For what is not reserved any guess will do, since the run is repeated after the grant.
    pub fn at(&self, object: &ObjectId, cut: Time, time: Time) -> Option<Version> {
        let slot = self.slots.find_object(object).map(|id| &self.slots[id]);
        let Some(Slot { held: Some(_), versions: Some(versions), timeline, .. }) = slot else {
            return Some(self.latest(object).cloned().unwrap_or_default());
        };
        let last = versions.through(cut);
        timeline.as_deref().unwrap_or(&Timeline::new(time)).at(cut, last).cloned()
    }

    pub fn anticipate<'a>(&self, subjects: impl Iterator<Item = &'a Subject>) {
        self.slots.anticipate(subjects);
    }

    pub fn anticipate_pins(&self, pins: &[Pin]) {
        pins.iter().take(FETCHED_AT_ONCE).for_each(|pin| self.slots.prefetch_slot(pin.slot));
    }

    pub fn covers(&self, pin: &Pin) -> bool {
        self.slots[pin.slot].covers(&pin.need)
    }

    /// Takes a replica's copy, unless the lane knows better.
    pub fn offer(&mut self, object: ObjectId, copy: Version, now: Moment) {
        let id = self.slot(&Subject::Object(object), self.lane.host);
        let slot = &mut self.slots[id];
        let is_doubtful = slot.held.is_none() && now >= slot.trusted_until;
        if slot.versions.as_ref().is_none_or(|known| is_doubtful && known.is_settled()) {
            slot.versions = Some(Versions::new(copy));
        }
        if slot.is_unused() {
            self.keep_copy(id, now);
        }
    }

    /// `home` owns it if it is a key.
    fn slot(&mut self, subject: &Subject, home: ControllerId) -> SlotId {
        let owner = || subject.object().map_or(home, |object| self.placement.owner(object));
        self.slots.find_or_insert(subject, || Slot::new(owner()))
    }

    /// `home` owns the transaction's key.
    pub fn pin(
        &mut self,
        ticket: Ticket,
        (subject, need): (Subject, Reservation),
        home: ControllerId,
        now: Moment,
    ) -> Pin {
        let slot = self.slot(&subject, home);
        self.slots[slot].users.add(ticket, &need);
        self.slots[slot].note_new_user(ticket);
        let mut pin = Pin { subject, need, is_awaited: true, has_met_a_rival: false, slot };
        self.want(&mut pin, now);
        pin
    }

    /// Another run has touched the same.
    pub fn pin_again(&mut self, ticket: Ticket, pin: &mut Pin, need: Reservation, now: Moment) {
        if pin.need != need {
            self.slots[pin.slot].users.replace(ticket, &pin.need, &need);
        }
        (pin.need, pin.is_awaited) = (need, true);
        self.want(pin, now);
    }

    fn want(&mut self, pin: &mut Pin, now: Moment) {
        let slot = &mut self.slots[pin.slot];
        let is_possessive = slot.is_possessive(&pin.need);
        slot.is_possessed |= is_possessive;
        if let Subject::Object(object) = &pin.subject
            && is_possessive
            && slot.users.count() > 1
            && !pin.has_met_a_rival
            && slot.marked_until + MARK_PER_MEETING <= now + MARKED_AHEAD_MAX
            && slot.is_hot()
        {
            slot.marked_until = slot.marked_until.max(now) + MARK_PER_MEETING;
            pin.has_met_a_rival = true;
            self.hot.push(object.clone());
        }
        if !slot.covers(&pin.need) {
            slot.is_short = true;
            self.note_change(pin.slot);
        }
    }

    pub fn unpin(&mut self, ticket: Ticket, pin: &Pin) {
        let slot = &mut self.slots[pin.slot];
        slot.users.remove(ticket, &pin.need);
        slot.is_possessed &= slot.users.count() > 0;
        if let Subject::Receipt(..) = pin.subject {
            // The key may just have been used, so its next user must ask.
            slot.void();
        }
        self.note_change(pin.slot);
    }

    /// `ticket` is named by the next grant of what it has pinned.
    pub fn await_grant(&mut self, ticket: Ticket, pin: &Pin) {
        let slot = &mut self.slots[pin.slot];
        slot.waiters.push(ticket);
        slot.is_short = true;
        self.note_change(pin.slot);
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
        // A split has overtaken it. Its slot would go on asking the parent for as long as it was in use.
        if subject.object().is_some_and(|object| self.placement.owner(object) != from) {
            return Vec::new();
        }
        let basis = match after.map(|after| *after) {
            Some((batch, left)) if self.commits.contains(&batch) => Basis::Committed(left),
            Some((batch, left)) if self.voting.contains(&batch.time) => {
                Basis::Voting(batch.time, left, version)
            }
            Some((batch, _)) if self.followers.contains(&batch.time) => Basis::Lagging(version),
            _ => Basis::Committed(version),
        };
        let id = self.slots.find_or_insert(&subject, || Slot::new(from));
        let slot = &mut self.slots[id];
        let was_unused = slot.is_unused();
        if !slot.take_grant(reservation, basis, heard) {
            return Vec::new();
        }
        let waiters = std::mem::take(&mut slot.waiters);
        // A gateway asked for it. It is kept a while, since the hand-over may still be on its way.
        if was_unused {
            self.renew_later(id, now);
        }
        waiters
    }

    /// A transaction has run on the latest version, and joined the open batch. `claim` appends.
    pub fn apply(&mut self, claim: &Claim, read: &Version) {
        let id = self.slots.find_object(&claim.object).expect("it was pinned");
        let slot = &mut self.slots[id];
        let versions = slot.versions.get_or_insert_with(|| Versions::new(read.clone()));
        versions.latest = claim.applied_to(read);
        if let Some(held) = &mut slot.held {
            claim.tallies.iter().for_each(|tally| held.spend(tally.index, tally.delta.into()));
        }
    }

    /// The open batch, which has `pins`, is put to the vote with this `time`.
    pub fn begin_vote<'a>(&mut self, pins: impl Iterator<Item = &'a Pin> + Clone, time: Time) {
        if !self.voting.is_empty() {
            self.followers.push_front(time);
            self.followers.truncate(COMMITS_REMEMBERED);
        }
        self.voting.push_back(time);
        self.update(pins.filter(|pin| pin.need.may_append()), |it| it.begin_vote(time));
    }

    /// The batch of this date is about to commit or fall.
    pub fn end_vote(&mut self, date: Time) {
        self.voting.retain(|&other| other != date);
    }

    /// No client waits for a batch in the vote. Its prepares have gone ahead, so what only it needs
    /// is released.
    pub fn abandon_vote<'a>(&mut self, pins: impl Iterator<Item = &'a Pin>) {
        for pin in pins {
            self.slots[pin.slot].abandoned += 1;
            self.note_change(pin.slot);
        }
    }

    /// That vote has ended.
    pub fn end_abandoned_vote<'a>(&mut self, pins: impl Iterator<Item = &'a Pin>) {
        pins.for_each(|pin| self.slots[pin.slot].abandoned -= 1);
    }

    pub fn commit<'a>(
        &mut self,
        attempt: AttemptId,
        time: Time,
        pins: impl Iterator<Item = &'a Pin> + Clone,
    ) {
        self.commits.push_front(attempt);
        self.commits.truncate(COMMITS_REMEMBERED);
        self.slots.visit(pins.filter(|pin| pin.need.may_append()), |slot| {
            let Slot { versions: Some(it), timeline, .. } = slot else { return };
            let Some(replaced) = it.commit(attempt.time) else { return };
            if let Some(timeline) = timeline.as_mut().filter(|_| replaced != it.committed) {
                timeline.note_commit(time, replaced);
            }
        });
    }

    /// Drops the changes to what is pinned, but for those of batches that are still in the vote.
    pub fn roll_back<'a>(&mut self, pins: impl Iterator<Item = &'a Pin> + Clone) {
        let kept = self.voting.back().copied().unwrap_or_default();
        self.update(pins, |versions| versions.roll_back(kept));
    }

    fn update<'a>(
        &mut self,
        pins: impl Iterator<Item = &'a Pin> + Clone,
        update: impl Fn(&mut Versions),
    ) {
        self.slots.visit(pins, |slot| slot.versions.iter_mut().for_each(&update));
    }

    /// A vote has shown that the grant of `subject` no longer holds.
    pub fn void(&mut self, subject: &Subject) {
        self.slots.find(subject).inspect(|&id| self.slots[id].void());
    }

    pub fn void_all_from(&mut self, controller: ControllerId) {
        self.slots.values_mut().filter(|slot| slot.owner == controller).for_each(Slot::void);
    }

    /// What a split has moved is asked for again, of its new owner. A key stays where it was asked
    /// for, since the lane does not know its object. That costs at most one No.
    pub fn follow(&mut self, placement: Arc<Placement>) {
        let new_owner = |(subject, slot): (&Subject, &Slot)| {
            let owner = Some(placement.owner(subject.object()?)).filter(|&it| it != slot.owner)?;
            Some((self.slots.find(subject)?, owner))
        };
        for (id, owner) in Vec::from_iter(self.slots.iter().filter_map(new_owner)) {
            self.slots[id].move_to(owner);
            self.note_change(id);
        }
        self.placement = placement;
    }

    /// What each leader must be told now. All transactions before `unvoted` are in the vote, or gone.
    pub fn take_news(&mut self, unvoted: Ticket, now: Moment) -> BTreeMap<ControllerId, Reserve> {
        self.evict(now);
        while let Some(alarm) = self.renewals.pop_front_if(|alarm| alarm.due <= now) {
            self.renewals.get(FETCHED_AT_ONCE / 2).inspect(|it| self.slots.prefetch_slot(it.slot));
            if self.woken_by(&alarm).is_none() {
                continue;
            }
            match self.slots[alarm.slot].skips_renewal(unvoted) {
                true => self.renew_later(alarm.slot, now),
                false => self.note_change(alarm.slot),
            }
        }
        let (lane, number) = (self.lane, Some(self.number));
        let empty = || Reserve { lane, number, asks: Vec::new(), hot: Vec::new() };
        let mut messages = BTreeMap::new();
        let changed = std::mem::take(&mut self.changed);
        for (place, &id) in changed.iter().enumerate() {
            changed.get(place + FETCHED_AT_ONCE / 2).inspect(|&&it| self.slots.prefetch_slot(it));
            if let Some(ask) = self.review(id, now) {
                messages.entry(self.slots[id].owner).or_insert_with(empty).asks.push(ask);
            }
        }
        for object in self.hot.drain(..) {
            messages.entry(self.placement.owner(&object)).or_insert_with(empty).hot.push(object);
        }
        self.number += 1;
        messages
    }

    /// The last word to each leader: what was kept for later users would hold up the next lane.
    pub fn release_all(self) -> BTreeMap<ControllerId, Reserve> {
        let (lane, number) = (self.lane, Some(self.number));
        let empty = || Reserve { lane, number, asks: Vec::new(), hot: Vec::new() };
        let mut messages = BTreeMap::new();
        for (subject, slot) in self.slots.iter().filter(|(_, slot)| !slot.is_unused()) {
            let release = Ask { subject: subject.clone(), wanted: None, is_renewal: false };
            messages.entry(slot.owner).or_insert_with(empty).asks.push(release);
        }
        messages
    }

    fn review(&mut self, id: SlotId, now: Moment) -> Option<Ask> {
        let slot = &mut self.slots[id];
        slot.is_changed = false;
        let news = slot.review(self.number, self.timing.keep_copies, now);
        if let Some(News::Ask { wanted, is_renewal }) = news {
            self.renew_later(id, now);
            return Some(Ask {
                subject: self.slots.key(id).clone(),
                wanted: Some(wanted),
                is_renewal,
            });
        }
        if slot.is_unused() {
            slot.waiters.clear();
            slot.trusted_until = now + 2 * self.timing.renew_every;
            self.keep_copy(id, now);
        }
        news.map(|_| Ask { subject: self.slots.key(id).clone(), wanted: None, is_renewal: false })
    }

    fn note_change(&mut self, id: SlotId) {
        if !std::mem::replace(&mut self.slots[id].is_changed, true) {
            self.changed.push(id);
        }
    }

    fn set_alarm(&mut self, slot: SlotId, due: Moment) -> Alarm {
        self.alarms_set += 1;
        (self.slots[slot].due, self.slots[slot].alarm) = (due, self.alarms_set);
        Alarm { due, slot, number: self.alarms_set }
    }

    fn woken_by(&self, alarm: &Alarm) -> Option<&Slot> {
        self.slots.peek(alarm.slot).filter(|slot| slot.alarm == alarm.number)
    }

    fn renew_later(&mut self, id: SlotId, now: Moment) {
        let alarm = self.set_alarm(id, now + self.timing.renew_every);
        self.renewals.push_back(alarm);
    }

    fn keep_copy(&mut self, id: SlotId, now: Moment) {
        let state = self.slots[id].versions.as_ref().and_then(|it| it.latest.state.as_ref());
        let bytes = size_of::<Slot>() + state.map_or(0, |state| state.plain.len());
        let alarm = self.set_alarm(id, now + self.timing.keep_copies);
        self.copy_bytes += bytes;
        self.evictions.push_back((alarm, bytes));
    }

    fn evict(&mut self, now: Moment) {
        while let Some((alarm, bytes)) =
            self.evictions.pop_front_if(|(it, _)| it.due <= now || self.copy_bytes > COPY_BYTES_MAX)
        {
            self.copy_bytes -= bytes;
            self.evictions
                .get(FETCHED_AT_ONCE / 2)
                .inspect(|it| self.slots.prefetch_slot(it.0.slot));
            if self.woken_by(&alarm).is_some_and(|slot| slot.is_unused() && !slot.is_changed) {
                self.slots.vacate(alarm.slot);
            }
        }
    }

    /// When [`Self::take_news`] next has something to do.
    pub fn next_news(&self) -> Moment {
        if !self.changed.is_empty() || !self.hot.is_empty() {
            return Moment::default();
        }
        let renewal = self.renewals.front().map_or(Moment::MAX, |alarm| alarm.due);
        renewal.min(self.evictions.front().map_or(Moment::MAX, |(alarm, _)| alarm.due))
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Layout, NodeId, Split};

    use super::*;
    use crate::ProgramId;

    #[test]
    fn a_parents_late_grant_does_not_make_it_the_owner_of_what_has_gone_to_its_child() {
        let (object, now): (ObjectId, _) = ("cell:hot".parse().unwrap(), Moment(1));
        let [parent, child] = [0, 1].map(ControllerId);
        let mut map = Placement::even(3, 3, 1, Layout::Spread).unwrap();
        map.take(map.split_step(parent, None)).unwrap();
        assert!(map.learn(Split { parent, child, at: object.key() }));
        let lane = LaneId { program: ProgramId::named("probe"), host: parent, node: NodeId(0) };
        let mut cache = Cache::new(lane, map.into(), Timing::default(), 1);
        let (subject, (version, after)) = (Subject::Object(object), Default::default());
        let grant =
            Grant { subject: subject.clone(), reservation: Reservation::READ, version, after };
        cache.take_grant(parent, grant, 0, now);
        cache.pin(0, (subject, Reservation::Exclusive), parent, now);
        assert_eq!(Vec::from_iter(cache.take_news(0, now).into_keys()), [child]);
    }
}
