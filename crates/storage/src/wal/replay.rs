//! Reading the log at a start, a segment at a time.
//!
//! Only the very last batch can have been torn by a crash, and only if the end note does not count it.
//! It is dropped if any of it is missing. Anything else that is missing was once synced. That is damage,
//! and costs the records that it touched. If nothing says whose those were, every group has lost its end.

use std::collections::BTreeMap;
use std::ops::Range;

use hopwire_model::{GroupId, LogWrite, SavedLog, StoreResult};

use super::end::End;
use super::findings::Findings;
use super::format::{Body, Frame, Trailer};
use super::index::{Group, Index, Place};
use super::segments::Segments;
use crate::fault::At;
use crate::fs::PAGE_BYTES;
use crate::sectors::{Salvaged, read_around};

/// A group whose end may be lost skips so many records' numbers. Those that it wrote may come back, if
/// the disk only refused them, and must not then fill the gap.
const RECORDS_SKIPPED: u64 = 1 << 24;

pub(super) struct Replayed {
    pub index: Index,
    pub next_batch: u64,
    pub logs: BTreeMap<GroupId, SavedLog>,
}

/// Finds where each of `segments` ends, and which of them are spare.
pub(super) fn replay(
    segments: &mut Segments,
    noted: Option<End>,
    findings: &mut Findings,
) -> StoreResult<Replayed> {
    let (found, is_whole) = settle_the_end(segments)?;
    // Without the note, nothing says that an incomplete batch was never synced.
    let mut next_batch = noted.map_or(found + u64::from(!is_whole), |end| end.batches.max(found));
    // A mark or a torn batch has the number of a real batch in the next file, and must not pass for it.
    let newest = segments.needed.keys().next_back().copied();
    next_batch += u64::from(noted.is_some_and(|end| end.segments.checked_sub(1) > newest));
    if next_batch > found {
        let newest = newest.unwrap_or(0);
        findings.note(newest, format!("{}: its last writes are lost", segments.dir.display()));
    }
    let oldest = oldest_segment(segments, next_batch)?;
    let needed = segments.needed.split_off(&oldest);
    segments.spares.extend(std::mem::replace(&mut segments.needed, needed).into_values());

    let numbers: Vec<_> = segments.needed.keys().copied().collect();
    let first_batch = segments.needed.values().next().map_or(0, |first| first.first_batch);
    let mut replay = Replay { expected_batch: first_batch, ..Replay::default() };
    let mut expected_segment = oldest;
    for number in numbers {
        if number != expected_segment {
            let dir = segments.dir.display();
            findings.note(expected_segment, format!("{dir}: segment {expected_segment} is lost"));
        }
        expected_segment = number + 1;
        let (batches, frames) = valid_frames(segments, number, next_batch)?;
        let segment = segments.needed.get_mut(&number).expect("it was just listed");
        segment.end = frames.last().map_or(0, Frame::next_offset);
        if let Some(batch) = first_bad_batch(&frames, batches) {
            let path = segment.path(&segments.dir);
            findings.note(number, format!("{}: batch {batch} is bad", path.display()));
        }
        frames.into_iter().for_each(|frame| replay.take(number, frame));
    }
    Ok(replay.finish(next_batch))
}

/// Returns the number of the first batch that does not count, having made all before it durable, and
/// whether the log ends with a whole batch.
fn settle_the_end(segments: &Segments) -> StoreResult<(u64, bool)> {
    let Some(newest) = segments.needed.values().next_back() else { return Ok((0, true)) };
    let (bytes, unreadable) = read(segments, newest.number)?;
    let frames = Frame::scan(&bytes, newest.salt);
    let last = frames.chunk_by(|a, b| a.batch == b.batch).next_back().unwrap_or_default();
    let number = last.first().map_or(newest.first_batch, |frame| frame.batch);
    let start = frames[..frames.len() - last.len()].last().map_or(0, Frame::next_offset);
    let hides_a_batch = |&page: &u64| match last.last().filter(|_| is_complete(last)) {
        Some(end) => page == end.next_offset() && !end.trailer().is_some_and(|it| it.is_mark),
        None => page >= start,
    };
    if unreadable.iter().any(hides_a_batch) {
        // No crash does that, and the page may have held a later batch. So count that one as lost.
        return Ok((number + 2, true));
    }
    if !is_complete(last) {
        return Ok((number, false));
    }
    // The last process may have died before its sync, or of it. After a failed sync Linux keeps
    // the pages but never writes them, so syncing again would not be enough.
    let (start, end) = (last[0].extent.start, last[last.len() - 1].next_offset());
    // Whole pages, which the system writes without reading them first.
    let mut pages = bytes[start as usize..bytes.len().min(end as usize)].to_vec();
    pages.resize((end - start) as usize, 0);
    let reader = segments.reader(newest.number)?;
    segments.options.room.wait_for(|| reader.file.write_at(&pages, start)).at(&reader.path)?;
    reader.file.sync().synced(&reader.path).map(|()| (number + 1, true))
}

