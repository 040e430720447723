//! Running `hopwire restore`, and judging what it made.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use tempfile::TempDir;

use crate::audits::audit;
use crate::drill::hashes_of_files;
use crate::harness::{Ran, TestCluster, hopwire, run};
use crate::ledger::{Ledger, Payment};

/// A folder that a restore has written, and its report.
pub struct Restored {
    pub dir: TempDir,
    pub report: Value,
}

/// It must leave the folders `disks` as they are.
pub fn try_restore(disks: &[PathBuf], arguments: &[&str], dir: &Path) -> Ran {
    let mut command = hopwire(["restore", "--json", "--dir"]);
    command.arg(dir).args(arguments);
    command.args(disks.iter().flat_map(|disk| ["--disks".as_ref(), disk.as_os_str()]));
    let hashes = || Vec::from_iter(disks.iter().map(|disk| hashes_of_files(disk)));
    let (before, ran) = (hashes(), run(&mut command));
    assert!(hashes() == before, "the restore changed a source");
    ran
}

pub fn restore(disks: &[PathBuf], arguments: &[&str]) -> Restored {
    let dir = tempfile::tempdir().unwrap();
    let report = try_restore(disks, arguments, dir.path()).expect_code(0).json();
    Restored { dir, report }
}

/// The restore fails, names `culprit`, says `why`, and leaves no folder.
#[track_caller]
pub fn assert_refused(disks: &[PathBuf], arguments: &[&str], culprit: &Path, why: &str) {
    let scratch = tempfile::tempdir().unwrap();
    let ran = try_restore(disks, arguments, &scratch.path().join("new")).expect_code(1);
    ran.expect_text(culprit.to_str().unwrap()).expect_text(why);
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 0, "half a cluster is left");
}

/// The folders of those of a cluster's nodes whose names are `wanted`.
pub fn disks_in(folder: &Path, wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder.join("nodes")).unwrap().map(Result::unwrap);
    entries.filter(|it| wanted(it.file_name().to_str().unwrap())).map(|it| it.path()).collect()
}

impl Restored {
    pub fn cut(&self) -> &str {
        self.report["cut"].as_str().unwrap()
    }

    /// The keys in the lists of what was found above the cut, for the caller `name` or for all.
    pub fn listed_keys(&self, name: Option<&str>) -> BTreeSet<String> {
        let callers = self.report["callers"].as_array().unwrap().iter();
        let callers = callers.filter(|caller| name.is_none_or(|name| caller["name"] == name));
        let lines = callers.flat_map(|caller| lines_of(&caller["file"]));
        lines.map(|line| line["key"].as_str().unwrap().to_owned()).collect()
    }

    /// Runs it, and checks that it has each acknowledged payment up to its cut, once and whole, and
    /// none above. Returns the payments that are lost.
    pub async fn check(self, old: &TestCluster, ledger: &Ledger) -> (TestCluster, Vec<Payment>) {
        let (kept, lost) = ledger.cut_back_to(self.cut());
        assert!(lost.is_empty() || self.report["whole"] == false, "{} lacks {lost:?}", self.report);
        let cluster = old.start_another(self.dir).await;
        kept.audit(&cluster.client).await;
        assert_eq!(audit(&cluster, &[])["transactions"], self.report["transactions"]);
        (cluster, lost)
    }
}

/// Of a file that a report names.
pub fn lines_of(file: &Value) -> Vec<Value> {
    let text = fs::read_to_string(file.as_str().unwrap()).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}
