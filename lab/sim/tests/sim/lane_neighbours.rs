//! What one caller's trouble costs the others in its lane.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_lane::{ProgramId, Reply, Return};
use hopwire_model::{Caller, ControllerId, Role};
use hopwire_node::Request;
use hopwire_protocol::{
    Answer, AttemptStatus, Counter, Failure, LeaderRequest, Message, Report, ToGateway, ToLane,
};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Notice, Sign, World};

use crate::stage::*;

/// Appends to `hot` a hundred times a second, with the requests of `others` beside each, and
/// demands that every append commits. Returns the longest wait.
fn appends_beside(
    world: &mut World,
    hot: &String,
    others: impl Fn(&str) -> Vec<Request>,
) -> Duration {
    let (mut open, mut longest) = (BTreeMap::new(), Duration::ZERO);
    for number in 0..600 {
        let (gateway, key) = (DIRECTORY[number % 2 * 2], number.to_string());
        if number < 300 {
            open.insert(world.request(gateway, append(&[hot], &key)).unwrap(), world.now());
            others(&key).into_iter().for_each(|other| _ = world.request(gateway, other));
        }
        for notice in world.run_for(ms(10)) {
            if let Notice::Answered(ticket, answer) = notice
                && let Some(sent) = open.remove(&ticket)
            {
                assert!(is_committed(&answer), "{answer:?}");
                longest = longest.max(world.now() - sent);
            }
        }
    }
    assert!(open.is_empty());
    longest
}

fn open(world: &mut World, cell: String) -> String {
    assert!(is_committed(&world.ask(GATEWAY, send(&cell, probe::OPEN, &[], "open"))));
    cell
}

/// Each controller says No to a batch, and a lane hears only the first.
#[test]
fn a_firm_that_has_no_room_for_letters_anywhere_does_not_starve_the_lane() {
    let longest = beside_a_firm_without_room(Plan::ordinary(1, 12));
    assert!(longest < SEALING + 2 * BACKING + ms(500), "an append took {longest:?}");
}

/// With these seeds, three or more batches in a row bring the lane new controllers as the flood begins.
#[test]
fn nor_does_it_when_its_controllers_join_the_lane_a_few_at_a_time() {
    for seed in [2, 14] {
        let longest = beside_a_firm_without_room(Plan::ordinary(seed, 12));
        assert!(longest < SEALING + 2 * BACKING + ms(500), "seed {seed}: {longest:?}");
    }
}

#[test]
fn nor_does_it_on_the_longest_links() {
    let longest = beside_a_firm_without_room(Plan { link_delay: ms(100), ..Plan::ordinary(1, 12) });
    assert!(longest < ms(2_500), "an append took {longest:?}");
}

fn beside_a_firm_without_room(plan: Plan) -> Duration {
    let mut world = stage_planned(with_room_for_letters(5, plan));
    let senders = Vec::from_iter((0..12).map(|owner| cells(&world, owner).next().unwrap()));
    let senders = Vec::from_iter(senders.into_iter().map(|cell| open(&mut world, cell)));
    let hot = cells(&world, 0).nth(1).unwrap();
    let hot = open(&mut world, hot);
    let flood = |key: &str| {
        let post = |cell: &String| {
            let steps = [format!("append {cell}"), format!("post {cell} 3600000 read {cell}")];
            let firm = Caller { role: Role::Operator, name: "flood".into() };
            send_as(firm, cell, probe::RUN, &steps, key)
        };
        senders.iter().filter(|_| key.ends_with(['0', '5'])).map(post).collect()
    };
    let longest = appends_beside(&mut world, &hot, flood);
    let [fell, committed] =
        [Counter::BatchFell, Counter::BatchCommitted].map(|it| world.coverage().times(it));
    assert!(2 * fell <= committed, "{fell} batches fell, and {committed} committed");
    assert!(world.coverage().times(Counter::LettersTurnedAway) > 0);
    longest
}

/// Sends a timer from `cell`, by way of the lane that has `hot`.
fn post_in_lane(world: &mut World, hot: &String, cell: &String, key: &str) -> Answer {
    let steps = [format!("append {hot}"), format!("post {cell} 3600000 read {cell}")];
    let handed_over = world.coverage().times(Counter::HandedOver);
    let answer = world.ask(GATEWAY, send(cell, probe::RUN, &steps, key));
    assert!(world.coverage().times(Counter::HandedOver) > handed_over);
    answer
}

/// The lane has just learnt that the firm has no room at the first of these cells, and is empty.
/// It remembers that for longer than a gateway goes on trying. The last cell is hot.
fn after_a_post_without_room() -> (World, [String; 3]) {
    let mut plan = with_room_for_letters(5, Plan { link_delay: ms(1), ..Plan::ordinary(1, 3) });
    (plan.timing.lane.patience, plan.timing.lane_timeout) = (ms(1_000), ms(3_600));
    plan.timing.give_up_after = ms(450);
    let mut world = stage_planned(plan);
    let all = open_cells(&mut world);
    let [full, _, hot] = &all;
    let steps = [format!("post {full} 3600000 read {full}")];
    for key in 0..4 {
        settled(world.ask(GATEWAY, send(full, probe::RUN, &steps, &key.to_string())));
    }
    (0..5).for_each(|key| _ = world.request(GATEWAY, append(&[hot], &format!("rival {key}"))));
    world.run_for(ms(100));
    let answer = post_in_lane(&mut world, hot, full, "one too many");
    assert!(matches!(answer, Answer::Failed(Failure::Contended(_))), "{answer:?}");
    (world, all)
}

