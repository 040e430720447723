//! What a leader has set aside for lanes.
//!
//! A reservation bars the claims of others that would conflict with it. Once those that were pending
//! have drained, it is granted, with the object's value. None of this is in the log, and none of it
//! bears on safety: a lane's batch is validated whatever was granted, so a reservation that lapses,
//! or is lost with its leader, costs one No.
//!
//! A program's main lane and its side lanes share an object if they can, and otherwise take turns. But
//! two that go by the same id exist only around a fault, and then one ousts the other.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use hopwire_lane::{Allowance, Ask, Grant, Grants, LaneId, ProgramId, Reservation, Reserve};
use hopwire_model::{
    AttemptId, HistoryStore, Moment, ObjectId, ReceiptKey, StoreResult, Subject, Version,
};
use hopwire_protocol::{Counter, Message, ToLane};
use hopwire_task::{Footprint, Outputs, View};
use smallvec::SmallVec;

use super::LockManager;
use super::escrow::Escrow;
use super::holds::{Holds, Mode};
use crate::state::{Command, Committed};

/// Keeps a message of grants within what a peer takes.
const GRANT_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Reservations {
    /// One for each of a program's lanes, in the order in which they came.
    objects: HashMap<ObjectId, SmallVec<[Entry; 1]>>,
    keys: HashMap<ReceiptKey, Entry>,
    lanes: BTreeMap<LaneId, Contact>,
    /// Those that may now be granted.
    stirred: Vec<Subject>,
    /// Oldest first. One that was renewed since is skipped.
    expiries: VecDeque<(Moment, Subject)>,
}

struct Entry {
    lane: LaneId,
    wanted: Reservation,
    /// What others must leave alone: what is wanted, with room to spare.
    set_aside: Reservation,
    is_granted: bool,
    /// Until then: what it had been granted before it asked again.
    earlier: Option<Box<Reservation>>,
    /// A gateway asked for it, the lane has yet to, and it will believe the grant.
    is_on_behalf: bool,
    /// The lane has asked for it. One that only a gateway has named may not exist.
    is_confirmed: bool,
    expires: Moment,
}

#[derive(Default)]
struct Contact {
    /// The number of its last message.
    heard: u64,
    /// After this a lower number is no late message, but from a lane that has opened since.
    heard_lapses: Moment,
    /// Its last batch that got a Yes.
    batch: Option<AttemptId>,
    expires: Moment,
}

impl Entry {
    /// What its lane may be running transactions on.
    fn relied_on(&self) -> Option<&Reservation> {
        if self.is_granted { Some(&self.set_aside) } else { self.earlier.as_deref() }
    }
}

impl Reservations {
    /// What is reserved of `object` against an attempt of the lane `own`, or of no lane. Those that wait
    /// for a lane to finish with it are not in that lane's way.
    pub fn barring(&self, object: &ObjectId, own: Option<LaneId>) -> Option<Mode> {
        let entries = self.objects.get(object)?;
        let has_own = entries.iter().any(|entry| Some(entry.lane) == own);
        let others = entries.iter().filter(|entry| Some(entry.lane) != own);
        sum(others.filter_map(|it| if has_own { it.relied_on() } else { Some(&it.set_aside) }))
    }

    /// Whether a lane means to write or add to `object`.
    pub fn is_for_appends(&self, object: &ObjectId) -> bool {
        self.wanted_by_others(object, None).any(Reservation::may_append)
    }

    /// What each lane but `own` wants of `object`.
    pub fn wanted_by_others(
        &self,
        object: &ObjectId,
        own: Option<LaneId>,
    ) -> impl Iterator<Item = &Reservation> {
        let entries = self.objects.get(object).into_iter().flatten();
        entries.filter(move |it| Some(it.lane) != own).map(|it| &it.wanted)
    }

    pub fn bars_key(&self, key: ReceiptKey, own: Option<LaneId>) -> bool {
        self.keys.get(&key).is_some_and(|entry| Some(entry.lane) != own)
    }

    /// A lane's batch has had a Yes.
    pub fn note_batch(&mut self, lane: LaneId, attempt: AttemptId) {
        self.lanes.entry(lane).or_default().batch = Some(attempt);
    }

