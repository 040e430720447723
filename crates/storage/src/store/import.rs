//! Receives a checkpoint. Files that this store has already are not sent again, and nor is what an
//! earlier transfer of the same files left, even before a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_model::encoding::{FORMAT, decode, encode};
use hopwire_model::{Chunk, FileKind, LogPosition, Part, StoreError, StoreResult, decode_stored};
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::transfer::{Label, Payload, Stream, refused, stream_of};
use crate::files::catalog::Catalog;
use crate::files::manifest::{Manifest, STAGED};
use crate::format::contents::Description;
use crate::maintenance::shared::Shared;
use crate::maintenance::{Source, Task};

pub struct Import {
    label: Label,
    next: u64,
    encoded: Vec<u8>,
    plan: Option<Plan>,
}

struct Plan {
    manifest: Manifest,
    /// For each file of the manifest.
    sources: Vec<Source>,
    streams: Vec<Stream>,
    /// For each stream: its first chunk that is not here.
    lacking_from: Vec<u64>,
}

impl Import {
    /// Returns the number of the chunk that it needs next.
    pub fn take(
        import: &mut Option<Self>,
        number: u64,
        chunk: &Chunk,
        own: &Catalog,
        shared: &Arc<Shared>,
    ) -> StoreResult<u64> {
        let (label, payload) = Label::unwrap(number, chunk)?;
        // The adoption writes two manifests, and a draft.
        let lacks_room = shared.would_wait_for_room(
            label.manifest_bytes.saturating_mul(3).saturating_add(label.chunk_bytes),
        );
        // What earlier transfers left may be what fills the disk, and only the manifest says what can go.
        if lacks_room && (number >= label.manifest_chunks() || shared.folder.staged()?.is_empty()) {
            return Ok(number);
        }
        if number == 0 {
            *import = Some(Self { label, next: 0, encoded: Vec::new(), plan: None });
        }
        let import =
            import.as_mut().filter(|import| (import.label, import.next) == (label, number));
        let import = import.ok_or_else(|| refused(number, "came out of turn"))?;
        if lacks_room && number + 1 == label.manifest_chunks() {
            let manifest = read_manifest(&[&import.encoded[..], &payload.bytes].concat())?;
            let paths =
                (0..manifest.files.len()).map(|it| staged_path(label, &manifest, it, shared));
            shared.folder.delete_staged_except(&Vec::from_iter(paths.flat_map(|it| names(&it))))?;
            return Ok(number);
        }
        match &mut import.plan {
            Some(plan) => plan.stage(label, number, payload, shared),
            None => import.encoded.extend_from_slice(&payload.bytes),
        }
        if number + 1 == label.manifest_chunks() {
            import.plan =
                Some(Plan::new(label, &std::mem::take(&mut import.encoded), own, shared)?);
        }
        import.next = import.plan.as_ref().map_or(number + 1, |plan| plan.lacking(number + 1));
        if chunk.is_last && import.plan.as_ref().is_some_and(|plan| plan.has_lost_a_file(shared)) {
            import.next = 0;
        }
        Ok(import.next)
    }

    /// Whether `chunk` has a hole, in a file that the log has yet to make in the store with `own` files.
    pub fn has_hole_ahead(&self, number: u64, chunk: &Chunk, own: &Catalog) -> bool {
        let Some(Plan { manifest, streams, .. }) = &self.plan else { return false };
        let file = stream_of(streams, number).map(|it| manifest.files[streams[it].file].0.id);
        file.is_some_and(|id| match id.kind {
            FileKind::Segment => id.end > own.progress.sealed,
            _ => own.get(id).is_none(),
        }) && Label::unwrap(number, chunk).is_ok_and(|(_, payload)| payload.has_hole)
    }

    /// The log has brought the replica as far after all.
    pub fn is_overtaken_by(&self, position: LogPosition) -> bool {
        let checkpoint = self.plan.as_ref().and_then(|plan| plan.manifest.checkpoint.as_ref());
        checkpoint.is_some_and(|checkpoint| checkpoint.position.index <= position.index)
    }

    pub fn finish(import: Option<Self>) -> StoreResult<(Manifest, Vec<Source>)> {
        match import {
            Some(Self { label, next, plan: Some(plan), .. })
                if next > label.last_chunk(&plan.streams) =>
            {
                Ok((plan.manifest, plan.sources))
            }
            _ => Err(StoreError::damaged(Part::Other, "a peer's checkpoint ended too early")),
        }
    }
}

