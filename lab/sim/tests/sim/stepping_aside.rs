//! Nine machines under an open load, some of which are slow, lost or returning.
//!
//! The clients obey each node's share, and wait for admission by the rules that the API uses.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::{ControllerId, Impairment, Layout, Moment, NodeId, Service, ServiceState};
use hopwire_node::{CallerRecord, Request, Tolerance};
use hopwire_protocol::Ticket;
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Cluster, Plan};
use rand::seq::IndexedRandom;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

const NODES: u16 = 9;
const CONTROLLERS: u16 = 6;
const USUAL_RATE: u32 = 500;
const DEADLINE: Duration = Duration::from_secs(2);
const STEP: Duration = Duration::from_millis(2);

/// Firm n sends in proportion to 1/n.
type Firm = u8;
const FIRMS: [Firm; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

struct Day {
    world: World,
    random: ChaCha8Rng,
    doors: BTreeMap<(NodeId, Firm), Door>,
    /// With the door that each came through, and when it was due.
    open: BTreeMap<Ticket, ((NodeId, Firm), Duration)>,
    sent: u64,
    /// The nodes that clients have found silent.
    avoided: Vec<NodeId>,
}

#[derive(Default)]
struct Door {
    record: CallerRecord,
    open: usize,
    /// When each was due.
    waiting: VecDeque<Duration>,
}

/// What happened over some seconds.
#[derive(Debug, Default)]
struct Spell {
    settled: u32,
    /// Refused, failed or past the deadline.
    late: u32,
    /// Of each node that was ever not in full service: when first, and its least service.
    aside: BTreeMap<NodeId, (Duration, Service)>,
}

impl Day {
    fn new() -> Self {
        let cluster = Cluster { nodes: NODES, ..Cluster::packed(CONTROLLERS, Layout::Spread) };
        let plan = Plan {
            cluster,
            threads: 2,
            turn_cost: Duration::from_micros(100),
            output_cost: Duration::from_micros(knob("INPUT", 200).into()),
            tolerance: Tolerance { trickle: 1.0, ..Tolerance::default() },
            has_small_directory: false,
            ..Plan::ordinary(1, CONTROLLERS)
        };
        let mut day = Self {
            world: stage_planned(plan),
            random: ChaCha8Rng::seed_from_u64(0),
            doors: BTreeMap::new(),
            open: BTreeMap::new(),
            sent: 0,
            avoided: Vec::new(),
        };
        let calm = day.offer(USUAL_RATE, 1);
        assert!(calm.late == 0 && calm.aside.is_empty(), "{calm:?}");
        day
    }

    fn offer(&mut self, rate: u32, seconds: u32) -> Spell {
        let (mut spell, began) = (Spell::default(), self.world.now());
        let steps_per_second = (1.0 / STEP.as_secs_f32()).round() as u32;
        for _ in 0..seconds * steps_per_second {
            for _ in 0..rate / steps_per_second {
                let firm = FIRMS.choose_weighted(&mut self.random, |&it| 1.0 / f32::from(it));
                self.arrive(*firm.unwrap(), self.world.now());
            }
            for door in Vec::from_iter(self.doors.keys().copied()) {
                self.admit(door, &mut spell);
            }
            for node in (0..NODES).map(NodeId) {
                if let Some(now) = self.world.service(node).filter(|it| !it.is_full()) {
                    let since = self.world.now() - began;
                    let (_, least) = spell.aside.entry(node).or_insert((since, now));
                    let rank = |it: &Service| (it.state == ServiceState::Serving, it.share);
                    *least = std::cmp::min_by_key(*least, now, rank);
                }
            }
            if knob("SAY", 0) > 0 && self.world.now().as_millis() % 250 < 2 { // DEBUG
                let st = Vec::from_iter((0..NODES).map(|n| self.world.status(NodeId(n)).unwrap())); // DEBUG
                let c = |k| Vec::from_iter(st.iter().map(|s| s.counters.get(&k).copied().unwrap_or(0))); use hopwire_protocol::Counter as C; // DEBUG
                println!("{:.2} a second thr {:?} w {:?} lagged {:?} started {} relaunched {} commit {} leads {:?} jobs {:?}", self.world.now().as_secs_f32(), self.world.threshold(NodeId(1)).map(|it| (it.priority, it.is_for_all)), self.world.service(NodeId(3)).map(|it| (it.state, it.share)).unwrap(), c(C::Lagged), c(C::ProgramStarted).iter().sum::<u64>(), c(C::RunRelaunched).iter().sum::<u64>(), c(C::Committed).iter().sum::<u64>(), Vec::from_iter(st[3].replicas.iter().map(|r| r.leader.map_or(99, |it| it.0))), Vec::from_iter((0..NODES).map(|n| self.world.footprint(NodeId(n)).unwrap()["backlogged programs"]))); // DEBUG
            } // DEBUG
            for notice in self.world.run_for(STEP) {
                let Notice::Answered(ticket, answer) = notice else { continue };
                let Some((door, due)) = self.open.remove(&ticket) else { continue };
                let door = self.doors.get_mut(&door).unwrap();
                door.open -= 1;
                if is_committed(&answer) {
                    spell.settled += 1;
                    spell.late += u32::from(self.world.now() > due + DEADLINE);
                } else {
                    door.waiting.push_front(due);
                }
            }
        }
        println!("{rate} a second for {seconds} s: {spell:?}");
        spell
    }

    fn arrive(&mut self, firm: Firm, due: Duration) {
        let up = Vec::from_iter((0..NODES).map(NodeId).filter(|it| !self.avoided.contains(it)));
        let share = |&it: &NodeId| self.world.service(it).map_or(0, |it| u32::from(it.share) + 1);
        let node = *up.choose_weighted(&mut self.random, share).unwrap();
        self.doors.entry((node, firm)).or_default().waiting.push_back(due);
    }

    fn admit(&mut self, (node, firm): (NodeId, Firm), spell: &mut Spell) {
        let (now, threshold) = (self.world.now(), self.world.threshold(node));
        let Door { record, open, waiting } = self.doors.get_mut(&(node, firm)).unwrap();
        let mut sent_elsewhere = Vec::new();
        while let Some(due) = waiting.pop_front() {
            let priority = record.priority(*open, &mut self.random);
            let (waited, moment) = (now - due, Moment(0) + now);
            if waited < CallerRecord::PATIENCE && priority.passes(threshold.map(|it| it.priority)) {
                record.note_admission();
                (*open, self.sent) = (*open + 1, self.sent + 1);
                let mut request = send(&format!("cell:{}", self.sent), probe::OPEN, &[], "open");
                let Request::Send { priority: given, .. } = &mut request else { unreachable!() };
                *given = priority;
                self.open.insert(self.world.request(node, request).unwrap(), ((node, firm), due));
            } else if waited >= CallerRecord::PATIENCE || record.is_closed(moment) {
                record.note_refusal(waited, moment);
                spell.late += 1;
            } else if threshold.is_some_and(|it| it.is_aside) {
                sent_elsewhere.push(due);
            } else {
                waiting.push_front(due);
                break;
            }
        }
        sent_elsewhere.into_iter().for_each(|due| self.arrive(firm, due));
    }

    fn leader(&self, controller: u16) -> NodeId {
        let member = self.world.members(ControllerId(controller))[0];
        self.world.replica(member, ControllerId(controller)).unwrap().leader.unwrap()
    }

    fn assert_all_are_back(&mut self, within_seconds: u32) {
        self.offer(USUAL_RATE, within_seconds);
        let calm = self.offer(USUAL_RATE, 1);
        assert!(calm.late == 0 && calm.aside.is_empty(), "{calm:?}");
        for controller in 0..CONTROLLERS {
            let map = self.world.placement();
            assert_eq!(
                self.leader(controller),
                map.replicas(ControllerId(controller)).preferred_leader
            );
        }
    }
}

impl Spell {
    /// The least service of the only node that stepped aside, which it did within a second.
    fn only_aside(&self, node: NodeId) -> Service {
        assert_eq!(Vec::from_iter(self.aside.keys()), [&node]);
        let (since, service) = self.aside[&node];
        assert!(since < ms(1_000), "it took {since:?}");
        service
    }
}

#[test]
fn a_weak_machine_carries_what_it_can_and_nobody_is_late() {
    let mut day = Day::new();
    let weak = day.leader(0);
    day.world.slow_machine(weak, knob("WEAK", 4), ms(6_000));
    let onset = day.offer(USUAL_RATE, 2);
    assert_eq!((onset.only_aside(weak).cause, onset.late), (Some(Impairment::Cores), 0));
    let lasting = day.offer(USUAL_RATE, 4);
    assert!(lasting.late == 0 && lasting.only_aside(weak).share > 0, "{lasting:?}");
    day.assert_all_are_back(9);
}
fn knob(n: &str, d: u32) -> u32 {
    std::env::var(n).map_or(d, |it| it.parse().unwrap())
}

#[test]
fn a_machine_that_cannot_even_follow_loses_its_leads_and_holds_nobody_back() {
    let mut day = Day::new();
    let weak = day.leader(0);
    day.world.slow_machine(weak, knob("VERY", 20), FOR_GOOD);
    let onset = day.offer(USUAL_RATE, 4);
    assert_ne!(onset.only_aside(weak).state, ServiceState::Serving);
    assert_eq!(day.offer(USUAL_RATE, 3).late, 0);
    assert!(day.world.others(&[weak]).into_iter().all(|it| day.world.threshold(it).is_none()));
}

#[test]
fn a_node_with_a_slow_disk_only_follows_until_its_disk_is_quick_again() {
    let mut day = Day::new();
    let slow = day.leader(0);
    day.world.slow_disk(slow, ms(120), ms(4_000));
    let spell = day.offer(USUAL_RATE, 4);
    let aside =
        Service { state: ServiceState::FollowerOnly, share: 0, cause: Some(Impairment::Disk) };
    assert_eq!((spell.only_aside(slow), spell.late), (aside, 0));
    assert_ne!(day.leader(0), slow);
    day.assert_all_are_back(17);
}

#[test]
fn nobody_steps_aside_when_all_machines_or_all_disks_are_slow() {
    let mut day = Day::new();
    (0..NODES).for_each(|it| day.world.slow_machine(NodeId(it), knob("ALL", 4), ms(3_000)));
    let spell = day.offer(USUAL_RATE, 3);
    assert!(spell.aside.is_empty() && spell.late > 0, "{spell:?}");
    (0..NODES).for_each(|it| day.world.slow_disk(NodeId(it), ms(120), ms(3_000)));
    assert!(day.offer(USUAL_RATE, 3).aside.is_empty());
}

#[test]
fn an_overload_beside_a_weak_machine_keeps_the_rate_and_leaves_no_harm() {
    let mut day = Day::new();
    day.world.slow_machine(day.leader(0), knob("WEAK", 4), FOR_GOOD);
    day.offer(USUAL_RATE, 2);
    for _ in 0..knob("SECS", 3) { day.offer(knob("OVER", 4) * USUAL_RATE, 1); }
    let overload = day.offer(knob("OVER", 4) * USUAL_RATE, 3);
    assert!(overload.late > 0 && overload.settled > 3 * USUAL_RATE, "{overload:?}");
    day.offer(USUAL_RATE, 3);
    assert_eq!(day.offer(USUAL_RATE, 2).late, 0);
}

#[test]
fn a_region_that_returns_short_of_processor_time_makes_nobody_late() {
    let mut day = Day::new();
    let lost = region(&day.world, 0);
    day.avoided.clone_from(&lost);
    // What its clients had open would be sent again elsewhere.
    day.offer(USUAL_RATE, 1);
    lost.iter().for_each(|&node| day.world.pause(node, ms(5_000)));
    day.offer(USUAL_RATE, 3);
    assert_eq!(day.offer(USUAL_RATE, 2).late, 0);
    lost.iter().for_each(|&node| day.world.slow_machine(node, knob("WEAK", 4), ms(6_000)));
    let back = day.offer(USUAL_RATE, 2);
    assert_eq!((Vec::from_iter(back.aside.keys().copied()), back.late), (lost, 0));
    day.avoided.clear();
    assert_eq!(day.offer(USUAL_RATE, 4).late, 0);
    day.assert_all_are_back(12);
}
