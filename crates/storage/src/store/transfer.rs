//! How a checkpoint is cut into chunks: its manifest, then each file that a replica needs on its
//! own disk, and then an empty chunk to end it.
//!
//! The sender need not know what the receiver has. The receiver reads the manifest, and asks for
//! the first chunk that it lacks.

use std::ops::Range;

use bytes::Bytes;
use hopwire_model::{Chunk, FileKind, Part, StoreError, StoreResult};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::manifest::Manifest;

const CHUNK_BYTES_MAX: u64 = 64 << 20;
const IS_WHOLE: u64 = 1;
const HAS_HOLE: u64 = 2;

/// Every chunk begins with this, so none fits another transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label {
    pub manifest_hash: u64,
    pub manifest_bytes: u64,
    pub chunk_bytes: u64,
    /// Files that are in the archive are sent too.
    pub is_whole: bool,
}

pub struct Payload {
    pub bytes: Bytes,
    /// Some of it is damaged, and the sender's peers have no sound copy.
    pub has_hole: bool,
}

/// One file's chunks.
pub struct Stream {
    /// Its place in the manifest.
    pub file: usize,
    pub size: u64,
    pub chunks: Range<u64>,
}

impl Label {
    pub fn manifest_chunks(self) -> u64 {
        self.manifest_bytes.div_ceil(self.chunk_bytes)
    }

    /// What chunk `place` holds of something of this size.
    pub fn range(self, place: u64, size: u64) -> Range<u64> {
        place * self.chunk_bytes..size.min((place + 1) * self.chunk_bytes)
    }

    /// Unless it is whole, what is in the archive stays there, but for what votes or a start read.
    pub fn streams(self, manifest: &Manifest) -> Vec<Stream> {
        let ids = manifest.files.iter().map(|(description, _)| description.id);
        let last_index = ids.filter(|id| id.kind == FileKind::Index).max();
        let (mut streams, mut next) = (Vec::new(), self.manifest_chunks());
        for (file, (description, on_disk)) in manifest.files.iter().enumerate() {
            let id = description.id;
            let is_needed = self.is_whole
                || description.archived.is_none()
                || Some(id) == last_index
                || id.end > manifest.progress.indexed;
            if let Some(on_disk) = on_disk.filter(|_| is_needed) {
                let chunks = next..next + on_disk.size.div_ceil(self.chunk_bytes);
                next = chunks.end;
                streams.push(Stream { file, size: on_disk.size, chunks });
            }
        }
        streams
    }

    pub fn last_chunk(self, streams: &[Stream]) -> u64 {
        streams.last().map_or(self.manifest_chunks(), |stream| stream.chunks.end)
    }

    pub fn wrap(self, number: u64, payload: &[u8], is_last: bool) -> Chunk {
        Chunk { data: self.encode(number, payload, false), is_last }
    }

    pub fn wrap_with_hole(self, number: u64, payload: &[u8]) -> Chunk {
        Chunk { data: self.encode(number, payload, true), is_last: false }
    }

    fn encode(self, number: u64, payload: &[u8], has_hole: bool) -> Bytes {
        let flags = u64::from(self.is_whole) * IS_WHOLE + u64::from(has_hole) * HAS_HOLE;
        let mut data = Vec::with_capacity(payload.len() + 40);
        data.extend(
            [self.manifest_hash, self.manifest_bytes, self.chunk_bytes, flags]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
        data.extend_from_slice(payload);
        data.extend(xxh3_64_with_seed(&data, number).to_le_bytes());
        data.into()
    }

    pub fn unwrap(number: u64, chunk: &Chunk) -> StoreResult<(Self, Payload)> {
        let parse = || {
            let (body, hash) = chunk.data.split_last_chunk()?;
            let (label, payload) = body.split_first_chunk::<32>()?;
            let [manifest_hash, manifest_bytes, chunk_bytes, flags] =
                [0, 1, 2, 3].map(|it| u64::from_le_bytes(label.as_chunks().0[it]));
            let is_sound = xxh3_64_with_seed(body, number).to_le_bytes() == *hash
                && (1..=CHUNK_BYTES_MAX).contains(&chunk_bytes);
            is_sound.then(|| {
                (
                    Self {
                        manifest_hash,
                        manifest_bytes,
                        chunk_bytes,
                        is_whole: flags & IS_WHOLE != 0,
                    },
                    Payload {
                        bytes: chunk.data.slice_ref(payload),
                        has_hole: flags & HAS_HOLE != 0,
                    },
                )
            })
        };
        parse().ok_or_else(|| refused(number, "is not as it was sent"))
    }
}

pub fn stream_of(streams: &[Stream], chunk: u64) -> Option<usize> {
    let place = streams.partition_point(|stream| stream.chunks.end <= chunk);
    streams.get(place).is_some_and(|stream| stream.chunks.contains(&chunk)).then_some(place)
}

pub fn refused(number: u64, why: &str) -> StoreError {
    StoreError::damaged(Part::Other, format!("chunk {number} of a peer's checkpoint {why}"))
}
