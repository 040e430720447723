//! The one pass over history: it goes to the new disks as far as it can be kept, and then to the lists.

use std::collections::{BTreeMap, BTreeSet, hash_map};
use std::ops::ControlFlow;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use foldhash::HashMap;
use hopwire_backup::Hash;
use hopwire_format12::Listed;
use hopwire_model::letter::Letter;
use hopwire_model::{AttemptId, Caller, Entry, Era, Item, ObjectId, PublicId, Record};
use serde::{Deserialize, Serialize};

use crate::base::{Base, Prepared};
use crate::lists::{Halves, Lists, Tally};
use crate::replaying::Replayer;
use crate::terms::{history_id, id_of};
use crate::transactions::Transaction;
use crate::writer::{self, Destination, Outdated, Writer, Written};
use crate::{Cut, Error, Result};

/// No controller can have shown a time this far beyond the last that it logged.
const TIME_MARGIN: Duration = Duration::from_secs(15);
const PROGRESS_EVERY: u64 = 1024;
/// About what an entry or a record takes, besides its values.
const ROW_OVERHEAD_BYTES: u64 = 140;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub transactions: u64,
    /// Both are estimates.
    pub bytes: u64,
    pub bytes_in_all: u64,
}

pub struct Restored {
    /// Nothing at or below this is missing, and identifiers up to here mean what they did.
    pub cut: PublicId,
    /// The sources show no loss. Folders that the nodes have left for copies elsewhere show none either.
    pub seems_whole: bool,
    /// It seems whole, and the operator has said that no node ran after the disks were taken.
    pub is_whole: bool,
    /// All that was found up to here is kept. It is as the new cluster shows it, and never below the cut.
    pub kept_through: PublicId,
    pub transactions: u64,
    /// How many of those are above the cut, and so have new identifiers.
    pub kept_above_cut: u64,
    pub letters_waiting: u64,
    pub outdated: Vec<Outdated>,
    /// Those that had anything above the cut.
    pub callers: Vec<Tally>,
    pub halves: Option<Halves>,
    /// A half-done transaction that no lost disk explains. Nothing from there on is kept.
    pub unexplained_half: Option<PublicId>,
    /// One that read what no source has. Nothing from there on is kept.
    pub unfounded: Option<PublicId>,
    /// History up to here stays in the archive, and was not read.
    pub prepared_through: Option<PublicId>,
    /// The new cluster's first time.
    pub resumes_at: SystemTime,
}

/// `modules` are versions of programs that the sources may lack. `watch` is told of the progress
/// often, and may stop the restore. After any error, nothing is left of the new cluster.
pub fn restore(
    mut cut: Cut,
    prepared: Option<Prepared>,
    modules: Vec<Bytes>,
    destination: &mut Destination,
    mut watch: impl FnMut(Progress) -> ControlFlow<()>,
) -> Result<Restored> {
    prepared.iter().try_for_each(|it| it.check_window(destination.config.dated_id_window))?;
    let (bucket, base) = prepared.map(|it| (it.bases.bucket, it.base)).unzip();
    let prepared_through = base.as_ref().map(|base| cut.publish(id_of(base.through)));
    let base = base.unwrap_or_default();
    let mut replayer = Replayer::new(cut.sources, destination.config.dated_id_window);
    let mut writer = Writer::begin(destination, &cut, &base, bucket.map(|it| it as _))?;
    let mut lists = Lists::new(writer.report_path(), &base.halves);
    let mut programs = Programs::new(cut.sources.catalog.clone(), modules);
    let mut progress = Progress { bytes_in_all: cut.bytes(), ..base.progress };
    let (mut posters, mut kept, mut unexplained_half) =
        (Posters::at(&base), progress.transactions, None);
    let mut doubts = BTreeSet::from_iter(cut.doubts().map(|(_, record)| request_of(record)));
    let inherited_through = cut.sources.inherits_halves_through();
    let (sure_through, mut kept_above_cut, mut unfounded) = (cut.sure_through(), 0, None);
    for transaction in cut.transactions(id_of(base.through)) {
        let transaction = transaction?;
        progress.add(&transaction, &mut watch)?;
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
        if id <= cut.at
            && let Some(module) = programs.module_of(&transaction)?
            && id > sure_through.max(inherited_through)
            && !replayer.follows(&transaction, module, &mut writer.filling)?
        {
            (cut.at, unfounded) = (id.previous(), Some(cut.publish(id)));
        }
        if id <= cut.at {
            writer.filling.put(transaction, payer)?;
            kept += 1;
            kept_above_cut += u64::from(id > sure_through);
        } else {
            lists.add_dropped(cut.publish(id), &transaction, payer.as_ref())?;
        }
    }
    for (_, record) in cut.doubts().filter(|(id, _)| *id > cut.at) {
        if doubts.remove(&request_of(record)) {
            let call = &record.call;
            lists.add_doubt(record, posters.0.get(&call.object).unwrap_or(&call.caller))?;
        }
    }
    let (callers, halves) = lists.finish()?;
    let resumes_at = time_above_all_used(&cut);
    let [after, kept_through] = [cut.sure_through(), cut.at].map(history_id);
    let eras = cut.eras().followed_by(Era { after, tag: rand::random(), kept_through });
    let Written { letters_waiting, outdated } =
        writer.finish(programs.finish()?, eras.clone(), resumes_at, &lists)?;
    let has_whole_sources = cut.has_whole_sources || cut.sources.word_stands == Some(true);
    let seems_whole = has_whole_sources
        && callers.is_empty()
        && prepared_through.is_none()
        && cut.sources.is_of_one_past;
    Ok(Restored {
        cut: eras.publish(after),
        seems_whole,
        is_whole: seems_whole && cut.sources.word_stands == Some(true),
        kept_through: eras.publish(kept_through),
        transactions: kept,
        kept_above_cut,
        letters_waiting,
        outdated,
        callers,
        halves,
        unexplained_half,
        unfounded,
        prepared_through,
        resumes_at,
    })
}

