//! What a node keeps in its machine's memory, so that a restart of its process can be told from a reboot.
//!
//! A boot note outlives `kill -9`, and no old disk takes it back. It has the highest landmark of the
//! directory that the node has saved. A node that starts without one is unproven: see `hopwire_node`'s `reboots`.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use hopwire_directory::Landmark;
use hopwire_model::NodeId;
use rustix::process::geteuid;

use crate::config::{ClusterConfig, ClusterId};
use crate::{NodeError, notes};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const USUAL_FOLDER: &str = "/run/hopwire";

pub struct BootNote {
    path: PathBuf,
    cluster: ClusterId,
    /// The kernel draws another at each boot. In a container the folder may be on a disk.
    boot_id: String,
}

impl BootNote {
    /// Without a `folder` it takes `/run/hopwire`, or else one in `/dev/shm`.
    pub fn open(
        folder: Option<&Path>,
        config: &ClusterConfig,
        me: NodeId,
    ) -> Result<Self, NodeError> {
        let usable = |path: PathBuf| match make_private_folder(&path) {
            Ok(()) => Ok(path),
            Err(cause) => Err(NodeError::BootNotes { path, cause }),
        };
        let fallback = || format!("/dev/shm/hopwire-{}", geteuid().as_raw()).into();
        let folder = match folder {
            Some(folder) => usable(folder.into())?,
            None => usable(USUAL_FOLDER.into()).or_else(|_| usable(fallback()))?,
        };
        let boot_id = fs::read_to_string(BOOT_ID)
            .map_err(|cause| NodeError::BootNotes { path: BOOT_ID.into(), cause })?;
        // A copy that runs at another address on the same machine must not share the note.
        let address = blake3::hash(config.address(me).peer.as_bytes()).to_hex();
        let name = format!("{}-{}-{}", config.cluster_id, me.0, &address[..16]);
        Ok(Self { path: folder.join(name), cluster: config.cluster_id, boot_id })
    }

    /// `None` unless the note was written since the machine last booted.
    pub fn read(&self) -> Option<Landmark> {
        let (boot_id, landmark): (String, _) = notes::read(&self.path, self.cluster)?;
        (boot_id == self.boot_id).then_some(landmark)
    }

    pub fn write(&self, landmark: Landmark) -> io::Result<()> {
        make_private_folder(self.path.parent().expect("it is in a folder"))?;
        notes::write(&self.path, self.cluster, &(&self.boot_id, landmark))
    }
}

/// Any user can make a folder in `/dev/shm`, and could then forge or remove the notes in it.
fn make_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let (entry, folder) = (fs::symlink_metadata(path)?, fs::metadata(path)?);
    let me = geteuid().as_raw();
    if ![me, 0].contains(&entry.uid()) || folder.uid() != me || folder.mode() & 0o022 != 0 {
        return Err(io::Error::other("it is another user's, or others may write to it"));
    }
    notes::make_folder(path)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::config::example;

    const NODE: NodeId = NodeId(0);

    #[test]
    fn a_note_counts_only_for_its_own_boot_node_and_address() {
        let (folder, mut config) = (tempfile::tempdir().unwrap(), example());
        let folder = folder.path().join("notes");
        let open = |config: &_, node| BootNote::open(Some(&folder), config, node).unwrap();
        open(&config, NODE).write(Landmark::default()).unwrap();
        assert_eq!(open(&config, NODE).read(), Some(Landmark::default()));
        assert_eq!(BootNote { boot_id: "another".into(), ..open(&config, NODE) }.read(), None);
        assert_eq!(open(&config, NodeId(1)).read(), None);
        assert_eq!(open(&example(), NODE).read(), None);
        config.address_mut(NODE).peer = "copy:1".into();
        assert_eq!(open(&config, NODE).read(), None);
    }

    #[test]
    fn a_folder_that_others_may_write_to_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        let opened = BootNote::open(Some(folder.path()), &example(), NODE);
        assert!(matches!(opened, Err(NodeError::BootNotes { .. })));
    }
}
