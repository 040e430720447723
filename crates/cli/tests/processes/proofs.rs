//! What a restore claims of disks that their cluster has outlived.

use std::fs;

use hopwire_backup::Row;
use serde_json::{Value, json};

use crate::harness::{TestCluster, copy_dir, eventually, hopwire, packed, run};
use crate::restoring::{
    assert_refused, crash_with_segments, digest, restore, rewrite_backup, start_again,
};

/// The copy of an idle controller looks like an earlier copy of a busy one.
#[tokio::test]
async fn the_operators_word_proves_nothing_and_does_not_raise_the_cut() {
    let cluster = TestCluster::start_shaped(packed(2)).await;
    digest(&cluster, &[]);
    cluster.open_account(1, "late", 1).await;
    cluster.kill_all();
    let [copy, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    copy_dir(cluster.folder().path(), copy.path());
    let disks = [copy.path().into()];
    let (plain, vouched) = (restore(&disks, &[]), restore(&disks, &["--stopped"]));
    assert_eq!(vouched.cut(), plain.cut());
    assert_eq!([&vouched.report["whole"], &vouched.report["proven"]], [true, false]);
    assert_eq!(vouched.report["transactions"], 1);
    let mut in_words = hopwire(["restore", "--stopped", "--disks"]);
    in_words.arg(copy.path()).arg("--dir").arg(new.path());
    run(&mut in_words).expect_code(0).expect_text("It is not proven whole");
}

/// Every node goes on in a copy of its folder. Returns the report of a restore from the folders that
/// they left.
async fn restore_what_was_left(is_within_reach: bool) -> Value {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    cluster.commit("account:acme", "open", json!({"balance": 1})).await;
    cluster.kill_all();
    let (left, copy) = (cluster.folder(), tempfile::tempdir().unwrap());
    copy_dir(left.path(), copy.path());
    let disks = left.path().join(if is_within_reach { "nodes" } else { "elsewhere" });
    fs::rename(left.disks_path(), &disks).unwrap();
    for name in cluster.names() {
        let [old, new] = [left.path(), copy.path()].map(|it| it.to_str().unwrap());
        let onto_copy = |command: &mut Vec<String>| {
            command.iter_mut().for_each(|word| *word = word.replace(old, new));
        };
        cluster.restart_with(&name, onto_copy).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    cluster.commit("account:bolt", "open", json!({"balance": 1})).await;
    cluster.kill_all();
    restore(&[disks], &[]).report
}

#[tokio::test]
async fn folders_that_every_node_has_left_for_a_copy_are_not_called_whole() {
    let report = restore_what_was_left(true).await;
    assert_eq!(report["whole"], false, "{report}");
}

/// See journal/bug-proven-on-a-word.md.
#[tokio::test]
#[should_panic(expected = "folders that were left are called whole")]
async fn nor_are_they_if_no_node_could_reach_them() {
    let report = restore_what_was_left(false).await;
    assert_eq!(report["whole"], false, "folders that were left are called whole");
}

/// The two pasts write no object in common, so every history's chain of hashes would hold.
#[tokio::test]
async fn a_backup_is_not_joined_to_disks_that_went_on_from_before_its_end() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let [snapshot, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (disks, backup) = ([cluster.folder().disks_path()], backup.path().to_str().unwrap());
    cluster.commit("account:shared", "open", json!({"balance": 1})).await;
    cluster.kill_all();
    copy_dir(&disks[0], snapshot.path());
    start_again(&cluster).await;
    cluster.commit("account:forgotten", "open", json!({"balance": 1})).await;
    run(&mut cluster.hopwire(["backup", "--patience=90s", "--to", backup])).expect_code(0);
    let copied_by = cluster.client.now().await.unwrap();
    cluster.kill_all();
    assert_eq!(restore(&disks, &["--from", backup]).report["proven"], true);

    fs::remove_dir_all(&disks[0]).unwrap();
    copy_dir(snapshot.path(), &disks[0]);
    start_again(&cluster).await;
    let is_later = async || cluster.client.now().await.ok().filter(|now| *now > copied_by);
    eventually("the second past to outlast the first", is_later).await;
    digest(&cluster, &[]);
    // The second shows the disks that all before it is committed.
    for later in ["account:later", "account:last"] {
        cluster.commit(later, "open", json!({"balance": 1})).await;
    }
    cluster.kill_all();
    assert_refused(&disks, &["--from", backup], "account:forgotten".as_ref(), "different pasts");
}

/// The backup's past has no transaction, and the disks' first ones have left them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_it_if_only_a_lost_archive_would_show_that_their_pasts_differ() {
    let (cluster, _) = crash_with_segments(true).await;
    start_again(&cluster).await;
    let [whole, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    run(cluster.hopwire(["backup", "--patience=90s", "--to"]).arg(whole.path())).expect_code(0);
    for name in cluster.names() {
        eventually("the first segment to leave", async || {
            let mut files = fs::read_dir(cluster.replica_dir(&name, 1)).unwrap().flatten();
            (!files.any(|it| it.file_name().to_string_lossy().starts_with("segment-0.")))
                .then_some(())
        })
        .await;
    }
    cluster.kill_all();
    rewrite_backup(whole.path(), other.path(), |range, rows: &mut Vec<Row>| {
        rows.clear();
        range.complete_through
    });
    let folder = cluster.folder().path();
    fs::remove_dir_all(folder.join("archive")).unwrap();
    let from = ["--from", other.path().to_str().unwrap()];
    assert_refused(&[folder.into()], &from, "".as_ref(), "past");
}

#[tokio::test]
async fn a_node_does_not_start_in_a_copy_whose_original_it_had_to_write_again() {
    let (cluster, copy) =
        (TestCluster::start_shaped(packed(1)).await, tempfile::tempdir().unwrap());
    let (folder, names) = (cluster.folder(), cluster.names());
    let disk = folder.data_dir(&names[0]);
    let mv = async {
        copy_dir(&disk, copy.path());
        fs::remove_dir_all(&disk).unwrap();
    };
    cluster.while_paused(&names, mv).await;
    let [old, new] = [copy.path(), &disk].map(|it| move || fs::read(it.join("data/run")).ok());
    eventually("another run", async || new().filter(|it| Some(it) != old().as_ref())).await;
    cluster.kill_all();
    let mut start = hopwire(["node", "--name", &names[0], "--config"]);
    start.arg(folder.config_path()).arg("--data-dir").arg(copy.path());
    run(&mut start).expect_code(1).expect_text("was copied or moved while this node ran");
}
