//! All that survives of one cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_backup::{Hash, Id, Identity, KeySpace};
use rayon::prelude::*;

use crate::directory::{Directory, Listed};
use crate::disk::Disk;
use crate::error::unless_damaged;
use crate::folders::{self, Config, Folder};
use crate::group::Group;
use crate::item::{self, Time};
use crate::votes::Participants;
use crate::{Controller, Error, Range, Result};

/// An attempt from before a loss may have got its last vote, and so its identifier, this much later.
const LOSS_REACH_SECONDS: u64 = 60;

/// No node can start in any of its folders for as long as this exists.
pub struct Cluster {
    /// By number, with `None` for one that has no disk.
    pub controllers: Vec<Option<Controller>>,
    /// Whether the directory survives, and is no older than any controller remembers it.
    pub has_current_directory: bool,
    /// The latest time that the directory had let any node show, in nanoseconds, or zero.
    pub time_ceiling: u64,
    /// The directory's, if it survives, and then each different copy that a node had cached.
    pub catalogs: Vec<Listed>,
    /// What was done without, in a salvage.
    pub damage: Vec<Error>,
    has_whole_directory: bool,
    config: Option<Config>,
    folders: Vec<Folder>,
}

impl Cluster {
    /// Each of `given`, of which there is at least one, is a node's data directory or a folder that
    /// holds some. Every log and history is checked. Damage is an error, unless this is a `salvage`.
    pub fn open(given: &[PathBuf], salvage: bool) -> Result<Self> {
        let mut damage = Vec::new();
        let folders = lock_all(given, salvage, &mut damage)?;
        let stamp = folders[0].stamp;
        let group_of = |controller: Option<u16>, found: &mut Vec<Error>| {
            let mut disks = Vec::new();
            for folder in folders.iter().filter(|it| it.stamp.controller() == controller) {
                let disk = Disk::read(folder, found);
                disks.extend(unless_damaged(disk, found)?);
            }
            refuse_damage(salvage, found)?;
            Group::of(disks)
        };
        let directory_group = group_of(None, &mut damage)?;
        let directory = directory_group.as_ref().map(|it| Directory::read(&it.best)).transpose()?;
        let read_group = |number| {
            let mut found = Vec::new();
            Ok((group_of(Some(number), &mut found)?, found))
        };
        let read = (0..stamp.controllers).into_par_iter().map(read_group);
        let (groups, found): (Vec<_>, Vec<_>) = read.collect::<Result<_>>()?;
        damage.extend(found.into_iter().flatten());

        let disks = || groups.iter().flatten().flat_map(Group::disks);
        let current = directory_group.as_ref().filter(|group| {
            group.survivors() > 0
                && group.has_all_known_commits(Default::default())
                && disks().all(|disk| group.best.has_landmark(disk.extent.kept))
        });
        let directory_is_whole = current.is_some_and(|group| group.survivors() >= 2);
        let cached = disks().chain(directory_group.iter().flat_map(Group::disks));
        let copies = cached.filter_map(|disk| Listed::cached(&disk.cached_catalog()?, disk.format));
        let copies = BTreeMap::from_iter(copies.map(|copy| (copy.version, copy)));

        let read_controller = |(number, group): (usize, Option<Group>)| {
            let landmark = directory.as_ref().map(|it| it.landmark_of(number as u16));
            let (landmark, mut found) = (landmark.unwrap_or_default(), Vec::new());
            let read =
                group.map(|it| Controller::read(it, landmark, directory_is_whole, &mut found));
            let controller = read.transpose()?.flatten();
            refuse_damage(salvage, &mut found)?;
            Ok((controller, found))
        };
        let read = groups.into_par_iter().enumerate().map(read_controller);
        let (controllers, found): (Vec<_>, Vec<_>) = read.collect::<Result<_>>()?;
        damage.extend(found.into_iter().flatten());
        Ok(Self {
            controllers,
            has_current_directory: current.is_some(),
            time_ceiling: directory.as_ref().map_or(0, |it| it.ceiling.0),
            catalogs: directory
                .map(|it| it.catalog)
                .into_iter()
                .chain(copies.into_values())
                .collect(),
            damage,
            has_whole_directory: directory_is_whole,
            config: folders.iter().find_map(Folder::config),
            folders,
        })
    }

