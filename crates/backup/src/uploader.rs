//! Writing to a bucket, which has neither appends nor locks.
//!
//! A commit is one compare-and-swap of a manifest. Its new objects are uploaded at the same time, so
//! the manifest holds an inline copy of each object that is not yet known to be in its place.
//! On a slow server commits overlap, each in a slot of its own, and each holds all that the earlier ones do.
//!
//! A writer fences all earlier ones by putting its [`Claim`] in every slot, with the latest manifest of
//! any. An object may replace another only once a manifest has committed it, and the catalog only by
//! compare-and-swap. So a write that arrives late can change nothing that is committed.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::files::SLOTS;
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::writer::check_identity;
use crate::{Bucket, Condition, ETag, Error, Identity, Place, Put, Result, files};

/// The time of an upload of up to this size is taken for the server's latency.
const SMALL_BYTES: usize = 128 << 10;
/// If a commit takes longer, a cut that stands for two of them gets too old.
const SERIAL_WITHIN: Duration = Duration::from_secs(2);
/// From the start of one overlapping commit to the end of the next. The rest of 5 s is for fetching.
const OVERLAPPING_WITHIN: Duration = Duration::from_millis(3_500);
/// Every commit that overlaps repeats what is on its way.
const OVERLAPPING_BYTES_MAX: usize = 8 << 20;
/// A writer that has lost the first slot may go on in the others until it learns of that.
const CLAIMS_MAX: usize = 4;

/// A fencing token. A writer makes a new attempt after each failure, whose writes may yet arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    writer: u64,
    attempt: u64,
}

/// By name.
type Objects = BTreeMap<String, Bytes>;
/// To each put, and how long they took together.
type Answers = (Vec<io::Result<ETag>>, Duration);

pub(crate) struct Uploader {
    place: Place,
    bucket: Arc<dyn Bucket>,
    claim: Claim,
    /// The last under which this writer knows that it stored the first slot.
    held: Option<Claim>,
    /// Of what each slot has, as far as this writer knows.
    slots: [Option<ETag>; SLOTS],
    /// Of the last manifest that was sent.
    sequence: u64,
    /// Of a stored catalog that is no later than the last that this writer has committed.
    catalog: Option<ETag>,
    /// These three have the objects that may not be in their places.
    uncommitted: BTreeMap<String, Vec<u8>>,
    committed: Objects,
    /// Oldest first, which is how they are settled.
    overlapping: VecDeque<Overlapping>,
    /// How long the last small round of uploads took.
    latency: Duration,
    last_commit_took: Duration,
    /// Whether the last commit's objects took over twice the latency. Inline copies would then cost more than a round.
    is_link_full: bool,
}

/// Concurrent uploads: a manifest for each of `slots`, and then objects.
struct Round {
    slots: Range<usize>,
    new: Objects,
    committed: Objects,
    puts: Vec<Put>,
    is_small: bool,
}

struct Overlapping {
    manifest: Manifest,
    round: Round,
    began: Instant,
    thread: JoinHandle<Answers>,
}

impl Uploader {
    pub fn new(place: &Place, bucket: Arc<dyn Bucket>) -> Self {
        Self {
            place: place.clone(),
            bucket,
            claim: Claim { writer: RandomState::new().hash_one(std::process::id()), attempt: 0 },
            held: None,
            slots: Default::default(),
            sequence: 0,
            catalog: None,
            uncommitted: BTreeMap::new(),
            committed: BTreeMap::new(),
            overlapping: VecDeque::new(),
            latency: Duration::ZERO,
            last_commit_took: Duration::ZERO,
            is_link_full: true,
        }
    }

    /// Takes the backup over, or begins it. A writer that has been fenced cannot take it back.
    pub fn claim(&mut self, identity: Identity) -> Result<Manifest> {
        self.overlapping.drain(..).for_each(|it| drop(it.thread.join()));
        for _ in 1..CLAIMS_MAX {
            match self.claim_once(identity) {
                Err(Error::Io { .. }) if self.sequence > 0 && self.held == Some(self.claim) => {}
                claimed => return claimed,
            }
        }
        self.claim_once(identity)
    }

