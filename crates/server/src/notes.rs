//! What a node keeps off its disk, so that an old or empty one does not take it back in time.
//!
//! ```text
//! NAME.catalog    as of the last time that a machine joined, moved or was barred
//! NAME.landmark   of the directory's log, the last that was saved
//! outlived-RUN    see `data_dir/outlived.rs`
//! ```
//!
//! The catalog says whom to hear. The landmark keeps old disks of the directory from going on without
//! what they have lost, even if every node's disk is old.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use hopwire_directory::{Catalog, Landmark};
use hopwire_model::NodeId;
use rustix::fs::{Access, access};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::{ClusterConfig, ClusterId, write_privately};
use crate::frame;

pub struct Notes {
    folder: PathBuf,
    name: String,
    cluster: ClusterId,
    noted: Machines,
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
            noted: machines(&config.founding_catalog()),
            unnoted_landmark: None,
        };
        let catalog = read(&notes.path("catalog"), notes.cluster);
        notes.noted = catalog.as_ref().map_or(notes.noted, machines);
        (notes, catalog)
    }

    pub fn landmark(&self) -> Option<Landmark> {
        read(&self.path("landmark"), self.cluster)
    }

    /// If the folder above has gone, it may have been moved.
    fn is_in_place(&self) -> bool {
        Path::new(".").join(&self.folder).parent().is_some_and(Path::exists)
    }

    /// `landmark` is one that is being saved on the disk. What fails is left to the next call.
    pub fn keep(&mut self, catalog: &Catalog, landmark: Option<Landmark>) -> io::Result<()> {
        self.unnoted_landmark = landmark.or(self.unnoted_landmark);
        if let Some(landmark) = self.unnoted_landmark.filter(|_| self.is_in_place()) {
            self.write("landmark", &landmark)?;
            self.unnoted_landmark = None;
        }
        let machines = machines(catalog);
        if machines != self.noted {
            self.write("catalog", catalog)?;
            self.noted = machines;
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

/// Off the disk no stamp says whose a file is, so each names its cluster.
pub fn write(path: &Path, cluster: ClusterId, value: &impl Serialize) -> io::Result<()> {
    write_privately(path, &frame::encode_file(&(cluster, value))?)
}

pub fn read<T: DeserializeOwned>(path: &Path, cluster: ClusterId) -> Option<T> {
    let (owner, value): (ClusterId, T) = frame::decode(&fs::read(path).ok()?).ok()?;
    (owner == cluster).then_some(value)
}
