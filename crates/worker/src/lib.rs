//! `hopwire worker`: the only part of Hopwire that calls the addresses of other systems.
//!
//! It is an ordinary client of a cluster, and keeps nothing on its own machine. Its file names some
//! tasks. Each task has a [lease](lease) in the cluster, so that one worker runs it at a time. The lease
//! only saves work: no promise depends on it, since a worker can be paused at any moment.

mod config;
mod endpoint;
mod feed;
pub mod job;
pub mod lease;
mod metrics;
mod retry;
mod webhook;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_client::Client;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use self::config::Config;
pub use self::feed::{longest_overrun, seek, skip};
use self::metrics::Metrics;

/// The program that keeps the leases. Its source is in `programs/worker`.
pub const PROGRAM: &[u8] = include_bytes!("../../../programs/worker/hopwire-worker.wasm");

/// What all of a process's tasks share.
pub struct Worker {
    client: Client,
    /// An export has a runtime of its own, which takes its connections with it when it ends.
    exporting: Client,
    lease_span: Duration,
    metrics: Arc<Metrics>,
    stopping: watch::Receiver<bool>,
}

/// Runs every task of `config` until `stop` ends, and then gives up their leases. It returns an
/// error only for what trying again cannot mend, such as a token that has ended.
pub async fn run(
    config: Config,
    connect: impl Fn() -> Result<Client>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let (tell_to_stop, stopping) = watch::channel(false);
    let (client, exporting, metrics) = (connect()?, connect()?, Arc::new(Metrics::new()));
    let worker =
        Arc::new(Worker { client, exporting, lease_span: config.lease, metrics, stopping });
    if let Some(address) = config.metrics {
        let served = worker.metrics.clone().serve(address).await;
        served.with_context(|| format!("cannot serve metrics at {address}"))?;
    }
    let mut tasks = JoinSet::new();
    for feed in config.feeds {
        tasks.spawn(feed::run(worker.clone(), feed));
    }
    for job in config.jobs {
        tasks.spawn(job::run(worker.clone(), job));
    }
    for endpoint in config.endpoints {
        tasks.spawn(endpoint::run(worker.clone(), endpoint));
    }
    let ended = tokio::select! {
        Some(ended) = tasks.join_next() => ended?,
        () = stop => Ok(()),
    };
    tell_to_stop.send_replace(true);
    tasks.join_all().await;
    ended
}

impl Worker {
    /// Drops `work`, and gives `None`, when the process is to stop.
    async fn unless_stopping<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut stopping = self.stopping.clone();
        tokio::select! {
            biased;
            _ = stopping.wait_for(|&is_stopping| is_stopping) => None,
            done = work => Some(done),
        }
    }
}