    fn claim_once(&mut self, identity: Identity) -> Result<Manifest> {
        self.claim.attempt += 1;
        let root = &self.place.path().to_owned();
        let path = root.join(files::MANIFEST);
        let mut found = self.bucket.get_all(&[files::CATALOG, files::MANIFEST].map(Into::into));
        let (mut manifest, replaces) = match if_found(found.remove(1)).at(&path)? {
            Some((bytes, tag)) => (Manifest::decode(&path, bytes)?, Some(tag)),
            None if self.held.is_some() => return Err(Error::damaged(&path, "it is missing")),
            None if self.bucket.is_empty().at(root)? => (Manifest::empty(identity), None),
            None => return Err(Error::NotEmpty(root.into())),
        };
        let catalog = if_found(found.remove(0)).at(&root.join(files::CATALOG))?;
        check_identity(root, manifest.identity, identity)?;
        match manifest.claim {
            None if replaces.is_some() => return Err(Error::Copied(root.into())),
            Some(last) if self.held.is_some() && last.writer != self.claim.writer => {
                return Err(Error::TakenOver(root.into()));
            }
            _ => {}
        }
        let slots = if manifest.sequence > 0 { SLOTS } else { 1 };
        if slots > 1 {
            manifest = manifest.or_later(root, self.read_other_slots().into_iter())?;
        }
        manifest.claim = Some(self.claim);
        (self.slots[0], self.sequence) = (replaces, manifest.sequence);
        (self.uncommitted, self.catalog) = Default::default();
        self.committed = manifest.inline.objects().collect();
        self.upload(Objects::new(), &manifest, 0..slots)?;
        // Only the claim's success shows that this catalog was no later than that manifest.
        self.catalog = self.catalog.take().or(catalog.map(|(_, tag)| tag));
        Ok(manifest)
    }

    fn read_other_slots(&mut self) -> Vec<io::Result<Bytes>> {
        let found = self.bucket.get_all(&Vec::from_iter((1..SLOTS).map(files::manifest_in)));
        for (tag, found) in self.slots[1..].iter_mut().zip(&found) {
            *tag = found.as_ref().ok().map(|(_, tag)| tag.clone());
        }
        found.into_iter().map(|found| Ok(found?.0)).collect()
    }

    /// Whether the object is still being gathered, and so can take more.
    pub fn is_open(&self, path: &Path) -> bool {
        self.uncommitted.contains_key(&self.place.name_of(path))
    }

    pub fn append(&mut self, path: &Path, parts: [&[u8]; 2]) {
        let object = self.uncommitted.entry(self.place.name_of(path)).or_default();
        parts.into_iter().for_each(|part| object.extend_from_slice(part));
    }

    pub fn replace(&mut self, path: &Path, contents: &[u8]) {
        self.uncommitted.insert(self.place.name_of(path), contents.into());
    }

    pub fn forget_uncommitted(&mut self) {
        self.uncommitted.clear();
    }

    /// No commit may be on its way.
    pub fn commit(&mut self, manifest: &Manifest) -> Result<()> {
        self.sequence += u64::from(self.sequence > 0);
        self.commit_in(manifest, 0..1)
    }

    fn commit_in(&mut self, manifest: &Manifest, slots: Range<usize>) -> Result<()> {
        let (mut new, mut first) = (self.seal(), None);
        if self.is_link_full && bytes_of(&new) > SMALL_BYTES {
            let (left, took) = self.upload(new, manifest, 0..0)?;
            (new, first) = (left, Some(took));
        }
        let (left, last) = self.upload(new, manifest, slots)?;
        self.note_commit(left, first.unwrap_or(last));
        Ok(())
    }

    /// How long after one commit the next should begin, if that is before it has ended.
    pub fn spacing(&self) -> Option<Duration> {
        let (took, gathered) = (self.last_commit_took, self.uncommitted.values().map(Vec::len));
        let bytes = bytes_of(&self.unplaced()) + gathered.sum::<usize>();
        (took > SERIAL_WITHIN && !self.is_link_full && bytes <= OVERLAPPING_BYTES_MAX)
            .then(|| OVERLAPPING_WITHIN.saturating_sub(took).max(took / (SLOTS as u32 - 1)))
    }

    /// The last commit that is on its way, and when it began.
    pub fn last_begun(&self) -> Option<(&Manifest, Instant)> {
        self.overlapping.back().map(|it| (&it.manifest, it.began))
    }

    /// Begins a commit, after [`Self::settle`]. Says whether it has ended too, as a backup's first
    /// does, which makes the other slots.
    pub fn begin(&mut self, manifest: &Manifest) -> Result<bool> {
        self.sequence += 1;
        if self.sequence == 1 {
            // If an earlier try has left some, this fails, and the next claim replaces them.
            return self.commit_in(manifest, 0..SLOTS).map(|()| true);
        }
        let is_free =
            |slot: &usize| self.overlapping.iter().all(|it| it.round.slots.start != *slot);
        let slot = (0..SLOTS).find(is_free).expect("settling leaves one free");
        let new = self.seal();
        let round = self.plan(new, manifest, slot..slot + 1);
        let (bucket, puts, began) = (self.bucket.clone(), round.puts.clone(), Instant::now());
        let thread = thread::spawn(move || send(&*bucket, &puts));
        self.overlapping.push_back(Overlapping {
            manifest: manifest.clone(),
            round,
            began,
            thread,
        });
        Ok(false)
    }

