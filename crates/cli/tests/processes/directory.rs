//! The directory survives any two machines, and moves off those that leave.

use std::fs;

use hopwire_local::Shape;

use crate::harness::{TestCluster, eventually, run};
use crate::ledger::Ledger;

async fn directory(cluster: &TestCluster) -> Vec<String> {
    cluster.client.placement().await.unwrap().directory.replicas
}

#[tokio::test(flavor = "multi_thread")]
async fn with_two_of_its_machines_dead_it_takes_commands_and_a_third_restarts_unaided() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 12).await;
    assert_eq!(directory(&cluster).await.len(), 5);
    // The leader, and one that shares no controller with it.
    ["east-1", "west-2"].into_iter().for_each(|name| cluster.kill(name).unwrap());
    eventually("the demotions", async || {
        let status = cluster.replica_status("north-1", None).await;
        let found = &status["consensus"]["configuration"];
        (found["voters"].as_array()?.len() == 3 && found["stage"] == "settled").then_some(())
    })
    .await;
    let before = cluster.token_for("before").await;

    cluster.restart("north-1").unwrap();
    let client = cluster.client_of("north-1");
    eventually("it to count again", async || client.is_ready().await.then_some(())).await;
    assert_ne!(cluster.token_for("after").await, before);
    let traffic = ledger.start_traffic(&cluster.client, 4);
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_leaves_every_founder_under_load_and_is_found_again_after_a_power_cut() {
    let shape = Shape { nodes: Some(6), small_directory: true, ..Shape::default() };
    let cluster = TestCluster::start_shaped(shape).await;
    let ledger = Ledger::open(&cluster, 12).await;
    let (founders, heirs) = (cluster.replicas(None), ["east-2", "west-2", "north-2"]);
    let traffic = ledger.start_traffic(&cluster.client, 4);
    let mut drain = cluster.hopwire(["drain"]);
    drain.args(&founders);
    tokio::task::spawn_blocking(move || run(&mut drain)).await.unwrap().expect_code(0);
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    assert!(directory(&cluster).await.iter().all(|name| heirs.contains(&&**name)));

    // By its configuration, the directory is on three machines that are gone.
    cluster.kill_all();
    fs::remove_dir_all(cluster.folder().data_dir(heirs[0])).unwrap();
    heirs.iter().for_each(|name| cluster.restart(name).unwrap());
    let client = cluster.client_of(heirs[0]);
    eventually("the empty node to serve", async || client.is_ready().await.then_some(())).await;
    ledger.audit(&client).await;
}
