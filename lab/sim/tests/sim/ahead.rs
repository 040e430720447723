//! With homed placement a program ends far from its gateway, and its last stop sends prepares.

use hopwire_check::probe;
use hopwire_model::{ControllerId, Layout, NodeId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Cut, Death, Notice, World};
use hopwire_sim::{Cluster, Plan};

use crate::stage::*;

/// A cell in the gateway's region, and one on controller 2, which is in another.
fn homed() -> (World, String, String) {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
    let [_, near, far] = open_cells(&mut world);
    (world, near, far)
}

/// The way out, and then the vote and the wait for the clock, which overlap the way home. The date and
/// the seal come on top.
#[test]
fn a_trip_to_one_other_region_takes_three_crossings_and_not_four() {
    let (mut world, near, far) = homed();
    let began = world.now();
    assert!(is_committed(&world.ask(GATEWAY, append(&[&near, &far], "trip"))));
    assert!(world.now() - began < DATING + SEALING / 2 + ms(110), "{:?}", world.now() - began);
}

#[test]
fn a_program_that_never_comes_home_commits_nothing_though_it_sent_prepares() {
    let (mut world, near, far) = homed();
    let before = world.coverage().times(Counter::PreparedAhead);
    let cut = Cut { until: world.now() + ms(3_000), holds_messages: false };
    world.sever(&world.replicas(ControllerId(2)), &[GATEWAY], cut);
    world.request(GATEWAY, within(ms(400), append(&[&near, &far], "lost")));
    let notices = world.run_for(ms(4_000));
    assert!(matches!(&notices[..], [Notice::Answered(_, Answer::Failed(_))]), "{notices:?}");
    assert_eq!(world.coverage().times(Counter::PreparedAhead), before + 1);
    assert_eq!(pending(&world, 2), 0);
    assert_eq!(history(&mut world, &far), ["open"]);
}

fn hasty(mut request: Request, timeout_ms: u64) -> Request {
    if let Request::Send { timeout, .. } = &mut request {
        *timeout = ms(timeout_ms);
    }
    request
}

/// Its client stops waiting while the program is away.
#[test]
fn a_stream_of_requests_that_time_out_keeps_nobody_from_what_they_read() {
    let (mut world, near, far) = homed();
    let before = world.coverage().times(Counter::PreparedAhead);
    let (read, mut notices, mut freeze) = ([format!("read {far}")], Vec::new(), None);
    for turn in 0..400 {
        world.request(GATEWAY, hasty(send(&near, probe::RUN, &read, &turn.to_string()), 75));
        if turn == 100 {
            freeze = world.request(OTHER_GATEWAY, append(&[&far], "freeze"));
        }
        notices.extend(world.run_for(ms(5)));
    }
    assert!(world.coverage().times(Counter::PreparedAhead) > before + 50);
    let is_frozen = |notice: &Notice| matches!(notice, Notice::Answered(ticket, it) if Some(*ticket) == freeze && is_committed(it));
    assert!(notices.iter().any(is_frozen));
}

#[test]
fn a_gateway_ends_an_attempt_that_was_sent_ahead_for_its_earlier_life() {
    let (mut world, near, far) = homed();
    let steps = [format!("append {near}"), format!("read {far}")];
    world.request(GATEWAY, send(&near, probe::RUN, &steps, "twice"));
    let home = catch_homecoming(&mut world);
    world.crash(GATEWAY, Death::PowerCut, ms(50));
    world.run_for(ms(100));
    assert_eq!(pending(&world, 2), 1);
    world.forge(home.0, GATEWAY, &home.1);
    world.run_for(ms(300));
    assert_eq!(pending(&world, 2), 0);
}

#[test]
fn a_program_that_comes_home_again_undoes_nothing() {
    for after_ms in (0..250).step_by(10) {
        let (mut world, near, far) = homed();
        world.request(GATEWAY, append(&[&near, &far], "once"));
        let (from, home) = catch_homecoming(&mut world);
        let mut notices = world.run_for(ms(35 + after_ms));
        world.forge(from, GATEWAY, &home);
        notices.extend(world.run_for(ms(1_000)));
        assert!(matches!(&notices[..], [Notice::Answered(_, it)] if is_committed(it)));
        for cell in [near, far] {
            assert_eq!(history(&mut world, &cell), ["open", "once"]);
        }
    }
}

fn catch_homecoming(world: &mut World) -> (NodeId, Vec<u8>) {
    let caught = (0..1_000).find_map(|_| {
        world.run_for(ms(1));
        homecoming(world)
    });
    caught.expect("no program went home")
}
