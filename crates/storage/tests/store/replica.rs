//! A store with a disk of its own, and the reference that says what it should answer.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use hopwire_disk::Disk;
use hopwire_model::*;
use hopwire_storage::{Bucket, FileStore, Options, Pool, Storage};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::reference::{RETENTION, Reference};

pub const PEER: ReplicaId = ReplicaId::founding(NodeId(1));

pub const DIR: &str = "/data/controller-1";

pub struct Replica {
    pub store: FileStore,
    pub storage: Storage,
    pub disk: Disk,
    pub options: Options,
    pub reference: Reference,
    /// What it found at its start.
    pub checkpoint: Option<Checkpoint>,
    /// For what differs between replicas: the order of jobs, and what is checked.
    pub luck: ChaCha8Rng,
    pub wakes: Arc<AtomicU64>,
    pub now: Moment,
}

pub fn tiny() -> Options {
    let scrub_bytes_per_second = Some(NonZeroU64::MAX);
    Options { receipt_retention: RETENTION, scrub_bytes_per_second, ..Options::tiny() }
}

pub fn checkpoint(index: u64) -> Checkpoint {
    let memory = vec![index as u8; (index as usize * 700) % 5000].into();
    Checkpoint { position: LogPosition { term: 1, index }, configuration: "members".into(), memory }
}

pub fn is_damage<T>(result: StoreResult<T>) -> bool {
    match result {
        Ok(_) => false,
        Err(StoreError::Damaged(_)) => true,
        Err(error) => panic!("{error}"),
    }
}

impl Replica {
    /// Replicas with the same `log` make the same changes.
    pub fn new(log: u64, luck: u64) -> Self {
        Self::with(tiny(), log, luck)
    }

    pub fn with(options: Options, log: u64, luck: u64) -> Self {
        Self::open(Disk::new(), options, Reference::new(log), luck).unwrap()
    }

    pub fn open(
        disk: Disk,
        options: Options,
        reference: Reference,
        luck: u64,
    ) -> StoreResult<Self> {
        Self::open_in(DIR, disk, options, reference, luck)
    }

    pub fn open_in(
        dir: &str,
        disk: Disk,
        options: Options,
        reference: Reference,
        luck: u64,
    ) -> StoreResult<Self> {
        let (storage, wakes) =
            (Storage::new(disk.file_system(), options.clone()), Arc::<AtomicU64>::default());
        let counted = wakes.clone();
        let (store, checkpoint) =
            storage.open(Path::new(dir), move || _ = counted.fetch_add(1, Relaxed))?;
        let (luck, now) = (ChaCha8Rng::seed_from_u64(luck), Moment::default());
        Ok(Self { store, storage, disk, options, reference, checkpoint, luck, wakes, now })
    }

    pub fn restarted_after(self, spoil: impl FnOnce(&Disk)) -> Self {
        let Self { store, storage, disk, options, reference, mut luck, .. } = self;
        drop((store, storage));
        disk.power_cut(luck.random());
        spoil(&disk);
        Self::open(disk, options, reference, luck.random()).unwrap()
    }

    pub fn restarted(self) -> Self {
        self.restarted_after(|_| {})
    }

    /// Any one of those that are waiting. False if there is none.
    pub fn run_a_job(&mut self) -> bool {
        let pools = if self.luck.random() {
            [Pool::Disk, Pool::Archive]
        } else {
            [Pool::Archive, Pool::Disk]
        };
        let job = pools
            .into_iter()
            .find_map(|it| self.storage.take_job(it, |count| self.luck.random_range(0..count)));
        job.map(|job| job.run()).is_some()
    }

    /// Lets some time pass, and all work end.
    pub fn settle(&mut self) -> StoreResult<()> {
        self.now = self.now + Duration::from_secs(3);
        self.store.poll_repairs()?;
        self.storage.tick(self.now);
        while self.run_a_job() {}
        self.store.poll_repairs()
    }

    /// Asks again only when it is woken, as a replica does.
    pub fn wait<T>(
        &mut self,
        mut ask: impl FnMut(&mut FileStore) -> StoreResult<T>,
    ) -> StoreResult<T> {
        loop {
            let wakes = self.wakes();
            match ask(&mut self.store) {
                Err(StoreError::Pending) => {}
                answer => return answer,
            }
            while self.wakes() == wakes {
                assert!(self.run_a_job(), "it waits for nothing");
            }
            self.store.poll_repairs()?;
        }
    }

    pub fn wakes(&self) -> u64 {
        self.wakes.load(Relaxed)
    }

    /// With jobs running in between, though never all of them.
    pub fn try_apply(&mut self, changes: u32) -> StoreResult<()> {
        for _ in 0..changes {
            self.reference.change(&mut self.store)?;
            while self.luck.random_ratio(1, 3) && self.run_a_job() {}
        }
        Ok(())
    }

    pub fn apply(&mut self, changes: u32) {
        self.try_apply(changes).unwrap();
    }

    pub fn await_checkpoint(&mut self, index: u64) -> StoreResult<()> {
        self.wait(|store| {
            if store.checkpointed()?.index < index { Err(StoreError::Pending) } else { Ok(()) }
        })
    }

