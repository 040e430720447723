//! A reservation that nobody comes back for stalls its object until it expires.

use hopwire_controller::{Answer, Counter, Request};
use hopwire_model::NodeId;
use hopwire_sim::world::{Cut, Death, Notice, World};

use crate::stage::*;

/// Each rewrites two hot cells, so it must queue for one. The timeouts end them at every stage:
/// on the way to the queue, in it, with the turn, and in the vote.
#[test]
fn transactions_that_end_leave_no_reservation_behind() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    for key in 0..8 {
        world.ask(GATEWAY, append(&[&first, &second], &format!("warm {key}")));
    }
    for number in 0..40 {
        let Request::Send { call, rank, .. } = append(&[&first, &second], &number.to_string())
        else {
            unreachable!();
        };
        let timeout = ms(20 + 10 * number as u64);
        world.request(NodeId::DIRECTORY[number % 3], Request::Send { call, rank, timeout });
    }
    let notices = world.run_for(ms(430));
    assert_eq!(notices.len(), 40);
    assert!(notices.iter().any(|notice| matches!(notice, Notice::Answered(_, Answer::Failed(_)))));

    // A vote that was abandoned holds its cells until recovery, which is a separate matter.
    while (0..2).any(|controller| pending(&world, controller) > 0) {
        world.run_for(ms(10));
    }
    world.run_for(ms(150));
    for node in world.topology().nodes() {
        assert!(world.status(node).unwrap().is_idle, "{node} is not idle");
    }
}

/// Each rewrites three hot cells, so it must queue for two, and can share no loan. Its gateway
/// dies, and so cannot say that it has ended.
#[test]
fn programs_that_a_cut_held_back_for_seconds_get_no_turn_at_a_hot_cell() {
    let mut world = stage();
    let cells = open_cells(&mut world);
    let [first, _, hottest] = &cells;
    for key in 0..8 {
        world.ask(GATEWAY, append(&cells.each_ref(), &format!("warm {key}")));
    }
    for key in 0..4 {
        world.ask(GATEWAY, append(&[hottest], &format!("warmer {key}")));
    }
    world.run_for(ms(200));
    let queued = |world: &World| world.coverage().times(Counter::Queued);
    let queued_before = queued(&world);
    let cut = Cut { until: world.now() + ms(4_000), holds_messages: true };
    world.cut(&[GATEWAY], &[leader(&world, 0)], cut);
    for number in 0..5 {
        world.request(GATEWAY, append(&cells.each_ref(), &format!("held {number}")));
    }
    world.run_for(ms(20));
    assert_eq!(queued(&world) - queued_before, 5);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(4_050));

    let asked_at = world.now();
    let answer = world.ask(OTHER_GATEWAY, append(&[first], "new"));
    assert!(is_committed(&answer), "{answer:?}");
    assert!(world.now() - asked_at < ms(200), "it took {:?}", world.now() - asked_at);
}
