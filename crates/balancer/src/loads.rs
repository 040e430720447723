//! How much work each group is, and how much each node can do.
//!
//! Work is counted in bytes of log, which are the same on any machine and steady under a steady
//! load. Time is used only to find the machines that are slower than their cores would suggest.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::{ControllerId, GroupId, KeyRange, NodeId, Placement};
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::silence::Silence;
use crate::split::REPLICA_BUSY;

/// What leading adds to a replica's work.
const LEADING: f64 = 0.4;
/// Taking one request costs about as much as so many bytes of log.
const REQUEST_BYTES: f64 = 1_000.0;
/// The share of a smoothed figure that each round replaces.
const SMOOTHING: f64 = 0.25;
/// A load that begins at once is this far above its smoothed figure for five rounds.
const RISING: f64 = 1.25;

/// A node's requests count against it once it is this busy, and until it is this idle. The gap keeps
/// a replica from going to and fro.
const BUSY: f64 = 0.25;
const IDLE: f64 = 0.05;
/// Machines of one kind differ by this much, and from minute to minute, so it is not held against them.
const COST_TOLERATED: f64 = 1.25;
/// From here on all of the cost is, and the operator is told. Between the two it counts by degrees.
const COST_NOTED: f64 = 1.5;
/// A host that withholds time for a few seconds is no reason to copy anything.
const COST_SMOOTHING: f64 = 0.05;
const COST_MAX: f64 = 20.0;
/// A node relieves another only if it is seen to be at most this part as busy.
const ROOMY: f64 = 0.8;
/// A node lags lastingly if it has in over this part of the last few rounds,
const LASTING: f64 = 0.55;
/// and another can relieve it only if that lags at most this part as often.
const SELDOM: f64 = 0.25;
/// A node lags alone while at most one in so many has lately lagged.
const FEW_LAGGARDS: usize = 5;
/// Such a node is taken to be up to this slow, since time that is lost between turns makes none look busy.
const COST_OF_LAG: f64 = 4.0;
/// Once relieved it looks well, and would be given its work back.
const LONE_LAG_REMEMBERED_ROUNDS: u32 = 300;
/// Admission counts as closed if the nodes that hold requests back take this part of them all.
const HELD_BACK: f64 = 0.25;

/// One node's last round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub is_ready: bool,
    /// Its disk is nearly full, or hangs.
    pub cannot_store: bool,
    /// For much of the round it had an admission threshold, because it or another node lagged.
    pub has_held_back: bool,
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
    near_limit: f64,
    latest: BTreeMap<NodeId, Report>,
    /// In this round.
    laggards: BTreeSet<NodeId>,
    nodes: BTreeMap<NodeId, NodeLoad>,
    groups: BTreeMap<ControllerId, GroupLoad>,
    /// Of each controller's largest replica.
    disk_bytes: BTreeMap<ControllerId, u64>,
}

#[derive(Clone, Copy)]
struct NodeLoad {
    cores: f64,
    busy: f64,
    requests: f64,
    is_busy: bool,
    /// In what part of the last few rounds it lagged.
    lagging: f64,
    /// Since it lagged lastingly while most others did not, and not because one replica's thread was full.
    rounds_since_lone_lag: u32,
    /// What its work has lately cost it, over what that costs most nodes.
    cost: f64,
    /// Since its replicas last changed. Copying keeps a node busy, and averages take time to follow.
    rounds_settled: u32,
}

impl NodeLoad {
    fn slowness(&self) -> f64 {
        let certainty = (self.cost - COST_TOLERATED) / (COST_NOTED - COST_TOLERATED);
        1.0 + certainty.clamp(0.0, 1.0) * (self.cost - 1.0)
    }
}

#[derive(Clone, Copy)]
pub struct GroupLoad {
    pub work: f64,
    /// Of its replica in the middle.
    pub busy: f64,
    /// Of its busiest. The map's choice of leader may have stepped aside.
    pub leader_busy: f64,
    /// Its last round's work was well above `work`.
    pub is_rising: bool,
    pub range: KeyRange,
    /// Since its range last changed.
    pub rounds: u32,
}

