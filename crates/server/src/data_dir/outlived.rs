//! Keeps a node from starting in a copy that `mv` made of its directory while it ran.
//!
//! A move to another file system is a copy and a deletion, and the node writes what was deleted again. So
//! `data/run` has a random name for each run. When the log's folder is deleted, the node notes that name as
//! outlived, and takes another. The note goes where a start in the copy looks: in the directory that the
//! node ran in, and beside `cluster.toml`, since either may be gone by then.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;

use super::{DATA, left};
use crate::NodeError;
use crate::config::write_privately;

const RUN: &str = "run";

pub struct Runs {
    dir: PathBuf,
    config_folder: PathBuf,
    /// All but the last are outlived.
    names: Mutex<Vec<u64>>,
}

impl Runs {
    /// For a node that starts in `dir`.
    pub fn begin(dir: &Path, config_folder: &Path) -> Self {
        let new = rand::random();
        let name = write_name(dir, new).err().and_then(|_| read_name(dir)).unwrap_or(new);
        Self { dir: dir.into(), config_folder: config_folder.into(), names: vec![name].into() }
    }

    /// What cannot be written just now is left to [`Self::keep`].
    pub fn note_deletion(&self) {
        self.names.lock().push(rand::random());
        drop(self.keep());
    }

    /// Writes whichever of the name and the notes are missing.
    pub fn keep(&self) -> io::Result<()> {
        let names = self.names.lock();
        let (&current, outlived) = names.split_last().expect("it begins with one");
        let place = std::path::absolute(&self.dir)?;
        let note = |path: PathBuf| match path.exists() {
            true => Ok(()),
            false => write_privately(&path, place.as_os_str().as_bytes()),
        };
        for &name in outlived {
            // The configuration's folder need not be writable.
            let beside_config = note(note_path(&self.config_folder, name));
            beside_config.or(note(note_path(&self.dir, name)))?;
        }
        if read_name(&self.dir) == Some(current) { Ok(()) } else { write_name(&self.dir, current) }
    }
}

/// Fails if `dir` is a copy of a run that went on after its log was deleted.
pub fn check(dir: &Path, config_folder: &Path) -> Result<(), NodeError> {
    let Some(name) = read_name(dir) else { return Ok(()) };
    let folders = [config_folder, &left::last_place(dir)];
    match folders.iter().find_map(|folder| fs::read(note_path(folder, name)).ok()) {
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

fn read_name(dir: &Path) -> Option<u64> {
    fs::read_to_string(dir.join(DATA).join(RUN)).ok()?.parse().ok()
}

fn write_name(dir: &Path, name: u64) -> io::Result<()> {
    write_privately(&dir.join(DATA).join(RUN), name.to_string().as_bytes())
}
