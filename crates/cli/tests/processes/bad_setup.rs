//! An operator's mistakes are named, and do no harm to what is running.

use std::fs;
use std::net::TcpListener;

use hopwire_local::PortPair;

use crate::harness::{Ran, TestCluster, eventually, field, hopwire, run};

const NODE: &str = "east-2";

fn run_node(cluster: &TestCluster, edit: impl FnOnce(&mut Vec<String>)) -> Ran {
    let mut command = cluster.manifest().node(NODE).unwrap().command.clone();
    edit(&mut command);
    run(&mut hopwire(&command[1..]))
}

fn set_flag(command: &mut [String], flag: &str, value: &str) {
    let index = command.iter().position(|word| word == flag).unwrap();
    command[index + 1] = value.to_owned();
}

#[test]
fn a_bad_configuration_is_explained() {
    let dir = tempfile::tempdir().unwrap();
    let node = |name| {
        run(hopwire(["node", "--name", name, "--data-dir", "disk"]).current_dir(&dir))
            .expect_code(1)
    };
    node("east-1").expect_text("hopwire init");
    run(hopwire(["init", "--dir", "."]).current_dir(&dir)).expect_code(0);
    node("east-9").expect_text("no node named");

    let path = dir.path().join("cluster.toml");
    let sound = fs::read_to_string(&path).unwrap();
    for (from, to, complaint) in [
        ("controllers = 3", "controllers = 0", "1 to 4096 controllers"),
        ("id = 1", "id = 2", "west-1 is out of order"),
        ("north-1", "west-1", "two nodes are named west-1"),
        ("controllers = 3", "controlers = 3", "controlers"),
        ("controllers = 3", "controllers = ", "line"),
        (":7402", ":7400", "used twice"),
    ] {
        fs::write(&path, sound.replace(from, to)).unwrap();
        node("east-1").expect_text(complaint);
    }
    let line = 1 + sound.lines().position(|line| line.contains("north-1")).unwrap();
    fs::write(&path, sound.replace("north-1", "North 1")).unwrap();
    node("east-1").expect_text("cluster.toml").expect_text(&format!("line {line}: \"North 1\""));
    assert!(!dir.path().join("disk").exists());
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    let cluster = TestCluster::start().await;
    cluster.kill(NODE).unwrap();
    let address = cluster.address_of(NODE);
    for (host, port) in [address.http_socket().unwrap(), address.peer_socket().unwrap()] {
        let _squatter = TcpListener::bind((host, port)).unwrap();
        run_node(&cluster, |_| {}).expect_code(1).expect_text(&port.to_string());
    }
    cluster.restart(NODE).unwrap();
    cluster.wait_ready().await.unwrap();
}

#[tokio::test]
async fn a_second_node_on_a_data_directory_is_turned_away() {
    let cluster = TestCluster::start().await;
    let account = cluster.open_account(0, "kept", 7).await;
    let mut config = cluster.folder().config().unwrap().unwrap();
    let spare_ports = PortPair::reserve_any().unwrap();
    *config.address_mut(config.node_named(NODE).unwrap()) = spare_ports.address();
    let path = cluster.folder().path().join("other.toml");
    config.save(&path).unwrap();

    let second =
        run_node(&cluster, |command| set_flag(command, "--config", path.to_str().unwrap()));
    second.expect_code(1).expect_text("in use").expect_text(NODE);

    let first = cluster.client_of(NODE);
    assert_eq!(first.get(&account, None).await.unwrap().unwrap().fields["balance"], 7);
}

#[tokio::test]
async fn a_node_will_not_run_on_the_disk_of_another() {
    let cluster = TestCluster::start().await;
    cluster.kill(NODE).unwrap();
    cluster.kill("east-1").unwrap();
    let wrong = cluster.folder().data_dir("east-1");
    run_node(&cluster, |command| set_flag(command, "--data-dir", wrong.to_str().unwrap()))
        .expect_code(1)
        .expect_text("east-1");
    cluster.restart("east-1").unwrap();
    cluster.wait_ready().await.unwrap();
}

#[tokio::test]
async fn a_node_whose_configuration_would_place_replicas_otherwise_is_turned_away() {
    let cluster = TestCluster::start().await;
    let account = cluster.open_account(0, "kept", 7).await;
    cluster.kill(NODE).unwrap();
    let sound = fs::read_to_string(cluster.folder().config_path()).unwrap();
    let edited = cluster.folder().path().join("edited.toml");
    let use_edited = |command: &mut Vec<_>| set_flag(command, "--config", edited.to_str().unwrap());
    for (from, to) in [(r#""north""#, r#""west""#), ("controllers = 3", "controllers = 4")] {
        fs::write(&edited, sound.replacen(from, to, 1)).unwrap();
        run_node(&cluster, use_edited).expect_code(1).expect_text("founded");
    }

    // An empty disk knows no better, so the other nodes must refuse it.
    let empty = cluster.folder().path().join("empty");
    let on_empty_disk = |command: &mut Vec<_>| {
        use_edited(command);
        set_flag(command, "--data-dir", empty.to_str().unwrap());
    };
    cluster.restart_with(NODE, on_empty_disk).unwrap();
    eventually("a peer to say why", async || {
        cluster.log_of("west-2").contains("give both the same configuration").then_some(())
    })
    .await;
    assert!(!cluster.client_of(NODE).is_ready().await);
    assert_eq!(cluster.field(&account, "balance").await, 7);

    cluster.restart(NODE).unwrap();
    cluster.wait_ready().await.unwrap();
    assert_eq!(field(&cluster.client_of(NODE), &account, "balance", None).await, 7);
}
