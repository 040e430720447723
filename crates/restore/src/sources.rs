//! What there is to restore from.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_backup::{Backup, Id, KeyRange, KeySpace, Place};
use hopwire_format12::{Listed, item};
use hopwire_model::{Layout, ObjectId};

use crate::disks::{Disks, Share};
use crate::terms::pieces;
use crate::transactions::ENCODING;
use crate::{Cut, Error, Result, catalog, seams};

/// All of one cluster. No node can start on the disks for as long as this exists.
pub struct Sources {
    pub(crate) backup: Option<(PathBuf, Backup)>,
    pub(crate) disks: Option<Disks>,
    pub(crate) key_space: KeySpace,
    /// The disks', or else the backup's latest ranges.
    pub(crate) shares: Vec<Share>,
    /// The newest, with what every other knows of revocations.
    pub(crate) catalog: Listed,
    /// Whether no source has a change to the catalog that the directory's disks lack.
    is_catalog_the_directorys: bool,
    /// Whether a salvage has joined catalogs of which each has a change that the other lacks.
    pub has_forked_catalogs: bool,
    /// Whether the token of the old `cluster.toml` is known not to have been replaced, and so carries over.
    pub has_founding_token: bool,
    /// `None` unless the operator has said that the disks are the last. Then whether the sources agree.
    pub word_stands: Option<bool>,
    /// Whether the backup and the disks, if there are both, were seen to be of one past.
    pub is_of_one_past: bool,
    /// As the operator gave them.
    pub(crate) paths: Vec<PathBuf>,
}

/// The old cluster's, as defaults for the new one.
pub struct Settings {
    pub controllers: u16,
    pub layout: Layout,
    pub receipt_retention: Option<Duration>,
    pub dated_id_window: Option<Duration>,
    /// An earlier format had no dated ids, so any window will do.
    pub is_migration: bool,
    pub tls: bool,
    pub rehearsal: bool,
}

impl Sources {
    /// There must be at least one. With `salvage`, a damaged disk is used as far as it is sound.
    pub fn open(backup: Option<&Place>, disks: &[PathBuf], salvage: bool) -> Result<Self> {
        let path = backup.map(|place| place.path().to_owned());
        let paths = path.into_iter().chain(disks.iter().cloned()).collect();
        let backup = backup.map(|it| Result::Ok((it.path().to_owned(), Backup::open_at(it)?)));
        let backup = backup.transpose()?;
        let copied = backup.as_ref().map(|(_, backup)| backup);
        let disks = (!disks.is_empty()).then(|| Disks::open(disks, copied, salvage)).transpose()?;
        if let Some((path, backup)) = &backup {
            let identity = backup.identity();
            if ![item::ENCODING, ENCODING].contains(&identity.item_encoding) {
                return Err(Error::OtherEncoding(path.clone()));
            }
            if let Some(disks) = disks.as_ref().filter(|disks| disks.identity != identity) {
                return Err(Error::OtherCluster {
                    disk: disks.path.clone(),
                    found: disks.identity.cluster,
                    backup: path.clone(),
                    expected: identity.cluster,
                });
            }
        }
        let merged = catalog::merge(copied, disks.as_ref())?;
        let (key_space, shares) =
            (disks.as_ref().map(|it| (it.identity.key_space, it.shares.clone())))
                .or_else(|| copied.map(|it| (it.identity().key_space, shares_of(it))))
                .expect("there is a source");
        let sources = Self {
            backup,
            disks,
            key_space,
            shares,
            catalog: merged.listed,
            is_catalog_the_directorys: merged.is_the_disks_first,
            has_forked_catalogs: merged.has_forked,
            has_founding_token: merged.has_founding_token,
            word_stands: None,
            is_of_one_past: false,
            paths,
        };
        let is_of_one_past = seams::check(&sources, salvage)?;
        if sources.has_forked_catalogs && !salvage {
            return Err(Error::ForkedCatalogs(sources.names()));
        }
        Ok(Self { is_of_one_past, ..sources })
    }

