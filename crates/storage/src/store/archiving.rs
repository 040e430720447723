//! Copies sealed files to the archive, and checks a copy that another replica has made.

use std::sync::Arc;

use hopwire_model::{Archived, Archiving, FileId, FileKind, StoreError, StoreResult};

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
        let Self { catalog, expired_before, .. } = &*self;
        let in_time = catalog.spans().filter(|(_, span)| span.highest.time >= *expired_before);
        let has_left =
            |&it: &u32| catalog.get(FileId::segment(it)).is_none_or(|it| it.local.is_none());
        let newest = in_time.filter_map(|(numbers, _)| numbers.max()).filter(has_left).max();
        let Some(number) = newest else { return Ok(()) };
        self.cold(Query::Probe(round), false, move |past| {
            let segment = past.catalog.segment(number, past.reach)?;
            segment.check_within(past.reach)?;
            segment.read_contents().map(drop)
        })
    }

    fn drop_failure(&self) -> Option<String> {
        lock(&self.shared.drop_failure).clone()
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
