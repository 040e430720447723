//! Folders of today's format, read with the server's own logs, stores and state machines.

mod controller;
mod copies;
mod history;
mod notes;
mod overlay;
mod shares;
mod store;
mod votes;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_backup::{Backup, ClusterId, Hash, Id, Identity, KeySpace};
use hopwire_consensus::Remains;
use hopwire_directory::{Catalog, Landmark, Past, StoppedDirectory};
use hopwire_format12::Error::{self as DiskError, Damaged, OtherCluster};
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::{ObjectArchive, StoppedDir};
use hopwire_model::{ControllerId, GroupId, Placement};
use hopwire_storage::Options;
use rayon::prelude::*;

use self::controller::Controller;
use self::copies::Group;
use self::notes::Notes;
use self::store::Store;
use self::votes::Controllers;
use super::Disks;
use crate::catalog::Found;
use crate::terms::{id_of, listed};
use crate::transactions::ENCODING;
use crate::writer::program_of;
use crate::{Error, Result};

/// For all of a node's stores.
const MEMORY_BYTES: usize = 64 << 20;
const OPEN_FILES: usize = 64;

/// `unstamped` are data directories that came with `dirs`, and have no stamp of this format.
pub fn open(
    dirs: Vec<StoppedDir>,
    unstamped: Vec<PathBuf>,
    backup: Option<&Backup>,
    salvage: bool,
) -> Result<Disks> {
    let (path, cluster) = (dirs[0].path().to_owned(), ClusterId(dirs[0].cluster().0));
    if let Some(other) = dirs.iter().find(|dir| dir.cluster().0 != cluster.0) {
        let (other, found) = (other.path().into(), ClusterId(other.cluster().0));
        return Err(OtherCluster { path: other, found, first: path, expected: cluster }.into());
    }
    let config = dirs.iter().find_map(StoppedDir::config);
    let reason = || "no stamp says that it is of this cluster".into();
    let mut damage =
        Vec::from_iter(unstamped.into_iter().map(|path| Damaged { path, reason: reason() }));
    let mut notes = Notes::read(&dirs, &mut damage);
    let mut groups = read_groups(&dirs, config.as_ref(), salvage, &mut damage)?;
    let config = config.map(|(config, _)| config);

    let directory = groups.remove(&GroupId::Directory);
    let directory = directory.map(|mut group| {
        let (path, founding) =
            (group.path.clone(), founding_catalog(config.as_ref(), &notes.catalogs));
        let state = replay(&path, &group.store, &group.log, &founding)?;
        // On another disk, that node may have helped to commit what no disk here has.
        group.discount(|copy| {
            let earlier = replay(&path, &copy.store, &copy.log, &founding);
            earlier.ok().is_none_or(|earlier| state.has_seen_since(&copy.node, &earlier))
        });
        Result::Ok((state, group))
    });
    let directory = directory.transpose()?;
    notes.share_programs(|hash| {
        let own = directory.as_ref().and_then(|(state, _)| state.catalog().program(hash));
        own.cloned().or_else(|| program_of(&backup?.module(Hash(hash.0)).ok()?).ok())
    });
    let Notes { catalogs: cached, mut landmarks, mut settings } = notes;
    landmarks.extend(backup.and_then(|it| it.landmark()?.0.parse::<Landmark>().ok()));
    let record = |id| directory.as_ref().and_then(|(state, _)| state.record(id));
    let groups =
        Vec::from_iter(groups.into_iter().filter_map(|(id, it)| Some((id.controller()?, it))));
    let current = directory.as_ref().filter(|(state, group)| {
        let is_granted =
            |(id, it): &(_, Group)| record(*id).is_some_and(|own| own.term >= it.log.last.term);
        group.survivors(group.log.members) > 0
            && group.has_all_known_commits()
            && landmarks.iter().all(|&it| state.has(it, &group.log))
            && groups.iter().all(is_granted)
    });
    let has_whole_directory =
        current.is_some_and(|(_, it)| 2 * it.survivors(it.log.members) > it.log.members.len());

    let catalogs = Vec::from_iter(directory.iter().map(|(it, _)| it.catalog()).chain(&cached));
    let pasts = Vec::from_iter(catalogs.iter().map(|catalog| catalog.past()));
    let newest = Past::newest(&Vec::from_iter(&pasts)).map(|place| catalogs[place]);
    let is_outdated = |past| pasts.iter().any(|later| later.goes_on_from(past));
    let lasting = catalogs.iter().zip(&pasts).filter(|(_, past)| !is_outdated(past));
    let closures =
        Vec::from_iter(lasting.filter_map(|(catalog, _)| catalog.unconfirmed().copied()));
    let map = newest
        .map(|it| Placement::clone(it.placement()))
        .or(config.as_ref().map(|it| it.placement()));
    let map = map.ok_or_else(|| Error::NoCatalog(path.display().to_string()))?;
    let read = groups.par_iter().map(|&(id, ref group)| {
        let landmark = record(id).map(|record| &record.landmark);
        let keys = map.founding_range(id);
        Ok((id, Controller::read(group, keys, landmark, has_whole_directory, &closures)?))
    });
    let mut by_id: BTreeMap<ControllerId, Controller> = read.collect::<Result<_>>()?;
    let is_unborn = |id| has_whole_directory && record(id).is_some_and(|it| it.leader.is_none());
    let unborn = map.controller_ids().filter(|&id| is_unborn(id) && !by_id.contains_key(&id));
    let unborn = unborn.filter(|&id| map.parent(id).is_some()).collect();
    let (mut shares, mut sources) = shares::divide(&mut by_id, &map, is_unborn);
    let mut held = shares.iter_mut().zip(&mut sources);
    held.try_for_each(|it| shares::end_at_damage(it, &by_id, backup))?;
    let are_settings_noted = !settings.is_empty();
    settings.extend(config.iter().filter(|_| !are_settings_noted).map(|it| it.noted_settings()));
    Ok(Disks {
        identity: Identity { cluster, key_space: KeySpace::Hashed, item_encoding: ENCODING },
        path,
        possible_copy: dirs
            .iter()
            .find(|dir| !dir.is_its_nodes_last() || !closures.is_empty())
            .map(|dir| dir.path().into()),
        unconfirmed_above: closures.iter().map(|it| id_of(it.last_possible_cut())).min(),
        shares,
        catalogs: (catalogs.iter().zip(pasts))
            .map(|(catalog, past)| Found { listed: listed(catalog), past })
            .collect(),
        has_current_directory: current.is_some(),
        has_whole_directory,
        suspends_tokens: newest.is_some_and(|it| it.credentials().any(|token| it.suspends(token))),
        time_ceiling: directory.as_ref().map_or(0, |(state, _)| state.time_ceiling().0),
        last_deployment: by_id
            .values()
            .map(|it| it.committed.state.deployment().0)
            .max()
            .unwrap_or(0),
        accepted_losses_through: Id::default(),
        format12_through: newest.map(|it| id_of(it.format12_through())).unwrap_or_default(),
        layout: map.layout(),
        founding_tokens: settings.iter().map(|it| Hash(it.founding_token.0)).collect(),
        receipt_retention: settings.iter().map(|it| it.receipt_retention).max(),
        dated_id_window: settings.first().map(|it| it.dated_id_window),
        are_settings_noted,
        used_tls: config.as_ref().is_some_and(ClusterConfig::uses_tls),
        is_for_rehearsal: config.as_ref().is_some_and(|it| it.rehearsal),
        damage,
        votes: Box::new(Controllers { by_id, unborn, sources, _locks: dirs }),
    })
}

