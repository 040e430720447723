//! The version of the protocol that a build must speak to run on a data directory. It is the name of an
//! empty file, where no bit can flip unseen. Each upgrade adds one, and the highest counts.

use std::fs;
use std::io;
use std::path::Path;

use hopwire_directory::SPOKEN;
use hopwire_storage::fs::FileSystem;

use crate::NodeError;

const PREFIX: &str = "protocol-";

/// `None` if no node has been in touch with its cluster from there.
pub fn saved(dir: &Path) -> Result<Option<u32>, NodeError> {
    let entries = fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.map_err(|cause| NodeError::Directory { path: dir.into(), cause })?;
    let version = |it: &fs::DirEntry| it.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
    Ok(entries.iter().filter_map(version).max())
}

pub fn save(fs: &dyn FileSystem, dir: &Path, version: u32) -> io::Result<()> {
    fs.create(&dir.join(format!("{PREFIX}{version}")))?;
    fs.sync_path(dir)
}

/// A cluster may have been upgraded many times since it was at `once_required`, but never went back.
pub fn check_not_outdated(once_required: u32) -> Result<(), NodeError> {
    if once_required > SPOKEN.newest { Err(NodeError::BuildTooOld(once_required)) } else { Ok(()) }
}

pub fn check_spoken(required: u32) -> Result<(), NodeError> {
    check_not_outdated(required)?;
    if required < SPOKEN.oldest { Err(NodeError::BuildTooNew(required)) } else { Ok(()) }
}
