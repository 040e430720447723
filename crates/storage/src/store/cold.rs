//! Runs cold reads as jobs, and keeps their answers until the replica has asked again.
//!
//! An answer is kept for some seconds, and not only until it is taken. A caller that needs several
//! starts from the first each time that it is woken.

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::{
    Archived, Entry, HistoryId, Key, Moment, ObjectId, Piece, ReceiptKey, Record, Seq, StoreError,
    StoreResult, Time,
};

use super::past::Past;
use crate::files::stored::Reach;
use crate::format::index::Tombstone;
use crate::format::row::Address;
use crate::maintenance::shared::Shared;
use crate::node::budget::{Budget, Charge, Use};
use crate::node::jobs::{Asker, Pool};
use crate::node::lock;

const KEPT_FOR: Duration = Duration::from_secs(5);
/// A reader that needs more at once would never end, so even the least budget has room for this.
const KEPT_BYTES_MAX: usize = 32 << 20;
/// A store may keep so much, whatever the node's others do.
const KEPT_BYTES_MIN: usize = 64 << 10;
/// What an answer is taken to cost besides its contents.
const ANSWER_BYTES: usize = 512;
/// One that finds no room is pending without a job. The others' answers wake its replica.
const RUNNING_MAX: usize = 256;
/// So many of those may wait for the archive. If it hangs, reads of this disk still find room.
const FETCHING_MAX: usize = RUNNING_MAX / 2;
/// Once those are taken, there are these more, for callers that have fewer than [`PLACES_OWED`].
const SPARE_PLACES: usize = RUNNING_MAX / 4;
const PLACES_OWED: usize = 8;

/// Each names something whose answer can never change.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Query {
    /// Asked only once the history has gone past the cut, or has ended.
    EntryAt(ObjectId, HistoryId),
    /// Some entries from this one on: at least one, and at most so many.
    Entries(ObjectId, Seq, u64),
    /// These two are of a dated id, for as long as tombstones are forgotten through that time.
    Tombstone(ObjectId, Time),
    ForgottenAt(ObjectId, HistoryId, Time),
    Record(ReceiptKey, Address),
    /// In the segments before this one.
    UsedKey(ReceiptKey, u32),
    Objects {
        keys: (Key, Key),
        after: String,
        limit: usize,
        cut: HistoryId,
        indexed: u32,
    },
    /// For a peer, from the archive.
    Copy(Piece),
    Upload(String),
    Verify(String),
    /// These three ask whether the archive answered in this round.
    Probe(u64),
    ProbeRecord(u64, Address),
    ProbePast(u64),
}

pub trait Answer: Any + Clone + Send {
    fn bytes(&self) -> usize {
        0
    }
}

pub struct Answers {
    known: BTreeMap<Query, Option<StoreResult<Box<dyn Any + Send>>>>,
    running: usize,
    /// Oldest first, with their sizes and the first tick that saw them.
    kept: VecDeque<(Query, usize, Option<Moment>)>,
    kept_bytes: usize,
    charge: Charge,
}

impl Answers {
    pub fn new(budget: &Arc<Budget>) -> Self {
        let charge = Charge::new(budget, Use::Answers, 0);
        Self { known: BTreeMap::new(), running: 0, kept: VecDeque::new(), kept_bytes: 0, charge }
    }

    /// `None` if it has not been asked. An error is given once, so that asking again tries again.
    pub fn get<T: Answer>(&mut self, query: &Query) -> Option<StoreResult<T>> {
        match self.known.get(query) {
            None => (self.running >= RUNNING_MAX).then_some(Err(StoreError::Pending)),
            Some(None) => Some(Err(StoreError::Pending)),
            Some(Some(Ok(answer))) => answer.downcast_ref().cloned().map(Ok),
            Some(Some(Err(_))) => self.known.remove(query)??.err().map(Err),
        }
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.kept.iter_mut().rev().take_while(|it| it.2.is_none()).for_each(|it| it.2 = Some(now));
        while self.kept.front().is_some_and(|it| it.2.is_some_and(|at| now.since(at) >= KEPT_FOR)) {
            self.forget_oldest();
        }
    }

    fn keep<T: Answer>(&mut self, query: Query, answer: StoreResult<T>) {
        let bytes = ANSWER_BYTES + answer.as_ref().map_or(0, Answer::bytes);
        let room = self.room();
        while !self.kept.is_empty() && self.kept_bytes + bytes > room {
            self.forget_oldest();
        }
        self.known
            .insert(query.clone(), Some(answer.map(|it| Box::new(it) as Box<dyn Any + Send>)));
        self.kept.push_back((query, bytes, None));
        (self.running, self.kept_bytes) = (self.running - 1, self.kept_bytes + bytes);
        self.charge.set(self.kept_bytes);
    }

