//! Which files make up a store at one moment. Copying a catalog is cheap, and a copy keeps its
//! files readable, so jobs work from copies and take no lock.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::{
    Archived, Digest, FileId, FileKind, KeyRange, ObjectId, StoreError, StoreResult, Time,
};
use serde::{Deserialize, Serialize};

use super::remote;
use super::stored::{Reach, Stored};
use crate::format::contents::{Contents, Span};
use crate::format::index::Tombstone;
use crate::format::row::Address;

/// So many of the newest sealed segments are kept open.
pub const SEGMENTS_HELD: u32 = 16;

#[derive(Clone, Default)]
pub struct Catalog {
    /// By kind, oldest first. The files of one kind never overlap.
    files: [Arc<Vec<Arc<Stored>>>; FileKind::ALL.len()],
    /// It has none until its first block is written.
    pub open: Option<Arc<Stored>>,
    pub progress: Progress,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// How many segments are sealed, which is the number of the open one.
    pub sealed: u32,
    /// Of the last of them.
    pub digest: Digest,
    /// How many of them have their runs.
    pub indexed: u32,
    /// Where the open index begins.
    pub closed: u32,
    /// Segments below this are listed in a closed index, or will be.
    pub listed: u32,
    /// Indexes that a command has closed, and whose files are still to be written. Oldest first.
    pub closings: Vec<Closing>,
    /// Splits have given all other keys away.
    pub keys: KeyRange,
    /// A dated id that was destroyed after this has its tombstone. Each replica has its own.
    pub forgotten_through: Option<Time>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Closing {
    pub id: FileId,
    pub lists: Range<u32>,
    /// It leaves out all other objects, or both halves of a split would carry every head for ever.
    pub keys: KeyRange,
    /// A quicker replica's file may be archived before this one's is written.
    pub archived: Option<Archived>,
}

impl Catalog {
    pub fn of(&self, kind: FileKind) -> &[Arc<Stored>] {
        &self.files[kind as usize]
    }

    /// Those of a kind that begin within `segments`.
    pub fn within(&self, kind: FileKind, segments: Range<u32>) -> &[Arc<Stored>] {
        let files = self.of(kind);
        let place = |number| files.partition_point(|file| file.id().first < number);
        &files[place(segments.start)..place(segments.end.max(segments.start))]
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.files.iter().flat_map(|files| files.iter()).chain(&self.open)
    }

    pub fn get(&self, id: FileId) -> Option<&Arc<Stored>> {
        let candidates = self.within(id.kind, id.segments()).first().into_iter().chain(&self.open);
        candidates.into_iter().find(|file| file.id() == id)
    }

    /// The first file above `after` that is on this disk.
    pub fn next_local(&self, after: Option<FileId>) -> Option<&Arc<Stored>> {
        let of_kind = |kind| {
            let files = self.of(kind);
            let open = self.open.iter().filter(move |_| kind == FileKind::Segment);
            files[files.partition_point(|file| Some(file.id()) <= after)..].iter().chain(open)
        };
        let mut files = FileKind::ALL.into_iter().flat_map(of_kind);
        files.find(|file| Some(file.id()) > after && file.local.is_some())
    }

    /// Adds a file in place of those of its kind that it covers.
    pub fn put(&mut self, file: Stored) {
        let (id, file) = (file.id(), Arc::new(file));
        if id == FileId::segment(self.progress.sealed) {
            self.open = Some(file);
            return;
        }
        let files = Arc::make_mut(&mut self.files[id.kind as usize]);
        let place = |number| files.partition_point(|file| file.id().first < number);
        let covered = place(id.first)..place(id.end);
        files.splice(covered, [file]);
    }

    pub fn retain(&mut self, kind: FileKind, keeps: impl Fn(&Stored) -> bool) {
        if !self.of(kind).iter().all(|file| keeps(file)) {
            Arc::make_mut(&mut self.files[kind as usize]).retain(|file| keeps(file));
        }
    }

    /// The files that hold the heads, newest first: the open index's runs, and the last closed one.
    pub fn heads(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.of(FileKind::Heads).iter().rev().chain(self.of(FileKind::Index).last())
    }

    /// Those that may have an object's head or its tombstone.
    pub fn runs_for(&self, object: &ObjectId) -> impl Iterator<Item = &Arc<Stored>> {
        self.heads().chain(self.of(Tombstone::run_for(object)))
    }

    /// Whether a vote may read it, so that it stays on this disk and its filter in memory.
    pub fn is_hot(&self, id: FileId) -> bool {
        match id.kind {
            FileKind::Segment => false,
            FileKind::Index => self.of(id.kind).last().is_none_or(|last| last.id() <= id),
            kind => FileKind::RUNS.contains(&kind),
        }
    }