    /// Makes `committed` the last commit to have ended. It waits for `all`, or else until a slot is free.
    pub fn settle(&mut self, committed: &mut Manifest, all: bool) -> Result<()> {
        let mut must_wait = all || self.overlapping.len() == SLOTS;
        while let Some(it) =
            self.overlapping.pop_front_if(|it| must_wait || it.thread.is_finished())
        {
            let answers = it.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            let (left, took) = self.take_answers(it.round, answers)?;
            self.note_commit(left, took);
            (*committed, must_wait) = (it.manifest, all);
        }
        Ok(())
    }

    fn seal(&mut self) -> Objects {
        let new = mem::take(&mut self.uncommitted).into_iter();
        let new = Objects::from_iter(new.map(|(name, object)| (name, object.into())));
        self.committed.retain(|name, _| !new.contains_key(name));
        new
    }

    fn note_commit(&mut self, mut left: Objects, took: Duration) {
        self.committed.append(&mut left);
        // A catalog that is on its way is a later one.
        self.committed
            .retain(|name, _| !self.overlapping.iter().any(|it| it.round.new.contains_key(name)));
        (self.last_commit_took, self.is_link_full) = (took, took > 2 * self.latency);
    }

    /// The latest under each name.
    fn unplaced(&self) -> Objects {
        let rounds = self.overlapping.iter().map(|it| &it.round);
        let all =
            self.committed.iter().chain(rounds.flat_map(|it| it.committed.iter().chain(&it.new)));
        let mut latest = Objects::new();
        latest.extend(all.map(|(name, contents)| (name.clone(), contents.clone())));
        latest
    }

    fn upload(
        &mut self,
        new: Objects,
        manifest: &Manifest,
        slots: Range<usize>,
    ) -> Result<(Objects, Duration)> {
        let round = self.plan(new, manifest, slots);
        let answers = send(&*self.bucket, &round.puts);
        self.take_answers(round, answers)
    }

    fn plan(&mut self, new: Objects, manifest: &Manifest, slots: Range<usize>) -> Round {
        let put = |name: &str, contents, condition| Put { name: name.into(), contents, condition };
        let swap = |tag: &Option<ETag>| tag.clone().map_or(Condition::IsAbsent, Condition::Matches);
        let mut unplaced = self.unplaced();
        unplaced.extend(new.clone());
        let mut puts = Vec::new();
        if !slots.is_empty() {
            let (inline, sequence) = (unplaced.iter().collect(), self.sequence);
            let contents = Manifest { inline, sequence, ..manifest.clone() }.encode();
            puts.extend(slots.clone().map(|slot| {
                put(&files::manifest_in(slot), contents.clone(), swap(&self.slots[slot]))
            }));
        }
        let committed = mem::take(&mut self.committed);
        puts.extend(committed.iter().chain(&new).filter_map(|(name, contents)| {
            let condition = match &**name {
                files::CATALOG if new.contains_key(name) => return None,
                _ if new.contains_key(name) => Condition::IsAbsent,
                files::CATALOG => swap(&self.catalog),
                _ => Condition::None,
            };
            Some(put(name, contents.clone(), condition))
        }));
        Round { slots, new, committed, puts, is_small: bytes_of(&unplaced) <= SMALL_BYTES }
    }

    /// Forgets each object that is now in its place. Returns the new ones that are not, and the round's time.
    fn take_answers(
        &mut self,
        round: Round,
        (answers, took): Answers,
    ) -> Result<(Objects, Duration)> {
        let Round { mut slots, mut new, mut committed, puts, is_small } = round;
        if is_small {
            self.latency = took;
        }
        for (Put { name, condition, .. }, answer) in puts.into_iter().zip(answers) {
            let slot = slots.next();
            let tag = match answer {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
                // What is there, as from a writer that was killed, is replaced by the next round.
                Err(_) if condition == Condition::IsAbsent && slot.is_none() => continue,
                // The other write may be this writer's own, sent twice. The next claim tells which.
                Err(_) => {
                    Err(io::Error::other("it has changed, perhaps by another `hopwire backup`"))
                }
                stored => stored,
            };
            let tag = Some(tag.at(&self.place.path().join(&name))?);
            match slot {
                Some(0) => (self.slots[0], self.held) = (tag, Some(self.claim)),
                Some(slot) => self.slots[slot] = tag,
                None if name == files::CATALOG => self.catalog = tag,
                None => {}
            }
            new.remove(&name);
            committed.remove(&name);
        }
        self.committed.append(&mut committed);
        Ok((new, took))
    }
}

fn send(bucket: &dyn Bucket, puts: &[Put]) -> Answers {
    let began = Instant::now();
    (bucket.put_all(puts), began.elapsed())
}

fn bytes_of(objects: &Objects) -> usize {
    objects.values().map(Bytes::len).sum()
}
