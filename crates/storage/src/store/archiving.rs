//! Copies sealed files to the archive, and checks a copy that another replica has made.

use std::sync::Arc;

use hopwire_model::{
    Archived, Archiving, FileId, FileKind, HistoryId, StoreError, StoreResult, Time,
};

use super::FileStore;
use super::cold::Query;
use super::past::Past;
use crate::files::copies::{upload, verify};
use crate::files::stored::{Reach, Stored};
use crate::node::lock;

impl Archiving for FileStore {
    fn unarchived(&self, limit: usize) -> Vec<FileId> {
        if self.options().bucket.is_none() {
            return Vec::new();
        }
        let Self { catalog, .. } = self;
        let segments = catalog.within(FileKind::Segment, catalog.progress.listed..u32::MAX);
        let oldest = |files: &[Arc<Stored>]| {
            let files = files.iter().filter(|file| file.description.archived.is_none());
            Vec::from_iter(files.map(|file| file.id()).take(limit))
        };
        let mut ids = [oldest(segments), oldest(catalog.of(FileKind::Index))].concat();
        ids.sort_by_key(|id| (id.end, id.kind));
        ids.truncate(limit);
        ids
    }

    fn upload(&mut self, file: FileId, name: &str) -> StoreResult<Archived> {
        let name = name.to_owned();
        self.cold(Query::Upload(name.clone()), false, move |past| {
            upload(sealed(file, past)?, &name)
        })
    }

    fn verify(&mut self, copy: &Archived) -> StoreResult<bool> {
        let copy = copy.clone();
        self.cold(Query::Verify(copy.name.clone()), false, move |past| {
            verify(sealed(copy.file, past)?, &copy)
        })
    }

    fn probe_receipts(&mut self, round: u64) -> StoreResult<()> {
        // One lost file fails no other, so each block that a resend could not read is tried itself.
        while let Some((&address, &(key, time))) = self.unread_receipts.first_key_value() {
            if time >= self.expired_before {
                let read = move |past: &Past| past.record(key, address).map(drop);
                self.cold(Query::ProbeRecord(round, address), false, read)?;
            }
            self.unread_receipts.remove(&address);
        }
        let newest = self.newest_dropped(self.expired_before);
        newest.map_or(Ok(()), |(number, _)| self.probe(Query::Probe(round), number))
    }

    fn probe_past(&mut self, cut: HistoryId, round: u64) -> StoreResult<()> {
        let Some((number, highest)) = self.newest_dropped(Time(0)) else { return Ok(()) };
        // Above both, the last closed index has every head that the later segments lack.
        let closed = self.catalog.of(FileKind::Index).last().map(|it| it.description.span.highest);
        if Some(cut) > closed && cut > highest {
            Ok(())
        } else {
            self.probe(Query::ProbePast(round), number)
        }
    }

    fn drop_failure(&self) -> Option<String> {
        lock(&self.shared.drop_failure).clone()
    }
}

impl FileStore {
    /// The last segment that reaches `time` and has left this disk, and how far its history goes.
    fn newest_dropped(&self, time: Time) -> Option<(u32, HistoryId)> {
        let in_time = self.catalog.spans().filter(|(_, span)| span.highest.time >= time);
        let has_left =
            |it| self.catalog.get(FileId::segment(it)).is_none_or(|it| it.local.is_none());
        let lasts = in_time.filter_map(|(numbers, span)| Some((numbers.max()?, span.highest)));
        lasts.filter(|&(number, _)| has_left(number)).max()
    }

    /// Reads a segment's table of contents, past the cache.
    fn probe(&self, query: Query, number: u32) -> StoreResult<()> {
        self.cold(query, false, move |past| {
            let segment = past.catalog.segment(number, past.reach)?;
            segment.check_within(past.reach)?;
            segment.read_contents().map(drop)
        })
    }
}

/// This replica may lag, or have dropped it already.
fn sealed(id: FileId, past: &Past) -> StoreResult<&Stored> {
    if past.reach < Reach::Archive {
        return Err(StoreError::Pending);
    }
    let is_here = |file: &&Arc<Stored>| file.local.as_ref().is_some_and(|it| it.contents.is_some());
    let missing = || StoreError::Unavailable(format!("{id} is not on this replica"));
    past.catalog.get(id).filter(is_here).map(|file| &**file).ok_or_else(missing)
}