    /// The nodes' data directories.
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.folders.iter().map(|folder| folder.path.as_path())
    }

    pub fn identity(&self) -> Identity {
        let stamp = self.folders[0].stamp;
        let key_space = KeySpace::SlotsModulo(stamp.controllers);
        Identity { cluster: stamp.cluster(), key_space, item_encoding: item::ENCODING }
    }

    /// `spread` or `homed`.
    pub fn placement(&self) -> &'static str {
        if self.folders[0].stamp.is_homed { "homed" } else { "spread" }
    }

    /// From `cluster.toml` if that survives, and else the longest that any controller has logged.
    pub fn receipt_retention(&self) -> Option<Duration> {
        let logged = self.controllers.iter().flatten().filter_map(|it| it.logged.retention).max();
        self.config.as_ref().map(|config| config.receipt_retention).or(logged)
    }

    /// The operator's token in `cluster.toml`, if that survives.
    pub fn founding_token(&self) -> Option<Hash> {
        self.config.as_ref().map(|config| config.founding_token)
    }

    /// Whether two of the directory's disks survive, so that one has every command that it obeyed.
    pub fn has_newest_catalog(&self) -> bool {
        self.has_whole_directory
    }

    pub fn used_tls(&self) -> bool {
        self.config.as_ref().is_some_and(|config| config.tls)
    }

    pub fn is_for_rehearsal(&self) -> bool {
        self.config.as_ref().is_some_and(|config| config.rehearsal)
    }

    /// The last deployment that any controller has heard of, as a version of the catalog.
    pub fn last_deployment(&self) -> u64 {
        self.controllers.iter().flatten().map(|it| it.committed.deployment).max().unwrap_or(0)
    }

    /// Up to here, a loss that an operator accepted may have left transactions half done.
    pub fn accepted_losses_through(&self) -> Id {
        match self.end_of_accepted_losses() {
            Time(0) => Id::default(),
            end => end.plus_seconds(LOSS_REACH_SECONDS).cut(),
        }
    }

    /// The controllers beyond those in `short` that another's log shows to have lost a vote.
    pub fn lacking_votes(&self, short: &BTreeSet<u16>) -> BTreeSet<u16> {
        let excused = self.end_of_accepted_losses().plus_seconds(1);
        Participants { controllers: &self.controllers, short }.lacking_votes(excused)
    }

    /// Each controller's history by its number, given that only those in `short` have lost anything.
    pub fn settle(&self, short: &BTreeSet<u16>) -> Vec<Option<Range>> {
        let participants = Participants { controllers: &self.controllers, short };
        let numbers = (0..self.controllers.len() as u16).into_par_iter();
        numbers.map(|number| participants.settle(number)).collect()
    }

    fn end_of_accepted_losses(&self) -> Time {
        let states = self.controllers.iter().flatten().map(|controller| &controller.logged);
        let ends = states.map(|it| if it.has_open_loss { Time::MAX } else { it.loss_ended });
        ends.max().unwrap_or_default()
    }
}

/// Never empty, and all of one cluster.
fn lock_all(given: &[PathBuf], salvage: bool, found: &mut Vec<Error>) -> Result<Vec<Folder>> {
    let (mut folders, mut seen) = (Vec::<Folder>::new(), BTreeSet::new());
    for given in given {
        for path in folders::find(given)? {
            if seen.insert(path.canonicalize().unwrap_or_else(|_| path.clone())) {
                folders.extend(unless_damaged(Folder::lock(path), found)?);
            }
        }
    }
    refuse_damage(salvage && !folders.is_empty(), found)?;
    let first = folders.first().expect("each folder that was found is locked, or else damaged");
    match folders.iter().find(|other| other.stamp.cluster() != first.stamp.cluster()) {
        Some(other) => Err(Error::OtherCluster {
            path: other.path.clone(),
            found: other.stamp.cluster(),
            first: first.path.clone(),
            expected: first.stamp.cluster(),
        }),
        None => Ok(folders),
    }
}

fn refuse_damage(salvage: bool, found: &mut Vec<Error>) -> Result<()> {
    if salvage || found.is_empty() { Ok(()) } else { Err(found.remove(0)) }
}
