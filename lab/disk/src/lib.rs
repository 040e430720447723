//! A disk in memory that fails as real ones do, and the same way each time for the same seed.
//!
//! Storage sees a [`FileSystem`](hopwire_storage::fs::FileSystem). A test sees the methods of
//! [`Disk`], which do the harm.

mod calls;
mod contents;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hopwire_storage::fs::FileSystem;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::contents::Contents;
use self::tree::{Inode, Tree};

/// A clone is the same disk. For another, see [`Disk::snapshot`].
#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<State>>);

/// What [`Disk::fail_after`] brings about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// That operation and every later one fails, until [`Disk::power_cut`] or [`Disk::kill`].
    Stop,
    /// That operation alone fails. A write leaves half of itself.
    Error,
    /// The first sync of a file from then on fails.
    FailedSync,
}

#[derive(Clone, Default)]
struct State {
    tree: Tree,
    files: BTreeMap<u64, StoredFile>,
    locks: BTreeSet<PathBuf>,
    /// Counts the ends of processes. What an earlier one opened no longer works.
    epoch: u64,
    operations: u64,
    /// With the count of operations from which it applies.
    fault: Option<(u64, Fault)>,
    capacity: Option<u64>,
    reads_before_writing: bool,
}

#[derive(Clone, Default)]
struct StoredFile {
    contents: Contents,
    handles: usize,
    /// Reads that touch one of these fail, until all of it has been written over.
    unreadable: Vec<Range<u64>>,
    /// The device has zeros there, beneath a cache that is still sound.
    rotten: Vec<Range<u64>>,
}

impl Disk {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.clone())
    }

    /// Another disk with the same files, synced or not. It shares their bytes until they change.
    pub fn snapshot(&self) -> Self {
        let copy = Self(Arc::new(Mutex::new(self.state().clone())));
        copy.kill();
        copy
    }

    /// Ends the process but not the machine: files and locks are closed, and what is unsynced stays so.
    pub fn kill(&self) {
        let mut state = self.state();
        state.epoch += 1;
        state.fault = None;
        state.locks.clear();
        state.files.values_mut().for_each(|file| file.handles = 0);
    }

    /// Ends the process, and keeps any subset of what is unsynced. Writes may be torn.
    pub fn power_cut(&self, seed: u64) {
        self.kill();
        let (mut state, random) = (self.state(), &mut ChaCha8Rng::seed_from_u64(seed));
        let chance = |random: &mut ChaCha8Rng| [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        state.tree.cut_power(chance(random), random);
        state.forget_the_nameless();
        let kept = chance(random);
        for file in state.files.values_mut() {
            file.contents.cut_power(kept, random);
            for offset in file.rotten.drain(..).flatten() {
                file.contents
                    .bytes_mut()
                    .get_mut(offset as usize)
                    .into_iter()
                    .for_each(|it| *it = 0);
            }
        }
    }

    /// Makes everything durable, as time does.
    pub fn sync_all(&self) {
        let mut state = self.state();
        state.tree.sync_all();
        state.files.values_mut().for_each(|file| file.contents.sync());
        state.forget_the_nameless();
    }

    /// How many calls have changed the disk or synced it. Reads do not count.
    pub fn operations(&self) -> u64 {
        self.state().operations
    }

    /// Lets this many more operations succeed. It replaces any fault that is still to come.
    pub fn fail_after(&self, operations: u64, fault: Fault) {
        let mut state = self.state();
        state.fault = Some((state.operations.saturating_add(operations), fault));
    }

    /// Writes that would pass it fail for lack of space.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    /// Every file under `dir`, at any depth, sorted.
    pub fn files(&self, dir: impl AsRef<Path>) -> Vec<PathBuf> {
        let dir = Path::new("/").join(dir);
        let files = self.state().tree.files().into_iter();
        files.map(|(path, _)| path).filter(|path| path.starts_with(&dir)).collect()
    }

    /// Changes a file behind the file system's back. The file must exist.
    pub fn corrupt<T>(&self, path: &Path, edit: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        edit(self.state().file_at(path).contents.bytes_mut())
    }

    /// Flips one bit, in a byte that is not zero, since those are mostly padding. Returns its offset.
    pub fn flip_bit(&self, path: &Path, seed: u64) -> Option<u64> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        self.corrupt(path, |bytes| {
            let offset = choose_used(bytes, random)?;
            bytes[offset] ^= 1 << random.random_range(0..8);
            Some(offset as u64)
        })
    }

    /// Turns one sector that is in use into zeros or noise. Returns its offset.
    pub fn ruin_sector(&self, path: &Path, sector_bytes: usize, seed: u64) -> Option<u64> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        self.corrupt(path, |bytes| {
            let number = choose_used(bytes, random)? / sector_bytes;
            let sector = bytes.chunks_mut(sector_bytes).nth(number)?;
            if random.random() {
                sector.fill(0)
            } else {
                random.fill(sector)
            }
            Some((number * sector_bytes) as u64)
        })
    }

    /// These bytes turn to zeros on the device. Ordinary reads do not see that until a power cut.
    pub fn rot_under_the_cache(&self, path: &Path, range: Range<u64>) {
        self.state().file_at(path).rotten.push(range);
    }

    /// From now on a write fails if it covers only part of a page that cannot be read, as on Linux.
    pub fn read_pages_before_writing(&self) {
        self.state().reads_before_writing = true;
    }

    /// The disk gives what it had refused.
    pub fn make_readable(&self, path: &Path) {
        self.state().file_at(path).unreadable.clear();
    }

    /// Reads of these bytes fail with `EIO`, until they are written again.
    pub fn make_unreadable(&self, path: &Path, range: Range<u64>) {
        self.state().file_at(path).unreadable.push(range);
    }

    /// A test that panics inside [`Self::corrupt`] should not panic again as it drops its files.
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn file(&mut self, number: u64) -> &mut StoredFile {
        self.files.get_mut(&number).expect("a file is kept while it is named or open")
    }

    fn file_at(&mut self, path: &Path) -> &mut StoredFile {
        match self.tree.find_file(path) {
            Ok(number) => self.file(number),
            Err(error) => panic!("{}: {error}", path.display()),
        }
    }

    fn used_bytes(&self) -> u64 {
        let named: BTreeSet<_> = self.tree.files().into_iter().map(|(_, file)| file).collect();
        let held = self.files.iter().filter(|(it, file)| file.handles > 0 || named.contains(it));
        held.map(|(_, file)| file.contents.bytes().len() as u64).sum()
    }

    fn forget_the_nameless(&mut self) {
        let nameable = self.tree.nameable();
        self.files.retain(|&it, file| file.handles > 0 || nameable.contains(&Inode::File(it)));
    }
}

fn choose_used(bytes: &[u8], random: &mut impl Rng) -> Option<usize> {
    let used: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
    used.choose(random).copied()
}
