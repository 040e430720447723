//! Large transactions, many at once.

use hopwire_check::probe;
use hopwire_model::{Caller, ControllerId, NodeId, Role};
use hopwire_protocol::Answer;
use hopwire_sim::await_drained;
use hopwire_sim::world::Notice;

use crate::stage::*;

/// A peer takes no frame above a limit. An entry beyond it could never be replicated, and its
/// leader would go on leading with nothing committed.
#[test]
fn commands_made_in_one_turn_travel_in_messages_of_bounded_size() {
    const TRANSACTIONS: usize = 100;
    let mut world = stage();
    let steps = ["refuse".to_owned(), "x".repeat(60_000)];
    for cell in cells(&world, 0).take(TRANSACTIONS) {
        world.request(GATEWAY, send(&cell, probe::OPEN, &steps, "large"));
    }
    let (mut largest, mut settled) = (0, 0);
    for _ in 0..500 {
        let is_settled = |n: &&Notice| matches!(n, Notice::Answered(_, Answer::Settled { .. }));
        settled += world.run_for(ms(1)).iter().filter(is_settled).count();
        largest = world.in_flight().map(|(.., bytes)| bytes.len()).fold(largest, usize::max);
    }
    assert_eq!(settled, TRANSACTIONS);
    assert!(largest < 2 << 20, "a message of {largest} bytes");
}

/// All the prepares are waiting when the leader wakes, and the flooder's came first.
#[test]
fn a_burst_of_large_prepares_is_judged_over_many_turns_and_keeps_no_other_caller_waiting() {
    const BURST: usize = 20;
    let mut world = stage();
    let (leader, map) = (leader(&world, 0), world.placement());
    let is_far = |node: &NodeId| map.region(*node) != map.region(leader);
    let gateway = DIRECTORY.into_iter().find(is_far).unwrap();
    let mut cells = cells(&world, 0);
    let mut request = |name: &str, bytes| {
        let caller = Caller { role: Role::Operator, name: name.into() };
        let steps = ["refuse".to_owned(), "x".repeat(bytes)];
        send_as(caller, &cells.next().unwrap(), probe::OPEN, &steps, &format!("key of {name}"))
    };
    (0..BURST).for_each(|_| _ = world.request(gateway, request("flooder", 300_000)));
    world.run_for(ms(20));
    world.request(gateway, request("large", 300_000));
    world.request(gateway, request("small", 1));
    world.pause(leader, DATING + ms(90));
    let is_settled = |n: &&Notice| matches!(n, Notice::Answered(_, Answer::Settled { .. }));
    assert_eq!(world.run_for(ms(1_000)).iter().filter(is_settled).count(), BURST + 2);

    let entries = world.log(leader, ControllerId(0).into()).entries.into_iter();
    let log: String =
        entries.map(|entry| String::from_utf8_lossy(&entry.data).into_owned()).collect();
    let votes = Vec::from_iter(log.split("key of ").skip(1).map(|rest| &rest[..5]));
    let place = |name| votes.iter().position(|vote| *vote == name).unwrap();
    assert!(place("small") < place("large") && place("large") < votes.len() / 3, "{votes:?}");
    await_drained(&mut world);
}
