//! Writing to a bucket, which has neither appends nor locks.
//!
//! A commit is one compare-and-swap of a manifest. Its new objects are uploaded at the same time, so
//! the manifest holds an inline copy of each object that is not yet known to be in its place.
//! A follower's commits overlap, each in a slot of its own, and [`crate::slots`] says when one counts.
//!
//! A writer fences all earlier ones by swapping every slot. The first takes its [`Claim`] and the
//! manifest that counts. The others keep what they hold, since a commit that one of them waits for may
//! yet arrive and be reported. An object may replace another only once a manifest has committed it, and
//! the catalog only by compare-and-swap. So a write that arrives late can change nothing that is committed.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::files::SLOTS;
use crate::link::{Link, SMALL_BYTES};
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::slots::Slots;
use crate::writer::check_identity;
use crate::{Bucket, Condition, ETag, Error, Identity, Place, Put, Result, conditions, files};

/// A commit repeats up to this much of the history that is on its way, so that it counts even if an
/// earlier commit is held up.
const REPEATED_BYTES_MAX: usize = 128 << 10;
/// Commits that may not form a chain repeat all that is on its way, and so overlap only up to this much.
const UNCHAINED_BYTES_MAX: usize = 8 << 20;
/// An overlapping commit that takes longer cannot keep a follower within its promise.
const OVERLAPPING_WITHIN: Duration = Duration::from_secs(5);
/// The first slot is left to claims, and the last commit that has ended must stay in its slot.
const OVERLAPPING_MAX: usize = SLOTS - 2;
/// Bounds the memory of the uploads that are on their way. History counts twice, with its inline copy.
const OVERLAPPING_BYTES_MAX: usize = 512 << 20;
/// A writer that has lost the first slot goes on in the others until it meets a fence.
const CLAIMS_MAX: usize = 8;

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

/// Until when [`Uploader::settle`] waits.
#[derive(Clone, Copy)]
pub(crate) enum Until {
    Now,
    RoomForAnother,
    AllHaveEnded,
}

pub(crate) struct Uploader {
    place: Place,
    bucket: Arc<dyn Bucket>,
    claim: Claim,
    /// The last under which this writer knows that it stored the first slot.
    held: Option<Claim>,
    has_tested_conditions: bool,
    /// Whether the last claim failed because another writer had changed a slot.
    has_lost_a_swap: bool,
    /// Of what each slot has, as far as this writer knows.
    slots: [Option<ETag>; SLOTS],
    /// That of the last commit to have ended.
    settled_slot: usize,
    /// Of the last manifest that was sent.
    sequence: u64,
    /// Of a stored catalog that is no later than the last that this writer has committed.
    catalog: Option<ETag>,
    /// These three have the objects that may not be in their places.
    uncommitted: BTreeMap<String, Vec<u8>>,
    committed: Objects,
    /// Oldest first, which is how they are settled.
    overlapping: VecDeque<Overlapping>,
    /// Whether a commit may rely on earlier ones, which takes version 2 of the format.
    pub may_chain: bool,
    link: Link,
    last_commit_took: Duration,
    /// When the last commit took the objects that had been gathered.
    sealed_at: Instant,
}

