//! The balancer against a cluster of arithmetic, in which a move takes a few rounds.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_balancer::{
    Action, Balancer, DiskUse, Objection, ReplicaLoad, Report, Rules, objection_to_draining,
};
use hopwire_model::{
    ControllerId, GroupId, Key, Layout, NodeId, Placement, Reason, Split, Standing, Step,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CORES: u16 = 8;
/// What keeps a node of full speed wholly busy.
const NODE_WORK: f64 = 16e6;
const USUAL_WORK: f64 = 1e6;
const MOVE_ROUNDS: u32 = 3;

struct Cluster {
    map: Placement,
    balancer: Balancer,
    work: Vec<f64>,
    speeds: BTreeMap<NodeId, f64>,
    requests_per_second: BTreeMap<NodeId, u32>,
    /// A node lags while it is busier than this, and every node then holds requests back.
    holds_back_above: f64,
    /// These also lag, while they are busier than that.
    lags_above: BTreeMap<NodeId, f64>,
    /// How much of a thread each replica takes, for each whole node that its work would.
    thread_share: f64,
    /// Its replicas take twice that, as if it led them all.
    stand_in: Option<NodeId>,
    aside: Option<NodeId>,
    /// Each split then halves its controller's work, within the round.
    carries_out_splits: bool,
    dead: BTreeSet<NodeId>,
    unready: Option<NodeId>,
    full: Option<NodeId>,
    /// How many replicas fit on each small disk.
    small_disks: BTreeMap<NodeId, u64>,
    /// On every node.
    set_aside: Vec<(ControllerId, u64)>,
    is_paused: bool,
    copies_never_end: bool,
    under_way: BTreeMap<GroupId, u32>,
    random: ChaCha8Rng,
}

impl Cluster {
    fn new(nodes: u16, controllers: u16, layout: Layout) -> Self {
        let (speeds, requests_per_second, dead, is_paused, under_way) = Default::default();
        let (map, balancer) = (
            Placement::even(nodes, 3, controllers, layout).unwrap(),
            Balancer::new(Rules::default()),
        );
        let (work, random) = (vec![USUAL_WORK; controllers.into()], ChaCha8Rng::seed_from_u64(1));
        Self {
            map,
            balancer,
            work,
            speeds,
            requests_per_second,
            holds_back_above: f64::INFINITY,
            lags_above: BTreeMap::new(),
            thread_share: 1.0,
            stand_in: None,
            aside: None,
            carries_out_splits: false,
            dead,
            unready: None,
            full: None,
            small_disks: BTreeMap::new(),
            set_aside: Vec::new(),
            is_paused,
            copies_never_end: false,
            under_way,
            random,
        }
    }

    fn busy(&self, node: NodeId) -> f64 {
        let here = self.map.controllers().filter(|&it| self.map.replicas(it).serves(node));
        let work = here.map(|it| {
            let leads = self.map.replicas(it).preferred_leader == node;
            self.work[usize::from(it.0)] * if leads { 1.4 } else { 1.0 }
        });
        work.sum::<f64>() / NODE_WORK / self.speeds.get(&node).unwrap_or(&1.0)
    }

    fn busiest(&self) -> f64 {
        self.map.nodes().map(|node| self.busy(node)).fold(0.0, f64::max)
    }

    fn is_overloaded(&self) -> bool {
        self.busiest() > self.holds_back_above
    }

    fn report(&mut self, node: NodeId) -> Report {
        let here = Vec::from_iter(self.map.groups_on(node).filter_map(GroupId::controller));
        let thread_share = self.thread_share * if self.stand_in == Some(node) { 2.0 } else { 1.0 };
        let replica = |controller: ControllerId| {
            let work = self.work[usize::from(controller.0)] * self.random.random_range(0.95..1.05);
            ReplicaLoad {
                controller,
                log_bytes_per_second: work as u64,
                busy: (thread_share * work / NODE_WORK) as f32,
            }
        };
        let replicas = here.into_iter().map(replica).collect();
        let busy = (self.busy(node) * self.random.random_range(0.85..1.15)) as f32;
        let has_held_back = self.holds_back_above.is_finite() && self.is_overloaded();
        let requests_per_second = self.requests_per_second.get(&node).copied().unwrap_or(1);
        let is_ready = self.unready != Some(node);
        let cannot_store = self.full == Some(node);
        let held = self.map.controllers().filter(|&it| self.map.replicas(it).hosts(node));
        let replica_bytes = Vec::from_iter(held.map(|it| (it, 1)));
        let size = self.small_disks.get(&node).copied().unwrap_or(u64::MAX);
        let free_bytes = size.saturating_sub(replica_bytes.len() as u64);
        Report {
            is_ready,
            cannot_store,
            has_held_back,
            cores: CORES,
            busy,
            requests_per_second,
            replicas,
            disk: Some(DiskUse {
                free_bytes,
                replica_bytes,
                set_aside_bytes: self.set_aside.clone(),
            }),
        }
    }

    fn run(&mut self, rounds: u32) -> Vec<Action> {
        (0..rounds).flat_map(|_| self.round()).collect()
    }

    fn round(&mut self) -> Vec<Action> {
        for node in Vec::from_iter(self.map.nodes().filter(|it| !self.dead.contains(it))) {
            let report = self.report(node);
            self.balancer.hear(node, report);
            if self.busy(node) > *self.lags_above.get(&node).unwrap_or(&self.holds_back_above) {
                self.balancer.note_lag(node);
            }
        }
        for group in self.map.groups() {
            let replicas = *self.map.replicas(group);
            let newcomers = replicas.wanted.without(&replicas.serving);
            let is_stuck = |node| self.copies_never_end || self.dead.contains(&node);
            let goes_on = replicas.is_moving() && !newcomers.nodes().any(is_stuck);
            let rounds = self.under_way.entry(group).or_default();
            *rounds = if goes_on { *rounds + 1 } else { 0 };
            if *rounds == MOVE_ROUNDS {
                *rounds = 0;
                self.map.take(Step::Confirm { group, epoch: replicas.epoch }).unwrap();
            }
        }
        self.aside.into_iter().for_each(|node| self.balancer.note_aside(node));
        self.balancer.observe(&self.map, true);
        let actions = self.balancer.plan(&self.map, !self.is_paused);
        for action in actions.clone() {
            match action {
                Action::Place(step) => self.map.take(step).unwrap(),
                Action::Retire(node) => self.map.set_standing(node, Standing::Retired).unwrap(),
                Action::Split(parent) if self.carries_out_splits => self.split(parent),
                Action::Split(_) => {}
            }
        }
        actions
    }

    fn split(&mut self, parent: ControllerId) {
        let (child, keys) = (ControllerId(self.work.len() as u16), self.map.range(parent));
        let at = Key(keys.first.0.midpoint(keys.last.0));
        self.map.take(self.map.split_step(parent, None)).unwrap();
        self.map.take(Step::ConfirmSplit(Split { parent, child, at })).unwrap();
        self.work[usize::from(parent.0)] /= 2.0;
        self.work.push(self.work[usize::from(parent.0)]);
    }

    /// Runs them, and gives the round of each split and of each change of a preferred leader.
    fn pauses(&mut self, rounds: u32) -> Vec<u32> {
        let leaders = |map: &Placement| {
            Vec::from_iter(map.controllers().map(|it| map.replicas(it).preferred_leader))
        };
        let in_round = |round| {
            let before = leaders(&self.map);
            let splits = self.round().iter().filter(|it| matches!(it, Action::Split(_))).count();
            let changes = before.into_iter().zip(leaders(&self.map)).filter(|(a, b)| a != b);
            std::iter::repeat_n(round, splits + changes.count())
        };
        (0..rounds).flat_map(in_round).collect()
    }

    fn grow(&mut self, each: usize) -> Vec<NodeId> {
        let names = (0..each).flat_map(|n| ["east", "west", "north"].map(|it| (n, it)));
        names
            .map(|(n, region)| self.map.add_node(&format!("{region}-new{n}"), region).unwrap())
            .collect()
    }

    fn controllers_on(&self, node: NodeId) -> usize {
        self.map.groups_on(node).filter_map(GroupId::controller).count()
    }

    fn controllers_moving(&self) -> usize {
        self.map.controllers().filter(|&it| self.map.replicas(it).is_moving()).count()
    }

    fn regions_spanned(&self) -> BTreeSet<usize> {
        let regions = |it| self.map.replicas(it).nodes().map(|node| self.map.region(node));
        self.map.controllers().map(|it| BTreeSet::from_iter(regions(it)).len()).collect()
    }
}

fn moves(actions: Vec<Action>) -> usize {
    actions.iter().filter(|action| matches!(action, Action::Place(_))).count()
}

#[test]
fn a_founding_layout_under_a_light_load_stays_as_it_is() {
    for (nodes, controllers) in
        [3, 4, 6, 7, 9, 24].into_iter().flat_map(|n| [1, 3, 4, 12, 60].map(|c| (n, c)))
    {
        let mut cluster = Cluster::new(nodes, controllers, Layout::Spread);
        cluster
            .work
            .iter_mut()
            .zip([6e4, 0.0, 1e3].iter().cycle())
            .for_each(|(work, it)| *work = *it);
        assert_eq!(cluster.run(60), [], "{nodes} nodes, {controllers} controllers");
    }
}

#[test]
fn it_evens_a_skewed_load_then_rests_and_follows_when_that_changes() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    let fair = (59.0 + 4.0) * USUAL_WORK * 3.4 / 24.0 / NODE_WORK;
    for largest in [0, 17] {
        cluster.work.fill(USUAL_WORK);
        cluster.work[largest] *= 4.0;
        assert!(cluster.busiest() > 1.25 * fair);
        assert!(moves(cluster.run(60)) < 40);
        assert!(cluster.busiest() < 1.13 * fair, "{} of {fair}", cluster.busiest());
        assert_eq!(moves(cluster.run(600)), 0);
        assert_eq!(cluster.regions_spanned(), [3].into());
    }
}

