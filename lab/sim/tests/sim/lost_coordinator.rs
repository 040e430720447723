//! A coordinator dies in the middle of thousands of commits, and never comes back.

use hopwire_check::probe;
use hopwire_lane::ProgramId;
use hopwire_model::encoding::encode;
use hopwire_model::{ControllerId, Layout};
use hopwire_node::{Request, Timing};
use hopwire_protocol::{Answer, AttemptStatus, Counter, Found, LeaderRequest, Report, Task};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Cluster, Plan};

use crate::stage::*;

const TRANSACTIONS: usize = 4_000;

/// Each transaction creates a pair of cells, one on controller 0 and one on controller 1.
fn pairs(world: &World) -> Vec<(String, String)> {
    cells(world, 0).zip(cells(world, 1)).take(TRANSACTIONS).collect()
}

fn create((first, second): &(String, String)) -> Request {
    send(first, probe::OPEN, &[format!("create {second}")], "pair")
}

/// The answers, in the order of the requests.
fn ask_all(world: &mut World, requests: impl Iterator<Item = Request>) -> Vec<Answer> {
    requests.for_each(|request| assert!(world.request(OTHER_GATEWAY, request).is_some()));
    let answered = |notice| match notice {
        Notice::Answered(ticket, answer) => (ticket, answer),
        other => panic!("{other:?}"),
    };
    let mut answers: Vec<_> = world.run_for(ms(2_000)).into_iter().map(answered).collect();
    assert_eq!(answers.len(), TRANSACTIONS);
    answers.sort_by_key(|(ticket, _)| *ticket);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

/// How many pairs exist. Half of one must not.
fn count_pairs(world: &mut World) -> usize {
    let pairs = pairs(world);
    let exists = |answer| match answer {
        Answer::Found { found: Found::Object(entry), .. } => entry.is_some(),
        other => panic!("{other:?}"),
    };
    let firsts = ask_all(world, pairs.iter().map(|(first, _)| get(first)));
    let seconds = ask_all(world, pairs.iter().map(|(_, second)| get(second)));
    let [firsts, seconds] =
        [firsts, seconds].map(|all| Vec::from_iter(all.into_iter().map(exists)));
    assert!(firsts == seconds, "half of a transaction was applied");
    firsts.into_iter().filter(|exists| *exists).count()
}

/// Stops once all that the coordinator had sent has arrived.
fn crash_coordinator_after(sign: Sign, times: u32) -> World {
    let mut world = stage();
    pairs(&world).iter().for_each(|pair| assert!(world.request(GATEWAY, create(pair)).is_some()));
    run_until_shown(&mut world, sign, times);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(300));
    world
}

/// How many each of the two participants has logged, the fewer first.
fn seals(world: &World) -> [usize; 2] {
    let counters = |controller| world.status(leader(world, controller)).unwrap().counters;
    let mut seals = [0, 1].map(|controller| counters(controller)[&Counter::Sealed] as usize);
    seals.sort();
    seals
}

/// Seals leave a bundle at a time, so one participant is usually ahead. This is the first number from
/// 3,500 on at which both have had as many.
fn even_seals() -> usize {
    seals(&crash_coordinator_after(Sign::Seal, 2 * 3_500))[1]
}

/// Returns how many transactions the participants committed by themselves.
fn lose_coordinator_after(sign: Sign, times: u32) -> usize {
    recover(crash_coordinator_after(sign, times))
}

fn recover(mut world: World) -> usize {
    let pairs = pairs(&world);
    assert!(pending(&world, 0) >= 3_000 && pending(&world, 1) >= 3_000);
    world.run_for(ms(1_700));
    assert_eq!((pending(&world, 0), pending(&world, 1)), (0, 0));
    let committed = count_pairs(&mut world);

    // A second run of a committed one would be refused, since its cells exist.
    assert!(ask_all(&mut world, pairs.iter().map(create)).iter().all(is_committed));
    assert_eq!(count_pairs(&mut world), TRANSACTIONS);
    committed
}

#[test]
fn amid_its_prepares_all_abort() {
    assert_eq!(lose_coordinator_after(Sign::Prepare, 2 * 3_500 + 1), 0);
}

#[test]
fn amid_its_seals_those_that_reached_every_participant_commit_and_the_rest_abort() {
    let sealed = even_seals();
    let world = crash_coordinator_after(Sign::Seal, 2 * sealed as u32);
    assert!(seals(&world) == [sealed; 2] && sealed < TRANSACTIONS);
    assert_eq!(recover(world), sealed);
}

