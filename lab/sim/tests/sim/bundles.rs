//! Requests and reports that travel in bundles.

use hopwire_check::probe;
use hopwire_controller::{Command, unpack};
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{ControllerId, EntryKind};
use hopwire_protocol::{LeaderRequest, Message, RequestBundle, ToGateway, ToReplica};
use hopwire_sim::world::World;
use hopwire_sim::{Plan, await_drained};

use crate::stage::*;

const SENDS: usize = 8;
/// It has no replica on the gateway's node.
const FAR: ControllerId = ControllerId(1);

/// Each send appends to two cells of its own, on two controllers. Returns all the cells.
fn send_many_at_once(world: &mut World) -> Vec<String> {
    let pairs = Vec::from_iter(cells(world, FAR.0).zip(cells(world, 2)).take(SENDS));
    let all = Vec::from_iter(pairs.iter().flat_map(|(one, other)| [one, other]).cloned());
    all.iter().for_each(|cell| _ = world.request(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    world.run_for(ms(1_000));
    pairs.iter().for_each(|(one, other)| _ = world.request(GATEWAY, append(&[one, other], "both")));
    all
}

fn whole_messages(world: &World) -> impl Iterator<Item = Message> {
    world.in_flight().map(|(.., bytes)| match decode(bytes).unwrap() {
        Message::Forwarded(it) => it.open().unwrap(),
        message => message,
    })
}

/// Looks at what is in flight for a second, or until `find` finds something.
fn watch<T>(world: &mut World, mut find: impl FnMut(Message) -> Option<T>) -> Option<T> {
    let end = world.now() + ms(1_000);
    while world.now() < end {
        if let found @ Some(_) = whole_messages(world).find_map(&mut find) {
            return found;
        }
        world.run_until(world.next_event());
    }
    None
}

fn assert_each_has_both(world: &mut World, cells: &[String]) {
    await_drained(world);
    cells.iter().for_each(|cell| assert_eq!(history(world, cell), ["open", "both"]));
}

#[test]
fn requests_and_reports_are_bundled_only_once_the_upgrade_has_finished() {
    for founding_protocol in [26, 27] {
        let mut world = stage_planned(Plan { founding_protocol, ..Plan::ordinary(1, 3) });
        let (cells, mut has_requests, mut has_reports) =
            (send_many_at_once(&mut world), false, false);
        watch(&mut world, |message| {
            has_requests |= matches!(message, Message::Replica(_, ToReplica::Requests(_)));
            has_reports |= matches!(message, Message::Gateway(_, ToGateway::Reports(_)));
            None::<()>
        });
        assert_eq!([has_requests, has_reports], [founding_protocol == 27; 2]);
        assert_each_has_both(&mut world, &cells);
    }
}

#[test]
fn a_bundles_positions_are_logged_before_its_seals_even_if_a_follower_passes_them_on() {
    for steps_from_leader in [0, 1] {
        let mut world = stage();
        let cells = send_many_at_once(&mut world);
        let has_seals = |it: &RequestBundle| matches!(it.requests[0], LeaderRequest::Seal(..));
        let bundle = watch(&mut world, |message| match message {
            Message::Replica(to, ToReplica::Requests(it)) if to == FAR.into() => {
                Some(it).filter(has_seals)
            }
            _ => None,
        });
        let (bundle, leader) = (bundle.expect("seals are bundled"), leader(&world, FAR.0));
        let &[(other, position)] = &bundle.positions[..] else { panic!("{bundle:?}") };
        world.drop_in_flight();
        let bytes = encode(&Message::Replica(FAR.into(), ToReplica::Requests(bundle)));
        world.forge(GATEWAY, sibling(&world, leader, steps_from_leader), &bytes);
        // That is too soon for the gateway to ask again.
        world.run_for(ms(100));

        let log = world.log(leader, FAR.into()).entries;
        let entries = log.iter().filter(|it| it.kind == EntryKind::Command && !it.data.is_empty());
        let commands = Vec::from_iter(entries.flat_map(|entry| unpack(&entry.data).unwrap()));
        let first_seal = commands.iter().position(|it| matches!(it, Command::Seal { .. }));
        let has_position =
            |it: &Command| matches!(it, Command::Witness(all) if all.contains(&(other, position)));
        assert!(commands[..first_seal.expect("it has sealed")].iter().any(has_position));
        world.run_for(ms(3_000));
        assert_each_has_both(&mut world, &cells);
    }
}
