//! Reads of history that is on the disk and not in memory.

use hopwire_check::probe;
use hopwire_model::{ControllerId, HistoryId};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Query};
use hopwire_sim::world::Notice;
use hopwire_sim::{Plan, StoragePlan};

use crate::archive::needing_the_past;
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
            reader: hopwire_protocol::Reader::unlimited(),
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
