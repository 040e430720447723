//! One link loses all that is sent over it, while the way back is busy.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::{GroupId, NodeId};
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Notice, World};

use crate::stage::*;

fn cut(world: &mut World, from: NodeId, to: NodeId) {
    world.sever(&[from], &[to], Cut { until: world.now() + FOR_GOOD, holds_messages: false });
}

/// Sends a transaction that starts at the first of `cells`, while `talker` keeps asking
/// every node for its status. Returns whether it has committed after `span_ms`.
fn commits(world: &mut World, talker: NodeId, cells: &[&String], span_ms: u64) -> bool {
    let ticket = world.request(GATEWAY, append(cells, &world.now().as_millis().to_string()));
    let mut notices = world.run_for(DATING);
    for _ in 0..span_ms / 50 {
        world.request(talker, hopwire_node::Request::Survey);
        notices.extend(world.run_for(ms(50)));
    }
    notices
        .iter()
        .any(|n| matches!(n, Notice::Answered(t, a) if Some(*t) == ticket && is_committed(a)))
}

/// How long that transaction takes, to the next millisecond.
fn time_to_commit(world: &mut World, talker: NodeId, cells: &[&String]) -> Duration {
    let ticket = world.request(GATEWAY, append(cells, &world.now().as_millis().to_string()));
    let is_commit =
        |it: &Notice| matches!(it, Notice::Answered(t, a) if Some(*t) == ticket && is_committed(a));
    let took = (1..2_000).map(ms).find(|&took| {
        if took.checked_sub(DATING).is_some_and(|it| it.as_millis() % 50 == 1) {
            world.request(talker, hopwire_node::Request::Survey);
        }
        world.run_for(ms(1)).iter().any(is_commit)
    });
    took.expect("it commits")
}

#[test]
fn a_gateway_or_a_hop_goes_round_a_node_that_talks_but_does_not_hear_until_it_hears_again() {
    for link in 0..3 {
        // The same world twice, so that measuring it changes nothing in the scene.
        let (mut world, mut uncut) = (stage(), stage());
        let (start, end) = (near(&world, 0), near(&world, 2));
        let (from, to) = [(GATEWAY, start), (start, end), (GATEWAY, leader(&world, 0))][link];
        let [first, _, last] = open_cells(&mut world);
        open_cells(&mut uncut);
        let healthy = time_to_commit(&mut uncut, to, &[&first, &last]);
        assert!(healthy < DATING + ms(150) + 2 * BACKING, "{healthy:?} with no fault");
        cut(&mut world, from, to);
        commits(&mut world, to, &[&first, &last], 2_500);
        assert!(commits(&mut world, to, &[&first, &last], 400), "from {from:?} to {to:?}");
        assert_eq!(world.coverage().times(Counter::FoundDeaf), 1);

        world.heal();
        world.run_for(ms(500));
        let healed = time_to_commit(&mut world, to, &[&first, &last]);
        assert!(healed <= healthy + ms(20), "from {from:?} to {to:?}: {healed:?}, not {healthy:?}");
    }
}

#[test]
fn a_program_that_cannot_get_home_from_its_last_stop_is_launched_in_another_region() {
    let mut world = stage();
    let [first, _, last] = open_cells(&mut world);
    let last_stop = near(&world, 2);
    cut(&mut world, last_stop, GATEWAY);
    assert!(is_committed(&world.ask(GATEWAY, append(&[&first, &last], "far"))));
}

/// Two replicas of controller 1, with its leader, talk but do not hear. The third still runs programs.
fn stage_with_a_deaf_majority() -> (World, [String; 3], NodeId) {
    let mut world = stage();
    let (cells, leader) = (open_cells(&mut world), leader(&world, 1));
    let [second, third] = [1, 2].map(|step| sibling(&world, leader, step));
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&world.others(&[leader, second]), &[leader, second], cut);
    let gateway = DIRECTORY[usize::from(region_of(&world, third))];
    (world, cells, gateway)
}

#[test]
fn a_lane_that_waits_in_vain_for_a_leader_does_not_call_it_contention() {
    let (mut world, cells, gateway) = stage_with_a_deaf_majority();
    for round in 0..4 {
        for key in 0..3 {
            world.request(gateway, append(&[&cells[1], &cells[0]], &format!("{round} {key}")));
        }
        let notices = world.run_for(ms(5_100));
        let is_told = |notice: &Notice| matches!(notice, Notice::Answered(_, Answer::Failed(Failure::Unreachable(it))) if it.0 == 1);
        assert!(round == 0 || notices.iter().all(is_told), "{notices:?}");
    }
    assert!(world.coverage().times(Counter::HandOverReturned) > 0);
}

#[test]
fn letters_that_need_a_leader_that_is_deaf_stay_out_of_the_lane() {
    let (mut world, [hot, lost, _], gateway) = stage_with_a_deaf_majority();
    for sender in cells(&world, 0).skip(1).take(4) {
        let steps = [format!("post {hot} now copy {lost} {hot}")];
        settled(world.ask(gateway, send(&sender, probe::OPEN, &steps, "post")));
    }
    world.run_for(ms(8_000));
    let before = world.coverage();
    world.run_for(ms(10_000));
    let since = |counter| world.coverage().times(counter) - before.times(counter);
    assert!(since(Counter::DeliveryFailed) > 0);
    assert_eq!(since(Counter::HandedOver), 0);
}

#[test]
fn the_directory_does_not_log_each_repeat_that_a_cut_has_held() {
    let mut world = stage_planned(Plan { has_small_directory: false, ..Plan::ordinary(1, 3) });
    world.run_for(ms(20_000));
    let leader = world.leader(GroupId::Directory).expect("it has one");
    let muted = [1, 2].map(|steps| sibling(&world, leader, steps));
    let others = Vec::from_iter(world.placement().nodes().filter(|node| !muted.contains(node)));
    world.sever(&muted, &others, Cut { until: world.now() + ms(60_000), holds_messages: true });
    world.run_for(ms(59_900));
    let before = world.replica(leader, GroupId::Directory).unwrap().consensus.last.index;
    world.run_for(ms(1_000));
    let logged = world.replica(leader, GroupId::Directory).unwrap().consensus.last.index - before;
    assert!(logged < 100, "it logged {logged} entries");
}
