//! Watches the free space on a node's disk, so that work is refused before a write fails.
//!
//! The reserve is for what cannot be refused: outcomes of votes already cast, elections,
//! checkpoints, and the few bytes that reads add to the log.

use std::path::PathBuf;

use hopwire_node::DiskRoom;
use hopwire_storage::Room;
use hopwire_storage::fs::OsFileSystem;
use rustix::fs::statvfs;
use tracing::{info, warn};

use crate::metrics::Metrics;

/// Or a quarter of a small disk.
const RESERVE_BYTES_DEFAULT: u64 = 1 << 30;
/// So much of the reserve, or a quarter, is held where nothing else can fill it.
const CUSHION_BYTES_MAX: u64 = 8 << 20;

pub struct DiskSpace {
    path: PathBuf,
    reserve: Option<u64>,
    room: Room,
    cushion_bytes: u64,
    was_nearly_full: bool,
}

impl DiskSpace {
    pub fn new(path: PathBuf, reserve: Option<u64>, room: Room) -> Self {
        Self { path, reserve, room, cushion_bytes: 0, was_nearly_full: false }
    }

    /// `None` if it is nearly full.
    pub fn room(&mut self, metrics: &Metrics) -> Option<DiskRoom> {
        // A disk that cannot say will fail its next write too, and that stops the node.
        let Ok(disk) = statvfs(&self.path) else {
            return Some(DiskRoom { free_bytes: u64::MAX, used_bytes: 0 });
        };
        let [size, free_bytes] = [disk.f_blocks, disk.f_bavail].map(|n| n * disk.f_frsize);
        let reserve_bytes = self.reserve.unwrap_or(RESERVE_BYTES_DEFAULT.min(size / 4));
        let free_bytes = free_bytes + self.cushion_bytes;
        let wanted = CUSHION_BYTES_MAX.min(reserve_bytes / 4);
        self.cushion_bytes = self.room.keep_cushion(&OsFileSystem, &self.path, wanted);
        self.room.set_reserve(reserve_bytes.saturating_sub(self.cushion_bytes));
        metrics.disk_free_bytes.set(free_bytes as i64);
        // Without a margin, each trimming of the log would turn it on and off.
        if self.was_nearly_full && free_bytes >= reserve_bytes.saturating_add(reserve_bytes / 8) {
            info!(free_bytes, "the disk has room again; taking new work");
            self.was_nearly_full = false;
        } else if !self.was_nearly_full && free_bytes < reserve_bytes {
            warn!(free_bytes, reserve_bytes, "the disk is nearly full; refusing new work");
            self.was_nearly_full = true;
        }
        // A quota can refuse a write while the disk has room.
        (!self.was_nearly_full && !self.room.is_awaited()).then(|| DiskRoom {
            free_bytes: free_bytes.saturating_sub(reserve_bytes),
            used_bytes: size.saturating_sub(free_bytes),
        })
    }
}
