//! A transaction finishes at the owner of a hot cell, and the world changes between its two runs.

use hopwire_check::probe;
use hopwire_controller::{Answer, Counter, Found, Request};
use hopwire_model::{Entry, NodeId, Verdict, value};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use serde_json::Value;

use crate::stage::*;

/// One cell on each controller, of which the first is hot.
fn stage_with_hot_cell() -> (World, [String; 3]) {
    let mut world = stage();
    let cells = open_cells(&mut world);
    for key in 0..8 {
        assert!(is_committed(&world.ask(GATEWAY, append(&[&cells[0]], &format!("warm {key}")))));
    }
    world.run_for(ms(100));
    (world, cells)
}

/// Lets `request` make its first run, and holds back its far prepares while `rival` commits.
fn overtake(world: &mut World, request: Request, rival: Request) {
    let cut = Cut { until: world.now() + ms(300), holds_messages: true };
    world.cut(&[GATEWAY], &[leader(world, 0), leader(world, 2)], cut);
    world.request(GATEWAY, request);
    world.run_for(ms(10));
    assert!(is_committed(&world.ask(OTHER_GATEWAY, rival)));
}

fn await_commit(world: &mut World) {
    let notices = world.run_for(ms(2_000));
    assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
}

fn latest(world: &mut World, cell: &str) -> Entry {
    match world.ask(OTHER_GATEWAY, get(cell)) {
        Answer::Found { found: Found::Object(Some(entry)), .. } => entry,
        other => panic!("no {cell}: {other:?}"),
    }
}

/// The first run finds too little to pay, and only reads the payee. The second finds enough.
#[test]
fn a_second_run_that_would_change_what_was_only_read_starts_over() {
    let (mut world, [hot, payee, donor]) = stage_with_hot_cell();
    let steps =
        [format!("append {hot}"), format!("read {payee}"), format!("offer {hot} {payee} 150")];
    let gift = send(&donor, probe::RUN, &[format!("force {donor} {hot} 100")], "gift");
    overtake(&mut world, send(&hot, probe::RUN, &steps, "offer"), gift);
    await_commit(&mut world);

    let balances = [hot, payee, donor].map(|cell| latest(&mut world, &cell).version.tally(0));
    assert_eq!(balances, [-50, 150, -100]);
    assert_eq!(world.coverage().times(Counter::RerunDiverged), 1);
}

#[test]
fn a_decider_commits_above_every_other_proposal() {
    let (mut world, [hot, payee, payer]) = stage_with_hot_cell();
    let steps = [format!("append {hot}"), format!("force {payer} {payee} 1")];
    let rival = send(&payer, probe::RUN, &steps[1..], "rival");
    overtake(&mut world, send(&hot, probe::RUN, &steps, "overtaken"), rival);
    await_commit(&mut world);
    assert_eq!(history(&mut world, &payer), ["open", "rival", "overtaken"]);
}

#[test]
fn an_amendment_outlives_its_decider_and_its_gateway() {
    let (mut world, [hot, copy, _]) = stage_with_hot_cell();
    let request =
        || send(&hot, probe::RUN, &[format!("append {hot}"), format!("copy {hot} {copy}")], "copy");
    overtake(&mut world, request(), append(&[&hot], "rival"));
    run_until_shown(&mut world, Sign::Decision, 1);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.crash(leader(&world, 0), Death::PowerCut, FOR_GOOD);
    world.run_for(ms(3_000));

    let resent = world.ask(OTHER_GATEWAY, request());
    let read = world.ask(OTHER_GATEWAY, send(&copy, probe::RUN, &[format!("read {copy}")], "read"));
    assert_eq!(observations(&read)[1], observations(&resent)[2]);
    assert!(
        matches!(resent, Answer::Settled { receipt, .. } if !receipt.record.amended.is_empty())
    );
}

fn observations(answer: &Answer) -> Value {
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    let Verdict::Returned(result) = &receipt.record.verdict else { panic!("{answer:?}") };
    value::render(result)
}

