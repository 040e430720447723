//! A node whose disk is wrong catches up by itself, and never gives a wrong answer meanwhile.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hopwire_local::LocalError;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::damage;
use crate::harness::{TestCluster, committed, copy_dir, eventually};
use crate::ledger::Ledger;

/// Spoils a leader's disk under load. Once it is back, its groups are made to depend on it.
async fn check_recovery(victim: &str, peer: &str, spoil: impl FnOnce(&Path)) {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 6);
    ledger.wait_for_commits(100).await;
    cluster.kill(victim).unwrap();
    spoil(&cluster.folder().data_dir(victim));
    cluster.restart(victim).unwrap();
    cluster.wait_ready().await.unwrap();

    cluster.kill(peer).unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client_of(victim)).await;
}

#[tokio::test]
async fn a_node_with_an_empty_disk_catches_up() {
    check_recovery("north-2", "west-2", damage::erase).await;
}

#[tokio::test]
async fn a_node_of_the_directory_with_an_empty_disk_catches_up() {
    check_recovery("east-1", "west-1", damage::erase).await;
}

#[tokio::test]
async fn a_node_with_every_file_truncated_catches_up() {
    check_recovery("north-2", "west-2", damage::halve_every_file).await;
}

#[tokio::test]
async fn a_node_with_a_bit_flipped_in_every_file_catches_up() {
    check_recovery("north-2", "west-2", damage::flip_a_bit_in_every_file).await;
}

#[tokio::test]
async fn a_node_with_a_bit_flipped_in_its_large_files_alone_catches_up() {
    check_recovery("north-2", "west-2", damage::flip_a_bit_in_large_files).await;
}

/// In plain Raft, the restored replica and the one that lagged would elect a leader between them
/// and forget the payment.
#[tokio::test]
async fn a_restored_disk_and_a_lagging_peer_do_not_outvote_a_commit() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    let disk = cluster.folder().data_dir("west-2");
    let backup = disk.with_extension("backup");
    cluster.kill("west-2").unwrap();
    copy_dir(&disk, &backup);
    cluster.restart("west-2").unwrap();
    cluster.wait_ready().await.unwrap();

    for name in cluster.names() {
        cluster.cut(&name, &["north-2"]).await;
    }
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    cluster.kill("east-2").unwrap();
    cluster.kill("west-2").unwrap();
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(backup, disk).unwrap();
    cluster.restart("west-2").unwrap();
    for name in ["east-1", "west-1", "north-1"] {
        cluster.cut(name, &[]).await;
    }

    let brief = cluster.client_of("north-2").with_patience(Duration::from_secs(5));
    let answer = brief.get(payer, None).await;
    assert!(answer.is_err(), "two replicas without the payment answered {answer:?}");
    assert!(!cluster.client_of("west-2").is_ready().await);

    cluster.restart("east-2").unwrap();
    cluster.wait_ready().await.unwrap();
    ledger.audit(&cluster.client_of("west-2")).await;
}

#[tokio::test]
async fn a_write_that_fails_stops_its_node_cleanly_and_the_rest_carry_on() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 6);
    ledger.wait_for_commits(20).await;

    // A write past this limit fails, and no room would help it.
    let pid = Pid::from_raw(cluster.manifest().node("west-1").unwrap().pid.cast_signed());
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(64 << 10), maximum: None }).unwrap();
    let exit = eventually("the node to stop", async || cluster.take_exits().pop()).await;
    let LocalError::Exited { name, status, last_words, .. } = &exit else { panic!("{exit}") };
    assert_eq!((name.as_str(), status.code()), ("west-1", Some(1)), "{exit}");
    assert!(last_words.contains("too large") && !last_words.contains("panic"), "{exit}");

    ledger.wait_for_commits(20).await;
    cluster.restart("west-1").unwrap();
    cluster.wait_ready().await.unwrap();
    traffic.stop().await;
    ledger.audit(&cluster.client_of("west-1")).await;
}
