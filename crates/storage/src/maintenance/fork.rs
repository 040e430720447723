//! Makes the store of a split's child, which begins with all of its parent's files.
//!
//! They are hard links. So a split copies nothing, each store deletes only its own names, and the
//! file system frees a file when neither lists it. A file that is in the archive is shared by name.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Birth, Checkpoint, Key, KeyRange, Split, StoreResult};

use super::Maintainer;
use super::shared::Shared;
use crate::fault::At;
use crate::files::folder::{Folder, folder_name};
use crate::files::manifest::Snapshot;
use crate::node::lock;

impl Maintainer {
    /// The open segment has just been sealed, so neither store adds to a file that is shared.
    pub(super) fn split(
        &mut self,
        Split { child, at, .. }: Split,
        first: Option<Checkpoint>,
        shared: &Arc<Shared>,
    ) -> StoreResult<()> {
        self.is_at_checkpoint = false;
        if let Some(checkpoint) = first {
            self.restore_deleted_files(shared)?;
            let (checkpoint, catalog) = (Some(checkpoint), self.catalog.clone());
            let mut snapshot = Snapshot { checkpoint, catalog, tail: Bytes::new() };
            snapshot.catalog.progress.keys.first = at;
            let path = self.folder.path.with_file_name(folder_name(child.into()));
            shared.note_birth(Birth { child, is_new: self.fork(&snapshot, &path)? });
        }
        let keys = &mut self.catalog.progress.keys;
        *keys = KeyRange { last: Key(at.0 - 1), ..*keys };
        Ok(())
    }

    /// A split is applied again after a restart, when the child may have gone far. So a store that is
    /// there is never replaced, and a new one appears whole or not at all. True if it made one.
    fn fork(&self, snapshot: &Snapshot, path: &Path) -> StoreResult<bool> {
        let node = &self.folder.node;
        if !Folder::new(node.clone(), path.into()).list()?.is_empty() {
            return Ok(false);
        }
        let draft = Folder::new(node.clone(), path.with_added_extension("new"));
        draft.delete(&draft.path)?;
        self.folder.change(|fs| fs.create_dir(&draft.path))?;
        for local in snapshot.catalog.all().filter_map(|file| file.local.as_ref()) {
            let name = local.name.path.file_name().expect("a file has a name");
            self.folder.change(|fs| match fs.link(&local.name.path, &draft.path.join(name)) {
                // Damage has taken it. The child will find that, and repair it from a peer.
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                linked => linked,
            })?;
        }
        draft.sync_names()?;
        snapshot.manifest().save(&draft)?;

        // A child that was opened empty may have written nothing yet.
        let opened = lock(&node.opened);
        if opened.contains(path) {
            return draft.delete(&draft.path).map(|()| false);
        }
        draft.delete(path)?;
        self.folder.change(|fs| fs.rename(&draft.path, path))?;
        node.fs.sync_dir(path.parent().expect("a store is in a folder")).synced(path)?;
        Ok(true)
    }
}