#[test]
fn a_burst_or_a_pause_moves_nothing() {
    let mut cluster = Cluster::new(24, 48, Layout::Spread);
    cluster.run(30);
    cluster.work[0] *= 3.0;
    assert_eq!(moves(cluster.run(2)), 0);
    cluster.work[0] /= 3.0;
    assert_eq!(moves(cluster.run(60)), 0);
    (cluster.work[0], cluster.is_paused) = (5.0 * USUAL_WORK, true);
    assert_eq!(cluster.run(60), []);
}

#[test]
fn a_slow_machine_is_given_less() {
    let (mut cluster, slow) = (Cluster::new(24, 60, Layout::Spread), NodeId(4));
    cluster.run(60);
    let before = cluster.busiest();
    cluster.speeds.insert(slow, 0.5);
    cluster.run(90);
    assert!(cluster.busiest() < 1.15 * before, "{} after {before}", cluster.busiest());
    assert_eq!(
        Vec::from_iter(cluster.balancer.findings(&cluster.map).slow.iter().map(|it| it.0)),
        [slow]
    );
    assert!(moves(cluster.run(1_800)) <= 4);
}

#[test]
fn a_machine_that_lags_is_given_less_though_it_looks_no_busier() {
    let (mut cluster, slow) = (Cluster::new(24, 60, Layout::Spread), NodeId(4));
    cluster.run(60);
    let most = 0.6 * cluster.busy(slow);
    cluster.lags_above.insert(slow, most);
    cluster.run(30);
    assert!(cluster.busy(slow) <= most);
}