/// What the last trailer says.
fn oldest_segment(segments: &Segments, next_batch: u64) -> StoreResult<u64> {
    for &number in segments.needed.keys().rev() {
        let (_, frames) = valid_frames(segments, number, next_batch)?;
        if let Some(trailer) = frames.iter().rev().find_map(Frame::trailer) {
            return Ok(trailer.oldest_segment.min(number));
        }
    }
    Ok(segments.needed.keys().next().copied().unwrap_or(0))
}

/// The batches that a segment should hold, and what can be read of them.
fn valid_frames(
    segments: &Segments,
    number: u64,
    next_batch: u64,
) -> StoreResult<(Range<u64>, Vec<Frame>)> {
    let (segment, next) = (&segments.needed[&number], segments.needed.range(number + 1..).next());
    let batches = segment.first_batch..next.map_or(next_batch, |(_, next)| next.first_batch);
    let mut frames = Frame::scan(&read(segments, number)?.0, segment.salt);
    frames.retain(|frame| batches.contains(&frame.batch));
    Ok((batches, frames))
}

/// The whole file, with zeros for any sector that the disk refuses, and the offsets of their pages.
fn read(segments: &Segments, number: u64) -> StoreResult<(Vec<u8>, Vec<u64>)> {
    let reader = segments.reader(number)?;
    let Salvaged { bytes, refused } = read_around(&*reader.file, 0..u64::MAX).at(&reader.path)?;
    Ok((bytes, refused.iter().map(|sector| sector.start - sector.start % PAGE_BYTES).collect()))
}

fn is_complete(batch: &[Frame]) -> bool {
    batch.split_last().is_some_and(|(last, records)| {
        last.trailer().is_some_and(|trailer| trailer.records == records.len())
            && records.iter().all(|frame| frame.trailer().is_none())
    })
}

fn first_bad_batch(frames: &[Frame], mut expected: Range<u64>) -> Option<u64> {
    let mut found = frames.chunk_by(|a, b| a.batch == b.batch);
    expected.find(|&number| {
        !found.next().is_some_and(|batch| {
            batch[0].batch == number && is_complete(batch) && batch.iter().all(|it| it.is_intact)
        })
    })
}

#[derive(Default)]
struct Replay {
    groups: BTreeMap<GroupId, FoundGroup>,
    /// The one after the last trailer's.
    expected_batch: u64,
    /// Batches of which no trailer says who wrote in them, oldest first.
    unaccounted: Vec<Range<u64>>,
}

#[derive(Default)]
struct FoundGroup {
    needed: Range<u64>,
    /// `needed` is known to be right up to this batch.
    named_in: Option<u64>,
    records: BTreeMap<u64, (Place, LogWrite)>,
}

impl Replay {
    fn take(&mut self, segment: u64, frame: Frame) {
        match frame.body {
            Body::Trailer(trailer) => self.take_trailer(frame.batch, trailer),
            Body::Record(record) => {
                let (group, number) = (self.groups.entry(record.group).or_default(), record.number);
                let place = Place::new(number, &record.entries, segment, frame.extent);
                group.needed.end = group.needed.end.max(number + 1);
                group.records.insert(number, (place, record.into()));
            }
        }
    }

    fn take_trailer(&mut self, batch: u64, trailer: Trailer) {
        self.unaccounted.push(self.expected_batch..batch);
        self.expected_batch = batch + 1;
        while let Some(last) = self.unaccounted.last_mut() {
            last.end = last.end.min(trailer.since_batch);
            if !last.is_empty() {
                break;
            }
            self.unaccounted.pop();
        }
        for (id, needed) in trailer.needed {
            let group = self.groups.entry(id).or_default();
            while let Some(dead) = group.records.first_entry().filter(|it| *it.key() < needed.start)
            {
                dead.remove();
            }
            (group.needed, group.named_in) = (needed, Some(batch));
        }
    }

    fn finish(mut self, next_batch: u64) -> Replayed {
        self.unaccounted.push(self.expected_batch..next_batch);
        let unaccounted = self.unaccounted.into_iter().rev().find_map(|mut it| it.next_back());
        let (mut index, mut logs) = (Index::new(next_batch), BTreeMap::new());
        for (id, FoundGroup { mut needed, named_in, mut records }) in self.groups {
            records.retain(|number, _| needed.contains(number));
            if unaccounted.is_some() && named_in < unaccounted {
                // It may have voted in that batch.
                needed.end += RECORDS_SKIPPED;
            }
            let (places, writes): (Vec<_>, Vec<_>) = records.into_values().unzip();
            let log = assemble(&needed, places.iter().map(|place| place.number).zip(writes));
            let term_and_vote = log.term_and_vote.clone();
            index.restore(id, Group { needed, places: places.into(), term_and_vote });
            if log != SavedLog::default() {
                logs.insert(id, log);
            }
        }
        Replayed { index, next_batch, logs }
    }
}

/// A group's log, given those of its `needed` records that could be read, in order.
pub(super) fn assemble(
    needed: &Range<u64>,
    records: impl IntoIterator<Item = (u64, LogWrite)>,
) -> SavedLog {
    let (mut log, mut expected) = (SavedLog::default(), needed.start);
    for (number, write) in records {
        if number != expected {
            log.note_lost_writes();
        }
        log.apply(&write);
        expected = number + 1;
    }
    if expected != needed.end {
        log.note_lost_writes();
    }
    log
}
