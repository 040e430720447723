//! Commands, refreshes and settled marks, from one subscriber to another.

use bytes::Bytes;
use hopwire_directory::{
    Address, Command, Credential, DirectoryError, REQUEST_TIMEOUT, Rejection, SettledMark,
};
use hopwire_model::{Caller, ControllerId, Digest, NodeId, Role, Time};
use rand::Rng;

use crate::faults::{Nemesis, heal, rough_world, seeds};
use crate::world::{Network, World, millis, seconds};

const TALLYHALL: &[u8] = include_bytes!("../../../../programs/tallyhall/tallyhall.wasm");
const MOVED: NodeId = NodeId(5);

fn running_world() -> World {
    let mut world = World::new(0, Network { delay: millis(30), ..Network::default() });
    world.run_until(seconds(5), World::tells_time);
    world
}

/// Gives a command, or refreshes, and runs the world until that is answered.
pub fn ask(
    world: &mut World,
    machine: usize,
    command: Option<Command>,
) -> Result<(), DirectoryError> {
    ask_as("founder", world, machine, command)
}

fn ask_as(
    token: &str,
    world: &mut World,
    machine: usize,
    command: Option<Command>,
) -> Result<(), DirectoryError> {
    let ticket = world.real;
    let (subscriber, now) = world.subscriber(machine);
    match command {
        Some(command) => subscriber.submit(ticket, command, Digest::of(token.as_bytes()), now),
        None => subscriber.refresh(ticket, now),
    }
    world.run_machine(machine, None);
    world.run_until(REQUEST_TIMEOUT + millis(10), |world| world.answers.contains_key(&ticket));
    world.answers[&ticket].clone()
}

fn relocate(node: NodeId, host: u64) -> Option<Command> {
    let address = Address { peer: host.to_string(), url: format!("http://{host}") };
    Some(Command::Relocate { node, address })
}

fn host_seen_by(world: &mut World, machine: usize) -> u64 {
    let address = world.subscriber(machine).0.catalog().address(MOVED);
    address.map_or(0, |address| address.peer.parse().unwrap())
}

/// A controller's node that is running and not paused.
fn any_awake(world: &mut World) -> usize {
    let machine = world.random.random_range(3..world.machines.len());
    if world.machines[machine].process.is_none() || world.machines[machine].paused_until > 0 {
        world.restart(machine);
    }
    machine
}

#[test]
fn under_faults_a_refresh_shows_the_last_acknowledged_command_and_none_is_undone() {
    let mut acknowledgments = 0;
    for seed in seeds() {
        let mut world = rough_world(seed);
        let mut nemesis = Nemesis::new(&mut world);
        let mut acknowledged = 0;
        for host in 1..=40 {
            nemesis.strike(&mut world);
            let (writer, reader) = (any_awake(&mut world), any_awake(&mut world));
            if ask(&mut world, writer, relocate(MOVED, host)).is_ok() {
                assert!(host_seen_by(&mut world, writer) >= host, "seed {seed}");
                (acknowledged, acknowledgments) = (host, acknowledgments + 1);
            }
            if ask(&mut world, reader, None).is_ok() {
                assert!(host_seen_by(&mut world, reader) >= acknowledged, "seed {seed}");
            }
        }
        heal(&mut world);
        world.network.mishap = 0.0;
        world.run_for(seconds(30));
        assert_eq!(ask(&mut world, 3, None), Ok(()), "seed {seed}");
        let last = host_seen_by(&mut world, 3);
        assert!(last >= acknowledged, "seed {seed}");
        assert!((0..world.machines.len()).all(|node| host_seen_by(&mut world, node) == last));
    }
    assert!(acknowledgments > 10 * seeds().end, "too few commands got through to show much");
}

