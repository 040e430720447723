//! Damage to a part of a disk.

use std::ops::Range;

use hopwire_model::{GroupId, NodeId};
use rand::Rng;

use super::World;
use super::process::Input;
use crate::disk::Harm;

impl World {
    /// How many segments a running replica has sealed.
    pub fn sealed(&self, node: NodeId, group: GroupId) -> u32 {
        self.store(node, group).map_or(0, |store| store.real().open_segment())
    }

    /// Overwrites a segment, and every run that indexes it. Nothing notices until it is read.
    pub fn rot_history(&mut self, node: NodeId, group: GroupId, segment: u32) {
        self.trace(format_args!("FAULT {node:?}: segment {segment} of {group} rots"));
        let disk = &self.machine(node).disk;
        for file in disk.stored_files(group) {
            if file.segments().is_some_and(|segments| segments.contains(&segment)) {
                disk.files.corrupt(&file.path, |bytes| bytes.fill(0));
            }
        }
    }

    /// Overwrites a segment, and leaves the runs that index it.
    pub fn rot_segment(&mut self, node: NodeId, group: GroupId, segment: u32) {
        self.trace(format_args!("FAULT {node:?}: segment {segment} of {group} alone rots"));
        let (disk, name) = (&self.machine(node).disk, format!("segment-{segment}"));
        for file in disk.stored_files(group) {
            if file.path.file_stem().is_some_and(|stem| *stem == *name) {
                disk.files.corrupt(&file.path, |bytes| bytes.fill(0));
            }
        }
    }

    /// Overwrites the end of the table of contents of every closed index. Returns how many there are.
    pub fn rot_indexes(&mut self, node: NodeId, group: GroupId) -> usize {
        self.trace(format_args!("FAULT {node:?}: the closed indexes of {group} rot"));
        let disk = &self.machine(node).disk;
        let mut files = disk.stored_files(group);
        files.retain(|file| file.name.starts_with("index-"));
        for file in &files {
            disk.files.corrupt(&file.path, |bytes| bytes[file.size - 20..].fill(0));
        }
        files.len()
    }

    /// The scrubber of a running `node` finds all the rot that there is in its stores.
    pub fn scrub(&mut self, node: NodeId) {
        let stores = self.process(node).into_iter().flat_map(|process| process.stores.values());
        stores.for_each(|store| store.real().scrub());
        self.begin_disk_work(node);
        self.stir(node);
    }

    /// One of the files of a running node's log is harmed, and its scrubber finds that at once.
    pub fn rot_log(&mut self, node: NodeId, harm: Harm) {
        let machine = &mut self.machines[usize::from(node.0)];
        let Some(process) = &mut machine.process else { return };
        let file = machine.disk.harm_log(harm, &mut self.random);
        let damaged = machine.disk.scrub_log(&mut process.wal);
        self.trace(format_args!("FAULT {node:?}: {harm:?} in {file:?} hits {damaged:?}"));
        damaged.into_iter().for_each(|group| self.ask_to_rewrite_log(node, group));
    }

    pub fn ask_to_rewrite_log(&mut self, node: NodeId, group: GroupId) {
        self.trace(format_args!("FAULT {node:?} is told that the log of {group} has rotted"));
        self.deliver(node, Input::LogDamaged(group));
    }

    pub fn logs_replaced(&self, node: NodeId) -> usize {
        self.machine(node).disk.logs_replaced
    }

    /// A node that is down loses the writes of the entries with these indexes.
    pub fn lose_entries(&mut self, node: NodeId, group: GroupId, indexes: Range<u64>) {
        self.trace(format_args!("FAULT {node:?}: the log of {group} loses {indexes:?}"));
        let mut log = self.log(node, group);
        let place = |index| log.entries.partition_point(|entry| entry.position.index < index);
        let (start, end) = (place(indexes.start), place(indexes.end));
        log.reach = log.entries.last().map(|entry| entry.position).or(log.reach);
        let later = log.entries.split_off(end);
        log.entries.truncate(start);
        log.note_lost_writes();
        log.entries = later;
        self.machines[usize::from(node.0)].disk.forge_log(group, log, self.random.random());
    }

    /// A node that is down loses everything.
    pub fn empty_disk(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT {node:?}'s disk is emptied"));
        self.machine_mut(node).disk = Default::default();
    }

    /// A running `node` notices this, and believes it for a while.
    pub fn nearly_fill_disk(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT {node:?}'s disk is nearly full"));
        self.deliver(node, Input::DiskNearlyFull);
    }

    /// The same for a disk that has so much left, and still holds all that was written to it.
    pub fn tell_disk_room(&mut self, node: NodeId, free_bytes: u64) {
        let room = hopwire_node::DiskRoom { free_bytes, used_bytes: u64::MAX };
        self.deliver(node, Input::DiskHasRoom(room));
    }
}
