//! Running `hopwire restore`, and judging what it made.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_backup::{Backup, Expiry, Id, Page, Range, Row, Writer};
use hopwire_client::Risks;
use hopwire_local::{ArchiveConfig, Shape};
use serde_json::Value;
use tempfile::TempDir;

use crate::archive::await_checkpoints;
use crate::audits::audit;
use crate::drill::hashes_of_files;
use crate::harness::{BINARY, Ran, TestCluster, eventually, hopwire, packed, run};
use crate::ledger::{Ledger, Payment, Traffic};
use crate::letters::time_of;

/// Enough that dozens of votes are pending at any moment.
pub const PAYERS: usize = 48;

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
    assert_eq!(report["whole"], report["seems_whole"] == true && arguments.contains(&"--stopped"));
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

    /// Runs it, and checks that it has each acknowledged payment up to the end of what it kept, once and
    /// whole, and none above. Returns the payments that are lost.
    pub async fn check(self, old: &TestCluster, ledger: &Ledger) -> (TestCluster, Vec<Payment>) {
        let (kept, lost) = ledger.as_restored(&self.report);
        assert!(
            lost.is_empty() || self.report["seems_whole"] == false,
            "{} lacks {lost:?}",
            self.report
        );
        let cluster = old.start_another(self.dir).await;
        kept.audit(&cluster.client).await;
        assert_eq!(audit(&cluster, &[])["transactions"], self.report["transactions"]);
        (cluster, lost)
    }
}

/// Copies a backup that was made in one run. `keep` may take out rows, and says where each range ends.
pub fn rewrite_backup(from: &Path, to: &Path, keep: impl Fn(&Range, &mut Vec<Row>) -> Id) {
    let backup = Backup::open(from).unwrap();
    let mut writer = Writer::open(to, backup.identity()).unwrap();
    for program in &backup.catalog().programs {
        writer.add_module(&backup.module(program.hash).unwrap()).unwrap();
    }
    writer.set_catalog(backup.catalog().clone()).unwrap();
    for range in backup.ranges() {
        let pages = backup.pages(range, Id::default());
        let mut rows = Vec::from_iter(pages.flat_map(|page| page.unwrap().rows()));
        let span = (Id::default(), keep(range, &mut rows));
        let page = Page::new(range.keys, span, rows.iter().map(|row| (row.id, &row.item[..])));
        writer.append(&page, Expiry::default()).unwrap();
    }
    writer.commit().unwrap();
}

/// Of a file that a report names.
pub fn lines_of(file: &Value) -> Vec<Value> {
    let text = fs::read_to_string(file.as_str().unwrap()).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Its nodes are named for their replicas.
pub fn named_apart(controllers: u16) -> Shape {
    Shape { controllers, is_apart: true, ..Shape::default() }
}

pub fn start_traffic(cluster: &TestCluster, ledger: &Ledger) -> Traffic {
    ledger.start_traffic(&cluster.client.clone().with_patience(Duration::from_secs(1)), PAYERS)
}

/// Returns the cluster's time just before it was killed, in milliseconds.
pub async fn crash_under_load(cluster: &TestCluster, ledger: &Ledger) -> u64 {
    let traffic = start_traffic(cluster, ledger);
    ledger.wait_for_commits(50).await;
    let time = time_of(&cluster.client.now().await.unwrap());
    ledger.wait_for_commits(50).await;
    cluster.kill_all();
    traffic.stop().await;
    time
}

/// Opens a restored cluster as it is.
pub async fn open_anyway(cluster: &TestCluster) {
    let all = Risks { keep_tokens: true, share_tallies: true, keep_time: true };
    cluster.client.open(all).await.unwrap();
}

pub async fn start_again(cluster: &TestCluster) {
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
}

pub fn digest(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let mut command = cluster.hopwire(["digest", "--json", "--patience", "90s"]);
    run(command.args(arguments)).expect_code(0).json()
}

pub fn quick_archive(drop_local_copies: bool) -> ArchiveConfig {
    ArchiveConfig {
        seal_every: Duration::from_millis(300),
        close_index_every: Duration::from_secs(1),
        drop_local_copies,
        ..ArchiveConfig::beside_config()
    }
}

/// In that node's replica of controller 1.
pub fn has_file(cluster: &TestCluster, node: &str, prefix: &str) -> bool {
    let mut files = fs::read_dir(cluster.replica_dir(node, 1)).into_iter().flatten().flatten();
    files.any(|file| file.file_name().to_string_lossy().starts_with(prefix))
}

/// Three nodes, killed under load, with the first of their history in archived segments and the rest
/// in their logs.
pub async fn crash_with_segments(drop_local_copies: bool) -> (TestCluster, Ledger) {
    let archive = quick_archive(drop_local_copies);
    let cluster = TestCluster::start_with(BINARY.as_ref(), packed(3), Some(archive)).await;
    let ledger = Ledger::open(&cluster, 60).await;
    let traffic = start_traffic(&cluster, &ledger);
    let has = |prefix| has_file(&cluster, "east-1", prefix);
    eventually("an index", async || has("index-").then_some(())).await;
    eventually("dropping", async || (has("segment-0.") != drop_local_copies).then_some(())).await;
    traffic.stop().await;
    await_checkpoints(&cluster).await;
    crash_under_load(&cluster, &ledger).await;
    (cluster, ledger)
}
