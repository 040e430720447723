//! The audit itself: window by window, every transaction on whichever core is free.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::Duration;

use hopwire_model::{Eras, HistoryId, PublicId, Record, Transaction};
use rayon::prelude::*;

use crate::digest::Fingerprint;
use crate::keys::Retention;
use crate::past::{Before, Former, Past, Reach};
use crate::replay::Case;
use crate::source::Pass;
use crate::sums::{count, message_of};
use crate::workspace::{Progress, Workspace};
use crate::{
    Check, ClusterDigest, Error, Finding, KeptDigest, Programs, Result, Reuses, Source, Sum, Total,
    Watcher, Window, chain,
};

/// A record with this much wrong with it needs a person more than it needs a longer list.
const FINDINGS_MAX: usize = 100;
/// The most that a core takes on at a time.
const SHARE_TRANSACTIONS: usize = 8;
const BEYOND_THE_CUT: &str = "it is already beyond the cut";
const OF_ANOTHER_RECORD: &str =
    "it was made from another record, or this record has changed or been restored since";

pub struct Audit {
    /// Transactions up to here are not run again. They are still read and otherwise checked,
    /// since they are where the state comes from.
    pub from: HistoryId,
    pub sums: Vec<Sum>,
    pub against: Option<KeptDigest>,
    /// Whether an export may go on after the kept digest's cut.
    pub allows_later: bool,
    /// A key that is used again sooner than this is a finding.
    pub receipt_retention: Duration,
    /// Unless the source says that the first receipt expired under a shorter one, or cannot say.
    pub believes_shorter_retentions: bool,
    /// Where it keeps its place, and goes on from if it has been there before.
    pub workspace: PathBuf,
    /// The workspace will be deleted afterwards, so nothing in it needs to be durable.
    pub is_temporary: bool,
    /// For the latest states of objects. Others are read back from the workspace.
    pub memory_bytes: usize,
}

pub struct Report {
    /// Of all that was audited, which ends short of the cut only if there were too many findings.
    pub digest: ClusterDigest,
    pub resumed_at: Option<HistoryId>,
    pub entries: u64,
    pub replayed: u64,
    pub totals: Vec<Total>,
    pub reuses: Reuses,
    /// Those of them that only the retention of their time can judge, which the record does not show.
    pub unjudged: Reuses,
    /// The transactions after the kept digest's cut, for which it cannot vouch.
    pub beyond_kept_digest: Option<u64>,
    /// The first is the earliest. Later ones may only follow from it.
    pub findings: Vec<Finding>,
}

/// What came of one transaction.
struct Examined {
    fingerprint: Fingerprint,
    findings: Vec<Finding>,
    /// Each total that it changed, by its name, with the message and the amount.
    changes: Vec<(String, String, i128)>,
}

