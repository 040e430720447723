//! Disks that rot, and disks that lose what they had synced.

use std::cmp::Reverse;
use std::time::Duration;

use hopwire_model::{GroupId, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Storm;
use crate::chance::{Chance, ms};
use crate::disk::{Disk, Harm, StoredFile};
use crate::world::{Backup, Cut, World};

impl Storm {
    pub(super) fn rot(&mut self, member: NodeId, world: &mut World) {
        let group = self.group_on(member, world);
        let nodes = world.members(group);
        let files =
            Vec::from_iter(nodes.iter().map(|&it| world.machine(it).disk.stored_files(group)));
        for (replica, node) in nodes.into_iter().enumerate() {
            // Each file rots on one replica only, so that no old disk brings the same damage back.
            let may_rot = |file: &&StoredFile| {
                let is_its_own =
                    file.segments().is_some_and(|it| it.end as usize % files.len() == replica);
                let is_whole = |it: &StoredFile| (&it.name, it.size) == (&file.name, file.size);
                let is_shared = files.iter().all(|files| files.iter().any(is_whole));
                (is_its_own && is_shared) || file.path.ends_with("manifest")
            };
            let mut candidates = Vec::from_iter(files[replica].iter().filter(may_rot));
            // Votes and appends need the newest.
            candidates.sort_by_key(|file| Reverse(file.segments().map(|it| it.end)));
            candidates.truncate(self.random.pick(&[3, 20, 1_000]));
            let count = self.random.pick(&[0, 1, 4, 1_000]);
            for file in candidates.choose_multiple(&mut self.random, count) {
                let harm = self.random.pick(&Harm::ALL);
                world.trace(format_args!("FAULT {node:?}: {harm:?} in {:?}", file.path));
                world.machine(node).disk.harm(&file.path, harm, &mut self.random);
            }
            if self.random.random_bool(0.3) {
                world.scrub(node);
            }
            if self.random.random_bool(0.3) {
                world.rot_log(node, Harm::FlippedBit);
                world.ask_to_rewrite_log(node, group);
            }
        }
        // Until its groups have written their logs again, this disk is one that lies.
        if self.random.random_bool(0.3) && self.enlist_whole_disk(member, world) {
            world.rot_log(member, self.random.pick(&Harm::ALL));
        }
    }

    pub(super) fn fill_disks(&mut self, first: NodeId, span: Duration, world: &mut World) {
        let (group, count) = (self.group_on(first, world), self.random.pick(&[1, 1, 2, 2, 3]));
        for node in world.placement().replicas(group).starting_at(first).take(count) {
            world.fill_disk(node, span + self.random.up_to(span));
            if self.random.random_bool(0.25) {
                world.stall_disk(node, span);
            }
        }
    }

    pub(super) fn let_write_alone(&mut self, member: NodeId, world: &mut World) {
        let group = self.group_on(member, world);
        let leader = world.leader(group).unwrap_or(member);
        let peers = Vec::from_iter(world.placement().replicas(group).other_than(leader));
        world.sever(
            &[leader],
            &peers,
            Cut { until: world.now() + ms(1_000), holds_messages: false },
        );
        self.writes_alone = Some(leader);
    }

    /// For a cluster that has healed. Its backups begin afresh, since the earlier ones may hold rot.
    pub fn spare_disks(&mut self, world: &World) {
        self.spares_disks = true;
        let back_up = |node| (node, vec![world.machine(node).disk.clone()]);
        self.backups = world.placement().node_ids().map(back_up).collect();
    }

    /// Restarts `node` on a disk that has lost something, whatever its peers have. Returns the real disk.
    pub fn make_forget(&mut self, node: NodeId, world: &mut World) -> Backup {
        let span = self.random.span(&[1, 100, 1_000]);
        self.crash(&[node], span, world);
        let (real, backups) = (world.backup(node), &self.backups[&node]);
        let any = self.random.pick(backups);
        let old = self.random.pick(&[&any, &backups[backups.len() - 1]]).clone();
        let kind = self.random.random_range(0..9);
        world.trace(format_args!("FAULT {node:?}'s disk forgets, in way {kind}"));
        match kind {
            0..3 => world.machine_mut(node).disk = old,
            3..5 => world.empty_disk(node),
            _ => {
                for group in world.placement().groups_on(node) {
                    let last =
                        world.log(node, group).entries.last().map_or(0, |it| it.position.index);
                    let end = last.saturating_sub(self.random.pick(&[0, 0, 1, 5, 50]));
                    let start = end.saturating_sub(self.random.pick(&[0, 1, 3, 100, u64::MAX]));
                    match kind {
                        5 => world.machine(node).disk.replace_store(group, &old),
                        6..8 => world.lose_entries(node, group, start..u64::MAX),
                        _ => world.lose_entries(node, group, start.saturating_sub(1)..end),
                    }
                }
            }
        }
        real
    }

    /// Restarts `node` with an old or empty replica of `group`, and all else as it was. Returns the real disk.
    pub fn make_replica_forget(&mut self, node: NodeId, group: GroupId, world: &mut World) -> Disk {
        let span = self.random.span(&[1, 100, 1_000]);
        self.crash(&[node], span, world);
        let (real, old) =
            (world.machine(node).disk.clone(), self.random.pick(&self.backups[&node]));
        let is_emptied = self.random.random_bool(0.25);
        world.restore_replica(node, group, &if is_emptied { Disk::default() } else { old });
        real
    }

    /// One of `depths` says how far before the last entry the gap ends.
    pub(super) fn make_gap(
        &mut self,
        victim: NodeId,
        depths: &[u64],
        span: Duration,
        world: &mut World,
    ) {
        let (liar, groups) = self.stop_liar(victim, span, world);
        if self.random.random_bool(0.4) && self.enlist_whole_disk(liar, world) {
            let (harm, disk) = (self.random.pick(&Harm::ALL), &mut world.machine_mut(liar).disk);
            let file = disk.harm_log(harm, &mut self.random);
            disk.accept_damaged_log();
            return world.trace(format_args!("FAULT {liar:?}: {harm:?} in {file:?}"));
        }
        for group in groups {
            let log = world.log(liar, group);
            let last = log.entries.last().map_or(0, |entry| entry.position.index);
            let end = last.saturating_sub(self.random.pick(depths));
            let start = end.saturating_sub(self.random.pick(&[1, 3, 100]));
            world.lose_entries(liar, group, start..end);
        }
    }

    pub(super) fn spoil_disk(&mut self, victim: NodeId, span: Duration, world: &mut World) {
        let (liar, groups) = self.stop_liar(victim, span, world);
        let backup = self.random.pick(&self.backups[&liar]);
        let kind = self.random.random_range(0..8);
        world.trace(format_args!("FAULT {liar:?} has a bad disk of kind {kind} for {groups:?}"));
        // An old disk also brings back the replicas that have been deleted since.
        let is_whole = groups.len() == world.placement().groups_on(liar).count()
            && (kind >= 4 || self.enlist(liar, unconfirmed_children(liar, world)))
            && (!(2..4).contains(&kind) || self.enlist(liar, backup.find_replicas().into_keys()));
        let (disk, empty) = (&mut world.machine_mut(liar).disk, Disk::default());
        match kind {
            0..2 if is_whole => return *disk = empty,
            2..4 if is_whole => return *disk = backup,
            _ => {}
        }
        for group in groups {
            let (mut log, old) = (disk.log(group), if kind < 2 { &empty } else { &backup });
            let kept = log.entries.len().saturating_sub(self.random.pick(&[1, 2, 5, 50]));
            match kind {
                0..=4 => log = old.log(group),
                5 => {}
                _ => log.entries.truncate(kept),
            }
            if matches!(kind, 0..=3 | 5) {
                disk.replace_store(group, old);
            }
            disk.forge_log(group, log, self.random.random());
        }
        match kind {
            0..2 => disk.catalog = None,
            2..4 => disk.catalog = backup.catalog,
            _ => {}
        }
    }

    /// Stops `victim`, or a node whose disk has lied to one of its groups and has yet to catch up.
    /// Returns it with the groups to which it may lie: those that have no other liar.
    fn stop_liar(
        &mut self,
        victim: NodeId,
        span: Duration,
        world: &mut World,
    ) -> (NodeId, Vec<GroupId>) {
        self.forgive_liars(world);
        let placement = world.placement();
        let known = placement.groups_on(victim).find_map(|group| self.liars.get(&group));
        let liar = known.copied().unwrap_or(victim);
        let span = self.random.pick(&[span, ms(1)]);
        self.crash(&[liar], span, world);
        let may_lie = |group: &GroupId| *self.liars.entry(*group).or_insert(liar) == liar;
        (liar, placement.groups_on(liar).filter(may_lie).collect())
    }

    /// Makes `node` the liar of all its groups, unless one of them has another.
    fn enlist_whole_disk(&mut self, node: NodeId, world: &World) -> bool {
        self.forgive_liars(world);
        self.enlist(
            node,
            world.placement().groups_on(node).chain(unconfirmed_children(node, world)),
        )
    }

    fn enlist(&mut self, node: NodeId, groups: impl Iterator<Item = GroupId>) -> bool {
        let groups = Vec::from_iter(groups);
        let is_free = groups.iter().all(|group| self.liars.get(group).is_none_or(|it| *it == node));
        self.liars.extend(groups.into_iter().filter(|_| is_free).map(|group| (group, node)));
        is_free
    }

    fn forgive_liars(&mut self, world: &World) {
        self.liars.retain(|&group, &mut liar| {
            let is_ready = world.replica(liar, group).is_some_and(|it| it.consensus.ready);
            let is_deleted = !world.placement().replicas(group).hosts(liar)
                && !world.machine(liar).disk.find_replicas().contains_key(&group);
            !is_deleted && (!is_ready || !world.log(liar, group).before_damage.is_empty())
        });
        // A founder that has missed a split starts the child empty, as if it had lost that disk.
        // A newcomer that a move brings is no founder, and gets no such allowance.
        let map = world.placement();
        for child in map.controllers().filter(|&it| map.parent(it).is_some()).map(GroupId::from) {
            let has_nothing = |&node: &NodeId| {
                world.machine(node).highest_synced.get(&child).is_none_or(|&index| index == 0)
            };
            let founders = map
                .replicas(child)
                .serving
                .into_iter()
                .filter(|it| world.founders[&child].contains(it));
            if let Some(node) = founders.map(|it| it.node).find(has_nothing) {
                self.liars.entry(child).or_insert(node);
            }
        }
    }
}

/// The map does not list them among the node's groups, though they may have begun to commit.
fn unconfirmed_children(node: NodeId, world: &World) -> impl Iterator<Item = GroupId> + use<> {
    let map = world.placement();
    let children = map.split_orders().iter().map(|order| GroupId::from(order.child));
    Vec::from_iter(children.filter(|&child| map.replicas(child).hosts(node))).into_iter()
}
