//! Sends a checkpoint. Jobs read its chunks ahead of the replica, and check them as they do. Damage
//! waits for its repair. Only if no peer has a sound copy is it sent as it is, and marked as a hole.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use hopwire_model::encoding::{FORMAT, encode};
use hopwire_model::{Chunk, Part, StoreError, StoreResult};
use xxhash_rust::xxh3::xxh3_64;

use super::transfer::{Label, Stream, stream_of};
use crate::files::catalog::Catalog;
use crate::files::manifest::Snapshot;
use crate::files::stored::Stored;
use crate::maintenance::shared::Shared;
use crate::node::jobs::Pool;
use crate::node::lock;
use crate::node::options::Options;

/// So many chunks are read ahead of the last one asked for, and kept behind it.
const WINDOW: u64 = 8;

/// A chunk that has been damaged so often is of a file that was replaced and not mended. The export
/// then stalls, and consensus begins another.
const TRIES_MAX: u32 = 3;

enum Reading {
    Running,
    Done(StoreResult<Chunk>),
    Damaged { tries: u32 },
}

type Chunks = BTreeMap<u64, Reading>;

pub struct Export {
    label: Label,
    manifest: Vec<u8>,
    files: Vec<Arc<Stored>>,
    streams: Vec<Stream>,
    /// The receiver must read the segments from here on to learn its heads, so they can have no hole.
    indexed: u32,
    chunks: Arc<Mutex<Chunks>>,
}

impl Export {
    pub fn new(snapshot: Arc<Snapshot>, options: &Options) -> Self {
        let decoded = snapshot.manifest();
        let manifest = encode(&(FORMAT, &decoded));
        let label = Label {
            manifest_hash: xxh3_64(&manifest),
            manifest_bytes: manifest.len() as u64,
            chunk_bytes: options.chunk_bytes,
            // What is still here has yet to pass its check before the drop. If it were left out,
            // moving all three replicas would drop it unchecked.
            is_whole: true,
        };
        let (files, streams) = (snapshot.catalog.all().cloned().collect(), label.streams(&decoded));
        let indexed = decoded.progress.indexed;
        Self { label, manifest, files, streams, indexed, chunks: Arc::default() }
    }

    pub fn chunk(
        &self,
        number: u64,
        catalog: &Catalog,
        shared: &Arc<Shared>,
    ) -> StoreResult<Option<Chunk>> {
        let (label, last) = (self.label, self.label.last_chunk(&self.streams));
        let mut chunks = lock(&self.chunks);
        chunks.retain(|&kept, _| kept.abs_diff(number) <= 2 * WINDOW);
        for ahead in number..last.min(number.saturating_add(WINDOW)) {
            self.read_ahead(ahead, &mut chunks, catalog, shared);
        }
        if number < label.manifest_chunks() {
            let range = label.range(number, label.manifest_bytes);
            return Ok(Some(label.wrap(
                number,
                &self.manifest[range.start as usize..range.end as usize],
                false,
            )));
        }
        match chunks.get(&number) {
            Some(Reading::Done(read)) => read.clone().map(Some),
            _ => Ok((number == last).then(|| label.wrap(number, &[], true))),
        }
    }

    pub fn is_spoiled(&self) -> bool {
        lock(&self.chunks).values().any(|it| matches!(it, Reading::Damaged { tries: TRIES_MAX.. }))
    }

    fn read_ahead(
        &self,
        number: u64,
        chunks: &mut Chunks,
        catalog: &Catalog,
        shared: &Arc<Shared>,
    ) {
        let Some(place) = stream_of(&self.streams, number) else { return };
        let (stream, tries) = match chunks.get(&number) {
            None => (&self.streams[place], 1),
            Some(&Reading::Damaged { tries }) if tries < TRIES_MAX => {
                (&self.streams[place], tries + 1)
            }
            Some(_) => return,
        };
        let kept = &self.files[stream.file];
        let part = Part::File(kept.id());
        let may_have_hole = kept.id().end <= self.indexed && shared.is_stuck(part);
        if shared.is_damaged(part) && !may_have_hole {
            return;
        }
        // It may have been made again since, with the same bytes.
        let is_alike = |file: &&Arc<Stored>| {
            file.local.is_some() && file.contents_extent() == kept.contents_extent()
        };
        let file = catalog.get(kept.id()).filter(is_alike).unwrap_or(kept).clone();
        chunks.insert(number, Reading::Running);
        let (label, chunks, shared) = (self.label, Arc::downgrade(&self.chunks), shared.clone());
        let range = label.range(number - stream.chunks.start, stream.size);
        kept.folder.node.jobs.add(Pool::Disk, move || {
            // The export may have ended meanwhile.
            let Some(chunks) = chunks.upgrade() else { return };
            let reading = match shared.reporting(file.read_checked(range.clone())) {
                Err(StoreError::Damaged(_)) if may_have_hole => Reading::Done(
                    file.read_as_it_is(range).map(|bytes| label.wrap_with_hole(number, &bytes)),
                ),
                Err(StoreError::Damaged(_)) => Reading::Damaged { tries },
                read => Reading::Done(read.map(|bytes| label.wrap(number, &bytes, false))),
            };
            lock(&chunks).entry(number).and_modify(|wanted| *wanted = reading);
            shared.wake();
        });
    }
}
