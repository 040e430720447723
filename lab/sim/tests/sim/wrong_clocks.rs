//! Any number of clocks stand still or jump. What was acknowledged is still seen, and followed.

use hopwire_check::probe;
use hopwire_directory::{Command, Credential};
use hopwire_model::{Caller, Digest, HistoryId, NodeId, Role, Time};
use hopwire_node::{Priority, Request, Tolerance};
use hopwire_protocol::{Answer, Failure, Found};
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, World};
use hopwire_sim::{Batch, Plan, Trial};

use crate::stage::*;

const WITNESSES: [NodeId; 3] = DIRECTORY;

fn replica(controller: u16, region: usize) -> NodeId {
    spread(controller)[region]
}

fn open(cell: &str) -> Request {
    send(cell, probe::OPEN, &[], "open")
}

/// Asks `node` until it has served a GET of `cell`, which `id` opened, and a transaction that
/// shares no controller with it. Failures are allowed meanwhile.
#[track_caller]
fn demand_that_it_is_followed(world: &mut World, node: NodeId, cell: &str, id: HistoryId) {
    let end = world.now() + ms(30_000);
    for other in cells(world, 2) {
        let (read, later) = (world.ask(node, get(cell)), world.ask(node, open(&other)));
        match (&read, &later) {
            (Answer::Found { found: Found::Object(None), .. }, _) => panic!("a stale 404"),
            (_, Answer::Settled { receipt, .. }) if receipt.history_id < id => {
                panic!("{} began after {id} was acknowledged", receipt.history_id)
            }
            (Answer::Found { .. }, Answer::Settled { .. }) => return,
            _ => assert!(world.now() < end, "it does not recover: {read:?}, {later:?}"),
        }
        world.run_for(ms(100));
    }
}

#[test]
fn a_region_that_stood_still_does_not_vouch_for_itself() {
    let mut world = stage();
    let cell = cells(&world, 0).next().unwrap();
    let region = region(&world, 2).into_iter();
    region.for_each(|node| world.freeze(node, ms(3_000)));
    world.run_for(ms(1_500));
    let id = settled(world.ask(replica(0, 0), open(&cell)));
    demand_that_it_is_followed(&mut world, replica(1, 2), &cell, id);
}

#[test]
fn two_witnesses_that_stood_still_do_not_take_time_back() {
    let mut world = stage();
    let cell = cells(&world, 0).next().unwrap();
    let wakes = world.now() + ms(3_000);
    WITNESSES[1..].iter().for_each(|&witness| world.freeze(witness, ms(3_000)));
    world.run_for(ms(2_500));
    let id = settled(world.ask(replica(0, 0), open(&cell)));
    world.run_for((wakes + ms(600)).saturating_sub(world.now()));
    demand_that_it_is_followed(&mut world, replica(1, 1), &cell, id);
}

/// The jump comes before the request, or while its date is on the way. The next polls are lost.
#[test]
fn a_gateway_whose_clock_jumps_ahead_acknowledges_nothing_early() {
    for jumps_after in [ms(0), ms(45)] {
        let mut world = stage();
        let (cell, gateway) = (cells(&world, 0).next().unwrap(), replica(1, 2));
        let ticket = (!jumps_after.is_zero()).then(|| world.request(gateway, open(&cell)));
        world.run_for(jumps_after);
        let cut = Cut { until: world.now() + ms(300), holds_messages: false };
        world.sever(&[gateway], &WITNESSES, cut);
        world.advance_clock(gateway, ms(700));
        ticket.unwrap_or_else(|| world.request(gateway, open(&cell)));
        let Some(Notice::Answered(_, answer)) = world.run_until(world.now() + ms(5_000)) else {
            panic!("no answer")
        };
        demand_that_it_is_followed(&mut world, replica(1, 0), &cell, settled(answer));
    }
}

