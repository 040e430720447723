//! Several disks of one group forget at once. Every commit is kept, or the group stops and says so.

mod controller;
mod directory;
mod last_moment;
mod outsiders;
mod reboots;
mod restored;

use hopwire_model::{ControllerId, Digest, GroupId, NodeId, Time};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Failure};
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

#[track_caller]
fn assert_stops_and_says_so(world: &mut World, group: impl Into<GroupId>) {
    let group = group.into();
    world.run_for(ms(8_000));
    assert_eq!(world.leader(group), None, "it went on");
    assert!(world.has_stopped_for_a_loss(group), "it has stopped, but does not say why");
}

#[track_caller]
fn assert_waits_for_its_operator(world: &mut World, rebooted: impl Into<GroupId>) {
    world.run_for(ms(20_000));
    let closure = world.catalog(GATEWAY).unwrap().unconfirmed().copied().expect("it went on");
    assert_eq!(closure.rebooted, rebooted.into());
    let cell = cells(world, GROUP.0).next().unwrap();
    let answer = world.ask(GATEWAY, append(&[&cell], "closed"));
    assert!(matches!(answer, Answer::Failed(Failure::Closed)), "{answer:?}");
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

/// Whether `node` comes to have token 0 in that state, whether or not the command is acknowledged.
fn is_in_force_within(world: &mut World, node: NodeId, revoked: bool, span_ms: u64) -> bool {
    (0..span_ms / 10).any(|_| {
        world.run_for(ms(10));
        token(world, 0)[usize::from(node.0)] == Some(revoked)
    })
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
