//! Opens and checks every replica on one node's disk, and chooses among the copies of a group.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use hopwire_consensus::Remains;
use hopwire_format12::Error::{self as DiskError, Damaged, Forked};
use hopwire_machine::{Copies, StoppedDir};
use hopwire_model::{GroupId, Health, LogPosition, REPLICAS, ReplicaSet, SavedLog, StoreError};
use hopwire_storage::{Options, Storage, Wal, WalOptions, folder_name};

use super::overlay::Overlay;
use super::store::Store;
use crate::{Error, Result};

/// One replica, which may have been set aside.
pub struct Copy {
    pub group: GroupId,
    path: PathBuf,
    node: String,
    log: SavedLog,
    /// `None` if it cannot be opened.
    store: Option<Arc<Store>>,
}

/// All the copies of one group. Only the best is used, and the others say how far it can be trusted.
pub struct Group {
    /// The disk with the best log.
    pub path: PathBuf,
    pub log: Remains,
    /// Its own, unless that is damaged.
    pub store: Arc<Store>,
    /// The latest that each copy had heard of.
    pub known_commits: Vec<LogPosition>,
    intact: Vec<Intact>,
}

/// A copy that is not known to have lost anything.
pub struct Intact {
    pub node: String,
    pub log: Remains,
    /// With the checkpoint that the log follows.
    pub store: Arc<Store>,
}

/// Damage is added to `found`, and done without.
pub fn read(dir: &StoppedDir, options: &Options, found: &mut Vec<DiskError>) -> Result<Vec<Copy>> {
    let (node, all, mut copies) = (dir.owner(), dir.copies(), Vec::new());
    let sharers = all.iter().map(|copies| copies.stores.len()).sum::<usize>().max(1);
    let options = Options {
        owner: Some(node),
        memory_bytes: options.memory_bytes / sharers,
        open_files: options.open_files.div_ceil(sharers),
        ..options.clone()
    };
    let mut note = |reason| found.push(Damaged { path: dir.path().into(), reason });
    let mut bare_logs = Vec::new();
    for Copies { log, folder, stores } in all {
        let fs = Arc::new(Overlay::default());
        let opened = Wal::open(fs, &log, WalOptions { owner: Some(node), ..WalOptions::new(0) });
        let Some((wal, mut logs)) = unless_damaged(opened, dir, &mut note)? else { continue };
        findings(wal.health()).for_each(&mut note);
        if logs.is_empty() && !stores.is_empty() && !log.exists() {
            note(format!("{} is missing", log.display()));
        }
        for group in BTreeSet::from_iter(logs.keys().copied().chain(stores)) {
            let (log, path) =
                (logs.remove(&group).unwrap_or_default(), folder.join(folder_name(group)));
            let list = if path.exists() { &mut copies } else { &mut bare_logs };
            let storage = Storage::new(Arc::new(Overlay::default()), options.clone());
            let store = unless_damaged(Store::open(storage, path), dir, &mut note)?.map(Arc::new);
            store.iter().flat_map(|store| findings(store.health())).for_each(&mut note);
            list.push(Copy {
                group,
                path: dir.path().into(),
                node: dir.node_name().into(),
                log,
                store,
            });
        }
    }
    // A node sets a store aside with a copy of its log, and may stop before it drops the original.
    bare_logs.retain(|bare| !copies.iter().any(|it| it.group == bare.group && it.log == bare.log));
    copies.append(&mut bare_logs);
    for copy in &copies {
        if copy.own_log()?.is_some_and(|log| log.has_gap) {
            note(format!("the log of {} does not reach back to its checkpoint", copy.group));
        }
    }
    Ok(copies)
}

fn findings(health: Health) -> impl Iterator<Item = String> {
    health.repairs.into_iter().map(|repair| repair.damage.what)
}

fn unless_damaged<T>(
    result: std::result::Result<T, StoreError>,
    dir: &StoppedDir,
    note: &mut impl FnMut(String),
) -> Result<Option<T>> {
    match result {
        Ok(value) => return Ok(Some(value)),
        Err(StoreError::Damaged(damage)) => note(damage.what),
        Err(StoreError::OtherOwner(what)) => note(format!("{what} is another node's")),
        Err(other) => return Err(Error::reading(dir.path())(other)),
    }
    Ok(None)
}

impl Copy {
    fn log_after(&self, store: &Store) -> Result<Remains> {
        Remains::of(&self.log, &store.checkpoint).map_err(Error::reading(&self.path))
    }

    fn own_log(&self) -> Result<Option<Remains>> {
        self.store.as_deref().map(|store| self.log_after(store)).transpose()
    }
}

