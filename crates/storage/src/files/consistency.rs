//! What the rest of the store takes for granted about a manifest. One from a peer is input from
//! outside, and must not be able to cause a panic.

use hopwire_model::{FileId, FileKind, StoreError, StoreResult};

use super::manifest::{Manifest, OnDisk};
use crate::format::contents::Description;

/// Far beyond any real size or serial, and far from overflowing.
const NUMBER_MAX: u64 = 1 << 48;

impl Manifest {
    pub fn check_consistency(&self) -> StoreResult<()> {
        let is_sound = self.files.iter().all(|file| self.can_be_read(file)) && self.files_fit();
        let unsound =
            || StoreError::OtherVersion("a manifest is intact, but makes no sense".into());
        is_sound.then_some(()).ok_or_else(unsound)
    }

    fn can_be_read(&self, (description, on_disk): &(Description, Option<OnDisk>)) -> bool {
        let (id, progress) = (description.id, &self.progress);
        let is_open = id == FileId::segment(progress.sealed);
        let Some(OnDisk { serial, contents, size }) = *on_disk else {
            let may_go = !FileKind::RUNS.contains(&id.kind) && id.end <= progress.indexed;
            return description.archived.is_some() && may_go;
        };
        let open = self.open.as_ref().filter(|it| it.blocks.len() == it.guide.spans.len());
        let end = match contents {
            Some(extent) => Some(extent.end()).filter(|_| !is_open),
            None => open.filter(|_| is_open).map(|contents| contents.end_of_blocks()),
        };
        end == Some(size) && size > 0 && size.max(serial).max(description.keys) < NUMBER_MAX
    }

    /// Each kind's files lie end to end, and stop where the progress says.
    fn files_fit(&self) -> bool {
        let progress = &self.progress;
        let ids = |kind| self.files.iter().map(|(it, _)| it.id).filter(move |id| id.kind == kind);
        let end_of = |kind, from: u32| {
            ids(kind).try_fold(from, |at, id| (id.first == at && at < id.end).then_some(id.end))
        };
        let first_segment = ids(FileKind::Segment).next().map_or(progress.sealed, |id| id.first);
        let Some(written) = end_of(FileKind::Index, 0) else { return false };
        let closed = progress.closings.iter().try_fold(written, |at, closing| {
            let FileId { kind, first, end } = closing.id;
            let splits_no_run = ids(FileKind::Heads).all(|run| run.end <= end || end <= run.first);
            (kind == FileKind::Index && first == at && at < end && splits_no_run).then_some(end)
        });
        let is_run = |id: FileId| {
            let length = id.segments().len();
            id.end <= progress.indexed
                && length.is_power_of_two()
                && length.ilog2().is_multiple_of(2)
        };
        let are_runs = |kind| {
            ids(kind).all(is_run) && ids(kind).zip(ids(kind).skip(1)).all(|(a, b)| a.end <= b.first)
        };
        progress.sealed < u32::MAX / 2
            && end_of(FileKind::Segment, first_segment)
                == Some(progress.sealed + u32::from(self.open.is_some()))
            && ids(FileKind::Segment).all(|id| id.segments().len() == 1)
            && first_segment <= progress.indexed.min(progress.listed)
            && progress.indexed.max(progress.closed) <= progress.sealed
            && progress.listed <= progress.closed
            && closed == Some(progress.closed)
            && end_of(FileKind::Heads, written) == Some(progress.indexed)
            && FileKind::RUNS.into_iter().all(are_runs)
    }
}
