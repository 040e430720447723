//! Whom a node hears when its catalog is old or lost, when machines move, and when they are copied.

use std::fs::{self, File};
use std::path::Path;

use hopwire_client::Client;
use hopwire_local::{ClusterFolder, PortPair, Shape};
use hopwire_server::config::{ClusterConfig, NodeConfig};

use crate::harness::{Background, TestCluster, committed, copy_dir, eventually, hopwire, packed};
use crate::joining::{NewMachine, invite};
use crate::ledger::Ledger;
use crate::membership::await_demotions;

const FOUNDERS: [&str; 3] = ["east-1", "west-1", "north-1"];

async fn start() -> (TestCluster, Ledger) {
    let cluster = TestCluster::start_shaped(Shape { tls: true, ..packed(3) }).await;
    let ledger = Ledger::open(&cluster, 3).await;
    (cluster, ledger)
}

async fn await_ready(node: &Client) {
    eventually("a node to be ready", async || node.is_ready().await.then_some(())).await;
}

async fn pay_and_audit(ledger: &Ledger, node: &Client) {
    await_ready(node).await;
    committed(ledger.pay(node, &ledger.accounts[0], &ledger.accounts[1], 1).await);
    ledger.audit(node).await;
}

async fn retire(cluster: &TestCluster, name: &str) {
    let client = cluster.client_of("east-1");
    client.drain(name, false).await.unwrap();
    eventually("a node to be retired", async || {
        client.nodes().await.ok()?.nodes.iter().all(|it| it.name != name).then_some(())
    })
    .await;
}

async fn finish_growing_to_five(cluster: &TestCluster) {
    eventually("five voters", async || {
        let status = cluster.replica_status("east-2", None).await;
        let found = &status["consensus"]["configuration"];
        (found["voters"].as_array()?.len() == 5 && found["stage"] == "settled").then_some(())
    })
    .await;
    cluster.wait_ready().await.unwrap();
    // Here all nodes share a folder. Founders on machines of their own have no newcomer's catalog.
    fs::remove_file(cluster.folder().path().join("catalog")).unwrap();
}

fn edit_nodes(folder: &Path, edit: impl FnMut(&mut NodeConfig)) {
    let path = folder.join("cluster.toml");
    let mut config = ClusterConfig::load(&path).unwrap();
    config.listed_mut().for_each(edit);
    config.save(&path).unwrap();
}

/// Leaves one founder, and two machines that no other's `cluster.toml` names.
async fn outlive_two_founders(cluster: &TestCluster) -> (Vec<NewMachine>, Vec<Background>) {
    let machines = Vec::from(["south-1", "south-2"].map(|name| NewMachine::new(cluster, name)));
    let mut processes = Vec::new();
    for (machine, region) in machines.iter().zip(["west", "north"]) {
        processes.push(Background::start(&mut machine.join_in(region, &invite(cluster, "5m"))));
        machine.ready(cluster).await;
    }
    for name in &FOUNDERS[1..] {
        retire(cluster, name).await;
    }
    (machines, processes)
}

#[tokio::test]
async fn an_emptied_founder_returns_although_every_node_that_it_knew_has_left() {
    let (cluster, ledger) = start().await;
    let _joined = outlive_two_founders(&cluster).await;
    cluster.kill_all();
    fs::remove_dir_all(cluster.folder().data_dir("east-1")).unwrap();
    cluster.restart("east-1").unwrap();
    pay_and_audit(&ledger, &cluster.client_of("east-1")).await;
}

#[tokio::test]
async fn a_cluster_restarts_with_sound_catalogs_only_on_nodes_that_joined() {
    let (cluster, ledger) = start().await;
    for region in ["east", "west"] {
        cluster.add_node(region).await.unwrap();
    }
    finish_growing_to_five(&cluster).await;
    cluster.kill_all();
    for name in FOUNDERS {
        fs::write(cluster.folder().data_dir(name).join("catalog"), "damaged").unwrap();
    }
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    pay_and_audit(&ledger, &cluster.client_of("east-1")).await;
}

