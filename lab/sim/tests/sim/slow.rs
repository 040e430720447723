//! Programs that cross between regions for seconds, while something that they read keeps changing.

use hopwire_check::probe;
use hopwire_model::Layout;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::Cluster;
use hopwire_sim::Plan;
use hopwire_sim::world::{Notice, World};

use crate::stage::*;

/// Returns it with `count` cells, each in another region than the last, and a cut that has them all.
fn homed(count: usize) -> (World, Vec<String>, String) {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
    let mut owned = [0, 1, 2].map(|owner| cells(&world, owner));
    let all = Vec::from_iter((0..count).map(|number| owned[number % 3].next().unwrap()));
    let opened = all.iter().map(|cell| world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    let Some(Answer::Settled { receipt, .. }) = Vec::from_iter(opened).pop() else { panic!() };
    (world, all, receipt.history_id.to_string())
}

/// The appends are too far apart to meet each other, so the cell is never marked as hot.
fn commits_beside_appends(world: &mut World, cell: &String, steps: &[String]) {
    let slow = world.request(GATEWAY, within(ms(30_000), send(cell, probe::RUN, steps, "slow")));
    let answer = (0..80).find_map(|number| {
        world.request(OTHER_GATEWAY, append(&[cell], &number.to_string()));
        world.run_for(ms(400)).into_iter().find_map(|notice| match notice {
            Notice::Answered(ticket, answer) if Some(ticket) == slow => Some(answer),
            _ => None,
        })
    });
    assert!(answer.as_ref().is_some_and(is_committed), "{answer:?}");
}

/// No grant brings those, and fetching them again would take longer than a lane waits.
#[test]
fn one_that_reads_at_a_cut_brings_what_it_read_to_the_lane() {
    let (mut world, all, cut) = homed(60);
    let recalls = all.iter().map(|cell| format!("recall {cell} {cut}"));
    let steps = Vec::from_iter([format!("append {}", all[0])].into_iter().chain(recalls));
    commits_beside_appends(&mut world, &all[0], &steps);
    assert_eq!(world.coverage().times(Counter::Scouted), 0);
}

#[test]
fn a_query_that_would_outlast_any_snapshot_transaction_commits_in_the_lane() {
    let (mut world, all, _) = homed(230);
    let steps = Vec::from_iter(all.iter().map(|cell| format!("read {cell}")));
    commits_beside_appends(&mut world, &all[0], &steps);
}
