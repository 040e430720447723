//! Damage to a disk, and what an operator may do about it.

use std::ops::Range;

use hopwire_model::NodeId;

use super::{Event, World};
use crate::disk::Disk;

impl World {
    /// How many entries and records a running `node` has in its checkpoint.
    pub fn archived(&self, node: NodeId) -> usize {
        self.process(node).map_or(0, |process| process.store.durable_length())
    }

    /// Damages one of those. If it `is_noticed` the scrubber finds it at once, and otherwise
    /// when the world is healed.
    pub fn rot_history(&mut self, node: NodeId, place: usize, is_noticed: bool) {
        self.trace(format_args!("FAULT {node}'s addition {place} rots; noticed: {is_noticed}"));
        self.process(node).expect("it runs").store.rot_history(place, is_noticed);
        self.wake(node, self.now);
    }

    /// The scrubber of a running `node` finds its log damaged.
    pub fn rot_log(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT {node}'s log rots"));
        self.process(node).into_iter().for_each(|process| process.store.rot_log());
        self.wake(node, self.now);
    }

    /// A node that is down loses the writes of the entries with these indexes.
    pub fn lose_entries(&mut self, node: NodeId, indexes: Range<u64>) {
        self.trace(format_args!("FAULT {node}'s log loses {indexes:?}"));
        let log = &mut self.machine_mut(node).disk.log;
        let place = |index| log.entries.partition_point(|entry| entry.position.index < index);
        let (start, end) = (place(indexes.start), place(indexes.end));
        let later = log.entries.split_off(end);
        log.entries.truncate(start);
        log.note_lost_writes();
        log.entries = later;
    }

    /// A node that is down loses everything.
    pub fn empty_disk(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT {node}'s disk is emptied"));
        self.machine_mut(node).disk = Default::default();
    }

    pub fn copy_disk(&self, node: NodeId) -> Disk {
        self.machine(node).backup()
    }

    /// For a node that is down.
    pub fn put_disk(&mut self, node: NodeId, disk: Disk) {
        self.trace(format_args!("FAULT {node} is given another disk"));
        self.machine_mut(node).disk = disk;
    }

    /// For a node that is down.
    pub fn accept_loss(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT {node} accepts a loss"));
        self.chronicles.remove(&node.controller());
        hopwire_consensus::accept_loss(&mut self.machine_mut(node).disk.log);
    }

    /// For a scene in which the directory is bound to begin another history, and must notice that later.
    pub fn let_the_directory_diverge(&mut self) {
        self.chronicles.remove(&None);
        self.assumptions.forget_the_directorys_log();
    }

    pub fn start_now(&mut self, node: NodeId) {
        self.machine_mut(node).down_until = self.now;
        self.schedule(self.now, node, Event::Start);
    }

    pub fn start_with_override(&mut self, node: NodeId) {
        self.trace(format_args!("FAULT {node}'s disk is trusted"));
        self.machine_mut(node).is_overridden = true;
        self.start_now(node);
    }
}
