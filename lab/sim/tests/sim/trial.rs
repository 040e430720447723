#![allow(unused)]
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
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

const NODES: u16 = 12;
const CONTROLLERS: u16 = 12;
const USUAL_RATE: u32 = 500;
const DEADLINE: Duration = Duration::from_secs(2);
const STEP: Duration = Duration::from_millis(2);

/// Firm n sends in proportion to 1/n.
type Firm = u8;
static FIRMS: std::sync::LazyLock<Vec<Firm>> = std::sync::LazyLock::new(|| (1..200).collect());

struct Day {
    world: World,
    random: ChaCha8Rng,
    doors: BTreeMap<(NodeId, Firm), Door>,
    /// With the door that each came through, and when it was due.
    open: BTreeMap<Ticket, ((NodeId, Firm), Duration)>,
    sent: u64, log: String,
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
            output_cost: ms(1),
            tolerance: Tolerance { trickle: 1.0, ..Tolerance::default() },
            has_small_directory: false,
            ..Plan::ordinary(1, CONTROLLERS)
        };
        let mut day = Self {
            world: stage_planned(plan),
            random: ChaCha8Rng::seed_from_u64(0),
            doors: BTreeMap::new(),
            open: BTreeMap::new(),
            sent: 0, log: String::new(),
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
        let c = self.world.coverage(); let _ = write!(self.log, "{}({},w{},r{}) ", spell.settled, spell.late, c.times(hopwire_protocol::Counter::Withdrawn), c.times(hopwire_protocol::Counter::RunRelaunched));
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
                let mut request = send_as(hopwire_model::Caller { role: hopwire_model::Role::Operator, name: format!("f{firm}").into() }, &format!("cell:{}", self.sent), probe::OPEN, &[], "open");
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

use std::fmt::Write;
#[test]
fn trial() {
    use rand::Rng;
    hopwire_node::reload_knobs();
    let mut day = Day::new();
    let rate = hopwire_node::knob("rate", 4000.0) as u32;
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let (mut settled, mut late) = (0, 0);
    for second in 0..hopwire_node::knob("seconds", 14.0) as u32 {
        if hopwire_node::knob("noise", 0.0) > 0.0 {
            day.world.slow_machine(NodeId(random.random_range(0..NODES)), 2, ms(random.random_range(300..2000)));
            day.world.pause(NodeId(random.random_range(0..NODES)), ms(random.random_range(50..300)));
        }
        if hopwire_node::knob("region", 0.0) > 0.0 && second == 3 {
            let lost = region(&day.world, 0);
            day.avoided.clone_from(&lost);
            lost.iter().for_each(|&node| day.world.pause(node, FOR_GOOD));
        }
        let spell = day.offer(rate, 1);
        if second > 2 { settled += spell.settled; late += spell.late; }
    }
    println!("{} = {settled} late {late}", day.log);
}
