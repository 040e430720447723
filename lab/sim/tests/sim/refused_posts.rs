//! A program that posts a letter and then refuses needs no room for that letter.

use std::collections::BTreeSet;

use hopwire_check::probe;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::Plan;
use hopwire_sim::world::Notice;

use crate::stage::*;

/// It is first alone, and then in a lane among its caller's posts, which fell their batches.
#[test]
fn a_refusal_settles_though_its_callers_room_for_letters_is_full() {
    let mut world = stage_planned(with_room_for_letters(5, Plan::ordinary(4, 3)));
    let [cell, other, _] = open_cells(&mut world);
    let post = format!("post {cell} 36000000 read {cell}");
    let steps = [format!("append {cell}"), format!("append {other}"), post, "refuse".into()];
    let run = |length, key| send(&cell, probe::RUN, &steps[..length], &format!("{length} {key}"));
    (0..4).for_each(|key| _ = settled(world.ask(GATEWAY, run(3, key))));
    assert!(matches!(world.ask(GATEWAY, run(3, 4)), Answer::Failed(_)));
    assert!(matches!(world.ask(GATEWAY, run(4, 4)), Answer::Settled { .. }));

    let (mut refusals, mut notices) = (BTreeSet::new(), Vec::new());
    for key in 5..105 {
        (2..4).for_each(|length| _ = world.request(GATEWAY, run(length, key)));
        refusals.extend(world.request(GATEWAY, run(4, key)));
        notices.extend(world.run_for(ms(50)));
    }
    for notice in notices.into_iter().chain(world.run_for(ms(6_000))) {
        if let Notice::Answered(ticket, answer) = notice
            && refusals.remove(&ticket)
        {
            assert!(matches!(answer, Answer::Settled { .. }), "{answer:?}");
        }
    }
    assert!(refusals.is_empty() && world.coverage().times(Counter::BatchCommitted) > 0);
}