    /// The segments before this are listed by closed indexes other than the last.
    pub fn first_recent_segment(&self) -> u32 {
        let mut older = self.of(FileKind::Index).iter().rev().skip(1);
        older.find_map(|index| Some(index.description.lists.as_ref()?.0.end)).unwrap_or(0)
    }

    /// Drops the tombstones of dated ids that can no longer be created.
    ///
    /// An id's date is at most a window after its birth, and its window closes as long after that.
    /// The newest commit here has raised the closed timestamp, so no later vote proposes less.
    pub fn forget_dated_ids(&mut self, window: Duration) {
        let newest = self.open.as_ref().or(self.of(FileKind::Segment).last());
        let Some(closed) = newest.map(|it| it.description.span.highest.time) else { return };
        let last_of = |run: &Stored| run.description.span.highest.time;
        let is_needed = |run: &Stored| last_of(run) + window + window >= closed;
        let dropped = self.of(FileKind::DatedTombstones).iter().filter(|run| !is_needed(run));
        let through = dropped.filter(|run| run.description.keys > 0).map(|run| last_of(run)).max();
        self.progress.forgotten_through = self.progress.forgotten_through.max(through);
        self.retain(FileKind::DatedTombstones, is_needed);
    }

    /// The first block that is not in a file.
    pub fn frontier(&self) -> Address {
        let resident = self.open.as_ref().and_then(|open| open.resident.as_ref());
        let block = resident.map_or(0, |resident| resident.contents.blocks.len() as u32);
        Address { segment: self.progress.sealed, block }
    }

    pub fn segment(&self, number: u32, reach: Reach) -> StoreResult<Arc<Stored>> {
        self.segment_near(number, reach, &mut None)
    }

    /// `list` is the closed index's that was read last. It most likely has the next segment too.
    fn segment_near(
        &self,
        number: u32,
        reach: Reach,
        list: &mut Option<Arc<Contents>>,
    ) -> StoreResult<Arc<Stored>> {
        if let Some(segment) = self.get(FileId::segment(number)) {
            return Ok(segment.clone());
        }
        let lists_it = |index: &&Arc<Stored>| {
            index.description.lists.as_ref().is_some_and(|(listed, _)| listed.contains(&number))
        };
        let unknown = || StoreError::OtherVersion(format!("nothing lists segment {number}"));
        let index = self.of(FileKind::Index).iter().find(lists_it).ok_or_else(unknown)?;
        let find =
            |list: &Contents| list.guide.listed.iter().find(|it| it.id.first == number).cloned();
        let listed = match list.as_deref().and_then(find) {
            Some(listed) => listed,
            None => find(list.insert(index.contents(reach)?)).ok_or_else(unknown)?,
        };
        Ok(Arc::new(Stored::archived(listed, &index.folder)))
    }

    /// The numbers and the span of each segment, or of a group of them that must be looked up.
    pub fn spans(&self) -> impl Iterator<Item = (Range<u32>, Span)> {
        let segments = self.of(FileKind::Segment).iter().chain(&self.open);
        let known_from = segments.clone().next().map_or(u32::MAX, |first| first.id().first);
        let lists = self.of(FileKind::Index).iter().filter_map(|it| it.description.lists.clone());
        let older =
            lists.map(move |(listed, span)| (listed.start..listed.end.min(known_from), span));
        older.chain(segments.map(|segment| (segment.id().segments(), segment.description.span)))
    }

    /// The blocks at these addresses, which rise.
    pub fn blocks(&self, addresses: &[Address], reach: Reach) -> StoreResult<Vec<Bytes>> {
        let (mut wanted, mut list) = (Vec::new(), None);
        for alike in addresses.chunk_by(|a, b| a.segment == b.segment) {
            let numbers = alike.iter().map(|address| address.block).collect();
            wanted.push((self.segment_near(alike[0].segment, reach, &mut list)?, numbers));
        }
        let mut blocks = Vec::new();
        for alike in wanted.chunk_by(|a, b| a.0.local.is_some() == b.0.local.is_some()) {
            if alike[0].0.local.is_none() && reach == Reach::Archive {
                blocks.extend(remote::blocks(alike)?);
                continue;
            }
            for (segment, numbers) in alike {
                let contents = segment.contents(reach)?;
                for &number in numbers {
                    blocks.push(segment.block(&contents, number as usize, reach)?);
                }
            }
        }
        Ok(blocks)
    }
}
