//! Large transactions, many at once.

use hopwire_check::probe;
use hopwire_protocol::Answer;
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
