//! The two stamps that say whose a data directory is, and in which format. One is a file. The other is
//! the name of an empty file, where no bit can flip unseen.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_model::encoding::{FORMAT, decode, encode};
use hopwire_model::{Digest, NodeId, StoreError};
use hopwire_storage::Owner;
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::config::{ClusterConfig, ClusterId};
use crate::{NodeError, frame};

pub(super) const STAMP: &str = "stamp";
const SPARE_STAMP: &str = "stamp-";
/// Where format 12 and those before it kept their data.
const FORMER_DATA: &str = "replica";

/// Its shape must never change, so that every version can say which format it has met.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Stamp {
    /// Of all that is in the directory.
    pub format: u32,
    pub cluster: ClusterId,
    /// Of the map that the cluster was founded with.
    placement: Digest,
    pub node: String,
}

pub(super) struct Stamps {
    fs: Arc<dyn FileSystem>,
    dir: PathBuf,
    pub own: Stamp,
}

impl Stamp {
    /// Either of the two in `dir`, whoever's it is.
    pub fn find(dir: &Path) -> Result<Option<Self>, NodeError> {
        let names = OsFileSystem.list(dir).unwrap_or_default();
        let stamps = names.iter().filter_map(|it| spare(it)).chain(std::fs::read(dir.join(STAMP)));
        match stamps.filter_map(|it| frame::decode::<Self>(&it).ok()).next() {
            Some(found) if found.format != FORMAT => Err(found.other_version(dir)),
            found => Ok(found),
        }
    }

    pub fn owner(&self) -> Owner {
        let Self { cluster, placement, node, format: _ } = self;
        Owner::named(&encode(&(cluster, placement, node)))
    }

    fn other_version(&self, dir: &Path) -> NodeError {
        let (dir, format) = (dir.display(), self.format);
        let what = format!("{dir} is in format {format}, and this version reads {FORMAT}");
        StoreError::OtherVersion(what).into()
    }
}

fn spare(name: &str) -> Option<Vec<u8>> {
    hex::decode(name.strip_prefix(SPARE_STAMP)?).ok()
}

impl Stamps {
    pub fn new(fs: Arc<dyn FileSystem>, dir: &Path, config: &ClusterConfig, node: NodeId) -> Self {
        // A retired node's name may be given to another.
        let node = match (config.name(node), usize::from(node.0) < config.nodes.len()) {
            (name, true) => name.into(),
            (name, false) => format!("{name} (id {})", node.0),
        };
        let (cluster, placement) = (config.cluster_id, config.placement_digest());
        Self { fs, dir: dir.into(), own: Stamp { format: FORMAT, cluster, placement, node } }
    }

    pub fn owner(&self) -> Owner {
        self.own.owner()
    }

    /// How many of the two can be read. It is an error if one is intact, and is not this node's own.
    pub fn count(&self) -> Result<usize, NodeError> {
        let names = match self.fs.list(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            names => names.map_err(|cause| self.unusable(cause))?,
        };
        let stamps = Vec::from_iter(names.iter().filter_map(|it| spare(it)).chain(self.read()?));
        // Zeros pass for an empty frame.
        let intact = stamps.iter().flat_map(|it| frame::payload(it)).filter(|it| !it.is_empty());
        let count = intact.map(|found| self.check(found).map(|()| 1)).sum::<Result<_, _>>()?;
        if count == 0 && names.iter().any(|name| name == FORMER_DATA) {
            return Err(self.earlier_format(None));
        }
        Ok(count)
    }

    /// As the device has it.
    fn read(&self) -> Result<Option<Vec<u8>>, NodeError> {
        let read = self.fs.open(&self.dir.join(STAMP)).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_from_device(&mut bytes, 0).map(|()| bytes)
        });
        match read {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                Ok(None)
            }
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Ok(None),
            read => read.map(Some).map_err(|cause| self.unusable(cause)),
        }
    }

    fn check(&self, payload: &[u8]) -> Result<(), NodeError> {
        let (path, own) = (self.dir.clone(), &self.own);
        // The stamps of format 12 and before have another shape.
        let found: Stamp = decode(payload).map_err(|_| self.earlier_format(None))?;
        if found.format < FORMAT {
            Err(self.earlier_format(Some(found.format)))
        } else if found.format > FORMAT {
            Err(found.other_version(&path))
        } else if found.cluster != own.cluster {
            Err(NodeError::OtherCluster { path, owner: found.cluster })
        } else if found.node != own.node {
            Err(NodeError::OtherNode { path, owner: found.node })
        } else if found.placement != own.placement {
            Err(NodeError::OtherPlacement(path))
        } else {
            Ok(())
        }
    }

    /// The file is a new one each time. The old may lie on a bad sector, or have had a sync fail.
    pub fn write(&self) -> Result<(), NodeError> {
        let (fs, path) = (&self.fs, self.dir.join(STAMP));
        let draft = path.with_extension("new");
        let write = || {
            let stamp = frame::encode(&self.own)?;
            fs.create(&self.dir.join(format!("{SPARE_STAMP}{}", hex::encode(&stamp))))?;
            let file = fs.create(&draft)?;
            file.write_at(&stamp, 0).and_then(|()| file.sync())?;
            fs.rename(&draft, &path)
        };
        write().map_err(|cause| self.unusable(cause))?;
        // A folder cannot be written again, so room would not help.
        let failed = |cause| StoreError::Failed(format!("{}: {cause}", self.dir.display()));
        Ok(fs.sync_path(&self.dir).map_err(failed)?)
    }

    fn earlier_format(&self, format: Option<u32>) -> NodeError {
        let format =
            format.map_or(" (format 12, or an unknown one)".into(), |it| format!(" (format {it})"));
        NodeError::EarlierFormat { path: self.dir.clone(), format }
    }

    fn unusable(&self, cause: io::Error) -> NodeError {
        NodeError::Directory { path: self.dir.clone(), cause }
    }
}