impl Audit {
    /// Audits `source` up to its end.
    pub fn run(&self, source: &mut dyn Source, watcher: Watcher) -> Result<Report> {
        let (end, eras) = (source.end(), source.programs().eras.clone());
        if self.against.as_ref().is_some_and(|kept| kept.at > end) {
            return Err(Error::BeyondTheCut { what: "the kept digest", end: eras.publish(end) });
        }
        let (mut workspace, saved) =
            Workspace::open(&self.workspace, self.memory_bytes, self.is_temporary)?;
        let resumed_at = saved.as_ref().map(|saved| saved.digest.at);
        let mut progress = match saved {
            Some(saved) => self.resume(saved, source, watcher)?,
            None => {
                let digest = ClusterDigest::default().under(source.programs());
                Progress { from: self.from, digest, totals: self.zeros(), ..Progress::default() }
            }
        };
        check_what_is_ahead(workspace.past.furthest(), &progress.digest, source, watcher)?;
        if !self.is_temporary {
            workspace.keep_modules_of(&self.sums, source.programs())?;
        }
        progress.receipt_retention = self.receipt_retention;
        progress.believes_shorter_retentions = self.believes_shorter_retentions;
        progress.unjudged.get_or_insert_default();
        progress.eras = eras.clone();
        let mut pass = Pass::new(end, watcher);
        // The digest may be what is wrong, so this is not saved with the record's own faults.
        let mut mismatch = Vec::new();
        if let Some(kept) = self.unchecked_digest(&progress) {
            self.advance(kept.at, source, &mut pass, &mut workspace, &mut progress)?;
            if progress.digest.at == kept.at {
                mismatch = kept.check(&progress.digest, source)?;
                if mismatch.is_empty() {
                    progress.held_against.push((kept.name(), progress.digest.transactions));
                }
            }
        }
        let found_before_mismatch = progress.findings.len();
        // A work folder stays at that cut, where the same digest or a mended one can be tried again.
        if mismatch.is_empty() || self.is_temporary {
            self.advance(end, source, &mut pass, &mut workspace, &mut progress)?;
        }
        workspace.leave(&progress)?;

        let covered = self.covered_by_kept_digest(&progress);
        let mut unjudged = progress.unjudged.take().unwrap_or_default();
        let Progress { digest, entries, replayed, totals, mut reuses, mut findings, .. } = progress;
        findings.splice(found_before_mismatch..found_before_mismatch, mismatch);
        source.check_the_rest()?.into_iter().for_each(|finding| note(&mut findings, finding));
        if let Some(kept) = self.against.as_ref().filter(|_| !self.allows_later) {
            let later_cut = source.cut_shown().filter(|&cut| cut > kept.at);
            let later_cut = later_cut.map(|cut| unvouched_cut(eras.publish(cut)));
            findings.extend(source.first_shown_after(kept.at)?.map(unvouched).or(later_cut));
        }
        if digest.at == end {
            findings.extend(self.sums.iter().zip(&totals).filter_map(|(sum, at)| sum.check(at)));
        }
        let in_findings = findings.iter_mut().filter_map(|it| it.transaction.as_mut());
        let in_reuses = (reuses.listed.iter_mut().chain(&mut unjudged.listed))
            .flat_map(|it| [&mut it.earlier, &mut it.transaction]);
        in_findings.chain(in_reuses).for_each(|id| publish(id, &eras));
        let beyond_kept_digest = covered.map(|covered| digest.transactions - covered);
        Ok(Report {
            digest,
            resumed_at,
            entries,
            replayed,
            totals,
            reuses,
            unjudged,
            beyond_kept_digest,
            findings,
        })
    }

    fn zeros(&self) -> Vec<Total> {
        self.sums.iter().map(Sum::zero).collect()
    }

    fn unchecked_digest(&self, progress: &Progress) -> Option<&KeptDigest> {
        self.against.as_ref().filter(|_| self.covered_by_kept_digest(progress).is_none())
    }

    /// How many transactions it is a digest of, once the record has been held against it.
    fn covered_by_kept_digest(&self, progress: &Progress) -> Option<u64> {
        let kept = self.against.as_ref()?.name();
        progress.held_against.iter().find(|(name, _)| *name == kept).map(|(_, count)| *count)
    }

    fn resume(
        &self,
        mut saved: Progress,
        source: &mut dyn Source,
        watcher: Watcher,
    ) -> Result<Progress> {
        if saved.digest.at == source.start() {
            saved.opening = Some(saved.digest.clone());
        }
        let names = |totals: &[Total]| {
            Vec::from_iter(totals.iter().filter(|it| !it.is_part()).map(|it| it.sum.clone()))
        };
        let reason = if saved.from != self.from || names(&saved.totals) != names(&self.zeros()) {
            "it was begun with another start or other sums"
        } else if saved.totals.iter().any(Total::lumps_letters) {
            "an earlier release has summed all its letters as one message"
        } else if saved.reuses.count > 0
            && (saved.receipt_retention, saved.believes_shorter_retentions)
                != (self.receipt_retention, self.believes_shorter_retentions)
        {
            "it has judged reused keys by another retention"
        } else if saved.unjudged.is_none()
            && saved.believes_shorter_retentions
            && saved.findings.iter().any(|it| it.check == Check::Key)
        {
            "an earlier release has judged reused keys in it by a retention that it assumed"
        } else if saved.digest.at > source.end() {
            BEYOND_THE_CUT
        } else if self.unchecked_digest(&saved).is_some_and(|kept| kept.at < saved.digest.at) {
            "it is already beyond the kept digest"
        } else if !is_same_record(&saved, source, watcher)? {
            OF_ANOTHER_RECORD
        } else {
            return Ok(Progress { digest: saved.digest.under(source.programs()), ..saved });
        };
        Err(Error::CannotResume(reason))
    }

