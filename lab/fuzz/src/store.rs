//! A store's manifest, and the chunks in which it sends its files to a peer.
//!
//! A checksum would stop nearly every input at the door, and the store's own tests show that it
//! does. So these targets edit the bytes, and then put the checksums right. A manifest ends with
//! the rows of an unfinished block, so edits reach the parser of rows too. See [`edit`].

use std::fs;
use std::path::Path;
use std::sync::Arc;

use hopwire_model::{
    AttemptId, Call, Checkpoint, Checkpoints, Chunk, Claim, Digest, Gathering, HistoryId,
    HistoryStore, LogPosition, NodeId, ObjectId, Record, Repairs, ReplicaId, Revision, Seq,
    StoreResult, Time, Upkeep, Verdict, Write,
};
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Options, Storage};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Target;
use crate::programs::probe_call;

const PEER: ReplicaId = ReplicaId::founding(NodeId(1));

const HEADER_BYTES: usize = 8;
const HASH_BYTES: usize = 8;
const TRANSACTIONS: u8 = 29;
const OBJECTS: u8 = 2;

struct Opened {
    store: FileStore,
    storage: Storage,
}

fn open(folder: &Path) -> StoreResult<Opened> {
    let options =
        Options { reads_block: true, is_scratch: true, chunk_bytes: 4 << 10, ..Options::tiny() };
    let storage = Storage::new(Arc::new(OsFileSystem), options);
    Ok(Opened { store: storage.open(&folder.join("store"), || {})?.0, storage })
}

fn object(number: u8) -> ObjectId {
    format!("cell:{}", number % OBJECTS).parse().unwrap()
}

fn call(number: u8) -> Call {
    Call { key: number.to_string().into(), ..probe_call("cell:a", "run", &[]) }
}

fn id(number: u8) -> HistoryId {
    HistoryId::cut_at(Time(number.into()))
}

/// Leaves a file of every kind, an open segment and an unfinished block.
fn fill(folder: &Path, transactions: u8) -> Opened {
    let Opened { mut store, storage } = open(folder).unwrap();
    for number in 1..=transactions {
        transact(&mut store, number).unwrap();
        let segment = store.open_segment();
        if number % 5 == 0 {
            store.upkeep(&Upkeep::Seal { segment, previous: None }).unwrap();
        } else if number == 16 {
            store.upkeep(&Upkeep::CloseIndex { segments: segment }).unwrap();
        }
    }
    let position = LogPosition { term: 1, index: transactions.into() };
    store
        .begin_checkpoint(Checkpoint { position, memory: "state".into(), ..Checkpoint::default() })
        .unwrap();
    storage.run_jobs();
    Opened { store, storage }
}

fn transact(store: &mut FileStore, number: u8) -> StoreResult<()> {
    let (object, write) =
        (object(number), Some(Write::Put(Revision::new(Time(1), 1), "fields".into())));
    let claim = Claim { object, revision: Revision::UNBORN, tallies: Default::default(), write };
    store.append_claim(&claim, id(number), "key".into())?;
    let record = Record {
        call: call(number),
        program: Digest::default(),
        time: id(number).time,
        verdict: Verdict::Returned("result".into()),
        appended: vec![claim.object],
        attempt: AttemptId { time: id(number).time, serial: 1 },
        attempts: 1,
        leased: Vec::new(),
        hops: 0,
        send: Default::default(),
    };
    store.record(call(number).receipt_key(), id(number), &record)
}

/// Stops at the first error, as a replica does.
fn read_everything(Opened { store, storage }: &mut Opened) -> StoreResult<Vec<Chunk>> {
    storage.run_jobs();
    store.poll_repairs()?;
    for number in 1..=TRANSACTIONS {
        store.receipt(call(number).receipt_key())?;
        store.entry_at(&object(number), id(number))?;
        store.entries(&object(number), Seq(u64::from(number / OBJECTS)), 3)?;
    }
    store.objects(hopwire_model::KeyRange::ALL, "", 10, HistoryId::default())?;
    store.stretch(Gathering::new(id(0), id(TRANSACTIONS), usize::MAX))?;
    store.upkeep(&Upkeep::Seal { segment: store.open_segment(), previous: None })?;
    store.upkeep(&Upkeep::CloseIndex { segments: store.open_segment() })?;
    store.begin_export(PEER)?;
    let chunk = |number| {
        store.export(PEER, number).ok()?;
        storage.run_jobs();
        store.export(PEER, number).transpose()
    };
    (0..1000).map_while(chunk).collect()
}

