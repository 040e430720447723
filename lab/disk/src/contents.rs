//! A file's bytes, and how to take back those that are not durable.
//!
//! Keeping what was overwritten, and not a second copy, makes appending and syncing almost free.

use std::sync::Arc;

use rand::Rng;

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct Contents {
    /// Shared with snapshots until it changes.
    bytes: Arc<Vec<u8>>,
    /// Oldest first.
    changes: Vec<Change>,
}

#[derive(Clone)]
struct Change {
    offset: usize,
    /// `None` for a change of size, to `offset`.
    length: Option<usize>,
    replaced: Vec<u8>,
    size_before: usize,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Unsynced,
    /// Its sync failed. Linux then calls the pages clean, and never writes them.
    Abandoned,
    /// Remembered only because an abandoned one lies beneath it.
    Synced,
}

impl Contents {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// For changes that the file system knows nothing of.
    pub fn bytes_mut(&mut self) -> &mut Vec<u8> {
        Arc::make_mut(&mut self.bytes)
    }

    pub fn write(&mut self, offset: usize, data: &[u8]) {
        if !data.is_empty() {
            self.remember(offset, Some(data.len()));
            put(self.bytes_mut(), offset, data);
        }
    }

    pub fn resize(&mut self, size: usize) {
        self.remember(size, None);
        self.bytes_mut().resize(size, 0);
    }

    fn remember(&mut self, offset: usize, length: Option<usize>) {
        let size_before = self.bytes.len();
        let end = length.map_or(size_before, |length| size_before.min(offset + length));
        let replaced = self.bytes.get(offset..end).unwrap_or_default().to_vec();
        self.changes.push(Change { offset, length, replaced, size_before, fate: Fate::Unsynced });
    }

    pub fn sync(&mut self) {
        let first_abandoned = self.changes.iter().position(|it| it.fate == Fate::Abandoned);
        self.changes.drain(..first_abandoned.unwrap_or(self.changes.len()));
        self.settle(Fate::Synced);
    }

    pub fn fail_sync(&mut self) {
        self.settle(Fate::Abandoned);
    }

    fn settle(&mut self, fate: Fate) {
        let unsynced = self.changes.iter_mut().filter(|change| change.fate == Fate::Unsynced);
        unsynced.for_each(|change| change.fate = fate);
    }

    /// Each change that is not durable survives with the chance `kept`, perhaps torn.
    pub fn cut_power(&mut self, kept: f64, random: &mut impl Rng) {
        let changes = std::mem::take(&mut self.changes);
        if changes.is_empty() {
            return;
        }
        let bytes = self.bytes_mut();
        let undone: Vec<_> = changes.iter().rev().map(|change| change.undo(bytes)).collect();
        for (change, data) in changes.iter().zip(undone.iter().rev()) {
            let is_synced = change.fate == Fate::Synced;
            if !is_synced && !random.random_bool(kept) {
                continue;
            }
            match change.length {
                None => bytes.resize(change.offset, 0),
                Some(_) if is_synced || random.random() => put(bytes, change.offset, data),
                Some(_) => tear(bytes, change.offset, data, random),
            }
        }
    }
}

impl Change {
    /// Returns what had been written.
    fn undo(&self, bytes: &mut Vec<u8>) -> Vec<u8> {
        let written = bytes.iter().skip(self.offset).take(self.length.unwrap_or(0));
        let written = written.copied().collect();
        bytes.resize(self.size_before, 0);
        put(bytes, self.offset, &self.replaced);
        written
    }
}

fn put(bytes: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if data.is_empty() {
        return;
    }
    if bytes.len() < offset {
        bytes.resize(offset, 0);
    }
    let (over, beyond) = data.split_at(data.len().min(bytes.len() - offset));
    bytes[offset..][..over.len()].copy_from_slice(over);
    bytes.extend_from_slice(beyond);
}

/// Keeps a beginning of the write, or some of its sectors. Bytes outside it are never harmed.
fn tear(bytes: &mut Vec<u8>, offset: usize, data: &[u8], random: &mut impl Rng) {
    if random.random() {
        // Padding is not worth tearing.
        let meaningful = data.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        return put(bytes, offset, &data[..random.random_range(0..=meaningful)]);
    }
    let (mut start, end) = (offset, offset + data.len());
    if bytes.len() < end && random.random() {
        bytes.resize(end, 0);
    }
    while start < end {
        let next = (start + 1).next_multiple_of(SECTOR_BYTES).min(end);
        if random.random_ratio(3, 4) {
            put(bytes, start, &data[start - offset..next - offset]);
        }
        start = next;
    }
}
