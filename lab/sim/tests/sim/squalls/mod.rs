//! Short storms for what the seeds' clients never do: ask queries, and have refused letters tried again.
//!
//! Their faults favour wrong guesses of a date, and every answer is held to real-time order.

mod queries;
mod retries;

use std::collections::BTreeMap;
use std::ops::Range;

use hopwire_check::{probe, redeclare};
use hopwire_directory::Command;
use hopwire_model::{GroupId, HistoryId, Layout, NodeId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Ticket};
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained, await_service};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::leases::eager;
use crate::stage::*;

const CONTROLLERS_MAX: usize = 6;

/// `SQUALLS=100..200` gives others.
fn seeds() -> Range<u64> {
    let given = std::env::var("SQUALLS").unwrap_or("0..4".into());
    let (first, end) = given.split_once("..").expect("write it like 100..200");
    first.parse().unwrap()..end.parse().unwrap()
}

/// `T` says what a request was made for.
struct Squall<T> {
    world: World,
    random: ChaCha8Rng,
    versions: [Vec<u8>; 2],
    /// Each with the highest identifier or cut that had been revealed when it was made.
    open: BTreeMap<Ticket, (T, HistoryId)>,
    revealed: HistoryId,
    keys: u32,
}

impl<T> Squall<T> {
    /// With the probe, whose kind is declared anew.
    fn new(seed: u64, declare: fn(&mut Value)) -> Self {
        println!("squall {seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut plan = eager(Plan::ordinary(seed, 3));
        let layout = [Layout::Spread, Layout::Homed][seed as usize % 2];
        plan.cluster = [Cluster::apart, Cluster::packed][seed as usize / 2 % 2](3, layout);
        plan.limits.reads_between_turns = [1, 2, 1_000][random.random_range(0..3)];
        plan.limits.lease.sample = 2;
        plan.is_traced = std::env::var_os("SIM_TRACE").is_some();
        let versions = ["operators", "members"].map(|senders| {
            redeclare(probe::MODULE, |kind| {
                kind["messages"][0]["senders"] = senders.into();
                declare(kind);
            })
        });
        let mut world = World::new(plan);
        await_drained(&mut world);
        world.deploy(versions[0].clone());
        let (open, revealed, keys) = Default::default();
        Self { world, random, versions, open, revealed, keys }
    }

    fn key(&mut self) -> String {
        self.keys += 1;
        format!("k{}", self.keys)
    }

    fn any_node(&mut self) -> NodeId {
        self.world.placement().nodes().choose(&mut self.random).unwrap()
    }

    fn begin(&mut self, purpose: T, request: Request) {
        let node = self.any_node();
        self.begin_at(node, purpose, request);
    }

    fn begin_at(&mut self, node: NodeId, purpose: T, request: Request) {
        if let Some(ticket) = self.world.request(node, request) {
            self.open.insert(ticket, (purpose, self.revealed));
        }
    }

    /// Runs for a moment, perhaps after a fault. No send may be a resend, and no read may name its cut.
    fn blow(&mut self) -> Vec<(T, Answer)> {
        if self.random.random_ratio(1, 15) {
            self.strike();
        }
        let mut answers = Vec::new();
        for notice in self.world.run_for(ms(self.random.random_range(1..40))) {
            let Notice::Answered(ticket, answer) = notice else { continue };
            let Some((purpose, before)) = self.open.remove(&ticket) else { continue };
            let revealed = match &answer {
                Answer::Settled { receipt, .. } => receipt.history_id,
                Answer::Found { at, .. } => *at,
                _ => before,
            };
            assert!(revealed >= before, "it was made after {before} was revealed: {answer:?}");
            self.revealed = self.revealed.max(revealed);
            answers.push((purpose, answer));
        }
        answers
    }

    fn strike(&mut self) {
        let (node, span) = (self.any_node(), ms(self.random.random_range(20..1_200)));
        let Self { world, random, versions, .. } = self;
        let (map, witnesses) = (world.placement(), world.members(GroupId::Directory));
        let held = Cut { until: world.now() + span / 2, holds_messages: true };
        let mut order = |command| _ = world.request(node, Request::Command(command, FOUNDER));
        match random.random_range(0..12) {
            0 if map.controllers().len() < CONTROLLERS_MAX => {
                let parent = map.controllers().choose(random).unwrap();
                order(Command::Place(map.split_step(parent, None)));
            }
            1 => order(hopwire_sim::deployment_of(versions[random.random_range(0..2)].clone())),
            // A witness is silent for seconds after a start.
            2 | 3 if !witnesses.contains(&node) || random.random_ratio(1, 4) => {
                world.crash(node, [Death::Killed, Death::PowerCut][random.random_range(0..2)], span)
            }
            4 => world.pause(node, span),
            5 | 6 => world.freeze(node, span),
            7 => world.advance_clock(node, span / 2),
            8 => world.isolate(&[node], Cut { holds_messages: false, ..held }),
            _ => world.sever(&[node], &witnesses, held),
        }
    }

    fn end(mut self) -> World {
        let calm = self.world.heal();
        self.world.run_for(calm.saturating_sub(self.world.now()) + ms(10_000));
        await_service(&mut self.world, |_, _| {});
        self.world
    }
}
