//! An operator's mistakes are named, and do no harm to what is running.

use std::fs;
use std::net::TcpListener;

use hopwire_local::PortPair;

use crate::harness::{Ran, TestCluster, hopwire, run};

fn run_node(cluster: &TestCluster, edit: impl FnOnce(&mut Vec<String>)) -> Ran {
    let mut command = cluster.manifest().node("c0-a").unwrap().command.clone();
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
    node("c0-a").expect_text("hopwire init");
    run(hopwire(["init", "--dir", "."]).current_dir(&dir)).expect_code(0);
    node("c9-z").expect_text("no node named");

    let path = dir.path().join("cluster.toml");
    let sound = fs::read_to_string(&path).unwrap();
    for (from, to, complaint) in [
        ("controllers = 3", "controllers = 4", "c3-a has no address"),
        ("controllers = 3", "controlers = 3", "controlers"),
        ("controllers = 3", "controllers = ", "line"),
        (":7402", ":7400", "used twice"),
    ] {
        fs::write(&path, sound.replace(from, to)).unwrap();
        node("c0-a").expect_text(complaint);
    }
    assert!(!dir.path().join("disk").exists());
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    let cluster = TestCluster::start().await;
    cluster.kill("c0-a").unwrap();
    let address = cluster.folder().config().unwrap().unwrap().nodes["c0-a"].clone();
    for (host, port) in [address.http_socket().unwrap(), address.peer_socket().unwrap()] {
        let _squatter = TcpListener::bind((host, port)).unwrap();
        run_node(&cluster, |_| {}).expect_code(1).expect_text(&port.to_string());
    }
    cluster.restart("c0-a").unwrap();
    cluster.wait_ready().await.unwrap();
}

#[tokio::test]
async fn a_second_node_on_a_data_directory_is_turned_away() {
    let cluster = TestCluster::start().await;
    let account = cluster.open_account(0, "kept", 7).await;
    let mut config = cluster.folder().config().unwrap().unwrap();
    let spare_ports = PortPair::reserve_any().unwrap();
    config.nodes.insert("c0-a".into(), spare_ports.address());
    let path = cluster.folder().path().join("other.toml");
    config.save(&path).unwrap();

    let second =
        run_node(&cluster, |command| set_flag(command, "--config", path.to_str().unwrap()));
    second.expect_code(1).expect_text("in use").expect_text("c0-a");

    let first = cluster.client_of("c0-a");
    assert_eq!(first.get(&account, None).await.unwrap().unwrap().fields["balance"], 7);
}

#[tokio::test]
async fn a_node_will_not_run_on_the_disk_of_another() {
    let cluster = TestCluster::start().await;
    cluster.kill("c0-a").unwrap();
    cluster.kill("c1-a").unwrap();
    let wrong = cluster.folder().data_dir("c1-a");
    run_node(&cluster, |command| set_flag(command, "--data-dir", wrong.to_str().unwrap()))
        .expect_code(1)
        .expect_text("c1-a");
    cluster.restart("c1-a").unwrap();
    cluster.wait_ready().await.unwrap();
}
