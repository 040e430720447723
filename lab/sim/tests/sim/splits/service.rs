//! What carries on across a split: letters, lanes and everyday load.

use std::collections::BTreeMap;

use hopwire_balancer::{ReplicaLoad, Report, Rules};
use hopwire_model::Reason;
use hopwire_model::encoding::encode;
use hopwire_protocol::{Message, ToNode};
use hopwire_sim::Plan;
use hopwire_sim::world::Death;

use super::*;

/// Sends one every 10 ms, from before the order until after the split. Returns how long the slowest took.
fn split_under(world: &mut World, mut request: impl FnMut(usize) -> Request) -> Duration {
    let (mut began, mut slowest) = (BTreeMap::new(), Duration::ZERO);
    for turn in 0..300 {
        if turn < 150 {
            began.insert(world.request(GATEWAY, request(turn)).unwrap(), world.now());
        }
        if turn == 50 {
            order_split(world);
        }
        for notice in world.run_for(ms(10)) {
            let Notice::Answered(ticket, answer) = notice else { panic!("{notice:?}") };
            if let Some(began) = began.remove(&ticket) {
                settled(answer);
                slowest = slowest.max(world.now() - began);
            }
        }
    }
    assert!(began.is_empty() && is_confirmed(world));
    slowest
}

#[test]
fn work_in_the_childs_half_waits_under_a_second_and_none_of_it_goes_to_a_lane() {
    let mut world = stage();
    let mut fresh = upper_cells(&world).zip(cells(&world, 1));
    let slowest = split_under(&mut world, |_| {
        let (upper, other) = fresh.next().unwrap();
        send(&upper, probe::OPEN, &[format!("create {other}")], "pair")
    });
    // The half must drain, and the child must be granted its first term and open it.
    assert!(slowest < ms(850), "{slowest:?}");
    let coverage = world.coverage();
    assert!(coverage.times(Counter::BarredForSplit) > 0);
    assert_eq!(coverage.times(Counter::HandedOver), 0);
}

#[test]
fn work_in_the_parents_half_does_not_wait() {
    let mut world = stage();
    let mut fresh = cells(&world, 0).filter(|cell| key(cell) < MIDDLE);
    let slowest = split_under(&mut world, |_| send(&fresh.next().unwrap(), probe::OPEN, &[], "k"));
    assert!(slowest < ms(150) + BACKING, "{slowest:?}");
}

#[test]
fn a_lane_that_owns_hot_objects_in_both_halves_loses_no_transaction() {
    let (mut world, Cells { lower, upper, .. }) = stage_with_halves();
    let slowest = split_under(&mut world, |turn| append(&[&lower, &upper], &turn.to_string()));
    assert!(slowest < ms(1_000), "{slowest:?}");
    assert!(world.coverage().times(Counter::BatchCommitted) > 5);
    assert_eq!(history(&mut world, &lower), history(&mut world, &upper));
    await_drained(&mut world);
    world.demand_a_whole_record();
}

#[test]
fn letters_go_with_their_sender_and_arrive_once() {
    let (mut world, Cells { lower, upper, other }) = stage_with_halves();
    let post = |from: &String, key: &str| {
        send(from, probe::RUN, &[format!("post {other} 0 append {other}")], key)
    };
    cut_off(&mut world, 1);
    settled(world.ask(GATEWAY, post(&upper, "first")));
    settled(world.ask(GATEWAY, post(&lower, "stays")));
    split(&mut world);
    settled(world.ask(GATEWAY, post(&upper, "second")));
    world.run_for(ms(200));
    let waiting =
        |it: ControllerId| world.replica(leader(&world, it.0), it).unwrap().letters.waiting;
    assert_eq!([PARENT, CHILD].map(waiting), [1, 2]);

    world.crash(leader(&world, CHILD.0), Death::Killed, ms(500));
    world.heal();
    world.run_for(ms(10_000));
    await_drained(&mut world);
    assert_eq!(history(&mut world, &other).len(), 4);
}

#[test]
fn the_leader_splits_where_the_load_is() {
    let mut world = stage();
    let busy = Vec::from_iter(upper_cells(&world).take(40));
    busy.iter().for_each(|cell| open(&mut world, cell));
    let step = world.placement().split_step(PARENT, None);
    take_step(&mut world, step);
    run_until(&mut world, is_confirmed);
    let moved = busy.iter().filter(|cell| world.placement().owner_of_key(key(cell)) == CHILD);
    assert_eq!(moved.count(), 20);
}

#[test]
fn a_cancelled_timer_is_forgotten_though_its_targets_controller_has_split() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let timer = [format!("post {upper} 3600000 append {upper}")];
    let Answer::Settled { receipt, .. } =
        world.ask(GATEWAY, send(&other, probe::RUN, &timer, "set"))
    else {
        panic!()
    };
    let letter = receipt.record.appended.iter().find(|it| it.is_letter()).unwrap();
    world.run_for(ms(200));
    split(&mut world);
    settled(world.ask(GATEWAY, send(&other, probe::RUN, &[format!("cancel {letter}")], "cancel")));
    await_drained(&mut world);
}

/// A simulated turn takes no time by its node's clock, so the reports of being busy are put in by hand.
#[test]
fn the_balancer_splits_a_controller_whose_turns_are_nearly_full() {
    let mut world = stage_planned(Plan { balancing: Rules::default(), ..Plan::ordinary(1, 3) });
    let replica = ReplicaLoad { controller: PARENT, log_bytes_per_second: 10 << 20, busy: 0.9 };
    let report = Report { is_ready: true, cores: 8, replicas: vec![replica], ..Report::default() };
    let report = encode(&Message::Node(ToNode::Load(report.into())));
    while !is_confirmed(&world) {
        assert!(world.now() < ms(30_000), "it has not been split");
        for from in world.replicas(PARENT) {
            DIRECTORY.into_iter().for_each(|to| world.forge(from, to, &report));
        }
        world.run_for(ms(10));
    }
    assert_eq!(world.placement().parent(CHILD), Some(PARENT));
}

#[test]
fn a_child_hosts_the_lane_if_no_founder_can() {
    let (mut world, cells) = stage_with_halves();
    split(&mut world);
    let (group, after) = (CHILD.into(), world.placement().replicas(CHILD).epoch);
    let (nodes, leader, reason) = (DIRECTORY.into(), GATEWAY, Reason::Load);
    take_step(&mut world, Step::Order { group, after, nodes, leader, reason });
    await_drained(&mut world);
    for node in world.others(&DIRECTORY) {
        world.crash(node, Death::Killed, FOR_GOOD);
    }
    world.run_for(ms(3_000));
    assert_both_commit(&mut world, &[&cells.upper]);
}
