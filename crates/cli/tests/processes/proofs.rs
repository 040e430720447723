//! What a restore claims of disks that their cluster has outlived.

use std::fs;

use hopwire_backup::Row;
use serde_json::{Value, json};

use crate::admission::lose_all_notes;
use crate::archive::await_checkpoints;
use crate::damage::erase;
use crate::harness::{BINARY, TestCluster, copy_dir, eventually, hopwire, packed, run};
use crate::restoring::{
    assert_refused, crash_with_segments, digest, disks_in, has_file, named_apart, quick_archive,
    restore, rewrite_backup, start_again,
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
    assert_claims_no_proof(&vouched.report);
    assert_eq!(vouched.report["whole"], true);
    assert_eq!(vouched.report["transactions"], 1);
    let mut in_words = hopwire(["restore", "--stopped", "--disks"]);
    in_words.arg(copy.path()).arg("--dir").arg(new.path());
    run(&mut in_words).expect_code(0).expect_text("It is whole if --stopped is true");
}

fn assert_claims_no_proof(report: &Value) {
    assert!(!report.to_string().contains("proven"), "{report}");
    assert_eq!(report["whole"], report["proviso"].to_string().contains("any copy"), "{report}");
}

/// One controller is idle, and no disk has noted the commit of its last entry.
#[tokio::test]
async fn copies_of_a_halted_cluster_keep_every_identifier() {
    let cluster = TestCluster::start_shaped(packed(2)).await;
    let account = cluster.id_on(1, "account:last").await;
    let last = cluster.commit(&account, "open", json!({"balance": 1})).await.history_id;
    run(&mut cluster.hopwire(["halt", "--patience=90s"])).expect_code(0);
    cluster.kill_all();
    let copy = tempfile::tempdir().unwrap();
    copy_dir(cluster.folder().path(), copy.path());
    let restored = restore(&[copy.path().into()], &["--stopped"]);
    assert!(restored.cut() >= last.as_str(), "{last} {}", restored.report);
}

#[tokio::test]
async fn the_nodes_own_folders_keep_a_cut_that_was_told_and_never_read_at() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let told = cluster.client.now().await.unwrap();
    cluster.kill_all();
    let restored = restore(&[cluster.folder().path().into()], &[]);
    assert!(restored.cut() >= told.as_str(), "{told} {}", restored.report);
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
    assert_eq!(report["seems_whole"], false, "{report}");
}

/// See journal/bugs/proven-on-a-word.md.
#[tokio::test]
async fn nor_are_they_called_whole_if_no_node_could_reach_them() {
    let report = restore_what_was_left(false).await;
    assert_eq!(report["whole"], false, "folders that were left are called whole");
    assert_claims_no_proof(&report);
}

/// See journal/bugs/replaced-disks-are-called-whole.md.
#[tokio::test]
async fn disks_that_were_replaced_in_turn_by_empty_ones_are_not_called_whole() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let (folder, mut replaced) = (cluster.folder(), Vec::new());
    for name in cluster.names() {
        cluster.kill(&name).unwrap();
        let aside = folder.path().join(format!("old-{name}"));
        fs::rename(folder.data_dir(&name), &aside).unwrap();
        replaced.push(aside);
        cluster.restart(&name).unwrap();
        cluster.wait_ready().await.unwrap();
        cluster.token_for(&name).await;
        cluster.open_account(0, &name, 1).await;
    }
    cluster.kill_all();
    for disks in [&replaced[..2], &replaced[1..], &replaced] {
        let report = restore(disks, &[]).report;
        assert_eq!(report["seems_whole"], false, "{report}");
    }
    replaced.push(folder.disks_path());
    assert_eq!(restore(&replaced, &[]).report["seems_whole"], true);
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
    assert_eq!(restore(&disks, &["--from", backup]).report["seems_whole"], true);

    fs::remove_dir_all(&disks[0]).unwrap();
    copy_dir(snapshot.path(), &disks[0]);
    lose_all_notes(&cluster);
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
    await_first_segment_gone(&cluster).await;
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

/// From every disk of controller 1.
async fn await_first_segment_gone(cluster: &TestCluster) {
    for name in cluster.replicas(1) {
        let has = |prefix| has_file(cluster, &name, prefix);
        let is_gone = async || (has("index-") && !has("segment-0.")).then_some(());
        eventually("the first segment to leave", is_gone).await;
    }
}

/// Controller 0's disks share the backup's last transaction. Those of controller 1 parted from it earlier.
#[tokio::test]
async fn nor_does_one_controllers_last_transaction_vouch_for_anothers_older_snapshot() {
    let archive = Some(quick_archive(false));
    let cluster = TestCluster::start_with(BINARY.as_ref(), named_apart(2), archive).await;
    let (folder, scratch) = (cluster.folder(), tempfile::tempdir().unwrap());
    let [aside, backup, other] = ["aside", "backup", "nodes"].map(|it| scratch.path().join(it));
    digest(&cluster, &[]);
    cluster.kill_all();
    copy_dir(&folder.disks_path(), &other);
    start_again(&cluster).await;
    let go_to_the_other_past = async |drops_local_copies| {
        let left_at = cluster.client.now().await.unwrap();
        cluster.kill_all();
        for (from, to) in
            [(&folder.disks_path(), &aside), (&other, &folder.disks_path()), (&aside, &other)]
        {
            fs::rename(from, to).unwrap();
        }
        lose_all_notes(&cluster);
        let mut config = folder.config().unwrap().unwrap();
        config.archive = Some(quick_archive(drops_local_copies));
        config.save(&folder.config_path()).unwrap();
        start_again(&cluster).await;
        let is_later = async || cluster.client.now().await.ok().filter(|now| *now > left_at);
        eventually("this past to outlast the other", is_later).await;
    };
    let forgotten = cluster.open_account(1, "forgotten", 1).await;
    go_to_the_other_past(true).await;
    let keep_busy = async {
        for number in 0.. {
            cluster.open_account(1, &format!("later{number}-"), 1).await;
        }
    };
    tokio::select! {
        () = await_first_segment_gone(&cluster) => {}
        () = keep_busy => {}
    }
    // Until then its log has all of it too.
    await_checkpoints(&cluster).await;
    go_to_the_other_past(false).await;
    cluster.open_account(0, "shared", 1).await;
    run(cluster.hopwire(["backup", "--patience=90s", "--to"]).arg(&backup)).expect_code(0);
    go_to_the_other_past(false).await;
    cluster.open_account(1, "last", 1).await;
    cluster.kill_all();

    erase(&folder.path().join("archive"));
    let mut disks = disks_in(folder.path(), |name| name.starts_with("c1"));
    disks.extend(disks_in(scratch.path(), |name| name.starts_with("c0")));
    let flags = ["--salvage", "--from", backup.to_str().unwrap()];
    assert_refused(&disks, &flags, forgotten.as_ref(), "different pasts");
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
