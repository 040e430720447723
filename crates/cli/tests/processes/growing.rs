//! A cluster that grows and shrinks while its clients go on.

use std::fs;

use futures_util::future::join_all;
use hopwire_client::Client;

use crate::harness::{Background, TestCluster, eventually, packed, run};
use crate::joining::{NewMachine, invite, secure_cluster};
use crate::ledger::Ledger;

async fn await_requests(node: &Client) {
    eventually("a node to be sent requests", async || {
        (node.node_status().await.ok()?["load"]["requests_per_second"].as_u64()? >= 5).then_some(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn joined_nodes_take_over_replicas_and_clients_under_load_and_the_old_ones_exit() {
    let cluster = secure_cluster().await;
    let ledger = Ledger::open(&cluster, 24).await;
    // One that followed the nodes might settle on a new one, whose requests would then be its share.
    let client = cluster.client_of("east-2");
    let traffic = ledger.start_traffic(&client, 8);
    ledger.wait_for_commits(10).await;
    let added = join_all(["east", "west", "north"].map(|region| cluster.add_node(region))).await;
    let added = Vec::from_iter(added.into_iter().map(|node| node.unwrap().name));
    let serves = async |name: &str| {
        let cluster = client.cluster().await.ok()?;
        cluster.node(name)?.replicas.iter().any(|it| it.ready && !it.arriving).then_some(())
    };
    for name in &added {
        eventually("a replica on a new node", async || serves(name).await).await;
    }

    traffic.stop().await;
    let client = client.following_nodes();
    let traffic = ledger.start_traffic(&client, 8);
    ledger.wait_for_commits(10).await;
    let old = ["east-2", "west-2", "north-2"];
    for name in old {
        client.drain(name, false).await.unwrap();
    }
    eventually("the old nodes to exit", async || {
        cluster.assert_no_node_stopped();
        cluster.names().iter().all(|name| !old.contains(&&**name)).then_some(())
    })
    .await;
    ledger.wait_for_commits(20).await;
    // Whatever this one shared with them, the newcomers are now needed for a majority.
    cluster.kill("west-1").unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client_of(&added[0])).await;
    assert!(old.iter().all(|name| !cluster.log_of(name).contains("found damage")));
}

#[tokio::test]
async fn a_retired_node_exits_with_success_and_again_whenever_it_is_started() {
    let cluster = secure_cluster().await;
    let (machine, token) = (NewMachine::new(&cluster, "south-1"), invite(&cluster, "5m"));
    let mut process = Background::start(&mut machine.join(&token));
    machine.ready(&cluster).await;
    cluster.client.drain("south-1", true).await.unwrap();
    assert!(eventually("its exit", async || process.0.try_wait().unwrap()).await.success());
    assert!(!machine.folder.join("disk/data").exists());
    // With no disk, only its peers can tell it.
    fs::remove_dir_all(machine.folder.join("disk")).unwrap();
    run(&mut machine.command("node")).expect_code(0).expect_text(hopwire_machine::RETIRED);
    run(machine.join(&token).arg("--no-run")).expect_text("start from an empty folder");
    assert_eq!(cluster.client.nodes().await.unwrap().nodes.len(), 6);
}

#[tokio::test]
async fn the_benchmark_sends_to_a_node_that_joins_in_the_middle_of_its_run() {
    let cluster = TestCluster::start_shaped(packed(3)).await;
    let flags = ["bench", "--scale=0.001", "--json", "--url", &cluster.manifest().nodes[0].url];
    let mut bench = cluster.hopwire(flags);
    bench.args(["--rate=100", "--seconds=3600"]);
    let _bench = Background::start(&mut bench);
    // It has then been told of the first three nodes, and nobody else sends any.
    await_requests(&cluster.client_of("east-1")).await;
    let added = cluster.add_node("east").await.unwrap();
    await_requests(&cluster.client_of(&added.name)).await;
}