    /// Its lane goes on from the batch `ahead`.
    pub fn note_fall(&mut self, batch: AttemptId, ahead: Option<AttemptId>) {
        let contacts = self.lanes.values_mut().filter(|contact| contact.batch == Some(batch));
        contacts.for_each(|contact| contact.batch = ahead);
    }

    /// What a batch of `lane` adds is now a hold, and no longer an allowance.
    pub fn spend(&mut self, object: &ObjectId, lane: ProgramId, mode: &Mode) {
        if !mode.escrows().is_empty()
            && let Some(entries) = self.objects.get_mut(object)
            && let Some(entry) = entries.iter_mut().find(|it| it.lane.program == lane)
        {
            mode.escrows()
                .iter()
                .for_each(|escrow| entry.set_aside.spend(escrow.index, escrow.net()));
        }
    }

    /// Someone has let go of `object`.
    pub fn stir_object(&mut self, object: &ObjectId) {
        if self.objects.get(object).is_some_and(|all| all.iter().any(|it| !it.is_granted)) {
            self.stirred.push(Subject::Object(object.clone()));
        }
    }

    pub fn stir_key(&mut self, key: ReceiptKey) {
        if self.keys.get(&key).is_some_and(|entry| !entry.is_granted) {
            self.stirred.push(Subject::Receipt(key));
        }
    }

    pub fn expire(&mut self, now: Moment) {
        while let Some((expires, subject)) =
            self.expiries.pop_front_if(|(expires, _)| *expires <= now)
        {
            self.remove(&subject, |entry| entry.expires == expires);
        }
        self.lanes.retain(|_, contact| now < contact.expires);
    }

    pub fn retain(&mut self, keeps: impl Fn(&ObjectId) -> bool) {
        self.objects.retain(|object, _| keeps(object));
    }

    pub fn is_empty(&self) -> bool {
        self.expiries.is_empty() && self.lanes.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("reservations", self.objects.len() + self.keys.len());
    }

    fn entries(&mut self, subject: &Subject) -> &mut [Entry] {
        match subject {
            Subject::Object(object) => self.objects.get_mut(object).map(|it| &mut it[..]),
            Subject::Receipt(key) => self.keys.get_mut(key).map(std::slice::from_mut),
        }
        .unwrap_or_default()
    }

    /// The entry that one for `lane` would replace.
    fn get(&mut self, subject: &Subject, lane: LaneId) -> Option<&mut Entry> {
        let is_key = subject.object().is_none();
        self.entries(subject).iter_mut().find(|it| is_key || it.lane.program == lane.program)
    }

    /// A lane that wants more than it has waits behind the others.
    fn insert(&mut self, subject: &Subject, entry: Entry) {
        match subject {
            Subject::Object(object) => {
                let entries = self.objects.entry(object.clone()).or_default();
                entries.retain(|it| it.lane.program != entry.lane.program);
                entries.push(entry);
            }
            Subject::Receipt(key) => _ = self.keys.insert(*key, entry),
        }
    }

    fn remove(&mut self, subject: &Subject, goes: impl Fn(&Entry) -> bool) {
        match subject {
            Subject::Object(object) => {
                let Some(entries) = self.objects.get_mut(object) else { return };
                let before = entries.len();
                entries.retain(|entry| !goes(entry));
                match entries.len() {
                    0 => _ = self.objects.remove(object),
                    left if left < before => self.stir_object(object),
                    _ => {}
                }
            }
            Subject::Receipt(key) if self.keys.get(key).is_some_and(goes) => {
                self.keys.remove(key);
            }
            Subject::Receipt(_) => {}
        }
    }

