//! A reservation that nobody comes back for stalls its object until it expires.

use hopwire_controller::{Answer, Request};
use hopwire_model::NodeId;
use hopwire_sim::world::Notice;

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
