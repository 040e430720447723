//! The directory's disks go back to before a deployment. It stops, and the cluster is restored.

use std::fs;

use hopwire_local::Shape;
use serde_json::json;

use crate::audits::audit;
use crate::drill::{DIRECTORY, Drill, Loses, Sources};
use crate::harness::{TestCluster, committed, compile, copy_dir, run};
use crate::restoring::{disks_in, restore, try_restore};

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

/// No source has the second version, so the operator gives it, and the first by mistake.
#[tokio::test]
async fn only_the_very_module_that_was_lost_will_do_and_no_older_one_is_put_in_force() {
    let modules = [1, 2].map(|pitch| {
        compile(&format!(
            "@object class Bell {{ pitch: i64; @create open(): void {{ this.pitch = {pitch}; }} }}"
        ))
    });
    let (cluster, old) = (
        TestCluster::start_shaped(Shape { is_apart: true, controllers: 1, ..Shape::default() })
            .await,
        tempfile::tempdir().unwrap(),
    );
    cluster.client.deploy(modules[0].clone()).await.unwrap();
    cluster.kill_all();
    copy_dir(cluster.folder().path(), old.path());
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    cluster.client.deploy(modules[1].clone()).await.unwrap();
    let opened = committed(cluster.client.send_with_key("bell:a", "open", &json!({}), "k").await);
    cluster.kill_all();
    let mut disks = disks_in(cluster.folder().path(), |name| name.starts_with('c'));
    disks.iter().for_each(|disk| drop(fs::remove_file(disk.join("catalog"))));
    disks.extend(disks_in(old.path(), |name| name.starts_with("dir")));
    let [first, second] = [0, 1].map(|place| {
        let file = old.path().join(format!("{place}.wasm"));
        fs::write(&file, &modules[place]).unwrap();
        file.to_str().unwrap().to_owned()
    });

    let refused = try_restore(&disks, &["--module", &first], &old.path().join("new"));
    refused.expect_code(1).expect_text("which no source has");
    let restored = restore(&disks, &["--module", &second, "--module", &first]);
    let cut = restored.cut().to_owned();
    let new = cluster.start_another(restored.dir).await;
    run(&mut new.hopwire(["open", "--keep-tokens", "--patience=90s"])).expect_code(0);
    let resent = committed(new.client.send_with_key("bell:a", "open", &json!({}), "k").await);
    // Beside an old directory, the last transaction may be kept above the cut, with the new era's tag.
    assert_eq!(resent.history_id[..32], opened.history_id);
    assert_eq!(resent.history_id == opened.history_id, opened.history_id <= cut);
    new.commit("bell:b", "open", json!({})).await;
    assert_eq!(new.field("bell:b", "pitch").await, 2);
    assert_eq!(audit(&new, &[])["replayed"], 2);
}
