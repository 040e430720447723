//! One transaction: is it whole, and does its program really do that?

use std::cell::RefCell;
use std::fmt::Display;
use std::sync::LazyLock;

use hopwire_model::{
    Change, Claim, Entry, HistoryId, LeasedRead, ObjectId, Record, Revision, Transaction, Verdict,
    Version, value,
};
use hopwire_rules12::Finished;
use hopwire_vm::{Invocation, Machine, Need, Step, World};
use smallvec::SmallVec;

use crate::compiled::Compiled;
use crate::past::Before;
use crate::{Check, Error, Finding, Programs, Result};

static COMPILED: LazyLock<Compiled> = LazyLock::new(Compiled::default);

thread_local! {
    static MACHINE: RefCell<Machine> = RefCell::default();
}

/// An object's last entry at or below a cut.
pub type EntryAt<'a> = &'a dyn Fn(&ObjectId, HistoryId) -> Result<Option<Entry>>;

/// Whether a whole transaction, run again on that past, does just what its record and entries say.
pub fn replays_as_recorded(
    transaction: &Transaction,
    entry_at: EntryAt,
    programs: &Programs,
) -> Result<bool> {
    let before = transaction.entries.iter().map(|(object, _)| {
        Ok(entry_at(object, transaction.id.previous())?.map(Before::from).unwrap_or_default())
    });
    let (before, mut findings) = (&before.collect::<Result<Vec<_>>>()?, Vec::new());
    let case = Case { transaction, before, entry_at, programs };
    case.check_leased_reads(&mut findings)?;
    case.replay(&mut findings).map(|()| findings.is_empty())
}

/// All that the transaction with this identifier and record was told, besides its objects.
pub(crate) fn invocation_of(id: HistoryId, record: &Record, programs: &Programs) -> Invocation {
    Invocation {
        call: record.call.clone(),
        program: record.program,
        time: record.time,
        now: id.time,
        dated_id_window: programs.dated_id_window,
        eras: programs.eras.as_of(record.time),
    }
}

/// The cut at which the transaction `id` found what it needed. A pinned read is always of an earlier one.
pub(crate) fn cut_of(need: &Need, id: HistoryId) -> HistoryId {
    need.at.map_or(id.previous(), |at| at.min(id.previous()))
}

/// A transaction in its place in the order.
pub(crate) struct Case<'a> {
    pub transaction: &'a Transaction,
    /// The entry before each of its entries.
    pub before: &'a [Before],
    pub entry_at: EntryAt<'a>,
    pub programs: &'a Programs,
}

