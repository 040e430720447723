//! The audit itself: window by window, every transaction on whichever core is free.

use std::ops::ControlFlow;
use std::path::PathBuf;

use hopwire_model::{HistoryId, Transaction};
use rayon::prelude::*;

use crate::digest::Fingerprint;
use crate::past::{Before, Past};
use crate::replay::Case;
use crate::source::Pass;
use crate::workspace::{Progress, Workspace};
use crate::{
    Check, ClusterDigest, Error, Finding, KeptDigest, Programs, Result, Source, Sum, Total,
    Watcher, Window, chain,
};

/// A record with this much wrong with it needs a person more than it needs a longer list.
const FINDINGS_MAX: usize = 100;
/// The most that a core takes on at a time.
const SHARE_TRANSACTIONS: usize = 8;

pub struct Audit {
    /// Transactions up to here are not run again. They are still read and otherwise checked,
    /// since they are where the state comes from.
    pub from: HistoryId,
    pub sums: Vec<Sum>,
    pub against: Option<KeptDigest>,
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
    /// The first is the earliest. Later ones may only follow from it.
    pub findings: Vec<Finding>,
}

/// What came of one transaction.
struct Examined {
    fingerprint: Fingerprint,
    findings: Vec<Finding>,
    /// Each sum that it changed, by its place, with the message and the amount.
    changes: Vec<(usize, String, i128)>,
}

impl Audit {
    /// Audits `source` up to its end.
    pub fn run(&self, source: &mut dyn Source, watcher: Watcher) -> Result<Report> {
        let end = source.end();
        if self.against.as_ref().is_some_and(|kept| kept.at > end) {
            return Err(Error::BeyondTheCut { what: "the kept digest", end });
        }
        let (mut workspace, saved) =
            Workspace::open(&self.workspace, self.memory_bytes, self.is_temporary)?;
        let resumed_at = saved.as_ref().map(|saved| saved.digest.at);
        let mut progress = match saved {
            Some(saved) => self.resume(saved, source)?,
            None => Progress { from: self.from, totals: self.zeros(), ..Progress::default() },
        };
        let mut pass = Pass::new(end, watcher);
        if let Some(kept) = self.unchecked_digest(&progress) {
            self.advance(kept.at, source, &mut pass, &mut workspace, &mut progress)?;
            if progress.digest.at == kept.at {
                progress.findings.extend(kept.check(&progress.digest, source)?);
                progress.held_against.push(kept.root());
            }
        }
        self.advance(end, source, &mut pass, &mut workspace, &mut progress)?;
        workspace.leave(&progress)?;

        let Progress { digest, entries, replayed, totals, mut findings, .. } = progress;
        if digest.at == end {
            findings.extend(self.sums.iter().zip(&totals).filter_map(|(sum, at)| sum.check(at)));
        }
        Ok(Report { digest, resumed_at, entries, replayed, totals, findings })
    }

    fn zeros(&self) -> Vec<Total> {
        self.sums.iter().map(Sum::zero).collect()
    }

    fn unchecked_digest(&self, progress: &Progress) -> Option<&KeptDigest> {
        self.against.as_ref().filter(|kept| !progress.held_against.contains(&kept.root()))
    }

    fn resume(&self, saved: Progress, source: &mut dyn Source) -> Result<Progress> {
        let names = |totals: &[Total]| totals.iter().map(|t| t.sum.clone()).collect::<Vec<_>>();
        let reason = if saved.from != self.from || names(&saved.totals) != names(&self.zeros()) {
            "it was begun with another start or other sums"
        } else if saved.digest.at > source.end() {
            "it is already beyond the cut"
        } else if self.unchecked_digest(&saved).is_some_and(|kept| kept.at < saved.digest.at) {
            "it is already beyond the kept digest"
        } else if !ends_alike(&saved, source)? {
            "it was made from another record, or this record has changed since"
        } else {
            return Ok(saved);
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
        let programs = source.programs().clone();
        let streamed = pass.stream(source, (progress.digest.at, through), |window| {
            if progress.findings.len() >= FINDINGS_MAX {
                return Ok(ControlFlow::Break(()));
            }
            self.take(window, &workspace.past, &programs, progress)?;
            workspace.keep_saving(progress).map(ControlFlow::Continue)
        });
        // These come between windows, when the past and the progress agree.
        if let Err(Error::Interrupted | Error::Cluster(_)) = streamed {
            workspace.leave(progress)?;
        }
        streamed
    }

    fn take(
        &self,
        window: Window,
        past: &Past,
        programs: &Programs,
        progress: &mut Progress,
    ) -> Result<()> {
        let before = past.add(&window.transactions)?;
        progress.entries += before.iter().map(|entries| entries.len() as u64).sum::<u64>();
        let cases = window.transactions.into_par_iter().zip(before);
        // One transaction can be a hundred times the work of the next, so shares are kept small.
        let examined: Vec<_> = cases
            .with_max_len(SHARE_TRANSACTIONS)
            .map(|(transaction, before)| self.examine(&transaction, &before, past, programs))
            .collect();
        window.findings.into_iter().for_each(|finding| note(&mut progress.findings, finding));
        for examined in examined {
            let Examined { fingerprint, findings, changes } = examined?;
            progress.digest.add(&fingerprint);
            progress.last = Some((fingerprint.id, fingerprint.hash));
            progress.replayed += u64::from(fingerprint.id > self.from);
            findings.into_iter().for_each(|finding| note(&mut progress.findings, finding));
            for (place, message, amount) in changes {
                progress.totals[place].add(message, amount);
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
        let Transaction { id, entries, .. } = transaction;
        let mut findings = Vec::new();
        for ((object, entry), before) in entries.iter().zip(before) {
            findings.extend(chain::check(object, before.get(), entry));
        }
        let case = Case { transaction, before, past, programs };
        case.check_whole(&mut findings);
        case.check_nothing_is_missing(&mut findings)?;
        if *id > self.from {
            case.replay(&mut findings)?;
        }
        let changes = (self.sums.iter().map(|sum| sum.change(transaction, before)).enumerate())
            .filter(|(_, amount)| *amount != 0)
            .map(|(place, amount)| (place, message_of(transaction), amount))
            .collect();
        Ok(Examined { fingerprint: Fingerprint::of(transaction), findings, changes })
    }
}

fn ends_alike(saved: &Progress, source: &mut dyn Source) -> Result<bool> {
    let Some((id, hash)) = saved.last else { return Ok(true) };
    let window = source.read(id.previous(), id)?;
    Ok(window.transactions.first().is_some_and(|last| Fingerprint::of(last).hash == hash))
}

/// After a gap every later entry of that history is misnumbered, which is worth saying only once.
fn note(findings: &mut Vec<Finding>, new: Finding) {
    let is_same_gap = |old: &Finding| {
        (old.check, new.check) == (Check::Sequence, Check::Sequence) && old.object == new.object
    };
    if findings.len() < FINDINGS_MAX && !findings.iter().any(is_same_gap) {
        findings.push(new);
    }
}

fn message_of(transaction: &Transaction) -> String {
    match transaction.records.first().map(|record| &record.call) {
        Some(call) => format!("{}.{}", call.object.kind(), call.message),
        None => "(no record)".into(),
    }
}
