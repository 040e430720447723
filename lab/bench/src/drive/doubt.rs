//! Watching for attempts in doubt, to see how long they outlive a fault.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use hopwire_client::Client;
use tokio::time::{Instant, sleep};

use super::Nodes;

const INTERVAL: Duration = Duration::from_millis(100);

/// The times into the window at which some node listed an attempt in doubt.
pub async fn watch(nodes: &Nodes, window: Range<Instant>) -> Result<Vec<Duration>> {
    let watches = nodes.clients()?.into_iter().map(|client| watch_node(client, window.clone()));
    Ok(join_all(watches).await.concat())
}

async fn watch_node(client: Client, window: Range<Instant>) -> Vec<Duration> {
    let client = client.with_patience(Duration::ZERO).with_timeout(INTERVAL);
    let mut sightings = Vec::new();
    tokio::time::sleep_until(window.start).await;
    while Instant::now() < window.end {
        let status = client.node_status().await.unwrap_or_default();
        let mut replicas = status["replicas"].as_array().into_iter().flatten();
        if replicas.any(|replica| !replica["in_doubt"][0].is_null()) {
            sightings.push(window.start.elapsed());
        }
        sleep(INTERVAL).await;
    }
    sightings
}
