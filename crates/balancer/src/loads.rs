//! How much work each group is, and how much each node can do.
//!
//! Work is counted in bytes of log, which are the same on any machine and steady under a steady
//! load. Time is used only to find the machines that are slower than their cores would suggest.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, GroupId, KeyRange, NodeId, Placement};
use serde::{Deserialize, Serialize};

use crate::silence::Silence;

/// What leading adds to a replica's work.
const LEADING: f64 = 0.4;
/// Taking one request costs about as much as so many bytes of log.
const REQUEST_BYTES: f64 = 1_000.0;
/// The share of a smoothed figure that each round replaces.
const SMOOTHING: f64 = 0.25;

/// A node is suspected of being slow only if it is this busy, and this much busier than most.
const PRESSED: f64 = 0.5;
const PRESSED_OVER_MEDIAN: f64 = 1.15;
/// A node's requests count against it once it is this busy, and until it is this idle. The gap keeps
/// a replica from going to and fro.
const BUSY: f64 = 0.25;
const IDLE: f64 = 0.05;
/// Machines of one kind differ by this much, and from minute to minute.
const SLOWNESS_NOTED: f64 = 1.25;
/// A host that withholds time for a few seconds is no reason to copy anything.
const SLOWNESS_SMOOTHING: f64 = 0.05;
const SLOWNESS_MAX: f64 = 20.0;
/// Time that is withheld between turns makes a node lag without looking busy. So each round with a lag
/// makes it count as this much slower, up to a limit, unless one in so many nodes lags.
const SLOWER_PER_LAG: f64 = 1.1;
const SLOWNESS_BY_LAG_MAX: f64 = 4.0;
const FEW_LAGGARDS: usize = 5;
const LAG_REMEMBERED_ROUNDS: u32 = 20;
/// A slow node that has been relieved looks well. So it is trusted again only by degrees: half of
/// its slowness is forgotten in 700 rounds.
const FORGIVING: f64 = 0.001;

/// A copy that has written nothing in so many rounds, and nor has any other, is stuck.
const STUCK_AFTER_ROUNDS: u32 = 600;

