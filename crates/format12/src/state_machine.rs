//! A controller's state machine, as far as a restore needs it: its votes, and what it has committed
//! that the history file lacks.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use compact_str::CompactString;
use hopwire_backup::{Expiry, Id, Row};
use serde::Deserialize;

use crate::disk::Step;
use crate::encoding::{decode, encode};
use crate::history::Heads;
use crate::item::{Change, Digest, Entry, Item, ObjectId, Record, Stamp, State, Time, Version};

pub type Attempt = Stamp;
/// A node, and perhaps another that is to answer it.
type Asker = (u16, Option<u16>);
type Poster = [u8; 8];

#[derive(Clone, Default)]
pub struct StateMachine {
    /// Every later proposal is above this.
    pub closed_timestamp: Time,
    /// No attempt from before this will get a vote, and the outcomes of those may be forgotten.
    pub forgets_before: Time,
    pub pending: BTreeMap<Attempt, (Arc<Vote>, Stance)>,
    pub decided: BTreeMap<Attempt, Decided>,
    /// The last deployment that it has heard of, as a version of the catalog.
    pub deployment: u64,
    /// As of the checkpoint.
    pub expiry: Expiry,
    /// Each retention that was logged since, and a time from which no receipt has expired under it.
    pub later_expiries: BTreeMap<Duration, Time>,
    uptime: Duration,
    /// Times below which receipts begin to age, each with the uptime then. Oldest first.
    aging: VecDeque<(Duration, Time)>,
    /// The setting of its last leader, if that was logged.
    pub retention: Option<Duration>,
    /// Attempts from before this may have been left half done by a loss that an operator accepted.
    pub loss_ended: Time,
    /// An accepted loss ends when the time is next logged.
    pub has_open_loss: bool,
    /// Adds that were committed at the checkpoint, and waited for their places in a history.
    backlog: Vec<(Stamp, Claim, CompactString)>,
    /// Since the checkpoint.
    commits: Vec<Commit>,
}

#[derive(Clone)]
pub struct Commit {
    pub vote: Arc<Vote>,
    /// Of its first transaction.
    pub id: Stamp,
    /// The record of a snapshot transaction, which comes only with its commit.
    pub closing: Option<Arc<Record>>,
}

/// A Yes.
#[derive(Deserialize)]
pub struct Vote {
    pub attempt: Attempt,
    _coordinator: Asker,
    pub participants: Vec<u16>,
    pub origin: Origin,
    _now_ms: Option<u64>,
    parts: Vec<Part>,
    pub proposal: Time,
}

#[derive(PartialEq, Eq, Deserialize)]
pub enum Origin {
    Gateway,
    Snapshot(Duration),
    Lane(u32),
    /// Its claims are never applied.
    Refusal,
}

#[derive(Deserialize)]
struct Part {
    place: u16,
    request: CompactString,
    _deployment: u64,
    _payer: (Poster, bool, bool),
    claims: Vec<Claim>,
    receipt: Option<Box<Receipt>>,
}

#[derive(Deserialize)]
struct Receipt {
    _key: [u8; 16],
    record: Record,
    _sent: (Time, Option<Time>),
}

#[derive(Clone, Deserialize)]
struct Claim {
    object: ObjectId,
    _revision: Stamp,
    tallies: Vec<TallyClaim>,
    write: Option<Write>,
}

#[derive(Clone, Copy, Deserialize)]
struct TallyClaim {
    index: u8,
    _bounds: (i64, i64),
    delta: i64,
}

