//! Recovery once the log no longer reaches back to the start.

use std::path::Path;

use hopwire_client::Client;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::damage;
use crate::harness::{TestCluster, committed, copy_dir, eventually, replicas};
use crate::ledger::Ledger;

const PAGE_BYTES: usize = 60_000;

/// Pages on controller 1, so many that each of its replicas has taken a checkpoint.
pub struct Library(Vec<(String, String)>);

impl Library {
    pub async fn fill(cluster: &TestCluster) -> Self {
        Self::fill_on(cluster, &replicas(1)).await
    }

    /// For when the other replicas are down.
    pub async fn fill_on(cluster: &TestCluster, running: &[String]) -> Self {
        let mut library = Self(Vec::new());
        library.fill_beyond(cluster, running, 1).await;
        library
    }

    async fn fill_beyond(&mut self, cluster: &TestCluster, running: &[String], index: u64) {
        let shelf = cluster.id_on(1, "page:shelf@home").await;
        let (_, home) = shelf.split_once('@').unwrap();
        let Self(pages) = self;
        for name in running {
            let replica = cluster.client_of(name);
            while checkpoint(&replica).await <= index {
                let id = format!("page:{}@{home}", pages.len());
                let text = Alphanumeric.sample_string(&mut rand::rng(), PAGE_BYTES);
                committed(replica.send_with_key(&id, "open", &json!({"text": text}), "key").await);
                pages.push((id, text));
            }
        }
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

async fn checkpoint(replica: &Client) -> u64 {
    replica.node_status().await.unwrap()["consensus"]["checkpoint"].as_u64().unwrap()
}

async fn check_recovery_from_a_peers_checkpoint(spoil: fn(&Path)) {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let library = Library::fill(&cluster).await;
    cluster.kill("c1-b").unwrap();
    spoil(&cluster.folder().data_dir("c1-b"));
    cluster.restart("c1-b").unwrap();
    cluster.wait_ready().await.unwrap();

    check_restored(&cluster, &library, &ledger).await;
    traffic.stop().await;
    let victim = cluster.client_of("c1-b");
    library.check(&victim).await;
    ledger.audit(&victim).await;
}

/// That `c1-b` has taken a peer's checkpoint, answers rightly, and can be half of a majority.
async fn check_restored(cluster: &TestCluster, library: &Library, ledger: &Ledger) {
    let victim = cluster.client_of("c1-b");
    library.check(&victim).await;
    eventually("the replica to be restored", async || {
        let status = victim.node_status().await.ok()?;
        (status["ready"] == true && status["counters"]["Restored"].as_u64() > Some(0)).then_some(())
    })
    .await;
    cluster.kill("c1-c").unwrap();
    ledger.wait_for_commits(20).await;
}

#[tokio::test]
async fn an_old_disk_keeps_its_history_and_is_sent_the_rest() {
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let mut library = Library::fill(&cluster).await;
    let (disk, backup) = (cluster.folder().data_dir("c1-b"), tempfile::tempdir().unwrap());
    cluster.kill("c1-b").unwrap();
    copy_dir(&disk, &backup.path().join("disk"));
    cluster.restart("c1-b").unwrap();
    cluster.wait_ready().await.unwrap();

    // The first checkpoint may have been begun already. The second trims all that the backup has.
    let victim = cluster.client_of("c1-b");
    for _ in 0..2 {
        let last = victim.node_status().await.unwrap()["consensus"]["applied"].as_u64().unwrap();
        library.fill_beyond(&cluster, &replicas(1), last).await;
    }
    cluster.kill("c1-b").unwrap();
    std::fs::remove_dir_all(&disk).unwrap();
    copy_dir(&backup.path().join("disk"), &disk);
    cluster.restart("c1-b").unwrap();
    cluster.wait_ready().await.unwrap();

    check_restored(&cluster, &library, &ledger).await;
    traffic.stop().await;
    library.check(&victim).await;
    ledger.audit(&victim).await;
    let log = std::fs::read_to_string(cluster.folder().log_path("c1-b")).unwrap();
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
    let cluster = TestCluster::start_with_probe().await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 2);
    let library = Library::fill(&cluster).await;
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.wait_ready().await.unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    for reader in replicas(1).map(|name| cluster.client_of(&name)) {
        library.check(&reader).await;
        ledger.audit(&reader).await;
    }
}
