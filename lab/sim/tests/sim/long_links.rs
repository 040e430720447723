//! A mix of contended work, with deployments, on links up to as long as the timeouts are said to suit.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_lane::ProgramId;
use hopwire_model::{ControllerId, Layout};
use hopwire_node::{Request, Timing};
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Cluster, Plan};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

fn stage_far(layout: Layout, link_ms: u64) -> World {
    let cluster = Cluster::apart(3, layout);
    stage_planned(Plan { cluster, link_delay: ms(link_ms), ..Plan::ordinary(1, 3) })
}

/// Opens so many cells on each controller, after the first `skipped`.
fn open(world: &mut World, skipped: usize, each: usize) -> Vec<String> {
    let all = Vec::from_iter((0..3).flat_map(|it| cells(world, it).skip(skipped).take(each)));
    all.iter().for_each(|cell| _ = world.request(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    world.run_for(ms(3_000));
    all
}

/// A hundred requests a second, through any node, and a deployment every four seconds. Returns each
/// that did not settle, of those that were sent after `grace`.
fn mix(
    world: &mut World,
    seed: u64,
    grace: Duration,
    fault: impl FnOnce(&mut World),
) -> Vec<String> {
    let (hot, tight, cold) = (open(world, 0, 2), open(world, 2, 2), open(world, 4, 40));
    let (mut nodes, random) = (world.others(&[]), &mut ChaCha8Rng::seed_from_u64(seed));
    let (mut open, mut failed) = (BTreeMap::new(), Vec::new());
    let judged_from = world.now() + grace;
    fault(world);
    nodes.retain(|&node| world.status(node).is_some());
    for number in 0..2_100 {
        let mut steps = Vec::new();
        for _ in 0..random.random_range(1..=3) {
            let [hot, from, to, cold] = [&hot, &tight, &tight, &cold].map(|it| it.choose(random));
            let [hot, from, to, cold] = [hot, from, to, cold].map(Option::unwrap);
            steps.push(match random.random_range(0..10) {
                0..3 => format!("append {hot}"),
                3 => format!("read {hot}"),
                4 | 5 => format!("offer {from} {to} 60"),
                6 => format!("append {cold}"),
                7 => format!("read {cold}"),
                8 => format!("force {cold} {to} 1"),
                // It calls `now()`.
                _ => format!("post {cold} 3600000 read {cold}"),
            });
        }
        if number < 1_600 {
            let addressed = steps[0].split(' ').nth(1).unwrap();
            let request = send(addressed, probe::RUN, &steps, &number.to_string());
            let ticket = world.request(*nodes.choose(random).unwrap(), request).unwrap();
            open.extend((world.now() >= judged_from).then_some((ticket, (world.now(), steps))));
        }
        if [400, 800, 1_200].contains(&number) {
            let module = if number == 800 { probe::MODULE } else { probe::NEXT_MODULE };
            let deploy = hopwire_sim::deployment_of(module);
            world.request(GATEWAY, Request::Command(deploy, FOUNDER));
        }
        for notice in world.run_for(ms(10)) {
            if let Notice::Answered(ticket, answer) = notice
                && let Some((sent, steps)) = open.remove(&ticket)
            {
                let took = world.now() - sent;
                if !matches!(answer, Answer::Settled { .. }) {
                    failed.push(format!("{steps:?} at {sent:.1?}: {answer:?} after {took:.1?}"));
                }
            }
        }
    }
    assert!(open.is_empty());
    failed
}

pub fn cut_two_regions_apart(world: &mut World, spared: u8) {
    let map = world.placement();
    let region = |it| Vec::from_iter(map.nodes().filter(|&n| map.region(n).0 == it));
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    let (one, other) = (region((spared + 1) % 3), region((spared + 2) % 3));
    world.cut(&one, &other, cut);
    world.cut(&other, &one, cut);
}

#[test]
fn hot_objects_are_not_contended_for_a_deployment_or_the_length_of_the_links() {
    for layout in [Layout::Homed, Layout::Spread] {
        for link_ms in [0, 30, 100] {
            let failed = mix(&mut stage_far(layout, link_ms), 1, ms(0), |_| {});
            assert!(failed.is_empty(), "{layout:?}, {link_ms} ms: {failed:#?}");
        }
    }
}

/// A round trip then takes 400 ms. One that runs twice, for a deployment, needs most of its 5 s.
fn all_settle_on_a_detour(layout: Layout, spared: u8, seed: u64) {
    let world = &mut stage_far(layout, 100);
    let failed = mix(world, seed, ms(5_000), |world| cut_two_regions_apart(world, spared));
    assert!(failed.is_empty(), "{layout:?}, by way of region {spared}: {failed:#?}");
}

#[test]
fn none_fails_while_two_far_regions_are_cut_apart() {
    for layout in [Layout::Homed, Layout::Spread] {
        (0..3).for_each(|spared| all_settle_on_a_detour(layout, spared, 1));
    }
}

#[test]
fn a_query_outwaits_a_vote_that_goes_by_a_detour() {
    all_settle_on_a_detour(Layout::Homed, 1, 3);
}

#[test]
fn a_program_that_has_missed_its_time_on_a_detour_is_dated_with_time_to_spare() {
    all_settle_on_a_detour(Layout::Homed, 2, 6);
}

/// The links alone take all of the 600 ms for which votes are usually waited.
#[test]
fn votes_on_a_detour_have_time_for_their_syncs() {
    let world = &mut stage_far(Layout::Spread, 100);
    let failed = mix(world, 1, ms(5_000), |world| {
        cut_two_regions_apart(world, 2);
        world.others(&[]).into_iter().for_each(|node| world.slow_disk(node, ms(60), FOR_GOOD));
    });
    let is_refused = |it: &&String| it.contains("Unreachable") || it.contains("Overloaded");
    let refused = Vec::from_iter(failed.iter().filter(is_refused));
    assert!(refused.is_empty(), "{refused:#?}");
}

/// Each is at a gateway that has yet to learn what its message needs, while reads raise the floors.
/// The way round is a little slow.
#[test]
fn no_program_misses_its_time_for_the_length_of_a_detour() {
    let mut world = stage_far(Layout::Spread, 100);
    let cells = open_cells(&mut world);
    cut_two_regions_apart(&mut world, 2);
    let (bearers, gateways): (Vec<_>, Vec<_>) =
        world.others(&DIRECTORY).into_iter().partition(|&node| region_of(&world, node) == 2);
    world.throttle(&gateways, &bearers, ms(60));
    world.run_for(ms(5_000));
    for (number, node) in gateways.into_iter().enumerate() {
        let far = 1 - u16::from(region_of(&world, node));
        let cell = &cells[usize::from(far)];
        let steps = [format!("post {cell} 3600000 read {cell}")];
        world.request(node, send(cell, probe::RUN, &steps, &number.to_string()));
        for _ in 0..150 {
            world.request(leader(&world, far), get(cell));
            world.run_for(ms(10));
        }
    }
    assert_eq!(world.coverage().times(Counter::Mistimed), 0);
}

/// The longer wait for votes is only for a leader that is heard.
#[test]
fn a_silent_leader_holds_up_a_lane_no_longer_on_long_links() {
    for lost in 0..3 {
        let mut world = stage_far(Layout::Spread, 100);
        let cells = open_cells(&mut world);
        for key in 0..3 {
            world.request(GATEWAY, append(&cells.each_ref(), &key.to_string()));
        }
        world.ambush = Some((Sign::Batch, 0));
        let deadline = world.now() + ms(5_000);
        let host = loop {
            if let Notice::Sprung { node, .. } = world.run_until(deadline).expect("no batch") {
                break node;
            }
        };
        if controller_on(&world, host) == lost {
            continue;
        }
        cut_off(&mut world, lost);
        let before = world.status(host).unwrap().counters.get(&Counter::Withdrawn).copied();
        world.run_for(ms(720));
        assert!(world.status(host).unwrap().counters.get(&Counter::Withdrawn).copied() > before);
    }
}

/// Its hand-overs were remembered for four times as long as a gateway usually waits for the lane.
#[test]
fn a_long_wait_for_a_lane_grows_by_only_so_much_on_a_detour() {
    let timing = Timing { lane_timeout: ms(4_000), ..Timing::default() };
    let plan = Plan { timing, link_delay: ms(100), ..Plan::ordinary(1, 3) };
    let mut world = stage_planned(plan);
    let cells = open_cells(&mut world);
    cut_two_regions_apart(&mut world, 2);
    for round in 0..4 {
        for node in world.others(&[]) {
            world.request(node, append(&[&cells[0]], &format!("{round} {node:?}")));
        }
        world.run_for(ms(2_000));
    }
    assert!(world.coverage().times(Counter::HandedOver) > 0);
    world.run_for(ms(10_000));
    for node in [0, 1, 2].map(|controller| leader(&world, controller)) {
        assert_eq!(world.footprint(node).unwrap()["hand-overs"], 0);
    }
}

/// How each of sixty programs goes to and fro over the detour.
#[derive(Clone, Copy)]
struct Crossings {
    round_trips: usize,
    calls_now: bool,
}

/// The programs share no object, and others' reads raise the floors meanwhile. Returns the answers
/// of those that did not commit.
fn cross_every_region(
    Crossings { round_trips, calls_now }: Crossings,
    is_redeployed: bool,
) -> Vec<Answer> {
    let mut world = stage_far(Layout::Homed, 100);
    let own = 60 * round_trips;
    let cells = open(&mut world, 0, own + 2);
    let cell = |controller: usize, number: usize| &cells[(own + 2) * controller + number];
    cut_two_regions_apart(&mut world, 2);
    let (mut tickets, mut answers) = (Vec::new(), Vec::new());
    for round in 0..180_usize {
        let key = round.to_string();
        for it in 0..3 {
            world.request(DIRECTORY[it], append(&[cell(it, own)], &key));
            world.request(DIRECTORY[(it + 1) % 3], get(cell(it, own + 1)));
        }
        if let Some(number @ 0..60) = round.checked_sub(60) {
            let first = cell(1, round_trips * number);
            let mut steps = vec![match calls_now {
                true => format!("post {first} 3600000 read {first}"),
                false => format!("append {first}"),
            }];
            let to_and_fro = (0..round_trips).flat_map(|nth| [(1, nth), (0, nth)]).skip(1);
            for (controller, nth) in to_and_fro.chain([(2, 0)]) {
                steps.push(format!("append {}", cell(controller, round_trips * number + nth)));
            }
            let request = send(first, probe::RUN, &steps, &key);
            tickets.extend(world.request(DIRECTORY[0], request));
        }
        if is_redeployed && round == 95 {
            let deploy = hopwire_sim::deployment_of(probe::NEXT_MODULE);
            world.request(GATEWAY, Request::Command(deploy, FOUNDER));
        }
        answers.extend(world.run_for(ms(100)).into_iter().filter_map(|notice| match notice {
            Notice::Answered(ticket, answer) if tickets.contains(&ticket) => Some(answer),
            _ => None,
        }));
    }
    assert_eq!(answers.len(), 60);
    answers.retain(|answer| !is_committed(answer));
    answers
}

/// Open: see journal/bugs/hot-objects-on-long-links.md. Each misses its time, and has none for a second run.
#[test]
#[should_panic(expected = "`now()` cost")]
fn a_program_that_calls_now_and_crosses_every_region_settles_in_time() {
    let failed = cross_every_region(Crossings { round_trips: 6, calls_now: false }, false);
    assert!(failed.is_empty(), "they fail even without it: {failed:?}");
    let failed = cross_every_region(Crossings { round_trips: 6, calls_now: true }, false);
    assert!(failed.is_empty(), "`now()` cost {} requests: {failed:?}", failed.len());
    // In a mix of shorter programs, about one seed of these shows it.
    (2..30).for_each(|seed| all_settle_on_a_detour(Layout::Homed, 2, seed));
}

fn demand_that_a_deployment_fails_none(crossings: Crossings) {
    let failed = cross_every_region(crossings, false);
    assert!(failed.is_empty(), "they fail even without one: {failed:?}");
    let failed = cross_every_region(crossings, true);
    assert!(failed.is_empty(), "a deployment cost {} requests: {failed:?}", failed.len());
}

/// Open: see journal/bugs/hot-objects-on-long-links.md. Each misses its time, and so is run twice. A
/// deployment has those that are under way run a third time, for which none has the time.
#[test]
#[should_panic(expected = "a deployment cost")]
fn a_deployment_fails_no_program_that_calls_now_and_crosses_every_region() {
    demand_that_a_deployment_fails_none(Crossings { round_trips: 3, calls_now: true });
}

/// Fifty sends a second to busy cells, none of which calls `now()`. Returns those that failed.
fn plain_sends_on_a_detour(sync_ms: u64, jitter_ms: u64, is_redeployed: bool) -> Vec<Answer> {
    let mut world = stage_far(Layout::Spread, 100);
    let (cells, all, mut failed) = (open(&mut world, 0, 2), world.others(&[]), Vec::new());
    cut_two_regions_apart(&mut world, 2);
    all.iter().for_each(|&node| world.slow_disk(node, ms(sync_ms), FOR_GOOD));
    world.network.weather.jitter = ms(jitter_ms);
    for turn in 0..1_500 {
        let request = append(&[&cells[turn % 5], &cells[5]], &turn.to_string());
        world.request(all[turn % all.len()], request);
        if is_redeployed && turn == 900 {
            let deploy = hopwire_sim::deployment_of(probe::NEXT_MODULE);
            world.request(GATEWAY, Request::Command(deploy, FOUNDER));
        }
        failed.extend(world.run_for(ms(20)).into_iter().filter_map(|notice| match notice {
            Notice::Answered(_, answer @ Answer::Failed(_)) if turn > 600 => Some(answer),
            _ => None,
        }));
    }
    failed
}

/// Open: see journal/bugs/hot-objects-on-long-links.md.
#[test]
#[should_panic(expected = "a deployment cost")]
fn a_deployment_on_a_detour_fails_no_plain_send() {
    demand_that_a_deployment_fails_none(Crossings { round_trips: 6, calls_now: false });
    // Short sends to busy cells show it at about one of these.
    for sync_ms in (60..=140).step_by(10) {
        let failed = plain_sends_on_a_detour(sync_ms, 0, true);
        let is_to_blame =
            !failed.is_empty() && plain_sends_on_a_detour(sync_ms, 0, false).is_empty();
        assert!(!is_to_blame, "a deployment cost {} requests: {failed:?}", failed.len());
    }
}

/// Open: see journal/bugs/long-link-is-not-kept-avoided.md.
#[test]
#[should_panic(expected = "jitter cost")]
fn busy_cells_on_a_detour_bear_messages_that_overtake_each_other() {
    let failed = plain_sends_on_a_detour(0, 10, false).len();
    assert!(failed < 9, "jitter cost {failed} of 900 requests");
}

/// Nothing else comes from the lane's node meanwhile, so only a ping shows that it lives.
#[test]
fn a_quiet_lane_beyond_a_detour_is_not_taken_for_dead() {
    for spared in 0..3 {
        let mut world = stage_far(Layout::Spread, 100);
        let cells = open_cells(&mut world);
        cut_two_regions_apart(&mut world, spared);
        let mut before = 0;
        for round in 0..8 {
            if round == 3 {
                before = world.coverage().times(Counter::HandOverUnanswered);
            }
            for (number, node) in world.others(&[]).into_iter().enumerate() {
                world.request(node, append(&[&cells[0]], &format!("{round}-{number}")));
            }
            world.run_for(ms(5_000));
        }
        assert_eq!(world.coverage().times(Counter::HandOverUnanswered), before, "region {spared}");
    }
}

#[test]
fn a_line_keeps_up_with_three_letters_in_two_seconds() {
    let mut world = stage_far(Layout::Spread, 100);
    let [from, to, _] = open_cells(&mut world);
    let steps = [format!("post {to} now append {to}")];
    for key in 0..90 {
        world.request(GATEWAY, send(&from, probe::RUN, &steps, &key.to_string()));
        world.run_for(ms(667));
    }
    let waiting = world.footprint(leader(&world, 0)).unwrap()["letters"];
    assert!(waiting <= 5, "the line fell behind by {waiting} letters");
}

/// Sixty payments by controller 0, through the region of a follower of its that is dead. That region's
/// programs run in another, and each vote and seal waits for the directory: three round trips in all.
fn all_pay_beside_a_dead_follower(plan: Plan, payee: usize) {
    for seat in [1, 2] {
        let mut world = stage_planned(plan.clone());
        let cells = open(&mut world, 0, 12);
        let leader = leader(&world, 0);
        let dead = sibling(&world, leader, seat);
        world.crash(dead, Death::Killed, FOR_GOOD);
        world.run_for(ms(6_000));
        let gateways = [DIRECTORY[0], world.replicas(ControllerId(1))[0]];
        let mut notices = Vec::new();
        for number in 0..60 {
            let (from, to) = (&cells[number % 12], &cells[12 * payee + (number + 1) % 12]);
            let steps = [format!("pay {from} {to} 1")];
            let gateway = sibling(&world, gateways[number % 2], region_of(&world, dead));
            world.request(gateway, send(from, probe::RUN, &steps, &number.to_string()));
            notices.extend(world.run_for(ms(300)));
        }
        notices.extend(world.run_for(ms(5_000)));
        assert_eq!(notices.len(), 60);
        notices.retain(|it| !matches!(it, Notice::Answered(_, answer) if is_committed(answer)));
        assert!(notices.is_empty(), "{dead:?} is dead, and {payee} is paid: {notices:#?}");
    }
}

#[test]
fn a_dead_follower_costs_its_region_no_payment() {
    for payee in 0..3 {
        let plan = Plan { link_delay: ms(100), sync_delay: ms(5), ..Plan::ordinary(1, 3) };
        all_pay_beside_a_dead_follower(plan, payee);
    }
}

/// The wait is enough for a whole group.
#[test]
fn nor_does_it_if_votes_are_to_be_waited_for_only_briefly() {
    let timing = Timing { withdraw_after: ms(160), inquire_after: ms(170), ..Timing::default() };
    for payee in 0..3 {
        all_pay_beside_a_dead_follower(Plan { timing, ..Plan::ordinary(1, 3) }, payee);
    }
}

/// The wait is enough for a whole group and its two syncs, but not for the directory's two as well.
#[test]
fn nor_does_it_if_the_syncs_take_up_the_rest_of_that_wait() {
    let timing = Timing { withdraw_after: ms(270), inquire_after: ms(280), ..Timing::default() };
    for payee in 0..3 {
        let plan = Plan { timing, sync_delay: ms(25), ..Plan::ordinary(1, 3) };
        all_pay_beside_a_dead_follower(plan, payee);
    }
}

/// A batch's vote and seal then take a second or more, and the next is dated while they last.
fn mix_beside_a_dead_follower(controller: u16, seat: u8) -> Vec<String> {
    mix(&mut stage_far(Layout::Spread, 100), 1, ms(5_000), |world| {
        let leader = leader(world, controller);
        world.crash(sibling(world, leader, seat), Death::Killed, FOR_GOOD);
    })
}

#[test]
fn a_dead_follower_costs_no_request_for_a_hot_object() {
    for (controller, seat) in [(0, 1), (0, 2), (1, 1), (2, 2)] {
        let failed = mix_beside_a_dead_follower(controller, seat);
        assert!(failed.is_empty(), "follower {seat} of {controller}: {failed:#?}");
    }
}

/// It would have reported the votes.
#[test]
fn nor_does_one_in_the_lanes_region() {
    let failed = [(1, 2), (2, 1)].map(|(of, seat)| mix_beside_a_dead_follower(of, seat)).concat();
    assert!(failed.is_empty(), "a few timed out: {failed:#?}");
}

/// Three nodes hold every group, so each sync of a vote waits for another group's.
#[test]
fn no_vote_is_withdrawn_for_the_syncs_of_groups_that_share_their_disks() {
    let timing = Timing { withdraw_after: ms(180), ..Timing::default() };
    let cluster = Cluster { nodes: 3, regions: 3, controllers: 3, layout: Layout::Spread };
    let (link_delay, sync_delay) = (ms(1), ms(20));
    let plan = Plan { timing, cluster, link_delay, sync_delay, ..Plan::ordinary(1, 3) };
    let mut world = stage_planned(plan);
    let cells = open(&mut world, 0, 30);
    world.crash(OTHER_GATEWAY, Death::Killed, FOR_GOOD);
    world.run_for(ms(6_000));
    let before = world.coverage().times(Counter::Withdrawn);
    for turn in 0..300 {
        let cells = [0, 30, 60].map(|first| &cells[first + turn % 30]);
        world.request(GATEWAY, append(&cells, &turn.to_string()));
        world.run_for(ms(40));
    }
    assert_eq!(world.coverage().times(Counter::Withdrawn), before);
}

/// Every group is then short. A vote or a seal crosses four times: to its leader, to the follower, to the
/// directory and back.
#[test]
fn a_payment_takes_five_round_trips_while_a_region_is_lost() {
    for lost in 0..3 {
        let mut world = stage_planned(Plan { has_small_directory: false, ..Plan::ordinary(1, 3) });
        let (cells, dead) = (open_cells(&mut world), region(&world, lost));
        dead.iter().for_each(|&node| world.crash(node, Death::Killed, FOR_GOOD));
        world.run_for(ms(8_000));
        for gateway in world.others(&dead) {
            world.run_for(ms(300));
            let began = world.now();
            settled(world.ask(gateway, append(&cells.each_ref(), &format!("{gateway:?}"))));
            let took = world.now() - began;
            assert!(
                took < DATING + ms(2 * 4 * 30 + 30),
                "{took:?} at {gateway:?}, without region {lost}"
            );
        }
    }
}

/// The lane's host seals at once, and has the directory decide before the short group's seal is in.
#[test]
fn a_lane_does_not_take_a_short_group_for_silent() {
    let timing = Timing { withdraw_after: ms(150), inquire_after: ms(160), ..Timing::default() };
    let plan = Plan { timing, cluster: Cluster::apart(3, Layout::Homed), ..Plan::ordinary(1, 3) };
    for place in [1, 2] {
        let mut world = stage_planned(Plan { sync_delay: ms(5), ..plan.clone() });
        let short = ProgramId::named("probe").hosts(&world.placement()).nth(place).unwrap().0;
        let cell = &open_cells(&mut world)[usize::from(short)];
        world.crash(sibling(&world, leader(&world, short), 1), Death::Killed, FOR_GOOD);
        world.throttle(&world.replicas(ControllerId(short)), &DIRECTORY, ms(30));
        world.run_for(ms(6_000));
        for turn in 0..50 {
            world.request(GATEWAY, append(&[cell], &turn.to_string()));
            world.run_for(ms(100));
        }
        let counts = [Counter::HandOverReturned, Counter::BatchFell, Counter::BatchCommitted];
        let counts = counts.map(|it| world.coverage().times(it));
        assert!(matches!(counts, [0, 0, (1..)]), "{counts:?}");
    }
}