#[derive(Clone, Deserialize)]
enum Write {
    Put(Stamp, Bytes),
    Destroy(Stamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Stance {
    Open,
    /// Every participant has voted Yes.
    Sealed(Stamp),
    /// It will never be sealed.
    Doubting,
}

#[derive(Clone, Deserialize)]
pub enum Decided {
    /// With its participants.
    Committed(Stamp, Vec<u16>),
    Aborted,
}

/// An entry of the log is a list of these.
#[derive(Deserialize)]
enum Command {
    Yes(Arc<Vote>),
    Seal { attempt: Attempt, id: Stamp, _asker: Asker },
    Abort { attempt: Attempt, _asker: Option<Asker>, _objections: Vec<Objection> },
    Commit { attempt: Attempt, id: Stamp, closing: Option<(Arc<Record>, Asker)> },
    Floor(Time),
    Close(Time),
    Mistimed { attempt: Attempt, _asker: Asker, _reached: Time },
    RequireDeployment(u64),
    Age { elapsed: Duration, keep_for: Duration, retention: Duration },
    Hot { _objects: Vec<ObjectId> },
    Doubt { attempt: Attempt, _asker: Asker },
    HeedFrom(Time),
}

type Objection = (u16, Option<ObjectId>, bool, Option<u16>);
type Backlog = (Vec<(Stamp, Claim, CompactString)>, Version);
type WaitingLetter = (Stamp, Option<Time>, u16, Digest, Poster);

#[derive(Deserialize)]
struct Checkpoint {
    floor: Time,
    closed: Time,
    deployment: u64,
    pending: BTreeMap<Attempt, (Arc<Vote>, Stance)>,
    decided: BTreeMap<Attempt, Decided>,
    backlogs: Vec<(ObjectId, Backlog)>,
    _letters: Vec<(ObjectId, WaitingLetter)>,
    uptime: Duration,
    aging: VecDeque<(Duration, Time)>,
    expired_before: Time,
    expired_under: Duration,
    _stored: Vec<(Poster, u64)>,
    heeds_from: Time,
    _aborted_after_doubt: (Vec<Attempt>, Time),
    losses: Vec<Range<Time>>,
    _spared: Vec<Attempt>,
    _recovered: Vec<(Attempt, Stamp)>,
}

impl StateMachine {
    pub fn at_checkpoint(memory: &[u8]) -> Option<Self> {
        let saved: Checkpoint = decode(memory)?;
        let ends = || saved.losses.iter().map(|loss| loss.end);
        Some(Self {
            closed_timestamp: saved.floor,
            forgets_before: saved.closed,
            deployment: saved.deployment,
            // Receipts that have expired since are kept a little longer, which repeats no payment.
            expiry: Expiry {
                as_of: saved.floor.0,
                expired_before: saved.expired_before.0,
                expired_under: saved.expired_under,
            },
            later_expiries: BTreeMap::new(),
            uptime: saved.uptime,
            aging: saved.aging,
            retention: Some(saved.expired_under).filter(|it| !it.is_zero()),
            loss_ended: ends().filter(|&end| end < Time::MAX).fold(saved.heeds_from, Time::max),
            has_open_loss: ends().any(|end| end == Time::MAX),
            pending: saved.pending,
            decided: saved.decided,
            backlog: saved.backlogs.into_iter().flat_map(|(_, (adds, _))| adds).collect(),
            commits: Vec::new(),
        })
    }

    /// `None` if no leader could have logged it.
    pub fn apply(&mut self, step: &Step) -> Option<()> {
        let Step::Apply(entry) = step else {
            self.has_open_loss = true;
            return Some(());
        };
        decode::<Vec<Command>>(entry)?.into_iter().try_for_each(|command| self.obey(command))
    }

    fn obey(&mut self, command: Command) -> Option<()> {
        match command {
            Command::Yes(vote) => drop(self.pending.insert(vote.attempt, (vote, Stance::Open))),
            Command::Seal { attempt, id, .. } => {
                self.pending.get_mut(&attempt)?.1 = Stance::Sealed(id)
            }
            Command::Doubt { attempt, .. } => self.pending.get_mut(&attempt)?.1 = Stance::Doubting,
            Command::Abort { attempt, .. } | Command::Mistimed { attempt, .. } => {
                self.pending.remove(&attempt);
                self.decided.insert(attempt, Decided::Aborted);
            }
            Command::Commit { attempt, id, closing } => {
                let (vote, _) = self.pending.remove(&attempt)?;
                self.closed_timestamp = self.closed_timestamp.max(id.time);
                self.decided.insert(attempt, Decided::Committed(id, vote.participants.clone()));
                self.commits.push(Commit { vote, id, closing: closing.map(|(record, _)| record) });
            }
            Command::Floor(time) => {
                self.closed_timestamp = self.closed_timestamp.max(time);
                if std::mem::take(&mut self.has_open_loss) {
                    self.loss_ended = self.loss_ended.max(time);
                }
            }
            Command::Close(time) => self.forgets_before = self.forgets_before.max(time),
            Command::RequireDeployment(deployment) => self.deployment = deployment,
            Command::Age { elapsed, keep_for, retention } => self.age(elapsed, keep_for, retention),
            Command::HeedFrom(time) => self.loss_ended = self.loss_ended.max(time),
            Command::Hot { .. } => {}
        }
        Some(())
    }

    /// The controller noted fewer times than this does, and none later, so it expired no more.
    fn age(&mut self, elapsed: Duration, keep_for: Duration, retention: Duration) {
        (self.retention, self.uptime) = (Some(retention), self.uptime.saturating_add(elapsed));
        let is_old =
            |(since, _): &mut (Duration, Time)| self.uptime.saturating_sub(*since) >= keep_for;
        while let Some((_, time)) = self.aging.pop_front_if(is_old) {
            self.later_expiries.insert(retention, time);
        }
        self.aging.push_back((self.uptime, self.forgets_before));
    }

    /// Nothing at or below this can be added, whatever becomes of the `open` votes.
    pub fn complete_through<'a>(end: Id, open: impl Iterator<Item = &'a Arc<Vote>>) -> Id {
        let storing = open.filter(|vote| vote.stores());
        storing.map(|vote| Id::new(vote.proposal.0, 0).previous()).fold(end, Id::min)
    }

    /// The same, with no help from any other controller.
    pub fn complete_alone(&self) -> Id {
        Self::complete_through(self.closed_timestamp.cut(), self.pending.values().map(|it| &it.0))
    }

    /// Every vote that is pending, or has committed since the checkpoint.
    pub fn votes(&self) -> impl Iterator<Item = &Arc<Vote>> {
        self.pending.values().map(|(vote, _)| vote).chain(self.commits.iter().map(|it| &it.vote))
    }

    /// Adds the objects whose last entries [`Self::rows`] may need.
    pub fn want_heads(&self, heads: &mut Heads) {
        let voted = self.votes().flat_map(|vote| vote.parts.iter().flat_map(|it| vote.appends(it)));
        for claim in voted.chain(self.backlog.iter().map(|(_, claim, _)| claim)) {
            heads.entry(claim.object.0.as_bytes().into()).or_default();
        }
    }

    /// All that it has committed and the history file lacks, with `settled`, in identifier order.
    pub fn rows(&self, settled: &[Commit], heads: &Heads) -> Vec<Row> {
        let mut appends = Vec::from_iter(self.backlog.iter().map(|(id, it, key)| (*id, it, key)));
        let mut rows = Vec::new();
        let mut add = |id: Stamp, item: Item| {
            rows.push(Row { id: id.into(), item: encode(&item).into() });
        };
        for Commit { vote, id, closing } in self.commits.iter().chain(settled) {
            for part in &vote.parts {
                let id = part.id_given(*id);
                appends.extend(vote.appends(part).map(|claim| (id, claim, &part.request)));
                if let Some(receipt) = &part.receipt {
                    add(
                        id,
                        Item::Record(id, closing.as_deref().unwrap_or(&receipt.record).clone()),
                    );
                }
            }
        }
        appends.sort_by_key(|(id, ..)| *id);
        let mut latest = HashMap::<&ObjectId, Entry>::new();
        for (id, claim, request) in appends {
            let saved = || heads.get(claim.object.0.as_bytes())?.as_ref();
            let entry = claim.entry_after(latest.get(&claim.object).or_else(saved), id, request);
            add(id, Item::Entry(claim.object.clone(), entry.clone()));
            latest.insert(&claim.object, entry);
        }
        rows.sort_by_key(|row| row.id);
        rows
    }
}

impl Vote {
    /// The identifier of its first transaction, if no other participant proposed a later time.
    pub fn least_id(&self) -> Stamp {
        Stamp { time: self.proposal, serial: self.attempt.serial }
    }