impl Case<'_> {
    /// Checks that the record and the entries account for each other.
    pub fn check_whole(&self, findings: &mut Vec<Finding>) {
        let Transaction { id, records, entries } = self.transaction;
        for record in records.iter().skip(1) {
            findings
                .push(Check::Whole.failed("it has a second record").on(&record.call.object, *id));
        }
        let record = records.first();
        let listed = sorted(record.iter().flat_map(|record| &record.appended));
        for (index, (object, entry)) in entries.iter().enumerate() {
            let fault = match record {
                None => "its transaction has no record",
                Some(_) if listed.binary_search(&object).is_err() => "the record does not list it",
                Some(record) if record.call.key != entry.request => "it names another request",
                _ if index > 0 && entries[index - 1].0 == *object => "it was appended twice",
                _ => continue,
            };
            findings.push(Check::Whole.failed(fault).at_entry(object, entry));
        }
    }

    /// Names each entry that the record lists and the histories lack.
    pub fn check_nothing_is_missing(&self, findings: &mut Vec<Finding>) -> Result<()> {
        let Transaction { id, records, .. } = self.transaction;
        let listed = records.iter().flat_map(|record| &record.appended);
        for object in listed.filter(|object| self.place_of(object).is_none()) {
            let detail = "the record lists an entry here, and the history has none";
            findings.push(self.where_due(Check::Whole.failed(detail).on(object, *id), object)?);
        }
        Ok(())
    }

    /// No owner voted on these, so the record says which versions they were.
    pub fn check_leased_reads(&self, findings: &mut Vec<Finding>) -> Result<()> {
        let Transaction { id, records, .. } = self.transaction;
        for LeasedRead { object, seq } in records.iter().flat_map(|record| &record.leased) {
            let latest = (self.entry_at)(object, *id)?.map_or(0, |entry| entry.seq.0);
            if self.programs.migration.covers(*id) {
                let detail = "it is said to have been read under a lease, before there were any";
                findings.push(Check::Lease.failed(detail).on(object, *id));
            } else if latest != seq.0 {
                let detail =
                    format!("it was read under a lease, but the latest was entry {latest}");
                let finding = Check::Lease.failed(detail).on(object, *id);
                findings.push(Finding { seq: Some(seq.0), ..finding });
            }
        }
        Ok(())
    }

    pub fn replay(&self, findings: &mut Vec<Finding>) -> Result<()> {
        let Transaction { id, records, entries } = self.transaction;
        let Some(record) = records.first() else { return Ok(()) };
        let addressed = |detail| Check::Replay.failed(detail).on(&record.call.object, *id);
        let Some(finished) = self.run(record)? else {
            findings.push(addressed(format!("the program {} was not deployed", record.program)));
            return Ok(());
        };
        if finished.verdict != record.verdict {
            let [recorded, replayed] = [&record.verdict, &finished.verdict].map(describe);
            findings.push(addressed(format!("it {recorded}, but run again it {replayed}")));
        }
        let appends = || finished.claims.iter().filter(|claim| claim.appends());
        let listed = sorted(record.appended.iter());
        for claim in appends() {
            findings.extend(self.compare(claim, &listed)?);
        }
        let changed = sorted(appends().map(|claim| &claim.object));
        for (object, entry) in entries {
            if changed.binary_search(&object).is_err() {
                let detail = "run again, the program does not change this object";
                findings.push(Check::Replay.failed(detail).at_entry(object, entry));
            }
        }
        Ok(())
    }

    /// `None` without the program. Revisions are drawn, so those of its writes mean nothing.
    fn run(&self, record: &Record) -> Result<Option<Finished>> {
        let Some(module) = self.programs.module(record.program) else { return Ok(None) };
        let (invocation, program) =
            (invocation_of(self.transaction.id, record, self.programs), &record.program);
        let mut world = JustBefore { case: self, failure: None };
        if self.programs.migration.covers(self.transaction.id) {
            let finished = self.programs.interpreted(*program)?.run(&invocation, &mut world);
            return finished.map(Some).ok_or_else(|| world.into_failure());
        }
        let failed =
            |reason: &dyn Display| Error::Engine { hash: *program, reason: reason.to_string() };
        let step = MACHINE.with_borrow_mut(|machine| {
            let loaded =
                COMPILED.install(self.programs.name_of(*program), *program, module, machine);
            loaded.map(|()| machine.start(&invocation, Revision::UNBORN, &mut world))
        });
        match step.map_err(|error| failed(&error))? {
            Step::Finished(it) => Ok(Some(Finished { verdict: it.verdict, claims: it.claims })),
            Step::Suspended { .. } => Err(world.into_failure()),
            Step::Interrupted(_) => unreachable!("its world allows any fuel"),
            Step::Failed(failure) => Err(failed(&failure)),
        }
    }

    fn compare(&self, claim: &Claim, listed: &[&ObjectId]) -> Result<Option<Finding>> {
        let (id, object) = (self.transaction.id, &claim.object);
        let Some(place) = self.place_of(object) else {
            if listed.binary_search(&object).is_ok() {
                // It has been found missing already.
                return Ok(None);
            }
            let detail = "run again, the program changes this object too";
            return self.where_due(Check::Replay.failed(detail).on(object, id), object).map(Some);
        };
        let (before, entry) = (self.before[place].get(), &self.transaction.entries[place].1);
        let unborn = Version::default();
        let earlier = before.map_or(&unborn, |before| &before.version);
        let version = claim.applied_to(earlier);
        let is_new = ![earlier.revision, Revision::UNBORN].contains(&entry.version.revision);
        let is_as_recorded = Change::of(claim, before) == entry.change
            && version.state == entry.version.state
            && if claim.write.is_some() {
                is_new
            } else {
                entry.version.revision == earlier.revision
            };
        Ok((!is_as_recorded).then(|| {
            let [recorded, replayed] =
                [&entry.version, &version].map(|version| self.programs.fields(object, version));
            let detail = match recorded == replayed {
                true => "run again, the program leaves the same fields, by another change".into(),
                false => {
                    format!("it holds {recorded}, but run again the program leaves {replayed}")
                }
            };
            Check::Replay.failed(detail).at_entry(object, entry)
        }))
    }

    /// Adds the number that an entry for `object` would have had.
    fn where_due(&self, finding: Finding, object: &ObjectId) -> Result<Finding> {
        let before = (self.entry_at)(object, self.transaction.id.previous())?;
        Ok(Finding { seq: Some(before.map_or(0, |before| before.seq.0) + 1), ..finding })
    }

    fn place_of(&self, object: &ObjectId) -> Option<usize> {
        self.transaction.entries.binary_search_by_key(&object, |(found, _)| found).ok()
    }

    fn read(&self, need @ Need { object, at }: &Need) -> Result<Version> {
        let version = match (at, self.place_of(object)) {
            (None, Some(place)) => self.before[place].get().map(|entry| entry.version.clone()),
            _ => (self.entry_at)(object, cut_of(need, self.transaction.id))?
                .map(|entry| entry.version),
        };
        Ok(version.unwrap_or_default())
    }
}

/// The whole cluster, as it was just before one transaction.
///
/// When it first ran, the program may have been given another value for a tally that it only added
/// to. The vote made sure that the true value, which it is given here, leads to the same answers.
struct JustBefore<'a> {
    case: &'a Case<'a>,
    failure: Option<Error>,
}

impl JustBefore<'_> {
    fn into_failure(self) -> Error {
        self.failure.expect("only a failure withholds a read")
    }
}

impl World for JustBefore<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.case.read(need).map_err(|error| self.failure = Some(error)).ok()
    }
}

/// For searching. One transaction may append to thousands of objects.
fn sorted<'a>(objects: impl Iterator<Item = &'a ObjectId>) -> SmallVec<[&'a ObjectId; 8]> {
    let mut objects: SmallVec<_> = objects.collect();
    objects.sort_unstable();
    objects
}

fn describe(verdict: &Verdict) -> String {
    match verdict {
        Verdict::Returned(result) => format!("returns {}", value::render(result)),
        Verdict::Refused { code, message } => format!("is refused with {code} ({message:?})"),
    }
}
