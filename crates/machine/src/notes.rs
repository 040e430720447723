//! What a node keeps off its disk, so that an old or empty one does not take it back in time.
//!
//! ```text
//! NAME.catalog    as of the last time that a machine joined, moved or was barred
//! NAME.landmark   of the directory's log, the last that was saved
//! NAME.addresses  what `cluster.toml` said, as the disk has it too (see `config/edits.rs`)
//! outlived-RUN    see `data_dir/outlived.rs`
//! ```
//!
//! The catalog says whom to hear. The landmark keeps old disks of the directory from going on without
//! what they have lost, even if every node's disk is old.

mod writer;

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use hopwire_directory::{Catalog, Landmark};
use hopwire_model::NodeId;
use rustix::fs::{Access, access};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::{ClusterConfig, ClusterId, FileAddresses, write_privately};
use crate::frame;

pub use writer::NotesWriter;

pub struct Notes {
    folder: PathBuf,
    name: String,
    cluster: ClusterId,
    /// `None` once its file has been deleted.
    noted: Option<Machines>,
    /// The machines have changed since the founding. Until then only landmarks are noted.
    has_begun: bool,
    noted_addresses: Option<FileAddresses>,
    unnoted_landmark: Option<Landmark>,
}

/// By node: its peer address if the directory has one, and whether it is admitted.
type Machines = Vec<(Option<String>, bool)>;

impl Notes {
    /// Also returns the catalog that was noted last.
    pub fn open(folder: &Path, config: &ClusterConfig, me: NodeId) -> (Self, Option<Catalog>) {
        let mut notes = Self {
            folder: folder.into(),
            name: config.name(me).into(),
            cluster: config.cluster_id,
            noted: None,
            has_begun: false,
            noted_addresses: None,
            unnoted_landmark: None,
        };
        let catalog = read(&notes.path("catalog"), notes.cluster);
        notes.noted = Some(machines(catalog.as_ref().unwrap_or(&config.founding_catalog())));
        notes.has_begun = catalog.is_some();
        notes.noted_addresses = read(&notes.path("addresses"), notes.cluster);
        (notes, catalog)
    }

    pub fn landmark(&self) -> Option<Landmark> {
        read(&self.path("landmark"), self.cluster)
    }

    pub fn addresses(&self) -> Option<FileAddresses> {
        self.noted_addresses.clone()
    }

    /// Has [`Self::keep`] write the deleted files again.
    fn look_for_losses(&mut self) {
        if !self.has_begun || !self.is_in_place() {
            return;
        }
        if !self.path("catalog").exists() {
            self.noted = None;
        }
        if !self.path("addresses").exists() {
            self.noted_addresses = None;
        }
    }

    /// If the folder above has gone, it may have been moved.
    fn is_in_place(&self) -> bool {
        Path::new(".").join(&self.folder).parent().is_some_and(Path::exists)
    }

    /// `landmark` is one that is being saved on the disk. What fails is left to the next call.
    fn keep(
        &mut self,
        catalog: &Catalog,
        addresses: &FileAddresses,
        landmark: Option<Landmark>,
    ) -> io::Result<()> {
        self.unnoted_landmark = landmark.or(self.unnoted_landmark);
        if let Some(landmark) = self.unnoted_landmark.filter(|_| self.is_in_place()) {
            self.write("landmark", &landmark)?;
            self.unnoted_landmark = None;
        }
        let machines = Some(machines(catalog));
        if machines != self.noted {
            self.write("catalog", catalog)?;
            (self.noted, self.has_begun) = (machines, true);
        }
        if self.has_begun && self.noted_addresses.as_ref() != Some(addresses) {
            self.write("addresses", addresses)?;
            self.noted_addresses = Some(addresses.clone());
        }
        Ok(())
    }

    fn write(&self, extension: &str, value: &impl Serialize) -> io::Result<()> {
        make_folder(&self.folder)?;
        write(&self.path(extension), self.cluster, value)
    }

    fn path(&self, extension: &str) -> PathBuf {
        self.folder.join(&self.name).with_added_extension(extension)
    }
}

fn machines(catalog: &Catalog) -> Machines {
    let of = |node| (catalog.address(node).map(|it| it.peer.clone()), catalog.is_admitted(node));
    catalog.placement().node_ids().map(of).collect()
}

/// Fails unless notes may be written there.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    Ok(access(folder, Access::WRITE_OK)?)
}

/// Whether they would be lost, or go back in time, together with the data directory.
pub fn share_a_disk(folder: &Path, data_dir: &Path) -> bool {
    let device = |path| fs::metadata(path).ok().map(|it| it.dev());
    device(folder).is_some_and(|it| Some(it) == device(data_dir))
}

/// Off the disk no stamp says whose a file is, so each names its cluster.
pub fn write(path: &Path, cluster: ClusterId, value: &impl Serialize) -> io::Result<()> {
    write_privately(path, &frame::encode_file(&(cluster, value))?)
}

pub fn read<T: DeserializeOwned>(path: &Path, cluster: ClusterId) -> Option<T> {
    let (owner, value): (ClusterId, T) = frame::decode(&fs::read(path).ok()?).ok()?;
    (owner == cluster).then_some(value)
}
