//! Uploads to an archive that is a folder. `object_store` would make any folder that is missing.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use bytes::Bytes;

/// `root` is the cluster's own folder, and is never made here.
pub fn put(
    root: &Path,
    name: &str,
    mut parts: impl Iterator<Item = io::Result<Bytes>>,
) -> io::Result<()> {
    if !root.try_exists()? {
        return Err(io::Error::other(format!(
            "{} is missing; mount it or move it back, and only if it is new or lost, make it as an empty folder",
            root.display()
        )));
    }
    if root.metadata()?.permissions().mode() & 0o077 != 0 {
        fs::set_permissions(root, Permissions::from_mode(0o700))?;
    }
    // After a prepared restore, old history is in a folder beside it.
    let (root, name) = match name.strip_prefix('/').and_then(|it| it.split_once('/')) {
        Some((prepared, name)) => (&*root.with_file_name(prepared), name),
        None => (root, name),
    };
    let path = root.join(name);
    let folder = path.parent().unwrap_or(root);
    create_within(root, folder)?;
    let draft = format!("{}#{}", path.display(), rand::random::<u64>());
    let mut file = File::create_new(&draft)?;
    parts
        .try_for_each(|part| file.write_all(&part?))
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(&draft, &path))
        .inspect_err(|_| drop(fs::remove_file(&draft)))?;
    // Another upload may have made one of these, and not yet synced its name.
    let mut above = folder.ancestors().take_while(|it| it.starts_with(root));
    above.try_for_each(|folder| File::open(folder)?.sync_all())
}

fn create_within(root: &Path, folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|it| it.starts_with(root)) else { return Ok(()) };
    create_within(root, parent)?;
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made,
    }
}
