//! What the release `c4310433` wrote in `FORMAT` 17 opens whole: in place, and through a restore.
//! See `fixtures/format17`.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::audits::audit;
use crate::frozen::{Frozen, assert_has_digest, assert_has_receipts, told_in_format};
use crate::harness::{TestCluster, eventually, run};
use crate::restoring::{open_anyway, restore, start_again, try_restore};

fn told() -> Value {
    told_in_format(17, "crashed")
}

/// The audit runs every transaction again, each with the module that first ran it.
fn audit_with_sums(cluster: &TestCluster, told: &Value) -> u64 {
    let sums = told["sums"].as_object().unwrap().iter();
    let sums = Vec::from_iter(sums.map(|(field, sum)| format!("--sum={field}={sum}")));
    let report = audit(cluster, &Vec::from_iter(sums.iter().map(String::as_str)));
    assert_eq!(report["replayed"], report["transactions"]);
    report["transactions"].as_u64().unwrap()
}

/// For a cluster that is open. Returns how many transactions it has once its letters have arrived.
async fn assert_goes_on_from_the_crash(cluster: &TestCluster, told: &Value) -> u64 {
    assert_has_digest(cluster, told);
    let fields = async |name: &str| {
        let found = cluster.client.get(told[name].as_str().unwrap(), None).await;
        found.unwrap().map(|it| it.fields)
    };
    let line = Vec::from_iter(0..told["letters"].as_u64().unwrap());
    let listener = eventually("the letters and the timer", async || {
        let has_fired = fields("timer_overdue").await.is_none();
        let listener = fields("listener").await?;
        (has_fired && listener["heard"].as_array()?.len() >= line.len()).then_some(listener)
    })
    .await;
    assert_eq!((&listener["heard"], &listener["coins"]), (&json!(line), &json!(10_013)));
    assert!(fields("timer_in_2200").await.is_some());
    assert_eq!(cluster.client.quotas().await.unwrap().members["acme"].connections, Some(77));
    for (name, token) in told["tokens"].as_object().unwrap() {
        let now = cluster.client.clone().with_token(token.as_str().unwrap()).unwrap().now().await;
        assert_eq!(now.is_err(), told["revoked"].as_array().unwrap().contains(&json!(name)));
    }
    let transactions = audit_with_sums(cluster, told);
    assert_runs_nothing_again(cluster, told, transactions).await;
    transactions
}

async fn assert_runs_nothing_again(cluster: &TestCluster, told: &Value, transactions: u64) {
    assert_has_receipts(cluster, told, &[&told["tokens"]["bolt"]]).await;
    assert_eq!(audit_with_sums(cluster, told), transactions, "a request ran again");
}

/// A new send to the frozen TypeScript module, from the split's child to its parent.
async fn give_a_sweet(cluster: &TestCluster, told: &Value) {
    let mut receipts = told["receipts"].as_array().unwrap().iter();
    let child = receipts.find(|it| it["key"] == "open-child").unwrap()["object"].as_str().unwrap();
    let gifts = cluster.client.get(child, None).await.unwrap().unwrap().fields["gifts"].clone();
    assert_eq!(gifts[0]["price"], "1.25");
    let gift = json!({"to": gifts[0]["to"], "sweets": 1, "price": "2.5"});
    let given = cluster.commit(child, "give", gift).await;
    assert_eq!(given.result, gifts.as_array().unwrap().len() + 1);
}

fn crashed_folders() -> TempDir {
    let dir = Frozen::of_format(17, "crashed").into_dir();
    // The delay kept letters waiting for the crash, and would now only make them slow.
    let config = dir.path().join("cluster.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("\"30ms\"", "\"0s\"")).unwrap();
    dir
}

/// The files of every node that lie in a folder whose name begins so.
fn files_in(cluster: &Path, prefix: &str) -> Vec<PathBuf> {
    let list = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let folders = list(cluster.join("nodes")).flat_map(|node| list(node.join("data")));
    folders.filter(|it| it.is_dir() && is_named(it, prefix)).flat_map(list).collect()
}

fn is_named(path: &Path, prefix: &str) -> bool {
    path.file_name().unwrap().to_str().unwrap().starts_with(prefix)
}

/// `c4310433` could not read such a log.
fn has_a_compressed_entry(cluster: &Path) -> bool {
    // An entry's frame begins with this, and then says that it is one segment of a known size.
    let is_frame = |bytes: &[u8]| matches!(bytes, [0x28, 0xb5, 0x2f, 0xfd, 0x60]);
    let logs = files_in(cluster, "log").into_iter().filter_map(|path| fs::read(path).ok());
    logs.into_iter().any(|log| log.windows(5).any(is_frame))
}

