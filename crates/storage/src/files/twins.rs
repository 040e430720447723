//! Keeps one copy of a file that several stores of a node have been sent.
//!
//! The parts of a split share their parent's files by hard link, but each is sent them whole. So a file
//! that has arrived is exchanged for a link to its *twin*: another store's file with the same bytes.
//! A replica that returns to a node finds its twins in the copy that was set aside there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use hopwire_model::{FileId, StoreResult};

use super::folder::Folder;
use super::manifest::{STAGED, Snapshot};
use crate::format::contents::Description;
use crate::fs::FileSystem;
use crate::node::lock;

const COMPARED_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Twins {
    /// Each store's durable checkpoint, by its folder. A segment that was sealed since may yet be cut back.
    checkpoints: Mutex<BTreeMap<PathBuf, Weak<Snapshot>>>,
    /// The folders of stores that no longer run. Some may have been deleted since.
    set_aside: Mutex<BTreeSet<PathBuf>>,
    /// Or two stores could each take the other's copy.
    choosing: Mutex<()>,
}

impl Twins {
    pub fn note_set_aside(&self, dir: &Path) {
        lock(&self.set_aside).insert(dir.into());
    }

    fn set_aside_as(&self, id: FileId, fs: &dyn FileSystem) -> Vec<PathBuf> {
        let (prefix, mut paths) = (format!("{id}."), Vec::new());
        lock(&self.set_aside).retain(|dir| {
            let names = fs.list(dir).unwrap_or_default();
            paths.extend(names.iter().filter(|it| it.starts_with(&prefix)).map(|it| dir.join(it)));
            fs.exists(dir).unwrap_or(true)
        });
        paths
    }
}

impl Folder {
    pub fn offer_as_twins(&self, durable: &Arc<Snapshot>) {
        lock(&self.node.twins.checkpoints).insert(self.path.clone(), Arc::downgrade(durable));
    }

    /// `staged` is sealed, whole and durable. Every byte is compared, since a twin may be damaged. Whatever
    /// fails, `staged` has the bytes that it had.
    pub fn share_with_twin(&self, staged: &Path, file: &Description) -> StoreResult<()> {
        let (fs, link) = (&*self.node.fs, self.path.join(format!("{STAGED}twin")));
        let mut candidates = self.likely_twins(staged, file);
        while !candidates.is_empty() {
            let is_shared = self.link_most_shared(&mut candidates, staged, &link)
                && are_alike(fs, staged, &link).unwrap_or(false)
                && fs.rename(&link, staged).is_ok();
            self.delete(&link)?;
            if is_shared {
                break;
            }
        }
        Ok(())
    }

    fn likely_twins(&self, staged: &Path, file: &Description) -> Vec<PathBuf> {
        let name = staged.file_name().expect("a file has a name");
        let mut paths = self.node.twins.set_aside_as(file.id, &*self.node.fs);
        for (folder, durable) in lock(&self.node.twins.checkpoints).iter() {
            let Some(durable) = durable.upgrade().filter(|_| *folder != self.path) else {
                continue;
            };
            let is_like = |it: &Description| (it.digest, it.span) == (file.digest, file.span);
            let stored = durable.catalog.get(file.id).filter(|it| is_like(&it.description));
            let local = stored.and_then(|it| it.local.as_ref());
            paths.push(local.map_or_else(|| folder.join(name), |it| it.name.path.clone()));
        }
        paths
    }

    /// Takes it out of `candidates`, with all that are not there. False if it made no `link`.
    fn link_most_shared(&self, candidates: &mut Vec<PathBuf>, staged: &Path, link: &Path) -> bool {
        let (fs, _choosing) = (&self.node.fs, lock(&self.node.twins.choosing));
        let names = |path: &Path| fs.open(path).and_then(|file| file.names()).unwrap_or(0);
        let is_chosen_itself = names(staged) > 1;
        candidates.retain(|path| !is_chosen_itself && names(path) > 0);
        candidates.sort_by_cached_key(|path| Reverse(names(path)));
        !candidates.is_empty() && fs.link(&candidates.remove(0), link).is_ok()
    }
}

fn are_alike(fs: &dyn FileSystem, staged: &Path, twin: &Path) -> io::Result<bool> {
    let (staged, twin) = (fs.open(staged)?, fs.open(twin)?);
    let size = staged.size()?;
    if twin.size()? != size {
        return Ok(false);
    }
    for offset in (0..size).step_by(COMPARED_BYTES as usize) {
        let length = COMPARED_BYTES.min(size - offset) as usize;
        let (mut own, mut theirs) = (vec![0; length], vec![0; length]);
        staged.read_at(&mut own, offset)?;
        twin.read_from_device(&mut theirs, offset)?;
        if own != theirs {
            return Ok(false);
        }
    }
    Ok(true)
}
