//! The write-ahead log that all of a node's replicas share.
//!
//! A *batch* holds a *record* for each of many groups' writes, and costs one `pwrite` and one
//! `fdatasync`. A group's log is a run of consecutively numbered records, wherever they lie. So
//! the few that pin the oldest segment can be copied forward one by one, and a missing number
//! tells a group, and that group alone, that it has lost a write.
//!
//! It has no threads. Its owner calls it from one, and syncs its [`EndNote`] from any.

mod end;
mod findings;
mod format;
mod index;
mod replay;
mod scrub;
mod segments;

use std::collections::BTreeMap;
use std::mem;
use std::path::Path;
use std::sync::Arc;

use hopwire_model::{GroupId, Health, LogPosition, LogWrite, SavedLog, StoreError, StoreResult};

pub use self::end::EndNote;
use self::findings::Findings;
use self::format::{Batch, Body, Record, Trailer};
use self::index::{Index, Place};
use self::replay::Replayed;
use self::scrub::Scrubber;
use self::segments::Segments;
use crate::fault::At;
use crate::fs::{FileSystem, PAGE_BYTES};
use crate::{Owner, Room};

/// How much [`Wal::maintain`] copies at once, which a write may have to wait for.
const IDLE_COPY_BYTES: usize = 256 << 10;
/// One huge batch should not keep its memory for good.
const BUFFER_BYTES_KEPT: usize = 4 << 20;

#[derive(Clone)]
pub struct WalOptions {
    /// Another's files are refused. `None` is for tools, and takes the owner that the files name.
    pub owner: Option<Owner>,
    pub room: Room,
    /// Must differ at every start, and be unknown to clients.
    pub seed: u64,
    /// The log is kept, and given up, in files of about this size.
    pub segment_bytes: u64,
    /// Records are copied forward once the segments hold this much more than twice what is needed.
    /// So it also bounds what a start reads.
    pub slack_bytes: u64,
    /// How many files that were given up are kept, to be used again.
    pub spare_segments: usize,
}

impl WalOptions {
    pub fn new(seed: u64) -> Self {
        Self {
            owner: None,
            room: Room::default(),
            seed,
            segment_bytes: 16 << 20,
            slack_bytes: 64 << 20,
            spare_segments: 8,
        }
    }
}

/// The counts are since it was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct WalStats {
    /// Spare segments included.
    pub disk_bytes: u64,
    /// Of the records that groups still need.
    pub live_bytes: u64,
    pub written_bytes: u64,
    /// The part of `written_bytes` that was copied forward.
    pub copied_bytes: u64,
    pub batches: u64,
}

/// Damage is never an error. An error means that the disk has failed, and every later call fails
/// too: after a failed sync, one that succeeds proves nothing. A write waits in [`Room`] for a full disk.
pub struct Wal {
    segments: Segments,
    note: EndNote,
    index: Index,
    next_batch: u64,
    /// The directory's last entry, whether or not it can still be read.
    reach: Option<LogPosition>,
    buffer: Vec<u8>,
    /// What is left to copy out of the oldest segment, last first.
    to_copy: Vec<(GroupId, Place)>,
    is_last_batch_marked: bool,
    scrubber: Scrubber,
    findings: Findings,
    stats: WalStats,
    failure: Option<StoreError>,
}

impl Wal {
    /// With the log of every group that has one. A missing directory is an empty log. The caller
    /// sees to it that nobody else has this one open. Nothing is changed if any file is another's.
    pub fn open(
        fs: Arc<dyn FileSystem>,
        dir: &Path,
        options: WalOptions,
    ) -> StoreResult<(Self, BTreeMap<GroupId, SavedLog>)> {
        let noted = end::read(&*fs, dir)?;
        let mut segments = Segments::find(fs.clone(), dir, options, noted)?;
        let room = segments.options.room.clone();
        room.wait_for(|| fs.create_dir(dir)).at(dir)?;
        // A process that died may have left names that only the page cache knows of.
        fs.sync_path(dir).synced(dir)?;
        let mut findings = Findings::default();
        let Replayed { index, next_batch, mut logs } =
            replay::replay(&mut segments, noted, &mut findings)?;
        if findings.last_segment().is_none() {
            segments.give_back_room()?;
        }
        let reach = logs.get_mut(&GroupId::Directory).and_then(|log| {
            log.reach = noted.and_then(|end| end.reach).filter(|_| !log.has_its_end());
            log.entries.last().map(|entry| entry.position).or(log.reach)
        });
        let note = EndNote::start(fs, room, dir, segments.end(next_batch, reach))?;
        let wal = Self {
            segments,
            note,
            index,
            next_batch,
            reach,
            buffer: Vec::new(),
            to_copy: Vec::new(),
            is_last_batch_marked: false,
            scrubber: Scrubber::default(),
            findings,
            stats: WalStats::default(),
            failure: None,
        };
        Ok((wal, logs))
    }

