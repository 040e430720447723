//! One immutable, sorted file of keys and offsets, in `lsm-tree`'s table format.

use std::fs::File;
use std::ops::{Bound, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hopwire_model::{Damage, ObjectId, Part, StoreError, StoreResult, Time, encoding};
use lsm_tree::config::BloomConstructionPolicy;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::table::{Scanner, Table, Writer};
use lsm_tree::{Cache, Checksum, InternalValue, SeqNo, UserKey, ValueType};
use serde::{Deserialize, Serialize};

use crate::Room;
use crate::fault::{self, At, Within, damaged};

/// Covers a table's list of sections, which the library parses before it has checked it.
const TAIL_BYTES: u64 = 1024;
/// Up to this size, a run's filter stays in memory. A larger one is read in parts through the
/// cache, so that neither memory nor the time to start grows with history.
const RESIDENT_KEYS_MAX: u64 = 4_000_000;
/// The library holds a file's filter and block index in memory until it ends, 1.7 bytes for a key.
const KEYS_PER_PIECE: u64 = 8_000_000;
const FILTER_BITS_PER_KEY: f32 = 12.0;

/// Where the archive's runs are kept.
#[derive(Clone)]
pub(crate) struct Shelf {
    pub dir: PathBuf,
    pub room: Room,
    pub(super) keys_per_piece: u64,
    cache: Arc<Cache>,
}

impl Shelf {
    pub fn new(data: &Path, cache_bytes: usize) -> Self {
        let cache = Arc::new(Cache::with_capacity_bytes(cache_bytes as u64));
        Self {
            dir: Self::directory(data),
            keys_per_piece: KEYS_PER_PIECE,
            room: Room::default(),
            cache,
        }
    }

    pub fn directory(data: &Path) -> PathBuf {
        data.join("archive")
    }

    pub fn run_path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("run-{number}"))
    }

    /// Does some of the writing of a run, and leaves no part of it behind if there is no room.
    pub(super) fn tidily<T>(
        &self,
        number: u64,
        write: impl FnOnce() -> StoreResult<T>,
    ) -> StoreResult<T> {
        let written = write();
        if matches!(written, Err(StoreError::Full(_))) {
            fault::delete(&self.run_path(number))?;
        }
        written
    }
}

/// A run's place among the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Label {
    pub number: u64,
    /// A large merge writes several pieces, in the order of their keys. This is the first one's number.
    pub whole: u64,
    /// How many merges its keys have been through.
    pub tier: u8,
    /// The time of the archive's newest record, at the first and last checkpoints in this run.
    pub first_saved: Time,
    pub last_saved: Time,
}

/// What the manifest keeps of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Description {
    pub label: Label,
    pub keys: u64,
    /// The offsets in the history from which it can be made again.
    pub covers: RangeInclusive<u64>,
    /// Of the whole file.
    pub hash: u128,
    is_resident: bool,
    tail: Tail,
}

/// Where a run's file ends, and a checksum of its last bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tail {
    file_bytes: u64,
    checksum: u32,
}

impl Tail {
    fn of(path: &Path) -> StoreResult<Self> {
        let file = File::open(path).at(path)?;
        let file_bytes = file.metadata().at(path)?.len();
        let mut tail = vec![0; TAIL_BYTES.min(file_bytes) as usize];
        let start = file_bytes - tail.len() as u64;
        file.read_exact_at(&mut tail, start).read_from(path)?;
        Ok(Self { file_bytes, checksum: crc32fast::hash(&tail) })
    }
}

/// A key, hashed once for the filters of all the runs it is looked for in.
pub(crate) struct Probe<'a> {
    key: &'a [u8],
    hash: u64,
}

impl<'a> Probe<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, hash: standard_bloom::Builder::get_hash(key) }
    }
}

/// Stays readable after its file is deleted, for as long as someone holds it.
pub(crate) struct Run {
    pub description: Description,
    pub path: PathBuf,
    table: Result<Table, Damage>,
    /// It is damaged, and so is merged with no other.
    is_condemned: AtomicBool,
}

impl Run {
    /// A run that is damaged opens all the same, and every read of it fails.
    pub fn open(shelf: &Shelf, description: Description) -> StoreResult<Arc<Self>> {
        let path = shelf.run_path(description.label.number);
        let recovered = recover(&path, shelf, &description);
        let table = match recovered.within(Part::Index(description.label.number)) {
            Err(StoreError::Damaged(damage)) => Err(damage),
            other => Ok(other?),
        };
        Ok(Arc::new(Self { description, path, is_condemned: table.is_err().into(), table }))
    }