    fn advance(
        &self,
        through: HistoryId,
        source: &mut dyn Source,
        pass: &mut Pass,
        workspace: &mut Workspace,
        progress: &mut Progress,
    ) -> Result<()> {
        let (programs, is_export) = (source.programs().clone(), source.is_export());
        let streamed = pass.stream(source, (progress.digest.at, through), |window| {
            if progress.findings.len() >= FINDINGS_MAX {
                return Ok(ControlFlow::Break(()));
            }
            // An export has every module that it names, unless it is forged. A cluster may have lost one.
            if let Some(lost) = self.lacked_module(&window, &programs).filter(|_| !is_export) {
                let is_judged = !progress.findings.is_empty();
                return if is_judged { Ok(ControlFlow::Break(())) } else { Err(lost) };
            }
            self.take(window, &workspace.past, &programs, is_export, progress)?;
            workspace.keep_saving(progress).map(ControlFlow::Continue)
        });
        // These come between windows, when the past and the progress agree.
        if let Err(Error::Interrupted | Error::Cluster(_) | Error::ModuleLost { .. }) = streamed {
            workspace.leave(progress)?;
        }
        streamed
    }

    fn lacked_module(&self, window: &Window, programs: &Programs) -> Option<Error> {
        window.transactions.iter().filter(|it| it.id > self.from).find_map(|it| {
            let record = it.records.iter().find(|it| programs.module(it.program).is_none())?;
            Some(Error::ModuleLost {
                hash: record.program,
                transaction: programs.eras.publish(it.id),
            })
        })
    }

    fn take(
        &self,
        window: Window,
        past: &Past,
        programs: &Programs,
        is_export: bool,
        progress: &mut Progress,
    ) -> Result<()> {
        let Former { entries: before, is_whole } = past.add(&window.transactions)?;
        progress.entries += before.iter().map(|entries| entries.len() as u64).sum::<u64>();
        window.transactions.iter().for_each(|it| progress.versions.note(it));
        if let Some((start, listed)) = window.earlier_versions
            && !progress.versions.up_to(start).eq(listed)
        {
            let start = programs.eras.publish(start);
            let detail =
                format!("the export that follows {start} misstates which versions ran before it");
            note(&mut progress.findings, Check::Form.failed(detail));
        }
        let retention_of = |id: HistoryId| {
            let is_given = !self.believes_shorter_retentions;
            let shorter = window.retentions.of(id.time).filter(|_| !is_given);
            Retention {
                span: shorter.into_iter().fold(self.receipt_retention, Duration::min),
                // An export keeps no retention, and the earlier formats kept only their last.
                is_known: is_given || !(is_export || programs.migration.covers(id)),
            }
        };
        let unjudged = progress.unjudged.get_or_insert_default();
        let reused = progress.reuses.take(&window.transactions, past, retention_of, unjudged)?;
        let mut reused = reused.into_iter().peekable();
        let cases = window.transactions.into_par_iter().zip(before);
        // One transaction can be a hundred times the work of the next, so shares are kept small.
        let examined: Vec<_> = cases
            .with_max_len(SHARE_TRANSACTIONS)
            .map(|(transaction, mut before)| {
                if !is_whole {
                    past.fill_in(&transaction, &mut before)?;
                }
                self.examine(&transaction, &before, past, programs)
            })
            .collect();
        window.findings.into_iter().for_each(|finding| note(&mut progress.findings, finding));
        for examined in examined {
            let Examined { fingerprint, findings, changes } = examined?;
            progress.digest.add(&fingerprint);
            progress.last = Some((fingerprint.id, fingerprint.hash));
            progress.replayed += u64::from(fingerprint.id > self.from);
            let reused = reused.next_if(|(id, _)| *id == fingerprint.id).map(|(_, found)| found);
            findings
                .into_iter()
                .chain(reused)
                .for_each(|found| note(&mut progress.findings, found));
            for (name, message, amount) in changes {
                count(&mut progress.totals, name, message, amount);
            }
        }
        progress.digest.at = window.through;
        Ok(())
    }