#[test]
fn machines_that_lag_under_a_full_controller_are_slow_neither_before_it_splits_nor_after() {
    let (mut cluster, parent) = (Cluster::new(24, 60, Layout::Spread), ControllerId(5));
    cluster.run(10);
    cluster.work[5] *= 9.0;
    cluster.lags_above.extend(cluster.map.replicas(parent).nodes().map(|node| (node, 0.0)));
    assert!((0..30).any(|_| cluster.round().contains(&Action::Split(parent))));
    assert_eq!(cluster.balancer.findings(&cluster.map).slow, []);
    cluster.split(parent);
    cluster.lags_above.clear();
    cluster.round();
    assert_eq!(cluster.balancer.findings(&cluster.map).slow, []);
}

#[test]
fn an_overload_in_which_uneven_machines_lag_by_turns_moves_and_splits_nothing() {
    let mut cluster = Cluster::new(18, 36, Layout::Spread);
    cluster.work.fill(1.4 * USUAL_WORK);
    cluster.work[..3].fill(2.5 * USUAL_WORK);
    cluster.holds_back_above = 0.0;
    for round in 0..120 {
        let speed = |node| (node, cluster.random.random_range(0.55..1.0));
        cluster.speeds = cluster.map.nodes().map(speed).collect();
        let limit =
            |it: NodeId| (it, if (it.0 + round).is_multiple_of(3) { 0.0 } else { f64::INFINITY });
        cluster.lags_above = cluster.map.nodes().map(limit).collect();
        assert_eq!(cluster.round(), [], "round {round}");
    }
    assert_eq!(cluster.balancer.findings(&cluster.map).slow, []);
}

#[test]
fn an_uneven_load_moves_nothing_while_every_node_has_room() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.work.fill(USUAL_WORK / 2.0);
    cluster.work[..3].fill(2.0 * USUAL_WORK);
    assert!((0.4..0.5).contains(&cluster.busiest()), "{}", cluster.busiest());
    assert_eq!(cluster.run(600), []);
}

#[test]
fn an_overload_of_all_alike_moves_nothing_and_makes_no_machine_slow() {
    let mut cluster = Cluster::new(36, 72, Layout::Spread);
    cluster.holds_back_above = 0.9;
    cluster.work.fill(2.5 * USUAL_WORK);
    assert!(cluster.is_overloaded());
    assert_eq!(cluster.run(120), []);
    assert_eq!(cluster.balancer.findings(&cluster.map).slow, []);
}

#[test]
fn while_requests_are_in_time_each_pause_waits_for_the_last_and_for_a_rest() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.carries_out_splits = true;
    cluster.work[..3].fill(6.0 * USUAL_WORK);
    let mut pauses = cluster.pauses(100);
    assert!(cluster.map.controllers().count() >= 63);
    cluster.grow(1);
    for node in [3, 4, 5].map(NodeId) {
        cluster.map.set_standing(node, Standing::Draining).unwrap();
    }
    pauses.extend(cluster.pauses(200).into_iter().map(|round| 100 + round));
    assert_eq!(cluster.map.nodes().count(), 24);
    assert!(pauses.len() > 10 && pauses.is_sorted_by(|a, b| a + 3 <= *b), "{pauses:?}");
}

#[test]
fn no_pause_begins_until_admission_has_been_open_for_two_rounds() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.work[..2].fill(9.0 * USUAL_WORK);
    cluster.carries_out_splits = true;
    while cluster.pauses(1).is_empty() {}
    cluster.holds_back_above = 0.0;
    assert!(cluster.pauses(4).is_empty());
    cluster.holds_back_above = f64::INFINITY;
    assert_eq!(cluster.pauses(2), [1]);
}

#[test]
fn a_controller_that_overloads_a_new_cluster_is_in_parts_on_other_nodes_within_twenty_rounds() {
    let mut cluster = Cluster::new(36, 72, Layout::Spread);
    cluster.work.fill(0.0);
    cluster.run(10);
    (cluster.holds_back_above, cluster.carries_out_splits) = (0.8, true);
    cluster.work.fill(1.2 * USUAL_WORK);
    cluster.work[5] *= 7.0;
    cluster.thread_share = 2.0;
    cluster.run(20);
    assert!(cluster.map.controllers().count() >= 74);
    assert!(!cluster.is_overloaded(), "{}", cluster.busiest());
}