impl Loads {
    pub fn new(rules: &Rules) -> Self {
        let (latest, laggards, nodes, groups, disk_bytes) = Default::default();
        let (idle_work, near_limit) = (rules.idle_work.max(1) as f64, rules.near_limit);
        Self { idle_work, near_limit, latest, laggards, nodes, groups, disk_bytes }
    }

    pub fn hear(&mut self, from: NodeId, mut report: Report) {
        report.replicas.sort_unstable_by_key(|replica| replica.controller);
        self.latest.insert(from, report);
    }

    pub fn note_lag(&mut self, node: NodeId) {
        self.laggards.insert(node);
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
        map.controllers().for_each(|controller| self.smooth_group(controller, map));
        for (&node, report) in &self.latest {
            let (busy, requests) = (sane(report.busy), f64::from(report.requests_per_second));
            let first = NodeLoad {
                cores: 1.0,
                busy,
                requests,
                is_busy: false,
                lagging: 0.0,
                rounds_since_lone_lag: u32::MAX,
                cost: 1.0,
                rounds_settled: 0,
            };
            let load = self.nodes.entry(node).or_insert(first);
            load.cores = report.cores.max(1).into();
            load.busy += SMOOTHING * (busy - load.busy);
            load.is_busy = load.busy > if load.is_busy { IDLE } else { BUSY };
            load.requests += SMOOTHING * (requests - load.requests);
            load.rounds_settled = load.rounds_settled.saturating_add(1);
        }
        self.judge_lags();
        let moving = map.groups().map(|group| map.replicas(group)).filter(|it| it.is_moving());
        for id in moving
            .flat_map(|it| it.hosted.without(&it.serving).union(it.hosted.without(&it.wanted)))
        {
            self.nodes.entry(id.node).and_modify(|load| load.rounds_settled = 0);
        }
        // While some nodes are away or catching up, none has its usual costs.
        if silence.is_calm(map) {
            self.judge_speeds(map);
        }
    }

    /// The replica in the middle speaks for the group, and not one that is stuck or catching up.
    fn smooth_group(&mut self, controller: ControllerId, map: &Placement) {
        let reports = map.replicas(controller).nodes().filter_map(|node| self.latest.get(&node));
        let of_replica = |Report { replicas, .. }: &Report| {
            let place = replicas.binary_search_by_key(&controller, |replica| replica.controller);
            place.ok().map(|place| replicas[place])
        };
        let replicas = reports.map(of_replica);
        let leader_busy = replicas.clone().flatten().map(|it| sane(it.busy)).fold(0.0, f64::max);
        let work =
            median(replicas.clone().map(|it| it.map_or(0, |it| it.log_bytes_per_second) as f64));
        let busy = median(replicas.map(|it| it.map_or(0.0, |it| sane(it.busy))));
        let range = map.range(controller);
        let first = GroupLoad { work, busy, leader_busy, is_rising: false, range, rounds: 0 };
        let load = self.groups.entry(controller).or_insert(first);
        if load.range != first.range {
            *load = first;
        }
        let share = SMOOTHING.max(1.0 / f64::from(load.rounds.max(1)));
        load.work += share * (work - load.work);
        load.is_rising = work > RISING * load.work.max(self.idle_work);
        load.busy += share * (busy - load.busy);
        load.leader_busy += share * (leader_busy - load.leader_busy);
        load.rounds = load.rounds.saturating_add(1);
    }