/// Concurrent uploads: a manifest for each of `slots`, and then objects.
struct Round {
    slots: Vec<usize>,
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
            has_tested_conditions: false,
            has_lost_a_swap: false,
            settled_slot: 0,
            slots: Default::default(),
            sequence: 0,
            catalog: None,
            uncommitted: BTreeMap::new(),
            committed: BTreeMap::new(),
            overlapping: VecDeque::new(),
            may_chain: true,
            link: Link::default(),
            last_commit_took: Duration::ZERO,
            sealed_at: Instant::now(),
        }
    }

    /// Takes the backup over, or begins it. A writer that has been fenced cannot take it back.
    pub fn claim(&mut self, identity: Identity) -> Result<Manifest> {
        self.overlapping.drain(..).for_each(|it| drop(it.thread.join()));
        for _ in 1..CLAIMS_MAX {
            match self.claim_once(identity) {
                Err(Error::Io { .. })
                    if self.has_lost_a_swap
                        || (self.has_slots() && self.held == Some(self.claim)) => {}
                claimed => return claimed,
            }
        }
        self.claim_once(identity)
    }

    fn claim_once(&mut self, identity: Identity) -> Result<Manifest> {
        self.claim.attempt += 1;
        self.has_lost_a_swap = false;
        let root = &self.place.path().to_owned();
        let path = root.join(files::MANIFEST);
        let mut found = self.bucket.get_all(&[files::CATALOG, files::MANIFEST].map(Into::into));
        let (first, replaces) = match if_found(found.remove(1)).at(&path)? {
            Some((bytes, tag)) => (Manifest::decode(&path, bytes)?, Some(tag)),
            None if self.held.is_some() => return Err(Error::damaged(&path, "it is missing")),
            None if self.bucket.is_empty().at(root)? => (Manifest::empty(identity), None),
            None => return Err(Error::NotEmpty(root.into())),
        };
        let catalog = if_found(found.remove(0)).at(&root.join(files::CATALOG))?;
        check_identity(root, first.identity, identity)?;
        match first.claim {
            None if replaces.is_some() => return Err(Error::Copied(root.into())),
            Some(last) if self.held.is_some() && last.writer != self.claim.writer => {
                return Err(Error::TakenOver(root.into()));
            }
            _ => {}
        }
        if !self.has_tested_conditions {
            conditions::check(root, &*self.bucket)?;
            self.has_tested_conditions = true;
        }
        let others = if first.sequence > 0 { self.read_other_slots() } else { Vec::new() };
        let slots = Slots::decode(root, first, others.into_iter())?;
        let manifest = Manifest { claim: Some(self.claim), ..slots.counting() };
        // A commit that will never count may have a higher sequence, and must not pass for one of these.
        (self.slots[0], self.sequence) = (replaces, slots.last_sequence());
        (self.uncommitted, self.catalog, self.settled_slot) = Default::default();
        self.committed = manifest.inline.objects().collect();
        let claim = manifest.encode();
        let fence = |found: Manifest| Manifest { fenced_by: manifest.claim, ..found }.encode();
        let fences = slots.into_others().map(|found| found.map_or_else(|| claim.clone(), fence));
        let manifests = [claim.clone()].into_iter().chain(fences).enumerate().collect();
        self.upload(Objects::new(), manifests)?;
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
        self.commit_in(manifest, 1)
    }

    /// Whether commits can overlap yet.
    pub fn has_slots(&self) -> bool {
        self.sequence > 0
    }

    /// A commit that makes the other slots. If an earlier try has left some, it fails, and the next claim
    /// takes them over.
    pub fn make_slots(&mut self, manifest: &Manifest) -> Result<()> {
        self.sequence = 1;
        self.commit_in(manifest, SLOTS)
    }

    /// Commits in the first so many `slots`.
    fn commit_in(&mut self, manifest: &Manifest, slots: usize) -> Result<()> {
        let (mut new, mut first) = (self.seal(), None);
        let bytes = bytes_of(&new);
        if self.link.prefers_two_rounds(bytes) {
            let (left, took) = self.upload(new, Vec::new())?;
            (new, first) = (left, Some(took));
        }
        let contents = self.encode(manifest, manifest, &new);
        let (left, last) =
            self.upload(new, (0..slots).map(|it| (it, contents.clone())).collect())?;
        match first {
            Some(took) => self.link.note_objects(bytes, took),
            None => self.link.note_slow_commit(last),
        }
        self.note_commit(0, left, last);
        Ok(())
    }

    /// How long after one commit of a follower the next may begin. `None` if it must wait for that one's end.
    pub fn spacing(&self) -> Option<Duration> {
        // Otherwise a very slow server would get its commits in bursts, with long waits for a slot between.
        let took = Some(self.last_commit_took).filter(|&took| took > OVERLAPPING_WITHIN);
        let gathered = self.uncommitted.values().map(Vec::len).sum();
        let may_overlap = !self.link.is_too_narrow_for(gathered, self.sealed_at.elapsed());
        may_overlap.then(|| took.unwrap_or_default() / OVERLAPPING_MAX as u32)
    }

    /// The last commit that is on its way, and when it began.
    pub fn last_begun(&self) -> Option<(&Manifest, Instant)> {
        self.overlapping.back().map(|it| (&it.manifest, it.began))
    }

    /// Begins a commit, once there are slots and [`Self::settle`] has made room. `ended` is the last to have ended.
    pub fn begin(&mut self, manifest: &Manifest, ended: &Manifest) {
        self.sequence += 1;
        // On a slow server the slots are taken in turn, so a writer soon meets any that a rival has fenced.
        let previous = self.overlapping.back().map_or(0, |it| it.round.slots[0]);
        let is_free = |slot: &usize| {
            ![0, self.settled_slot].contains(slot)
                && self.overlapping.iter().all(|it| it.round.slots[0] != *slot)
        };
        let mut in_turn = (previous..previous + SLOTS).map(|slot| slot % SLOTS);
        let slot = in_turn.find(is_free).expect("settling leaves one free");
        let new = self.seal();
        let contents = self.encode(manifest, ended, &new);
        let round = self.plan(new, vec![(slot, contents)]);
        let (bucket, puts, began) = (self.bucket.clone(), round.puts.clone(), Instant::now());
        let thread = thread::spawn(move || send(&*bucket, &puts));
        let manifest = manifest.clone();
        self.overlapping.push_back(Overlapping { manifest, round, began, thread });
    }

    /// Makes `committed` the last commit that has ended, as have all before it. Says whether that changed it.
    pub fn settle(&mut self, committed: &mut Manifest, until: Until) -> Result<bool> {
        let mut has_moved = false;
        loop {
            let must_wait = match until {
                Until::Now => false,
                Until::RoomForAnother => !self.has_room(),
                Until::AllHaveEnded => true,
            };
            let next = self.overlapping.pop_front_if(|it| must_wait || it.thread.is_finished());
            let Some(Overlapping { manifest, round, thread, .. }) = next else {
                return Ok(has_moved);
            };
            let answers = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            let slot = round.slots[0];
            let (left, took) = self.take_answers(round, answers)?;
            if took > OVERLAPPING_WITHIN {
                self.link.note_slow_commit(took);
            }
            self.note_commit(slot, left, took);
            (*committed, has_moved) = (manifest, true);
        }
    }

    fn has_room(&self) -> bool {
        let puts = self.overlapping.iter().flat_map(|it| &it.round.puts);
        self.overlapping.len() < OVERLAPPING_MAX
            && puts.map(|it| it.contents.len()).sum::<usize>() < OVERLAPPING_BYTES_MAX
            && (self.may_chain || self.history_on_its_way() <= UNCHAINED_BYTES_MAX)
    }

    /// In bytes.
    fn history_on_its_way(&self) -> usize {
        let new = self.overlapping.iter().flat_map(|it| &it.round.new);
        new.filter(|(name, _)| is_history(name)).map(|(_, contents)| contents.len()).sum()
    }

    fn seal(&mut self) -> Objects {
        self.sealed_at = Instant::now();
        let new = mem::take(&mut self.uncommitted).into_iter();
        let new = Objects::from_iter(new.map(|(name, object)| (name, object.into())));
        self.committed.retain(|name, _| !new.contains_key(name));
        new
    }

    fn note_commit(&mut self, slot: usize, mut left: Objects, took: Duration) {
        self.committed.append(&mut left);
        // A catalog that is on its way is a later one.
        self.committed
            .retain(|name, _| !self.overlapping.iter().any(|it| it.round.new.contains_key(name)));
        (self.settled_slot, self.last_commit_took) = (slot, took);
    }

    /// The next commit's manifest, with a copy of each object that may not be in its place. It leaves the
    /// new history of the commits on their way to those commits, unless there is little of it.
    fn encode(&self, manifest: &Manifest, ended: &Manifest, new: &Objects) -> Bytes {
        let rounds = || self.overlapping.iter().map(|it| &it.round);
        let repeats = !self.may_chain || self.history_on_its_way() <= REPEATED_BYTES_MAX;
        // Of two catalogs, the later one replaces the earlier here.
        let mut inline = BTreeMap::from_iter(&self.committed);
        for round in rounds() {
            inline.extend(&round.committed);
            inline.extend(round.new.iter().filter(|(name, _)| repeats || !is_history(name)));
        }
        inline.extend(new);
        let pending = if repeats { 0 } else { self.overlapping.len() as u64 };
        let carried = if repeats { Vec::new() } else { ended.ranges.clone() };
        let (inline, sequence) = (inline.into_iter().collect(), self.sequence);
        Manifest { inline, sequence, pending, carried, ..manifest.clone() }.encode()
    }

    fn upload(
        &mut self,
        new: Objects,
        manifests: Vec<(usize, Bytes)>,
    ) -> Result<(Objects, Duration)> {
        let round = self.plan(new, manifests);
        let answers = send(&*self.bucket, &round.puts);
        self.take_answers(round, answers)
    }

    /// `manifests` are by slot.
    fn plan(&mut self, new: Objects, manifests: Vec<(usize, Bytes)>) -> Round {
        let put = |name: &str, contents, condition| Put { name: name.into(), contents, condition };
        let swap = |tag: &Option<ETag>| tag.clone().map_or(Condition::IsAbsent, Condition::Matches);
        let slots = manifests.iter().map(|(slot, _)| *slot).collect();
        let mut puts = Vec::from_iter(manifests.into_iter().map(|(slot, contents)| {
            put(&files::manifest_in(slot), contents, swap(&self.slots[slot]))
        }));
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
        // An upload that shares the link with large ones says as little about the server as they do.
        let is_small = bytes_of(&new) + bytes_of(&committed) <= SMALL_BYTES
            && self.overlapping.iter().all(|it| bytes_of(&it.round.new) <= SMALL_BYTES);
        Round { slots, new, committed, puts, is_small }
    }

    /// Forgets each object that is now in its place. Returns the new ones that are not, and the round's time.
    fn take_answers(
        &mut self,
        round: Round,
        (answers, took): Answers,
    ) -> Result<(Objects, Duration)> {
        let Round { slots, mut new, mut committed, puts, is_small } = round;
        if is_small {
            self.link.note_latency(took);
        }
        let mut slots = slots.into_iter();
        for (Put { name, condition, .. }, answer) in puts.into_iter().zip(answers) {
            let slot = slots.next();
            let tag = match answer {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
                // What is there, as from a writer that was killed, is replaced by the next round.
                Err(_) if condition == Condition::IsAbsent && slot.is_none() => continue,
                // The other write may be this writer's own, sent twice. The next claim tells which.
                Err(_) => {
                    self.has_lost_a_swap = true;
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

fn is_history(name: &str) -> bool {
    files::split_history(name).is_some()
}

fn bytes_of(objects: &Objects) -> usize {
    objects.values().map(Bytes::len).sum()
}
