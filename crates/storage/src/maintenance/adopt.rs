//! The maintainer's part in taking a peer's checkpoint: it stages the files, and then adopts them all
//! with one manifest.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_model::{FileId, Part, StoreError, StoreResult};

use super::shared::Shared;
use super::{Maintainer, Task};
use crate::files::catalog::Catalog;
use crate::files::manifest::Manifest;
use crate::files::stored::{Local, Reach};
use crate::format::row::Address;

/// Where one file of the peer's manifest comes from.
pub enum Source {
    Own(Local),
    Staged { path: PathBuf, has_hole: bool },
    Archive,
}

impl Maintainer {
    /// Each chunk is synced before the next is written, so only a file's last can be torn.
    pub(super) fn stage(
        &mut self,
        path: &Path,
        offset: u64,
        bytes: &[u8],
        finishes: Option<&Path>,
    ) -> StoreResult<()> {
        self.ensure_manifest()?;
        let file = self.folder.open_or_create(path)?;
        // Its beginning has been deleted. It stays unfinished, and so is taken again.
        if self.folder.or_fail(file.size())? < offset {
            return Ok(());
        }
        self.folder.write(&*file, bytes, offset)?;
        self.folder.sync(&*file)?;
        if let Some(whole) = finishes {
            self.rename_staged(path, whole)?;
        }
        if offset == 0 { self.folder.sync_names() } else { Ok(()) }
    }

    /// A file that has just been deleted is missed under its new name. The disk has not failed.
    fn rename_staged(&self, from: &Path, to: &Path) -> StoreResult<()> {
        self.folder.change(|fs| match fs.rename(from, to) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            renamed => renamed,
        })
    }

    /// `tail` is this store's rows that fill no block yet.
    pub fn adopt(
        &mut self,
        manifest: Manifest,
        sources: Vec<Source>,
        tail: &[u8],
        shared: &Arc<Shared>,
    ) -> StoreResult<()> {
        while let Some(task) = shared.next_task() {
            self.handle(task, shared)?;
        }
        self.save(shared)?;
        let (mut locals, mut with_holes) = (Vec::new(), Vec::new());
        for ((description, on_disk), source) in manifest.files.iter().zip(sources) {
            locals.push(match source {
                Source::Own(local) => Some(local),
                Source::Archive => None,
                Source::Staged { path, has_hole } => {
                    with_holes.extend(has_hole.then_some(description.id));
                    let name = self.folder.fresh_name(description.id);
                    self.rename_staged(&path, &name.path)?;
                    Some(Local { name, contents: on_disk.and_then(|it| it.contents), held: None })
                }
            });
        }
        let mut found = Vec::new();
        let snapshot = manifest.into_snapshot(locals, &self.folder, &mut found)?;
        if !is_beginning_of(&self.catalog, &snapshot.catalog) {
            let what = format!(
                "{}: this replica's history is not the beginning of its peer's; run the audit \
                 against each, and replace the one that fails",
                self.folder.path.display()
            );
            return Err(StoreError::damaged(Part::Other, what));
        }
        self.builds.abandon();
        let former = std::mem::replace(&mut self.catalog, snapshot.catalog);
        let damaged = std::mem::take(&mut self.mendings).into_keys();
        with_holes.into_iter().try_for_each(|id| self.fill_holes(id, former.get(id), shared))?;
        self.keep_start_of_lost_block(tail, former.frontier())?;
        self.commit(snapshot.checkpoint, snapshot.tail, shared)?;
        self.folder.delete_staged_except(&[])?;
        // A file that was kept may be one of those.
        damaged.into_iter().for_each(|id| shared.post(Task::Mend(Part::File(id))));
        found.into_iter().for_each(|damage| shared.report(damage));
        shared.publish(&self.catalog, &self.durable);
        shared.post(Task::Tick);
        Ok(())
    }

    /// A part of a block cannot be checked, so it repairs nothing. Yet it is all that is left of those rows.
    fn keep_start_of_lost_block(&self, rows: &[u8], at: Address) -> StoreResult<()> {
        let id = FileId::segment(at.segment);
        match self.mendings.get(&id).is_some_and(|mending| mending.lacks(at.block)) {
            true => self.folder.keep_bytes(rows, &format!("{id}-block-{}", at.block)),
            false => Ok(()),
        }
    }
}

/// As far as can be told without the archive.
fn is_beginning_of(own: &Catalog, peers: &Catalog) -> bool {
    let last_sealed =
        own.progress.sealed.checked_sub(1).and_then(|it| peers.get(FileId::segment(it)));
    let contents = |id| peers.get(id)?.contents(Reach::Disk).ok();
    let open = own
        .open
        .as_ref()
        .and_then(|open| Some((open.contents(Reach::Disk).ok()?, contents(open.id())?)));
    own.frontier() <= peers.frontier()
        && last_sealed.is_none_or(|segment| segment.description.digest == own.progress.digest)
        && open.is_none_or(|(own, peers)| {
            own.blocks.iter().zip(&peers.blocks).all(|(a, b)| a.hash == b.hash)
        })
}
