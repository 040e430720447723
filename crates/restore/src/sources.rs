//! What there is to restore from.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_backup::{Backup, Id, KeySpace};
use hopwire_format12::{Cluster, Listed, item};

use crate::{Error, Result, catalog};

/// All of one cluster. No node can start on the disks for as long as this exists.
pub struct Sources {
    pub(crate) backup: Option<(PathBuf, Backup)>,
    pub(crate) disks: Option<Cluster>,
    /// The newest, with what every other knows of revocations.
    pub(crate) catalog: Listed,
    /// Whether the token of the old `cluster.toml` is known, and so works again.
    pub has_founding_token: bool,
    /// As the operator gave them.
    pub(crate) paths: Vec<PathBuf>,
}

/// The old cluster's, as defaults for the new one.
pub struct Settings {
    pub controllers: u16,
    /// `spread` or `homed`.
    pub placement: String,
    pub receipt_retention: Option<Duration>,
    pub rehearsal: bool,
}

impl Sources {
    /// There must be at least one. With `salvage`, a damaged disk is used as far as it is sound.
    pub fn open(backup: Option<&Path>, disks: &[PathBuf], salvage: bool) -> Result<Self> {
        let paths = backup.map(PathBuf::from).into_iter().chain(disks.iter().cloned()).collect();
        let backup = backup.map(|path| Result::Ok((path.to_owned(), Backup::open(path)?)));
        let backup = backup.transpose()?;
        let disks = (!disks.is_empty()).then(|| Cluster::open(disks, salvage)).transpose()?;
        if let Some((path, backup)) = &backup {
            let identity = backup.identity();
            if identity.item_encoding != item::ENCODING {
                return Err(Error::OtherEncoding(path.clone()));
            }
            if let Some(disks) = disks.as_ref().filter(|disks| disks.identity() != identity) {
                return Err(Error::OtherCluster {
                    disk: disks.paths().next().expect("there is a disk").into(),
                    found: disks.identity().cluster,
                    backup: path.clone(),
                    expected: identity.cluster,
                });
            }
        }
        let (catalog, has_founding_token) =
            catalog::merge(backup.as_ref().map(|(_, it)| it), disks.as_ref())?;
        Ok(Self { backup, disks, catalog, has_founding_token, paths })
    }

    pub fn settings(&self) -> Settings {
        let (kept, disks) = (self.backup().map(|it| &it.catalog().settings), self.disks.as_ref());
        let placement =
            disks.map(|it| it.placement().into()).or(kept.map(|it| it.placement.clone()));
        let receipt_retention = disks.and_then(Cluster::receipt_retention);
        Settings {
            controllers: self.controllers(),
            placement: placement.expect("there is a source"),
            receipt_retention: receipt_retention.max(kept.map(|it| it.receipt_retention)),
            rehearsal: disks.is_some_and(Cluster::is_for_rehearsal),
        }
    }

    /// What a salvage did without.
    pub fn damage(&self) -> BTreeSet<String> {
        let describe = |damage: &hopwire_format12::Error| match damage {
            hopwire_format12::Error::Damaged { path, reason } => {
                format!("{} is damaged or incomplete: {reason}", path.display())
            }
            other => other.to_string(),
        };
        self.disks.iter().flat_map(|disks| &disks.damage).map(describe).collect()
    }

    /// Whether the catalog is sure to have every revocation and deployment that was acknowledged.
    pub fn has_newest_catalog(&self) -> bool {
        self.has_current_directory() && self.disks.as_ref().is_some_and(Cluster::has_newest_catalog)
    }

    /// Whether the directory survives, and nothing shows it to be old.
    pub(crate) fn has_current_directory(&self) -> bool {
        let disks = self.disks.as_ref().filter(|disks| disks.has_current_directory);
        disks.is_some_and(|disks| disks.catalogs[0].version == self.catalog.version)
    }

    /// Whether a controller has heard of a deployment that the catalog lacks.
    pub fn lacks_a_deployment(&self) -> bool {
        self.disks.as_ref().is_some_and(|disks| disks.last_deployment() > self.catalog.version)
    }

    /// Up to here, a transaction that is half done was so in the old cluster too.
    pub(crate) fn inherits_halves_through(&self) -> Id {
        let accepted = self.disks.as_ref().map(Cluster::accepted_losses_through);
        let restored = self.catalog.eras.last().map(|era| era.after);
        let copied = self.backup().and_then(Backup::cut);
        accepted.max(restored).max(copied).unwrap_or_default()
    }

    pub(crate) fn backup(&self) -> Option<&Backup> {
        self.backup.as_ref().map(|(_, backup)| backup)
    }

    /// The backup's ranges that hold the keys of `controller`.
    pub(crate) fn copied(&self, controller: u16) -> impl Iterator<Item = &hopwire_backup::Range> {
        let ranges = self.backup().into_iter().flat_map(Backup::ranges);
        ranges.filter(move |range| range.keys.contains(controller.into()))
    }

    pub(crate) fn copied_through(&self, controller: u16) -> Id {
        self.copied(controller).map(|range| range.complete_through).max().unwrap_or_default()
    }

    pub(crate) fn controllers(&self) -> u16 {
        let identity = self.backup().map(Backup::identity);
        let identity = identity.or(self.disks.as_ref().map(Cluster::identity));
        let KeySpace::SlotsModulo(controllers) = identity.expect("there is a source").key_space;
        controllers
    }

    pub(crate) fn names(&self) -> String {
        Vec::from_iter(self.paths.iter().map(|path| path.display().to_string())).join(", ")
    }
}
