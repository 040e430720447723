//! Marks the directory that a node has left for a copy, so that no restore takes it for the node's last.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::origin::{self, ORIGIN};
use crate::config::write_privately;

const PLACE: &str = "place";

/// For a node that starts in `dir`, and has yet to note its origin. Only the very directory that `dir`
/// was copied from is touched, and only if no node has started there since.
pub fn mark(dir: &Path) -> io::Result<()> {
    let former = &*last_place(dir);
    let [own, theirs] = [dir, former].map(|it| fs::read(it.join(ORIGIN)).ok());
    if own == theirs && !origin::is_original(dir) && origin::is_original(former) {
        write_privately(&former.join(ORIGIN), &[])?;
    }
    note_place(dir)
}

/// Where the node last ran that `dir` belongs to.
pub fn last_place(dir: &Path) -> PathBuf {
    OsStr::from_bytes(&fs::read(dir.join(PLACE)).unwrap_or_default()).into()
}

pub fn note_place(dir: &Path) -> io::Result<()> {
    match dir.canonicalize()? {
        place if place == last_place(dir) => Ok(()),
        place => write_privately(&dir.join(PLACE), place.as_os_str().as_bytes()),
    }
}
