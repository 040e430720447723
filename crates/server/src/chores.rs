//! What a node does on a schedule. A chore may wait for a disk or a replica, so no worker does one.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use hopwire_balancer::DiskUse;
use hopwire_model::{StoreError, StoreResult};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Build};
use hopwire_storage::{Storage, Usage};
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use crate::confirming::ClosureReport;
use crate::disk_space::DiskSpace;
use crate::handle::{NodeHandle, Touch};
use crate::host::Host;
use crate::metrics::Metrics;
use crate::progress::Progress;
use crate::replica_sizes::ReplicaSizes;
use hopwire_machine::data_dir::{DataDir, SetAside};
use hopwire_machine::notes::NotesWriter;
use hopwire_machine::{NodeError, clock};

const EVERY: Duration = Duration::from_millis(100);
const CHECK_STAMPS_EVERY: Duration = Duration::from_secs(1);
/// At the least.
const KEEP_ASIDE_FOR: Duration = Duration::from_secs(60);
/// A status grows with the number of replicas, so it is taken less often when there are many.
const REPLICAS_PER_STATUS: usize = 50;

/// These touch the disk, which may be slow to answer.
pub fn keep_disk(
    host: &Host,
    directory: &DataDir,
    mut notes: NotesWriter,
    storage: &Storage,
    mut space: DiskSpace,
    mut build: Build,
) -> StoreResult<()> {
    let mut cached = directory.cached_catalog().map(|catalog| catalog.version());
    let mut addresses = host.peers.settle_edits();
    let mut stamps_checked = Instant::now();
    let mut sizes = ReplicaSizes::default();
    while !host.pool.is_stopping() {
        let room = space.room(&host.metrics);
        match room {
            Some(room) => host.node.handle_disk_room(room, clock::now()),
            None => host.node.handle_disk_nearly_full(clock::now()),
        }
        host.pool.announce(clock::now());
        let catalog = host.node.catalog();
        host.node.note_disk_use(DiskUse {
            free_bytes: room.map_or(0, |it| it.free_bytes),
            ..sizes.get(directory, catalog.placement())
        });
        // To have a cache at all is to remember every revocation up to some time.
        let is_worth_it = cached.is_some() || host.last_touch.lock().is_some();
        if is_worth_it && cached.replace(catalog.version()) != Some(catalog.version()) {
            directory.cache_catalog(&catalog);
        }
        let unsaved = host.unsaved_landmark.lock().take();
        unsaved.inspect(|&landmark| host.boot_note.lock().note_landmark(landmark));
        notes.keep(&catalog, &addresses, unsaved);
        if let Some(saved) = unsaved
            && directory.cache_landmark(saved, &storage.options().room)
        {
            host.node.handle_remembered(saved, clock::now());
            host.pool.announce(clock::now());
        }
        if stamps_checked.elapsed() >= CHECK_STAMPS_EVERY {
            stamps_checked = Instant::now();
            match directory.mend_stamps() {
                Err(NodeError::Store(error @ StoreError::Failed(_))) => return Err(error),
                Err(error) => warn!(%error, "cannot check the stamps"),
                // The last try may have failed, or its file may have gone with the directory.
                Ok(()) if cached.is_some() => _ = directory.cache_catalog(&catalog),
                Ok(()) => {}
            }
            directory.mend_notes();
            require_protocol(host, directory, &mut build);
            addresses = host.peers.settle_edits();
            if directory.cached_addresses().as_ref() != Some(&addresses) {
                directory.cache_addresses(&addresses);
            }
        }
        storage.tick(clock::now());
        note_usage(storage.usage(), &host.metrics);
        thread::sleep(EVERY);
    }
    Ok(())
}

/// Shuts outdated builds out of the node's connections and its disk, and only then says so.
fn require_protocol(host: &Host, directory: &DataDir, build: &mut Build) {
    // Until then its catalog may be the founding one, however often the cluster has been upgraded.
    if host.last_touch.lock().is_none() {
        return;
    }
    let catalog = host.node.catalog();
    let required = catalog.protocol().required;
    if build.requires == required && directory.requires_protocol(required) {
        return;
    }
    host.peers.follow(&catalog);
    match directory.require_protocol(required) {
        Ok(()) => build.requires = required,
        Err(error) => warn!(%error, "cannot save which protocol the cluster requires"),
    }
    host.node.note_build(build.clone());
}

/// Deletes each copy that was set aside, once its group is seen to do without it.
pub async fn delete_superseded(host: &Arc<Host>, directory: &Arc<DataDir>) {
    let node = NodeHandle::new(host.clone());
    loop {
        let listing = directory.clone();
        let copies = spawn_blocking(move || listing.copies_set_aside()).await.unwrap_or_default();
        tokio::time::sleep(KEEP_ASIDE_FOR).await;
        if copies.is_empty() {
            continue;
        }
        let Answer::Survey(statuses) = node.ask_for(Box::new(()), None, Request::Survey).await
        else {
            continue;
        };
        for SetAside { path, group, .. } in
            copies.into_iter().filter(|it| it.is_superseded(&statuses))
        {
            match spawn_blocking(move || std::fs::remove_dir_all(path)).await {
                Ok(Err(error)) => warn!(%group, %error, "cannot delete a copy that was set aside"),
                _ => info!(%group, "its replicas have all that was set aside here; deleted that"),
            }
        }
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
        if host.peers.repeat_announcements() {
            host.pool.announce(clock::now());
        }
        tokio::time::sleep(EVERY).await;
    }
}

pub fn report_progress(host: &Host, directory: &DataDir) {
    let (mut progress, mut closure) = (Progress::default(), ClosureReport::default());
    while !host.pool.is_stopping() {
        let status = host.node.status(clock::now);
        let has_a_time = status.ready || Touch::current(host).is_some();
        // The catalog comes last, and so has any closure that made the node proven or let time go on.
        let (is_proven, catalog) = (host.node.is_proven(), host.node.catalog());
        // After the status and before `/readyz`, so a node that has said it is ready has written these.
        if is_proven {
            host.boot_note.lock().note_proven();
            closure.update(&catalog);
        }
        if has_a_time && catalog.vouches_for_a_node(is_proven) {
            directory.mark_as_original();
        }
        progress.report(&status, catalog.placement(), &host.metrics, clock::now());
        let pause = EVERY * (1 + status.replicas.len() / REPLICAS_PER_STATUS) as u32;
        host.readiness.note(status.ready, clock::now() + pause);
        thread::sleep(pause);
    }
}
