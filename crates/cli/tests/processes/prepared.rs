//! `hopwire prepare`, and the restore that replays only what came after it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use hopwire_check::probe::{MODULE, OPEN, RUN};
use hopwire_client::Client;
use hopwire_local::{Shape, files_under};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::archive::S3;
use crate::drill::{Drill, Loses, Sources};
use crate::harness::{Ran, TestCluster, committed, copy_dir, eventually, hopwire, packed, run};
use crate::restoring::{
    assert_refused, digest, disks_in, lines_of, named_apart, restore, rewrite_backup, start_again,
};

const IN_S3: [&str; 5] =
    ["--json", "--from", "s3://bucket/backup", "--archive", "s3://bucket/archive"];

/// A backup, and the archive in which it is prepared.
pub struct Places {
    scratch: TempDir,
    backup: String,
    archive: String,
}

impl Places {
    pub fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let [backup, archive] =
            ["backup", "archive"].map(|name| scratch.path().join(name).display().to_string());
        Self { scratch, backup, archive }
    }

    pub fn back_up(&self, cluster: &TestCluster) {
        run(&mut cluster.hopwire(["backup", "--patience=90s", "--to", &self.backup]))
            .expect_code(0);
    }

    pub fn prepare(&self, flags: &[&str]) -> Ran {
        run(hopwire(["prepare", "--json"]).args(&self.flags()[1..]).args(flags))
    }

    /// Of a restore.
    pub fn flags(&self) -> [&str; 5] {
        ["--prepared", "--from", &self.backup, "--archive", &self.archive]
    }

    #[track_caller]
    fn assert_refused(&self, why: &str) {
        assert_refused(&[], &self.flags(), Path::new("--prepared"), why);
    }
}

/// With a member that has an account.
async fn start() -> (TestCluster, Client) {
    let cluster = TestCluster::start_small().await;
    let acme = cluster.client.clone().with_token(&cluster.token_for("acme").await).unwrap();
    cluster.commit("account:main@acme", "open", json!({"balance": 9, "firm": "acme"})).await;
    cluster.commit("account:bolt", "open", json!({"balance": 0})).await;
    (cluster, acme)
}

async fn pay(acme: &Client, key: &str) -> String {
    let payment = json!({"to": "account:bolt", "amount": 1});
    committed(acme.send_with_key("account:main@acme", "pay", &payment, key).await).history_id
}

#[tokio::test]
async fn a_prepared_restore_has_everything_and_can_be_restored_in_its_turn() {
    let mut drill = Drill::begin_shaped(packed(3)).await;
    drill.arm().await;
    drill.prepare();
    drill.stop_traffic().await;
    drill.arm().await;
    drill.prepare();
    drill.ledger.wait_for_commits(10).await;
    drill.kill_all();
    // The first drill is kept, since it has the archive.
    let restored = drill.restore_beside(Sources::Prepared, &[], Loses::NothingAcknowledged).await;
    restored.reopen().await;
    restored.restore(Sources::Disks, Loses::Nothing).await;
}

#[tokio::test]
async fn it_gives_what_a_full_restore_does_at_any_cut_but_is_never_proven_whole() {
    let ((cluster, acme), places) = (start().await, Places::new());
    let mut bases = Vec::new();
    let mut paid = Vec::new();
    for (key, added) in [("first", 3), ("second", 1)] {
        paid.push(pay(&acme, key).await);
        places.back_up(&cluster);
        let base = places.prepare(&[]).expect_code(0).json();
        assert_eq!(base["added"], added);
        bases.push(base["cut"].clone());
    }
    assert_eq!(places.prepare(&[]).expect_code(0).json()["added"], 0);
    pay(&acme, "tail").await;
    let stored = async |cluster: &TestCluster| {
        let count = async || cluster.client.quotas().await.ok()?.stored_bytes.remove("acme");
        eventually("a count", count).await
    };
    let kept = digest(&cluster, &[]);
    places.back_up(&cluster);
    cluster.kill_all();

    let disks = [PathBuf::from(cluster.folder().path())];
    let [full, quick] = [&[][..], &places.flags()].map(|flags| restore(&disks, flags));
    assert_eq!([&full.report["seems_whole"], &quick.report["seems_whole"]], [true, false]);
    assert_eq!([&full.report["transactions"], &quick.report["transactions"]], [5, 5]);
    assert_eq!(quick.report["prepared_through"], bases[1]);
    let wanted = stored(&cluster.start_another(full.dir).await).await;
    let quick = cluster.start_another(quick.dir).await;
    assert_eq!(stored(&quick).await, wanted);
    assert_eq!(digest(&quick, &["--at", kept["at"].as_str().unwrap()]), kept);

    let at = |cut| [&places.flags()[..], &["--at", cut]].concat();
    let earlier = restore(&[], &at(&paid[1])).report;
    assert_eq!([&earlier["prepared_through"], &earlier["transactions"]], [&bases[0], &json!(4)]);
    assert_refused(&[], &at(&paid[0]), places.archive.as_ref(), "has nothing that was prepared");
}

