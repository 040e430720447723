//! What an operator does about machines that will not come back.

use std::fs;
use std::process::Command;

use hopwire_client::{Client, Method};
use hopwire_local::PortPair;
use hopwire_machine::joining::Newcomer;
use serde_json::Value;

use crate::harness::{
    Background, PATIENCE, TestCluster, apart, committed, eventually, packed, run,
};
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

pub fn restart_without(cluster: &TestCluster, name: &str, gone: &str) {
    let say_so = |command: &mut Vec<String>| command.extend(["--gone", gone].map(Into::into));
    cluster.restart_with(name, say_so).unwrap();
}

/// Runs it again whenever it is refused, as it is for as long as the directory is stopped.
async fn replace_until_ready(cluster: &TestCluster, name: &str, ports: &PortPair) -> Background {
    let client = Client::pinned_to([ports.address().url], cluster.manifest().token).unwrap();
    let mut process = Background::start(&mut replace(cluster, name, ports));
    eventually("the newcomer to catch up", async || {
        if process.0.try_wait().unwrap().is_some() {
            process = Background::start(&mut replace(cluster, name, ports));
        }
        client.is_ready().await.then_some(())
    })
    .await;
    process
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
        let client = Client::pinned_to([ports.address().url], cluster.manifest().token).unwrap();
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

/// The second time, the node that is replaced is itself a replacement.
#[tokio::test]
async fn a_dead_directory_replica_is_replaced_while_a_restarted_one_waits_for_it() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.kill("north-1").unwrap();
    for (restarted, ports) in ["west-1", "east-1"].map(|it| (it, PortPair::reserve_any().unwrap()))
    {
        restart_without(&cluster, restarted, "north-1");
        let _ = fs::remove_dir_all(cluster.folder().path().join("new-north-1/disk"));
        let _process = replace_until_ready(&cluster, "north-1", &ports).await;
        committed(ledger.pay(&cluster.client, payer, payee, 10).await);
        ledger.audit(&cluster.client).await;
    }
}

/// Its connection to `east-1` stays open, and it wakes beside its successor.
#[tokio::test]
async fn a_paused_directory_replica_is_replaced_while_a_restarted_one_waits_for_it() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.pause("north-1").unwrap();
    restart_without(&cluster, "west-1", "north-1");
    let ports = PortPair::reserve_any().unwrap();
    let _process = replace_until_ready(&cluster, "north-1", &ports).await;
    cluster.resume("north-1").unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn a_replace_that_wakes_late_does_not_take_the_seat_from_a_later_one() {
    let cluster = TestCluster::start().await;
    cluster.kill("west-2").unwrap();
    let (late, ports) =
        (cluster.client.as_of_now().await.unwrap(), PortPair::reserve_any().unwrap());
    let _process = replace_until_ready(&cluster, "west-2", &ports).await;
    let key = hopwire_machine::tls::PrivateKey::generate().unwrap().public();
    let address = PortPair::reserve_any().unwrap().address();
    let machine = Newcomer { protocol: hopwire_machine::PROTOCOL, address, key };
    let held_up = late.command::<Value>(Method::PUT, "/v1/members/west-2/machine", &machine).await;
    assert!(held_up.unwrap_err().to_string().contains("overtaken"));
    let listed = cluster.survey().await.into_iter().find(|node| node.name == "west-2").unwrap();
    assert!(listed.up && listed.url == ports.address().url);
}

#[tokio::test]
async fn replace_revokes_nothing_if_it_is_given_the_old_disk() {
    let cluster = TestCluster::start().await;
    cluster.kill("west-2").unwrap();
    let mut command = replace(&cluster, "west-2", &PortPair::reserve_any().unwrap());
    let disk = cluster.folder().path().join("new-west-2/disk");
    std::os::unix::fs::symlink(cluster.folder().data_dir("west-2"), disk).unwrap();
    run(&mut command).expect_code(1).expect_text("holds a node's data");
    cluster.restart("west-2").unwrap();
    cluster.wait_ready().await.unwrap();
}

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
async fn with_a_peer_dead_a_restarted_node_waits_until_the_operator_writes_that_peer_off() {
    let cluster = TestCluster::start_shaped(packed(3)).await;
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
    status.expect_text("--gone east-1");
    assert!(!cluster.client_of("west-1").is_ready().await);

    restart_without(&cluster, "west-1", "east-1");
    cluster.wait_ready().await.unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}

/// As if it had been put in a supervisor's command, and the healthy machine were slow to boot.
#[tokio::test]
async fn a_gone_that_is_left_over_from_an_earlier_start_revokes_nobody() {
    let cluster = TestCluster::start_shaped(packed(3)).await;
    restart_without(&cluster, "west-1", "east-1");
    cluster.wait_ready().await.unwrap();

    cluster.kill("east-1").unwrap();
    restart_without(&cluster, "west-1", "east-1");
    // Nothing is to happen, for far longer than the node listens before it acts on the word.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    run(&mut cluster.hopwire(["status"])).expect_text("west-1 waits to hear from east-1");
    assert!(cluster.log_of("west-1").contains("ignoring --gone east-1"));
    cluster.restart("east-1").unwrap();
    cluster.wait_ready().await.unwrap();
}
