//! Writes a sealed file's copy to the archive, and reads one back. Both block.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{Archived, Extent, StoreError, StoreResult};

use super::stored::Stored;
use crate::format::contents::{Block, Contents, Description, fills};
use crate::node::bucket::PART_BYTES;

pub fn upload(file: &Stored, name: &str) -> StoreResult<Archived> {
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
pub fn verify(own: &Stored, copy: &Archived) -> StoreResult<bool> {
    read_through(own, copy, |_, _| Ok(()))
}

/// As [`verify`], but wrong bytes are an error too. `take` gets each part, checked, with its offset.
pub fn fetch(
    own: &Stored,
    copy: &Archived,
    take: impl FnMut(&[u8], u64) -> StoreResult<()>,
) -> StoreResult<()> {
    let wrong = || StoreError::Unavailable(format!("{} reads back wrongly", copy.name));
    read_through(own, copy, take)?.then_some(()).ok_or_else(wrong)
}

fn read_through(
    own: &Stored,
    copy: &Archived,
    mut take: impl FnMut(&[u8], u64) -> StoreResult<()>,
) -> StoreResult<bool> {
    let description = Description { archived: Some(copy.clone()), ..own.description.clone() };
    let theirs = Stored::archived(description, &own.folder);
    let table = theirs.read(copy.contents)?;
    let contents = Contents::decode(&table, own.description.digest);
    let is_same = copy.digest == own.description.digest && fills(copy.contents, &table);
    let Some(contents) = contents.filter(|_| is_same) else { return Ok(false) };
    let part = |block: &Block| block.extent.offset / PART_BYTES;
    let go_together =
        |a: &Block, b: &Block| a.extent.end() == b.extent.offset && part(a) == part(b);
    for blocks in contents.blocks.chunk_by(go_together) {
        let length = blocks.iter().map(|block| block.extent.length).sum();
        let bytes = theirs.read(Extent { length, ..blocks[0].extent })?;
        let mut rest = bytes.clone();
        if !blocks.iter().all(|it| it.unpack(rest.split_to(it.extent.length as usize)).is_some()) {
            return Ok(false);
        }
        take(&bytes, blocks[0].extent.offset)?;
    }
    take(&table, copy.contents.offset).map(|()| true)
}
