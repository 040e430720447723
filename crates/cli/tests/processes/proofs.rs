//! What a restore claims of disks that their cluster has outlived.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{TestCluster, copy_dir, hopwire, packed, run};
use crate::restoring::{digest, restore};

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