#[test]
fn a_node_that_leads_all_parts_of_a_controller_shares_them_out_though_no_copy_ends() {
    let (mut cluster, large) = (Cluster::new(36, 36, Layout::Spread), ControllerId(0));
    cluster.work.fill(0.0);
    cluster.run(10);
    cluster.work.fill(1.5 * USUAL_WORK);
    cluster.work[0] *= 6.0;
    (cluster.carries_out_splits, cluster.copies_never_end) = (true, true);
    cluster.thread_share = 2.0;
    cluster.holds_back_above = 0.9;
    assert!(cluster.is_overloaded());
    cluster.run(20);
    let leader = cluster.map.replicas(large).nodes().map(|node| {
        let leads = |&it: &ControllerId| cluster.map.replicas(it).preferred_leader == node;
        cluster.map.controllers().filter(leads).count()
    });
    assert!(!cluster.is_overloaded(), "they lead {:?}", Vec::from_iter(leader));
}

#[test]
fn in_an_overload_a_split_does_not_wait_for_another_to_end() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.holds_back_above = 0.0;
    cluster.run(10);
    cluster.map.take(cluster.map.split_step(ControllerId(0), None)).unwrap();
    cluster.work[5] *= 12.0;
    assert!(cluster.run(8).contains(&Action::Split(ControllerId(5))));
}

#[test]
fn a_large_controller_is_split_for_its_leaders_sake_though_the_map_prefers_another() {
    for has_stand_in in [false, true] {
        let (mut cluster, large) = (Cluster::new(24, 24, Layout::Spread), ControllerId(5));
        cluster.work[5] *= 3.5;
        let replicas = *cluster.map.replicas(large);
        cluster.stand_in =
            replicas.other_than(replicas.preferred_leader).next().filter(|_| has_stand_in);
        assert_eq!(cluster.run(20).contains(&Action::Split(large)), has_stand_in);
    }
}

#[test]
fn no_copy_of_a_controller_begins_while_its_load_is_still_rising() {
    let mut cluster = Cluster::new(6, 12, Layout::Spread);
    cluster.grow(1);
    cluster.work.fill(USUAL_WORK / 100.0);
    while cluster.controllers_moving() == 0 {
        cluster.round();
    }
    cluster.work.fill(USUAL_WORK);
    let orders = |actions: Vec<Action>| {
        actions.iter().filter(|it| matches!(it, Action::Place(Step::Order { .. }))).count()
    };
    assert_eq!(orders(cluster.run(4)), 0);
    assert!(orders(cluster.run(20)) > 0);
}

#[test]
fn new_machines_are_filled_under_a_load_that_pulses() {
    let mut cluster = Cluster::new(6, 12, Layout::Spread);
    let pulse = |cluster: &mut Cluster| {
        for round in 0..120 {
            cluster.work.fill(USUAL_WORK * if round % 4 == 0 { 1.0 } else { 0.4 });
            cluster.round();
        }
    };
    pulse(&mut cluster);
    let added = cluster.grow(1);
    pulse(&mut cluster);
    assert!(added.iter().all(|&node| cluster.controllers_on(node) > 0));
}

#[test]
fn a_full_controller_is_not_split_if_no_node_has_a_core_to_spare() {
    let splits = |speed| {
        let mut cluster = Cluster::new(6, 4, Layout::Spread);
        cluster.speeds = cluster.map.nodes().map(|node| (node, speed)).collect();
        cluster.thread_share = 12.0;
        cluster.run(30).iter().any(|it| matches!(it, Action::Split(_)))
    };
    assert_eq!([1.0, 0.1].map(splits), [true, false]);
}

#[test]
fn a_machine_that_steps_aside_is_given_nothing_until_it_has_served_for_a_while() {
    let mut cluster = Cluster::new(6, 12, Layout::Spread);
    let added = cluster.grow(1);
    cluster.aside = Some(added[0]);
    cluster.run(60);
    assert_eq!([0, 1].map(|it| cluster.controllers_on(added[it])), [0, 4]);
    cluster.aside = None;
    cluster.run(20);
    assert_eq!(cluster.controllers_on(added[0]), 0);
    cluster.run(60);
    assert_eq!(cluster.controllers_on(added[0]), 4);
}

#[test]
fn it_comes_to_rest_on_machines_whose_speeds_keep_changing_and_still_fills_a_new_one() {
    let mut cluster = Cluster::new(36, 72, Layout::Spread);
    cluster.work.fill(1.3 * USUAL_WORK);
    let mut minutes = |count| {
        let spell = |_| {
            let speed = |node| (node, cluster.random.random_range(0.55..1.0));
            cluster.speeds = cluster.map.nodes().map(speed).collect();
            moves(cluster.run(20))
        };
        (0..3 * count).map(spell).sum::<usize>()
    };
    let (at_first, later) = (minutes(10), minutes(10));
    assert!(later <= 10, "{later} moves in ten minutes, after {at_first}");
    let added = cluster.grow(1);
    cluster.run(60);
    assert!(added.iter().all(|&node| cluster.controllers_on(node) >= 4));
}