    pub fn label(&self) -> Label {
        self.description.label
    }

    pub fn bytes(&self) -> u64 {
        self.description.tail.file_bytes
    }

    pub fn part(&self) -> Part {
        Part::Index(self.label().number)
    }

    pub fn damage_at_opening(&self) -> Option<&Damage> {
        self.table.as_ref().err()
    }

    pub fn condemn(&self) {
        self.is_condemned.store(true, Ordering::Relaxed);
    }

    pub fn is_condemned(&self) -> bool {
        self.is_condemned.load(Ordering::Relaxed)
    }

    pub fn get(&self, probe: &Probe) -> StoreResult<Option<u64>> {
        self.read(|table| {
            if !table.metadata.key_range.contains_key(probe.key) {
                return Ok(None);
            }
            let found = table.get(probe.key, SeqNo::MAX, probe.hash).read_from(&self.path)?;
            let offset = found.map(|item| encoding::decode(&item.value));
            offset.transpose().map_err(|error| damaged(&self.path, error))
        })
    }

    /// The first `limit` keys above `after`, which are objects' ids.
    pub fn objects(&self, after: &str, limit: usize) -> StoreResult<Vec<ObjectId>> {
        let parse = |item: lsm_tree::Result<InternalValue>| {
            let key = item.read_from(&self.path)?.key.user_key;
            String::from_utf8_lossy(&key).parse().map_err(|error| damaged(&self.path, error))
        };
        let above = (Bound::Excluded(UserKey::from(after)), Bound::Unbounded);
        self.read(|table| table.range(above).take(limit).map(parse).collect())
    }

    /// The first `limit` keys above `after`, with their offsets.
    pub fn keys(&self, after: Option<&[u8]>, limit: usize) -> StoreResult<Vec<(Vec<u8>, u64)>> {
        let parse = |item: lsm_tree::Result<InternalValue>| {
            let InternalValue { key, value } = item.read_from(&self.path)?;
            let offset = encoding::decode(&value).map_err(|error| damaged(&self.path, error))?;
            Ok((key.user_key.to_vec(), offset))
        };
        let above = after.map_or(Bound::Unbounded, |key| Bound::Excluded(UserKey::from(key)));
        self.read(|table| table.range((above, Bound::Unbounded)).take(limit).map(parse).collect())
    }

    pub(super) fn scan(&self) -> StoreResult<Scanner> {
        self.read(|table| table.scan().read_from(&self.path))
    }

    pub fn delete(&self) -> StoreResult<()> {
        fault::delete(&self.path)
    }

    fn read<T>(&self, read: impl FnOnce(&Table) -> StoreResult<T>) -> StoreResult<T> {
        let table = self.table.as_ref().map_err(|damage| StoreError::Damaged(damage.clone()))?;
        read(table).within(self.part())
    }
}

fn recover(path: &Path, shelf: &Shelf, description: &Description) -> StoreResult<Table> {
    if Tail::of(path)? != description.tail {
        return Err(damaged(path, "its end is not as it was written"));
    }
    let (unchecked, cache) = (Checksum::from_raw(0), shelf.cache.clone());
    let pin = description.is_resident;
    Table::recover(path.into(), unchecked, 0, 0, cache, None, pin, pin).read_from(path)
}

/// Takes at least one key, in rising order.
pub(super) struct RunWriter {
    label: Label,
    path: PathBuf,
    writer: Writer,
    keys: u64,
    covers: Option<(u64, u64)>,
    is_resident: bool,
    value: Vec<u8>,
}

impl RunWriter {
    pub fn new(shelf: &Shelf, label: Label, keys_at_most: u64) -> StoreResult<Self> {
        let path = shelf.run_path(label.number);
        let is_resident = keys_at_most <= RESIDENT_KEYS_MAX;
        let mut writer = Writer::new(path.clone(), label.number, label.tier).at(&path)?;
        if !is_resident {
            writer = writer.use_partitioned_filter().use_partitioned_index();
        }
        writer = writer.use_bloom_policy(BloomConstructionPolicy::BitsPerKey(FILTER_BITS_PER_KEY));
        Ok(Self { label, path, writer, keys: 0, covers: None, is_resident, value: Vec::new() })
    }

    pub fn keys(&self) -> u64 {
        self.keys
    }