/// Two witnesses are ahead, and acknowledge a time that the third is far from. One then restarts,
/// hears only the third, and has its silence cut short by its clock.
#[test]
fn a_witness_that_restarts_never_shows_less_than_before() {
    let mut world = stage();
    let (cell, [_, restarted, ahead]) = (cells(&world, 0).next().unwrap(), WITNESSES);
    [restarted, ahead].into_iter().for_each(|witness| world.advance_clock(witness, ms(4_500)));
    world.run_for(ms(700));
    let id = settled(world.ask(replica(0, 0), open(&cell)));
    world.crash(restarted, Death::Killed, ms(1));
    world.run_for(ms(700));
    let cut = Cut { until: world.now() + ms(5_000), holds_messages: false };
    world.sever(&[ahead], &[restarted], cut);
    world.run_for(ms(100));
    world.advance_clock(restarted, ms(7_000));
    world.run_for(ms(1_200));
    demand_that_it_is_followed(&mut world, replica(1, 0), &cell, id);
}

#[test]
fn one_witness_whose_clock_gains_a_day_does_not_take_the_others_with_it() {
    for (turn, witness) in WITNESSES.into_iter().cycle().take(30).enumerate() {
        let mut world = stage();
        world.run_for(ms(17 * turn as u64));
        let before = world.cluster_time();
        world.advance_clock(witness, 24 * FOR_GOOD);
        world.run_for(ms(20_000));
        let passed = world.cluster_time().since(before);
        assert!((ms(19_000)..ms(21_000)).contains(&passed), "{passed:?} in turn {turn}");
    }
}

/// The leap is decided after about 15 s, and made when the leases have run out, 6 s later.
#[test]
fn nor_does_it_when_a_leap_is_due() {
    for (turn, witness) in WITNESSES.into_iter().cycle().take(18).enumerate() {
        let mut world = stage();
        let (before, began) = (world.cluster_time(), world.now());
        world.placement().nodes().for_each(|node| world.set_wall_error(node, 10_000_000_000));
        world.run_for(ms(14_000 + 500 * turn as u64));
        world.advance_clock(witness, 24 * FOR_GOOD);
        world.run_for(ms(30_000));
        let gained = world.cluster_time().since(before + (world.now() - began));
        assert!((ms(9_000)..ms(11_000)).contains(&gained), "{gained:?} in turn {turn}");
    }
}

/// As at seed 43002643: it was outvoted, so its lease runs out just after the leap is decided.
#[test]
fn a_witness_that_leaps_first_is_not_ready_until_the_others_have_and_stops_nothing() {
    let mut world = stage();
    let (cell, [.., first]) = (cells(&world, 0).next().unwrap(), WITNESSES);
    world.placement().nodes().for_each(|node| world.set_wall_error(node, 10_000_000_000));
    world.run_for(ms(10_500));
    world.advance_clock(first, ms(20));
    world.run_for(ms(7_000));
    settled(world.ask(replica(0, 0), open(&cell)));
    assert!(!world.status(first).unwrap().ready);
    world.run_for(ms(6_000));
    assert!(WITNESSES.iter().all(|&witness| world.status(witness).unwrap().ready));
}

/// Nobody is granted a ceiling meanwhile, so it may be the first to resume.
#[test]
fn nor_when_it_is_cut_off_for_a_moment_beside_a_dead_one() {
    for (turn, witness) in WITNESSES.into_iter().cycle().take(12).enumerate() {
        let mut world = stage();
        world.run_for(ms(200 * turn as u64));
        let before = world.cluster_time();
        world.advance_clock(witness, 24 * FOR_GOOD);
        world.isolate(&[witness], Cut { until: world.now() + ms(1_500), holds_messages: false });
        world.crash(sibling(&world, witness, 1), Death::Killed, FOR_GOOD);
        world.run_for(ms(30_000));
        let passed = world.cluster_time().since(before);
        assert!((ms(29_000)..ms(37_000)).contains(&passed), "{passed:?} in turn {turn}");
    }
}

#[test]
fn witnesses_that_were_cut_apart_lose_no_time_even_if_the_wall_clocks_are_behind() {
    for holds_messages in [false, true] {
        let mut world = stage();
        world.placement().nodes().for_each(|node| world.set_wall_error(node, -3_600_000_000_000));
        world.run_for(ms(1_000));
        let before = world.cluster_time();
        let cut = Cut { until: world.now() + ms(100_000), holds_messages };
        WITNESSES.into_iter().for_each(|witness| world.isolate(&[witness], cut));
        world.run_for(ms(112_000));
        let passed = world.cluster_time().since(before);
        assert!((ms(111_000)..ms(113_000)).contains(&passed), "{passed:?}");
    }
}