#[tokio::test]
async fn the_crashed_folders_start_in_place_and_still_do_after_the_upgrade_has_finished() {
    let (cluster, told) = (TestCluster::start_restored(crashed_folders()).await, told());
    assert_eq!(cluster.client.placement().await.unwrap().controllers.len(), 4);
    let transactions = assert_goes_on_from_the_crash(&cluster, &told).await;

    // The same files then hold what both releases wrote.
    run(&mut cluster.hopwire(["upgrade", "finish", "--patience=90s"])).expect_code(0);
    give_a_sweet(&cluster, &told).await;
    start_again(&cluster).await;
    assert_has_digest(&cluster, &told);
    assert_runs_nothing_again(&cluster, &told, transactions + 1).await;
    cluster.assert_no_node_stopped();
}

#[tokio::test]
async fn logs_are_compressed_only_after_the_upgrade_has_finished_and_then_still_restore_whole() {
    let (dir, told) = (crashed_folders(), told());
    let folder = dir.path().to_owned();
    let cluster = TestCluster::start_restored(dir).await;
    let transactions = assert_goes_on_from_the_crash(&cluster, &told).await;
    let open_a_jar = async |name: &str| {
        let jar = format!("jar:{name}-{}", "x".repeat(100));
        cluster.commit(&jar, "open", json!({"firm": "acme", "sweets": 3})).await;
        jar
    };
    let mut jars = vec![open_a_jar("before").await];
    assert!(!has_a_compressed_entry(&folder));

    run(&mut cluster.hopwire(["upgrade", "finish", "--patience=90s"])).expect_code(0);
    // A leader may hear of the finish a little later.
    while !has_a_compressed_entry(&folder) {
        assert!(jars.len() < 500, "no entry is compressed");
        jars.push(open_a_jar(&jars.len().to_string()).await);
    }
    cluster.kill_all();
    let restored = restore(&[folder], &["--stopped", "--nodes=3"]);
    assert_eq!(restored.report["whole"], true, "{}", restored.report);
    assert_eq!(restored.report["transactions"], transactions + jars.len() as u64);
}

/// This release makes them with other stored bytes than `c4310433` did.
#[tokio::test]
async fn runs_of_heads_that_no_node_has_any_more_are_made_again_from_the_frozen_segments() {
    let dir = crashed_folders();
    let runs = files_in(dir.path(), "controller-").into_iter().filter(|it| is_named(it, "heads-"));
    assert!(runs.map(|run| fs::write(run, "").unwrap()).count() >= 12);
    assert_goes_on_from_the_crash(&TestCluster::start_restored(dir).await, &told()).await;
}

#[tokio::test]
async fn the_crashed_folders_and_their_archive_restore_whole() {
    let (frozen, mut told) = (Frozen::of_format(17, "crashed"), told());
    let restored = restore(std::slice::from_ref(&frozen.path), &["--stopped", "--nodes=3"]);
    // This is what `c4310433` itself reports of these folders.
    let due = json!({"whole": true, "dropped": 0, "transactions": 275, "letters_waiting": 299});
    for (name, value) in due.as_object().unwrap() {
        assert_eq!(&restored.report[name], value, "{}", restored.report);
    }
    // The last few transactions are kept above the cut, and so get the new era's tag.
    let tag = &restored.report["kept_through"].as_str().unwrap()[restored.cut().len()..];
    for receipt in told["receipts"].as_array_mut().unwrap() {
        let id = &mut receipt["answer"]["history_id"];
        if id.as_str() > Some(restored.cut()) {
            *id = format!("{}{tag}", id.as_str().unwrap()).into();
        }
    }
    let cluster = TestCluster::start_restored(restored.dir).await;
    open_anyway(&cluster).await;
    assert_goes_on_from_the_crash(&cluster, &told).await;
    give_a_sweet(&cluster, &told).await;
}

/// Otherwise the tests above could pass without reading the archive's files.
#[test]
fn the_oldest_history_is_only_in_the_archive() {
    let frozen = Frozen::of_format(17, "crashed");
    fs::remove_dir_all(frozen.path.join("archive")).unwrap();
    let (disks, dir) = (std::slice::from_ref(&frozen.path), tempfile::tempdir().unwrap());
    try_restore(disks, &["--stopped"], dir.path()).expect_code(1).expect_text("archive");
}

#[tokio::test]
async fn the_backup_restores_all_up_to_the_last_cut_that_it_reported() {
    let (backup, mut told) = (Frozen::of_format(17, "backup"), told());
    let restored = restore(&[], &["--from", backup.path.to_str().unwrap(), "--nodes=3"]);
    assert!(
        restored.report["warnings"].to_string().contains("scoped token"),
        "{}",
        restored.report
    );
    let cut = restored.cut().to_owned();
    assert!(cut.as_str() >= told["backup_cut"].as_str().unwrap(), "{}", restored.report);
    let is_kept = |receipt: &Value| receipt["answer"]["history_id"].as_str() <= Some(&cut);
    told["receipts"].as_array_mut().unwrap().retain(is_kept);
    let cluster = TestCluster::start_restored(restored.dir).await;
    open_anyway(&cluster).await;
    assert_goes_on_from_the_crash(&cluster, &told).await;
    give_a_sweet(&cluster, &told).await;
}
