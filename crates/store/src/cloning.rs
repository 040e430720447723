//! Gives a new replica the checkpoint of another on the same machine, at the speed of a file copy.

use std::fs::{self, File};
use std::path::Path;

use hopwire_model::StoreResult;

use crate::directory::{list, sync_directory};
use crate::fault::{At, damaged, synced};
use crate::manifest::Manifest;
use crate::{OpenError, Owner};

/// Both directories have been opened and dropped, and are of one group. `to` has no checkpoint, and
/// belongs to `owner`. Its log is left as it is.
pub fn clone_checkpoint(from: &Path, to: &Path, owner: Owner) -> Result<(), OpenError> {
    let _locks = [wait_for_lock(from)?, wait_for_lock(to)?];
    let (from, to) = (from.join("data"), to.join("data"));
    let manifest = Manifest::load(&from, Owner::default(), &mut Vec::new())?;
    let manifest = manifest.ok_or_else(|| damaged(&from, "it has no manifest"))?;
    let archive = to.join("archive");
    for prefix in ["history", "blocks", "run-"] {
        for path in list(&from.join("archive"), prefix)? {
            let copy = archive.join(path.file_name().expect("it was listed"));
            fs::copy(&path, &copy).at(&copy)?;
            synced(File::open(&copy).at(&copy)?.sync_data(), &copy)?;
        }
    }
    sync_directory(&archive)?;
    Ok(Manifest { owner, ..manifest }.save(&to)?)
}

/// The threads of a store that was dropped hold it until they have ended.
fn wait_for_lock(dir: &Path) -> StoreResult<File> {
    let path = dir.join("lock");
    File::open(&path).and_then(|file| file.lock().map(|()| file)).at(&path)
}
