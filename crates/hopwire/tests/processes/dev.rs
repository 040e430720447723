//! `hopwire dev`, as the scripts that depend on `dev.json` use it.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use hopwire_local::{DevManifest, DevNode};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::json;

use crate::harness::{Background, PATIENCE, committed, eventually, field, hopwire, run, turn};

async fn start_dev(dir: &Path, flags: &[&str]) -> (Background, DevManifest) {
    let path = dir.join("dev.json");
    let earlier = DevManifest::load(&path).ok();
    let mut dev = Background::start(hopwire(["dev", "--dir"]).arg(dir).args(flags));
    let manifest = eventually("dev.json", async || {
        assert_eq!(dev.0.try_wait().unwrap(), None, "dev has stopped");
        DevManifest::load(&path).ok().filter(|manifest| Some(manifest) != earlier.as_ref())
    })
    .await;
    (dev, manifest)
}

fn pid(node: &DevNode) -> Pid {
    Pid::from_raw(node.pid.cast_signed()).unwrap()
}

fn socket(node: &DevNode) -> &str {
    node.url.trim_start_matches("http://")
}

#[tokio::test]
async fn dev_leaves_a_dead_node_dead_and_its_command_brings_it_back() {
    let _turn = turn().await;
    let dir = tempfile::tempdir().unwrap();
    let (mut dev, manifest) =
        start_dev(dir.path(), &["--controllers", "2", "--placement", "homed"]).await;
    let seats: Vec<_> = manifest.nodes.iter().map(|node| (node.controller, node.region)).collect();
    let [directory, first, second] =
        [[(None, 0), (None, 1), (None, 2)], [(Some(0), 0); 3], [(Some(1), 1); 3]];
    assert_eq!(seats, [directory, first, second].concat());
    run(hopwire(["dev", "--dir"]).arg(dir.path())).expect_code(1).expect_text("already running");

    let victim = manifest.node("c1-b").unwrap();
    kill_process(pid(victim), Signal::KILL).unwrap();
    eventually("the node to be reaped", async || test_kill_process(pid(victim)).err()).await;
    let mut revived =
        Background::start(Command::new(&victim.command[0]).args(&victim.command[1..]));
    let client = manifest.client_of(&victim.name).unwrap();
    eventually("the node to rejoin", async || client.is_ready().await.then_some(())).await;

    kill_process(Pid::from_child(&dev.0), Signal::TERM).unwrap();
    assert!(dev.0.wait().unwrap().success());
    assert!(manifest.nodes.iter().all(|node| test_kill_process(pid(node)).is_err()));
    assert_eq!(revived.0.try_wait().unwrap(), None, "dev stops only its own");
    kill_process(Pid::from_child(&revived.0), Signal::TERM).unwrap();
    assert!(revived.0.wait().unwrap().success());
}

#[tokio::test]
async fn nodes_die_with_dev_and_the_cluster_resumes_around_a_taken_port() {
    let _turn = turn().await;
    let dir = tempfile::tempdir().unwrap();
    let (dev, before) = start_dev(dir.path(), &["--controllers", "1"]).await;
    let client = before.client().unwrap().with_patience(PATIENCE);
    committed(client.send("account:a", "open", &json!({"balance": 42})).await);

    kill_process(pid(&before.nodes[4]), Signal::STOP).unwrap();
    drop(dev);
    for node in &before.nodes {
        eventually("a node to die with dev", async || TcpListener::bind(socket(node)).ok()).await;
    }
    let another_shape = run(hopwire(["dev", "--controllers", "2", "--dir"]).arg(dir.path()));
    another_shape.expect_code(1).expect_text("founded with 1 controllers");

    let _squatter = TcpListener::bind(socket(&before.nodes[0])).unwrap();
    let (_dev, after) = start_dev(dir.path(), &[]).await;
    assert_eq!(after.token, before.token);
    assert_ne!(after.nodes[0].url, before.nodes[0].url);
    // Not all of them: a cluster that another test starts just then may take a pair.
    assert!(after.nodes.iter().zip(&before.nodes).any(|(after, before)| after.url == before.url));
    assert_eq!(field(&after.client().unwrap(), "account:a", "balance", None).await, 42);
}
