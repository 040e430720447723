//! A replica whose disk is wrong catches up by itself, and never gives a wrong answer meanwhile.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hopwire_local::LocalError;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::damage;
use crate::harness::{TestCluster, committed, copy_dir, eventually};
use crate::ledger::Ledger;

/// Spoils a leader's disk under load. Once it is back, its group is made to depend on it.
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
async fn a_replica_with_an_empty_disk_catches_up() {
    check_recovery("c1-b", "c1-c", damage::erase).await;
}

#[tokio::test]
async fn a_directory_replica_with_an_empty_disk_catches_up() {
    check_recovery("dir-a", "dir-b", damage::erase).await;
}

#[tokio::test]
async fn a_replica_with_every_file_truncated_catches_up() {
    check_recovery("c1-b", "c1-c", damage::halve_every_file).await;
}

#[tokio::test]
async fn a_replica_with_a_bit_flipped_in_every_file_catches_up() {
    check_recovery("c1-b", "c1-c", damage::flip_a_bit_in_every_file).await;
}

#[tokio::test]
async fn a_replica_with_a_bit_flipped_in_its_large_files_alone_catches_up() {
    check_recovery("c1-b", "c1-c", damage::flip_a_bit_in_large_files).await;
}

/// In plain Raft, the restored replica and the one that lagged would elect a leader between them
/// and forget the payment.
#[tokio::test]
async fn a_restored_disk_and_a_lagging_peer_do_not_outvote_a_commit() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    let disk = cluster.folder().data_dir("c0-b");
    let backup = disk.with_extension("backup");
    cluster.kill("c0-b").unwrap();
    copy_dir(&disk, &backup);
    cluster.restart("c0-b").unwrap();
    cluster.wait_ready().await.unwrap();

    cluster.cut("c0-a", &["c0-c"]).await;
    cluster.cut("c0-b", &["c0-c"]).await;
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    cluster.kill("c0-a").unwrap();
    cluster.kill("c0-b").unwrap();
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(backup, disk).unwrap();
    cluster.restart("c0-b").unwrap();

    let brief = cluster.client_of("c0-c").with_patience(Duration::from_secs(5));
    let answer = brief.get(payer, None).await;
    assert!(answer.is_err(), "two replicas without the payment answered {answer:?}");
    assert!(!cluster.client_of("c0-b").is_ready().await);

    cluster.restart("c0-a").unwrap();
    cluster.wait_ready().await.unwrap();
    ledger.audit(&cluster.client_of("c0-b")).await;
}

#[tokio::test]
async fn a_write_that_fails_stops_its_replica_cleanly_and_the_rest_carry_on() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 6);
    ledger.wait_for_commits(20).await;

    // A write past this limit fails, and no room would help it.
    let pid = Pid::from_raw(cluster.manifest().node("c1-b").unwrap().pid.cast_signed());
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(64 << 10), maximum: None }).unwrap();
    let exit = eventually("the replica to stop", async || cluster.take_exits().pop()).await;
    let LocalError::Exited { name, status, last_words, .. } = &exit else { panic!("{exit}") };
    assert_eq!((name.as_str(), status.code()), ("c1-b", Some(1)), "{exit}");
    assert!(last_words.contains("too large") && !last_words.contains("panic"), "{exit}");

    ledger.wait_for_commits(20).await;
    cluster.restart("c1-b").unwrap();
    cluster.wait_ready().await.unwrap();
    traffic.stop().await;
    ledger.audit(&cluster.client_of("c1-b")).await;
}