impl Plan {
    fn new(label: Label, encoded: &[u8], own: &Catalog, shared: &Arc<Shared>) -> StoreResult<Self> {
        let manifest = read_manifest(encoded)?;
        // An earlier task may yet delete the staged files that this is about to count on.
        shared.finish_tasks();
        let kept = |(description, _): &(Description, _)| {
            let file = own
                .get(description.id)
                .filter(|_| !shared.is_damaged(Part::File(description.id)))?;
            let local = file.local.clone().filter(|local| local.contents.is_some());
            local.filter(|_| file.description.digest == description.digest).map(Source::Own)
        };
        let mut sources: Vec<_> =
            manifest.files.iter().map(|it| kept(it).unwrap_or(Source::Archive)).collect();
        let (streams, mut lacking_from, mut paths) =
            (label.streams(&manifest), Vec::new(), Vec::new());
        for Stream { file, size, chunks } in &streams {
            if let Source::Own(_) = sources[*file] {
                lacking_from.push(chunks.end);
                continue;
            }
            let path = staged_path(label, &manifest, *file, shared);
            let size_of = |path: &Path| shared.folder.node.fs.open(path).and_then(|it| it.size());
            if size_of(&hole_marker(&path)).is_ok() {
                lacking_from.push(chunks.start);
            } else if size_of(&path).is_ok_and(|found| found == *size) {
                lacking_from.push(chunks.end);
            } else {
                // The last chunk that is there may be torn.
                let begun = size_of(&unfinished(&path)).unwrap_or(0).div_ceil(label.chunk_bytes);
                lacking_from
                    .push(chunks.end.min(chunks.start + begun).saturating_sub(1).max(chunks.start));
            }
            paths.extend(names(&path));
            sources[*file] = Source::Staged { path, has_hole: false };
        }
        shared.post(Task::BeginStaging(paths));
        Ok(Self { manifest, sources, streams, lacking_from })
    }

    fn stage(&mut self, label: Label, number: u64, payload: Payload, shared: &Arc<Shared>) {
        if let Some(stream) = stream_of(&self.streams, number).map(|place| &self.streams[place])
            && let Source::Staged { path, has_hole } = &mut self.sources[stream.file]
        {
            if payload.has_hole && !std::mem::replace(has_hole, true) {
                let (path, bytes) = (hole_marker(path), Default::default());
                shared.post(Task::Stage { path, offset: 0, bytes, finishes: None });
            }
            let bytes = payload.bytes;
            let offset = label.range(number - stream.chunks.start, stream.size).start;
            let is_whole = number + 1 == stream.chunks.end;
            let finishes = is_whole.then(|| path.clone());
            shared.post_or_help(Task::Stage { path: unfinished(path), offset, bytes, finishes });
            let (file, on_disk) = &self.manifest.files[stream.file];
            if is_whole && on_disk.is_some_and(|it| it.contents.is_some()) {
                shared.post(Task::Share(path.clone(), file.clone().into()));
            }
        }
    }

    fn has_lost_a_file(&self, shared: &Arc<Shared>) -> bool {
        shared.finish_tasks();
        // A maintainer that has failed has staged nothing since, and the adoption reports why.
        !shared.is_stopped() && self.sources.iter().any(|source| match source {
            Source::Staged { path, .. } if !shared.folder.node.fs.exists(path).unwrap_or(true) => {
                warn!(file = %path.display(), "a file of a transfer is gone, and will be taken again");
                true
            }
            _ => false,
        })
    }

    fn lacking(&self, mut from: u64) -> u64 {
        while let Some(stream) =
            stream_of(&self.streams, from).filter(|&it| self.lacking_from[it] > from)
        {
            from = self.lacking_from[stream];
        }
        from
    }
}

fn read_manifest(encoded: &[u8]) -> StoreResult<Manifest> {
    if decode::<u32>(encoded).ok() != Some(FORMAT) {
        return Err(StoreError::OtherVersion("a peer's checkpoint is in another format".into()));
    }
    let (_, manifest): (u32, Manifest) = decode_stored(encoded, "a peer's manifest")?;
    manifest.check_consistency()?;
    Ok(manifest)
}

/// It is named for its exact bytes, so a transfer from any peer that has the same ones resumes it.
fn staged_path(label: Label, manifest: &Manifest, file: usize, shared: &Shared) -> PathBuf {
    let (description, on_disk) = &manifest.files[file];
    let contents = on_disk.and_then(|on_disk| on_disk.contents);
    let open = manifest.open.as_ref().filter(|_| contents.is_none());
    let hash = xxh3_64(&encode(&(description.digest, contents, open, label.chunk_bytes)));
    shared.folder.path.join(format!("{STAGED}{}.{hash:016x}", description.id))
}

/// All that a staged file may have on the disk.
fn names(staged: &Path) -> [PathBuf; 3] {
    [unfinished(staged), hole_marker(staged), staged.into()]
}

/// Its name until all of it is durable. So a transfer that resumes skips whole files unasked.
fn unfinished(staged: &Path) -> PathBuf {
    with_suffix(staged, "-part")
}

/// An empty file beside one that has a hole. A transfer that resumes takes such a file again, since
/// it must know of the hole, and its sender may have none.
fn hole_marker(staged: &Path) -> PathBuf {
    with_suffix(staged, "-hole")
}

fn with_suffix(staged: &Path, suffix: &str) -> PathBuf {
    let mut name = staged.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