/// Controller 0's disks are old, so the last transaction is above the cut, and is run again.
#[tokio::test]
async fn a_transaction_above_the_cut_that_read_a_past_version_in_the_base_is_kept() {
    let (cluster, places) = (TestCluster::start_shaped(named_apart(2)).await, Places::new());
    cluster.client.deploy(MODULE).await.unwrap();
    let cell = cluster.id_on(1, "cell:own").await;
    let opened = cluster.commit(&cell, OPEN, json!({"tag": 0, "steps": []})).await.history_id;
    cluster.commit(&cell, RUN, json!({"tag": 1, "steps": [format!("append {cell}")]})).await;
    places.back_up(&cluster);
    cluster.kill_all();
    places.prepare(&[]).expect_code(0);
    let old = tempfile::tempdir().unwrap();
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    let recall = format!("recall {cell} {opened}");
    cluster.commit(&cell, RUN, json!({"tag": 2, "steps": [recall]})).await;
    cluster.kill_all();

    let mut disks = disks_in(old.path(), |name| name.starts_with("c0"));
    disks.extend(disks_in(cluster.folder().path(), |name| name.starts_with("c1")));
    for flags in [&places.flags()[1..3], &places.flags()] {
        let report = restore(&disks, flags).report;
        assert_eq!([&report["kept_above_cut"], &report["dropped"]], [1, 0], "{report}");
    }
}

#[tokio::test]
async fn a_run_does_not_make_the_nodes_folder_of_the_archive() {
    let ((cluster, _), places) = (start().await, Places::new());
    places.back_up(&cluster);
    places.prepare(&[]).expect_code(0);
    let id = cluster.folder().config().unwrap().unwrap().cluster_id;
    assert!(!Path::new(&places.archive).join(id.to_string()).exists());
}

#[tokio::test]
async fn a_base_that_is_missing_damaged_or_of_another_past_is_refused() {
    let ((cluster, acme), mut places) = (start().await, Places::new());
    pay(&acme, "first").await;
    places.back_up(&cluster);
    drop(cluster);
    places.assert_refused("has nothing that was prepared");
    places.prepare(&[]).expect_code(0);

    let files = files_under(places.archive.as_ref()).unwrap();
    for (name, why) in [("/base-", "is damaged"), ("/index-", "reads back wrongly")] {
        let path = files.iter().find(|it| it.to_string_lossy().contains(name)).unwrap();
        let sound = fs::read(path).unwrap();
        fs::write(path, [&[!sound[0]], &sound[1..]].concat()).unwrap();
        places.assert_refused(why);
        fs::remove_file(path).unwrap();
        places.assert_refused("the archive failed");
        fs::write(path, sound).unwrap();
    }

    // In this past the payment never was, and the first transaction is half done.
    let other = places.scratch.path().join("other");
    rewrite_backup(places.backup.as_ref(), &other, |range, rows| {
        let payment = rows.last().unwrap().id;
        rows.retain(|row| row.id != payment);
        rows.remove(0);
        range.complete_through
    });
    places.backup = other.display().to_string();
    places.assert_refused("other transactions than this backup");
    places.prepare(&[]).expect_code(1).expect_text("other transactions than this backup");
    assert_eq!(places.prepare(&["--afresh"]).expect_code(0).json()["added"], 2);
    let [full, quick] = [&places.flags()[1..3], &places.flags()].map(|flags| restore(&[], flags));
    let halves: Vec<Value> = lines_of(&quick.report["halves_file"]);
    assert_eq!(
        (halves, &quick.report["halves"]),
        (lines_of(&full.report["halves_file"]), &json!(1))
    );
}

#[tokio::test]
async fn a_run_finds_a_segment_that_has_rotted_and_no_restore_then_builds_on_it() {
    let ((cluster, acme), places) = (start().await, Places::new());
    pay(&acme, "first").await;
    places.back_up(&cluster);
    places.prepare(&[]).expect_code(0);
    let files = files_under(places.archive.as_ref()).unwrap();
    for path in files.iter().filter(|it| it.to_string_lossy().contains("/segment-")) {
        let sound = fs::read(path).unwrap();
        fs::write(path, [&[!sound[0]], &sound[1..]].concat()).unwrap();
    }
    places.back_up(&cluster);
    places.prepare(&[]).expect_code(1).expect_text("/segment-").expect_text("is damaged");
    places.assert_refused("found one of its files damaged");
    places.prepare(&["--afresh"]).expect_code(0);
    restore(&[], &places.flags());
}