#[test]
fn not_even_a_receipt_is_shown_for_a_token_that_was_revoked_while_a_region_stood_still() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let (hash, caller) = (Digest::of(b"token"), Caller { role: Role::Operator, name: "o".into() });
    let record = |world: &mut World, revoked| {
        let (caller, issued, expires) = (caller.clone(), Time(0), Time::MAX);
        let command = Command::Record(vec![Credential {
            hash,
            caller,
            issued,
            expires,
            revoked,
            attributes: None,
        }]);
        let answer = world.ask(WITNESSES[0], Request::Command(command, FOUNDER));
        assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
    };
    let resend = |world: &mut World| {
        let mut request = open(&cell);
        let Request::Send { call, .. } = &mut request else { unreachable!() };
        call.token = Some(hash);
        world.ask(replica(1, 2), request)
    };
    record(&mut world, false);
    settled(resend(&mut world));
    let region = region(&world, 2).into_iter();
    region.for_each(|node| world.freeze(node, ms(600)));
    record(&mut world, true);
    let answer = resend(&mut world);
    assert!(matches!(answer, Answer::Failed(Failure::OutOfDate)), "{answer:?}");
}

#[test]
fn one_fast_witness_is_outvoted_and_named_even_after_the_directory_restarts() {
    let mut world = stage();
    let mut fresh = cells(&world, 0);
    let mut demand_service = |world: &mut World| {
        for cell in fresh.by_ref().take(20) {
            let began = world.now();
            settled(world.ask(replica(0, 0), open(&cell)));
            assert!(world.now() - began < ms(500), "it took {:?}", world.now() - began);
        }
    };
    let suspect = |world: &World| world.status(replica(1, 1)).unwrap().wrong_clock;
    assert_eq!(suspect(&world), None);
    world.set_drift(WITNESSES[0], 50_000);
    world.run_for(ms(4_000));
    demand_service(&mut world);
    assert_eq!(suspect(&world), Some(WITNESSES[0]));
    for (turn, witness) in (0..).zip(WITNESSES) {
        world.crash(witness, Death::Killed, ms(1 + 500 * turn));
    }
    world.run_for(ms(20_000));
    demand_service(&mut world);
    world.set_drift(WITNESSES[0], 0);
    world.run_for(ms(80_000));
    assert_eq!(suspect(&world), None);
}

/// Its probes of its siblings then seemed quicker than any will again.
#[test]
fn a_clock_that_once_ran_slow_does_not_make_an_idle_cluster_overloaded() {
    let tolerance = Tolerance { lag: ms(8), trickle: 0.2 };
    let mut world = stage_planned(Plan { tolerance, ..Plan::ordinary(1, 3) });
    let gateway = replica(0, 1);
    for drift_ppm in [-300_000, 0] {
        world.set_drift(gateway, drift_ppm);
        world.run_for(ms(10_000));
    }
    for cell in cells(&world, 0).take(100) {
        let mut request = open(&cell);
        let Request::Send { priority, .. } = &mut request else { unreachable!() };
        *priority = Priority::threshold_at(1);
        world.request(gateway, request);
        world.run_for(ms(20));
        assert!(!world.has_threshold(gateway));
    }
}

/// A gateway that has lost a lane's reply knows its own receipt by the send that it names.
#[test]
fn no_two_sends_bear_the_same_name() {
    let mut world = stage();
    for (cell, name) in cells(&world, 0).take(4_200).zip(["one", "other"].into_iter().cycle()) {
        let caller = Caller { role: Role::Operator, name: name.into() };
        world.request(GATEWAY, send_as(caller, &cell, probe::OPEN, &[], "open"));
    }
    let names = world.run_for(ms(5_000)).into_iter().filter_map(|notice| match notice {
        Notice::Answered(_, Answer::Settled { receipt, .. }) => Some(receipt.record.send.serial),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(names).len(), 4_200);
}

#[test]
fn storms_of_wild_clocks_keep_every_promise() {
    let draw = |seed| Plan::draw(seed).with(Trial::WildClocks);
    let batch = Batch::run_plans(&Vec::from_iter(0..100), draw, None);
    assert!(batch.failed.is_empty(), "{batch}");
}