    pub fn save(&mut self, index: u64) -> StoreResult<()> {
        self.store.begin_checkpoint(checkpoint(index))?;
        self.await_checkpoint(index)
    }

    pub fn apply_and_save(&mut self, changes: u32, index: u64) {
        self.apply(changes);
        self.save(index).unwrap();
    }

    /// With every merge done, and nothing on the disk that its manifest does not name.
    pub fn filled(log: u64, luck: u64, changes: u32) -> Self {
        let mut replica = Self::new(log, luck);
        replica.fill(changes);
        replica
    }

    pub fn fill(&mut self, changes: u32) {
        let index = self.store.checkpointed().unwrap().index + 1;
        self.apply_and_save(changes, index);
        (0..2).for_each(|_| self.settle().unwrap());
    }

    pub fn files(&self) -> Vec<PathBuf> {
        self.disk.files(DIR)
    }

    pub fn files_named(&self, prefix: &str) -> Vec<PathBuf> {
        let has_prefix =
            |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
        self.files().into_iter().filter(has_prefix).collect()
    }

    /// By name, without the serial that is each replica's own.
    pub fn contents(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let files =
            self.files().into_iter().filter(|path| !path.with_extension("").ends_with("manifest"));
        files
            .map(|path| (path.with_extension(""), self.disk.file_system().read(&path).unwrap()))
            .collect()
    }

    /// A chunk of the checkpoint that is kept for peer 1. `None` if no job will bring it.
    pub fn chunk(&mut self, number: u64) -> Option<Chunk> {
        loop {
            let chunk = self.store.export(PEER, number).unwrap();
            if chunk.is_some() || !self.run_a_job() {
                return chunk;
            }
        }
    }

    /// Takes at most `limit` chunks. Returns how many it took, and whether that was all.
    pub fn receive(&mut self, sender: &mut Self, limit: usize) -> StoreResult<(usize, bool)> {
        sender.store.begin_export(PEER)?;
        let mut next = 0;
        for count in 1..=limit {
            let Some(chunk) = sender.chunk(next) else { return Ok((count - 1, false)) };
            next = self.store.import(next, &chunk)?;
            while self.luck.random_ratio(1, 2) && self.run_a_job() {}
            if chunk.is_last {
                return Ok((count, next > 0));
            }
        }
        Ok((limit, false))
    }

    /// `sender` has applied nothing since its checkpoint. Returns how many chunks that took.
    pub fn catch_up(&mut self, sender: &mut Self) -> StoreResult<usize> {
        let (count, is_all) = self.receive(sender, usize::MAX)?;
        assert!(is_all, "the sender stopped at its chunk {count}");
        assert_eq!(self.store.finish_import()?.position, sender.store.checkpointed()?);
        sender.store.end_export(PEER);
        self.reference = sender.reference.clone();
        Ok(count)
    }
}

/// An archive in memory.
#[derive(Default)]
pub struct MemoryBucket {
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    pub is_down: Mutex<bool>,
    /// It reports success, and stores nothing.
    pub loses_puts: Mutex<bool>,
    puts: Mutex<BTreeMap<String, Vec<u8>>>,
}

impl MemoryBucket {
    pub fn options(self: &Arc<Self>) -> Options {
        Options { bucket: Some(self.clone()), drops_archived: true, ..tiny() }
    }

    fn check(&self) -> io::Result<()> {
        if *self.is_down.lock().unwrap() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl Bucket for MemoryBucket {
    fn put(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        self.check()?;
        let bytes = parts.collect::<io::Result<Vec<_>>>()?.concat();
        let earlier = self.puts.lock().unwrap().insert(name.into(), bytes.clone());
        assert!(earlier.is_none_or(|it| it == bytes), "a name was reused");
        if *self.loses_puts.lock().unwrap() {
            return Ok(());
        }
        let replaced = self.objects.lock().unwrap().insert(name.into(), bytes.clone());
        assert!(replaced != Some(bytes), "a sound copy was written again");
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.check()?;
        let objects = self.objects.lock().unwrap();
        let part =
            objects.get(name).and_then(|it| it.get(range.start as usize..range.end as usize));
        part.map(Bytes::copy_from_slice).ok_or(io::ErrorKind::NotFound.into())
    }
}

/// Plays the protocol: the first uploads, the last verifies, and all apply the command.
pub fn archive_all(group: &mut [&mut Replica]) -> StoreResult<()> {
    static NAMES: AtomicU64 = AtomicU64::new(0);
    group.iter_mut().try_for_each(|replica| replica.settle())?;
    for file in group[0].store.unarchived(usize::MAX) {
        let name = format!("{file}.{:09}", NAMES.fetch_add(1, Relaxed));
        let copy = group[0].wait(|store| store.upload(file, &name))?;
        assert!(group.last_mut().unwrap().wait(|store| store.verify(&copy))?);
        let command = Upkeep::Archived(copy.into());
        group.iter_mut().try_for_each(|replica| replica.store.upkeep(&command))?;
    }
    Ok(())
}