    pub fn number(&self) -> u64 {
        self.label.number
    }

    pub fn cover(&mut self, offsets: &RangeInclusive<u64>) {
        let (first, last) = self.covers.unwrap_or((u64::MAX, 0));
        self.covers = Some((first.min(*offsets.start()), last.max(*offsets.end())));
    }

    pub fn put(&mut self, key: &[u8], offset: u64) -> StoreResult<()> {
        self.cover(&(offset..=offset));
        self.value.clear();
        encoding::encode_into(&offset, &mut self.value);
        self.copy(InternalValue::from_components(key, self.value.as_slice(), 0, ValueType::Value))
    }

    pub fn copy(&mut self, item: InternalValue) -> StoreResult<()> {
        self.keys += 1;
        self.writer.write(item).at(&self.path)
    }

    /// Syncs the file and its directory.
    pub fn finish(self, shelf: &Shelf) -> StoreResult<Arc<Run>> {
        let Self { label, path, writer, keys, covers, is_resident, value: _ } = self;
        let written = writer.finish().at(&path)?.zip(covers);
        let ((_, hash), (first, last)) = written.expect("a run has a key");
        let (covers, hash, tail) = (first..=last, hash.into_u128(), Tail::of(&path)?);
        Run::open(shelf, Description { label, keys, covers, hash, is_resident, tail })
    }

    pub fn abandon(self) -> StoreResult<()> {
        fault::delete(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const KEYS: u64 = 8000;

    fn shelf(dir: &Path) -> Shelf {
        Shelf {
            dir: dir.into(),
            keys_per_piece: KEYS_PER_PIECE,
            room: Room::default(),
            cache: Arc::new(Cache::with_capacity_bytes(1 << 20)),
        }
    }

    /// Holds the even numbers, and is laid out as a run too large to stay in memory is.
    fn large_run(shelf: &Shelf) -> Arc<Run> {
        let label =
            Label { number: 0, whole: 0, tier: 0, first_saved: Time(0), last_saved: Time(0) };
        let mut writer = RunWriter::new(shelf, label, RESIDENT_KEYS_MAX + 1).unwrap();
        (0..KEYS).for_each(|n| writer.put(&(n * 2).to_be_bytes(), n * 2).unwrap());
        writer.finish(shelf).unwrap()
    }

    fn check(run: &Run, step: usize) -> StoreResult<()> {
        for n in (0..KEYS * 2 + 10).step_by(step) {
            let expected = (n.is_multiple_of(2) && n < KEYS * 2).then_some(n);
            assert_eq!(run.get(&Probe::new(&n.to_be_bytes()))?, expected);
        }
        Ok(())
    }

    fn count_by_pages(run: &Run) -> StoreResult<u64> {
        let (mut count, mut after) = (0, None::<Vec<u8>>);
        loop {
            let mut page = run.keys(after.as_deref(), 3000)?;
            count += page.len() as u64;
            let Some((last, _)) = page.pop() else { return Ok(count) };
            after = Some(last);
        }
    }

    #[test]
    fn a_large_run_is_read_in_parts_even_after_its_file_is_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let run = large_run(&shelf(dir.path()));
        run.delete().unwrap();
        assert_eq!(run.table.as_ref().unwrap().pinned_filter_size(), 0);
        check(&run, 1).unwrap();
    }

    #[test]
    fn a_flipped_bit_in_a_large_run_never_hides_or_changes_a_key() {
        let dir = tempfile::tempdir().unwrap();
        let sound = large_run(&shelf(dir.path()));
        let bytes = fs::read(&sound.path).unwrap();
        let file = File::options().write(true).open(&sound.path).unwrap();
        let tail = bytes.len() - TAIL_BYTES as usize;
        for offset in (0..tail).step_by(41).chain(tail..bytes.len()) {
            file.write_all_at(&[bytes[offset] ^ 0x40], offset as u64).unwrap();
            let run = Run::open(&shelf(dir.path()), sound.description.clone());
            let result = run.and_then(|run| check(&run, 51));
            assert!(matches!(result, Ok(()) | Err(StoreError::Damaged(_))), "byte {offset}");
            let run = Run::open(&shelf(dir.path()), sound.description.clone());
            let listed = run.and_then(|run| count_by_pages(&run));
            assert!(matches!(listed, Ok(KEYS) | Err(StoreError::Damaged(_))), "byte {offset}");
            file.write_all_at(&bytes[offset..=offset], offset as u64).unwrap();
        }
    }
}
