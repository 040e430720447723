//! Replicas move off a node that is drained or dead, under load, and nothing is lost.

use std::time::Duration;

use hopwire_local::Shape;

use crate::harness::{TestCluster, eventually, packed, run};
use crate::ledger::Ledger;

fn three_in_each_region() -> Shape {
    Shape { nodes: Some(9), controllers: 5, ..Shape::default() }
}

async fn groups_on(cluster: &TestCluster, name: &str) -> usize {
    let map = cluster.client.placement().await.unwrap();
    let groups = map.controllers.iter().chain([&map.directory]);
    groups.filter(|group| group.replicas.iter().any(|node| node == name)).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_nodes_are_retired_with_empty_disks() {
    let cluster = TestCluster::start_shaped(three_in_each_region()).await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    ledger.wait_for_commits(20).await;
    let leaving = cluster.replicas(0);
    let mut drain = cluster.hopwire(["drain"]);
    drain.args(&leaving);
    let drained = tokio::task::spawn_blocking(move || run(&mut drain)).await.unwrap();
    drained.expect_code(0).expect_text(&format!("{} is retired", leaving[2]));
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;

    assert_eq!(cluster.survey().await.len(), 6);
    for name in &leaving {
        assert_eq!(groups_on(&cluster, name).await, 0);
        eventually("its copy to go", async || {
            (!cluster.replica_dir(name, 0).exists()).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_node_whose_replicas_would_have_nowhere_to_go_is_not_drained() {
    let cluster = TestCluster::start_shaped(Shape { nodes: Some(4), ..packed(3) }).await;
    let refusal = cluster.client.drain("west-1", false).await.unwrap_err().to_string();
    assert!(refusal.contains("no other working node in west"), "{refusal}");
    cluster.kill("east-2").unwrap();
    let refusal = cluster.client.drain("west-1", true).await.unwrap_err().to_string();
    assert!(refusal.contains("no working node is left"), "{refusal}");
    assert!(cluster.survey().await.iter().all(|node| !node.draining));
}

#[tokio::test]
async fn the_replicas_of_a_node_that_stays_dead_are_made_again_with_nobody_acting() {
    let cluster = TestCluster::start_shaped(three_in_each_region()).await;
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.replace_after = Duration::from_secs(20);
    config.save(&cluster.folder().config_path()).unwrap();
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();

    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 4);
    let [first, second, _] = cluster.replicas(0);
    cluster.kill(&first).unwrap();
    eventually("its replacement", async || (groups_on(&cluster, &first).await == 0).then_some(()))
        .await;
    run(&mut cluster.hopwire(["status"])).expect_text(&format!("Given up for dead: {first}"));
    // Only a whole newcomer can make a majority now.
    cluster.kill(&second).unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
}