    /// Blocks until all of `writes` are durable. A crash meanwhile keeps all of them or none.
    pub fn write(&mut self, writes: &[(GroupId, LogWrite)]) -> StoreResult<()> {
        self.unless_failed(|wal| {
            if writes.is_empty() {
                return Ok(());
            }
            let mut batch = wal.begin_batch()?;
            writes.iter().for_each(|(group, write)| wal.index.append(*group, write, &mut batch));
            for (_, write) in writes.iter().filter(|(group, _)| *group == GroupId::Directory) {
                let last = write.entries.last().map(|entry| entry.position);
                wal.reach = last.or(wal.reach.filter(|_| !write.clear));
            }
            // Copying twice as fast as the log grows keeps up with it, and stalls no write for long.
            let budget = 2 * batch.bytes.len().next_multiple_of(PAGE_BYTES as usize);
            wal.copy_forward(&mut batch, budget)?;
            wal.commit(batch)
        })
    }

    /// Forgets a group's entries, term and vote, durably.
    pub fn remove(&mut self, group: GroupId) -> StoreResult<()> {
        self.index.forget_term_and_vote(group);
        self.write(&[(group, LogWrite { clear: true, ..LogWrite::default() })])
    }

    /// Reads one group's log from the disk again. It knows what should be there, so unlike a start
    /// it notices every loss: see [`SavedLog::has_its_end`].
    pub fn read(&mut self, group: GroupId) -> StoreResult<SavedLog> {
        self.unless_failed(|wal| {
            let reach = wal.reach.filter(|_| group == GroupId::Directory);
            let Some(group) = wal.index.group(group) else { return Ok(SavedLog::default()) };
            let mut records = Vec::new();
            for place in &group.places {
                let record = read_record(&wal.segments, place, &mut wal.findings)?;
                records.extend(record.map(|record| (place.number, record.into())));
            }
            let log = replay::assemble(&group.needed, records);
            Ok(SavedLog { reach: reach.filter(|_| !log.has_its_end()), ..log })
        })
    }

    /// Does a little of what is best done while no write waits. Returns whether there is more.
    pub fn maintain(&mut self) -> StoreResult<bool> {
        self.unless_failed(|wal| {
            if wal.findings.last_segment().is_some() || wal.segment_to_empty().is_some() {
                let mut batch = wal.begin_batch()?;
                wal.copy_forward(&mut batch, IDLE_COPY_BYTES)?;
                return wal.commit(batch).map(|()| true);
            }
            wal.mark_last_batch()?;
            if wal.segments.grow()? {
                return Ok(true);
            }
            wal.segments.delete_a_surplus_spare()
        })
    }

    /// Checks about this many bytes, from where the last call left off. [`Self::maintain`] and
    /// [`Self::write`] then repair what it found.
    pub fn scrub(&mut self, bytes: u64) -> StoreResult<()> {
        self.unless_failed(|wal| {
            let passes = wal.findings.scrubs;
            wal.scrubber.advance(bytes, &wal.segments, &mut wal.findings)?;
            if wal.findings.scrubs > passes { wal.mend_note() } else { Ok(()) }
        })
    }

    /// Finds the files that have been deleted, without reading any. They are repaired as after a scrub.
    pub fn check_names(&mut self) -> StoreResult<()> {
        self.unless_failed(|Self { segments, findings, .. }| {
            for (&number, segment) in &segments.needed {
                let path = segment.path(&segments.dir);
                if segments.is_unlinked(number) || !segments.fs.exists(&path).unwrap_or(true) {
                    findings.note(number, format!("{}: it has been deleted", path.display()));
                }
            }
            Ok(())
        })?;
        let Segments { fs, dir, .. } = &self.segments;
        let has_note = fs.exists(&EndNote::path(dir)).unwrap_or(true) && !self.note.is_unlinked();
        if has_note { Ok(()) } else { self.unless_failed(Self::mend_note) }
    }

    fn mend_note(&mut self) -> StoreResult<()> {
        if self.note.mend()? {
            self.findings.note_repaired();
        }
        Ok(())
    }

    pub fn end_note(&self) -> &EndNote {
        &self.note
    }

    /// The groups that have lost a record while they ran. Each must write its log again, from memory.
    pub fn take_damaged(&mut self) -> Vec<GroupId> {
        mem::take(&mut self.findings.groups).into_iter().collect()
    }

    pub fn health(&self) -> Health {
        self.findings.health()
    }

    pub fn stats(&self) -> WalStats {
        let spare_bytes = self.segments.spares.len() as u64 * self.segments.options.segment_bytes;
        let disk_bytes = self.segments.bytes_from(0) + spare_bytes;
        WalStats { disk_bytes, live_bytes: self.index.live_bytes(), ..self.stats }
    }

