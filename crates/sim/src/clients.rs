//! The checker's clients, put in front of the simulated nodes.
//!
//! A call reaches its node, and the answer its client, in no time at all. That is the hardest
//! case for real-time order: the next call can begin elsewhere the moment this one ends.

use std::collections::BTreeMap;

use hopwire_check::{Call, Record, Reply, Workload};
use hopwire_controller::{Answer, Found, Rank, Request, Ticket};
use hopwire_model::{ControllerId, NodeId, Stretch};
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms};
use crate::plan::{Plan, Stream};
use crate::world::World;
use crate::{feed, interface};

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
    /// For a page of the feed, from the controllers that have answered.
    stretches: Vec<Stretch>,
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
        let nodes = world.topology().nodes().len();
        let node = NodeId(self.workload.choose_node(nodes, &mut self.random) as u16);
        let next = self.workload.next_call(&node.to_string(), microseconds(world));
        next.map(|(ticket, call)| {
            self.put(OpenCall { ticket, call, node, stretches: Vec::new() }, world)
        })
        .is_some()
    }

    /// As the HTTP API does, a node that lacks the program refreshes its catalog first.
    fn put(&mut self, open: OpenCall, world: &mut World) {
        let knows = |object| {
            let kind = &interface::kind_of(object).name;
            world.catalog(open.node).is_some_and(|catalog| catalog.program_for(kind).is_some())
        };
        let rank = Rank::behind(
            self.open.values().filter(|other| other.node == open.node).count(),
            &mut self.ranks,
        );
        let request = match &open.call {
            Call::Send { object, .. } if !knows(object) => Request::Refresh,
            Call::Feed { after, at } => {
                let next = ControllerId(open.stretches.len() as u16);
                feed::request(next, after.as_deref(), at, ms(self.random.pick(self.timeouts_ms)))
            }
            _ => interface::request(&open.call, rank, ms(self.random.pick(self.timeouts_ms))),
        };
        match world.request(open.node, request) {
            Some(ticket) => drop(self.open.insert(ticket, open)),
            None => self.workload.handle_reply(open.ticket, Reply::NotSent, microseconds(world)),
        }
    }

    /// `None` if the node died first. Tickets that are not ours are ignored.
    pub fn handle_answer(&mut self, ticket: Ticket, answer: Option<Answer>, world: &mut World) {
        let Some(mut open) = self.open.remove(&ticket) else { return };
        let reply = match answer {
            Some(Answer::Directory(Ok(()))) => return self.put(open, world),
            Some(Answer::Found { at, found: Found::Stretch { stretch, .. } }) => {
                open.stretches.push(stretch);
                if open.stretches.len() < world.topology().controllers.into() {
                    return self.put(open, world);
                }
                feed::page(&open.stretches, at)
            }
            Some(answer) => interface::reply(&open.call, &answer),
            None => Reply::Lost,
        };
        self.workload.handle_reply(open.ticket, reply, microseconds(world));
    }
}

fn microseconds(world: &World) -> u64 {
    world.now().as_micros() as u64
}
