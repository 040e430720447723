//! A folder's commits, which run on threads of their own and may overlap.
//!
//! A commit takes two rounds of syncs, however many files it has. The first makes its history and a draft
//! of its manifest durable. It then renames the draft, after the commit before it has done so, and the
//! second round makes that name durable.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};

use super::is_at;
use crate::error::At;
use crate::manifest::Manifest;
use crate::{Error, Result, files};

/// Enough for one at each beat of a follower, on a disk whose syncs take seconds.
const OVERLAPPING_MAX: usize = 16;
/// Each is open, and has a thread while it is synced. A commit that has more than this runs alone.
const FILES_AT_ONCE: usize = 512;

/// What has been written since the last commit began.
#[derive(Default)]
pub(super) struct Unsynced {
    /// No two commits share a handle, since the kernel reports a lost write only once to each.
    pub files: Vec<(PathBuf, File)>,
    /// Files whose names may be new.
    pub created: BTreeSet<PathBuf>,
}

#[derive(Default)]
pub(super) struct Commits {
    /// Oldest first, which is how they are collected.
    running: VecDeque<Running>,
    /// Gets a message once the last commit has renamed its draft, and is closed if that one fails first.
    last_renamed: Option<Receiver<()>>,
}

struct Running {
    manifest: Manifest,
    draft: usize,
    files: usize,
    thread: JoinHandle<Result<()>>,
}

impl Commits {
    pub fn last_begun(&self) -> Option<&Manifest> {
        self.running.back().map(|it| &it.manifest)
    }

    pub fn has_room_for(&self, files: usize) -> bool {
        let open: usize = self.running.iter().map(|it| it.files).sum();
        self.running.is_empty()
            || self.running.len() < OVERLAPPING_MAX && open + files <= FILES_AT_ONCE
    }

    pub fn begin(&mut self, folder: &Path, unsynced: Unsynced, manifest: Manifest) {
        let is_free = |draft: &usize| self.running.iter().all(|it| it.draft != *draft);
        let draft = (0..).find(is_free).expect("few are running");
        let (renamed, next) = channel();
        let commit = Commit {
            draft: folder.join(format!("{}.{}", files::manifest_in(draft), files::DRAFT)),
            target: folder.join(files::MANIFEST),
            contents: manifest.encode().into(),
            previous_renamed: self.last_renamed.replace(next).filter(|_| !self.running.is_empty()),
            renamed,
        };
        let files = unsynced.files.len();
        let thread = thread::spawn(move || commit.run(&unsynced));
        self.running.push_back(Running { manifest, draft, files, thread });
    }

    /// The manifest of the oldest commit, once that has ended.
    pub fn collect(&mut self, waits: bool) -> Option<Result<Manifest>> {
        let Running { manifest, thread, .. } =
            self.running.pop_front_if(|it| waits || it.thread.is_finished())?;
        let ended = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        Some(ended.map(|()| manifest))
    }
}

/// No commit may rename its draft after the folder's lock has gone to another writer.
impl Drop for Commits {
    fn drop(&mut self) {
        self.running.drain(..).for_each(|it| drop(it.thread.join()));
    }
}

struct Commit {
    draft: PathBuf,
    target: PathBuf,
    contents: Vec<u8>,
    previous_renamed: Option<Receiver<()>>,
    renamed: Sender<()>,
}

impl Commit {
    fn run(self, unsynced: &Unsynced) -> Result<()> {
        let mut draft = files::open_to_write(&self.draft)?;
        draft.set_len(0).and_then(|()| draft.write_all(&self.contents)).at(&self.draft)?;
        let written = unsynced.files.iter().map(|(path, file)| Pending::Data(path, file));
        let names = unsynced.created.iter().map(|path| Pending::Name(path));
        sync_together(&Vec::from_iter(
            written.chain(names).chain([Pending::Data(&self.draft, &draft)]),
        ))?;
        for (path, file) in &unsynced.files {
            if !is_at(file, path)? {
                return Err(Error::damaged(path, "it was taken away while it was written"));
            }
        }
        // This manifest names the history of the earlier commits too.
        if self.previous_renamed.is_some_and(|it| it.recv().is_err()) {
            return Err(std::io::Error::other("an earlier commit has failed")).at(&self.target);
        }
        fs::rename(&self.draft, &self.target).at(&self.target)?;
        let _ = self.renamed.send(());
        files::sync_name(&self.target)
    }
}

enum Pending<'a> {
    Data(&'a Path, &'a File),
    Name(&'a Path),
}

fn sync_together(all: &[Pending]) -> Result<()> {
    let sync = |share: &[Pending]| {
        share.iter().try_for_each(|it| match *it {
            Pending::Data(path, file) => file.sync_data().at(path),
            Pending::Name(path) => files::sync_name(path),
        })
    };
    thread::scope(|scope| {
        let shares = all.chunks(all.len().div_ceil(FILES_AT_ONCE));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || sync(share))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })
}
