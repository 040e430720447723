//! A folder's commits, which run on threads of their own and may overlap.
//!
//! A commit counts after one round of syncs, however many files it has. That makes its history and its
//! [drafts](crate::drafts) durable. It then renames the drafts, after the commit before it has done so.
//! A second round makes those names durable, and only a writer that is about to stop waits for it.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use rustix::process::{Resource, getrlimit};

use super::is_at;
use crate::error::At;
use crate::manifest::Manifest;
use crate::{Error, Result, files};

/// Enough for one at each beat of a follower, if each of its two rounds takes 5 s.
const OVERLAPPING_MAX: usize = 32;
/// Each is open, and has a thread while it is synced. A commit that has more than this runs alone.
const FILES_AT_ONCE: usize = 4096;

/// What has been written since the last commit began.
#[derive(Default)]
pub(super) struct Unsynced {
    /// No two commits share a handle, since the kernel reports a lost write only once to each.
    pub files: Vec<(PathBuf, File)>,
    /// Files whose names may be new, as may those of the folders above them.
    pub created: BTreeSet<PathBuf>,
}

#[derive(Default)]
pub(super) struct Commits {
    /// Oldest first, which is how they are collected.
    running: VecDeque<Running>,
    /// Gets a message once the last commit has renamed its drafts, and is closed if that one fails first.
    last_renamed: Option<Receiver<()>>,
}

struct Running {
    manifest: Manifest,
    draft: usize,
    files: usize,
    has_catalog: bool,
    counts: Arc<AtomicBool>,
    is_collected: bool,
    thread: JoinHandle<Result<()>>,
}

impl Running {
    fn counts(&self) -> bool {
        self.counts.load(Ordering::Acquire)
    }
}

impl Commits {
    pub fn last_begun(&self) -> Option<&Manifest> {
        self.running.back().map(|it| &it.manifest)
    }

    /// Whether a catalog has yet to be put in its place.
    pub fn brings_catalog(&self) -> bool {
        self.running.iter().any(|it| it.has_catalog && !it.counts())
    }

    pub fn has_room_for(&self, files: usize) -> bool {
        let open: usize = self.running.iter().filter(|it| !it.counts()).map(|it| it.files).sum();
        self.running.len() < OVERLAPPING_MAX && (open == 0 || open + files <= files_at_once())
    }

    pub fn begin(
        &mut self,
        folder: &Path,
        unsynced: Unsynced,
        manifest: Manifest,
        catalog: Option<Bytes>,
    ) {
        let is_free = |draft: &usize| self.running.iter().all(|it| it.draft != *draft);
        let draft = (0..).find(is_free).expect("few are running");
        let (files, has_catalog) = (unsynced.files.len(), catalog.is_some());
        let ((renamed, next), counts) = (channel(), Arc::<AtomicBool>::default());
        let catalog = catalog.map(|contents| (files::CATALOG, contents));
        let commit = Commit {
            folder: folder.into(),
            draft,
            documents: catalog.into_iter().chain([(files::MANIFEST, manifest.encode())]).collect(),
            previous_renamed: self.last_renamed.replace(next).filter(|_| !self.running.is_empty()),
            renamed,
            counts: counts.clone(),
        };
        let (thread, is_collected) = (thread::spawn(move || commit.run(unsynced)), false);
        let running = Running { manifest, draft, files, has_catalog, counts, is_collected, thread };
        self.running.push_back(running);
    }

    /// The manifest of the next commit that counts. If it `waits`, that commit has also ended.
    pub fn collect(&mut self, waits: bool) -> Option<Result<Manifest>> {
        while let Some(ended) = self.running.pop_front_if(|it| waits || it.thread.is_finished()) {
            match ended.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(()) if ended.is_collected => {}
                result => return Some(result.map(|()| ended.manifest)),
            }
        }
        let next = self.running.iter_mut().find(|it| !it.is_collected).filter(|it| it.counts())?;
        next.is_collected = true;
        Some(Ok(next.manifest.clone()))
    }
}

/// No commit may rename its draft after the folder's lock has gone to another writer.
impl Drop for Commits {
    fn drop(&mut self) {
        self.running.drain(..).for_each(|it| drop(it.thread.join()));
    }
}

/// The other half of what the process may open is left for connections.
fn files_at_once() -> usize {
    let allowed = getrlimit(Resource::Nofile).current.map(|it| usize::try_from(it / 2).ok());
    allowed.flatten().map_or(FILES_AT_ONCE, |half| half.min(FILES_AT_ONCE))
}

struct Commit {
    folder: PathBuf,
    draft: usize,
    /// By name. The manifest is the last.
    documents: Vec<(&'static str, Bytes)>,
    previous_renamed: Option<Receiver<()>>,
    renamed: Sender<()>,
    counts: Arc<AtomicBool>,
}

impl Commit {
    fn run(self, mut unsynced: Unsynced) -> Result<()> {
        let history = unsynced.files.len();
        if let Err(error) = self.sync_and_rename(&mut unsynced) {
            // What a failed sync has left in the page cache must not pass for a commit.
            for (path, draft) in &unsynced.files[history..] {
                if is_at(draft, path).unwrap_or(false) {
                    let _ = draft.set_len(0);
                }
            }
            return Err(error);
        }
        drop(unsynced);
        self.counts.store(true, Ordering::Release);
        let _ = self.renamed.send(());
        files::sync_folder(&self.folder)
    }

    fn sync_and_rename(&self, unsynced: &mut Unsynced) -> Result<()> {
        for (name, contents) in &self.documents {
            let path = files::draft(&self.folder, name, self.draft);
            let mut draft = files::open_to_write(&path)?;
            let locked = draft.lock().and_then(|()| draft.set_len(0));
            let written = locked.and_then(|()| draft.write_all(contents)).at(&path);
            unsynced.created.insert(path.clone());
            unsynced.files.push((path, draft));
            written?;
        }
        unsynced.sync(&self.folder)?;
        // This manifest names the history of the earlier commits too.
        if self.previous_renamed.as_ref().is_some_and(|it| it.recv().is_err()) {
            let target = self.folder.join(files::MANIFEST);
            return Err(std::io::Error::other("an earlier commit has failed")).at(&target);
        }
        self.documents.iter().try_for_each(|(name, _)| {
            let target = self.folder.join(name);
            fs::rename(files::draft(&self.folder, name, self.draft), &target).at(&target)
        })
    }
}

enum Pending<'a> {
    Data(&'a Path, &'a File),
    Names(&'a Path),
}

impl Unsynced {
    /// All at once. `root` is the backup's folder.
    pub fn sync(&self, root: &Path) -> Result<()> {
        let above = self.created.iter().flat_map(|path| path.ancestors().skip(1));
        let folders = BTreeSet::from_iter(above.filter(|folder| folder.starts_with(root)));
        let written = self.files.iter().map(|(path, file)| Pending::Data(path, file));
        let all = Vec::from_iter(written.chain(folders.into_iter().map(Pending::Names)));
        let sync = |share: &[Pending]| {
            share.iter().try_for_each(|it| match *it {
                Pending::Data(path, file) => file.sync_data().at(path),
                Pending::Names(folder) => files::sync_folder(folder),
            })
        };
        thread::scope(|scope| {
            let shares = all.chunks(all.len().div_ceil(FILES_AT_ONCE).max(1));
            let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || sync(share))));
            threads.into_iter().try_for_each(|it| it.join().expect("a sync does not panic"))
        })?;
        for (path, file) in &self.files {
            if !is_at(file, path)? {
                return Err(Error::damaged(path, "it was taken away while it was written"));
            }
        }
        Ok(())
    }
}