#[tokio::test]
async fn two_disks_from_before_the_cluster_grew_wait_for_the_nodes_that_know_better() {
    let (cluster, ledger) = start().await;
    cluster.kill("north-1").unwrap();
    let (two, old) = (["east-1", "west-1"].map(String::from), tempfile::tempdir().unwrap());
    for name in &two {
        await_demotions(&cluster, name).await;
    }
    // Both disks then know that the demotion has committed.
    cluster.token_for("later").await;
    let disks = two.each_ref().map(|it| (cluster.folder().data_dir(it), old.path().join(it)));
    cluster
        .while_paused(&two, async { disks.iter().for_each(|(it, old)| copy_dir(it, old)) })
        .await;
    let mut joined = Vec::new();
    for region in ["north", "east", "west"] {
        joined.push(cluster.add_node(region).await.unwrap().name);
    }
    retire(&cluster, "north-1").await;
    finish_growing_to_five(&cluster).await;
    let client = cluster.client_of("east-1");
    pay_and_audit(&ledger, &client).await;

    two.iter().for_each(|name| cluster.kill(name).unwrap());
    let come_back_unheard = async {
        for (name, (disk, old)) in two.iter().zip(&disks) {
            fs::remove_dir_all(disk).unwrap();
            copy_dir(old, disk);
            cluster.restart(name).unwrap();
        }
        eventually("the two to wait for a third", async || {
            assert!(!client.is_ready().await, "they serve as a cluster of their own");
            let status = cluster.replica_status("east-1", None).await;
            (status["waiting_for"] == serde_json::json!(["north-1"])).then_some(())
        })
        .await
    };
    cluster.while_paused(&joined, come_back_unheard).await;
    pay_and_audit(&ledger, &client).await;
}

#[tokio::test]
async fn a_node_turns_away_a_copy_of_its_founders_while_the_real_ones_are_down() {
    let (cluster, ledger) = start().await;
    for region in ["east", "west"] {
        cluster.add_node(region).await.unwrap();
    }
    finish_growing_to_five(&cluster).await;
    cluster.kill_all();
    let dir = tempfile::tempdir().unwrap();
    copy_dir(cluster.folder().path(), dir.path());
    let ports = FOUNDERS.map(|_| PortPair::reserve_any().unwrap());
    edit_nodes(dir.path(), |node| {
        if let Some(ports) = ports.get(usize::from(node.id.0)) {
            node.address = ports.address();
            node.address.set_tls(true);
        }
    });
    ["east-2", "west-2"].into_iter().for_each(|name| cluster.restart(name).unwrap());
    let peer = cluster.address_of("east-2").peer;
    eventually("it to listen", async || std::net::TcpStream::connect(&peer).ok()).await;

    let (copy, real) = (ClusterFolder::new(dir.path()).unwrap(), cluster.client_of("east-2"));
    let _copies = FOUNDERS.map(|name| {
        let (mut node, log) =
            (hopwire(["node", "--name", name]), File::create(copy.log_path(name)));
        node.arg("--data-dir").arg(copy.data_dir(name)).arg("--threads=2").current_dir(&dir);
        Background(node.stderr(log.unwrap()).spawn().unwrap())
    });
    eventually("the copy to be turned away", async || {
        assert!(!real.is_ready().await, "a real node serves the copy");
        let log = fs::read_to_string(copy.log_path("east-1")).unwrap();
        log.contains("it knows this node at another address").then_some(())
    })
    .await;
    FOUNDERS.into_iter().for_each(|name| cluster.restart(name).unwrap());
    pay_and_audit(&ledger, &real).await;
}

#[tokio::test]
async fn nodes_that_joined_move_with_the_rest_when_every_file_is_edited() {
    let (cluster, ledger) = start().await;
    let (machines, processes) = outlive_two_founders(&cluster).await;
    drop(processes);
    cluster.kill_all();
    for folder in machines.iter().map(|it| &*it.folder).chain([cluster.folder().path()]) {
        edit_nodes(folder, |node| {
            node.address.peer = format!("127.0.0.9:{}", node.address.peer_socket().unwrap().1);
        });
    }
    cluster.restart("east-1").unwrap();
    let start = |machine: &NewMachine| Background::start(&mut machine.command("node"));
    let (_processes, client) =
        (Vec::from_iter(machines.iter().map(start)), cluster.client_of("east-1"));
    await_ready(&client).await;
    eventually("the directory to log the addresses", async || {
        let nodes = client.cluster().await.ok()?.nodes;
        nodes.iter().all(|it| it.up && it.peer.starts_with("127.0.0.9:")).then_some(())
    })
    .await;
    for machine in &machines {
        pay_and_audit(&ledger, &machine.ready(&cluster).await).await;
    }
}
