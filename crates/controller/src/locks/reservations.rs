//! What a leader has set aside for lanes.
//!
//! A reservation bars the claims of others that would conflict with it. Once those that were pending
//! have drained, it is granted, with the object's value. None of this is in the log, and none of it
//! bears on safety: a lane's batch is validated whatever was granted, so a reservation that lapses,
//! or is lost with its leader, costs one No.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use hopwire_lane::{Allowance, Ask, Grant, Grants, LaneId, Reservation, Reserve};
use hopwire_model::{
    AttemptId, HistoryStore, Moment, ObjectId, ReceiptKey, StoreResult, Subject, Version,
};
use hopwire_protocol::{Counter, Message, ToLane};
use hopwire_task::{Footprint, Outputs, View};

use super::LockManager;
use super::escrow::Escrow;
use super::holds::{Holds, Mode};
use crate::state::{Command, Committed};

/// Keeps a message of grants within what a peer takes.
const GRANT_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Reservations {
    objects: HashMap<ObjectId, Entry>,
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

impl Reservations {
    /// What is reserved of `object` for any lane but `own`.
    pub fn barring(&self, object: &ObjectId, own: Option<LaneId>) -> Option<Mode> {
        self.objects
            .get(object)
            .filter(|entry| Some(entry.lane) != own)
            .map(|entry| as_hold(&entry.set_aside))
    }

    /// Whether a lane means to write or add to `object`.
    pub fn is_for_appends(&self, object: &ObjectId) -> bool {
        self.wanted_by_another(object, None).is_some_and(Reservation::may_append)
    }

    /// What any lane but `own` wants of `object`.
    pub fn wanted_by_another(
        &self,
        object: &ObjectId,
        own: Option<LaneId>,
    ) -> Option<&Reservation> {
        self.objects.get(object).filter(|it| Some(it.lane) != own).map(|it| &it.wanted)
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

    /// What a batch adds is now a hold, and no longer an allowance.
    pub fn spend(&mut self, object: &ObjectId, mode: &Mode) {
        if let Some(entry) = self.objects.get_mut(object) {
            mode.escrows()
                .iter()
                .for_each(|escrow| entry.set_aside.spend(escrow.index, escrow.net()));
        }
    }

    /// Someone has let go of `object`.
    pub fn stir_object(&mut self, object: &ObjectId) {
        if self.objects.get(object).is_some_and(|entry| !entry.is_granted) {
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
            if self.get(&subject).is_some_and(|entry| entry.expires == expires) {
                self.set(&subject, None);
            }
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

    fn get(&mut self, subject: &Subject) -> Option<&mut Entry> {
        match subject {
            Subject::Object(object) => self.objects.get_mut(object),
            Subject::Receipt(key) => self.keys.get_mut(key),
        }
    }

    fn set(&mut self, subject: &Subject, entry: Option<Entry>) {
        match (subject, entry) {
            (Subject::Object(object), Some(entry)) => self.objects.insert(object.clone(), entry),
            (Subject::Object(object), None) => self.objects.remove(object),
            (Subject::Receipt(key), Some(entry)) => self.keys.insert(*key, entry),
            (Subject::Receipt(key), None) => self.keys.remove(key),
        };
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
        let (known, wanted) = match (self.get(&subject), wanted) {
            (Some(entry), None) if entry.lane == lane => return self.set(&subject, None),
            (_, None) => return,
            (Some(_), _) if is_on_behalf => return,
            (Some(entry), _)
                if entry.lane != lane
                    && entry.is_confirmed
                    && entry.lane.precedes(lane, view.placement()) =>
            {
                return;
            }
            (Some(entry), Some(wanted)) if entry.lane != lane => {
                out.count(Counter::LaneOusted);
                (None, wanted)
            }
            (known, Some(wanted)) => (known, wanted),
        };
        match known.filter(|entry| entry.set_aside.covers(&wanted)) {
            // The grant that the gateway asked for is on its way, or will be.
            Some(entry) if entry.is_on_behalf => {
                (entry.is_on_behalf, entry.is_confirmed, entry.expires) = (false, true, expires)
            }
            Some(entry) if is_renewal => {
                (entry.set_aside, entry.is_confirmed, entry.expires) = (wanted, true, expires)
            }
            _ => {
                let (set_aside, is_granted, is_confirmed) = (wanted.clone(), false, !is_on_behalf);
                let is_on_behalf = is_on_behalf && is_lane_known;
                self.set(
                    &subject,
                    Some(Entry {
                        lane,
                        wanted,
                        set_aside,
                        is_granted,
                        is_on_behalf,
                        is_confirmed,
                        expires,
                    }),
                );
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
        for subject in std::mem::take(&mut self.reservations.stirred) {
            let Some(entry) = self.reservations.get(&subject).filter(|entry| !entry.is_granted)
            else {
                continue;
            };
            let lane = entry.lane;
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
                    self.reservations.set(&subject, None);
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
            self.reservations.get(&grant.subject).expect("it was just seen").is_granted = true;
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
        let entry = self.reservations.objects.get_mut(&object).expect("it was just seen");
        entry.set_aside =
            entry.wanted.with_room(|index| holds.spread_without(own_modes, index, expected));
        let own_reads =
            own.zip(row).is_some_and(|(own, row)| own.recent_rows.binary_search(&row).is_ok());
        let is_read = row.map(|row| &self.table[row].recent_readers).is_some_and(|readers| {
            readers.count > own_reads.into()
                && readers.bar_append_at(self.closed_timestamp.next(), entry.wanted.may_write())
        });
        let is_free = !(is_read && entry.wanted.may_append())
            && holds.admit_without(own_modes, &as_hold(&entry.set_aside), expected);
        let reservation = entry.set_aside.clone();
        Ok(is_free.then(|| Grant { subject: Subject::Object(object), reservation, version, after }))
    }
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
