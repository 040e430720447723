//! A source that cannot be trusted gets an error that names it, and no half-made cluster.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use hopwire_local::ArchiveConfig;
use serde_json::{Value, json};

use crate::archive::await_checkpoints;
use crate::audits::audit;
use crate::damage::{erase, files_named};
use crate::frozen::{Frozen, assert_has_digest, told};
use crate::harness::{BINARY, TestCluster, copy_dir, eventually, hopwire, packed, run};
use crate::ledger::Ledger;
use crate::restoring::{
    assert_refused, crash_under_load, crash_with_segments, disks_in, has_file, quick_archive,
    restore, start_again, start_traffic, try_restore,
};

const HISTORY: &str = "replica/data/archive/history";
const LOG: &str = "replica/data/log";
/// In today's format.
const STORE: &str = "data/controller-1";

type Harm = fn(&Path);

fn spoil(path: &Path, eighths: usize) {
    overwrite(path, eighths, b"spoilt");
}

/// At `eighths` of the part of the file that is in use.
fn overwrite(path: &Path, eighths: usize, bytes: &[u8]) {
    let used = fs::read(path).unwrap().iter().rposition(|&byte| byte != 0).unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, (used * eighths / 8) as u64).unwrap();
}

fn cut_short(path: &Path) {
    File::options().write(true).open(path).unwrap().set_len(500).unwrap();
}

fn segment_in(disk: &Path) -> PathBuf {
    files_named("", &disk.join(LOG)).pop().unwrap()
}

#[test]
fn each_kind_of_damage_is_named_and_a_salvage_does_without_it() {
    let sound = Frozen::unpack("crashed");
    let transactions_without = |name: &str| {
        restore(&disks_in(&sound.path, |it| it != name), &[]).report["transactions"].as_u64()
    };
    let harms: [(&str, Harm); 9] = [
        (HISTORY, |disk| spoil(&disk.join(HISTORY), 4)),
        (HISTORY, |disk| cut_short(&disk.join(HISTORY))),
        (HISTORY, |disk| fs::remove_file(disk.join(HISTORY)).unwrap()),
        (HISTORY, |disk| {
            fs::copy(disk.with_file_name("c0-a").join(HISTORY), disk.join(HISTORY)).unwrap();
        }),
        (LOG, |disk| spoil(&segment_in(disk), 4)),
        (LOG, |disk| cut_short(&segment_in(disk))),
        (LOG, |disk| erase(&disk.join(LOG))),
        ("replica/data/manifest", |disk| spoil(&disk.join("replica/data/manifest"), 4)),
        ("replica/data", |disk| erase(&disk.join("replica"))),
    ];
    for name in ["c1-a", "c1-b", "c1-c"] {
        // The end of a leader's log may be on no other disk, and is then free to commit or not.
        let expected = transactions_without(name)..=transactions_without("");
        for (culprit, harm) in harms {
            let frozen = Frozen::unpack("crashed");
            let (given, disk) = ([frozen.path.clone()], frozen.path.join("nodes").join(name));
            harm(&disk);
            assert_refused(&given, &[], &disk.join(culprit), "damaged");
            let report = restore(&given, &["--salvage", "--stopped"]).report;
            assert!(report["damage"].to_string().contains(name), "{report}");
            assert_eq!(report["whole"], true, "{report}");
            assert!(expected.contains(&report["transactions"].as_u64()), "{report}");
        }
    }
}