/// One node's last round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub is_ready: bool,
    /// Its disk is nearly full, or hangs.
    pub cannot_store: bool,
    /// Work has stood in a queue there for so long that others had to make way.
    pub has_lagged: bool,
    pub cores: u16,
    /// The time that its threads spent in turns and programs, over that of all its cores. A thread
    /// that waits for a core meanwhile counts, so this is a queue's length more than CPU used.
    pub busy: f32,
    pub requests_per_second: u32,
    /// Those that did anything.
    pub replicas: Vec<ReplicaLoad>,
    /// `None` until it has been measured.
    pub disk: Option<DiskUse>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskUse {
    /// Above the reserve.
    pub free_bytes: u64,
    /// A file that two replicas share counts for both.
    pub replica_bytes: Vec<(ControllerId, u64)>,
    /// The copies that it has set aside. A replica that returns shares their files.
    pub set_aside_bytes: Vec<(ControllerId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaLoad {
    pub controller: ControllerId,
    pub log_bytes_per_second: u64,
    /// Its turns cannot overlap, so at 1 it can do no more, however many cores are free.
    pub busy: f32,
}

pub struct Loads {
    idle_work: f64,
    latest: BTreeMap<NodeId, Report>,
    nodes: BTreeMap<NodeId, NodeLoad>,
    groups: BTreeMap<ControllerId, GroupLoad>,
    /// Of each controller's largest replica.
    disk_bytes: BTreeMap<ControllerId, u64>,
    /// The size of each copy that is under way, and for how long none has changed.
    copies: BTreeMap<(GroupId, NodeId), u64>,
    rounds_uncopied: u32,
}

#[derive(Clone, Copy)]
struct NodeLoad {
    cores: f64,
    busy: f64,
    requests: f64,
    is_busy: bool,
    /// What its work has lately cost it, over what that costs most nodes.
    cost: f64,
    slowness: f64,
    /// Since its replicas last changed. Copying keeps a node busy, and averages take time to follow.
    rounds_settled: u32,
    rounds_since_lag: u32,
}

#[derive(Clone, Copy)]
pub struct GroupLoad {
    pub work: f64,
    /// Of its replica in the middle.
    pub busy: f64,
    pub leader_busy: f64,
    pub range: KeyRange,
    /// Since its range last changed.
    pub rounds: u32,
}

impl Loads {
    pub fn new(idle_work: u64) -> Self {
        let (latest, nodes, groups, disk_bytes, copies, rounds_uncopied) = Default::default();
        Self {
            idle_work: idle_work.max(1) as f64,
            latest,
            nodes,
            groups,
            disk_bytes,
            copies,
            rounds_uncopied,
        }
    }

    pub fn hear(&mut self, from: NodeId, mut report: Report) {
        report.replicas.sort_unstable_by_key(|replica| replica.controller);
        self.latest.insert(from, report);
    }

    pub fn disk(&self, node: NodeId) -> Option<&DiskUse> {
        self.latest.get(&node)?.disk.as_ref()
    }

    pub fn disk_bytes(&self, group: GroupId) -> u64 {
        group.controller().and_then(|it| self.disk_bytes.get(&it).copied()).unwrap_or(0)
    }

    pub fn count_round(&mut self, map: &Placement, silence: &Silence) {
        self.latest.retain(|&node, _| !silence.is_away(node));
        self.disk_bytes.clear();
        let disks = self.latest.values().flat_map(|it| &it.disk);
        for &(controller, bytes) in disks.flat_map(|it| &it.replica_bytes) {
            let most = self.disk_bytes.entry(controller).or_default();
            *most = bytes.max(*most);
        }
        self.watch_copies(map, silence);
        map.controllers().for_each(|controller| self.smooth_group(controller, map));
        for (&node, report) in &self.latest {
            let (busy, requests) = (sane(report.busy), f64::from(report.requests_per_second));
            let first = NodeLoad {
                cores: 1.0,
                busy,
                requests,
                is_busy: false,
                cost: 1.0,
                slowness: 1.0,
                rounds_settled: 0,
                rounds_since_lag: u32::MAX,
            };
            let load = self.nodes.entry(node).or_insert(first);
            load.cores = report.cores.max(1).into();
            load.busy += SMOOTHING * (busy - load.busy);
            load.is_busy = load.busy > if load.is_busy { IDLE } else { BUSY };
            load.requests += SMOOTHING * (requests - load.requests);
            load.rounds_settled = load.rounds_settled.saturating_add(1);
            load.rounds_since_lag =
                if report.has_lagged { 0 } else { load.rounds_since_lag.saturating_add(1) };
        }
        let moving = map.groups().map(|group| map.replicas(group)).filter(|it| it.is_moving());
        for id in moving
            .flat_map(|it| it.hosted.without(&it.serving).union(it.hosted.without(&it.wanted)))
        {
            self.nodes.entry(id.node).and_modify(|load| load.rounds_settled = 0);
        }
        // While some nodes are away or catching up, none has its usual costs.
        if silence.is_calm(map) {
            self.judge_speeds(map);
            self.judge_lags();
        }
    }

    /// One copy may be waiting for another, so only a standstill of all counts.
    fn watch_copies(&mut self, map: &Placement, silence: &Silence) {
        let mut copies = BTreeMap::new();
        for controller in map.controllers() {
            let replicas = map.replicas(controller);
            let can_end = replicas.wanted.nodes().all(|it| silence.can_store(it))
                && replicas.nodes().any(|it| silence.is_ready(it));
            for node in replicas.wanted.without(&replicas.serving).nodes().filter(|_| can_end) {
                let Some(disk) = self.disk(node) else { continue };
                let size = disk.replica_bytes.iter().find(|it| it.0 == controller);
                copies.insert((controller.into(), node), size.map_or(0, |it| it.1));
            }
        }
        let is_still = copies == self.copies;
        self.rounds_uncopied = if is_still { self.rounds_uncopied.saturating_add(1) } else { 0 };
        self.copies = copies;
    }

    /// Of a group's newcomers, the one that has least.
    pub fn stuck_newcomer(&self, group: GroupId) -> Option<NodeId> {
        let copies = self.copies.iter().filter(|((it, _), _)| *it == group);
        let least = copies.min_by_key(|(_, bytes)| **bytes).map(|(&(_, node), _)| node);
        least.filter(|_| self.rounds_uncopied >= STUCK_AFTER_ROUNDS)
    }

    /// The replica in the middle speaks for the group, and not one that is stuck or catching up.
    fn smooth_group(&mut self, controller: ControllerId, map: &Placement) {
        let reports = map.replicas(controller).nodes().filter_map(|node| self.latest.get(&node));
        let of_replica = |Report { replicas, .. }: &Report| {
            let place = replicas.binary_search_by_key(&controller, |replica| replica.controller);
            place.ok().map(|place| replicas[place])
        };
        let (replicas, leader) =
            (reports.map(of_replica), map.replicas(controller).preferred_leader);
        let leader_busy =
            self.latest.get(&leader).and_then(of_replica).map_or(0.0, |it| sane(it.busy));
        let work =
            median(replicas.clone().map(|it| it.map_or(0, |it| it.log_bytes_per_second) as f64));
        let busy = median(replicas.map(|it| it.map_or(0.0, |it| sane(it.busy))));
        let first = GroupLoad { work, busy, leader_busy, range: map.range(controller), rounds: 0 };
        let load = self.groups.entry(controller).or_insert(first);
        if load.range != first.range {
            *load = first;
            // It was probably full, which made its nodes lag. One that is slow will soon lag again.
            for node in map.replicas(controller).nodes() {
                self.nodes.entry(node).and_modify(|load| load.slowness = 1.0);
            }
        }
        let share = SMOOTHING.max(1.0 / f64::from(load.rounds.max(1)));
        load.work += share * (work - load.work);
        load.busy += share * (busy - load.busy);
        load.leader_busy += share * (leader_busy - load.leader_busy);
        load.rounds = load.rounds.saturating_add(1);
    }

    fn judge_speeds(&mut self, map: &Placement) {
        let mut work =
            BTreeMap::from_iter(self.latest.keys().map(|&it| (it, self.of_requests(it))));
        for group in map.groups() {
            let replicas = map.replicas(group);
            for node in replicas.nodes() {
                let share = self.of_replica(group, node == replicas.preferred_leader);
                work.entry(node).and_modify(|work| *work += share);
            }
        }
        let cost = |load: &NodeLoad, work: f64| load.busy * load.cores / work.max(self.idle_work);
        // A node that has hardly any work, such as a new one, says nothing of what is usual.
        let enough = work.values().sum::<f64>() / (2 * work.len()) as f64;
        let working = work.iter().filter(|&(_, &work)| work >= enough);
        let usual_cost = median(working.clone().map(|(node, &it)| cost(&self.nodes[node], it)));
        let usually_busy = median(working.map(|(node, _)| self.nodes[node].busy));
        for (node, work) in work {
            let load = self.nodes.get_mut(&node).expect("it has reported");
            let seen = (cost(load, work) / usual_cost.max(f64::MIN_POSITIVE)).min(SLOWNESS_MAX);
            let is_pressed = load.busy > PRESSED.max(PRESSED_OVER_MEDIAN * usually_busy);
            if f64::from(load.rounds_settled) > 1.0 / SMOOTHING && work >= enough / load.slowness {
                load.cost += SLOWNESS_SMOOTHING * (seen - load.cost);
            }
            if is_pressed && load.cost > SLOWNESS_NOTED.max(load.slowness) {
                load.slowness = load.cost;
            } else if seen < load.slowness || load.busy < PRESSED / 2.0 {
                load.slowness -= FORGIVING * (load.slowness - 1.0);
            }
        }
    }

    fn judge_lags(&mut self) {
        let laggards = self.latest.iter().filter(|(_, report)| report.has_lagged);
        let are_few = FEW_LAGGARDS * laggards.clone().count() <= self.latest.len();
        for (node, _) in laggards.filter(|_| are_few) {
            let load = self.nodes.get_mut(node).expect("it has reported");
            if load.is_busy && load.slowness < SLOWNESS_BY_LAG_MAX {
                load.slowness *= SLOWER_PER_LAG;
            }
        }
        // If most have lagged in their turn, that is the usual speed.
        let usual = median(self.latest.keys().map(|node| self.nodes[node].slowness));
        let usual = if usual > SLOWNESS_BY_LAG_MAX / 2.0 { usual } else { 1.0 };
        self.nodes.values_mut().for_each(|load| load.slowness = (load.slowness / usual).max(1.0));
    }

    pub fn of_group(&self, controller: ControllerId) -> Option<&GroupLoad> {
        self.groups.get(&controller)
    }

    /// A light load is invisible, so that it never sets anything moving.
    pub fn of_replica(&self, group: GroupId, leads: bool) -> f64 {
        let work = group.controller().and_then(|it| self.of_group(it)).map_or(0.0, |it| it.work);
        let beyond_idle = (work - self.idle_work).max(0.0);
        self.idle_work + beyond_idle * if leads { 1.0 + LEADING } else { 1.0 }
    }

    /// Clients choose their nodes, so this part cannot be moved. On a node with time to spare it
    /// counts for nothing, or a few hundred requests a second would keep every idle replica away.
    pub fn of_gateway(&self, node: NodeId) -> f64 {
        if self.is_busy(node) { self.of_requests(node) } else { 0.0 }
    }

    pub fn is_busy(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|load| load.is_busy)
    }

    fn of_requests(&self, node: NodeId) -> f64 {
        let requests = self.nodes.get(&node).map_or(0.0, |load| load.requests);
        (requests * REQUEST_BYTES - self.idle_work).max(0.0)
    }

    /// Shares are only reckoned. No work goes to a node that is seen to be the busier, unless the other lags.
    pub fn is_seen_to_be_worse(&self, from: NodeId, to: NodeId) -> bool {
        let lags =
            self.nodes.get(&from).is_some_and(|it| it.rounds_since_lag < LAG_REMEMBERED_ROUNDS);
        !lags && self.busy(to) > self.busy(from).max(BUSY)
    }

    pub fn idle_work(&self) -> f64 {
        self.idle_work
    }

    /// In the cores of a usual machine.
    pub fn capacity(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(1.0, |load| load.cores / load.slowness)
    }

    pub fn slowness(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(1.0, |load| load.slowness)
    }

    pub fn busy(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(0.0, |load| load.busy)
    }
}

fn sane(busy: f32) -> f64 {
    if busy.is_finite() { busy.clamp(0.0, 100.0).into() } else { 0.0 }
}

/// The lower of two in the middle, and zero of none.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