    fn examine(
        &self,
        transaction: &Transaction,
        before: &[Before],
        past: &Past,
        programs: &Programs,
    ) -> Result<Examined> {
        let Transaction { id, records, entries } = transaction;
        let mut findings = Vec::new();
        for record in records {
            let misnamed = self.sums.iter().filter_map(|sum| sum.check_names(record, programs));
            let found = check_times(*id, record).into_iter().chain(misnamed);
            findings.extend(found.map(|finding| finding.on(&record.call.object, *id)));
        }
        for ((object, entry), before) in entries.iter().zip(before) {
            findings.extend(chain::check(object, before.get(), entry, programs.migration));
            findings.extend(chain::check_birth(object, entry, programs.dated_id_window));
        }
        let entry_at = &|object: &_, cut| past.entry_at(object, cut);
        let case = Case { transaction, before, entry_at, programs };
        case.check_whole(&mut findings);
        case.check_nothing_is_missing(&mut findings)?;
        if *id > self.from {
            case.check_leased_reads(&mut findings)?;
            case.replay(&mut findings)?;
        }
        let changes = self.sums.iter().flat_map(|sum| sum.changes(transaction, before));
        let changes = (BTreeMap::from_iter(changes).into_iter())
            .map(|(name, amount)| (name, message_of(transaction, before), amount))
            .collect();
        Ok(Examined {
            fingerprint: Fingerprint::of(transaction, programs.migration),
            findings,
            changes,
        })
    }
}

/// A work folder keeps identifiers without their tags.
fn publish(text: &mut String, eras: &Eras) {
    if let Ok(id) = text.parse() {
        *text = eras.publish(id).to_string();
    }
}

fn unvouched(first: HistoryId) -> Finding {
    let detail = "this is after the kept digest's cut, so anyone could have added it; use a digest \
                  at the export's own cut, or give --allow-later to check only the past";
    Check::Digest.failed(detail).in_transaction(first)
}

fn unvouched_cut(cut: PublicId) -> Finding {
    Check::Digest.failed(format!(
        "the export's cut, {cut}, is after the kept digest's cut, so anyone could have left out \
         what came between; use a digest at the export's own cut, or give --allow-later to check \
         only the past"
    ))
}

/// A cluster is known again by its eras and its last transaction, since only a restore can take out an
/// earlier one. An export has to be read again.
fn is_same_record(saved: &Progress, source: &mut dyn Source, watcher: Watcher) -> Result<bool> {
    let (digest, migration) =
        (saved.digest.clone().under(source.programs()), source.programs().migration);
    if digest.root(&source.programs().eras) != saved.digest.root(&saved.eras) {
        return Ok(false);
    }
    if source.is_export() {
        let opening = saved.opening.clone().filter(|opening| opening.at == source.start());
        return Ok(opening.unwrap_or_default().continued(source, digest.at, watcher)? == digest);
    }
    let mut after = saved.last.map(|(id, _)| id.previous()).unwrap_or_default();
    let mut found = Vec::new();
    while after < digest.at && found.len() <= 1 {
        let window = source.read(after, digest.at)?;
        found.extend(window.transactions.iter().map(|it| (it.id, migration.transaction_hash(it))));
        after = window.through;
    }
    Ok(found == saved.last.as_slice())
}

/// After a crash the past has entries that the audit has yet to come to. It will use them in place of
/// the source's, so they must be the same.
fn check_what_is_ahead(
    ahead: Reach,
    audited: &ClusterDigest,
    source: &mut dyn Source,
    watcher: Watcher,
) -> Result<()> {
    if ahead.cut <= audited.at {
        return Ok(());
    } else if ahead.cut > source.end() {
        return Err(Error::CannotResume(BEYOND_THE_CUT));
    }
    let root = audited.clone().continued(source, ahead.cut, watcher)?.root(&source.programs().eras);
    if root == ahead.root { Ok(()) } else { Err(Error::CannotResume(OF_ANOTHER_RECORD)) }
}

/// A request's time names its letters and limits what it may read at a cut, so a replay takes it
/// from the record. A request comes before the attempt that settles it, and that before its commit.
fn check_times(id: HistoryId, Record { time, attempt, .. }: &Record) -> Option<Finding> {
    let detail = "its request or its attempt is dated later than what came of it";
    (!(*time <= attempt.time && attempt.time <= id.time)).then(|| Check::Time.failed(detail))
}

/// After a gap every later entry of that history is misnumbered, which is worth saying only once.
fn note(findings: &mut Vec<Finding>, new: Finding) {
    let is_same_gap = |old: &Finding| {
        (old.check, new.check) == (Check::Sequence, Check::Sequence) && old.object == new.object
    };
    // One part of an export may be read for two windows.
    let is_known = |old: &Finding| *old == new || is_same_gap(old);
    if findings.len() < FINDINGS_MAX && !findings.iter().any(is_known) {
        findings.push(new);
    }
}