#[test]
fn a_stumble_each_minute_does_not_end_its_rest() {
    let mut cluster = Cluster::new(36, 72, Layout::Spread);
    let mut minutes = |count: u16| {
        let spell = |number: u16| {
            let speed = |node| (node, cluster.random.random_range(0.55..1.0));
            cluster.speeds = cluster.map.nodes().map(speed).collect();
            if number.is_multiple_of(3) {
                cluster.unready = Some(NodeId(number % 36));
                cluster.work[..12].fill(0.0);
            }
            let stumbling = moves(cluster.run(3));
            cluster.unready = None;
            cluster.work.fill(1.3 * USUAL_WORK);
            stumbling + moves(cluster.run(17))
        };
        (0..3 * count).map(spell).sum::<usize>()
    };
    let (at_first, later) = (minutes(10), minutes(10));
    assert!(later <= 10, "{later} moves in ten minutes, after {at_first}");
}

#[test]
fn new_machines_are_filled_and_drained_again_with_few_links() {
    for (layout, spanned) in [(Layout::Spread, 3), (Layout::Homed, 1)] {
        let mut cluster = Cluster::new(12, 60, layout);
        cluster.run(30);
        let (before, added) = (cluster.busiest(), cluster.grow(4));
        cluster.run(90);
        assert!(cluster.busiest() < before / 1.8, "{} after {before}", cluster.busiest());
        let peers = |node| {
            let groups = cluster.map.groups_on(node);
            BTreeSet::from_iter(groups.flat_map(|it| cluster.map.replicas(it).other_than(node)))
                .len()
        };
        assert!(cluster.map.nodes().map(peers).sum::<usize>() <= 24 * 7);
        added.iter().for_each(|&it| cluster.map.set_standing(it, Standing::Draining).unwrap());
        for _ in 0..180 {
            cluster.round();
            assert!(cluster.controllers_moving() <= 12 / 2);
        }
        assert_eq!(
            (cluster.map.nodes().count(), cluster.regions_spanned()),
            (12, [spanned].into())
        );
    }
}

#[test]
fn a_drain_makes_fewer_moves_at_once_while_requests_are_held_back_and_still_ends() {
    let most_at_once = |holds_back_above| {
        let mut cluster = Cluster::new(15, 30, Layout::Spread);
        cluster.holds_back_above = holds_back_above;
        cluster.run(10);
        (0..3).for_each(|it| cluster.map.set_standing(NodeId(it), Standing::Draining).unwrap());
        let moving = |_| {
            cluster.round();
            cluster.controllers_moving()
        };
        let most = (0..100).map(moving).max();
        assert_eq!(cluster.map.nodes().count(), 12);
        most
    };
    assert_eq!([f64::INFINITY, 0.0].map(most_at_once), [Some(6), Some(2)]);
}

#[test]
fn new_machines_are_filled_with_one_move_for_each_six_nodes_while_requests_are_held_back() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.holds_back_above = 0.0;
    cluster.run(10);
    let added = cluster.grow(4);
    for _ in 0..90 {
        cluster.round();
        assert!(cluster.controllers_moving() <= 6);
    }
    assert!(added.iter().all(|&node| cluster.controllers_on(node) >= 3));
}

/// Open: see journal/bugs/bounds-that-the-release-met.md.
#[test]
#[should_panic(expected = "are moving")]
fn one_move_is_made_for_each_six_nodes_though_no_request_is_held_back() {
    let mut cluster = Cluster::new(12, 60, Layout::Spread);
    cluster.run(30);
    let added = cluster.grow(4);
    cluster.run(90);
    added.iter().for_each(|&it| cluster.map.set_standing(it, Standing::Draining).unwrap());
    for _ in 0..180 {
        cluster.round();
        assert!(cluster.controllers_moving() <= 2, "{} are moving", cluster.controllers_moving());
    }
}

#[test]
fn an_idle_cluster_spreads_its_replicas_by_number() {
    let mut cluster = Cluster::new(3, 12, Layout::Spread);
    cluster.work.fill(0.0);
    let added = cluster.grow(1);
    cluster.run(90);
    assert!(added.iter().all(|&node| cluster.controllers_on(node) == 6));
}

#[test]
fn a_dead_machine_is_replaced_in_its_region_even_while_paused() {
    let (mut cluster, dead) = (Cluster::new(12, 60, Layout::Spread), NodeId(7));
    cluster.is_paused = true;
    cluster.run(10);
    cluster.dead.insert(dead);
    assert_eq!(cluster.run(55), []);
    cluster.run(30);
    assert_eq!((cluster.controllers_on(dead), cluster.regions_spanned()), (0, [3].into()));
}

#[test]
fn the_only_machine_of_a_region_is_replaced_elsewhere_until_it_returns() {
    let (mut cluster, dead) = (Cluster::new(4, 6, Layout::Spread), NodeId(2));
    cluster.dead.insert(dead);
    cluster.run(120);
    assert_eq!((cluster.controllers_on(dead), cluster.regions_spanned()), (0, [2].into()));
    cluster.dead.clear();
    cluster.run(30);
    assert_eq!(cluster.regions_spanned(), [3].into());
}

#[test]
fn a_lost_region_starts_no_stampede_even_if_it_returns_by_degrees() {
    let mut cluster = Cluster::new(24, 48, Layout::Spread);
    cluster.run(10);
    cluster.dead = cluster.map.nodes_in(cluster.map.region(NodeId(0))).collect();
    assert_eq!(cluster.run(1_000), []);
    assert_eq!(cluster.balancer.findings(&cluster.map).lost_regions.len(), 1);
    while cluster.dead.pop_first().is_some() {
        assert_eq!(cluster.run(10), []);
    }
}

