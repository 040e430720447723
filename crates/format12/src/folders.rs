//! Finds the nodes' data directories, says whose each is, and holds them still while they are read.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_backup::{ClusterId, Hash};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::{decode, encode, frame};
use crate::error::At;
use crate::{Error, Result};

const REPLICAS: u16 = 3;

/// The cluster and the replica that a data directory belongs to.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    cluster: [u8; 16],
    pub controllers: u16,
    pub is_homed: bool,
    /// The directory's replicas come first, and then each controller's.
    pub node: u16,
}

/// A data directory in which no node can start for as long as this exists.
pub struct Folder {
    pub path: PathBuf,
    pub stamp: Stamp,
    _lock: File,
}

/// What a restore takes from `cluster.toml`.
pub struct Config {
    pub founding_token: Hash,
    pub receipt_retention: Duration,
    pub tls: bool,
    pub rehearsal: bool,
}

impl Stamp {
    pub fn cluster(self) -> ClusterId {
        ClusterId(self.cluster)
    }

    /// `None` for the directory.
    pub fn controller(self) -> Option<u16> {
        controller_of(self.node)
    }

    /// As its manifests and its log name the replica.
    pub fn owner(self) -> u64 {
        xxh3_64(&encode(&self))
    }

    /// As the seals of its history name the group.
    pub fn group(self) -> u64 {
        xxh3_64(&encode(&(self.cluster, self.controller())))
    }

    /// It is in a file, and again in the names of empty files.
    fn read(folder: &Path) -> Result<Self> {
        let mut copies = Vec::from_iter(fs::read(folder.join("stamp")));
        for inner in ["", "replica/data", "replica/data/archive"] {
            let names = fs::read_dir(folder.join(inner)).into_iter().flatten().flatten();
            copies.extend(names.filter_map(|entry| {
                hex::decode(entry.file_name().to_str()?.strip_prefix("stamp-")?).ok()
            }));
        }
        let mut stamps = copies.iter().filter_map(|bytes| decode::<Self>(frame(bytes, 0)?));
        let first = stamps.next().filter(|it| it.controller().unwrap_or(0) < it.controllers);
        let first = first.ok_or_else(|| Error::damaged(folder, "no stamp says whose it is"))?;
        match stamps.all(|stamp| stamp == first) {
            true => Ok(first),
            false => Err(Error::damaged(folder, "it holds files of more than one node")),
        }
    }
}

pub fn controller_of(node: u16) -> Option<u16> {
    (node / REPLICAS).checked_sub(1)
}

impl Folder {
    /// A node holds the same lock exclusively. Taking it changes nothing on the disk.
    pub fn lock(path: PathBuf) -> Result<Self> {
        let lock = File::open(&path).at(&path)?;
        match lock.try_lock_shared() {
            Ok(()) => Ok(Self { stamp: Stamp::read(&path)?, path, _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(path)),
            Err(TryLockError::Error(cause)) => Err(Error::Io { path, cause }),
        }
    }

    /// The cluster's configuration, if it lies where `init` and `dev` put it, or right beside.
    pub fn config(&self) -> Option<Config> {
        let read = |above: &Path| {
            let table: toml::Table =
                fs::read_to_string(above.join("cluster.toml")).ok()?.parse().ok()?;
            let text = |name: &str| table.get(name)?.as_str();
            (text("cluster_id")?.parse().ok() == Some(self.stamp.cluster())).then_some(Config {
                founding_token: text("operator_token_hash")?.parse().ok()?,
                receipt_retention: humantime::parse_duration(text("receipt_retention")?).ok()?,
                tls: table.get("tls").and_then(toml::Value::as_bool) == Some(true),
                rehearsal: table.get("rehearsal").and_then(toml::Value::as_bool) == Some(true),
            })
        };
        std::path::absolute(&self.path).ok()?.ancestors().skip(1).take(2).find_map(read)
    }
}

/// `given` if it is a data directory, and else those in it or in its `nodes`.
pub fn find(given: &Path) -> Result<Vec<PathBuf>> {
    let list = |folder: &Path| {
        let entries = fs::read_dir(folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
        let entries = entries.map_err(|cause| Error::Io { path: folder.into(), cause })?;
        Result::Ok(Vec::from_iter(entries.iter().map(fs::DirEntry::path)))
    };
    let holds_data = |folder: &Path| {
        let is_sign = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            name == "replica" || name == "stamp" || name.starts_with("stamp-")
        };
        Result::Ok(list(folder)?.iter().any(is_sign))
    };
    if holds_data(given)? {
        return Ok(vec![given.into()]);
    }
    let nodes = given.join("nodes");
    let mut found = Vec::new();
    for inner in list(if nodes.is_dir() { &nodes } else { given })? {
        if inner.is_dir() && !inner.ends_with("lost+found") && holds_data(&inner)? {
            found.push(inner);
        }
    }
    found.sort();
    if found.is_empty() { Err(Error::NoDisks(given.into())) } else { Ok(found) }
}
