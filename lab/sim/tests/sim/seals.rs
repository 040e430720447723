//! What the second round and the directory's decisions must not cost.

use hopwire_check::{Programs, probe};
use hopwire_model::{ControllerId, Layout, NodeId};
use hopwire_node::Limits;
use hopwire_protocol::{Answer, Counter, Found, LeaderRequest};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World, request_in};
use hopwire_sim::{Cluster, Figures, Plan, simulate_at_rate};

use crate::stage::*;

fn homed(link_ms: u64) -> World {
    let cluster = Cluster::apart(3, Layout::Homed);
    stage_planned(Plan { cluster, link_delay: ms(link_ms), ..Plan::ordinary(1, 3) })
}

fn sever(world: &mut World, these: &[NodeId], those: &[NodeId]) {
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(these, those, cut);
    world.sever(those, these, cut);
}

fn power_off(world: &mut World, controller: u16) {
    for node in world.replicas(ControllerId(controller)) {
        world.crash(node, Death::PowerCut, FOR_GOOD);
    }
}

fn decisions_kept(world: &World) -> [u32; 3] {
    DIRECTORY.map(|node| replica_on(world, node).remembered)
}

/// The other participant comes to doubt, and the directory may yet abort the attempt for it.
#[test]
fn one_seal_of_two_is_not_acknowledged() {
    let mut world = stage();
    let [sealed, unsealed, _] = open_cells(&mut world);
    world.lose_all(Sign::Referral);
    let deaf = world.replicas(ControllerId(1)).map(|node| (node, Sign::Seal));
    world.network.deaf_to.extend(deaf);
    world.request(GATEWAY, append(&[&sealed, &unsealed], "half sealed"));
    let notices = world.run_for(ms(3_000));
    assert_eq!(world.coverage().times(Counter::Sealed), 1);
    let is_acknowledged = |it: &Notice| matches!(it, Notice::Answered(_, it) if is_committed(it));
    assert!(!notices.iter().any(is_acknowledged), "{notices:?}");
}

/// No coordinator asks for that. The withdrawal comes before the seal has committed.
#[test]
fn a_sealed_yes_is_not_withdrawn() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&one, &other], "sealed"));
    run_until_sent(&mut world, Sign::Seal);
    let (.., message) = in_flight(&world, |message| Sign::of(message) == Some(Sign::Seal));
    let Some((_, &LeaderRequest::Seal(attempt, time, asker, _))) = request_in(&message) else {
        unreachable!()
    };
    for request in
        [LeaderRequest::Seal(attempt, time, asker, Vec::new()), LeaderRequest::Withdraw(attempt)]
    {
        forge_request(&mut world, gateway_on(GATEWAY), 0, request);
    }
    world.run_for(ms(3_000));
    assert_eq!([&one, &other].map(|cell| history(&mut world, cell).len()), [2, 2]);
}

/// Each program ends across the broken link, sends prepares ahead, and cannot come home.
#[test]
fn the_directory_forgets_while_a_link_between_regions_is_broken() {
    let mut world = homed(30);
    let [a, b, c] = open_cells(&mut world);
    let map = world.placement();
    let region = |it| Vec::from_iter(map.nodes().filter(|&n| map.region(n).0 == it));
    sever(&mut world, &region(1), &region(2));
    let steps = [format!("force {b} {a} 1"), format!("force {a} {c} 1")];
    for key in 0..200 {
        world.request(GATEWAY, send(&b, probe::RUN, &steps, &key.to_string()));
        world.run_for(ms(50));
    }
    world.run_for(ms(60_000));
    assert_eq!([0, 1, 2].map(|controller| pending(&world, controller)), [0; 3]);
    assert_eq!(decisions_kept(&world), [0; 3]);
}

/// The gateway has every Yes. It reaches the directory, and so do that leader's followers.
#[test]
fn a_living_gateway_frees_the_holds_of_a_leader_that_cannot_reach_the_directory() {
    let mut world = stage();
    let [near, _, lost] = open_cells(&mut world);
    let (gateway, deaf) = (world.replicas(ControllerId(1))[1], leader(&world, 0));
    sever(&mut world, &[deaf], &DIRECTORY);
    world.request(gateway, append(&[&near, &lost], "stuck"));
    run_until_shown(&mut world, Sign::Report, 2);
    power_off(&mut world, 2);
    let notices = world.run_for(ms(60_000));
    assert_eq!(pending(&world, 0), 0, "{notices:?}");
}

#[test]
fn no_batch_is_referred_without_a_fault_on_the_longest_links() {
    let mut world = homed(100);
    let cells = open_cells(&mut world);
    for key in 0..300 {
        world.request(DIRECTORY[key % 3], append(&cells.each_ref(), &key.to_string()));
        world.run_for(ms(20));
    }
    assert!(world.coverage().times(Counter::BatchCommitted) > 10);
    assert_eq!(decisions_kept(&world), [0; 3]);
}

/// They all have their Yes before the first is in the backlog. Each will copy the whole object.
#[test]
fn adds_that_come_together_keep_to_the_limit_behind_a_doubt() {
    let limits = Limits { backlog_bytes: 50_000, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [held, payer, far] = open_cells(&mut world);
    settled(world.ask(GATEWAY, append(&vec![&held; 400], "grow")));
    let Answer::Found { found: Found::Object(Some(entry)), .. } = world.ask(GATEWAY, get(&held))
    else {
        panic!("it was opened");
    };
    let size = entry.version.state.as_ref().unwrap().plain.len();
    assert!(size > 1_024, "{size}");
    let pay =
        |from: &String, key: &str| send(from, probe::RUN, &[format!("force {from} {held} 1")], key);
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, pay(&far, "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    cut_off(&mut world, 2);
    world.run_for(ms(200));
    (0..2_000).for_each(|key| _ = world.request(OTHER_GATEWAY, pay(&payer, &key.to_string())));
    world.run_for(ms(3_000));
    let adds = world.footprint(leader(&world, 0)).unwrap()["backlogged adds"];
    assert!((1..=limits.backlog_bytes / size).contains(&adds), "{adds} adds, of {size} bytes each");
}

/// No fault, 100 requests a second, and links as long as the timeouts are said to suit.
#[test]
fn contended_programs_settle_on_the_longest_links() {
    for seed in [3, 17, 25] {
        let plan = Plan { link_delay: ms(100), ..Plan::ordinary(seed, 4) };
        let plan = plan.with_programs(Programs { share: 1.0, ..Programs::draw(seed) });
        let throughput = simulate_at_rate(plan, 100.0, ms(4_000));
        let is_served = |figures: &Figures| figures.settled() == figures.sent;
        assert!(throughput.0.values().all(is_served), "seed {seed}\n{throughput}");
    }
}

/// Its participants have aborted the attempt by then. Nothing contends, and nobody is unreachable.
#[test]
fn a_gateway_that_was_paused_amid_its_votes_tries_again() {
    for are_votes_lost in [false, true] {
        let mut world = stage();
        let [first, second, _] = open_cells(&mut world);
        world.request(GATEWAY, append(&[&first, &second], "paused"));
        run_until_shown(&mut world, Sign::Prepare, 2);
        if are_votes_lost {
            let cut = Cut { until: world.now() + ms(1_900), holds_messages: false };
            world.sever(&world.others(&DIRECTORY), &[GATEWAY], cut);
        }
        world.pause(GATEWAY, ms(2_000));
        let notices = world.run_for(ms(5_000));
        assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
    }
}