fn read_groups(
    dirs: &[StoppedDir],
    config: Option<&(ClusterConfig, PathBuf)>,
    salvage: bool,
    damage: &mut Vec<DiskError>,
) -> Result<BTreeMap<GroupId, Group>> {
    let archive = config.and_then(|(config, folder)| {
        let archive = ObjectArchive::open(&config.archive.as_ref()?.url, folder, config.cluster_id);
        Some(archive.map_err(unreadable(folder)))
    });
    let options = Options {
        bucket: archive.transpose()?.map(|archive| Arc::new(archive.patient()) as _),
        memory_bytes: MEMORY_BYTES,
        open_files: OPEN_FILES,
        reads_block: true,
        ..Options::default()
    };
    let read = |dir| {
        let mut found = Vec::new();
        Ok((copies::read(dir, &options, &mut found)?, found))
    };
    let mut by_group = BTreeMap::<_, Vec<_>>::new();
    for (copies, found) in dirs.par_iter().map(read).collect::<Result<Vec<_>>>()? {
        copies.into_iter().for_each(|copy| by_group.entry(copy.group).or_default().push(copy));
        damage.extend(found);
    }
    if !salvage && !damage.is_empty() {
        return Err(damage.remove(0).into());
    }
    let chosen =
        by_group.into_iter().map(|(id, copies)| Ok(Group::of(&copies)?.map(|it| (id, it))));
    chosen.filter_map(Result::transpose).collect()
}

/// Until its first checkpoint the directory needs the map that the cluster was founded with.
fn replay(
    path: &Path,
    store: &Store,
    log: &Remains,
    founding: &Option<Catalog>,
) -> Result<StoppedDirectory> {
    let mut directory = match &store.checkpoint.memory[..] {
        [] => {
            StoppedDirectory::founded(founding.clone().ok_or_else(|| Error::NoConfig(path.into()))?)
        }
        memory => StoppedDirectory::at_checkpoint(memory).map_err(Error::reading(path))?,
    };
    directory.replay(log).map_err(Error::reading(path))?;
    Ok(directory)
}

fn unreadable(path: &Path) -> impl FnOnce(std::io::Error) -> DiskError {
    move |cause| DiskError::Io { path: path.into(), cause }
}

fn founding_catalog(config: Option<&ClusterConfig>, cached: &[Catalog]) -> Option<Catalog> {
    let unchanged = cached.iter().map(Catalog::placement).find(|map| map.version().0 == 0);
    config.map(ClusterConfig::founding_catalog).or(unchanged.cloned().map(Catalog::new))
}

#[cfg(test)]
mod tests {
    use hopwire_machine::config::NodeAddress;
    use hopwire_model::{Layout, Placement};

    use super::*;

    #[test]
    fn a_log_is_replayed_from_the_protocol_of_its_founding() {
        let map = Placement::even(3, 3, 1, Layout::Spread).unwrap();
        let address = |id: hopwire_model::NodeId| NodeAddress {
            peer: format!("127.0.0.1:{}", 100 + id.0),
            url: format!("http://127.0.0.1:{}", 200 + id.0),
        };
        let (config, _) = ClusterConfig::generate(&map, Layout::Spread, address).unwrap();
        let config = ClusterConfig { founding_protocol: 7, ..config };
        let cached = [Catalog::new(map.into())];
        assert_eq!(founding_catalog(Some(&config), &cached).unwrap().protocol().in_force, 7);
    }
}