    fn handle_ask(
        &mut self,
        lane: LaneId,
        ask: Ask,
        is_on_behalf: bool,
        view: &View,
        out: &mut Outputs,
    ) {
        let Ask { subject, wanted, is_renewal } = ask;
        let expires = view.now + view.timing.reservation_life;
        // A lane ignores a grant that may predate its last release, as any may if we have forgotten it.
        let is_lane_known = self.lanes.get(&lane).is_some_and(|contact| contact.heard > 0);
        let Some(wanted) = wanted else { return self.remove(&subject, |it| it.lane == lane) };
        let known = match self.get(&subject, lane) {
            Some(_) if is_on_behalf => return,
            Some(entry)
                if entry.lane != lane
                    && entry.is_confirmed
                    && entry.lane.precedes(lane, view.placement()) =>
            {
                return;
            }
            Some(entry) if entry.lane != lane => {
                out.count(Counter::LaneOusted);
                None
            }
            known => known,
        };
        match known {
            // The grant that the gateway asked for is on its way, or will be.
            Some(entry) if entry.is_on_behalf && entry.set_aside.covers(&wanted) => {
                (entry.is_on_behalf, entry.is_confirmed, entry.expires) = (false, true, expires)
            }
            Some(entry) if is_renewal && entry.set_aside.covers(&wanted) => {
                let is_lowered = entry.set_aside.may_write() && !wanted.may_write();
                (entry.set_aside, entry.is_confirmed, entry.expires) = (wanted, true, expires);
                subject.object().filter(|_| is_lowered).inspect(|it| self.stir_object(it));
            }
            known => {
                let earlier = known.as_deref().and_then(Entry::relied_on);
                let is_lowered = |earlier: &Reservation| earlier.may_write() && !wanted.may_write();
                let entry = Entry {
                    lane,
                    earlier: earlier
                        .map(|it| if is_lowered(it) { &wanted } else { it }.clone().into()),
                    set_aside: wanted.clone(),
                    wanted,
                    is_granted: false,
                    is_on_behalf: is_on_behalf && is_lane_known,
                    is_confirmed: !is_on_behalf,
                    expires,
                };
                match known.filter(|it| it.wanted.may_write() || !entry.wanted.may_write()) {
                    Some(known) => *known = entry,
                    None => self.insert(&subject, entry),
                }
                self.stirred.push(subject.clone());
            }
        }
        self.expiries.push_back((expires, subject));
    }
}

impl LockManager {
    pub fn handle_reserve(
        &mut self,
        Reserve { lane, number, asks, hot }: Reserve,
        view: &View,
        out: &mut Outputs,
    ) {
        let contact = self.reservations.lanes.entry(lane).or_default();
        if number.is_some_and(|number| number <= contact.heard) && view.now < contact.heard_lapses {
            return;
        }
        contact.expires = view.now + view.timing.reservation_life;
        if let Some(number) = number {
            (contact.heard, contact.heard_lapses) = (number, contact.expires);
        }
        let is_ours = |ask: &Ask| {
            ask.subject.object().is_none_or(|object| self.ownership.is_open(object.key()))
        };
        for ask in asks.into_iter().filter(is_ours) {
            self.reservations.handle_ask(lane, ask, number.is_none(), view, out);
        }
        if !hot.is_empty() {
            self.commands.push(Command::Hot(hot));
        }
    }

    /// Grants whatever nobody is in the way of any more.
    pub fn grant(
        &mut self,
        committed: &mut Committed<impl HistoryStore>,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let mut messages = BTreeMap::<LaneId, (Grants, usize)>::new();
        let mut waiting = Vec::new();
        for subject in std::mem::take(&mut self.reservations.stirred) {
            let entries = self.reservations.entries(&subject).iter().filter(|it| !it.is_granted);
            waiting.extend(entries.map(|entry| (subject.clone(), entry.lane)));
        }
        for (subject, lane) in waiting {
            if self.reservations.get(&subject, lane).is_none_or(|entry| entry.is_granted) {
                continue;
            }
            let heard = self.reservations.lanes.get(&lane).map_or(0, |contact| contact.heard);
            let empty = || {
                (
                    Grants {
                        program: lane.program,
                        heard,
                        grants: Vec::new(),
                        settled: Vec::new(),
                    },
                    0,
                )
            };
            let grant = match subject {
                Subject::Object(object) => self.grant_object(lane, object, committed)?,
                Subject::Receipt(key) if self.receipts.contains_key(&key) => None,
                Subject::Receipt(key) if committed.archive.has_receipt(key)? => {
                    self.reservations.remove(&subject, |_| true);
                    messages.entry(lane).or_insert_with(empty).0.settled.push(key);
                    continue;
                }
                Subject::Receipt(_) => {
                    let (reservation, version) = (Reservation::Exclusive, Version::default());
                    Some(Grant { subject, reservation, version, after: None })
                }
            };
            let Some(grant) = grant else {
                out.count(Counter::GrantWaited);
                continue;
            };
            let entry = self.reservations.get(&grant.subject, lane).expect("it was just seen");
            (entry.is_granted, entry.earlier) = (true, None);
            let (message, bytes) = messages.entry(lane).or_insert_with(empty);
            *bytes += grant.version.state.as_ref().map_or(0, |state| state.plain.len());
            message.grants.push(grant);
            if *bytes >= GRANT_BYTES_MAX {
                let (full, _) = messages.remove(&lane).expect("it was just seen");
                out.send(
                    lane.node,
                    Message::Lane(lane.host, ToLane::Grants(self.controller, full)),
                );
            }
        }
        for (lane, (grants, _)) in messages {
            out.send(lane.node, Message::Lane(lane.host, ToLane::Grants(self.controller, grants)));
        }
        Ok(())
    }

