//! What an operator does about machines that will not come back.

use std::fs;
use std::process::Command;

use hopwire_client::Client;
use hopwire_local::PortPair;

use crate::harness::{Background, PATIENCE, TestCluster, apart, committed, eventually, run};
use crate::ledger::Ledger;

/// `replace` as typed on a new machine, which has only a copy of the configuration.
pub fn replace(cluster: &TestCluster, name: &str, ports: &PortPair) -> Command {
    let machine = cluster.folder().path().join(format!("new-{name}"));
    fs::create_dir_all(&machine).unwrap();
    fs::copy(cluster.folder().config_path(), machine.join("cluster.toml")).unwrap();
    let address = format!("127.0.0.1:{}", ports.http_port());
    let mut command =
        cluster.hopwire(["replace", "--name", name, "--address", &address, "--data-dir", "disk"]);
    command.current_dir(machine).env_remove("HOPWIRE_URL");
    command
}

#[tokio::test]
async fn one_command_puts_a_new_machine_at_another_address_in_a_dead_nodes_seat() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 6);
    let mut newcomers = Vec::new();
    // The last must find the one before, which its configuration does not show.
    for name in ["east-1", "west-2", "north-2"] {
        ledger.wait_for_commits(20).await;
        let ports = PortPair::reserve_any().unwrap();
        cluster.kill(name).unwrap();
        let process = Background::start(&mut replace(&cluster, name, &ports));
        let client = Client::new([ports.address().url], cluster.manifest().token).unwrap();
        eventually("the newcomer to catch up", async || client.is_ready().await.then_some(()))
            .await;
        let listed = cluster.survey().await.into_iter().find(|node| node.name == name).unwrap();
        assert_eq!(listed.url, ports.address().url);
        newcomers.push((process, ports, client.with_patience(PATIENCE)));
    }
    cluster.restart("west-1").unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.kill("east-2").unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&newcomers[2].2).await;
}

/// The directory cannot log the move until it has heard from that seat. The second time, the seat has moved before.
#[tokio::test]
async fn a_dead_directory_replica_is_replaced_while_a_restarted_one_waits_for_it() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.kill("north-1").unwrap();
    for (restarted, ports) in ["west-1", "east-1"].map(|it| (it, PortPair::reserve_any().unwrap()))
    {
        cluster.restart(restarted).unwrap();
        let mut command = replace(&cluster, "north-1", &ports);
        let _ = fs::remove_dir_all(cluster.folder().path().join("new-north-1/disk"));
        let _process = Background::start(&mut command);
        let client = Client::new([ports.address().url], cluster.manifest().token).unwrap();
        eventually("the newcomer to catch up", async || client.is_ready().await.then_some(()))
            .await;
        committed(ledger.pay(&cluster.client, payer, payee, 10).await);
        ledger.audit(&cluster.client).await;
    }
}

/// Its connection to `east-1` stays open, and must not swallow what is meant for its successor.
#[tokio::test]
async fn a_paused_directory_replica_is_replaced_while_a_restarted_one_waits_for_it() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.pause("north-1").unwrap();
    cluster.restart("west-1").unwrap();
    let ports = PortPair::reserve_any().unwrap();
    let _process = Background::start(&mut replace(&cluster, "north-1", &ports));
    let client = Client::new([ports.address().url], cluster.manifest().token).unwrap();
    eventually("the newcomer to catch up", async || client.is_ready().await.then_some(())).await;
    cluster.resume("north-1").unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}

/// Each begins a new life without stopping, whether or not it leads.
#[tokio::test]
async fn running_nodes_whose_seats_are_moved_to_where_they_are_rejoin() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 6);
    for node in cluster.survey().await {
        cluster.client.relocate(&node.name, &node.peer, &node.url).await.unwrap();
        ledger.wait_for_commits(20).await;
    }
    traffic.stop().await;
    cluster.wait_ready().await.unwrap();
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn a_node_that_is_running_cannot_be_replaced() {
    let cluster = TestCluster::start().await;
    let ports = PortPair::reserve_any().unwrap();
    run(&mut replace(&cluster, "west-1", &ports)).expect_code(1).expect_text("west-1 is running");
    assert!(cluster.survey().await.iter().all(|node| node.url != ports.address().url));
}

#[tokio::test]
async fn with_a_peer_dead_a_restarted_node_waits_until_the_operator_trusts_its_disk() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    cluster.kill("east-1").unwrap();
    cluster.restart("west-1").unwrap();

    let status = eventually("status to show the wait", async || {
        let status = run(&mut cluster.hopwire(["status"])).expect_code(0);
        status.stdout.contains("west-1 waits to hear from east-1").then_some(status)
    })
    .await;
    status.expect_text("--trust-disk-and-risk-losing-commits");
    assert!(!cluster.client_of("west-1").is_ready().await);

    let trust =
        |command: &mut Vec<String>| command.push("--trust-disk-and-risk-losing-commits".into());
    cluster.restart_with("west-1", trust).unwrap();
    cluster.wait_ready().await.unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}