    pub fn settings(&self) -> Settings {
        let (kept, disks) = (self.backup().map(|it| &it.catalog().settings), self.disks.as_ref());
        let was_homed = kept.is_some_and(|it| it.placement == "homed");
        let layout = if was_homed { Layout::Homed } else { Layout::Spread };
        Settings {
            controllers: self.shares.len().try_into().unwrap_or(u16::MAX),
            layout: disks.map_or(layout, |it| it.layout),
            receipt_retention: (disks.and_then(|it| it.receipt_retention))
                .max(kept.map(|it| it.receipt_retention)),
            dated_id_window: (disks.and_then(|it| it.dated_id_window))
                .or(kept.and_then(|it| it.dated_id_window)),
            is_migration: self.format12_through() == Id::MAX,
            tls: disks.is_some_and(|it| it.used_tls) || kept.is_some_and(|it| it.tls),
            rehearsal: disks.is_some_and(|it| it.is_for_rehearsal),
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

    /// The operator's word that every node had stopped before any disk was copied, and none ran again.
    /// It counts for nothing if a vote, a landmark or the backup is ahead of any group's disks, or if
    /// their own cluster had yet to believe them.
    pub fn take_disks_as_last(&mut self) -> Result<()> {
        let is_none_behind = Cut::latest(self)?.reaches().iter().all(|reach| reach.seems_whole);
        self.word_stands =
            Some(is_none_behind && self.has_newest_catalog() && !self.are_disks_unconfirmed());
        Ok(())
    }

    /// Whether the disks are of a cluster that reboots or a restore had closed, and that nobody has confirmed.
    pub fn are_disks_unconfirmed(&self) -> bool {
        self.unconfirmed_above().is_some()
    }

    /// Such disks are no evidence that nothing is missing above this cut.
    pub(crate) fn unconfirmed_above(&self) -> Option<Id> {
        self.disks.as_ref()?.unconfirmed_above
    }

    /// A data directory that may have been copied before its cluster stopped for good.
    pub fn possible_copy(&self) -> Option<&Path> {
        self.disks.as_ref()?.possible_copy.as_deref()
    }

    /// Whether a controller's disks that seem whole are so. Only the directory, as it was at the very
    /// end, tells old disks from those of an idle controller.
    ///
    /// The operator's word counts here only in a migration, which must keep every identifier, and
    /// whose originals cannot be told from copies.
    pub(crate) fn show_old_disks(&self) -> bool {
        let is_vouched_for = self.word_stands == Some(true) && self.format12_through() == Id::MAX;
        self.has_newest_catalog() && (self.possible_copy().is_none() || is_vouched_for)
    }

    /// Whether the cluster may have revoked a token after all that the sources show.
    pub fn may_lack_a_revocation(&self) -> bool {
        let are_last = self.word_stands == Some(true) || self.show_old_disks();
        !are_last || self.disks.as_ref().is_some_and(|disks| disks.suspends_tokens)
    }

    /// Whether the catalog has every revocation and deployment from before the disks were taken.
    pub fn has_newest_catalog(&self) -> bool {
        self.has_current_directory() && self.disks.as_ref().is_some_and(|it| it.has_whole_directory)
    }

    /// Whether the directory survives, and nothing shows it to be old.
    fn has_current_directory(&self) -> bool {
        self.is_catalog_the_directorys
            && self.disks.as_ref().is_some_and(|it| it.has_current_directory)
    }

    /// Whether the catalog may be from the backup command of a release that knew no scoped tokens, and left
    /// them out of an upgraded cluster's. Only the lack of a log of changes shows that.
    pub fn may_lack_scoped_tokens(&self) -> bool {
        let is_old = |it: &Backup| {
            it.identity().item_encoding == ENCODING && it.catalog().changes.is_empty()
        };
        self.backup().is_some_and(is_old) && !self.has_newest_catalog()
    }

    /// Whether a controller has heard of a deployment that the catalog lacks.
    pub fn lacks_a_deployment(&self) -> bool {
        self.disks.as_ref().is_some_and(|disks| disks.last_deployment > self.catalog.version)
    }

    /// Up to here, a transaction that is half done was so in the old cluster too.
    pub(crate) fn inherits_halves_through(&self) -> Id {
        let accepted = self.disks.as_ref().map(|disks| disks.accepted_losses_through);
        let restored = self.catalog.eras.last().map(|era| era.kept_through);
        let copied = self.backup().and_then(Backup::cut);
        accepted.max(restored).max(copied).unwrap_or_default()
    }

    /// The transactions up to here ran under the rules of `FORMAT` 12.
    pub(crate) fn format12_through(&self) -> Id {
        let copied = self.backup().map(|backup| match backup.identity().item_encoding {
            item::ENCODING => Id::MAX,
            _ => backup.catalog().format12_through,
        });
        copied.max(self.disks.as_ref().map(|disks| disks.format12_through)).unwrap_or_default()
    }

    pub(crate) fn backup(&self) -> Option<&Backup> {
        self.backup.as_ref().map(|(_, backup)| backup)
    }

    /// The backup's ranges that hold any of `keys`.
    pub(crate) fn copied(&self, keys: KeyRange) -> impl Iterator<Item = &hopwire_backup::Range> {
        copied(self.backup(), keys)
    }

    pub(crate) fn copied_parts(&self, share: usize) -> impl Iterator<Item = (KeyRange, Id)> {
        copied_parts(self.backup(), self.shares[share].keys)
    }

    /// For all of the share.
    pub(crate) fn copied_through(&self, share: usize) -> Id {
        self.copied_parts(share).map(|(_, through)| through).min().unwrap_or_default()
    }

    /// For any of it.
    pub(crate) fn copied_up_to(&self, share: usize) -> Id {
        self.copied_parts(share).map(|(_, through)| through).max().unwrap_or_default()
    }

    pub(crate) fn share_of(&self, object: &ObjectId) -> usize {
        let key = key_in(self.key_space, object);
        self.shares.partition_point(|share| share.keys.last < key)
    }

    pub(crate) fn names(&self) -> String {
        Vec::from_iter(self.paths.iter().map(|path| path.display().to_string())).join(", ")
    }
}

fn copied(backup: Option<&Backup>, keys: KeyRange) -> impl Iterator<Item = &hopwire_backup::Range> {
    backup.into_iter().flat_map(Backup::ranges).filter(move |range| range.keys.overlaps(keys))
}

/// How far the backup is complete for each part of a share's `keys`. A split can lie between the two.
pub fn copied_parts(
    backup: Option<&Backup>,
    keys: KeyRange,
) -> impl Iterator<Item = (KeyRange, Id)> {
    let parts = pieces(copied(backup, keys).map(|range| range.keys).chain([keys]));
    parts.into_iter().filter(move |part| part.overlaps(keys)).map(move |part| {
        (part, copied(backup, part).map(|range| range.complete_through).max().unwrap_or_default())
    })
}

pub fn key_in(space: KeySpace, object: &ObjectId) -> u64 {
    match space {
        KeySpace::SlotsModulo(count) => {
            (item::ObjectId(object.as_str().into()).slot() % count).into()
        }
        KeySpace::Hashed => object.key().0,
    }
}

fn shares_of(backup: &Backup) -> Vec<Share> {
    let keys = match backup.identity().key_space {
        KeySpace::SlotsModulo(count) => {
            (0..count.into()).map(|it| KeyRange { first: it, last: it }).collect()
        }
        KeySpace::Hashed => pieces(backup.ranges().iter().map(|range| range.keys)),
    };
    (0..).zip(keys).map(|(controller, keys)| Share { controller, keys, disk: None }).collect()
}
