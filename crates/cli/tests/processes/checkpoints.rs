//! Recovery once the log no longer reaches back to the start.

use std::path::Path;

use hopwire_client::Client;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::damage;
use crate::harness::{TestCluster, apart, committed, copy_dir, eventually};
use crate::ledger::Ledger;

const PAGE_BYTES: usize = 60_000;
/// Some thirty segments, where one or two should do.
const PAGES_MAX: usize = 8_000;
/// The nodes of controller 1, which hold nothing else. It prefers to lead on `B`.
pub const REPLICAS: [&str; 3] = ["east-3", "west-3", "north-3"];
pub const A: &str = REPLICAS[0];
pub const B: &str = REPLICAS[1];
pub const C: &str = REPLICAS[2];

/// The balancer is off, or filling the library would move it away from [`REPLICAS`].
pub async fn start() -> TestCluster {
    let cluster = TestCluster::start_shaped_with_probe(apart(3)).await;
    cluster.client.set_switch("balancer", false).await.unwrap();
    cluster
}

/// Pages on controller 1, so many that each of its replicas has sealed a segment and taken a
/// checkpoint since.
pub struct Library(Vec<(String, String)>);

impl Library {
    pub async fn fill(cluster: &TestCluster) -> Self {
        Self::fill_on(cluster, &REPLICAS).await
    }

    /// For when the other replicas are down.
    pub async fn fill_on(cluster: &TestCluster, running: &[&str]) -> Self {
        let mut library = Self(Vec::new());
        let is_indexed = |name: &&str| {
            let files = std::fs::read_dir(cluster.replica_dir(name, 1)).into_iter().flatten();
            files.flatten().any(|file| file.file_name().to_string_lossy().starts_with("heads-"))
        };
        let home = home(cluster).await;
        while !running.iter().all(is_indexed) {
            library.add_page(&cluster.client_of(running[0]), &home).await;
        }
        library.fill_beyond(cluster, running, progress(cluster, running[0], "applied").await).await;
        library
    }

    async fn fill_beyond(&mut self, cluster: &TestCluster, running: &[&str], index: u64) {
        let home = home(cluster).await;
        for name in running {
            let replica = cluster.client_of(name);
            while progress(cluster, name, "checkpoint").await <= index {
                self.add_page(&replica, &home).await;
            }
        }
    }

    async fn add_page(&mut self, client: &Client, home: &str) {
        assert!(self.0.len() < PAGES_MAX, "a replica has moved, or neither seals nor checkpoints");
        let id = format!("page:{}@{home}", self.0.len());
        let text = Alphanumeric.sample_string(&mut rand::rng(), PAGE_BYTES);
        committed(client.send_with_key(&id, "open", &json!({"text": text}), "key").await);
        self.0.push((id, text));
    }

    pub fn text(&self, page: usize) -> &str {
        &self.0[page].1
    }

    pub async fn check(&self, reader: &Client) {
        for (id, text) in &self.0 {
            let history = reader.history(id, None).await.unwrap();
            assert!(history.len() == 1 && history[0].fields["text"] == *text, "{id} has changed");
            let receipt = reader.receipt(id, "key").await.unwrap().unwrap();
            assert_eq!(receipt.history_id(), Some(history[0].history_id.as_str()));
        }
    }
}

async fn home(cluster: &TestCluster) -> String {
    cluster.id_on(1, "page:shelf@home").await.split_once('@').unwrap().1.into()
}

/// One of the indexes into the log of controller 1's replica there.
async fn progress(cluster: &TestCluster, name: &str, index: &str) -> u64 {
    cluster.replica_status(name, 1).await["consensus"][index].as_u64().unwrap()
}

async fn check_recovery_from_a_peers_checkpoint(spoil: fn(&Path)) {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let library = Library::fill(&cluster).await;
    cluster.kill(B).unwrap();
    spoil(&cluster.folder().data_dir(B));
    cluster.restart(B).unwrap();
    cluster.wait_ready().await.unwrap();

    check_restored(&cluster, &library, &ledger).await;
    traffic.stop().await;
    let victim = cluster.client_of(B);
    library.check(&victim).await;
    ledger.audit(&victim).await;
}

/// That `B` has taken a peer's checkpoint, answers rightly, and can be half of a majority.
async fn check_restored(cluster: &TestCluster, library: &Library, ledger: &Ledger) {
    let victim = cluster.client_of(B);
    library.check(&victim).await;
    eventually("the replica to be restored", async || {
        let status = victim.node_status().await.ok()?;
        (status["ready"] == true && status["counters"]["Restored"].as_u64() > Some(0)).then_some(())
    })
    .await;
    cluster.kill(C).unwrap();
    ledger.wait_for_commits(20).await;
}

#[tokio::test]
async fn an_old_disk_keeps_its_history_and_is_sent_the_rest() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let mut library = Library::fill(&cluster).await;
    let (disk, backup) = (cluster.folder().data_dir(B), tempfile::tempdir().unwrap());
    cluster.kill(B).unwrap();
    copy_dir(&disk, &backup.path().join("disk"));
    cluster.restart(B).unwrap();
    cluster.wait_ready().await.unwrap();

    // The first checkpoint may have been begun already. The second trims all that the backup has.
    let victim = cluster.client_of(B);
    for _ in 0..2 {
        let last = progress(&cluster, B, "applied").await;
        library.fill_beyond(&cluster, &REPLICAS, last).await;
    }
    cluster.kill(B).unwrap();
    std::fs::remove_dir_all(&disk).unwrap();
    copy_dir(&backup.path().join("disk"), &disk);
    cluster.restart(B).unwrap();
    cluster.wait_ready().await.unwrap();

    check_restored(&cluster, &library, &ledger).await;
    traffic.stop().await;
    library.check(&victim).await;
    ledger.audit(&victim).await;
    let log = std::fs::read_to_string(cluster.folder().log_path(B)).unwrap();
    assert!(!log.contains("damage"), "its history was not the beginning of its peers'");
}

#[tokio::test]
async fn an_empty_disk_is_filled_from_a_peers_checkpoint() {
    check_recovery_from_a_peers_checkpoint(damage::erase).await;
}

#[tokio::test]
async fn a_replica_that_has_lost_both_manifests_fetches_a_peers_checkpoint() {
    check_recovery_from_a_peers_checkpoint(|disk| {
        damage::files_named("manifest", disk).iter().for_each(|it| std::fs::write(it, "").unwrap());
    })
    .await;
}

#[tokio::test]
async fn a_cluster_that_is_killed_whole_resumes_from_its_checkpoints() {
    let cluster = start().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let library = Library::fill(&cluster).await;
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    for reader in REPLICAS.map(|name| cluster.client_of(name)) {
        library.check(&reader).await;
        ledger.audit(&reader).await;
    }
}
