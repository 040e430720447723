//! The world changes between a transaction's first run and its run in a lane, or at a cut.

use hopwire_check::probe;
use hopwire_lane::ProgramId;
use hopwire_model::encoding::encode;
use hopwire_model::{Verdict, value};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Found, Message, ToGateway};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::Value;

use crate::gathering::stage_with;
use crate::stage::*;

/// Lets `request` make its first run, and holds back its far prepares while `rival` commits.
fn overtake(world: &mut World, request: Request, rival: Request) {
    let cut = Cut { until: world.now() + ms(300), holds_messages: true };
    world.sever(&[GATEWAY], &[leader(world, 0), leader(world, 2)], cut);
    world.request(GATEWAY, request);
    world.run_for(ms(10));
    assert!(is_committed(&world.ask(OTHER_GATEWAY, rival)));
}

fn await_commit(world: &mut World) -> Answer {
    match <[Notice; 1]>::try_from(world.run_for(ms(2_000))) {
        Ok([Notice::Answered(_, answer)]) if is_committed(&answer) => answer,
        other => panic!("{other:?}"),
    }
}

fn balance(world: &mut World, cell: &str) -> i64 {
    match world.ask(OTHER_GATEWAY, get(cell)) {
        Answer::Found { found: Found::Object(Some(entry)), .. } => entry.version.tally(0),
        other => panic!("no {cell}: {other:?}"),
    }
}

fn observations(answer: &Answer) -> Value {
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    let Verdict::Returned(result) = &receipt.record.verdict else { panic!("{answer:?}") };
    value::render(result)
}

/// The first run finds too little to pay. The second finds enough, and so is no query either.
#[test]
fn a_second_run_may_change_what_the_first_only_read() {
    for (appends, way) in [(true, Counter::BatchCommitted), (false, Counter::SnapshotDropped)] {
        let mut world = stage();
        let [payer, payee, donor] = open_cells(&mut world);
        let first = format!("{} {payer}", if appends { "append" } else { "read" });
        let steps = [first, format!("read {payee}"), format!("offer {payer} {payee} 150")];
        let gift = send(&donor, probe::RUN, &[format!("force {donor} {payer} 100")], "gift");
        overtake(&mut world, send(&payer, probe::RUN, &steps, "offer"), gift);
        await_commit(&mut world);
        assert_eq!([payer, payee, donor].map(|cell| balance(&mut world, &cell)), [-50, 150, -100]);
        assert_eq!(world.coverage().times(way), 1);
    }
}

/// The first run pays, and is handed to a node that no longer leads. The second finds too little, and
/// so is a query. But its key is still reserved, for longer than its gateway goes on trying.
#[test]
fn a_second_run_is_not_kept_out_by_what_was_reserved_for_the_first() {
    let mut plan = Plan { link_delay: ms(5), ..Plan::ordinary(1, 3) };
    plan.timing.give_up_after = ms(320);
    let mut world = stage_planned(plan);
    let all = open_cells(&mut world);
    let host = ProgramId::named("probe").hosts(&world.placement()).next().unwrap().0;
    let [hosted, payer, payee] = [0, 1, 2].map(|step| &all[usize::from(host + step) % 3]);
    world.crash(leader(&world, host), Death::Killed, ms(3_000));
    world.run_for(ms(2_000));
    settled(world.ask(GATEWAY, append(&[hosted], "learn of the stand-in")));
    world.run_for(ms(5_000));
    await_drained(&mut world);

    let offer = || [format!("offer {payer} {payee} 80")];
    world.request(GATEWAY, send(payer, probe::RUN, &offer(), "late"));
    run_until_shown(&mut world, Sign::Hop, 1);
    let cut = Cut { until: world.now() + ms(100), holds_messages: true };
    world.sever(&[GATEWAY], &[1, 2].map(|step| leader(&world, (host + step) % 3)), cut);
    settled(world.ask(OTHER_GATEWAY, send(payer, probe::RUN, &offer(), "rival")));
    await_commit(&mut world);
    assert_eq!([payer, payee].map(|cell| balance(&mut world, cell)), [-80, 80]);
    let ways = [Counter::HandOverReturned, Counter::RanAtSnapshot];
    assert!(ways.iter().all(|&way| world.coverage().times(way) > 0), "the scene was missed");
}

