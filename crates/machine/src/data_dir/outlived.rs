//! Keeps a node from starting in a copy that `mv` made of its directory while it ran.
//!
//! A move to another file system is a copy and a deletion, and the node writes what was deleted again. So
//! `data/run` has a random name for each run. When its files are deleted, the node notes that name as
//! outlived, and takes another. The note goes where a start in the copy looks: in the directory that the
//! node ran in, and among its notes, since either may be gone by then.

use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

use parking_lot::Mutex;

use super::{DATA, left};
use crate::config::write_privately;
use crate::{NodeError, notes};

const RUN: &str = "run";

pub struct Runs {
    dir: PathBuf,
    notes_folder: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// All but the last are outlived.
    names: Vec<u64>,
    /// The last run's first `run` and `log.end`. They show a move that leaves the folders, as `rsync`'s does.
    witnesses: [Option<File>; 2],
    deleted_at: Option<Instant>,
}

impl State {
    fn outlive(&mut self) {
        self.names.push(rand::random());
        (self.witnesses, self.deleted_at) = ([None, None], Some(Instant::now()));
    }
}

impl Runs {
    /// For a node that starts in `dir`.
    pub fn begin(dir: &Path, notes_folder: &Path) -> Self {
        let new = rand::random();
        let name = write_name(dir, new).err().and_then(|_| read_name(dir)).unwrap_or(new);
        let runs = Self {
            dir: dir.into(),
            notes_folder: notes_folder.into(),
            state: State { names: vec![name], ..State::default() }.into(),
        };
        drop(runs.keep());
        runs
    }

    /// What cannot be written just now is left to [`Self::keep`].
    pub fn note_deletion(&self) {
        self.state.lock().outlive();
        drop(self.keep());
    }

    pub fn deleted_at(&self) -> Option<Instant> {
        self.state.lock().deleted_at
    }

    /// Writes whichever of the name and the notes are missing.
    pub fn keep(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        let is_deleted = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        if state.witnesses.iter().all(|it| it.as_ref().is_some_and(is_deleted)) {
            state.outlive();
        }
        let (&current, outlived) = state.names.split_last().expect("it begins with one");
        let place = std::path::absolute(&self.dir)?;
        let note = |path: PathBuf| match path.exists() {
            true => Ok(()),
            false => write_privately(&path, place.as_os_str().as_bytes()),
        };
        for &name in outlived {
            // A founder's folder for notes need not be writable.
            let off_disk = notes::make_folder(&self.notes_folder)
                .and_then(|()| note(note_path(&self.notes_folder, name)))
                .or_else(|_| note(note_above(&place, name)));
            off_disk.or(note(note_path(&self.dir, name)))?;
        }
        if read_name(&self.dir) != Some(current) {
            write_name(&self.dir, current)?;
        }
        for (witness, name) in state.witnesses.iter_mut().zip([RUN, "log.end"]) {
            *witness = witness.take().or_else(|| File::open(self.dir.join(DATA).join(name)).ok());
        }
        Ok(())
    }
}

/// Fails if `dir` is a copy of a run that went on after its log was deleted.
pub fn check(dir: &Path, notes_folder: &Path) -> Result<(), NodeError> {
    let Some(name) = read_name(dir) else { return Ok(()) };
    let place = left::last_place(dir);
    let notes = [note_path(notes_folder, name), note_path(&place, name), note_above(&place, name)];
    match notes.iter().find_map(|note| fs::read(note).ok()) {
        None => Ok(()),
        Some(place) => Err(NodeError::OutlivedCopy {
            path: dir.into(),
            original: String::from_utf8_lossy(&place).into(),
        }),
    }
}

fn note_path(folder: &Path, name: u64) -> PathBuf {
    folder.join(format!("outlived-{name}"))
}

/// Hidden, since a restore may be given all that is in this folder.
fn note_above(dir: &Path, name: u64) -> PathBuf {
    dir.with_file_name(format!(".outlived-{name}"))
}

fn read_name(dir: &Path) -> Option<u64> {
    fs::read_to_string(dir.join(DATA).join(RUN)).ok()?.parse().ok()
}

fn write_name(dir: &Path, name: u64) -> io::Result<()> {
    write_privately(&dir.join(DATA).join(RUN), name.to_string().as_bytes())
}
