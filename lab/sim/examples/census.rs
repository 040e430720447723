//! Counts what nodes say to each other as a cluster grows, idle and under Tallyhall's load.
//!
//! `cargo run --profile sim -p hopwire-sim --example census -- 12 60 300`

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_check::{Call, probe};
use hopwire_model::NodeId;
use hopwire_node::Priority;
use hopwire_protocol::Answer;
use hopwire_sim::world::{Notice, Traffic, World};
use hopwire_sim::{Plan, await_drained, interface};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

/// 40,000 a second over 60 controllers.
const GAP_PER_CONTROLLER: Duration = Duration::from_micros(1_500);
const CELLS_PER_CONTROLLER: u32 = 100;
const IDLE: Duration = Duration::from_secs(5);
const LOADED: Duration = Duration::from_secs(1);

fn main() {
    println!(
        "| Controllers | Load | Messages a transaction | Sent a second, mean node | Peers, mean \
         node | Messages a second on a link | At a directory replica: messages a second | kB a \
         second | Peers |\n{}|",
        "|---".repeat(9)
    );
    for argument in std::env::args().skip(1) {
        census(argument.parse().expect("give numbers of controllers"));
    }
}

fn census(controllers: u16) {
    let mut world = World::new(Plan::ordinary(1, controllers));
    await_drained(&mut world);
    world.deploy(probe::MODULE);
    world.run_for(IDLE);
    world.traffic = Some(Traffic::new());
    world.run_for(IDLE);
    report(&mut world, IDLE, 0);

    let mut random = ChaCha8Rng::seed_from_u64(1);
    let gap = GAP_PER_CONTROLLER / controllers.into();
    let cells: Vec<String> =
        (0..CELLS_PER_CONTROLLER * u32::from(controllers)).map(|n| format!("cell:{n}")).collect();
    for cell in &cells {
        offer(&mut world, cell, probe::OPEN, &[], &mut random);
        world.run_for(gap);
    }
    await_drained(&mut world);

    world.traffic = Some(Traffic::new());
    let (end, mut settled) = (world.now() + LOADED, 0);
    let is_settled = |n: &&Notice| matches!(n, Notice::Answered(_, Answer::Settled { .. }));
    while world.now() < end {
        let [a, b, c, d] = cells.choose_multiple_array(&mut random).expect("there are enough");
        let steps = [format!("force {a} {b} 1"), format!("force {c} {d} 1")];
        offer(&mut world, &a, probe::RUN, &steps, &mut random);
        settled += world.run_for(gap).iter().filter(is_settled).count();
    }
    report(&mut world, LOADED, settled);
}

/// To the object's replica in a random region, as a client would.
fn offer(world: &mut World, object: &str, message: &str, steps: &[String], random: &mut impl Rng) {
    let owner = world.placement().owner(&object.parse().expect("a valid id"));
    let (object, message, key) =
        (object.into(), message.into(), random.random::<u64>().to_string());
    let call = Call::Send { object, message, key, arguments: json!({"tag": 1, "steps": steps}) };
    let request = interface::request(&call, Priority::FIRST, Duration::from_secs(5));
    world.request(world.replicas(owner)[random.random_range(0..3)], request);
}

fn report(world: &mut World, span: Duration, settled: usize) {
    let traffic = world.traffic.take().expect("it was being counted");
    let (seconds, nodes) = (span.as_secs_f64(), world.placement().node_ids().len() as f64);
    let messages = traffic.values().map(|sent| sent.messages).sum::<u64>() as f64;
    let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for &(from, to) in traffic.keys() {
        peers.entry(from).or_default().insert(to);
        peers.entry(to).or_default().insert(from);
    }
    let directory = NodeId(0);
    let its_own = || traffic.iter().filter(|((from, to), _)| [from, to].contains(&&directory));
    let each =
        if settled == 0 { String::new() } else { format!("{:.1}", messages / settled as f64) };
    println!(
        "| {} | {:.0} | {each} | {:.0} | {:.0} | {:.0} | {:.0} | {:.0} | {} |",
        world.placement().controllers().len(),
        settled as f64 / seconds,
        messages / nodes / seconds,
        peers.values().map(BTreeSet::len).sum::<usize>() as f64 / nodes,
        messages / traffic.len() as f64 / seconds,
        its_own().map(|(_, sent)| sent.messages).sum::<u64>() as f64 / seconds,
        its_own().map(|(_, sent)| sent.bytes).sum::<u64>() as f64 / seconds / 1e3,
        peers[&directory].len(),
    );
}
