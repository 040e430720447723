//! The new cluster's folder while it is being written.
//!
//! `cluster.toml` comes last, and nothing runs without it. A failed restore removes what it wrote.
//! One that was killed leaves a marker, by which the next knows that it may clear the folder.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use hopwire_local::ClusterFolder;
use same_file::Handle;

use super::Destination;
use crate::{Error, Result};

const MARKER: &str = "restore.unfinished";

pub struct Draft {
    folder: ClusterFolder,
    /// What goes when this is dropped, the outermost last: all that is new, until the cluster is whole.
    made: Vec<PathBuf>,
    marker: Handle,
}

pub fn report_path(folder: &ClusterFolder) -> PathBuf {
    folder.path().join("report")
}

pub fn check(folder: &ClusterFolder, sources: &[PathBuf]) -> Result<()> {
    let dir = resolved(folder.path());
    let disks = resolved(&folder.disks_path());
    let overlaps = |source: &&PathBuf| {
        let source = resolved(source);
        dir.starts_with(&source) || source.starts_with(&disks)
    };
    if let Some(source) = sources.iter().find(overlaps) {
        return Err(Error::OverlapsSource { dir: folder.path().into(), given: source.clone() });
    }
    if !is_unfinished(folder) {
        folder.check_is_free()?;
        if report_path(folder).exists() {
            return Err(hopwire_local::LocalError::AlreadyFounded(folder.path().into()).into());
        }
    }
    Ok(())
}

fn is_unfinished(folder: &ClusterFolder) -> bool {
    folder.path().join(MARKER).exists() && !folder.config_path().exists()
}

/// Without links, as far as it exists.
fn resolved(path: &Path) -> PathBuf {
    let resolve =
        |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}

impl Draft {
    pub fn begin(Destination { folder, config, .. }: &mut Destination) -> Result<Self> {
        let (path, marker_path) = (folder.path(), folder.path().join(MARKER));
        check(folder, &[])?;
        let is_new = !path.exists();
        let marker = fs::create_dir_all(path).and_then(|()| File::create(&marker_path));
        let marker = marker.and_then(Handle::from_file).map_err(Error::writing(path))?;
        marker.as_file().try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::AlreadyRestoring(path.into()),
            TryLockError::Error(cause) => Error::writing(&marker_path)(cause),
        })?;
        // Another restore may have ended between the check and the lock.
        if folder.config_path().exists() {
            remove(&marker_path);
            folder.check_is_free()?;
        }
        let mut made = vec![folder.disks_path(), folder.token_path(), report_path(folder)];
        made.iter().for_each(|leftover| remove(leftover));
        made.extend(Some(folder.keys().0).filter(|keys| !keys.exists()));
        made.extend([marker_path].into_iter().chain(is_new.then(|| path.into())));
        let draft = Self { folder: folder.clone(), made, marker };
        folder.begin_founding(config)?;
        Ok(draft)
    }

    pub fn check_is_in_place(&self) -> Result<()> {
        match Handle::from_path(self.folder.path().join(MARKER)) {
            Ok(found) if found == self.marker => Ok(()),
            _ => Err(Error::Disturbed(self.folder.path().into())),
        }
    }

    pub fn publish(&mut self, destination: &Destination) -> Result<()> {
        self.check_is_in_place()?;
        self.made.insert(0, self.folder.config_path());
        self.folder.finish_founding(&destination.config, &destination.operator_token)?;
        self.made = vec![self.folder.path().join(MARKER)];
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // After a move, the path may be another cluster's.
        if self.check_is_in_place().is_ok() {
            self.made.iter().for_each(|path| remove(path));
        }
    }
}

/// Whatever stays is refused later, since the folder is then not free.
fn remove(path: &Path) {
    drop(fs::remove_dir_all(path).or_else(|_| fs::remove_file(path)));
}
