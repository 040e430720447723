//! A work folder never changes a verdict, and an export that is reported is whole.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use hopwire_audit::{Error, Export, Exporter, Programs, Report, Result, Source, Window};
use hopwire_model::{Digest, Era, HistoryId, Transaction};
use tempfile::TempDir;

use crate::format12::{audit, audit_in, unpacked};

/// A cluster's record, which is read one transaction at a time.
#[derive(Clone)]
struct Served {
    transactions: Vec<Transaction>,
    programs: Programs,
    end: HistoryId,
}

impl Served {
    fn frozen() -> Self {
        let (_dir, export) = unpacked("export");
        let mut export = Export::open(&export, None).unwrap();
        let (programs, end) = (export.programs().clone(), export.end());
        let transactions = export.read(HistoryId::default(), end).unwrap().transactions;
        Self { transactions, programs, end }
    }

    fn up_to(&self, end: HistoryId) -> Self {
        Self { end, ..self.clone() }
    }

    fn without(&self, key: &str) -> Self {
        let mut other = self.clone();
        other.transactions.retain(|it| it.id != self.id_of(key));
        other
    }

    fn id_of(&self, key: &str) -> HistoryId {
        self.transactions.iter().find(|it| &*it.records[0].call.key == key).unwrap().id
    }

    fn audit_in(&self, work: &Path) -> Result<Report> {
        self.audit_during(work, || ())
    }

    /// `event` comes after the first transaction.
    fn audit_during(&self, work: &Path, event: impl FnOnce()) -> Result<Report> {
        let mut event = Some(event);
        audit_in(work).run(&mut self.clone(), &mut |_| {
            event.take().into_iter().for_each(|event| event());
            ControlFlow::Continue(())
        })
    }

    #[track_caller]
    fn assert_is_as_afresh(&self, report: Report) {
        let afresh = audit(&mut self.clone(), None);
        assert_eq!(report.findings, afresh.findings);
        assert!(report.digest == afresh.digest);
    }

    #[track_caller]
    fn assert_cannot_resume(&self, work: &Path) {
        let outcome = self.audit_in(work).map(|report| report.findings);
        assert!(matches!(outcome, Err(Error::CannotResume(_))), "{outcome:?}");
    }
}

impl Source for Served {
    fn end(&self) -> HistoryId {
        self.end
    }

    fn programs(&self) -> &Programs {
        &self.programs
    }

    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window> {
        let next = self.transactions.iter().find(|it| after < it.id && it.id <= through);
        let through = next.map_or(through, |it| it.id);
        Ok(Window { through, transactions: Vec::from_iter(next.cloned()), ..Window::default() })
    }
}

#[test]
fn a_work_folder_is_resumed_after_a_restore_only_from_below_its_cut() {
    let (record, work) = (Served::frozen(), TempDir::new().unwrap());
    record.audit_in(work.path()).unwrap();
    let restored = |mut kept: Served, after| {
        kept.programs.eras = vec![Era { after, tag: 7, kept_through: record.end }].into();
        kept
    };
    let lossy = restored(record.without("spin"), record.id_of("spin").previous());
    lossy.assert_cannot_resume(work.path());
    let whole = restored(record.clone(), record.end);
    whole.assert_is_as_afresh(whole.audit_in(work.path()).unwrap());
}

#[test]
fn a_work_folder_is_not_resumed_over_a_transaction_that_it_never_saw() {
    let record = Served::frozen();
    for seen in [0, record.transactions.len() - 1] {
        let (mut other, work) = (record.clone(), TempDir::new().unwrap());
        other.transactions.truncate(seen);
        other.audit_in(work.path()).unwrap();
        record.assert_cannot_resume(work.path());
    }
}

#[test]
fn entries_that_a_crash_left_ahead_of_the_audit_serve_only_their_own_record() {
    let record = Served::frozen();
    for has_standing in [true, false] {
        let work = TempDir::new().unwrap();
        let standing = work.path().join("standing");
        record.up_to(record.id_of("open-bolt")).audit_in(work.path()).unwrap();
        let earlier = fs::read(&standing).unwrap();
        record.audit_in(work.path()).unwrap();
        match has_standing {
            true => fs::write(&standing, earlier).unwrap(),
            false => fs::remove_file(&standing).unwrap(),
        }
        record.without("acme-1").assert_cannot_resume(work.path());
        record.assert_is_as_afresh(record.audit_in(work.path()).unwrap());
    }
}

#[test]
fn two_audits_do_not_share_a_work_folder() {
    let (record, work) = (Served::frozen(), TempDir::new().unwrap());
    let first = record.audit_during(work.path(), || record.assert_cannot_resume(work.path()));
    record.assert_is_as_afresh(first.unwrap());
}

#[test]
fn an_audit_whose_folder_is_moved_leaves_the_next_one_at_that_path_alone() {
    let (record, dir) = (Served::frozen(), TempDir::new().unwrap());
    let (work, early) = (dir.path().join("work"), record.id_of("open-bolt"));
    record.up_to(early).audit_in(&work).unwrap();
    let moved = record.audit_during(&work, || {
        fs::rename(&work, dir.path().join("moved")).unwrap();
        record.up_to(early).audit_in(&work).unwrap();
    });
    assert!(moved.is_err_and(|error| error.to_string().contains("moved or deleted")));
    let next = record.audit_in(&work).unwrap();
    assert_eq!(next.resumed_at, Some(early));
    record.assert_is_as_afresh(next);
}

#[test]
fn a_work_folder_that_loses_files_under_an_audit_gives_the_true_verdict_or_none() {
    let mut record = Served::frozen();
    // A history has files of its own only once it is large. This one is then unsound, in known ways.
    let large = record.transactions[0].entries[0].1.version.state.as_mut().unwrap();
    large.plain =
        (0..1_u64 << 17).flat_map(|it| Digest::of(&it.to_le_bytes()).0).collect::<Vec<_>>().into();
    let [first, second] = ["acme-1", "tell-few"].map(|key| record.up_to(record.id_of(key)));
    for prefix in ["segment", "manifest", ""] {
        let work = TempDir::new().unwrap();
        first.audit_in(work.path()).unwrap();
        let robbed = second.audit_during(work.path(), || {
            let shards = fs::read_dir(&work).unwrap().flat_map(|it| it.unwrap().path().read_dir());
            let files = shards.flatten().map(|it| it.unwrap());
            let files = files.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
            assert!(files.filter(|it| fs::remove_file(it.path()).is_ok()).count() > 0);
        });
        robbed.into_iter().for_each(|report| second.assert_is_as_afresh(report));
        record.audit_in(work.path()).into_iter().for_each(|it| record.assert_is_as_afresh(it));
    }
}

#[test]
fn an_export_that_has_lost_a_part_is_not_finished() {
    let (record, dir) = (Served::frozen(), TempDir::new().unwrap());
    let mut exporter = Exporter::create(dir.path(), record.programs).unwrap();
    let mut filling = record.transactions[0].clone();
    filling.records[0].call.arguments = vec![0xff; 64 << 20].into();
    exporter.add(&[filling]).unwrap();
    let part = "entries/part-000000.parquet";
    fs::remove_file(dir.path().join(part)).unwrap();
    assert!(exporter.finish(record.end).is_err_and(|error| error.to_string().contains(part)));
    assert!(!dir.path().join("manifest.json").exists());
}

#[test]
fn an_export_that_has_transactions_is_refused_without_its_programs() {
    let (_dir, export) = unpacked("export");
    fs::remove_dir_all(export.join("programs")).unwrap();
    assert!(Export::open(&export, None).is_err_and(|error| error.to_string().contains("programs")));
}
