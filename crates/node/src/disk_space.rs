//! Watches the free space on a node's disk, so that work is refused before a write fails.
//!
//! The reserve is for what cannot be refused: outcomes of votes already cast, elections,
//! checkpoints, and the few bytes that reads add to the log.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use hopwire_store::Room;
use rustix::fs::statvfs;
use tracing::{info, warn};

use crate::inbox::ReplicaHandle;
use crate::metrics::Metrics;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Or a quarter of a small disk.
const RESERVE_BYTES_DEFAULT: u64 = 1 << 30;

/// It has a thread of its own, since a sick disk may be slow to answer. That ends with the node.
pub fn watch(
    path: PathBuf,
    reserve: Option<u64>,
    room: Room,
    replica: ReplicaHandle,
    metrics: Arc<Metrics>,
) -> io::Result<()> {
    room.set_spare(0);
    let mut is_nearly_full = false;
    let mut look = move |replica: &ReplicaHandle| {
        // A disk that cannot say will fail its next write too, and that stops the node.
        let Ok(disk) = statvfs(&path) else { return };
        let [size, free_bytes] = [disk.f_blocks, disk.f_bavail].map(|n| n * disk.f_frsize);
        let reserve_bytes = reserve.unwrap_or(RESERVE_BYTES_DEFAULT.min(size / 4)).max(1);
        metrics.disk_free_bytes.set(free_bytes as i64);
        let free_bytes = if room.is_awaited() { 0 } else { free_bytes };
        // Without a margin, each trimming of the log would turn it on and off.
        if is_nearly_full && free_bytes >= reserve_bytes.saturating_add(reserve_bytes / 8) {
            info!(free_bytes, "the disk has room again");
            is_nearly_full = false;
        } else if !is_nearly_full && free_bytes < reserve_bytes {
            warn!(free_bytes, reserve_bytes, "the disk is nearly full");
            is_nearly_full = true;
        }
        let spare_bytes = if is_nearly_full { 0 } else { free_bytes.saturating_sub(reserve_bytes) };
        room.set_spare(spare_bytes);
        if is_nearly_full {
            replica.tell_disk_nearly_full();
        } else {
            replica.tell_disk_room(spare_bytes);
        }
    };
    let work = move || {
        while !replica.has_ended() {
            look(&replica);
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("disk space".into()).spawn(work).map(drop)
}