    /// The lane's own batches are not in its way, since all that the lane runs next comes after them.
    fn grant_object(
        &mut self,
        lane: LaneId,
        object: ObjectId,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<Option<Grant>> {
        let version = self.table.latest(&object, committed)?;
        let (row, nobody) = (self.table.find(&object), Holds::default());
        let holds = row.map_or(&nobody, |row| &self.table[row].holds);
        let last = self.reservations.lanes.get(&lane).and_then(|contact| contact.batch);
        let overlay = row.map(|row| self.chains.overlay(last, &self.pending, (row, &version)));
        let (own_modes, expected) =
            overlay.as_ref().map_or((&[][..], &version), |it| (&it.modes[..], &it.version));
        let changed_by = overlay.as_ref().and_then(|it| it.changed_by);
        let after = changed_by.map(|batch| Box::new((batch, expected.clone())));
        let own = last.and_then(|last| self.pending.get(&last));
        let entries = self.reservations.objects.get_mut(&object).expect("it was just seen");
        let place = entries.iter().position(|it| it.lane == lane).expect("it was just seen");
        let others = in_the_way(entries, place);
        let entry = &mut entries[place];
        entry.set_aside =
            entry.wanted.with_room(|index| holds.spread_without(own_modes, index, expected));
        let own_reads =
            own.zip(row).is_some_and(|(own, row)| own.recent_rows.binary_search(&row).is_ok());
        let is_read = row.map(|row| &self.table[row].recent_readers).is_some_and(|readers| {
            readers.count > own_reads.into()
                && readers.bar_append_at(self.closed_timestamp.next(), entry.wanted.may_write())
        });
        let mode = as_hold(&entry.set_aside);
        let is_free = !(is_read && entry.wanted.may_append())
            && holds.admit_without(own_modes, &mode, expected)
            && others.is_none_or(|others| Holds::default().admit(&mode, Some(&others), expected));
        let reservation = entry.set_aside.clone();
        Ok(is_free.then(|| Grant { subject: Subject::Object(object), reservation, version, after }))
    }
}

/// What other lanes have of an object, and what those want that came before the one at `place`. One that
/// only asks again for what it has waits for nobody.
fn in_the_way(entries: &[Entry], place: usize) -> Option<Mode> {
    let Entry { earlier, wanted, .. } = &entries[place];
    let has_it = earlier.as_ref().is_some_and(|it| it.may_write() || !wanted.may_write());
    let others = entries.iter().enumerate().filter(|&(other, _)| other != place);
    sum(others.flat_map(|(other, entry)| {
        let is_first = other < place && !entry.is_granted && !has_it;
        entry.relied_on().into_iter().chain(is_first.then_some(&entry.set_aside))
    }))
}

fn sum<'a>(mut all: impl Iterator<Item = &'a Reservation>) -> Option<Mode> {
    let mut sum = all.next()?.clone();
    all.for_each(|other| sum.merge(other));
    Some(as_hold(&sum))
}

/// An allowance bounds the value throughout, and an escrow only at its start.
fn as_hold(reservation: &Reservation) -> Mode {
    let Reservation::Shared(allowances) = reservation else { return Mode::Exclusive };
    let escrow = |&Allowance { index, min, max, debit, credit }| {
        let (min, max) = (min.saturating_add_unsigned(debit), max.saturating_sub_unsigned(credit));
        Escrow { index, min, max, debit, credit }
    };
    Mode::Shared(allowances.iter().map(escrow).collect())
}
