//! Tells every node how far a follower has come. A node that does not answer delays nothing.

use std::time::Duration;

use futures_util::future::join_all;
use hopwire_backup::Report;
use hopwire_client::{Client, Error, Method};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// It also reports each new cut at once.
const EVERY: Duration = Duration::from_millis(500);
const SHOWING_PATIENCE: Duration = Duration::from_secs(5);

pub struct Reporter {
    given: Client,
    nodes: Vec<String>,
    latest: watch::Sender<Option<Report>>,
    tasks: JoinSet<()>,
}

impl Reporter {
    pub fn new(given: Client) -> Self {
        Self { given, nodes: Vec::new(), latest: watch::Sender::new(None), tasks: JoinSet::new() }
    }

    /// Makes the request for an offer at `path` to each of `nodes`. Each thus learns from its landmark
    /// that the cluster has gone back, since the operator may ask any of them to open it.
    pub async fn show_to_all(&self, path: &str, nodes: &[String]) {
        let named = nodes.iter().filter_map(|url| self.given.with_nodes([url]).ok());
        let show = async |node: Client| timeout(SHOWING_PATIENCE, node.backup_part(path)).await;
        join_all(named.chain([self.given.clone()]).map(show)).await;
    }

    pub fn report(&mut self, report: Report, nodes: &[String]) -> Result<(), Error> {
        self.latest.send_if_modified(|latest| latest.replace(report) != Some(report));
        if self.nodes != nodes {
            (self.nodes, self.tasks) = (nodes.to_vec(), JoinSet::new());
            // The nodes' own URLs may be out of this machine's reach.
            let named = nodes.iter().map(|url| self.given.with_nodes([url]));
            for node in named.chain([Ok(self.given.clone())]) {
                self.tasks.spawn(keep_telling(node?, self.latest.subscribe()));
            }
        }
        Ok(())
    }
}

/// Even a cut that has not moved, since a node forgets it when it restarts.
async fn keep_telling(node: Client, mut latest: watch::Receiver<Option<Report>>) {
    loop {
        let body =
            serde_json::to_vec(&*latest.borrow_and_update()).expect("a report is plain data");
        drop(node.request(Method::PUT, "/v1/backup/cut", None, body).await);
        if let Ok(Err(_)) = timeout(EVERY, latest.changed()).await {
            return;
        }
    }
}
