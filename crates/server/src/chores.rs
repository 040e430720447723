//! What a node does on a schedule. A chore may wait for a disk or a replica, so no worker does one.

use std::thread;
use std::time::{Duration, Instant};

use hopwire_storage::{Storage, Usage};
use tracing::warn;

use crate::clock;
use crate::data_dir::DataDir;
use crate::disk_space::DiskSpace;
use crate::handle::Touch;
use crate::host::Host;
use crate::metrics::Metrics;
use crate::progress::Progress;

const EVERY: Duration = Duration::from_millis(100);
const CHECK_STAMPS_EVERY: Duration = Duration::from_secs(1);
/// A status grows with the number of replicas, so it is taken less often when there are many.
const REPLICAS_PER_STATUS: usize = 50;

/// These touch the disk, which may be slow to answer.
pub fn keep_disk(host: &Host, directory: &DataDir, storage: &Storage, mut space: DiskSpace) {
    let mut cached = directory.cached_catalog().map(|catalog| catalog.version());
    let mut stamps_checked = Instant::now();
    while !host.pool.is_stopping() {
        if space.is_nearly_full(&host.metrics) {
            host.node.handle_disk_nearly_full(clock::now());
            host.pool.announce(clock::now());
        }
        let catalog = host.node.catalog();
        // To have a cache at all is to remember every revocation up to some time.
        let is_worth_it = cached.is_some() || host.last_touch.lock().is_some();
        if is_worth_it && cached.replace(catalog.version()) != Some(catalog.version()) {
            directory.cache_catalog(&catalog);
        }
        if stamps_checked.elapsed() >= CHECK_STAMPS_EVERY {
            stamps_checked = Instant::now();
            if let Err(error) = directory.mend_stamps() {
                warn!(%error, "cannot check the stamps");
            }
        }
        storage.tick(clock::now());
        note_usage(storage.usage(), &host.metrics);
        thread::sleep(EVERY);
    }
}

fn note_usage(usage: Usage, metrics: &Metrics) {
    for (purpose, bytes) in [
        ("heads", usage.heads_bytes),
        ("filters", usage.filters_bytes),
        ("unsealed", usage.unsealed_bytes),
        ("cache", usage.cache_bytes),
    ] {
        metrics.storage_memory_bytes.get_or_create(&[("use", purpose)]).set(bytes as i64);
    }
    metrics.storage_jobs_waiting.set(usage.disk_jobs_waiting as i64);
    metrics.archive_gets.inc_by(usage.archive_gets - metrics.archive_gets.get());
}

/// Notes whether the node is in touch with the directory. It waits for nothing, so it is a task.
pub async fn keep_touch(host: &Host) {
    loop {
        let touch = Touch::current(host);
        if touch.is_some() {
            *host.last_touch.lock() = touch;
            // The catalog that is vouched for may be newer than the last that was announced.
            host.peers.follow(&host.node.catalog());
        }
        host.peers.trust_catalog(touch.is_some());
        tokio::time::sleep(EVERY).await;
    }
}

pub fn report_progress(host: &Host) {
    let mut progress = Progress::default();
    while !host.pool.is_stopping() {
        let (status, catalog) = (host.node.status(clock::now), host.node.catalog());
        progress.report(&status, catalog.placement(), &host.metrics, clock::now());
        let pause = EVERY * (1 + status.replicas.len() / REPLICAS_PER_STATUS) as u32;
        host.readiness.note(status.ready, clock::now() + pause);
        thread::sleep(pause);
    }
}
