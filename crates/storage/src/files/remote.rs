//! Reads from the archive. A request takes tens of milliseconds, so those that do not depend on
//! each other go together.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hopwire_model::{Extent, StoreResult};

use super::stored::{Stored, cache_block, cached_block};
use crate::format::contents::Contents;

/// Unchecked, but of the right length. The files are one store's.
pub fn get_all(wanted: &[(&Stored, Extent)]) -> Vec<StoreResult<Bytes>> {
    let Some(node) = wanted.first().map(|(file, _)| &file.folder.node) else { return Vec::new() };
    let Some(bucket) = &node.options.bucket else {
        let lacks_one = "this node has no archive in its configuration";
        return wanted.iter().map(|(file, _)| Err(file.bad(lacks_one))).collect();
    };
    let requests = wanted.iter().map(|(file, it)| (file.name_in_archive(), it.offset..it.end()));
    node.counters.archive_gets.fetch_add(wanted.len() as u64, Relaxed);
    let mut answers = bucket.get_all(&Vec::from_iter(requests)).into_iter();
    let check = |(file, extent): &(&Stored, Extent)| match answers.next() {
        Some(Ok(bytes)) if bytes.len() == extent.length as usize => Ok(bytes),
        Some(Err(error)) => Err(file.bad(error)),
        _ => Err(file.bad("it is of another length than was written")),
    };
    wanted.iter().map(check).collect()
}

/// Some blocks of each of these archived files, in two rounds of requests.
pub fn blocks(wanted: &[(Arc<Stored>, Vec<u32>)]) -> StoreResult<Vec<Bytes>> {
    let (mut blocks, mut lacking, mut requests) = (Vec::new(), Vec::new(), Vec::new());
    for ((file, numbers), contents) in wanted.iter().zip(contents(wanted)?) {
        for &number in numbers {
            let cached = cached_block(&file.folder, file.id(), number);
            if cached.is_none() {
                let block = contents.blocks.get(number as usize);
                let block = *block.ok_or_else(|| file.bad_block(number as usize))?;
                lacking.push((blocks.len(), file, number, block));
                requests.push((&**file, block.extent));
            }
            blocks.push(cached.unwrap_or_default());
        }
    }
    for ((place, file, number, block), stored) in lacking.into_iter().zip(get_all(&requests)) {
        blocks[place] = block.unpack(stored?).ok_or_else(|| file.bad_block(number as usize))?;
        cache_block(&file.folder, file.id(), number, blocks[place].clone());
    }
    Ok(blocks)
}

fn contents(wanted: &[(Arc<Stored>, Vec<u32>)]) -> StoreResult<Vec<Arc<Contents>>> {
    let known = Vec::from_iter(wanted.iter().map(|(file, _)| (file, file.contents_in_memory())));
    let lacking = known.iter().filter(|(_, contents)| contents.is_none());
    let requests = lacking.map(|(file, _)| (&***file, file.contents_extent().unwrap_or_default()));
    let mut fetched = get_all(&Vec::from_iter(requests)).into_iter();
    let mut fetch = |file: &Stored| {
        let bytes = fetched.next().expect("one for each that was lacking")?;
        Ok(file.cache_contents(file.decode_contents(&bytes)?))
    };
    known.into_iter().map(|(file, contents)| contents.map_or_else(|| fetch(file), Ok)).collect()
}
