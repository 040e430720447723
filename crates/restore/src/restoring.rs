//! The one pass over history: up to the cut it goes to the new disks, and above it to the lists.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use hopwire_backup::{Hash, Id};
use hopwire_format12::Listed;
use hopwire_format12::item::{Caller, ObjectId, Record, Stamp};
use hopwire_model::PublicId;

use crate::lists::{Halves, Lists, Tally};
use crate::transactions::Transaction;
use crate::writer::{self, Destination, Writer};
use crate::{Cut, Error, Result};

/// No controller can have shown a time this far beyond the last that it logged.
const TIME_MARGIN: Duration = Duration::from_secs(15);
const PROGRESS_EVERY: u64 = 1024;
/// About what a source adds to each entry or record.
const ROW_OVERHEAD_BYTES: u64 = 20;

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub transactions: u64,
    /// Both are estimates.
    pub bytes: u64,
    pub bytes_in_all: u64,
}

pub struct Restored {
    pub cut: PublicId,
    /// Proven to have lost nothing that was acknowledged.
    pub is_whole: bool,
    /// Nothing at or below this is missing. It is the cut, unless the directory is lost or old.
    pub sure_through: PublicId,
    pub transactions: u64,
    pub letters_waiting: u64,
    /// Those that had anything above the cut.
    pub callers: Vec<Tally>,
    pub halves: Option<Halves>,
    /// A half-done transaction that no lost disk explains. The cut was lowered to just below it.
    pub unexplained_half: Option<PublicId>,
    /// The new cluster's first time.
    pub resumes_at: SystemTime,
}

/// `modules` are versions of programs that the sources may lack. `watch` is told of the progress
/// often, and may stop the restore. After any error, nothing is left of the new cluster.
pub fn restore(
    mut cut: Cut,
    modules: Vec<Bytes>,
    destination: &Destination,
    mut watch: impl FnMut(Progress) -> ControlFlow<()>,
) -> Result<Restored> {
    let expiries = Vec::from_iter((0..cut.sources.controllers()).map(|it| cut.expiry(it)));
    let mut writer = Writer::begin(destination, &expiries)?;
    let mut lists = Lists::new(writer.report_path());
    let mut programs = Programs::new(cut.sources.catalog.clone(), modules);
    let mut progress = Progress { bytes_in_all: cut.bytes(), ..Progress::default() };
    let (mut posters, mut kept, mut unexplained_half) = (Posters::default(), 0, None);
    let mut doubts = BTreeSet::from_iter(cut.doubts().map(|it| request_of(&it.record)));
    let inherited_through = cut.sources.inherits_halves_through();
    for transaction in cut.transactions(Id::default()) {
        let transaction = transaction?;
        if progress.transactions.is_multiple_of(PROGRESS_EVERY) && watch(progress).is_break() {
            return Err(Error::Interrupted);
        }
        progress.add(&transaction);
        let (id, payer) = (transaction.id, posters.payer_of(&transaction));
        if let Some(record) = transaction.record().filter(|_| !doubts.is_empty()) {
            doubts.remove(&request_of(record));
        }
        if id <= cut.at && !transaction.is_whole() {
            if id <= inherited_through {
                lists.add_half(cut.publish(id), &transaction)?;
            } else {
                (cut.at, unexplained_half) = (id.previous(), Some(cut.publish(id)));
            }
        }
        if id <= cut.at {
            programs.note(&transaction)?;
            writer.put(transaction, payer)?;
            kept += 1;
        } else {
            lists.add_dropped(cut.publish(id), &transaction, payer.as_ref())?;
        }
    }
    for doubt in cut.doubts().filter(|it| it.id > cut.at) {
        if doubts.remove(&request_of(&doubt.record)) {
            let call = &doubt.record.call;
            lists.add_doubt(&doubt.record, posters.0.get(&call.object).unwrap_or(&call.caller))?;
        }
    }
    let (callers, halves) = lists.finish()?;
    let resumes_at = time_above_all_used(&cut);
    let letters_waiting = writer.finish(programs.finish()?, cut.at, resumes_at)?;
    Ok(Restored {
        cut: cut.publish(cut.at),
        is_whole: cut.has_whole_sources && callers.is_empty(),
        sure_through: cut.publish(cut.sure_through()),
        transactions: kept,
        letters_waiting,
        callers,
        halves,
        unexplained_half,
        resumes_at,
    })
}

/// Tells the record of one attempt at one request from every other.
fn request_of(record: &Record) -> (Stamp, ObjectId, String) {
    (record.attempt, record.call.object.clone(), record.call.key.to_string())
}

/// The old cluster may have run on after its sources end, so this machine's clock counts too.
fn time_above_all_used(cut: &Cut) -> SystemTime {
    let at = |nanoseconds| SystemTime::UNIX_EPOCH + Duration::from_nanos(nanoseconds);
    (at(cut.newest_time()) + TIME_MARGIN).max(at(cut.time_ceiling() + 1)).max(SystemTime::now())
}

impl Progress {
    fn add(&mut self, transaction: &Transaction) {
        let sizes = transaction.parts.iter().map(|it| it.encoded.len() as u64 + ROW_OVERHEAD_BYTES);
        (self.transactions, self.bytes) = (self.transactions + 1, self.bytes + sizes.sum::<u64>());
    }
}

/// Whose request caused each letter that is waiting.
#[derive(Default)]
struct Posters(HashMap<ObjectId, Caller>);

impl Posters {
    /// Its caller, or for a delivery its letter's poster. It must be shown every transaction.
    fn payer_of(&mut self, transaction: &Transaction) -> Option<Caller> {
        let call = transaction.record().map(|record| &record.call);
        let payer = call.map(|call| self.0.get(&call.object).unwrap_or(&call.caller).clone());
        for (letter, entry) in transaction.entries().filter(|(object, _)| object.is_letter()) {
            match entry.poster().filter(|_| entry.seq == 1) {
                Some(poster) => self.0.insert(letter.clone(), poster),
                None => self.0.remove(letter),
            };
        }
        payer
    }
}

/// Sees that the catalog has every module that a record names.
struct Programs {
    catalog: Listed,
    known: HashSet<[u8; 32]>,
    given: BTreeMap<Hash, Bytes>,
    /// Those of the given that have run, in the order in which they began to.
    needed: Vec<Bytes>,
}

impl Programs {
    fn new(catalog: Listed, given: Vec<Bytes>) -> Self {
        Self {
            known: catalog.modules.keys().map(|hash| hash.0).collect(),
            given: given.into_iter().map(|module| (Hash::of(&module), module)).collect(),
            needed: Vec::new(),
            catalog,
        }
    }

    fn note(&mut self, transaction: &Transaction) -> Result<()> {
        if let Some(hash) = transaction.record().map(|record| Hash::from(record.program))
            && self.known.insert(hash.0)
        {
            let missing = Error::ModuleMissing { id: transaction.id, hash };
            self.needed.push(self.given.remove(&hash).ok_or(missing)?);
        }
        Ok(())
    }

    /// A version that the catalog lacks was deployed after it, so objects may have its fields.
    fn finish(mut self) -> Result<Listed> {
        for module in self.needed {
            let (hash, name) = (Hash::of(&module), writer::program_name(&module)?);
            let programs = &mut self.catalog.programs;
            programs.iter_mut().filter(|it| it.name == name).for_each(|it| it.in_force = false);
            programs.push(hopwire_backup::Program { name, hash, in_force: true });
            self.catalog.modules.insert(hash, module);
        }
        Ok(self.catalog)
    }
}
