//! Which records make up each group's log, and where they lie.

use std::collections::{BTreeMap, VecDeque};
use std::iter::once;
use std::ops::Range;

use bytes::Bytes;
use hopwire_model::{GroupId, LogEntry, LogWrite};

use super::format::{Batch, Record, Trailer};

/// A trailer names the groups of this many batches before its own. A batch is at least a page, so
/// 32 KB of damage in a row is still traced to the groups that it hit.
const ECHOED_BATCHES: u64 = 8;

#[derive(Default)]
pub(super) struct Index {
    groups: BTreeMap<GroupId, Group>,
    /// The last batch of each group that has written lately.
    recent: BTreeMap<GroupId, u64>,
    /// `recent` knows nothing of an earlier process's batches.
    first_batch: u64,
    live: LiveBytes,
}

/// A group that was removed keeps one empty record, so that damage cannot bring its log back.
#[derive(Default)]
pub(super) struct Group {
    /// Applying the records with these numbers, in order, gives its log.
    pub needed: Range<u64>,
    /// Of those records, in order, but for any that are lost.
    pub places: VecDeque<Place>,
    pub term_and_vote: Option<Bytes>,
}

#[derive(Clone)]
pub(super) struct Place {
    pub number: u64,
    pub segment: u64,
    pub extent: Range<u64>,
    /// Above the index of each of its entries. Zero if it has none.
    entries_end: u64,
}

impl Place {
    pub fn new(number: u64, entries: &[LogEntry], segment: u64, extent: Range<u64>) -> Self {
        let entries_end = entries.last().map_or(0, |last| last.position.index.saturating_add(1));
        Self { number, segment, extent, entries_end }
    }

    pub fn moved(&self, segment: u64, extent: Range<u64>) -> Self {
        Self { segment, extent, ..*self }
    }

    fn bytes(&self) -> u64 {
        self.extent.end - self.extent.start
    }
}

/// The size of the needed records in each segment that has any.
#[derive(Default)]
struct LiveBytes(BTreeMap<u64, u64>);

impl LiveBytes {
    fn add(&mut self, place: &Place) {
        *self.0.entry(place.segment).or_default() += place.bytes();
    }

    fn subtract(&mut self, place: &Place) {
        let bytes = self.0.get_mut(&place.segment).expect("it was added");
        *bytes -= place.bytes();
        if *bytes == 0 {
            self.0.remove(&place.segment);
        }
    }
}

impl Index {
    pub fn new(first_batch: u64) -> Self {
        Self { first_batch, ..Self::default() }
    }

    pub fn restore(&mut self, id: GroupId, group: Group) {
        group.places.iter().for_each(|place| self.live.add(place));
        self.groups.insert(id, group);
    }

    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(&id)
    }

    pub fn forget_term_and_vote(&mut self, id: GroupId) {
        self.groups.entry(id).or_default().term_and_vote = None;
    }

    /// Adds a write to `batch`, and gives up the records that it makes needless.
    pub fn append(&mut self, id: GroupId, write: &LogWrite, batch: &mut Batch) {
        let LogWrite { number: _, clear, trim_below, ref entries, ref term_and_vote } = *write;
        let group = self.groups.entry(id).or_default();
        if clear {
            group.places.drain(..).for_each(|place| self.live.subtract(&place));
            group.needed.start = group.needed.end;
        }
        // A lost record stops this, so that the loss is told at every start until the log is cleared.
        while let Some(first) = group.places.pop_front_if(|first| {
            first.number == group.needed.start && first.entries_end <= trim_below.unwrap_or(0)
        }) {
            self.live.subtract(&first);
            group.needed.start += 1;
        }
        if term_and_vote.is_some() {
            group.term_and_vote.clone_from(term_and_vote);
        }
        // A log that is written afresh gets a record for each entry, so that damage does not cost it all.
        // A term's first entry stays with the one before, since a gap between those is hard to fill.
        let mut parts = entries.chunk_by(|a, b| !clear || a.position.term != b.position.term);
        let first = (clear, trim_below, parts.next().unwrap_or_default());
        for (clear, trim_below, entries) in once(first).chain(parts.map(|it| (false, None, it))) {
            let number = group.needed.end;
            let extent = batch.push(Record {
                group: id,
                number,
                clear,
                trim_below,
                entries: entries.into(),
                term_and_vote: group.term_and_vote.clone(),
            });
            let place = Place::new(number, entries, batch.segment, extent);
            self.live.add(&place);
            group.places.push_back(place);
            group.needed.end += 1;
        }
        self.recent.insert(id, batch.number);
    }

    /// A segment's first trailer names every group, which makes up for any loss before it.
    pub fn trailer(&mut self, batch: &Batch) -> Trailer {
        let mut since_batch = batch.number.saturating_sub(ECHOED_BATCHES).max(self.first_batch);
        self.recent.retain(|_, last| *last >= since_batch);
        let needed = |id: &GroupId| (*id, self.groups[id].needed.clone());
        let needed = if batch.offset == 0 {
            since_batch = 0;
            self.groups.keys().map(needed).collect()
        } else {
            self.recent.keys().map(needed).collect()
        };
        let oldest_segment = self.oldest_segment().unwrap_or(batch.segment);
        Trailer { records: batch.records, is_mark: false, oldest_segment, since_batch, needed }
    }

    pub fn oldest_segment(&self) -> Option<u64> {
        self.live.0.keys().next().copied()
    }

    pub fn live_bytes(&self) -> u64 {
        self.live.0.values().sum()
    }

    /// The needed records of a segment, last first.
    pub fn records_in(&self, segment: u64) -> Vec<(GroupId, Place)> {
        let places = self.groups.iter().flat_map(|(&id, group)| {
            group.places.iter().filter(|it| it.segment == segment).map(move |it| (id, it.clone()))
        });
        let mut places: Vec<_> = places.collect();
        places.sort_by_key(|(_, place)| std::cmp::Reverse(place.extent.start));
        places
    }

    pub fn is_needed(&self, id: GroupId, place: &Place) -> bool {
        self.groups[&id].needed.contains(&place.number)
    }

    /// Notes that a needed record now lies at `new`, or is lost.
    pub fn relocate(&mut self, id: GroupId, old: &Place, new: Option<Place>) {
        let places = &mut self.groups.get_mut(&id).expect("groups are never dropped").places;
        let position = places.partition_point(|place| place.number < old.number);
        self.live.subtract(old);
        match new {
            Some(new) => {
                self.live.add(&new);
                places[position] = new;
            }
            None => drop(places.remove(position)),
        }
    }
}
