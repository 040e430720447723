//! Where things are in the folder, and how they get there: privately, and durably.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};

use crate::error::At;
use crate::{Hash, KeyRange, Result};

pub const MANIFEST: &str = "manifest";
pub const CATALOG: &str = "catalog";
pub const LOCK: &str = "lock";
pub const PROBE: &str = "probe";
pub const MODULES: &str = "modules";
pub const HISTORY: &str = "history";
/// The extension of a file that is not yet in its place.
pub const DRAFT: &str = "new";

/// How many manifests a bucket has once it has been followed.
pub const SLOTS: usize = 16;

pub fn manifest_in(slot: usize) -> String {
    if slot == 0 { MANIFEST.into() } else { format!("{MANIFEST}.{slot}") }
}

pub fn module(folder: &Path, hash: Hash) -> PathBuf {
    folder.join(MODULES).join(format!("{hash}.wasm"))
}

pub fn range(folder: &Path, keys: KeyRange) -> PathBuf {
    folder.join(HISTORY).join(keys.to_string())
}

pub fn history(folder: &Path, keys: KeyRange, number: u32) -> PathBuf {
    range(folder, keys).join(format!("{number:08}"))
}

/// The keys and the number in the name of a bucket's object, if that object holds history.
pub fn split_history(name: &str) -> Option<(KeyRange, u32)> {
    let (keys, number) = name.strip_prefix(HISTORY)?.strip_prefix('/')?.split_once('/')?;
    let (first, last) = keys.split_once('-')?;
    let key = |digits| u64::from_str_radix(digits, 16).ok();
    Some((KeyRange { first: key(first)?, last: key(last)? }, number.parse().ok()?))
}

/// With `from_disk`, the kernel first drops its copy of the file, which may have outlived the disk's.
pub fn open_to_read(path: &Path, from_disk: bool) -> io::Result<File> {
    let file = File::open(path)?;
    if from_disk {
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(file)
}

pub fn open_to_write(path: &Path) -> Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path).at(path)
}

/// With the folders above it that are missing, but never `root`.
pub fn create_folder_within(root: &Path, path: &Path) -> Result<()> {
    if path != root && !path.is_dir() {
        create_folder_within(root, parent(path))?;
        let made = DirBuilder::new().mode(0o700).create(path);
        made.or_else(|error| path.is_dir().then_some(()).ok_or(error)).at(path)?;
        sync_name(path)?;
    }
    Ok(())
}

/// Makes the name of `path` durable.
pub fn sync_name(path: &Path) -> Result<()> {
    let folder = parent(path);
    File::open(folder).and_then(|folder| folder.sync_all()).at(folder)
}

/// After a crash at any moment, the file has its old contents or the new.
pub fn replace(path: &Path, contents: &[u8]) -> Result<()> {
    let draft = path.with_extension(DRAFT);
    let mut file = open_to_write(&draft)?;
    (file.set_len(0).and_then(|()| file.write_all(contents)))
        .and_then(|()| file.sync_all())
        .at(&draft)?;
    fs::rename(&draft, path).at(path)?;
    sync_name(path)
}

pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