    /// The records that a commit at `id` would leave here.
    pub fn records(&self, id: Stamp) -> impl Iterator<Item = (Stamp, &Record)> {
        self.parts
            .iter()
            .filter_map(move |it| Some((it.id_given(id), &it.receipt.as_ref()?.record)))
    }

    fn stores(&self) -> bool {
        self.parts.iter().any(|part| part.receipt.is_some() || self.appends(part).next().is_some())
    }

    fn appends<'a>(&self, part: &'a Part) -> impl Iterator<Item = &'a Claim> + use<'a> {
        let applies = self.origin != Origin::Refusal;
        let changes = |claim: &Claim| claim.write.is_some() || claim.adds().next().is_some();
        part.claims.iter().filter(move |claim| applies && changes(claim))
    }
}

impl Part {
    fn id_given(&self, first: Stamp) -> Stamp {
        Stamp { serial: first.serial.wrapping_add(self.place.into()), ..first }
    }
}

impl Claim {
    fn adds(&self) -> impl Iterator<Item = &TallyClaim> {
        self.tallies.iter().filter(|tally| tally.delta != 0)
    }

    fn entry_after(&self, previous: Option<&Entry>, id: Stamp, request: &CompactString) -> Entry {
        let mut version = previous.map(|entry| entry.version.clone()).unwrap_or_default();
        let change = match &self.write {
            Some(Write::Put(revision, plain)) => {
                let state = State { plain: plain.clone(), ..version.state.unwrap_or_default() };
                version = Version { revision: *revision, state: Some(state) };
                if previous.is_some() { Change::Rewritten } else { Change::Created }
            }
            Some(Write::Destroy(revision)) => {
                version = Version { revision: *revision, state: None };
                Change::Destroyed
            }
            None => Change::Added,
        };
        if let Some(State { tallies, .. }) = &mut version.state {
            for TallyClaim { index, delta, .. } in self.adds() {
                let index = usize::from(*index);
                tallies.resize(tallies.len().max(index + 1), 0);
                // The vote ruled out overflow.
                tallies[index] = tallies[index].wrapping_add(*delta);
            }
        }
        let (seq, request) = (previous.map_or(0, |entry| entry.seq) + 1, request.clone());
        let mut entry = Entry { seq, id, request, change, version, hash: Digest::default() };
        entry.hash = entry.chained_hash(&self.object, previous.map(|previous| previous.hash));
        entry
    }
}