#[test]
fn moves_within_a_region_that_is_lost_wait_for_it_unless_a_drain_is_forced() {
    for (is_drained, is_forced) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, leaver) = (Cluster::new(12, 24, Layout::Spread), NodeId(11));
        cluster.copies_never_end = true;
        if is_drained {
            cluster.map.set_standing(leaver, Standing::Draining).unwrap();
            cluster.balancer.keep_layout_for(Some(leaver).filter(|_| !is_forced));
        } else {
            cluster.grow(1);
        }
        cluster.run(20);
        let (region, before) = (cluster.map.region(leaver), cluster.map.clone());
        let is_bound_there = |it: &ControllerId| {
            let replicas = before.replicas(*it);
            replicas.wanted.without(&replicas.serving).nodes().any(|it| before.region(it) == region)
        };
        let bound = Vec::from_iter(before.controllers().filter(is_bound_there));
        assert!(!bound.is_empty());
        cluster.dead = before.nodes_in(region).collect();
        cluster.run(100);
        let stands = |&it: &ControllerId| cluster.map.replicas(it) == before.replicas(it);
        assert_eq!(bound.iter().all(stands), !is_forced);
    }
}

#[test]
fn a_move_to_a_machine_that_dies_is_taken_back() {
    let mut cluster = Cluster::new(6, 12, Layout::Spread);
    let added = cluster.grow(1);
    while cluster.round().is_empty() {}
    cluster.dead.extend(&added);
    cluster.run(30);
    assert!(added.iter().all(|&node| cluster.controllers_on(node) == 0));
}

#[test]
fn the_orders_of_groups_that_are_stopped_keep_no_other_group_waiting() {
    let mut cluster = Cluster::new(9, 12, Layout::Spread);
    (cluster.is_paused, cluster.copies_never_end) = (true, true);
    let [drained, heir] = [0, 3].map(NodeId);
    cluster.dead = [6, 7, 8].map(NodeId).into();
    let is_stopped = |&it: &GroupId| cluster.map.replicas(it).nodes().all(|it| it.0 >= 6);
    let stopped = Vec::from_iter(cluster.map.groups().filter(is_stopped));
    assert!(stopped.len() >= 2);
    for &group in &stopped {
        let (nodes, reason) = (vec![heir, NodeId(7), NodeId(8)], Reason::Load);
        cluster.map.take(Step::Order { group, after: 1, nodes, leader: heir, reason }).unwrap();
    }
    cluster.map.set_standing(drained, Standing::Draining).unwrap();
    cluster.run(10);
    let is_draining = |it| cluster.map.replicas(it).reason == Some(Reason::Drain);
    assert!(cluster.map.controllers().any(is_draining));
}

/// They are all of a region, so they are never given up.
#[test]
fn the_directory_replaces_its_dead_without_waiting_for_machines_that_never_started() {
    let (mut cluster, dead) = (Cluster::new(4, 1, Layout::Spread), NodeId(0));
    let joined = ["south-1", "south-2"].map(|name| cluster.map.add_node(name, "south").unwrap());
    cluster.dead.extend(joined.into_iter().chain([dead]));
    cluster.run(90);
    assert!(!cluster.map.replicas(GroupId::Directory).hosts(dead));
}

#[test]
fn only_a_large_controller_of_a_busy_cluster_is_split() {
    let splits = |usual: f64| {
        let mut cluster = Cluster::new(24, 60, Layout::Spread);
        cluster.work.fill(usual);
        cluster.work[5] *= 6.0;
        Vec::from_iter(cluster.run(30).into_iter().filter(|it| matches!(it, Action::Split(_))))
    };
    assert_eq!(splits(USUAL_WORK), [Action::Split(ControllerId(5))]);
    assert_eq!(splits(USUAL_WORK / 5.0), []);
}

/// Each try bars half of its keys for seconds, and uses up a controller's id for good.
#[test]
fn a_split_that_comes_to_nothing_is_ordered_ever_less_often() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.work[5] *= 6.0;
    let orders = cluster.run(1_000).into_iter().filter(|it| matches!(it, Action::Split(_))).count();
    assert!((4..=6).contains(&orders), "{orders}");
}

#[test]
fn a_large_controller_is_split_before_it_is_moved_and_few_move_at_once() {
    let (mut cluster, large) = (Cluster::new(24, 60, Layout::Spread), ControllerId(5));
    cluster.run(10);
    // With much more, no node would be better off with it, and it would stay for that reason.
    cluster.work[5] *= 5.0;
    cluster.grow(4);
    let before = *cluster.map.replicas(large);
    let is_split = (0..20).any(|_| {
        let actions = cluster.round();
        assert!(cluster.controllers_moving() <= 36 / 2);
        assert_eq!(cluster.map.replicas(large).wanted, before.wanted);
        actions.contains(&Action::Split(large))
    });
    assert!(is_split);
}

#[test]
fn a_controller_that_fills_up_while_it_moves_is_called_back_and_split() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.copies_never_end = true;
    cluster.grow(1);
    cluster.run(20);
    let moving = cluster.map.controllers().find(|&it| cluster.map.replicas(it).is_moving());
    let large = moving.unwrap();
    cluster.work[usize::from(large.0)] *= 9.0;
    assert!(cluster.run(20).contains(&Action::Split(large)));
}

