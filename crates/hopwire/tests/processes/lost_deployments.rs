//! The directory is restored from before a deployment, and the loss is accepted.

use std::fs;

use serde_json::json;

use crate::audits::audit;
use crate::harness::{TestCluster, committed, compile, copy_dir, eventually, run};
use crate::raw::{Raw, Told};

const DIRECTORY: [&str; 3] = ["dir-a", "dir-b", "dir-c"];
const BELL: &str = "@object class Bell { rung: i64; @create open(): void {} }";
const BELL_AND_GONG: &str = "
    @object class Bell { rung: i64; pitch: i64 = 1; @create open(): void { this.pitch = 440; } }
    @object class Gong { size: i64; @create open(): void { this.size = 7; } }";
const LOST: &str = "has lost a deployment";

/// Returns the second version, which has opened a bell and a gong, and the identifier of the latter.
async fn lose_a_deployment(cluster: &TestCluster, keeps_copies: bool) -> (Vec<u8>, String) {
    let (backup, second) = (tempfile::tempdir().unwrap(), compile(BELL_AND_GONG));
    let disk = |name: &str| cluster.folder().data_dir(name);
    cluster.client.deploy(compile(BELL)).await.unwrap();
    DIRECTORY.iter().for_each(|name| cluster.kill(name).unwrap());
    for name in DIRECTORY {
        copy_dir(&disk(name), &backup.path().join(name));
        cluster.restart(name).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    cluster.client.deploy(second.clone()).await.unwrap();
    cluster.commit("bell:a", "open", json!({})).await;
    let opened = open_gong(cluster).await;

    let (directory, others): (Vec<_>, Vec<_>) =
        cluster.names().into_iter().partition(|name| DIRECTORY.contains(&name.as_str()));
    let forgetful = if keeps_copies { Vec::new() } else { others };
    directory.iter().chain(&forgetful).for_each(|name| cluster.kill(name).unwrap());
    for name in &forgetful {
        fs::remove_file(disk(name).join("catalog")).ok();
        cluster.restart(name).unwrap();
    }
    for name in &directory {
        fs::remove_dir_all(disk(name)).unwrap();
        copy_dir(&backup.path().join(name), &disk(name));
        let accept = |command: &mut Vec<String>| command.push("--accept-loss-of-commits".into());
        cluster.restart_with(name, accept).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    (second, opened)
}

async fn open_gong(cluster: &TestCluster) -> String {
    committed(cluster.client.send_with_key("gong:a", "open", &json!({}), "k").await).history_id
}

async fn assert_nothing_is_lost(cluster: &TestCluster, opened: &str) {
    assert_eq!(cluster.field("bell:a", "pitch").await, 440);
    assert_eq!(cluster.field("gong:a", "size").await, 7);
    assert_eq!(open_gong(cluster).await, opened);
    assert_eq!(audit(cluster, &[])["replayed"], 2);
}

/// An answer that it is lost is waited for, and any that claims to know fails.
async fn assert_is_refused(cluster: &TestCluster, line: &str) {
    let refused = async || {
        let mut raw = Raw::connect(cluster, "c0-a");
        let token = cluster.manifest().token;
        raw.write(format!(
            "{line} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
             idempotency-key: k\r\ncontent-length: 0\r\n\r\n"
        ));
        let Told { status, body, .. } = raw.read();
        assert!(status >= 429, "{line}: {body}");
        body.to_string().contains(LOST).then_some(())
    };
    eventually(line, refused).await;
}

#[tokio::test]
async fn the_nodes_give_a_lost_deployment_back() {
    let cluster = TestCluster::start_small().await;
    let (_, opened) = lose_a_deployment(&cluster, true).await;
    assert_nothing_is_lost(&cluster, &opened).await;
}

#[tokio::test]
async fn what_no_node_has_is_said_to_be_lost_until_it_is_deployed_again() {
    let cluster = TestCluster::start_small().await;
    let (second, opened) = lose_a_deployment(&cluster, false).await;
    for is_first_version_in_force in [false, true] {
        if is_first_version_in_force {
            cluster.client.deploy(compile(BELL)).await.unwrap();
        }
        for object in ["bell:a", "gong:a", "bell:a/history"] {
            assert_is_refused(&cluster, &format!("GET /v1/objects/{object}")).await;
        }
        assert_is_refused(&cluster, "GET /v1/kinds/bell/objects").await;
        assert_is_refused(&cluster, "GET /v1/feed").await;
        assert_is_refused(&cluster, "POST /v1/objects/gong:a/open").await;
        let mut audit = cluster.hopwire(["audit", "--patience", "90s"]);
        run(&mut audit).expect_code(1).expect_text("give that very module back");
    }
    cluster.client.deploy(second).await.unwrap();
    assert_nothing_is_lost(&cluster, &opened).await;
}

#[tokio::test]
async fn a_version_that_is_given_back_is_not_put_in_force() {
    let cluster = TestCluster::start_small().await;
    let file = cluster.folder().path().join("lost.wasm");
    let give_back = |module: &[u8]| {
        fs::write(&file, module).unwrap();
        run(cluster.hopwire(["deploy", "--give-back"]).arg(&file))
    };
    give_back(&compile(BELL)).expect_text("nothing to give back");
    let (second, opened) = lose_a_deployment(&cluster, false).await;
    assert_is_refused(&cluster, "GET /v1/feed").await;
    for module in [compile(BELL), second.clone()] {
        give_back(&module).expect_code(0);
        assert_is_refused(&cluster, "POST /v1/objects/bell:b/open").await;
    }
    assert_eq!(audit(&cluster, &[])["replayed"], 2);
    cluster.client.deploy(second).await.unwrap();
    give_back(&compile(BELL)).expect_code(0);
    assert_nothing_is_lost(&cluster, &opened).await;
}

/// See journal/bug-unknown-kinds-after-a-lost-deployment.md.
#[tokio::test]
#[should_panic(expected = "GET /v1/kinds/drum/objects is told of a loss")]
async fn a_kind_that_never_was_is_rejected_once_all_that_was_lost_is_back() {
    let cluster = TestCluster::start_small().await;
    let (second, opened) = lose_a_deployment(&cluster, false).await;
    cluster.client.deploy(second).await.unwrap();
    assert_nothing_is_lost(&cluster, &opened).await;
    let (mut raw, token) = (Raw::connect(&cluster, "c0-a"), cluster.manifest().token);
    for line in ["POST /v1/objects/drum:a/open", "GET /v1/kinds/drum/objects"] {
        raw.write(format!(
            "{line} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
             idempotency-key: new\r\ncontent-length: 0\r\n\r\n"
        ));
        let refused = raw.read().body.to_string();
        assert!(!refused.contains(LOST), "{line} is told of a loss");
    }
}
