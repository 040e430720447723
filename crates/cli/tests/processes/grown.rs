//! A restore from the disks of a cluster that has split, moved replicas, or archived its history.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hopwire_backup::Id;
use hopwire_local::Shape;

use crate::damage::erase;
use crate::harness::{Background, TestCluster, copy_dir, eventually, run};
use crate::ledger::Ledger;
use crate::letters::time_of;
use crate::restoring::{
    assert_refused, crash_under_load, crash_with_segments, disks_in, named_apart, restore,
    rewrite_backup, start_again, start_traffic,
};

/// The balancer would move replicas, and a controller that is being moved cannot be split.
async fn start_unbalanced(shape: Shape) -> TestCluster {
    let cluster = TestCluster::start_shaped(shape).await;
    cluster.client.set_switch("balancer", false).await.unwrap();
    cluster
}

async fn order(cluster: &TestCluster, arguments: &[&str]) {
    let mut command = cluster.hopwire(arguments);
    tokio::task::spawn_blocking(move || run(&mut command)).await.unwrap().expect_code(0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_row_is_restored_once_though_splits_lie_between_the_backup_and_the_disks() {
    let (cluster, scratch) =
        (start_unbalanced(Shape::default()).await, tempfile::tempdir().unwrap());
    let ledger = Ledger::open(&cluster, 60).await;
    let traffic = start_traffic(&cluster, &ledger);
    let backups = ["early", "late"].map(|name| scratch.path().join(name).display().to_string());
    for (backup, parents) in backups.iter().zip([["0", "3"], ["1", "0"]]) {
        ledger.wait_for_commits(20).await;
        order(&cluster, &["backup", "--patience", "90s", "--to", backup]).await;
        for parent in parents {
            order(&cluster, &["split", parent]).await;
        }
    }
    ledger.wait_for_commits(20).await;
    cluster.kill_all();
    traffic.stop().await;

    let folder = [cluster.folder().path().to_owned()];
    for arguments in [&[][..], &["--from", &backups[0]], &["--from", &backups[1]]] {
        let restored = restore(&folder, arguments);
        assert_eq!(restored.report["seems_whole"], true, "{}", restored.report);
        assert_eq!(restored.report["controllers"].as_array().unwrap().len(), 7);
        restored.check(&cluster, &ledger).await;
    }
    restore(&[], &["--from", &backups[1]]).check(&cluster, &ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crash_in_the_middle_of_a_split_loses_nothing() {
    let link_delay = Duration::from_millis(30);
    let cluster = start_unbalanced(Shape { link_delay, ..Shape::default() }).await;
    let ledger = Ledger::open(&cluster, 60).await;
    for (parent, after_ms) in [(0, 0), (1, 100), (2, 250)] {
        let traffic = start_traffic(&cluster, &ledger);
        ledger.wait_for_commits(20).await;
        let _ordering = Background::start(&mut cluster.hopwire(["split", &parent.to_string()]));
        let child = 3 + parent;
        let is_known = async || {
            let status = cluster.replica_status(&cluster.replicas(parent)[0], child).await;
            (!status.is_null() || cluster.replica_dir(&cluster.replicas(parent)[0], child).exists())
                .then_some(())
        };
        eventually("the child", is_known).await;
        tokio::time::sleep(Duration::from_millis(after_ms)).await;
        cluster.kill_all();
        traffic.stop().await;
        let restored = restore(&[cluster.folder().path().into()], &[]);
        assert_eq!(restored.report["seems_whole"], true, "{}", restored.report);
        restored.check(&cluster, &ledger).await;
        if after_ms == 0 {
            assert_parent_stands_in_for(child, &cluster, &ledger).await;
        }
        start_again(&cluster).await;
    }
}

/// Until its child is confirmed, a parent keeps the split in its log.
async fn assert_parent_stands_in_for(child: u16, cluster: &TestCluster, ledger: &Ledger) {
    let copy = tempfile::tempdir().unwrap();
    copy_dir(cluster.folder().path(), copy.path());
    let disks = disks_in(copy.path(), |_| true);
    let stores = disks.iter().map(|disk| disk.join(format!("data/controller-{child}")));
    stores.filter(|store| store.exists()).for_each(|store| erase(&store));
    restore(&disks, &["--salvage"]).check(cluster, ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_from_before_a_split_are_old_even_beside_a_backup_of_both_halves() {
    let (cluster, old) =
        (TestCluster::start_shaped(named_apart(3)).await, tempfile::tempdir().unwrap());
    let ledger = Ledger::open(&cluster, 60).await;
    crash_under_load(&cluster, &ledger).await;
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    order(&cluster, &["split", "0"]).await;
    let (traffic, backup) = (start_traffic(&cluster, &ledger), old.path().join("backup"));
    ledger.wait_for_commits(20).await;
    order(&cluster, &["backup", "--patience", "90s", "--to", backup.to_str().unwrap()]).await;
    ledger.wait_for_commits(20).await;
    cluster.kill_all();
    traffic.stop().await;

    let mut disks = disks_in(cluster.folder().path(), |it| it.starts_with('c') && it > "c1");
    disks.extend(disks_in(old.path(), |name| name.starts_with("c0")));
    let mut cuts = Vec::new();
    for arguments in [&[][..], &["--from", backup.to_str().unwrap()]] {
        let restored = restore(&disks, arguments);
        assert_eq!(restored.report["controllers"][0]["seems_whole"], false, "{}", restored.report);
        cuts.push(restored.cut().to_owned());
        restored.check(&cluster, &ledger).await;
    }
    assert!(cuts[0] < cuts[1], "{cuts:?}");
}

/// The parent's disks go beyond the backup of its lower half, and not as far as that of its upper.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_row_is_restored_once_though_the_backups_halves_of_a_split_end_at_different_points() {
    let (cluster, old) = (start_unbalanced(Shape::default()).await, tempfile::tempdir().unwrap());
    let ledger = Ledger::open(&cluster, 60).await;
    let lower_end: Id = cluster.client.now().await.unwrap().parse().unwrap();
    let killed_after = crash_under_load(&cluster, &ledger).await;
    copy_dir(cluster.folder().path(), old.path());
    start_again(&cluster).await;
    order(&cluster, &["split", "0"]).await;
    let traffic = start_traffic(&cluster, &ledger);
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    let [even, uneven] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    order(&cluster, &["backup", "--patience", "90s", "--to", even.path().to_str().unwrap()]).await;
    cluster.kill_all();
    rewrite_backup(even.path(), uneven.path(), |range, rows| {
        let end = if range.keys.first == 0 { lower_end } else { range.complete_through };
        rows.retain(|row| row.id <= end);
        end
    });

    let from = ["--from", uneven.path().to_str().unwrap()];
    let alone = restore(&[], &from);
    assert_eq!(alone.cut(), lower_end.to_string());
    alone.check(&cluster, &ledger).await;
    let both = restore(&[old.path().into()], &from);
    assert!(both.cut() > lower_end.to_string().as_str(), "{}", both.report);
    assert!(time_of(both.cut()) + 1_000 >= killed_after, "{}", both.report);
    assert!(both.report["transactions"].as_u64() > Some(110), "{}", both.report);
    assert!(!both.report["warnings"].to_string().contains("half done"), "{}", both.report);
    both.check(&cluster, &ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_was_set_aside_is_a_source_as_far_as_it_goes() {
    let cluster = TestCluster::start_shaped(Shape { nodes: Some(9), ..Shape::default() }).await;
    let ledger = Ledger::open(&cluster, 60).await;
    let traffic = start_traffic(&cluster, &ledger);
    ledger.wait_for_commits(20).await;
    let leaving = cluster.replicas(0)[0].clone();
    let before = cluster.client.now().await.unwrap();
    ledger.wait_for_commits(20).await;
    order(&cluster, &["drain", &leaving]).await;
    let aside = cluster.folder().data_dir(&leaving).join("set-aside");
    eventually("its copy to be set aside", async || aside.exists().then_some(())).await;
    ledger.wait_for_commits(50).await;
    let holders = cluster.client.placement().await.unwrap().controllers[0].replicas.clone();
    cluster.kill_all();
    traffic.stop().await;

    let restored = restore(&[cluster.folder().path().into()], &[]);
    assert_eq!(restored.report["seems_whole"], true, "{}", restored.report);
    restored.check(&cluster, &ledger).await;
    let others = disks_in(cluster.folder().path(), |name| !holders.iter().any(|it| it == name));
    let restored = restore(&others, &[]);
    assert_eq!(restored.report["controllers"][0]["seems_whole"], false, "{}", restored.report);
    assert!(restored.cut() > before.as_str(), "{}", restored.report);
    restored.check(&cluster, &ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_stopped_while_setting_a_copy_aside_is_not_called_damaged() {
    let (cluster, ledger) = crash_with_segments(false).await;
    let disk = cluster.folder().data_dir("east-1");
    let (data, aside) = (disk.join("data"), disk.join("set-aside/retired.1"));
    fs::create_dir_all(disk.join("set-aside")).unwrap();
    fs::rename(&data, &aside).unwrap();
    copy_dir(&aside.join("log"), &data.join("log"));
    fs::copy(aside.join("log.end"), data.join("log.end")).unwrap();

    let restored = restore(&[cluster.folder().path().into()], &["--stopped"]);
    assert_eq!(restored.report["whole"], true, "{}", restored.report);
    restored.check(&cluster, &ledger).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_has_left_the_disks_is_read_from_the_archive() {
    let (cluster, ledger) = crash_with_segments(true).await;
    let folder = cluster.folder().path();
    let restored = restore(&[folder.into()], &[]);
    assert_eq!(restored.report["seems_whole"], true, "{}", restored.report);
    restored.check(&cluster, &ledger).await;
    erase(&folder.join("archive"));
    let lone = [cluster.folder().data_dir("east-1")];
    assert_refused(&lone, &[], Path::new("east-1"), "history from the archive");
}
