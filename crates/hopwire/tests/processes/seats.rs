//! What an operator does about machines that will not come back.

use std::fs;
use std::process::Command;

use hopwire_client::{Client, Method};
use hopwire_local::PortPair;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Background, PATIENCE, TestCluster, committed, eventually, run};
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
    // The second of controller 1 must find the first, which its configuration does not show.
    for name in ["dir-a", "c1-b", "c1-c"] {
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
    cluster.restart("c0-a").unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.kill("c1-a").unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&newcomers[2].2).await;
}

/// The directory cannot log the move until it has heard from that seat. The second time, the seat has moved before.
#[tokio::test]
async fn a_dead_directory_replica_is_replaced_while_a_restarted_one_waits_for_it() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.kill("dir-c").unwrap();
    for (restarted, ports) in ["dir-b", "dir-a"].map(|it| (it, PortPair::reserve_any().unwrap())) {
        cluster.restart(restarted).unwrap();
        let mut command = replace(&cluster, "dir-c", &ports);
        let _ = fs::remove_dir_all(cluster.folder().path().join("new-dir-c/disk"));
        let _process = Background::start(&mut command);
        let client = Client::new([ports.address().url], cluster.manifest().token).unwrap();
        eventually("the newcomer to catch up", async || client.is_ready().await.then_some(()))
            .await;
        committed(ledger.pay(&cluster.client, payer, payee, 10).await);
        ledger.audit(&cluster.client).await;
    }
}

/// Its connection to `dir-a` stays open, and must not swallow what is meant for its successor.
#[tokio::test]
async fn a_paused_directory_replica_is_replaced_while_a_restarted_one_waits_for_it() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.pause("dir-c").unwrap();
    cluster.restart("dir-b").unwrap();
    let ports = PortPair::reserve_any().unwrap();
    let _process = Background::start(&mut replace(&cluster, "dir-c", &ports));
    let client = Client::new([ports.address().url], cluster.manifest().token).unwrap();
    eventually("the newcomer to catch up", async || client.is_ready().await.then_some(())).await;
    cluster.resume("dir-c").unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}

/// A `replace` of `dir-c` that stood still before the directory had answered it, and the later one that has the seat.
struct Rivals {
    late: Background,
    late_ports: PortPair,
    seated: Background,
    seated_client: Client,
    _seated_ports: PortPair,
}

impl Rivals {
    async fn start(cluster: &TestCluster) -> Self {
        ["dir-b", "dir-c"].into_iter().for_each(|name| cluster.kill(name).unwrap());
        let [first, second] = [(); 2].map(|()| PortPair::reserve_any().unwrap());
        let late = Background::start(&mut replace(cluster, "dir-c", &first));
        let [early_client, client] =
            [&first, &second].map(|it| Client::new([it.address().url], cluster.manifest().token));
        let (early_client, client) = (early_client.unwrap(), client.unwrap());
        let greet = async || early_client.request(Method::GET, "/healthz", None, "").await.ok();
        eventually("the first to stand in", greet).await;
        kill_process(Pid::from_child(&late.0), Signal::STOP).unwrap();

        cluster.restart("dir-b").unwrap();
        let machine = cluster.folder().path().join("new-dir-c");
        fs::rename(&machine, machine.with_file_name("given-up")).unwrap();
        let seated = Background::start(&mut replace(cluster, "dir-c", &second));
        eventually("the second to catch up", async || client.is_ready().await.then_some(())).await;
        Self { late, late_ports: first, seated, seated_client: client, _seated_ports: second }
    }

    async fn wake_the_late_one(&mut self, cluster: &TestCluster) {
        kill_process(Pid::from_child(&self.late.0), Signal::CONT).unwrap();
        let exit = eventually("the first to give up", async || {
            let listed = cluster.survey().await.into_iter().find(|it| it.name == "dir-c").unwrap();
            assert_ne!(listed.url, self.late_ports.address().url, "it undid a later move");
            self.late.0.try_wait().unwrap()
        })
        .await;
        assert_eq!(exit.code(), Some(1));
    }
}

#[tokio::test]
async fn a_replace_that_wakes_late_does_not_take_the_seat_from_a_later_one() {
    let cluster = TestCluster::start_small().await;
    Rivals::start(&cluster).await.wake_the_late_one(&cluster).await;
}

#[tokio::test]
async fn nor_does_it_claim_the_seat_if_the_directory_is_down_again() {
    let cluster = TestCluster::start_small().await;
    let mut rivals = Rivals::start(&cluster).await;
    let moved = rivals.seated_client.cluster().await.unwrap().catalog_version;
    for name in cluster.names().into_iter().filter(|name| name != "dir-c") {
        let client = cluster.client_of(&name);
        let knows = async || (client.cluster().await.ok()?.catalog_version >= moved).then_some(());
        eventually("every node to hear of the move", knows).await;
    }
    let seated = Pid::from_child(&rivals.seated.0);
    kill_process(seated, Signal::STOP).unwrap();
    cluster.restart("dir-a").unwrap();
    rivals.wake_the_late_one(&cluster).await;

    kill_process(seated, Signal::CONT).unwrap();
    let first = cluster.client_of("dir-a");
    eventually("dir-a to rejoin", async || first.is_ready().await.then_some(())).await;
    cluster.kill("dir-b").unwrap();
    cluster.open_account(0, "needs-the-second", 0).await;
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
    run(&mut replace(&cluster, "c1-b", &ports)).expect_code(1).expect_text("c1-b is running");
    assert!(cluster.survey().await.iter().all(|node| node.url != ports.address().url));
}

#[tokio::test]
async fn with_a_peer_dead_a_restarted_node_waits_until_the_operator_trusts_its_disk() {
    let cluster = TestCluster::start().await;
    let ledger = Ledger::open(&cluster, 3).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    cluster.kill("c1-a").unwrap();
    cluster.restart("c1-b").unwrap();

    let status = eventually("status to show the wait", async || {
        let status = run(&mut cluster.hopwire(["status"])).expect_code(0);
        status.stdout.contains("c1-b waits to hear from c1-a").then_some(status)
    })
    .await;
    status.expect_text("--trust-disk-and-risk-losing-commits");
    assert!(!cluster.client_of("c1-b").is_ready().await);

    let trust =
        |command: &mut Vec<String>| command.push("--trust-disk-and-risk-losing-commits".into());
    cluster.restart_with("c1-b", trust).unwrap();
    cluster.wait_ready().await.unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}
