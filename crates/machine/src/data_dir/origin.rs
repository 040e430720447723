//! Tells the directory that a node ran in from a copy of it, which the node may have outlived.
//!
//! A node notes what the system calls two of its files. A copy's are other files, and files that were written
//! over have another change time. A snapshot is on another device, or under another boot. The node makes
//! that note only once its cluster has vouched for it, or one start would turn a snapshot into an original.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use super::stamps::STAMP;
use super::{DATA, LOG};
use crate::config::write_privately;

pub(super) const ORIGIN: &str = "origin";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub fn note(dir: &Path) -> io::Result<()> {
    write_privately(&dir.join(ORIGIN), identity(dir)?.as_bytes())
}

/// Writes a deleted note again, if this run `has_noted` it. One that no longer fits is emptied, since it
/// would fit again if the files that the node has left were put back.
pub fn keep(dir: &Path, has_noted: bool) -> io::Result<()> {
    let Ok(own) = identity(dir) else { return Ok(()) };
    match fs::read(dir.join(ORIGIN)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            if has_noted {
                note(dir)
            } else {
                Ok(())
            }
        }
        Ok(noted) if noted.is_empty() || noted == own.as_bytes() => Ok(()),
        Ok(_) => write_privately(&dir.join(ORIGIN), &[]),
        Err(error) => Err(error),
    }
}

pub fn is_original(dir: &Path) -> bool {
    identity(dir).is_ok_and(|own| fs::read_to_string(dir.join(ORIGIN)).is_ok_and(|it| it == own))
}

fn identity(dir: &Path) -> io::Result<String> {
    let end = fs::metadata(dir.join(DATA).join(LOG).with_extension("end"))?;
    let stamp = fs::metadata(dir.join(STAMP))?;
    let born = end.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    // The first word sets it apart from the note of `80eaa815`, which wrote one at every start.
    Ok(format!(
        "vouched {} {} {} {}.{} {}",
        end.dev(),
        end.ino(),
        born.unwrap_or_default().as_nanos(),
        stamp.ctime(),
        stamp.ctime_nsec(),
        fs::read_to_string(BOOT_ID).unwrap_or_default(),
    ))
}