/// Tells the record of one attempt at one request from every other.
fn request_of(record: &Record) -> (AttemptId, ObjectId, String) {
    (record.attempt, record.call.object.clone(), record.call.key.to_string())
}

/// No clock counts here, since time that is ahead cannot be taken back. It leaps over the rest of the
/// gap as after any outage, once the nodes and the operator agree on that.
fn time_above_all_used(cut: &Cut) -> SystemTime {
    let at = |nanoseconds| SystemTime::UNIX_EPOCH + Duration::from_nanos(nanoseconds);
    let issued = cut.sources.catalog.tokens.iter().map(|token| token.issued);
    (at(issued.fold(cut.newest_time(), u64::max)) + TIME_MARGIN).max(at(cut.time_ceiling() + 1))
}

impl Progress {
    pub(crate) fn add(
        &mut self,
        transaction: &Transaction,
        watch: &mut impl FnMut(Self) -> ControlFlow<()>,
    ) -> Result<()> {
        if self.transactions.is_multiple_of(PROGRESS_EVERY) && watch(*self).is_break() {
            return Err(Error::Interrupted);
        }
        let values = transaction.parts.iter().map(|part| match part {
            Item::Entry(_, entry) => entry.version.state.as_ref().map_or(0, |it| it.plain.len()),
            Item::Record(_, record) => record.call.arguments.len(),
        });
        let sizes = values.map(|bytes| bytes as u64 + ROW_OVERHEAD_BYTES);
        (self.transactions, self.bytes) = (self.transactions + 1, self.bytes + sizes.sum::<u64>());
        Ok(())
    }
}

/// Whose request caused each letter that is waiting.
pub(crate) struct Posters(HashMap<ObjectId, Caller>);

impl Posters {
    pub fn at(base: &Base) -> Self {
        let waiting = base.letters().filter(|(_, (letter, _))| letter.refusal.is_none());
        Self(waiting.map(|(id, (letter, _))| (id, letter.caller)).collect())
    }

    /// Its caller, or for a delivery its letter's poster. It must be shown every transaction.
    pub fn payer_of(&mut self, transaction: &Transaction) -> Option<Caller> {
        let call = transaction.record().map(|record| &record.call);
        let payer = call.map(|call| self.0.get(&call.object).unwrap_or(&call.caller).clone());
        for (letter, entry) in transaction.entries().filter(|(object, _)| object.is_letter()) {
            match letter_in(entry).filter(|letter| letter.refusal.is_none()) {
                Some(sent) => self.0.insert(letter.clone(), sent.caller),
                None => self.0.remove(letter),
            };
        }
        payer
    }
}

/// For an entry of a letter, unless it is the end of it.
pub(crate) fn letter_in(entry: &Entry) -> Option<Letter> {
    Letter::decode(&entry.version.state.as_ref()?.plain)
}

/// Sees that the catalog has every module that a record names.
pub(crate) struct Programs {
    catalog: Listed,
    known: HashMap<[u8; 32], Bytes>,
    given: BTreeMap<Hash, Bytes>,
    /// Those of the given that have run, in the order in which they began to.
    needed: Vec<Bytes>,
}

impl Programs {
    pub fn new(catalog: Listed, given: Vec<Bytes>) -> Self {
        Self {
            known: catalog.modules.iter().map(|(hash, module)| (hash.0, module.clone())).collect(),
            given: given.into_iter().map(|module| (Hash::of(&module), module)).collect(),
            needed: Vec::new(),
            catalog,
        }
    }

    /// `None` if it has no record.
    pub fn module_of(&mut self, transaction: &Transaction) -> Result<Option<&Bytes>> {
        let Some(record) = transaction.record() else { return Ok(None) };
        let hash = Hash(record.program.0);
        if let hash_map::Entry::Vacant(unknown) = self.known.entry(hash.0) {
            let missing = Error::ModuleMissing { id: transaction.id, hash };
            self.needed.push(unknown.insert(self.given.remove(&hash).ok_or(missing)?).clone());
        }
        Ok(self.known.get(&hash.0))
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