    fn unless_failed<T>(
        &mut self,
        call: impl FnOnce(&mut Self) -> StoreResult<T>,
    ) -> StoreResult<T> {
        let failure = match self.failure.take() {
            Some(failure) => failure,
            None => match call(self) {
                Ok(value) => return Ok(value),
                Err(error @ (StoreError::Failed(_) | StoreError::Full(_))) => error,
                Err(other) => StoreError::Failed(other.to_string()),
            },
        };
        Err(self.failure.insert(failure).clone())
    }

    fn begin_batch(&mut self) -> StoreResult<Batch> {
        let is_usable = self.segments.active().is_some_and(|active| {
            active.end < self.segments.limit(self.index.live_bytes())
                && Some(active.number) > self.findings.last_segment()
        });
        if !is_usable {
            self.segments.start(self.next_batch)?;
        }
        Ok(self.empty_batch())
    }

    fn empty_batch(&mut self) -> Batch {
        let active = self.segments.active().expect("a segment was started");
        let (segment, salt, offset) = (active.number, active.salt, active.end);
        let mut bytes = mem::take(&mut self.buffer);
        bytes.clear();
        bytes.shrink_to(BUFFER_BYTES_KEPT);
        Batch { number: self.next_batch, segment, salt, offset, records: 0, bytes }
    }

    fn commit(&mut self, mut batch: Batch) -> StoreResult<()> {
        let trailer = self.index.trailer(&batch);
        let oldest = trailer.oldest_segment;
        batch.finish(trailer);
        self.segments.append(&batch)?;
        self.next_batch += 1;
        self.note.write(self.segments.end(self.next_batch, self.reach))?;
        // A repair gives up damaged records, and then only the note says how far they had reached.
        if self.findings.last_segment().is_some() {
            self.note.sync()?;
        }
        self.is_last_batch_marked = false;
        self.stats.batches += 1;
        self.stats.written_bytes += batch.bytes.len() as u64;
        self.buffer = batch.bytes;
        self.findings.release_below(oldest);
        self.segments.release_below(oldest);
        self.segments.delete_a_surplus_spare().map(drop)
    }

    /// A quiet log puts an empty batch after its last, so that damage there costs only the groups that
    /// wrote in it. That needs no sync, since the next real batch takes its number and its place.
    fn mark_last_batch(&mut self) -> StoreResult<()> {
        if self.segments.active().is_some() && !mem::replace(&mut self.is_last_batch_marked, true) {
            let mut batch = self.empty_batch();
            batch.finish(Trailer { is_mark: true, ..self.index.trailer(&batch) });
            self.segments.write(&batch)?;
            self.buffer = batch.bytes;
        }
        Ok(())
    }

    /// The oldest segment, if it is in the way.
    fn segment_to_empty(&self) -> Option<u64> {
        let oldest = self.index.oldest_segment()?;
        let WalOptions { segment_bytes, slack_bytes, ref room, .. } = self.segments.options;
        let slack =
            if room.is_cramped() { segment_bytes } else { slack_bytes.max(2 * segment_bytes) };
        let allowed = slack + 2 * self.index.live_bytes();
        let is_due = Some(oldest) <= self.findings.last_segment()
            || self.segments.bytes_from(oldest) > allowed;
        (is_due && self.segments.active().is_none_or(|it| oldest < it.number)).then_some(oldest)
    }

    /// Adds to `batch` about `budget` bytes of the oldest records, if they are in the way.
    fn copy_forward(&mut self, batch: &mut Batch, budget: usize) -> StoreResult<()> {
        let before = batch.bytes.len();
        while batch.bytes.len() < before + budget {
            let Some((group, old)) = self.to_copy.pop() else {
                let Some(segment) = self.segment_to_empty() else { break };
                self.to_copy = self.index.records_in(segment);
                continue;
            };
            if self.index.is_needed(group, &old) {
                let record = read_record(&self.segments, &old, &mut self.findings)?;
                let new = record.map(|record| old.moved(batch.segment, batch.push(record)));
                if new.is_none() {
                    self.findings.groups.insert(group);
                }
                self.index.relocate(group, &old, new);
            }
        }
        self.stats.copied_bytes += (batch.bytes.len() - before) as u64;
        Ok(())
    }
}

/// `None` if it is damaged beyond correction.
fn read_record(
    segments: &Segments,
    place: &Place,
    findings: &mut Findings,
) -> StoreResult<Option<Record<'static>>> {
    let read = segments.reader(place.segment).and_then(|reader| reader.frame(&place.extent));
    let frame = findings.unless_damaged(place.segment, read)?.flatten();
    if frame.as_ref().is_none_or(|frame| !frame.is_intact) {
        let path = segments.needed[&place.segment].path(&segments.dir);
        let what = format!("{}: bad frame at byte {}", path.display(), place.extent.start);
        findings.note(place.segment, what);
    }
    Ok(frame.and_then(|frame| match frame.body {
        Body::Record(record) => Some(record),
        Body::Trailer(_) => None,
    }))
}