    /// For this store's answers: what the others' leave of the node's.
    fn room(&self) -> usize {
        let budget = self.charge.budget();
        let others = budget.used(Use::Answers).saturating_sub(self.kept_bytes);
        let left = budget.cache_bytes().max(KEPT_BYTES_MAX).saturating_sub(others);
        left.clamp(KEPT_BYTES_MIN, KEPT_BYTES_MAX)
    }

    fn forget_oldest(&mut self) {
        let Some((query, bytes, _)) = self.kept.pop_front() else { return };
        self.kept_bytes -= bytes;
        self.charge.set(self.kept_bytes);
        // It may have failed, and be running again.
        if self.known.get(&query).is_some_and(Option::is_some) {
            self.known.remove(&query);
        }
    }
}

/// Begins a query of which [`Answers::get`] knew nothing.
pub fn ask<T: Answer>(
    (query, asker): (Query, Asker),
    past: Past,
    (shared, answers): (&Arc<Shared>, &Arc<Mutex<Answers>>),
    read: impl Fn(&Past) -> StoreResult<T> + Send + 'static,
) -> StoreResult<T> {
    if shared.folder.node.options.reads_block {
        return shared.reporting(read(&Past { reach: Reach::Archive, ..past }));
    }
    let mut known = lock(answers);
    known.known.insert(query.clone(), None);
    known.running += 1;
    let answers = answers.clone();
    let is_awaited = !matches!(query, Query::Upload(_) | Query::Verify(_));
    start(
        past,
        shared.clone(),
        Fetching { limit: FETCHING_MAX, asker: is_awaited.then_some(asker) },
        read,
        move |answer| lock(&answers).keep(query, answer),
    );
    Err(StoreError::Pending)
}

/// How a read joins the archive's pool.
#[derive(Clone, Copy)]
pub struct Fetching {
    /// It fails if so many of the store's reads are there already, unless its caller has few of them.
    pub limit: usize,
    /// The client that waits for it. It then goes before uploads and their checks.
    pub asker: Option<Asker>,
}

impl Fetching {
    fn enter(self, shared: &Shared) -> bool {
        let mut places = lock(&shared.fetching);
        let is_owed = || places.iter().filter(|&&it| it == self.asker).count() < PLACES_OWED;
        let fits =
            places.len() < self.limit || (places.len() < FETCHING_MAX + SPARE_PLACES && is_owed());
        places.extend(fits.then_some(self.asker));
        fits
    }

    fn leave(self, shared: &Shared) {
        let mut places = lock(&shared.fetching);
        let own = places.iter().position(|&it| it == self.asker);
        places.swap_remove(own.expect("it has entered"));
    }
}

/// A read is tried on this disk first. If it needs the archive, it starts again in that pool.
pub fn start<T>(
    past: Past,
    shared: Arc<Shared>,
    fetching: Fetching,
    read: impl Fn(&Past) -> StoreResult<T> + Send + 'static,
    deliver: impl FnOnce(StoreResult<T>) + Send + 'static,
) {
    let node = shared.folder.node.clone();
    node.counters.cold_reads.fetch_add(u64::from(past.reach == Reach::Disk), Relaxed);
    let reach = past.reach;
    let job = move || {
        if shared.is_stopped() {
            return;
        }
        let answer = match shared.reporting(read(&past)) {
            Err(StoreError::Pending) if fetching.enter(&shared) => {
                return start(
                    Past { reach: Reach::Archive, ..past },
                    shared,
                    fetching,
                    read,
                    deliver,
                );
            }
            Err(StoreError::Pending) => {
                Err(StoreError::Unavailable(StoreError::TOO_MANY_READS.into()))
            }
            answer => answer,
        };
        if past.reach == Reach::Archive {
            fetching.leave(&shared);
        }
        deliver(answer);
        shared.wake();
    };
    match (reach, fetching.asker) {
        (Reach::Disk, _) => node.jobs.add(Pool::Disk, job),
        (Reach::Archive, Some(asker)) => node.jobs.add_for(asker, Pool::Archive, job),
        (Reach::Archive, None) => node.jobs.add(Pool::Archive, job),
    }
}

fn entry_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.version.state.as_ref().map_or(0, |state| state.plain.len())
}

impl Answer for Option<Entry> {
    fn bytes(&self) -> usize {
        self.as_ref().map_or(0, entry_bytes)
    }
}

impl Answer for Vec<Entry> {
    fn bytes(&self) -> usize {
        self.iter().map(entry_bytes).sum()
    }
}

impl Answer for (HistoryId, Record) {
    fn bytes(&self) -> usize {
        hopwire_model::encoding::encode(self).len()
    }
}

impl Answer for Vec<ObjectId> {
    fn bytes(&self) -> usize {
        2 * size_of_val(&self[..])
    }
}

impl Answer for Option<Tombstone> {}

impl Answer for Bytes {
    fn bytes(&self) -> usize {
        self.len()
    }
}

impl Answer for Archived {}

impl Answer for bool {}

impl Answer for () {}
