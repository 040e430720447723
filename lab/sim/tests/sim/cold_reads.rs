//! Reads of history that is on the disk and not in memory.

use hopwire_check::probe;
use hopwire_model::{ControllerId, HistoryId, Seq};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Reader, Scan};
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Plan, StoragePlan};
use serde_json::json;

use crate::archive::needing_the_past;
use crate::shares::{by, stage_post};
use crate::stage::*;

#[test]
fn many_cold_reads_at_once_are_not_all_tried_again_for_each_one_that_is_answered() {
    const READS: u64 = 500;
    let storage = StoragePlan::forgetful();
    let mut world = stage_planned(Plan { storage, ..Plan::ordinary(1, 3) });
    let [cell, ..] = open_cells(&mut world);
    let first = settled(world.ask(GATEWAY, append(&[&cell], "first")));
    settled(world.ask(GATEWAY, append(&[&cell], "second")));
    world.run_for(ms(1_000));
    for serial in 0..READS {
        let query = Query::Object(cell.parse().unwrap());
        let at = Some(HistoryId { time: first.time + ms(1), serial });
        let read = Request::Read {
            query,
            at,
            priority: Priority::FIRST,
            timeout: ms(5_000),
            reader: Reader::unlimited(),
        };
        world.request(GATEWAY, read);
    }
    let is_found = |it: &Notice| matches!(it, Notice::Answered(_, Answer::Found { .. }));
    assert_eq!(world.run_for(ms(300)).into_iter().filter(is_found).count() as u64, READS);
    let deferred = world.reads_deferred(ControllerId(0).into());
    assert!((READS..10 * READS).contains(&deferred), "{deferred}");
}

#[test]
fn a_program_goes_on_to_the_next_replica_if_one_is_slow_to_read() {
    let mut plan = Plan { storage: StoragePlan::forgetful(), ..Plan::ordinary(1, 3) };
    // It gives up before the slow disk could be taken for a stalled one.
    (plan.timing.run_patience, plan.timing.give_up_after) = (ms(200), ms(600));
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    let first = settled(world.ask(GATEWAY, append(&[&cell], "first")));
    settled(world.ask(GATEWAY, append(&[&cell], "second")));
    world.run_for(ms(1_000));
    let replicas = world.replicas(ControllerId(0));
    let slow = *replicas.iter().find(|&&node| node != leader(&world, 0)).unwrap();
    world.slow_disk(slow, ms(100_000), ms(5_000));
    let [_, _, program, _] = needing_the_past(&cell, first);
    settled(world.ask(slow, program));
}

/// One after another, these reads would take longer than a program waits at a replica.
#[test]
fn a_program_reads_many_changed_objects_at_an_older_cut_from_slow_disks() {
    let mut world =
        stage_planned(Plan { storage: StoragePlan::forgetful(), ..Plan::ordinary(1, 3) });
    world.deploy(probe::INTERPRETER);
    let home = owned(&world, 0, "gen_page").next().unwrap();
    let pages = Vec::from_iter(owned(&world, 1, "gen_page").take(500));
    let each = |step: &str| Vec::from_iter(pages.iter().map(|it| step.replace('%', it))).join("; ");
    let run = |message, script, key| send(&home, message, &[format!("do {script}")], key);
    let cut = settled(world.ask(GATEWAY, run(probe::OPEN, each("make %; store % a 1"), "first")));
    settled(world.ask(GATEWAY, run(probe::RUN, each("store % a 2"), "second")));
    world.run_for(ms(3_000));
    for node in world.replicas(ControllerId(1)) {
        world.slow_disk(node, ms(100), FOR_GOOD);
    }
    let script = [each(&format!("fetch % {cut}")), each(&format!("past % a x {cut}"))].join("; ");
    let answer = world.ask(GATEWAY, run(probe::RUN, script, "read"));
    assert_eq!(crate::gathering::result(answer)[1], "1,".repeat(500));
    assert!(world.reads_deferred(ControllerId(1).into()) >= 500, "they were in memory");
}

/// With so many boxes on one controller, whose past is soon in no cache.
fn stage_boxes(count: usize, bytes: usize, slow_jobs: f64) -> (World, Vec<String>, HistoryId) {
    let storage =
        StoragePlan { memory_bytes: 0, segment_bytes: 256 << 10, slow_jobs, ..Default::default() };
    let (mut world, [first, ..]) = stage_post(Plan { storage, ..Plan::ordinary(1, 3) });
    let boxes = Vec::from_iter(owned(&world, 0, "box").filter(|it| *it != first).take(count));
    for object in &boxes {
        settled(world.ask(GATEWAY, by("acme", object, "open", json!({}), "open")));
    }
    let write = by("acme", &first, "write", json!({"boxes": boxes, "bytes": bytes}), "write");
    let written = settled(world.ask(GATEWAY, write));
    (world, boxes, written)
}

fn add_to_all(world: &mut World, boxes: &[String], times: usize) {
    for key in 0..times {
        let hear = by("acme", &boxes[0], "hear", json!({"others": boxes[1..]}), &key.to_string());
        world.request(GATEWAY, hear);
        world.run_for(ms(5));
    }
    world.run_for(ms(3_000));
}

fn read_at_once(
    world: &mut World,
    pages: impl Iterator<Item = (Query, Option<HistoryId>)>,
) -> Vec<Found> {
    let (priority, timeout, mut count) = (Priority::FIRST, ms(40_000), 0);
    for (query, at) in pages {
        let reader = Reader::unlimited();
        world.request(GATEWAY, Request::Read { query, at, priority, timeout, reader });
        count += 1;
    }
    let deadline = world.now() + 2 * timeout;
    let next = |_| match world.run_until(deadline) {
        Some(Notice::Answered(_, Answer::Found { found, .. })) => found,
        other => panic!("{other:?}"),
    };
    (0..count).map(next).collect()
}

/// A store keeps 32 MiB of its answers, and these pages add up to several times as much.
#[test]
fn many_pages_of_history_at_once_all_come_whole() {
    let (mut world, boxes, _) = stage_boxes(3, 800, 0.0);
    add_to_all(&mut world, &boxes, 1_000);
    let page = |(object, after): (&String, u64)| {
        (Query::History { object: object.parse().unwrap(), after: Seq(after), limit: 800 }, None)
    };
    let pages = boxes.iter().flat_map(|it| (0..40).map(move |after| (it, after))).map(page);
    for found in read_at_once(&mut world, pages) {
        let Found::History(entries) = found else { panic!("{found:?}") };
        let first = entries[0].seq.0;
        assert!(entries.iter().map(|it| it.seq.0).eq(first..first + 800));
    }
}

/// A store keeps an answer for five seconds, and this page takes longer.
#[test]
fn so_does_a_page_of_a_list_at_an_older_cut_from_slow_disks() {
    let (mut world, boxes, written) = stage_boxes(200, 2_400, 1.0);
    world.run_for(ms(100));
    add_to_all(&mut world, &boxes, 2);
    let keys = world.placement().range(ControllerId(0));
    let scan = Scan::Kind { kind: "box".into(), after: None, limit: 256 };
    let page = (Query::Scan(keys, scan), Some(HistoryId::cut_at(written.time + ms(1))));
    let began = world.now();
    let found = read_at_once(&mut world, [page].into_iter());
    let [Found::Kind { living, stopped_at: None, .. }] = &found[..] else { panic!("{found:?}") };
    assert!(living.len() == 201 && living.is_sorted_by(|a, b| a.0 < b.0));
    assert!(world.now() > began + ms(6_000), "it took only {:?}", world.now() - began);
}