impl Group {
    /// `None` if no copy has anything.
    pub fn of(copies: &[Copy]) -> Result<Option<Self>> {
        repair_needed_stores(copies)?;
        let stores = || copies.iter().filter_map(|copy| copy.store.as_ref());
        let has_sound_store = stores().any(|it| it.is_sound() && it.checkpoint.position.index > 0);
        let is_usable = |store: &&Arc<Store>| store.is_sound() || !has_sound_store;
        let mut pairs = Vec::new();
        for copy in copies {
            let own = copy.store.as_ref().filter(is_usable);
            let mut logs = Vec::new();
            for store in stores().filter(is_usable).chain(own) {
                let log = copy.log_after(store)?;
                // Another's checkpoint stands in only for one that is lost, and never for the log.
                let is_own = own.is_some_and(|own| Arc::ptr_eq(own, store));
                if is_own || !log.has_gap && log.last > store.checkpoint.position {
                    logs.push(((log.last, is_own), log, store));
                }
            }
            let best = logs.into_iter().max_by_key(|(rank, ..)| *rank);
            pairs.extend(best.map(|(_, log, store)| (copy, log, store)));
        }
        let known_commits = Vec::from_iter(pairs.iter().map(|(_, log, _)| log.known_commit));
        let Some(&(best, ref log, store)) = pairs.iter().max_by_key(|(_, log, _)| log.last) else {
            return Ok(None);
        };
        if let Some((other, ..)) = pairs.iter().find(|(_, other, _)| is_forked(log, other)) {
            return Err(Forked { one: best.path.clone(), other: other.path.clone() }.into());
        }
        let (path, log, store) = (best.path.clone(), best.log_after(store)?, store.clone());
        let intact = pairs.into_iter().filter(|(_, log, _)| log.is_intact);
        let intact = intact
            .map(|(copy, log, store)| Intact { node: copy.node.clone(), log, store: store.clone() })
            .collect();
        Ok((log.last.index > 0).then_some(Self { path, log, store, known_commits, intact }))
    }

    /// The last entry that all of a full group's disks have. No leader can undo it, though none of
    /// them may have noted its commit.
    pub fn last_on_every_disk(&self) -> Option<LogPosition> {
        let (members, logs) = (self.log.members, self.intact.iter().map(|it| &it.log));
        let logs = logs.filter(|log| log.replica.is_none_or(|it| members.contains(&it)));
        let least = logs.clone().map(|log| log.last).min()?;
        let has_every_disk = self.survivors(members) >= members.len().max(REPLICAS.into());
        (has_every_disk && logs.chain([&self.log]).all(|log| log.holds(least))).then_some(least)
    }

    /// How many of `members` have a disk that is not known to have lost anything.
    pub fn survivors(&self, members: ReplicaSet) -> usize {
        let is_member = |log: &Remains| log.replica.is_none_or(|it| members.contains(&it));
        let nodes = self.intact.iter().filter(|it| is_member(&it.log));
        BTreeSet::from_iter(nodes.map(|it| &it.node)).len()
    }

    /// Stops counting each copy that lacks a commit, if its node has gone on without it.
    pub fn discount(&mut self, is_outlived: impl Fn(&Intact) -> bool) {
        self.intact.retain(|it| it.log.holds(self.log.known_commit) || !is_outlived(it));
    }

    pub fn has_all_known_commits(&self) -> bool {
        self.known_commits.iter().all(|&commit| self.log.holds(commit))
    }
}

/// Repairs are kept in memory, so a store gets them only if its log goes on from no sound one.
fn repair_needed_stores(copies: &[Copy]) -> Result<()> {
    let mut stores =
        Vec::from_iter(copies.iter().filter_map(|it| Some((it, it.store.as_deref()?))));
    stores.sort_by_key(|(_, store)| store.health().repairs.len());
    for &(copy, store) in stores.iter().filter(|(_, store)| !store.is_sound()) {
        let siblings = stores.iter().map(|it| it.1).filter(|&it| !std::ptr::eq(it, store));
        let stands_in = |other: &Store| {
            other.is_sound()
                && other.checkpoint.position.index > 0
                && copy.log_after(other).is_ok_and(|log| !log.has_gap)
        };
        if !siblings.clone().any(stands_in) {
            match store.repair_from(&Vec::from_iter(siblings)) {
                Ok(()) | Err(StoreError::Damaged(_)) => {}
                Err(other) => return Err(Error::reading(&store.path)(other)),
            }
        }
    }
    Ok(())
}

/// Old disks may use a term again, and then only the entries themselves differ.
fn is_forked(best: &Remains, other: &Remains) -> bool {
    let differs = |theirs: &hopwire_model::LogEntry| {
        let place = best.entries.binary_search_by_key(&theirs.position, |own| own.position);
        place.is_ok_and(|place| best.entries[place].data != theirs.data)
    };
    best.contradicts(other.known_commit.min(other.last)) && other.holds(other.known_commit)
        || other.entries.iter().any(differs)
}
