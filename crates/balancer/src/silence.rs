//! Which nodes are dead.
//!
//! A region that falls silent has probably been cut off, and will return with its disks. Copying a
//! third of the cluster onto the two thirds that now carry all the load would turn a fault that
//! they can bear into one that they cannot. So its nodes are never given up by themselves.

use std::collections::BTreeMap;

use hopwire_model::{NodeId, Placement, RegionId};

use crate::Report;

/// Rounds without a report, after which a node is given nothing.
const AWAY_AFTER: u32 = 3;
/// Rounds in which a node can store nothing, after which no move waits for it.
const STALLED_AFTER: u32 = 10;
/// A region's leaders and clients take up to so many rounds to come back after it.
const RETURN_ROUNDS_MAX: u32 = 30;
/// A node that has stepped aside may soon do so again, so for this long it is given nothing.
const PROBATION_ROUNDS: u32 = 30;

pub struct Silence {
    replace_after: u32,
    nodes: BTreeMap<NodeId, Record>,
    /// It rises while a region is lost, and then falls.
    rounds_until_calm: u32,
}

#[derive(Clone, Copy, Default)]
struct Record {
    is_ready: bool,
    is_revoked: bool,
    can_store: bool,
    /// Rounds since it last said that it could.
    unable: u32,
    silent: u32,
    /// The part of that since its region was last lost.
    silent_alone: u32,
    /// Rounds until it has served in full for long enough.
    probation: u32,
}

impl Silence {
    pub fn new(replace_after: u32) -> Self {
        Self {
            replace_after: replace_after.max(AWAY_AFTER),
            nodes: BTreeMap::new(),
            rounds_until_calm: 0,
        }
    }

    pub fn hear(&mut self, node: NodeId, &Report { is_ready, cannot_store, .. }: &Report) {
        let (can_store, unable) =
            if cannot_store { (false, self.of(node).unable) } else { (true, 0) };
        let probation = self.of(node).probation;
        let record = Record { is_ready, can_store, unable, probation, ..Record::default() };
        self.nodes.insert(node, record);
    }

    pub fn note_aside(&mut self, node: NodeId) {
        self.nodes.entry(node).or_default().probation = PROBATION_ROUNDS;
    }

    pub fn is_on_probation(&self, node: NodeId) -> bool {
        self.of(node).probation > 0
    }

    /// Its machine is revoked, so there is nothing to wait for.
    pub fn write_off(&mut self, node: NodeId) {
        let [unable, silent, silent_alone] = [u32::MAX; 3];
        let record = Record { unable, silent, silent_alone, is_revoked: true, ..Record::default() };
        self.nodes.insert(node, record);
    }

    pub fn is_revoked(&self, node: NodeId) -> bool {
        self.of(node).is_revoked
    }

    pub fn count_round(&mut self, map: &Placement) {
        let lost = Vec::from_iter(map.regions().filter(|&region| self.is_lost(region, map)));
        self.rounds_until_calm = match lost.is_empty() {
            true => self.rounds_until_calm.saturating_sub(1),
            false => RETURN_ROUNDS_MAX.min(self.rounds_until_calm + 1),
        };
        for node in map.nodes() {
            let record = self.nodes.entry(node).or_default();
            let is_excused =
                lost.contains(&map.region(node)) && record.silent_alone < self.replace_after;
            record.unable = record.unable.saturating_add(1);
            record.probation = record.probation.saturating_sub(1);
            record.silent = record.silent.saturating_add(1);
            record.silent_alone =
                if is_excused { 0 } else { record.silent_alone.saturating_add(1) };
        }
    }

    /// Several of its nodes have fallen silent, and they are most of those that were left.
    pub fn is_lost(&self, region: RegionId, map: &Placement) -> bool {
        let left = map.nodes_in(region).filter(|&node| !self.is_given_up(node));
        let away = left.clone().filter(|&node| self.is_away(node)).count();
        away > 1 && 2 * away > left.count()
    }

    /// No node is away or starting, but for those that have been given up or hold nothing.
    pub fn is_calm(&self, map: &Placement) -> bool {
        let is_idle = |node| map.groups_on(node).next().is_none();
        self.are_regions_settled()
            && map.nodes().all(|node| self.is_well(node) || self.is_given_up(node) || is_idle(node))
    }

    /// None is lost, or has just returned.
    pub fn are_regions_settled(&self) -> bool {
        self.rounds_until_calm == 0
    }

    pub fn is_well(&self, node: NodeId) -> bool {
        self.is_ready(node) && self.can_store(node)
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        self.of(node).is_ready && !self.is_away(node)
    }

    pub fn can_store(&self, node: NodeId) -> bool {
        self.of(node).can_store && !self.is_away(node)
    }

    pub fn is_away(&self, node: NodeId) -> bool {
        self.of(node).silent > AWAY_AFTER
    }

    pub fn has_stalled(&self, node: NodeId) -> bool {
        self.of(node).unable > STALLED_AFTER
    }

    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.of(node).silent_alone > self.replace_after
    }

    fn of(&self, node: NodeId) -> Record {
        self.nodes.get(&node).copied().unwrap_or_default()
    }
}
