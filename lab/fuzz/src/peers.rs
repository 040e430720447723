//! What one node tells another, and the catalog that a node caches from the directory.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_directory::Catalog;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Call, NodeId, Seq, State};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Message, Query};
use hopwire_sim::world::{Cut, Sign, World};
use hopwire_sim::{Plan, await_service};
use serde_json::json;

use crate::Target;
use crate::programs::probe_call;

const CONTROLLERS: u16 = 2;
const CELLS: [&str; 4] = ["cell:a", "cell:b", "cell:c", "cell:d"];
const GATEWAYS: [NodeId; 4] = [NodeId(2), NodeId(3), NodeId(4), NodeId(8)];
/// Founding a cluster costs as much as hundreds of inputs. They must all come before the leaders
/// notice that they are alone.
const INPUTS_PER_WORLD: u32 = 300;
const TURN: Duration = Duration::from_millis(1);
/// Long enough for every timeout of a transaction.
const AFTERMATH: Duration = Duration::from_secs(2);

pub fn named_call(cell: &str, message: &str, steps: &[&str], key: &str) -> NamedCall {
    let Call { object, caller, .. } = probe_call(cell, message, steps);
    let json = json!({"tag": 1, "steps": steps}).to_string();
    NamedCall::new(object, message, json, caller, key.into())
}

pub fn send(call: NamedCall) -> Request {
    Request::Send { call, priority: Priority::FIRST, timeout: AFTERMATH, is_traced: false }
}

/// A simulated cluster in the thick of its work.
pub fn busy_world() -> World {
    let mut world = World::new(Plan::ordinary(1, CONTROLLERS));
    await_service(&mut world, |_, _| {});
    world.deploy(probe::MODULE);
    world.run_for(400 * TURN);
    for (node, cell) in GATEWAYS.into_iter().zip(CELLS) {
        world.ask(node, send(named_call(cell, "open", &[], "key")));
    }
    make_requests(&mut world, "first");
    world.run_for(20 * TURN);
    world
}

pub fn make_requests(world: &mut World, key: &str) {
    let steps =
        ["append cell:a", "offer cell:b cell:c 5", "balance cell:d", "fill cell:b cell:a 1"];
    for ((node, cell), step) in GATEWAYS.into_iter().zip(CELLS).zip(steps) {
        let call = named_call(cell, "run", &[step], key);
        let (object, key) = (call.object.clone(), call.receipt_key());
        world.request(node, send(call));
        let receipt = Query::Receipt { object: object.clone(), key };
        for query in [receipt, Query::History { object, after: Seq(0), limit: 9 }] {
            world.request(
                node,
                Request::Read {
                    query,
                    at: None,
                    priority: Priority::FIRST,
                    timeout: AFTERMATH,
                    reader: hopwire_protocol::Reader::unlimited(),
                },
            );
        }
        world.request(node, Request::Survey);
    }
}

/// Rewrites one cell, and pays from another, which is soon at its bound.
fn contend(world: &mut World, number: usize) {
    let last = ["fill cell:b cell:c 40", "offer cell:d cell:b 7", "post cell:a 9 read cell:b"];
    let steps = ["append cell:a", last[number % last.len()]];
    let call = named_call("cell:a", "run", &steps, &number.to_string());
    world.request(GATEWAYS[number % GATEWAYS.len()], send(call));
}

fn concerns_a_lane(message: Message) -> bool {
    matches!(
        Sign::of(&message),
        Some(Sign::HandOver | Sign::Reserve | Sign::Grant | Sign::Batch | Sign::LaneReply)
    )
}

/// The first two bytes pick a sender and a receiver, and the rest is a message.
///
/// Peers are authenticated, and trusted not to lie: a replica that is told to commit nonsense is
/// right to stop. So every link is cut and every disk stalled: what is forged is judged, and
/// may be logged, but is never committed.
pub struct Messages {
    /// Whether it keeps to what lanes say and hear, which is a small part of all messages.
    is_for_lanes: bool,
    world: World,
    inputs: u32,
}

impl Messages {
    pub fn new(is_for_lanes: bool) -> Self {
        let mut world = busy_world();
        let nodes: Vec<NodeId> = world.placement().nodes().collect();
        world.cut(
            &nodes,
            &nodes,
            Cut { until: world.now() + 10 * AFTERMATH, holds_messages: false },
        );
        nodes.iter().for_each(|&node| world.stall_disk(node, 10 * AFTERMATH));
        // What had already left still arrives.
        world.run_until(world.last_arrival());
        Self { is_for_lanes, world, inputs: 0 }
    }
}

impl Target for Messages {
    /// What would have been said next, had the links not been cut. A message from the past would
    /// be answered from the state machine, and never judged.
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let (mut world, mut by_shape) = (busy_world(), BTreeMap::new());
        make_requests(&mut world, "second");
        for turn in 0..800 {
            if self.is_for_lanes && turn % 20 == 0 {
                contend(&mut world, turn / 20);
            }
            let is_wanted =
                |bytes: &[u8]| !self.is_for_lanes || decode(bytes).is_ok_and(concerns_a_lane);
            let opened = world.messages_in_flight().map(|(from, to, it)| (from, to, encode(&it)));
            let as_sent = world.in_flight().map(|(from, to, bytes)| (from, to, bytes.to_vec()));
            for (from, to, bytes) in opened.chain(as_sent).filter(|(.., bytes)| is_wanted(bytes)) {
                let seed = || [&[from.0 as u8, to.0 as u8], &bytes[..]].concat();
                by_shape.entry((bytes[0], bytes.len())).or_insert_with(seed);
            }
            world.run_for(TURN);
        }
        by_shape.into_values().collect()
    }

    fn feed(&mut self, input: &[u8]) {
        let [from, to, bytes @ ..] = input else { return };
        let Ok(_) = decode::<Message>(bytes) else { return };
        let nodes = self.world.placement().node_ids().len() as u16;
        let [from, to] = [from, to].map(|&node| NodeId(u16::from(node) % nodes));
        if from != to {
            self.world.allow_lies();
            self.world.forge(from, to, bytes);
        }
        self.world.run_for(TURN);
        self.inputs += 1;
        if self.inputs == INPUTS_PER_WORLD {
            self.world.run_for(AFTERMATH);
            *self = Self::new(self.is_for_lanes);
        }
    }
}

/// The file's contents, inside its checksum.
pub struct CatalogCache;

impl Target for CatalogCache {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        vec![encode(&*busy_world().catalog(NodeId(0)).unwrap())]
    }

    fn feed(&mut self, input: &[u8]) {
        let Ok(catalog) = decode::<Catalog>(input) else { return };
        catalog.address(NodeId(0));
        let placement = catalog.placement();
        let owner = placement.replicas(placement.owner(&CELLS[0].parse().unwrap()));
        placement.region_name(placement.region(owner.preferred_leader));
        for kind in catalog.programs().flat_map(|program| &program.schema.kinds) {
            catalog.program_for(&kind.name);
            kind.render_fields(&State::default());
            kind.messages.iter().for_each(|message| drop(message.encode_arguments(&().into())));
        }
    }
}