    fn judge_lags(&mut self) {
        let laggards = std::mem::take(&mut self.laggards);
        for (node, load) in &mut self.nodes {
            load.lagging += SMOOTHING * (f64::from(laggards.contains(node)) - load.lagging);
        }
        let lately = self.nodes.values().filter(|it| it.lagging > SELDOM * LASTING).count();
        let are_few = FEW_LAGGARDS * lately <= self.latest.len();
        for (node, load) in &mut self.nodes {
            let mut replicas = self.latest.get(node).into_iter().flat_map(|it| &it.replicas);
            let has_a_full_one = replicas.any(|it| sane(it.busy) > REPLICA_BUSY);
            let lags_alone = are_few && load.lagging > LASTING && !has_a_full_one;
            load.rounds_since_lone_lag =
                if lags_alone { 0 } else { load.rounds_since_lone_lag.saturating_add(1) };
        }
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
        let usual_cost = median(working.map(|(node, &it)| cost(&self.nodes[node], it)));
        for (node, work) in work {
            let load = self.nodes.get_mut(&node).expect("it has reported");
            // With little to do, a node's fixed costs hide its speed, and its speed does not matter.
            let seen = match load.busy > BUSY && work >= enough / load.cost.max(1.0) {
                true => (cost(load, work) / usual_cost.max(f64::MIN_POSITIVE)).min(COST_MAX),
                false => 1.0,
            };
            let seen = if load.rounds_since_lone_lag == 0 { seen.max(COST_OF_LAG) } else { seen };
            if f64::from(load.rounds_settled) > 1.0 / SMOOTHING {
                load.cost += COST_SMOOTHING * (seen - load.cost);
            }
        }
    }

    pub fn are_requests_held_back(&self) -> bool {
        let requests = |report: &Report| f64::from(report.requests_per_second);
        let held_back = self.latest.values().filter(|it| it.has_held_back).map(requests);
        held_back.sum::<f64>() > HELD_BACK * self.latest.values().map(requests).sum::<f64>()
    }

    pub fn of_group(&self, controller: ControllerId) -> Option<&GroupLoad> {
        self.groups.get(&controller)
    }

    pub fn is_rising(&self, group: GroupId) -> bool {
        group.controller().and_then(|it| self.of_group(it)).is_some_and(|it| it.is_rising)
    }

    pub fn is_idle(&self, group: GroupId) -> bool {
        self.of_replica(group, false) <= self.idle_work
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

    /// Near its limit, this is 1.
    pub fn pressure(&self, node: NodeId) -> f64 {
        if self.near_limit > 0.0 { self.busy(node) / self.near_limit } else { f64::INFINITY }
    }

    /// Whether `from` is what holds requests back, and `to` is not. In an overload of the whole cluster
    /// the nodes lag together or by turns, and no move would add a core.
    pub fn would_cure_a_lag(&self, from: NodeId, to: NodeId) -> bool {
        let lagging = |node| self.nodes.get(&node).map_or(0.0, |load| load.lagging);
        let lags_alone = self.nodes.get(&from).is_some_and(|load| load.rounds_since_lone_lag == 0);
        self.is_busy(from)
            && self.keeps_lagging(from)
            && lagging(to) <= SELDOM * lagging(from)
            && (lags_alone || self.is_clearly_roomier(to, from))
    }

    pub fn keeps_lagging(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|load| load.lagging > LASTING)
    }

    pub fn has_lagged_alone(&self, node: NodeId) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|it| it.rounds_since_lone_lag < LONE_LAG_REMEMBERED_ROUNDS)
    }

    /// Shares are only reckoned, so these two say what has been measured.
    pub fn is_clearly_roomier(&self, node: NodeId, than: NodeId) -> bool {
        self.busy(node) <= ROOMY * self.busy(than)
    }

    pub fn is_busier(&self, node: NodeId, than: NodeId) -> bool {
        self.busy(node) > self.busy(than).max(BUSY)
    }

    pub fn spare_cores(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(0.0, |load| load.cores * (1.0 - load.busy))
    }

    pub fn idle_work(&self) -> f64 {
        self.idle_work
    }

    /// In the cores of a usual machine.
    pub fn capacity(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(1.0, |load| load.cores / load.slowness())
    }

    /// As a part of a usual node's.
    pub fn speed_if_slow(&self, node: NodeId) -> Option<f64> {
        self.nodes.get(&node).filter(|load| load.cost > COST_NOTED).map(|load| 1.0 / load.cost)
    }

    fn busy(&self, node: NodeId) -> f64 {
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
