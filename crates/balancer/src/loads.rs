//! How much work each group is, and how much each node can do.
//!
//! Work is counted in bytes of log, which are the same on any machine and steady under a steady
//! load. Time is used only to find the machines that are slower than their cores would suggest.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::{ControllerId, GroupId, KeyRange, NodeId, Placement};
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::silence::Silence;
use crate::speed::{COST_TOLERATED, Speed};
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
const COST_MAX: f64 = 20.0;
/// A leader that is in its turn this much can do no more, on any node.
const FULL_THREAD: f64 = 0.7;
/// A node relieves another only if it is seen to be at most this part as busy.
const ROOMY: f64 = 0.8;
/// A node lags lastingly if it has in over this part of the last few rounds,
const LASTING: f64 = 0.55;
/// and another can relieve it only if that lags at most this part as often.
const SELDOM: f64 = 0.25;
/// A node lags alone while at most one in so many has lately lagged.
const FEW_LAGGARDS: usize = 5;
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
    leaders: BTreeMap<ControllerId, NodeId>,
    /// The cores that most nodes, and the part of a thread that most replicas, need for a byte a second.
    usual_cost: f64,
    usual_thread: f64,
    /// Of each controller's largest replica.
    disk_bytes: BTreeMap<ControllerId, u64>,
}

struct NodeLoad {
    cores: f64,
    busy: f64,
    requests: f64,
    is_busy: bool,
    /// In what part of the last few rounds it lagged.
    lagging: f64,
    /// Since it lagged lastingly while most others did not, and not because one replica's thread was full.
    rounds_since_lone_lag: u32,
    speed: Speed,
    /// Since its replicas last changed. Copying keeps a node busy, and averages take time to follow.
    rounds_settled: u32,
}

#[derive(Clone, Copy)]
pub struct GroupLoad {
    pub work: f64,
    /// Of its replica in the middle.
    pub busy: f64,
    /// Of its busiest. The map's choice of leader may have stepped aside.
    pub leader_busy: f64,
    /// That over its work, when all its replicas last told their times. A part begins with its whole's.
    leader_cost: f64,
    /// Of the last round alone.
    pub latest_work: f64,
    pub range: KeyRange,
    /// Since its range last changed.
    pub rounds: u32,
}

impl Loads {
    pub fn new(rules: &Rules) -> Self {
        let (latest, laggards, nodes, groups, leaders, disk_bytes) = Default::default();
        // Until the cluster has once been calm, all the time that a node measures counts.
        let (usual_cost, usual_thread) = (f64::MAX, 0.0);
        let (idle_work, near_limit) = (rules.idle_work.max(1) as f64, rules.near_limit);
        Self {
            idle_work,
            near_limit,
            latest,
            laggards,
            nodes,
            groups,
            leaders,
            usual_cost,
            usual_thread,
            disk_bytes,
        }
    }

    pub fn hear(&mut self, from: NodeId, mut report: Report) {
        report.replicas.sort_unstable_by_key(|replica| replica.controller);
        self.latest.insert(from, report);
    }

    pub fn note_lag(&mut self, node: NodeId) {
        self.laggards.insert(node);
    }