#[tokio::test]
async fn a_salvage_joins_histories_that_are_all_damaged_and_cuts_below_a_hole_in_every_log() {
    let frozen = Frozen::unpack("crashed");
    let given = [frozen.path.clone()];
    for (disk, eighths) in disks_in(&frozen.path, |name| name.starts_with("c1")).iter().zip(1..) {
        spoil(&disk.join(HISTORY), eighths);
    }
    assert_eq!(restore(&given, &["--salvage", "--stopped"]).report["whole"], true);

    for disk in disks_in(&frozen.path, |name| name.starts_with("c2")) {
        spoil(&segment_in(&disk), 6);
    }
    let restored = restore(&given, &["--salvage", "--stopped"]);
    assert_eq!(restored.report["whole"], false);
    assert_ne!(restored.report["dropped"], 0);
    let cluster = TestCluster::start_restored(restored.dir).await;
    assert_has_digest(&cluster, &told("crashed"));
    audit(&cluster, &["--sum", "pot.coins=40000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_to_a_shared_log_or_a_store_is_named_and_a_salvage_does_without_it() {
    let (cluster, ledger) = crash_with_segments(false).await;
    let commits = ledger.commits();
    let last_paid = commits.iter().flat_map(|it| it.outcome.history_id()).max().unwrap();
    let harms: [Harm; 8] = [
        |disk| spoil(&files_named("segment-0.", &disk.join(STORE))[0], 4),
        |disk| cut_short(&files_named("segment-0.", &disk.join(STORE))[0]),
        |disk| files_named("manifest", &disk.join(STORE)).iter().for_each(|it| cut_short(it)),
        |disk| erase(&disk.join(STORE)),
        // A few bytes may lie between two batches.
        |disk| overwrite(&files_named("", &disk.join("data/log")).pop().unwrap(), 4, &[1; 8192]),
        |disk| cut_short(&files_named("", &disk.join("data/log")).pop().unwrap()),
        |disk| erase(&disk.join("data/log")),
        |disk| copy_dir(&disk.with_file_name("east-1").join(STORE), &disk.join(STORE)),
    ];
    for (name, (number, harm)) in cluster.names().iter().cycle().zip(harms.iter().enumerate()) {
        let copy = tempfile::tempdir().unwrap();
        // The originals are harmed, and then mended, since no copy's cut is raised.
        let (given, disk) = ([cluster.folder().path().to_owned()], cluster.folder().data_dir(name));
        copy_dir(&disk, copy.path());
        println!("harm {number}");
        harm(&disk);
        assert_refused(&given, &[], &disk, "damaged");
        let restored = restore(&given, &["--salvage"]);
        assert!(restored.report["damage"].to_string().contains(name), "{}", restored.report);
        assert_eq!(restored.report["seems_whole"], true, "{}", restored.report);
        assert!(restored.cut() >= last_paid, "{}", restored.report);
        let copies = tempfile::tempdir().unwrap();
        copy_dir(cluster.folder().path(), copies.path());
        let vouched = restore(&[copies.path().into()], &["--salvage", "--stopped"]).report;
        assert_eq!(vouched["whole"], true, "{vouched}");
        assert_eq!(vouched["transactions"], restored.report["transactions"], "{vouched}");
        assert!(vouched["damage"].to_string().contains(name), "{vouched}");
        for harmed in [STORE, "data/log"] {
            drop(fs::remove_dir_all(disk.join(harmed)));
            copy_dir(&copy.path().join(harmed), &disk.join(harmed));
        }
    }
    let frozen = Frozen::unpack("crashed");
    let (folder, stranger) = (cluster.folder().path().to_owned(), frozen.path.join("nodes/c0-a"));
    assert_refused(&[folder, stranger.clone()], &[], &stranger, "of this cluster");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_takes_each_bad_block_from_a_sibling_where_every_replica_is_damaged() {
    let (cluster, ledger) = crash_with_segments(false).await;
    let given = [cluster.folder().path().to_owned()];
    erase(&given[0].join("archive"));
    for (disk, eighths) in disks_in(&given[0], |_| true).iter().zip([1, 4, 7]) {
        let segments = files_named("segment-", &disk.join(STORE)).into_iter();
        let used = segments.filter(|it| fs::read(it).unwrap().iter().any(|&byte| byte != 0));
        used.for_each(|segment| spoil(&segment, eighths));
    }
    assert_refused(&given, &[], Path::new("segment-"), "damaged");
    let restored = restore(&given, &["--salvage"]);
    assert_eq!(restored.report["seems_whole"], true, "{}", restored.report);
    restored.check(&cluster, &ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_ends_before_a_bad_block_that_no_disk_has_unless_the_backup_has_it() {
    let (cluster, _) = crash_with_segments(false).await;
    let (backup, sound) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    start_again(&cluster).await;
    run(cluster.hopwire(["backup", "--patience=90s", "--to"]).arg(backup.path())).expect_code(0);
    cluster.kill_all();
    let folder = cluster.folder().path().to_owned();
    erase(&folder.join("archive"));
    copy_dir(&folder, sound.path());
    for disk in disks_in(&folder, |_| true) {
        spoil(&files_named("segment-0.", &disk.join(STORE))[0], 4);
    }
    let (damaged, sound) = ([folder], [sound.path().to_owned()]);
    let count = |report: &Value| report["transactions"].as_u64().unwrap();
    let all = count(&restore(&sound, &[]).report);

    let salvaged = restore(&damaged, &["--salvage", "--stopped"]);
    assert!(count(&salvaged.report) < all && salvaged.report["whole"] == false);
    let end = salvaged.report["kept_through"].as_str().unwrap();
    assert_eq!(count(&salvaged.report), count(&restore(&sound, &["--at", &end[..32]]).report));
    let beside_the_backup = ["--salvage", "--from", backup.path().to_str().unwrap()];
    assert_eq!(count(&restore(&damaged, &beside_the_backup).report), all);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_does_if_the_block_keeps_the_store_from_learning_its_heads() {
    // No index is ever made of these segments, so a store reads them all when it opens.
    let never = Duration::from_secs(24 * 60 * 60);
    let archive = ArchiveConfig { close_index_every: never, ..quick_archive(false) };
    let cluster = TestCluster::start_with(BINARY.as_ref(), packed(3), Some(archive)).await;
    let ledger = Ledger::open(&cluster, 60).await;
    let traffic = start_traffic(&cluster, &ledger);
    let is_third_begun = async || has_file(&cluster, "east-1", "segment-2.").then_some(());
    eventually("a third segment", is_third_begun).await;
    traffic.stop().await;
    await_checkpoints(&cluster).await;
    crash_under_load(&cluster, &ledger).await;
    let (folder, sound) = (cluster.folder().path().to_owned(), tempfile::tempdir().unwrap());
    erase(&folder.join("archive"));
    copy_dir(&folder, sound.path());
    let disk = cluster.folder().data_dir("east-1");
    spoil(&files_named("segment-1.", &disk.join(STORE))[0], 4);

    let salvaged = restore(&[disk], &["--salvage"]).report;
    let end = &salvaged["kept_through"].as_str().unwrap()[..32];
    let expected = restore(&[sound.path().to_owned()], &["--at", end]).report;
    assert_eq!(salvaged["transactions"], expected["transactions"]);
    assert!(expected["transactions"] != 0 && expected["dropped"] != 0, "{expected}");
}

#[test]
fn sources_that_are_missing_incomplete_or_of_another_cluster_are_named() {
    let (frozen, other) = (Frozen::unpack("crashed"), Frozen::unpack("accepted-loss"));
    let all = disks_in(&frozen.path, |_| true);
    let stranger = other.path.join("nodes/c0-a");
    assert_refused(
        &[&all[..], std::slice::from_ref(&stranger)].concat(),
        &[],
        &stranger,
        "of cluster",
    );
    let without_c1 = disks_in(&frozen.path, |name| !name.starts_with("c1"));
    assert_refused(&without_c1, &[], Path::new("controller 1"), "incomplete");

    let empty = tempfile::tempdir().unwrap();
    assert_refused(&[empty.path().into()], &[], empty.path(), "holds no node's data");
    assert_refused(&all, &["--from", empty.path().to_str().unwrap()], empty.path(), "no backup");
    let nowhere = empty.path().join("nowhere");
    assert_refused(&[], &["--disks", nowhere.to_str().unwrap()], &nowhere, "cannot read");
    run(&mut hopwire(["restore", "--dir", "new"])).expect_code(2).expect_text("--disks");

    let controllers = disks_in(&frozen.path, |name| name.starts_with('c'));
    controllers.iter().for_each(|disk| fs::remove_file(disk.join("catalog")).unwrap());
    assert_refused(&controllers, &[], &controllers[0], "programs and tokens");
    let [one, two] = ["c0-a", "c0-b"].map(|name| frozen.path.join("nodes").join(name));
    copy_dir(&one.join("replica"), &two.join("replica"));
    assert_refused(&all, &[], &two, "more than one node");
}

#[tokio::test]
async fn a_disk_in_use_and_a_backup_that_is_damaged_or_anothers_are_named() {
    let (cluster, scratch) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    cluster.commit("account:acme", "open", json!({"balance": 7})).await;
    let backup = scratch.path().join("backup");
    run(cluster.hopwire(["backup", "--patience", "90s", "--to"]).arg(&backup)).expect_code(0);
    let from = ["--from", backup.to_str().unwrap()];
    let running = cluster.folder().data_dir("west-1");
    cluster.names().iter().filter(|it| *it != "west-1").for_each(|it| cluster.kill(it).unwrap());
    assert_refused(
        &[],
        &["--disks", cluster.folder().path().to_str().unwrap()],
        &running,
        "in use",
    );

    let frozen = Frozen::unpack("crashed");
    assert_refused(std::slice::from_ref(&frozen.path), &from, &backup, "of cluster");
    assert_eq!(restore(&[], &from).report["transactions"], 1);
    let history = files_named("", &backup.join("history")).remove(0);
    spoil(&history, 4);
    assert_refused(&[], &from, &history, "damaged");
    erase(&backup.join("history"));
    assert_refused(&[], &from, &history, "missing");
}

#[test]
fn a_restore_overwrites_nothing_and_one_that_fails_or_was_killed_can_be_run_again() {
    let (frozen, scratch) = (Frozen::unpack("crashed"), tempfile::tempdir().unwrap());
    let (given, dir) = ([frozen.path.clone()], scratch.path().join("new"));
    for within in [frozen.path.clone(), frozen.path.join("new")] {
        try_restore(&given, &[], &within).expect_code(1).expect_text("overlaps the source");
    }

    fs::create_dir(&dir).unwrap();
    fs::write(dir.join("notes"), "mine").unwrap();
    let mut on_full_disk = Command::new("sh");
    on_full_disk.args(["-c", r#"ulimit -f 40 && exec "$@""#, "sh", BINARY, "restore", "--disks"]);
    run(on_full_disk.arg(&frozen.path).arg("--dir").arg(&dir))
        .expect_code(1)
        .expect_text("free space, or choose");
    assert_eq!(files_named("", &dir), [dir.join("notes")]);

    // As `kill -9` leaves it.
    fs::create_dir_all(dir.join("nodes/east-1/data")).unwrap();
    let marker = File::create(dir.join("restore.unfinished")).unwrap();
    run(hopwire(["dev", "--dir"]).arg(&dir)).expect_code(1).expect_text("part of one");
    marker.lock().unwrap();
    try_restore(&given, &[], &dir).expect_code(1).expect_text("another restore");
    marker.unlock().unwrap();
    try_restore(&given, &[], &dir).expect_code(0);
    assert!(!dir.join("restore.unfinished").exists() && dir.join("notes").exists());

    let config = fs::read(dir.join("cluster.toml")).unwrap();
    try_restore(&given, &[], &dir).expect_code(1).expect_text("already holds a cluster");
    assert_eq!(fs::read(dir.join("cluster.toml")).unwrap(), config);
}