#[test]
fn a_full_controller_is_split_while_a_machine_is_away_unless_that_is_one_of_its_own() {
    let large = ControllerId(5);
    for is_own in [false, true] {
        let mut cluster = Cluster::new(24, 60, Layout::Spread);
        cluster.run(10);
        let away = cluster.map.nodes().find(|&it| cluster.map.replicas(large).hosts(it) == is_own);
        cluster.dead.extend(away);
        cluster.work[5] *= 9.0;
        assert_eq!(cluster.run(20).contains(&Action::Split(large)), !is_own);
    }
}

/// A split bars half of the keys until nothing is pending there, which is longest while nodes catch up.
#[test]
fn nothing_is_split_until_a_region_that_returns_has_had_time_to_catch_up() {
    let mut cluster = Cluster::new(24, 60, Layout::Spread);
    cluster.run(10);
    cluster.dead = cluster.map.nodes_in(cluster.map.region(NodeId(0))).collect();
    cluster.work[5] *= 9.0;
    assert_eq!(cluster.run(40), []);
    cluster.dead.clear();
    assert_eq!(cluster.run(25), []);
    assert!(cluster.run(15).contains(&Action::Split(ControllerId(5))));
}

#[test]
fn draining_is_refused_where_a_controller_would_be_less_safe() {
    let objection = |nodes, node, down: &[u16]| {
        let map = Placement::even(nodes, 3, 6, Layout::Spread).unwrap();
        objection_to_draining(&map, NodeId(node), |it| !down.contains(&it.0), |_, _| false)
    };
    assert!(matches!(objection(3, 0, &[]), Some(Objection::NoRoom(_))));
    assert!(matches!(objection(4, 1, &[]), Some(Objection::WorseLayout(_))));
    assert!(matches!(objection(6, 0, &[3]), Some(Objection::WorseLayout(_))));
    assert!(matches!(objection(6, 0, &[0, 1]), Some(Objection::NoMajority(_))));
    assert_eq!([objection(4, 0, &[]), objection(6, 0, &[0])], [None, None]);
}

#[test]
fn the_directory_grows_to_five_with_the_cluster_and_shrinks_when_five_would_depend_on_a_region() {
    let mut cluster = Cluster::new(3, 3, Layout::Spread);
    let by_region = |cluster: &mut Cluster| {
        cluster.run(120);
        let (map, directory) = (&cluster.map, cluster.map.replicas(GroupId::Directory));
        let count = |region| map.nodes_in(region).filter(|&node| directory.hosts(node)).count();
        Vec::from_iter(map.regions().map(count))
    };
    cluster.is_paused = true;
    for name in ["east-2", "east-3"] {
        cluster.map.add_node(name, "east").unwrap();
    }
    assert_eq!(by_region(&mut cluster), [1, 1, 1]);
    let west = cluster.map.add_node("west-2", "west").unwrap();
    assert_eq!(by_region(&mut cluster), [2, 2, 1]);
    cluster.dead.insert(west);
    assert_eq!(by_region(&mut cluster), [1, 1, 1]);
    cluster.dead.clear();
    assert_eq!(by_region(&mut cluster), [2, 2, 1]);
    cluster.map.set_standing(NodeId(1), Standing::Draining).unwrap();
    assert_eq!(by_region(&mut cluster), [1, 1, 1]);
    assert_eq!(cluster.map.standing(NodeId(1)), Standing::Retired);
}

#[test]
fn a_new_node_that_is_not_busy_gets_replicas_although_it_takes_all_the_requests() {
    let mut cluster = Cluster::new(6, 3, Layout::Spread);
    cluster.work.fill(1e3);
    let added = cluster.grow(1);
    cluster.requests_per_second.insert(added[0], 331);
    cluster.run(200);
    assert!(added.iter().all(|&node| cluster.map.groups_on(node).count() > 0));
    assert_eq!(moves(cluster.run(200)), 0);
}

#[test]
fn a_full_disk_is_no_heir_to_a_drain() {
    let map = Placement::even(6, 3, 6, Layout::Spread).unwrap();
    let objection = objection_to_draining(&map, NodeId(2), |_| true, |it, _| it == NodeId(5));
    assert!(matches!(objection, Some(Objection::WorseLayout(_))));
}

#[test]
fn a_drain_without_force_waits_for_its_region_whenever_its_heir_fails() {
    let [drained, heir] = [2, 5].map(NodeId);
    for (rounds_before, is_dead) in (0..8).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(6, 6, Layout::Spread);
        cluster.is_paused = true;
        cluster.run(10);
        cluster.map.set_standing(drained, Standing::Draining).unwrap();
        cluster.balancer.keep_layout_for([drained]);
        cluster.run(rounds_before);
        cluster.full = Some(heir).filter(|_| !is_dead);
        cluster.dead.extend(is_dead.then_some(heir));
        for _ in 0..50 {
            cluster.round();
            for group in cluster.map.groups() {
                let regions = cluster.map.replicas(group).wanted.nodes();
                let regions = BTreeSet::from_iter(regions.map(|it| cluster.map.region(it)));
                assert_eq!(regions.len(), 3, "{group} loses a region");
            }
        }
        (cluster.full, cluster.dead) = Default::default();
        cluster.run(50);
        assert_eq!(cluster.map.standing(drained), Standing::Retired);
    }
}

