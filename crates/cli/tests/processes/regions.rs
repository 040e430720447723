//! Clusters of one region and of four, and a link between two regions that breaks.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use hopwire_client::Detour;
use hopwire_local::Shape;

use crate::harness::{TestCluster, eventually, packed};
use crate::ledger::Ledger;

fn region_of(node: &str) -> &str {
    node.split_once('-').unwrap().0
}

/// Kills each set of nodes in turn under load, and needs every controller to commit without it.
async fn check_each_loss_is_survived(cluster: &TestCluster, losses: &[&[&str]]) {
    let ledger = Ledger::open(cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    for lost in losses {
        lost.iter().for_each(|name| cluster.kill(name).unwrap());
        ledger.wait_for_commits(20).await;
        lost.iter().for_each(|name| cluster.restart(name).unwrap());
        cluster.wait_ready().await.unwrap();
    }
    traffic.stop().await;
    for name in cluster.names() {
        ledger.audit(&cluster.client_of(&name)).await;
    }
}

#[tokio::test]
async fn a_cluster_in_one_region_survives_the_loss_of_any_node() {
    let cluster = TestCluster::start_shaped(Shape { regions: 1, ..packed(3) }).await;
    check_each_loss_is_survived(&cluster, &[&["east-1"], &["east-2"], &["east-3"]]).await;
}

#[tokio::test]
async fn a_cluster_in_four_regions_uses_them_all_and_survives_the_loss_of_any() {
    let cluster = TestCluster::start_shaped(Shape { regions: 4, ..Shape::default() }).await;
    let replicas = [0, 1, 2].map(|controller| cluster.replicas(controller));
    let used = BTreeSet::from_iter(replicas.as_flattened().iter().map(|name| region_of(name)));
    assert_eq!(used.len(), 4);
    let regions: [&[&str]; 4] = [
        &["east-1", "east-2"],
        &["west-1", "west-2"],
        &["north-1", "north-2"],
        &["south-1", "south-2"],
    ];
    check_each_loss_is_survived(&cluster, &regions).await;
}

async fn detours(cluster: &TestCluster, name: &str) -> Vec<Detour> {
    let mut status = cluster.client_of(name).node_status().await.unwrap();
    serde_json::from_value(status["broken_links"].take()).unwrap()
}

/// Controller 0 is led from the east and controller 1 from the west. Without a detour, each would
/// have a replica that hears nothing from its leader.
#[tokio::test]
async fn a_broken_link_between_two_regions_is_bypassed_through_the_third() {
    let cluster = TestCluster::start().await;
    cluster.wait_for_even_leaders().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let background = ledger.start_traffic(&cluster.client, 4);
    let (east, west) = (["east-1", "east-2"], ["west-1", "west-2"]);
    for (one, other) in east.into_iter().zip(west) {
        cluster.cut(one, &west).await;
        cluster.cut(other, &east).await;
    }
    for (from, to) in east.into_iter().zip(west).chain(west.into_iter().zip(east)) {
        let goes_north = |it: &Detour| it.to == to && region_of(&it.through) == "north";
        let is_found = async || detours(&cluster, from).await.iter().any(goes_north).then_some(());
        eventually("a detour through the north", is_found).await;
    }
    background.stop().await;

    cluster.wait_ready().await.unwrap();
    cluster.wait_for_even_leaders().await;
    for name in [east, west].as_flattened() {
        let client = cluster.client_of(name);
        let traffic = ledger.start_traffic(&client, 4);
        ledger.wait_for_commits(20).await;
        traffic.stop().await;
        ledger.audit(&client).await;
    }
    for controller in 0..3 {
        // Every node is asked, since the balancer may have moved a replica.
        let committed = async || {
            let names = cluster.names();
            let all = join_all(names.iter().map(|it| cluster.replica_status(it, controller))).await;
            let replicas = all.iter().filter_map(|it| it["consensus"]["committed"].as_u64());
            <[u64; 3]>::try_from(Vec::from_iter(replicas)).ok()
        };
        let furthest = eventually("three replicas", committed).await.into_iter().max();
        let have_it_all = async || (committed().await?.into_iter().min() >= furthest).then_some(());
        eventually("every replica to keep up", have_it_all).await;
    }

    cluster.heal().await;
    for name in cluster.names() {
        let is_direct = async || detours(&cluster, &name).await.is_empty().then_some(());
        eventually("the detours to end", is_direct).await;
    }
}
