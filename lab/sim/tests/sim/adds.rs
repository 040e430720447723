//! Adds that share a tally while one of them waits for its outcome.

use hopwire_check::probe;
use hopwire_sim::world::{Notice, Sign, World};

use crate::stage::*;

/// Leaves `step` voted on, and its gateway too slow to say so for a while.
fn leave_pending(world: &mut World, cell: &str, step: String) {
    world.request(GATEWAY, send(cell, probe::RUN, &[step], "slow"));
    run_until_shown(world, Sign::Prepare, 2);
    world.pause(GATEWAY, ms(400));
    world.run_for(ms(50));
}

#[test]
fn an_add_that_commits_late_takes_the_place_that_its_identifier_gives_it() {
    let mut world = stage();
    let [payer, payee, _] = open_cells(&mut world);
    let step = format!("force {payer} {payee} 1");
    leave_pending(&mut world, &payer, step.clone());
    assert!(is_committed(&world.ask(OTHER_GATEWAY, send(&payer, probe::RUN, &[step], "quick"))));
    assert_eq!(world.unanswered(GATEWAY), 1);
    assert_eq!(history(&mut world, &payer), ["open", "slow", "quick"]);
}

/// The pending payment takes the payer to its very bound, and could yet be ordered second.
#[test]
fn an_unbounded_debit_waits_for_a_payment_that_it_could_make_untrue() {
    let mut world = stage();
    let [payer, payee, _] = open_cells(&mut world);
    leave_pending(&mut world, &payer, format!("pay {payer} {payee} 100"));
    let debit = [format!("force {payer} {payee} 1")];
    world.request(OTHER_GATEWAY, send(&payer, probe::RUN, &debit, "debit"));
    assert!(world.run_for(ms(300)).is_empty());
    let commits = |n: &&Notice| matches!(n, Notice::Answered(_, answer) if is_committed(answer));
    assert_eq!(world.run_for(ms(1_000)).iter().filter(commits).count(), 2);
}