    pub fn note_leader(&mut self, controller: ControllerId, node: NodeId) {
        self.leaders.insert(controller, node);
    }

    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.leaders.get(&group.controller()?).copied()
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
        let timed = self.groups.values().filter(|it| it.work > self.idle_work && it.busy > 0.0);
        self.usual_thread = median(timed.map(|it| it.busy / it.work));
        for (&node, report) in &self.latest {
            let (busy, requests) = (sane(report.busy), f64::from(report.requests_per_second));
            let first = || NodeLoad {
                cores: 1.0,
                busy,
                requests,
                is_busy: false,
                lagging: 0.0,
                rounds_since_lone_lag: u32::MAX,
                speed: Speed::default(),
                rounds_settled: 0,
            };
            let load = self.nodes.entry(node).or_insert_with(first);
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
            self.judge_speeds(map, silence);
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
        let mut leader_busy =
            replicas.clone().flatten().map(|it| sane(it.busy)).fold(0.0, f64::max);
        let work =
            median(replicas.clone().map(|it| it.map_or(0, |it| it.log_bytes_per_second) as f64));
        // A replica tells no time while its store warms, as a child's does for many seconds.
        let is_timed = replicas.clone().flatten().all(|it| it.busy > 0.0);
        let known =
            self.groups.get(&controller).or_else(|| self.groups.get(&map.parent(controller)?));
        let leader_cost = known.map_or(0.0, |it| it.leader_cost);
        if !is_timed {
            leader_busy = leader_busy.max((leader_cost * work).min(1.0));
        }
        let busy = median(replicas.map(|it| it.map_or(0.0, |it| sane(it.busy))));
        let range = map.range(controller);
        let first =
            GroupLoad { work, busy, leader_busy, leader_cost, latest_work: work, range, rounds: 0 };
        let load = self.groups.entry(controller).or_insert(first);
        if load.range != first.range {
            *load = first;
        }
        let share = SMOOTHING.max(1.0 / f64::from(load.rounds.max(1)));
        load.work += share * (work - load.work);
        load.latest_work = work;
        load.busy += share * (busy - load.busy);
        load.leader_busy += share * (leader_busy - load.leader_busy);
        if is_timed && load.rounds > 0 {
            load.leader_cost = load.leader_busy / load.work.max(self.idle_work);
        }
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

    fn judge_speeds(&mut self, map: &Placement, silence: &Silence) {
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
        self.usual_cost = usual_cost;
        for (node, work) in work {
            let load = self.nodes.get_mut(&node).expect("it has reported");
            // With little to do, a node's fixed costs hide its speed, and its speed does not matter.
            let seen = match load.busy > BUSY && work >= enough / load.speed.cost().max(1.0) {
                true => (cost(load, work) / usual_cost.max(f64::MIN_POSITIVE)).min(COST_MAX),
                false => 1.0,
            };
            if f64::from(load.rounds_settled) > 1.0 / SMOOTHING {
                load.speed.note_round(
                    seen,
                    load.rounds_since_lone_lag == 0,
                    silence.is_aside(node),
                );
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
        let load = group.controller().and_then(|it| self.of_group(it));
        load.is_some_and(|it| it.latest_work > RISING * it.work.max(self.idle_work))
    }

    /// The last round's work over the smoothed figure, for the whole cluster. It is at least 1.
    pub fn rise(&self) -> f64 {
        let sum = |of: fn(&GroupLoad) -> f64| self.groups.values().map(of).sum::<f64>();
        (sum(|it| it.latest_work) / sum(|it| it.work).max(self.idle_work)).max(1.0)
    }

    pub fn is_full(&self, group: GroupId) -> bool {
        let load = group.controller().and_then(|it| self.of_group(it));
        load.is_some_and(|it| it.leader_busy > FULL_THREAD)
    }

    /// The part of its thread that so much work would take most controllers' replicas.
    pub fn usual_thread_for(&self, work: f64) -> f64 {
        work * self.usual_thread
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

    /// Near its limit, this is 1. Time counts only as far as the node's `share` of the work explains it.
    pub fn pressure(&self, node: NodeId, share: f64) -> f64 {
        let busy = self.busy(node).min(COST_TOLERATED * (share * self.usual_cost));
        if self.near_limit > 0.0 { busy / self.near_limit } else { f64::INFINITY }
    }

    /// The share that would bring a usual node near its limit.
    pub fn share_at_limit(&self) -> f64 {
        self.near_limit / self.usual_cost.max(f64::MIN_POSITIVE)
    }

    /// Whether `to` is seen to have room that `from` lacks. In an overload of the whole cluster the nodes
    /// lag together or by turns, and no move would add a core.
    pub fn could_relieve(&self, from: NodeId, to: NodeId) -> bool {
        let lagging = |node| self.nodes.get(&node).map_or(0.0, |load| load.lagging);
        let lags_alone = self.nodes.get(&from).is_some_and(|load| load.rounds_since_lone_lag == 0);
        lags_alone && lagging(to) <= SELDOM * lagging(from) || self.is_clearly_roomier(to, from)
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
    fn is_clearly_roomier(&self, node: NodeId, than: NodeId) -> bool {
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

    pub fn cores(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(1.0, |load| load.cores)
    }

    /// In the cores of a usual machine.
    pub fn capacity(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(1.0, |load| load.cores / load.speed.slowness())
    }

    /// As a part of a usual node's.
    pub fn speed_if_slow(&self, node: NodeId) -> Option<f64> {
        self.nodes.get(&node)?.speed.if_slow()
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