/// Each edit is two bytes of place, one that says how much to remove and to insert, and the bytes
/// to insert.
pub(crate) fn edit(bytes: &mut Vec<u8>, mut edits: &[u8]) {
    while let [low, high, sizes, rest @ ..] = edits {
        let start = usize::from(u16::from_le_bytes([*low, *high])) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(sizes >> 4));
        let inserted;
        (inserted, edits) = rest.split_at(rest.len().min(usize::from(sizes & 15)));
        bytes.splice(start..end, inserted.iter().copied());
    }
}

/// A large number in place of one byte, all through the first `bytes`.
pub(crate) fn seeds(bytes: usize) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes as u16)
        .step_by(3)
        .map(|place| [&place.to_le_bytes()[..], &[0x13, 0xff, 0xff, 0x7f]].concat())
}

pub struct Files {
    sound: TempDir,
    /// Without its checksums.
    manifest: Vec<u8>,
}

impl Files {
    pub fn new() -> Self {
        let sound = tempfile::tempdir().unwrap();
        drop(fill(sound.path(), TRANSACTIONS));
        let sealed = fs::read(sound.path().join("store/manifest")).unwrap();
        let target =
            Self { sound, manifest: sealed[HEADER_BYTES..sealed.len() - HASH_BYTES].into() };
        assert!(!target.read(&[]).unwrap().is_empty());
        target
    }

    fn read(&self, edits: &[u8]) -> StoreResult<Vec<Chunk>> {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path().join("store");
        fs::create_dir(&dir).unwrap();
        for file in self.sound.path().join("store").read_dir().unwrap().flatten() {
            fs::copy(file.path(), dir.join(file.file_name())).unwrap();
        }
        let mut body = self.manifest.clone();
        edit(&mut body, edits);
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        let sealed =
            [header.as_flattened(), &body, &xxh3_64_with_seed(&body, 0).to_le_bytes()].concat();
        ["manifest", "manifest.copy"]
            .iter()
            .for_each(|it| fs::write(dir.join(it), &sealed).unwrap());
        read_everything(&mut open(folder.path())?)
    }
}

impl Target for Files {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        seeds(self.manifest.len()).collect()
    }

    fn feed(&mut self, input: &[u8]) {
        let _ = self.read(input);
    }
}

pub struct Chunks(Vec<Chunk>);

impl Chunks {
    pub fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let target = Self(read_everything(&mut fill(folder.path(), TRANSACTIONS)).unwrap());
        target.import(0, &[]).unwrap();
        target
    }

    fn import(&self, edited: usize, edits: &[u8]) -> StoreResult<()> {
        let folder = tempfile::tempdir().unwrap();
        // It lags, so it has some of the files.
        let (mut receiver, mut number) = (fill(folder.path(), TRANSACTIONS / 4), 0);
        let mut label = Vec::new();
        while let Some(chunk) = self.0.get(number as usize) {
            let mut body = chunk.data[..chunk.data.len() - HASH_BYTES].to_vec();
            if number as usize == edited % self.0.len() {
                edit(&mut body, edits);
            }
            // Every chunk repeats how the first begins.
            match number {
                0 => label = body.iter().take(24).copied().collect(),
                _ => body.iter_mut().zip(&label).for_each(|(byte, first)| *byte = *first),
            }
            body.extend(xxh3_64_with_seed(&body, number).to_le_bytes());
            number = receiver.store.import(number, &Chunk { data: body.into(), ..*chunk })?;
        }
        receiver.store.finish_import()?;
        read_everything(&mut receiver).map(drop)
    }
}

impl Target for Chunks {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let of = |chunk: usize, bytes| {
            seeds(bytes).map(move |edit| [&[chunk as u8], &edit[..]].concat())
        };
        let others = (1..self.0.len()).flat_map(|chunk| of(chunk, 36));
        of(0, self.0[0].data.len()).chain(others).collect()
    }

    fn feed(&mut self, input: &[u8]) {
        if let [chunk, edits @ ..] = input {
            let _ = self.import(usize::from(*chunk), edits);
        }
    }
}