#[test]
fn a_transaction_that_was_overtaken_commits_after_its_rival_everywhere() {
    let mut world = stage();
    let [cell, payee, payer] = open_cells(&mut world);
    let steps = [format!("append {cell}"), format!("force {payer} {payee} 1")];
    let rival = send(&payer, probe::RUN, &steps, "rival");
    overtake(&mut world, send(&cell, probe::RUN, &steps, "overtaken"), rival);
    await_commit(&mut world);
    for cell in [cell, payee, payer] {
        assert_eq!(history(&mut world, &cell), ["open", "rival", "overtaken"]);
    }
}

#[test]
fn a_second_run_that_was_answered_outlives_its_lane_and_its_gateway() {
    let mut world = stage();
    let [cell, copy, _] = open_cells(&mut world);
    let steps = [format!("append {cell}"), format!("copy {cell} {copy}")];
    let request = || send(&cell, probe::RUN, &steps, "copy");
    overtake(&mut world, request(), append(&[&cell], "rival"));
    run_until_shown(&mut world, Sign::Batch, 1);
    let has_lane = |node| world.footprint(node).unwrap().get("lane transactions") == Some(&1);
    let lane = world.placement().nodes().find(|&node| has_lane(node)).unwrap();
    let Some(Notice::Answered(_, first)) = world.run_until(world.now() + ms(1_000)) else {
        panic!("it was not answered");
    };
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.crash(lane, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(3_000));

    let resent = world.ask(OTHER_GATEWAY, request());
    let read = world.ask(OTHER_GATEWAY, send(&copy, probe::RUN, &[format!("read {copy}")], "read"));
    assert_eq!(observations(&resent), observations(&first));
    assert_eq!(observations(&read)[1], observations(&resent)[2]);
    assert_eq!(history(&mut world, &cell), ["open", "rival", "copy"]);
}

#[test]
fn a_query_is_answered_and_remembered_as_it_ran_at_its_cut() {
    let mut world = stage();
    let [cell, other, donor] = open_cells(&mut world);
    let query = || send(&other, probe::RUN, &[format!("balance {cell}")], "query");
    let gift = send(&donor, probe::RUN, &[format!("force {donor} {cell} 100")], "gift");
    overtake(&mut world, query(), gift);
    let first = observations(&await_commit(&mut world));
    assert_eq!((world.coverage().times(Counter::RanAtSnapshot), &first[1]), (1, &"100".into()));
    assert_eq!(observations(&world.ask(OTHER_GATEWAY, query())), first);
}

#[test]
fn a_first_run_that_comes_home_again_does_not_commit_a_snapshot_transaction() {
    let mut world = stage();
    let [cell, _, donor] = open_cells(&mut world);
    let cut = Cut { until: world.now() + ms(300), holds_messages: true };
    world.sever(&[GATEWAY], &[leader(&world, 0)], cut);
    world.request(GATEWAY, send(&cell, probe::RUN, &[format!("balance {cell}")], "query"));
    run_until_shown(&mut world, Sign::Hop, 2);
    let (stop, _, home) = in_flight(&world, |message| {
        matches!(message, Message::Gateway(_, ToGateway::RunResult(_)))
    });
    let gift = send(&donor, probe::RUN, &[format!("force {donor} {cell} 100")], "gift");
    assert!(is_committed(&world.ask(OTHER_GATEWAY, gift)));
    let answer = (0..10_000).find_map(|_| {
        world.forge(stop, GATEWAY, &encode(&home));
        world.run_for(ms(1) / 10).pop()
    });
    let Some(Notice::Answered(_, answer)) = answer else { panic!("{answer:?}") };
    assert_eq!(observations(&answer)[1], "100");
}