#[tokio::test]
async fn a_backup_in_s3_is_prepared_and_restored_there() {
    let (s3, (cluster, acme)) = (S3::new().await, start().await);
    let places = IN_S3;
    for (key, added) in [("first", Some(3)), ("second", Some(1)), ("tail", None)] {
        pay(&acme, key).await;
        let backup = cluster.hopwire(["backup", "--patience=90s", "--to", places[2]]);
        run(&mut s3.serve(backup)).expect_code(0);
        if let Some(added) = added {
            let prepared = run(s3.serve(hopwire(["prepare"])).args(places));
            assert_eq!(prepared.expect_code(0).json()["added"], added);
        }
    }
    // It must not need the beginning of the backup.
    let objects = files_under(&s3.bucket().join("backup/history")).unwrap();
    fs::remove_file(objects.iter().find(|it| it.ends_with("00000000")).unwrap()).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let mut restore = s3.serve(hopwire(["restore", "--prepared", "--dir"]));
    assert_eq!(run(restore.arg(dir.path()).args(places)).expect_code(0).json()["transactions"], 5);
}

/// Three transactions are prepared, and a fourth is only in the backup.
async fn prepared_in_s3() -> S3 {
    let (s3, (cluster, acme)) = (S3::new().await, start().await);
    let first = pay(&acme, "first").await;
    pay(&acme, "second").await;
    // After the second, the manifest has no copy of any history.
    for _ in 0..2 {
        run(&mut s3.serve(cluster.hopwire(["backup", "--patience=90s", "--to", IN_S3[2]])))
            .expect_code(0);
    }
    run(s3.serve(hopwire(["prepare", "--at", &first])).args(IN_S3)).expect_code(0);
    s3
}

/// The command's first request whose line has `text` is held up for as long as `meanwhile` runs.
fn held_up(
    s3: &S3,
    command: &str,
    text: &'static str,
    meanwhile: impl Fn() + Send + Sync + 'static,
) -> Command {
    let has_met = AtomicBool::new(false);
    s3.serve_through(hopwire([command].iter().chain(&IN_S3)), move |line| {
        if line.contains(text) && !has_met.swap(true, Ordering::Relaxed) {
            meanwhile();
        }
    })
}

#[tokio::test]
async fn a_run_that_ends_after_one_that_began_afresh_does_not_bring_back_the_old_base() {
    let s3 = prepared_in_s3().await;
    let mut old = files_under(&s3.bucket().join("archive")).unwrap();
    old.retain(|path| path.to_string_lossy().contains("/controller-"));
    let afresh = std::sync::Mutex::new(s3.serve(hopwire(["prepare", "--afresh"])));
    let overtake = move || drop(run(afresh.lock().unwrap().args(IN_S3)).expect_code(0));
    run(&mut held_up(&s3, "prepare", "PUT ", overtake)).expect_code(1).expect_text("began afresh");

    assert!(!old.is_empty());
    old.iter().for_each(|path| fs::remove_file(path).unwrap());
    let archive = s3.bucket().join("archive");
    let flags = ["--prepared", "--from", IN_S3[2], "--archive", archive.to_str().unwrap(), "--dir"];
    let dir = tempfile::tempdir().unwrap();
    run(s3.serve(hopwire(["restore"])).args(flags).arg(dir.path())).expect_code(0);
    let restored = TestCluster::start_restored(dir).await;
    run(&mut restored.hopwire(["audit", "--patience=90s"])).expect_code(0);
}

#[tokio::test]
async fn a_restore_asks_again_for_what_the_backup_or_the_archive_leaves_unanswered() {
    let s3 = prepared_in_s3().await;
    for object in ["/history/", "/index-"] {
        let dir = tempfile::tempdir().unwrap();
        let mut restore = held_up(&s3, "restore", object, || {
            loop {
                std::thread::park()
            }
        });
        let ran = run(restore.args(["--prepared", "--dir"]).arg(dir.path())).expect_code(0);
        assert_eq!(ran.expect_text("trying again").json()["transactions"], 4);
    }
}

#[tokio::test]
async fn a_base_fits_another_backup_that_saw_a_split_at_another_time() {
    let ((cluster, acme), mut early, mut late) = (start().await, Places::new(), Places::new());
    early.back_up(&cluster);
    run(&mut cluster.hopwire(["split", "0", "--patience=90s"])).expect_code(0);
    pay(&acme, "first").await;
    for places in [&early, &late] {
        places.back_up(&cluster);
        places.prepare(&[]).expect_code(0);
    }
    pay(&acme, "tail").await;
    std::mem::swap(&mut early.archive, &mut late.archive);
    for places in [&early, &late] {
        places.back_up(&cluster);
        assert_eq!(restore(&[], &places.flags()).report["transactions"], 4);
    }
}

#[tokio::test]
async fn a_restore_from_a_backup_alone_keeps_tls_unless_told_not_to() {
    let cluster = TestCluster::start_shaped(Shape { tls: true, ..packed(1) }).await;
    let places = Places::new();
    let mut backup = cluster.hopwire(["backup", "--patience=90s", "--to", &places.backup]);
    run(backup.env("HOPWIRE_CA", cluster.folder().keys().authority())).expect_code(0);
    for (flags, has_tls) in [(&[][..], true), (&["--no-tls"], false)] {
        let restored = restore(&[], &[&["--from", &places.backup], flags].concat());
        let config = fs::read_to_string(restored.dir.path().join("cluster.toml")).unwrap();
        assert_eq!(config.contains("https://"), has_tls);
    }
}
