//! The checker's clients, put in front of the simulated nodes.
//!
//! A call reaches its node, and the answer its client, in no time at all. That is the hardest
//! case for real-time order: the next call can begin elsewhere the moment this one ends.

use std::collections::BTreeMap;

use hopwire_check::{Call, Record, Reply, Workload};
use hopwire_controller::{Answer, Rank, Request, Ticket};
use hopwire_model::NodeId;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms};
use crate::interface;
use crate::plan::{Plan, Stream};
use crate::world::World;

pub struct Clients {
    pub workload: Workload,
    random: ChaCha8Rng,
    ranks: ChaCha8Rng,
    open: BTreeMap<Ticket, OpenCall>,
    timeouts_ms: &'static [u64],
}

struct OpenCall {
    ticket: hopwire_check::Ticket,
    call: Call,
    node: NodeId,
}

impl Clients {
    pub fn new(plan: &Plan) -> Self {
        Self {
            workload: Workload::new(plan.seed, plan.cells.clone()),
            random: plan.random(Stream::Clients),
            ranks: plan.random(Stream::Ranks),
            open: BTreeMap::new(),
            timeouts_ms: plan.timeouts_ms,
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
        let node = NodeId(self.random.random_range(0..world.topology().nodes().len() as u16));
        let next = self.workload.next_call(&node.to_string(), microseconds(world));
        next.map(|(ticket, call)| self.put(OpenCall { ticket, call, node }, world)).is_some()
    }

    /// As the HTTP API does, a node that lacks the program refreshes its catalog first.
    fn put(&mut self, open: OpenCall, world: &mut World) {
        let knows = world.catalog(open.node).and_then(|c| c.program_for(interface::KIND)).is_some();
        let rank = Rank::behind(
            self.open.values().filter(|other| other.node == open.node).count(),
            &mut self.ranks,
        );
        let request = match open.call {
            Call::Send { .. } if !knows => Request::Refresh,
            _ => interface::request(&open.call, rank, ms(self.random.pick(self.timeouts_ms))),
        };
        match world.request(open.node, request) {
            Some(ticket) => drop(self.open.insert(ticket, open)),
            None => self.workload.handle_reply(open.ticket, Reply::NotSent, microseconds(world)),
        }
    }

    /// `None` if the node died first. Tickets that are not ours are ignored.
    pub fn handle_answer(&mut self, ticket: Ticket, answer: Option<Answer>, world: &mut World) {
        let Some(open) = self.open.remove(&ticket) else { return };
        let reply = match answer {
            Some(Answer::Directory(Ok(()))) => return self.put(open, world),
            Some(answer) => interface::reply(&open.call, &answer),
            None => Reply::Lost,
        };
        self.workload.handle_reply(open.ticket, reply, microseconds(world));
    }
}

fn microseconds(world: &World) -> u64 {
    world.now().as_micros() as u64
}
