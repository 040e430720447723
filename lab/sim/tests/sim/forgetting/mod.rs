//! Several disks of one group forget at once. Every commit is kept, or the group stops and says so.

mod controller;
mod directory;
mod five;
mod restored;

use hopwire_model::{ControllerId, Digest, GroupId, Time};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use hopwire_sim::world::{Notice, World};

use crate::stage::*;

const GROUP: ControllerId = ControllerId(0);

fn stop_all(world: &mut World) {
    stop(world, world.others(&[]));
}

fn restart_everything(world: &mut World) {
    stop_all(world);
    world.run_for(ms(1_000));
    world.placement().nodes().for_each(|node| world.start_now(node));
}

fn says_that_it_lacks_commits(log: &hopwire_consensus::Status) -> bool {
    log.gap.is_some_and(|gap| gap.is_stuck)
}

#[track_caller]
fn assert_stops_and_says_so(world: &mut World, group: impl Into<GroupId>) {
    let group = group.into();
    world.run_for(ms(8_000));
    let nodes = world.members(group).into_iter();
    let replicas = Vec::from_iter(nodes.filter_map(|node| world.replica(node, group)));
    assert!(replicas.iter().all(|replica| replica.leader.is_none()), "it went on");
    let says_so = replicas.iter().any(|replica| says_that_it_lacks_commits(&replica.consensus));
    assert!(says_so, "it has stopped, but does not say why");
}

/// On each node, whether it is revoked, if it is known.
fn token(world: &World, number: u32) -> Vec<Option<bool>> {
    let hash = Digest::of(&number.to_le_bytes());
    let known = |node| Some(world.catalog(node)?.credential(&hash)?.revoked);
    world.placement().nodes().map(known).collect()
}

fn is_acknowledged_within(world: &mut World, span_ms: u64) -> bool {
    let answer = world.run_until(world.now() + ms(span_ms));
    matches!(answer, Some(Notice::Answered(_, Answer::Directory(Ok(())))))
}

#[track_caller]
fn assert_serves(world: &mut World, cell: &str, key: &str) {
    world.run_for(ms(30_000));
    assert!(replica_on(world, GATEWAY).leader.is_some(), "the directory has no leader");
    settled(world.ask(GATEWAY, append(&[&cell.to_owned()], key)));
}

fn time(world: &mut World) -> Time {
    match world.ask(GATEWAY, Request::Now { timeout: ms(1_000) }) {
        Answer::Now(cut) => cut.time,
        other => panic!("{other:?}"),
    }
}