#[test]
fn a_copy_that_never_ends_is_given_up_when_its_target_is_drained() {
    let (mut cluster, group) = endless_drain();
    let target = newcomer(&cluster, group);
    cluster.map.set_standing(target, Standing::Draining).unwrap();
    cluster.run(10);
    assert_ne!(newcomer(&cluster, group), target);
}

/// Open: see journal/orders-that-end.md.
#[test]
#[should_panic(expected = "it still waits")]
fn a_copy_that_never_ends_is_given_up_unasked() {
    let (mut cluster, group) = endless_drain();
    let epoch = cluster.map.replicas(group).epoch;
    cluster.run(3_600);
    assert!(cluster.map.replicas(group).epoch > epoch, "it still waits");
}

fn endless_drain() -> (Cluster, GroupId) {
    let (mut cluster, group) = (Cluster::new(12, 1, Layout::Spread), ControllerId(0).into());
    (cluster.is_paused, cluster.copies_never_end) = (true, true);
    cluster.map.set_standing(cluster.map.replicas(group).node(0), Standing::Draining).unwrap();
    cluster.run(10);
    (cluster, group)
}

fn newcomer(cluster: &Cluster, group: GroupId) -> NodeId {
    let replicas = cluster.map.replicas(group);
    replicas.wanted.without(&replicas.serving)[0].node
}

/// Open: see journal/orders-that-end.md.
#[test]
#[should_panic(expected = "no heir follows the 7th")]
fn a_repair_goes_on_though_each_heir_dies_as_soon_as_it_is_a_member() {
    let (mut cluster, group) = (Cluster::new(36, 1, Layout::Spread), ControllerId(0).into());
    (cluster.is_paused, cluster.copies_never_end) = (true, true);
    let mut victim = cluster.map.replicas(group).node(0);
    for heirs in 0..9 {
        cluster.dead.insert(victim);
        for _ in 0..70 {
            // The group never has three disks, so its move is never confirmed.
            cluster.under_way.clear();
            cluster.round();
        }
        let replicas = *cluster.map.replicas(group);
        assert!(replicas.wanted.on(victim).is_none(), "no heir follows the {heirs}th");
        victim = newcomer(&cluster, group);
        cluster.map.take(Step::Serve { group, epoch: replicas.epoch }).unwrap();
    }
}

#[test]
fn a_replica_needs_no_room_for_what_a_copy_that_was_set_aside_has() {
    let (mut cluster, dead) = (Cluster::new(3, 2, Layout::Spread), NodeId(0));
    let small = cluster.map.add_node("east-2", "east").unwrap();
    cluster.small_disks.insert(small, 0);
    cluster.set_aside = vec![(ControllerId(1), 1), (ControllerId(99), 1)];
    cluster.dead.insert(dead);
    cluster.run(100);
    assert_eq!(
        [0, 1].map(|it| cluster.map.replicas(ControllerId(it)).serves(small)),
        [false, true]
    );
}

#[test]
fn no_replica_is_sent_to_a_disk_that_it_would_fill() {
    let (mut cluster, dead) = (Cluster::new(3, 6, Layout::Spread), NodeId(0));
    let small = cluster.map.add_node("east-2", "east").unwrap();
    cluster.small_disks.insert(small, 1);
    cluster.run(100);
    assert_eq!(cluster.controllers_on(small), 1, "for the sake of load");
    cluster.small_disks.insert(small, 4);
    cluster.dead.insert(dead);
    cluster.run(100);
    assert_eq!(cluster.controllers_on(small), 4, "in a repair");
    cluster.small_disks.clear();
    cluster.run(20);
    assert_eq!(cluster.controllers_on(dead), 0);
}

#[test]
fn a_drain_that_waits_for_its_region_holds_up_no_other() {
    let [waiting, heir, other] = [2, 5, 0].map(NodeId);
    for nodes in [6, 7] {
        let mut cluster = Cluster::new(nodes, 6, Layout::Spread);
        cluster.full = Some(heir);
        cluster.balancer.keep_layout_for([waiting]);
        for node in [waiting, other] {
            cluster.map.set_standing(node, Standing::Draining).unwrap();
            cluster.run(60);
        }
        assert_eq!(cluster.map.standing(other), Standing::Retired);
        let directory = *cluster.map.replicas(GroupId::Directory);
        assert!(directory.serves(waiting));
        cluster.run(30);
        assert_eq!(*cluster.map.replicas(GroupId::Directory), directory);
    }
}

/// Open: see journal/bugs/replica-sent-to-a-disk-too-small.md.
#[test]
#[should_panic(expected = "both parts are sent there")]
fn parts_of_a_controller_that_have_grown_apart_are_not_sent_to_a_disk_that_holds_one() {
    let (mut cluster, parent) = (Cluster::new(3, 1, Layout::Spread), ControllerId(0));
    let (child, at) = (ControllerId(1), Key(1 << 20));
    cluster.map.take(cluster.map.split_step(parent, None)).unwrap();
    cluster.map.take(Step::ConfirmSplit(Split { parent, child, at })).unwrap();
    cluster.work.push(USUAL_WORK);
    let small = cluster.map.add_node("east-2", "east").unwrap();
    cluster.small_disks.insert(small, 1);
    cluster.dead.insert(NodeId(0));
    cluster.run(200);
    assert!(cluster.controllers_on(small) < 2, "both parts are sent there");
}