/// A delivery whose target has gone still changes its letter, but goes nowhere near the tally.
#[test]
fn a_second_attempt_is_not_referred_to_an_owner_that_it_no_longer_visits() {
    let mut world = stage();
    let [target, sender, tally] = open_cells(&mut world);
    let post = [format!("post {target} 500 balance {tally}")];
    assert!(is_committed(&world.ask(GATEWAY, send(&sender, probe::RUN, &post, "post"))));
    run_until_shown(&mut world, Sign::Hop, 1);
    for (controller, held_ms) in [(2, 300), (0, 400)] {
        let cut = Cut { until: world.now() + ms(held_ms), holds_messages: true };
        world.cut(&[leader(&world, 1)], &[leader(&world, controller)], cut);
    }
    world.run_for(ms(10));
    let destroy = [format!("destroy {target} {tally}"), format!("force {sender} {tally} 5")];
    assert!(is_committed(&world.ask(GATEWAY, send(&tally, probe::RUN, &destroy, "destroy"))));
    world.run_for(ms(2_000));
    let coverage = world.coverage();
    assert_eq!([Counter::Retried, Counter::DeliverySettled].map(|c| coverage.times(c)), [1, 1]);
}

/// Were only commits counted as heat, most would lose twice first, and then queue one by one.
#[test]
fn a_rush_of_rewrites_on_a_cold_cell_finishes_at_the_owner_after_one_lost_vote() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let mut notices = Vec::new();
    for number in 0..300 {
        world.request(NodeId::DIRECTORY[number % 3], append(&[&cell], &number.to_string()));
        notices.extend(world.run_for(ms(1)));
    }
    notices.extend(world.run_for(ms(500)));
    let attempts = notices.iter().filter_map(|notice| match notice {
        Notice::Answered(_, Answer::Settled { receipt, .. }) => Some(receipt.record.attempts),
        _ => None,
    });
    assert_eq!(attempts.filter(|&attempts| attempts <= 2).count(), 300);
}

/// The older holds a read of the hot cell, and waits for the younger's write elsewhere. The younger
/// waits at its decider for that read. The older gives up, and the news frees the hot cell about
/// 520 ms after the decider began to wait: later than a voter would wait, or a reservation last.
#[test]
fn a_decider_outlasts_a_voter_that_waits_for_it() {
    let (mut world, [hot, _, other]) = stage_with_hot_cell();
    let cut = Cut { until: world.now() + ms(135), holds_messages: true };
    world.cut(&[GATEWAY], &[leader(&world, 2)], cut);
    let steps = [format!("read {hot}"), format!("append {other}")];
    world.request(GATEWAY, send(&hot, probe::RUN, &steps, "older"));
    world.run_for(ms(10));

    let asked_at = world.now();
    let answer = world.ask(OTHER_GATEWAY, append(&[&hot, &other], "younger"));
    let took = world.now() - asked_at;
    let waits = [Counter::PrepareWaited, Counter::DeciderWaited];
    assert!(waits.iter().all(|&waited| world.coverage().times(waited) > 0));
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    assert_eq!(receipt.record.attempts, 1);
    assert!(took < ms(700), "the decider slept on after the cell was free: {took:?}");
    await_commit(&mut world);
    assert_eq!(history(&mut world, &other), ["open", "younger", "older"]);
}

/// Each holds a read of the cell that the other's decider waits to rewrite. With equal patience
/// both would give up together, start again together, and be told `contended` in an idle cluster.
#[test]
fn two_deciders_that_wait_for_each_other_both_commit() {
    for lead_ms in [0, 10, 25] {
        let (mut world, [first, second, _]) = stage_with_hot_cell();
        for key in 0..8 {
            world.ask(GATEWAY, append(&[&second], &format!("warm {key}")));
        }
        world.run_for(ms(200));
        for (gateway, written, read) in
            [(GATEWAY, &first, &second), (OTHER_GATEWAY, &second, &first)]
        {
            let steps = [format!("append {written}"), format!("read {read}")];
            world.request(gateway, send(written, probe::RUN, &steps, "crossed"));
            world.run_for(ms(lead_ms));
        }
        let attempts = world.run_for(ms(3_000)).into_iter().map(|notice| match notice {
            Notice::Answered(_, Answer::Settled { receipt, .. }) => receipt.record.attempts,
            other => panic!("{other:?}"),
        });
        assert!(matches!(attempts.collect::<Vec<_>>()[..], [1, _]));
        assert!(world.coverage().times(Counter::DeciderWaited) >= 2);
    }
}
