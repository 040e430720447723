//! `hopwire dev`, as the scripts that depend on `dev.json` use it.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use hopwire_local::{DevManifest, DevNode};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::{Value, json};

use crate::harness::{Background, PATIENCE, committed, eventually, field, hopwire, run, turn};

async fn start_dev(dir: &Path, flags: &[&str]) -> (Background, DevManifest) {
    let path = dir.join("dev.json");
    let earlier = DevManifest::load(&path).ok();
    // It keeps the test's stderr, where it says why it has stopped.
    let dev = hopwire(["dev", "--dir"]).arg(dir).args(flags).stdout(Stdio::null()).spawn();
    let mut dev = Background(dev.unwrap());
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
    let placement = manifest.client().unwrap().placement().await.unwrap();
    let regions = [&placement.directory].into_iter().chain(&placement.controllers).map(|group| {
        Vec::from_iter(group.replicas.iter().map(|name| &manifest.node(name).unwrap().region))
    });
    let directory = ["east", "east", "west", "north", "north"];
    assert_eq!(Vec::from_iter(regions), [&directory[..], &["east"; 3], &["west"; 3]]);
    run(hopwire(["dev", "--dir"]).arg(dir.path())).expect_code(1).expect_text("already running");

    let victim = manifest.node("west-2").unwrap();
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
async fn dev_apart_gives_each_replica_a_node_named_for_it_and_resumes_so() {
    let _turn = turn().await;
    let dir = tempfile::tempdir().unwrap();
    for flags in [&["--apart", "--controllers", "1"][..], &[]] {
        let (mut dev, manifest) = start_dev(dir.path(), flags).await;
        let client = manifest.client().unwrap().with_patience(PATIENCE);
        let mut placement = client.placement().await.unwrap();
        placement.directory.replicas.sort();
        assert_eq!(placement.directory.replicas, ["dir-a", "dir-b", "dir-c", "dir-d", "dir-e"]);
        assert_eq!(placement.controllers[0].replicas, ["c0-a", "c0-b", "c0-c"]);
        assert!(!client.switches().await.unwrap()["balancer"]);
        let text = std::fs::read(dir.path().join("dev.json")).unwrap();
        let nodes = serde_json::from_slice::<Value>(&text).unwrap()["nodes"].take();
        let describe =
            |node: &Value| json!([node["name"], node.get("controller").unwrap(), node["region"]]);
        assert_eq!(
            [1, 5].map(|it| describe(&nodes[it])),
            [json!(["dir-b", null, 1]), json!(["c0-c", 0, 2])]
        );
        kill_process(Pid::from_child(&dev.0), Signal::TERM).unwrap();
        assert!(dev.0.wait().unwrap().success());
    }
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
    another_shape.expect_code(1).expect_text("--controllers 1");

    let _squatter = TcpListener::bind(socket(&before.nodes[0])).unwrap();
    let (_dev, after) = start_dev(dir.path(), &[]).await;
    assert_eq!(after.token, before.token);
    assert_ne!(after.nodes[0].url, before.nodes[0].url);
    // Not all of them: a cluster that another test starts just then may take a pair.
    assert!(after.nodes.iter().zip(&before.nodes).any(|(after, before)| after.url == before.url));
    assert_eq!(field(&after.client().unwrap(), "account:a", "balance", None).await, 42);
}

#[tokio::test]
async fn dev_add_grows_a_running_cluster_which_resumes_as_grown_on_other_ports_and_with_tls() {
    let _turn = turn().await;
    let dir = tempfile::tempdir().unwrap();
    let add = |region| run(hopwire(["dev", "add", "--region", region, "--dir"]).arg(dir.path()));
    add("east").expect_code(1).expect_text("no cluster is running");
    let (dev, _) = start_dev(dir.path(), &["--nodes", "3", "--controllers", "1"]).await;
    add("../up").expect_code(1).expect_text("is no name");
    add("east").expect_code(0).expect_text("east-2");
    add("south").expect_code(0).expect_text("south-1");
    let grown = DevManifest::load(&dir.path().join("dev.json")).unwrap();
    let client = grown.client_of("south-1").unwrap().with_patience(PATIENCE);
    committed(client.send("account:a", "open", &json!({"balance": 42})).await);

    drop(dev);
    let added = grown.node("east-2").unwrap();
    let _squatter = eventually("its port", async || TcpListener::bind(socket(added)).ok()).await;
    for node in grown.nodes.iter().filter(|node| node.name != added.name) {
        eventually("a node to die with dev", async || TcpListener::bind(socket(node)).ok()).await;
    }
    let (_dev, resumed) = start_dev(dir.path(), &["--tls"]).await;
    let client = resumed.client_of("east-2").unwrap().with_patience(PATIENCE);
    assert_eq!(field(&client, "account:a", "balance", None).await, 42);
    // Another node took the new addresses, and this one hears of them with its next poll.
    eventually("it to list them", async || {
        let listed = client.cluster().await.unwrap().nodes.into_iter().map(|node| node.url);
        listed.eq(resumed.nodes.iter().map(|node| node.url.clone())).then_some(())
    })
    .await;
    assert_eq!(resumed.nodes.len(), 5);
}
