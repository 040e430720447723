//! The shared log, with one frame edited and its checksums put right.
//!
//! An input is a byte that picks the frame, and then see [`edit`].

use std::ops::Range;
use std::path::{Path, PathBuf};

use hopwire_disk::Disk;
use hopwire_model::{ControllerId, GroupId, LogEntry, LogPosition, LogWrite};
use hopwire_storage::fs::FileSystem;
use hopwire_storage::{Wal, WalOptions};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Target;
use crate::store::{edit, seeds};

const GROUPS: u64 = 3;
/// The salt, the length and the checksum.
const HEAD_BYTES: usize = 16;

fn open(disk: &Disk, seed: u64) -> Wal {
    let options = WalOptions { segment_bytes: 8 << 10, slack_bytes: 0, ..WalOptions::new(seed) };
    Wal::open(disk.file_system(), Path::new("/log"), options).unwrap().0
}

fn group(number: u64) -> GroupId {
    ControllerId((number % GROUPS) as u16).into()
}

fn write(wal: &mut Wal, indexes: Range<u64>) {
    for index in indexes {
        let entry = LogEntry::command(LogPosition { term: 1, index }, "commands".into());
        let (trim_below, term_and_vote) = (index.checked_sub(6), Some("vote".into()));
        let write =
            LogWrite { entries: vec![entry], trim_below, term_and_vote, ..LogWrite::default() };
        wal.write(&[(group(index), write)]).unwrap();
    }
}

pub struct Log {
    disk: Disk,
    /// Each with its file's salt, and its offset.
    frames: Vec<(PathBuf, u64, usize)>,
}

impl Log {
    pub fn new() -> Self {
        let (disk, mut frames) = (Disk::new(), Vec::new());
        write(&mut open(&disk, 0), 1..9);
        for path in disk.files("/log") {
            let salt = path.to_str().unwrap().rsplit('-').next().unwrap();
            let (salt, bytes) = (u64::from_str_radix(salt, 16).unwrap(), disk.read(&path).unwrap());
            let starts =
                (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&salt.to_le_bytes()));
            frames.extend(starts.map(|offset| (path.clone(), salt, offset)));
        }
        let target = Self { disk, frames };
        let is_sound = |frame| open(&target.edited(frame, &[]), 1).health().found == 0;
        assert!(!target.frames.is_empty() && (0..target.frames.len()).all(is_sound));
        target
    }

    fn edited(&self, frame: usize, edits: &[u8]) -> Disk {
        let (disk, (path, salt, offset)) =
            (self.disk.snapshot(), &self.frames[frame % self.frames.len()]);
        disk.corrupt(path, |bytes| {
            let length = u32::from_le_bytes(*bytes[offset + 8..].first_chunk().unwrap());
            let mut body = bytes[offset + HEAD_BYTES..][..length as usize].to_vec();
            let start = offset + 8;
            edit(&mut body, edits);
            let place = salt.wrapping_add(*offset as u64);
            let checksum = crc32fast::hash(&body) ^ place as u32 ^ (place >> 32) as u32;
            let head = [(body.len() as u32).to_le_bytes(), checksum.to_le_bytes()].concat();
            let new = [&head[..], &body, &xxh3_64_with_seed(&body, place).to_le_bytes()].concat();
            // What follows stays in its place, unless the frame has grown over it.
            let end = bytes.len().min(start + new.len());
            bytes.splice(start..end, new);
        });
        disk
    }
}

impl Target for Log {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let frames = 0..self.frames.len() as u8;
        frames.flat_map(|frame| seeds(15).map(move |edit| [vec![frame], edit].concat())).collect()
    }

    fn feed(&mut self, input: &[u8]) {
        let [frame, edits @ ..] = input else { return };
        let disk = self.edited(usize::from(*frame), edits);
        let mut wal = open(&disk, 1);
        wal.scrub(u64::MAX).unwrap();
        write(&mut wal, 9..15);
        assert!((0..100).any(|_| !wal.maintain().unwrap()), "it never comes to rest");
        (0..GROUPS).for_each(|number| drop(wal.read(group(number)).unwrap()));
        open(&disk, 2);
    }
}