/// That one goes the way of the first referral. The others are as before.
#[test]
fn one_whose_seal_reached_only_one_participant_has_one_outcome() {
    let sealed = even_seals();
    let world = crash_coordinator_after(Sign::Seal, 2 * sealed as u32 + 1);
    assert_eq!(seals(&world), [sealed, sealed + 1]);
    let committed = recover(world);
    assert!((sealed..=sealed + 1).contains(&committed), "{committed}");
}

#[test]
fn so_has_each_of_a_bundle_whose_seals_reached_only_one_participant() {
    let world = crash_coordinator_after(Sign::Seal, 2 * 3_500);
    let [by_both, by_either] = seals(&world);
    assert!(by_either > by_both + 1);
    let committed = recover(world);
    assert!((by_both..=by_either).contains(&committed), "{committed}");
}

#[test]
fn amid_its_outcomes_all_commit() {
    assert_eq!(lose_coordinator_after(Sign::Outcome, 2 * 500 + 1), TRANSACTIONS);
}

/// A node that coordinated an attempt in one life may be in doubt about it in the next, and only
/// then receive a Yes that it has since had withdrawn. Both stragglers are put in by hand.
#[test]
fn a_yes_that_was_withdrawn_does_not_count_when_it_reaches_a_participant_in_doubt() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    let (in_doubt, withdrawn) = (leader(&world, 0), leader(&world, 1));
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, append(&[&first, &second], "withdrawn"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    let attempt = prepare_in_flight(&world, Sign::Prepare).1.attempt;
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    let cut = Cut { until: world.now() + ms(1_500), holds_messages: false };
    world.sever(&world.replicas(ControllerId(1)), &[in_doubt], cut);

    world.run_for(ms(600));
    forge_request(&mut world, gateway_on(in_doubt), 1, LeaderRequest::Withdraw(attempt));
    world.run_for(ms(600));
    assert_eq!((pending(&world, 0), pending(&world, 1)), (1, 0));
    let yes = Report {
        from: ControllerId(1),
        attempt,
        status: AttemptStatus::Yes(attempt.time),
        applied: Default::default(),
    };
    let yes = Task::Replica(ControllerId(0)).report(yes);
    world.forge(withdrawn, in_doubt, &encode(&yes));

    world.run_for(ms(2_000));
    assert_eq!([history(&mut world, &first), history(&mut world, &second)], [["open"], ["open"]]);
}

/// An idle gateway finds each dead replica only by handing over to it, which takes half a second.
#[test]
fn a_gateway_that_finds_one_host_of_the_lane_lost_after_another_tries_the_next() {
    let mut world = stage_planned(Plan::ordinary(1, 4));
    let program = ProgramId::named(&hopwire_vm::inspect(probe::MODULE).unwrap().name);
    let hosts = Vec::from_iter(program.hosts(&world.placement()));
    let cell = cells(&world, hosts[3].0).next().unwrap();
    settled(world.ask(GATEWAY, send(&cell, probe::OPEN, &[], "open")));
    for host in &hosts[..3] {
        let leader = leader(&world, host.0);
        for node in [leader, sibling(&world, leader, 1)] {
            world.crash(node, Death::PowerCut, FOR_GOOD);
        }
    }
    world.run_for(ms(3_000));
    assert_both_commit(&mut world, &[&cell]);
}

/// By the time that the program has run again, the gateway has forgotten that the host had no lane.
#[test]
fn a_slow_program_gets_past_a_host_of_the_lane_that_cannot_elect() {
    let timing = Timing { avoid_lane_for: ms(15), ..Timing::default() };
    for deaths in 0..3 {
        let cluster = Cluster::apart(3, Layout::Homed);
        let mut world = stage_planned(Plan { timing, cluster, ..Plan::ordinary(1, 3) });
        let hosts = Vec::from_iter(ProgramId::named("probe").hosts(&world.placement()));
        let cells = open_cells(&mut world);
        let needed = [1, 2].map(|place| &cells[usize::from(hosts[place].0)]);
        let leader = leader(&world, hosts[0].0);
        let nodes = [0, 1, 2].map(|step| sibling(&world, leader, step));
        nodes[..deaths].iter().for_each(|&node| world.crash(node, Death::Killed, FOR_GOOD));
        for (one, other) in [(0, 1), (1, 2), (2, 0)] {
            world.sever(&[nodes[one]], &[nodes[other]], for_good(&world));
        }
        world.run_for(ms(3_000));
        assert_both_commit(&mut world, &needed);
    }
}