/// Its record has only a first run's answer, which nothing has validated.
#[test]
fn a_snapshot_transaction_whose_gateway_dies_is_not_committed() {
    let mut world = stage();
    let [cell, _, donor] = open_cells(&mut world);
    let query = || send(&cell, probe::RUN, &[format!("balance {cell}")], "query");
    let gift = send(&donor, probe::RUN, &[format!("force {donor} {cell} 100")], "gift");
    overtake(&mut world, query(), gift);
    while world.coverage().times(Counter::RanAtSnapshot) == 0 {
        assert!(world.run_for(ms(1)).is_empty());
    }
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(3_000));
    assert_eq!(observations(&world.ask(OTHER_GATEWAY, query()))[1], "100");
    assert_eq!(world.coverage().times(Counter::SnapshotInquired), 1);
}

/// One gift holds the cell for longer than a bookmark is kept, and is over by the time that the
/// query's gateway knows it to have lapsed. By then the gateway would usually stop trying.
#[test]
fn a_query_whose_only_bookmark_has_lapsed_is_tried_again() {
    let mut plan = Plan::ordinary(1, 3);
    (plan.timing.withdraw_after, plan.timing.inquire_after) = (ms(250), ms(500));
    plan.timing.give_up_after = ms(500);
    let mut world = stage_planned(plan);
    let [cell, other, donor] = open_cells(&mut world);
    let gift = send(&donor, probe::RUN, &[format!("force {donor} {cell} 100")], "gift");
    world.request(OTHER_GATEWAY, gift);
    while pending(&world, 0) == 0 {
        assert!(world.run_for(ms(1)).is_empty());
    }
    world.crash(OTHER_GATEWAY, Death::PowerCut, FOR_GOOD);
    let answer =
        world.ask(GATEWAY, send(&other, probe::RUN, &[format!("balance {cell}")], "query"));
    assert!(is_committed(&answer), "{answer:?}");
    assert_eq!(world.coverage().times(Counter::RanAtSnapshot), 2, "the scene was missed");
}

/// A delivery whose target has gone still changes its letter, but goes nowhere near the tally.
#[test]
fn a_second_run_need_not_touch_the_object_that_sent_it_to_the_lane() {
    let mut world = stage();
    let [target, sender, tally] = open_cells(&mut world);
    let post = [format!("post {target} 500 balance {tally}")];
    assert!(is_committed(&world.ask(GATEWAY, send(&sender, probe::RUN, &post, "post"))));
    run_until_shown(&mut world, Sign::Hop, 1);
    for (controller, held_ms) in [(2, 300), (0, 400)] {
        let cut = Cut { until: world.now() + ms(held_ms), holds_messages: true };
        world.sever(&[leader(&world, 1)], &[leader(&world, controller)], cut);
    }
    world.run_for(ms(10));
    let destroy = [format!("destroy {target} {tally}"), format!("force {sender} {tally} 5")];
    assert!(is_committed(&world.ask(GATEWAY, send(&tally, probe::RUN, &destroy, "destroy"))));
    world.run_for(ms(2_000));
    let coverage = world.coverage();
    assert_eq!([Counter::Retried, Counter::DeliverySettled].map(|c| coverage.times(c)), [1, 1]);
}

/// What it lacks was prefetched, so it waits beside its lane for copies, and stops at no replica.
#[test]
fn a_second_run_may_gather_what_the_first_never_read() {
    for owner in 0..3 {
        let mut world = stage_with(probe::INTERPRETER, 3);
        let home = owned(&world, 0, "gen_page").next().unwrap();
        let pages = Vec::from_iter(owned(&world, owner, "gen_page").skip(1).take(2));
        settled(world.ask(GATEWAY, send(&home, probe::OPEN, &[], "open")));
        world.run_for(ms(200));
        let run = |script: String, key| send(&home, probe::RUN, &[format!("do {script}")], key);
        let looks =
            format!("fetch {0}; fetch {1}; if x has {0} y; if x has {1} y", pages[0], pages[1]);
        let request = run(format!("load {home} a x; {looks}; store {home} a 2"), "second");
        overtake(&mut world, request, run(format!("store {home} a 1"), "rival"));
        await_commit(&mut world);
        assert_eq!(world.coverage().times(Counter::Scouted), 1);
    }
}
