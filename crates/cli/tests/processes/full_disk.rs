//! Disks that are full cost new work, and nothing else.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use hopwire_client::{Method, Outcome, fresh_key};
use serde_json::json;

use crate::harness::{TestCluster, apart, committed, eventually, run};
use crate::members::client_for;

const NODE: &str = "west-2";
const FOLLOWERS: [&str; 2] = [NODE, "north-2"];

async fn restart(cluster: &TestCluster, node: &str, flags: &[&str]) {
    cluster.kill(node).unwrap();
    let is_full = !flags.is_empty();
    let flags = flags.iter().map(|flag| flag.to_string());
    cluster.restart_with(node, |command| command.extend(flags)).unwrap();
    // One that is nearly full may be sent nothing, and so never be ready.
    if is_full {
        return;
    }
    cluster.wait_ready().await.unwrap();
}

/// Takes all that is free.
fn fill(folder: &Path) {
    let mut ballast =
        File::options().create(true).append(true).open(folder.join("ballast")).unwrap();
    while ballast.write_all(&[1; 4096]).is_ok() {}
}

#[tokio::test]
async fn two_nearly_full_disks_refuse_new_work_until_there_is_room() {
    let cluster = TestCluster::start_with_probe().await;
    let (page, elsewhere) =
        (cluster.id_on(0, "page:a@home").await, cluster.id_on(1, "page:b").await);
    let first = json!({"text": "first"});
    committed(cluster.client.send_with_key(&page, "open", &first, "first").await);
    let mut disks = Vec::new();
    for node in FOLLOWERS {
        disks.extend(cluster.stop_for_a_small_disk(node));
        restart(&cluster, node, if disks.is_empty() { &["--disk-reserve", "1PiB"] } else { &[] })
            .await;
    }
    disks.iter().for_each(|disk| fs::write(disk.join("ballast"), vec![1; 24 << 20]).unwrap());

    // By way of the leader, whose own disk has room.
    let (leader, home) = (cluster.client_of("east-2"), page.split_once('@').unwrap().1);
    let text = json!({"text": "x".repeat(60_000)});
    let write = async || {
        let key = fresh_key();
        leader.send_once(&format!("page:{key}@{home}"), "open", &text, &key).await
    };
    let are_both_full =
        || FOLLOWERS.iter().all(|node| cluster.log_of(node).contains("is nearly full"));
    let mut writes = 0..2_000;
    let problem = loop {
        assert!(writes.next().is_some(), "it never refused");
        match write().await {
            Outcome::Aborted(problem) if problem.limit.is_some() && are_both_full() => {
                break problem;
            }
            // One is full, and the other has fallen behind for a moment.
            Outcome::Aborted(problem) if problem.limit.is_some() => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            _ => cluster.assert_no_node_stopped(),
        }
    };
    assert_eq!((problem.status, problem.limit.as_deref()), (Some(429), Some("disk_space")));
    assert_eq!(problem.controller, Some(0));

    let full = cluster.client_of(NODE);
    assert!(full.get(&page, None).await.unwrap().is_some());
    committed(full.send_with_key(&page, "open", &first, "first").await);
    committed(full.send(&elsewhere, "open", &first).await);
    run(&mut cluster.hopwire(["status"]))
        .expect_text("DISK FULL")
        .expect_text("full on west-2, north-2");
    let metrics = full.request(Method::GET, "/metrics", None, "").await.unwrap().body;
    assert!(String::from_utf8_lossy(&metrics).contains("hopwire_disk_nearly_full 1"));
    assert!(cluster.log_of(NODE).contains("the disk is nearly full"));

    // Room on one of the two is enough.
    match disks.first() {
        Some(disk) => fs::remove_file(disk.join("ballast")).unwrap(),
        None => {
            cluster.kill(NODE).unwrap();
            cluster.restart(NODE).unwrap();
        }
    }
    eventually("a commit", async || write().await.is_settled().then_some(())).await;
    eventually("status to blame only the node", async || {
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        let is_degraded =
            |line: &str| line.starts_with("controller 0") && line.contains("degraded");
        (status.contains("full on ") && status.lines().any(is_degraded)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn disks_that_something_else_has_filled_end_no_node_and_lose_nothing() {
    serve_on_filled_disks(&[], "using the room that was kept").await;
}

#[tokio::test]
async fn nor_do_they_without_a_cushion_when_writes_must_wait() {
    serve_on_filled_disks(&["--disk-reserve", "0"], "waiting for room").await;
}

/// The cushion is a quarter of the reserve, and so one page.
#[tokio::test]
async fn nor_do_they_once_the_cushion_has_run_out() {
    serve_on_filled_disks(&["--disk-reserve", "16KiB"], "waiting for room").await;
}

async fn serve_on_filled_disks(flags: &[&str], warning: &str) {
    let cluster = TestCluster::start_shaped_with_probe(apart(3)).await;
    let (nodes, mut disks) = (cluster.replicas(0), Vec::new());
    for node in &nodes {
        let Some(disk) = cluster.stop_for_a_small_disk(node) else { return };
        disks.push(disk);
        restart(&cluster, node, flags).await;
        cluster.wait_ready().await.unwrap();
    }
    let (page, later) = (cluster.id_on(0, "page:a").await, cluster.id_on(0, "page:b").await);
    let text = json!({"text": "x".repeat(60_000)});
    let receipt = committed(cluster.client.send_with_key(&page, "open", &text, "first").await);
    // The checkpoint that is now due finds no room.
    for node in &nodes {
        eventually("a write to find no room", async || {
            cluster.assert_no_node_stopped();
            disks.iter().for_each(|disk| fill(disk));
            drop(cluster.client.get(&page, None).await);
            cluster.log_of(node).contains(warning).then_some(())
        })
        .await;
    }
    let serves = async || {
        for client in nodes.iter().map(|node| cluster.client_of(node)) {
            eventually("a read", async || client.get(&page, None).await.ok()?).await;
            let again = committed(client.send_with_key(&page, "open", &text, "first").await);
            assert_eq!(again.history_id, receipt.history_id);
        }
    };
    serves().await;
    for node in &nodes {
        restart(&cluster, node, flags).await;
        cluster.wait_ready().await.unwrap();
    }
    serves().await;

    disks.iter().for_each(|disk| fs::remove_file(disk.join("ballast")).unwrap());
    let write = async || cluster.client.send_once(&later, "open", &text, "later").await;
    eventually("a commit", async || write().await.is_settled().then_some(())).await;
    serves().await;
    cluster.assert_no_node_stopped();
}

#[tokio::test]
async fn a_disk_that_is_empty_and_full_is_waited_for_and_then_catches_up() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let account = cluster.open_account(0, "saved", 7).await;
    let Some(disk) = cluster.stop_for_a_small_disk(NODE) else { return };
    fill(&disk);
    cluster.restart(NODE).unwrap();
    eventually("a third start", async || {
        cluster.assert_no_node_stopped();
        (cluster.log_of(NODE).matches("cannot start without room").count() > 2).then_some(())
    })
    .await;

    fs::remove_file(disk.join("ballast")).unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.kill("east-2").unwrap();
    assert_eq!(cluster.field(&account, "balance").await, 7);
}

#[tokio::test]
async fn a_member_cannot_fill_a_disk_that_is_needed() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let post = include_bytes!("../../../../programs/post/post.wasm");
    cluster.client.deploy(post.to_vec()).await.unwrap();
    let (own, others) = (cluster.id_on(0, "box:own").await, cluster.id_on(0, "box:other").await);
    // The group could do without one.
    let small = ["east-2", NODE];
    for node in small {
        if cluster.stop_for_a_small_disk(node).is_none() {
            return;
        }
        restart(&cluster, node, &[]).await;
    }
    // By way of a small disk's own node, which then cannot fall behind the writes.
    let issued = cluster.client.issue_tokens("member", &["flood"], None).await.unwrap();
    let flood = cluster.client_of(NODE).with_token(&issued[0].token).unwrap();
    committed(flood.send(&own, "open", &json!({})).await);

    let mut writes = 0..2_000;
    let problem = loop {
        assert!(writes.next().is_some(), "it never refused");
        // What is compressed to nothing fills no disk, and counts against nobody.
        let ballast = json!({"ballast": String::from_iter((0..1_875).map(|_| fresh_key()))});
        match flood.send_once(&own, "look", &ballast, &fresh_key()).await {
            Outcome::Aborted(problem) if problem.limit.is_some() => break problem,
            _ => cluster.assert_no_node_stopped(),
        }
    };
    assert_eq!(problem.limit.as_deref(), Some("disk_space"));
    assert!(small.iter().all(|node| !cluster.log_of(node).contains("the disk is nearly full")));
    let other = client_for(&cluster, "member", "other").await;
    committed(other.send(&others, "open", &json!({})).await);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_that_cannot_make_its_data_directory_waits_for_room() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let full = cluster.folder().path().join("full");
    cluster.kill(NODE).unwrap();
    fs::remove_dir_all(cluster.folder().data_dir(NODE)).unwrap();
    fs::write(&full, "").unwrap();
    cluster.restart_preloading(NODE, "no_folders", format!("NO_FOLDERS={}", full.display()));
    eventually("it to wait", async || {
        cluster.assert_no_node_stopped();
        cluster.log_of(NODE).contains("cannot start without room").then_some(())
    })
    .await;
    fs::remove_file(full).unwrap();
    cluster.wait_ready().await.unwrap();
}