#[test]
fn a_post_that_is_alone_in_its_lane_is_refused_only_by_a_vote() {
    let (mut world, [full, _, hot]) = after_a_post_without_room();
    let turned_away = world.coverage().times(Counter::LettersTurnedAway);
    let answer = post_in_lane(&mut world, &hot, &full, "another");
    assert!(matches!(answer, Answer::Failed(Failure::Contended(_))), "{answer:?}");
    assert!(world.coverage().times(Counter::LettersTurnedAway) > turned_away, "nobody was asked");
}

#[test]
fn and_so_it_commits_where_its_firm_has_room() {
    let (mut world, [_, roomy, hot]) = after_a_post_without_room();
    settled(post_in_lane(&mut world, &hot, &roomy, "elsewhere"));
}

/// A voter that gives no reason for its No is taken for silent.
#[test]
fn a_lane_hears_why_a_batch_fell_though_the_voters_nearest_replica_is_cut_off() {
    let mut world = stage_planned(with_room_for_letters(5, Plan::ordinary(1, 3)));
    let (all, map) = (open_cells(&mut world), world.placement());
    let host = ProgramId::named("probe").hosts(&map).next().unwrap();
    let region = map.region(leader(&world, host.0));
    let voter = (0..3).find(|&it| map.region(leader(&world, it)) != region).unwrap();
    let mut near = Vec::from(world.replicas(ControllerId(voter)));
    near.retain(|&it| map.region(it) == region);
    let (gateway, cell) = (leader(&world, voter), &all[usize::from(voter)]);
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.isolate(&near, cut);
    let steps = [format!("append {cell}"), format!("post {cell} 3600000 read {cell}")];
    for key in 0..100 {
        world.request(gateway, send(cell, probe::RUN, &steps, &key.to_string()));
        for notice in world.run_for(ms(50)) {
            let is_blamed =
                matches!(notice, Notice::Answered(_, Answer::Failed(Failure::Unreachable(_))));
            assert!(!is_blamed, "a healthy controller was blamed");
        }
    }
    assert!(world.coverage().times(Counter::BatchFell) > 0);
}

#[test]
fn and_though_every_first_report_of_the_no_is_lost() {
    let mut world = stage_planned(with_room_for_letters(5, Plan::ordinary(1, 3)));
    let all = open_cells(&mut world);
    let host = ProgramId::named("probe").hosts(&world.placement()).next().unwrap();
    let cell = &all[usize::from(host.0 + 1) % 3];
    let steps = [format!("append {cell}"), format!("post {cell} 3600000 read {cell}")];
    for key in 0..4 {
        settled(world.ask(GATEWAY, send(cell, probe::RUN, &steps, &key.to_string())));
    }
    world.run_for(ms(500));
    // Rivals make the cell hot, so that the next gets its No in a batch.
    (0..5).for_each(|key| _ = world.request(GATEWAY, append(&[cell], &format!("rival {key}"))));
    world.run_for(ms(700));
    world.request(GATEWAY, send(cell, probe::RUN, &steps, "one too many"));
    run_until_shown(&mut world, Sign::Batch, 1);
    world.lose_all(Sign::Report);
    world.run_for(ms(190));
    assert!(world.coverage().times(Counter::LettersTurnedAway) > 0);
    world.heal();
    run_until_shown(&mut world, Sign::LaneReply, 1);
    let (.., reply) = in_flight(&world, |message| Sign::of(message) == Some(Sign::LaneReply));
    let Message::Gateway(_, ToGateway::LaneReply(_, reply)) = reply else { unreachable!() };
    assert!(matches!(reply, Reply::Returned(Return::Refused)), "{reply:?}");
}

/// A batch has a key that was used after its reservation had lapsed. A No that named no object would
/// count against its firm's letters.
#[test]
fn a_no_for_a_used_key_is_not_taken_for_one_about_room() {
    let mut world = stage();
    let all = open_cells(&mut world);
    let host = ProgramId::named("probe").hosts(&world.placement()).next().unwrap();
    let cell = &all[usize::from(host.0 + 1) % 3];
    (0..5).for_each(|key| _ = world.request(GATEWAY, append(&[cell], &format!("rival {key}"))));
    world.run_for(ms(700));
    world.request(GATEWAY, append(&[cell], "used"));
    run_until_sent(&mut world, Sign::Batch);
    let (voter, mut batch) = prepare_in_flight(&world, Sign::Batch);
    world.run_for(ms(500));
    batch.attempt.time = world.cluster_time();
    batch.parts[0].claims.clear();
    world.allow_lies();
    forge_request(
        &mut world,
        batch.coordinator.address,
        voter.0,
        LeaderRequest::Prepare(batch.into()),
    );
    run_until_sent(&mut world, Sign::Report);
    let (.., report) = in_flight(&world, |message| Sign::of(message) == Some(Sign::Report));
    let Message::Lane(_, ToLane::Report(Report { status: AttemptStatus::Aborted(objections), .. })) =
        report
    else {
        panic!("its key was used twice")
    };
    assert_eq!(objections[0].object(), Some(&cell.parse().unwrap()));
}
