//! Copies sealed files to the archive, and checks a copy that another replica has made.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{Archived, Archiving, Extent, FileId, FileKind, StoreError, StoreResult};

use super::FileStore;
use super::cold::Query;
use super::past::Past;
use crate::files::stored::{Reach, Stored};
use crate::format::contents::{Contents, Description, fills};
use crate::node::bucket::PART_BYTES;

/// So many blocks are read back with one request.
const VERIFIED_AT_ONCE: usize = 256;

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

fn upload(file: &Stored, name: &str) -> StoreResult<Archived> {
    let failed = |why: &dyn Display| {
        file.folder.node.counters.archive_failures.fetch_add(1, Relaxed);
        StoreError::Unavailable(format!("{name}: {why}"))
    };
    let bucket =
        file.folder.node.options.bucket.as_ref().ok_or_else(|| failed(&"there is no archive"))?;
    let (size, mut unreadable) = (file.size(), None);
    let mut parts = (0..size).step_by(PART_BYTES as usize).map(|start| {
        let part = file.read_checked(start..size.min(start + PART_BYTES));
        part.map_err(|error| io::Error::other(unreadable.insert(error).clone()))
    });
    let put = bucket.put(name, &mut parts);
    unreadable.map_or(Ok(()), Err)?;
    put.map_err(|error| failed(&error))?;
    let contents = file.contents_extent().expect("it is sealed");
    Ok(Archived { file: file.id(), name: name.into(), digest: file.description.digest, contents })
}

/// A digest covers the hash of every block, so the copy is compared with this replica's own file
/// without reading that. An archive that cannot be read is an error, and wrong bytes are a No.
fn verify(own: &Stored, copy: &Archived) -> StoreResult<bool> {
    let description = Description { archived: Some(copy.clone()), ..own.description.clone() };
    let theirs = Stored::archived(description, &own.folder);
    let bytes = theirs.read(copy.contents)?;
    let contents = Contents::decode(&bytes, own.description.digest);
    let is_same = copy.digest == own.description.digest && fills(copy.contents, &bytes);
    let Some(contents) = contents.filter(|_| is_same) else { return Ok(false) };
    let adjoining = contents.blocks.chunk_by(|a, b| a.extent.end() == b.extent.offset);
    for blocks in adjoining.flat_map(|blocks| blocks.chunks(VERIFIED_AT_ONCE)) {
        let length = blocks.iter().map(|block| block.extent.length).sum();
        let mut bytes = theirs.read(Extent { length, ..blocks[0].extent })?;
        if !blocks.iter().all(|it| it.unpack(bytes.split_to(it.extent.length as usize)).is_some()) {
            return Ok(false);
        }
    }
    Ok(true)
}