#[test]
fn a_deployed_program_reaches_every_node_even_one_that_starts_later() {
    let module = Bytes::from_static(TALLYHALL);
    let mut world = running_world();
    world.kill(7);
    assert_eq!(ask(&mut world, 4, Some(Command::Deploy { module: module.clone() })), Ok(()));
    assert_eq!(ask(&mut world, 5, Some(Command::Deploy { module: module.clone() })), Ok(()));
    world.restart(7);
    world.run_for(seconds(1));
    for (node, _) in world.running() {
        assert_eq!(node.catalog().program_for("account").unwrap().hash, Digest::of(&module));
        // The second changed no program, and only shut out older commands.
        assert_eq!((node.catalog().last_deployment().0, node.catalog().version().0), (1, 2));
    }
}

#[test]
fn a_bad_command_is_rejected_and_a_lost_majority_is_unavailable() {
    let mut world = running_world();
    let junk = ask(&mut world, 3, Some(Command::Deploy { module: "junk".into() }));
    assert!(matches!(junk, Err(DirectoryError::Rejected(Rejection::InvalidModule(_)))));
    let stranger = NodeId(99);
    assert_eq!(
        ask(&mut world, 3, relocate(stranger, 1)),
        Err(Rejection::NoSuchNode(stranger).into())
    );
    world.kill(0);
    assert_eq!(ask(&mut world, 3, relocate(MOVED, 1)), Ok(()), "an election is outlasted");
    world.kill(1);
    assert_eq!(ask(&mut world, 3, relocate(MOVED, 2)), Err(DirectoryError::Unavailable));
    assert_eq!(ask(&mut world, 3, None), Err(DirectoryError::Unavailable));
}

#[test]
fn the_directory_refuses_a_token_that_has_ended_whatever_the_asking_node_believes() {
    let mut world = running_world();
    let expires = world.highest_passed + seconds(5);
    let record = |name: &str, revoked| {
        let caller = Caller { role: Role::Operator, name: name.into() };
        let hash = Digest::of(name.as_bytes());
        Some(Command::Record(vec![Credential { hash, caller, issued: Time(1), expires, revoked }]))
    };
    let refused = Err(Rejection::Unauthorized.into());
    assert_eq!(ask(&mut world, 3, record("sacked", true)), Ok(()));
    assert_eq!(ask_as("sacked", &mut world, 8, record("heir", false)), refused);
    assert_eq!(ask(&mut world, 3, record("temporary", false)), Ok(()));
    assert_eq!(ask_as("temporary", &mut world, 8, relocate(MOVED, 1)), Ok(()));
    world.run_for(seconds(6));
    assert_eq!(ask_as("temporary", &mut world, 8, relocate(MOVED, 2)), refused);
    assert_eq!(host_seen_by(&mut world, 8), 1);
    assert_eq!(world.subscriber(8).0.catalog().credentials().count(), 2);
}

#[test]
fn a_node_that_returns_is_not_current_until_it_has_what_it_missed() {
    for seed in 0..24 {
        let mut world = World::new(seed, Network { delay: millis(30), ..Network::default() });
        world.run_for(seconds(5));
        let away = world.real + 10_000_000_000;
        world.machines[8].paused_until = away;
        assert_eq!(ask(&mut world, 3, relocate(MOVED, 1)), Ok(()));
        world.run_until(seconds(10), |world| world.real >= away);
        // Its fetches take as long as its polls.
        world.cuts.insert((8, 2));
        if seed % 2 == 0 {
            world.restart(8);
        }
        world.run_until(seconds(2), |world| {
            let (node, now) = world.running().nth(8).unwrap();
            node.time_if_current(now).is_some()
        });
        assert_eq!(host_seen_by(&mut world, 8), 1, "seed {seed}");
    }
}

#[test]
fn the_highest_settled_mark_reaches_every_node_and_survives_the_directory() {
    let mut world = running_world();
    let mark = |closed| SettledMark::new(Time(closed), [Time(2)]);
    world.subscriber(3).0.report_settled(mark(9));
    world.subscriber(4).0.report_settled(mark(7));
    world.run_for(seconds(1));
    [0, 1, 2, 3, 8].into_iter().for_each(|machine| world.restart(machine));
    world.run_for(seconds(1));
    for (node, _) in world.running() {
        assert_eq!(
            [0, 1].map(|c| node.settled(ControllerId(c)).cloned()),
            [9, 0].map(mark).map(Some)
        );
    }
}
