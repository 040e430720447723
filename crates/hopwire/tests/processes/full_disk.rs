//! A disk that is nearly full costs new work, and nothing else.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use hopwire_client::{Method, Outcome, fresh_key};
use serde_json::json;

use crate::harness::{TestCluster, committed, eventually, run};
use crate::members::client_for;

const NODE: &str = "c0-b";

/// A real filesystem of 48 MB.
struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Only root can.
    fn mount(path: &Path) -> Option<Self> {
        let mut mount = Command::new("mount");
        let mounted = mount.args(["-t", "tmpfs", "-o", "size=48m", "tmpfs"]).arg(path).output();
        mounted.ok()?.status.success().then(|| Self(path.into()))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        drop(Command::new("umount").arg("--lazy").arg(&self.0).status());
    }
}

async fn restart(cluster: &TestCluster, flags: &[&str]) {
    cluster.kill(NODE).unwrap();
    let flags = flags.iter().map(|flag| flag.to_string());
    cluster.restart_with(NODE, |command| command.extend(flags)).unwrap();
    cluster.wait_ready().await.unwrap();
}

#[tokio::test]
async fn a_nearly_full_disk_refuses_new_work_until_there_is_room() {
    let cluster = TestCluster::start_with_probe().await;
    let (page, elsewhere) =
        (cluster.id_on(0, "page:a@home").await, cluster.id_on(1, "page:b").await);
    let first = json!({"text": "first"});
    committed(cluster.client.send_with_key(&page, "open", &first, "first").await);
    let folder = cluster.folder().data_dir(NODE);
    let (disk, ballast) = (SmallDisk::mount(&folder), folder.join("ballast"));
    if disk.is_some() {
        restart(&cluster, &[]).await;
        fs::write(&ballast, vec![1; 24 << 20]).unwrap();
    } else {
        restart(&cluster, &["--disk-reserve", "1PiB"]).await;
    }

    // By way of the leader, whose own disk has room.
    let (leader, home) = (cluster.client_of("c0-a"), page.split_once('@').unwrap().1);
    let text = json!({"text": "x".repeat(60_000)});
    let write = async || {
        let key = fresh_key();
        leader.send_once(&format!("page:{key}@{home}"), "open", &text, &key).await
    };
    let mut writes = 0..2_000;
    let problem = loop {
        assert!(writes.next().is_some(), "it never refused");
        match write().await {
            Outcome::Aborted(problem) if problem.limit.is_some() => break problem,
            _ => cluster.assert_no_node_stopped(),
        }
    };
    assert_eq!((problem.status, problem.limit.as_deref()), (Some(429), Some("disk_space")));
    assert_eq!(problem.controller, Some(0));

    let full = cluster.client_of(NODE);
    assert!(full.get(&page, None).await.unwrap().is_some());
    committed(full.send_with_key(&page, "open", &first, "first").await);
    committed(full.send(&elsewhere, "open", &first).await);
    run(&mut cluster.hopwire(["status"])).expect_text("DISK FULL").expect_text("full on c0-b");
    let metrics = full.request(Method::GET, "/metrics", None, "").await.unwrap().body;
    assert!(String::from_utf8_lossy(&metrics).contains("hopwire_disk_nearly_full 1"));
    assert!(cluster.log_of(NODE).contains("the disk is nearly full"));

    match disk {
        Some(_) => fs::remove_file(ballast).unwrap(),
        None => restart(&cluster, &[]).await,
    }
    eventually("a commit", async || write().await.is_settled().then_some(())).await;
}

#[tokio::test]
async fn a_member_cannot_fill_a_disk() {
    let cluster = TestCluster::start().await;
    let post = include_bytes!("../../../../programs/post/post.wasm");
    cluster.client.deploy(post.to_vec()).await.unwrap();
    let (own, others) = (cluster.id_on(0, "box:own").await, cluster.id_on(0, "box:other").await);
    let Some(_disk) = SmallDisk::mount(&cluster.folder().data_dir(NODE)) else { return };
    restart(&cluster, &[]).await;
    // By way of the small disk's own node, which then cannot fall behind the writes.
    let issued = cluster.client.issue_tokens("member", &["flood"], None).await.unwrap();
    let flood = cluster.client_of(NODE).with_token(&issued[0].token).unwrap();
    committed(flood.send(&own, "open", &json!({})).await);

    let (ballast, mut writes) = (json!({"ballast": "x".repeat(60_000)}), 0..2_000);
    let problem = loop {
        assert!(writes.next().is_some(), "it never refused");
        match flood.send_once(&own, "look", &ballast, &fresh_key()).await {
            Outcome::Aborted(problem) if problem.limit.is_some() => break problem,
            _ => cluster.assert_no_node_stopped(),
        }
    };
    assert_eq!(problem.limit.as_deref(), Some("disk_space"));
    assert!(!cluster.log_of(NODE).contains("the disk is nearly full"));
    let other = client_for(&cluster, "member", "other").await;
    committed(other.send(&others, "open", &json!({})).await);
}
