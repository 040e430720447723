//! The directory's disks go back to before a deployment. It stops, and the cluster is restored.

use crate::drill::{DIRECTORY, Drill, Loses, Sources};

async fn lose_a_deployment(drill: &mut Drill, keeps_copies: bool) {
    drill.copy_disks(&DIRECTORY).await;
    drill.arm().await;
    go_back(drill, keeps_copies).await;
}

async fn go_back(drill: &mut Drill, keeps_copies: bool) {
    let mut stopped = Vec::from(DIRECTORY.map(String::from));
    if !keeps_copies {
        drill.kill_all();
        drill.delete_copies_of_the_catalog();
        stopped = drill.cluster.names();
    }
    drill.put_old_disks_back(&DIRECTORY);
    drill.start(&stopped);
    drill.stops("directory").await;
}

#[tokio::test]
async fn the_nodes_copies_give_a_lost_deployment_to_the_restored_cluster() {
    let mut drill = Drill::begin().await;
    lose_a_deployment(&mut drill, true).await;
    drill.restore(Sources::Disks, Loses::NothingAcknowledged).await.reopen().await;
}

#[tokio::test]
async fn a_deployment_that_no_disk_has_is_named_by_the_restore_and_comes_from_the_backup() {
    let mut drill = Drill::begin().await;
    lose_a_deployment(&mut drill, false).await;
    drill.kill_all();
    drill.stop_clients().await;
    let backup = hopwire_backup::Backup::open(&drill.backup()).unwrap();
    let mut programs = backup.catalog().programs.iter();
    let lost = programs.find(|it| it.in_force && it.name != "tallyhall").unwrap().hash.to_string();
    let dir = tempfile::tempdir().unwrap();
    let half_made = dir.path().join("cluster");
    drill.try_restore(Sources::Disks, &[], &half_made).expect_code(1).expect_text(&lost[..12]);
    assert!(!half_made.exists());
    drill.restore(Sources::Both, Loses::NothingAcknowledged).await.reopen().await;
}

/// Nothing is sent or deployed between the restores, so the old disks lack no program.
#[tokio::test]
async fn idle_restores_withhold_no_program_when_the_directory_then_goes_back() {
    let mut drill = Drill::begin().await;
    drill.arm().await;
    for _ in 0..2 {
        drill = drill.restore(Sources::Disks, Loses::Nothing).await;
    }
    drill.copy_disks(&DIRECTORY).await;
    // A change of the catalog that is no deployment, and that every node then remembers.
    drill.cluster.token_for("idle").await;
    drill.until_backed_up().await;
    go_back(&mut drill, false).await;
    drill.restore(Sources::Disks, Loses::NothingAcknowledged).await.reopen().await;
}
