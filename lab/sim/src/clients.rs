//! The checker's clients, put in front of the simulated nodes.
//!
//! A call reaches its node, and the answer its client, in no time at all. That is the hardest
//! case for real-time order: the next call can begin elsewhere the moment this one ends.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::{Call, Edition, Record, Reply, Workload};
use hopwire_model::{KeyRange, NodeId, Stretch};
use hopwire_node::Priority;
use hopwire_protocol::{Answer, Failure, Found, Ticket};
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms};
use crate::keys::Keys;
use crate::plan::{Plan, Stream};
use crate::world::World;
use crate::{feed, interface};

pub struct Clients {
    pub workload: Workload,
    pub keys: Keys,
    random: ChaCha8Rng,
    priorities: ChaCha8Rng,
    open: BTreeMap<Ticket, OpenCall>,
    timeouts_ms: &'static [u64],
    founders: u16,
}

struct OpenCall {
    ticket: hopwire_check::Ticket,
    call: Call,
    node: NodeId,
    made_at: Duration,
    /// For a page of the feed, from the controllers that have answered.
    stretches: Vec<Stretch>,
}

impl Clients {
    pub fn new(plan: &Plan) -> Self {
        Self {
            workload: Workload::new(plan.seed, plan.cells.clone()),
            keys: Keys::new(plan),
            random: plan.random(Stream::Clients),
            priorities: plan.random(Stream::Priorities),
            open: BTreeMap::new(),
            timeouts_ms: plan.timeouts_ms,
            founders: plan.cluster.controllers,
        }
    }

    pub fn become_patient(&mut self) {
        self.timeouts_ms = &[5_000];
    }

    pub fn open_calls(&self) -> usize {
        self.open.len()
    }

    pub fn record(&self) -> &Record {
        self.workload.record()
    }

    /// Makes the workload's next call to any node. Returns whether it had one.
    pub fn call(&mut self, world: &mut World) -> bool {
        let nodes = world.placement().node_ids().len();
        let node = NodeId(self.workload.choose_node(nodes, &mut self.random) as u16);
        self.call_at(node, world)
    }

    pub fn call_at(&mut self, node: NodeId, world: &mut World) -> bool {
        let next = self.workload.next_call(world.placement().name(node), microseconds(world));
        next.map(|(ticket, call)| {
            let made_at = world.now();
            self.put(OpenCall { ticket, call, node, made_at, stretches: Vec::new() }, world)
        })
        .is_some()
    }

    pub fn note_deployment(&mut self, edition: Edition, world: &World) {
        self.workload.note_deployment(edition, microseconds(world));
    }

    fn put(&mut self, open: OpenCall, world: &mut World) {
        let priority = Priority::behind(
            self.open.values().filter(|other| other.node == open.node).count(),
            &mut self.priorities,
        );
        let timeout = ms(self.random.pick(self.timeouts_ms));
        let Some((timeout, latest)) = self.keys.fit(&open.call, timeout, world) else {
            self.keys.use_again(&open.call, open.node, world);
            return self.workload.handle_reply(open.ticket, Reply::NotSent, microseconds(world));
        };
        let request = match &open.call {
            Call::Feed { after, at } => {
                let next = KeyRange::part(open.stretches.len() as u16, self.founders);
                feed::request(next, after.as_deref(), at, timeout)
            }
            call => interface::request_as(self.keys.caller.clone(), call, priority, timeout),
        };
        match world.request_by(latest, open.node, request) {
            Some(ticket) => drop(self.open.insert(ticket, open)),
            None => self.workload.handle_reply(open.ticket, Reply::NotSent, microseconds(world)),
        }
    }

    /// `None` if the node died first. Tickets that are not ours are ignored.
    pub fn handle_answer(&mut self, ticket: Ticket, answer: Option<Answer>, world: &mut World) {
        let Some(mut open) = self.open.remove(&ticket) else { return };
        let reply = match answer {
            Some(Answer::Found { at, found: Found::Stretch { stretch, .. } }) => {
                open.stretches.push(stretch);
                if open.stretches.len() < self.founders.into() {
                    return self.put(open, world);
                }
                feed::page(&open.stretches, at)
            }
            Some(Answer::Failed(Failure::Closed))
                if world.was_closed_by_reboots(open.node, open.made_at) =>
            {
                interface::reply(&open.call, &Answer::Failed(Failure::NoClock))
            }
            Some(answer) => {
                interface::reply(&open.call, &self.keys.recall(&open.call, answer, world))
            }
            None => Reply::Lost,
        };
        self.workload.handle_reply(open.ticket, reply, microseconds(world));
    }
}

fn microseconds(world: &World) -> u64 {
    world.now().as_micros() as u64
}
