//! A read at a cut that is still to come costs other readers no time, and the log one entry.

use hopwire_model::{ControllerId, HistoryId};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Query};
use hopwire_sim::world::{Notice, World};

use crate::stage::*;

fn get_ahead(world: &World, cell: &str, milliseconds: u64) -> Request {
    let at = Some(HistoryId::cut_at(world.cluster_time() + ms(milliseconds)));
    let query = Query::Object(cell.parse().unwrap());
    Request::Read {
        query,
        at,
        priority: Priority::FIRST,
        timeout: ms(5_000),
        reader: hopwire_protocol::Reader::unlimited(),
    }
}

fn found(notices: Vec<Notice>) -> usize {
    notices.iter().filter(|it| matches!(it, Notice::Answered(_, Answer::Found { .. }))).count()
}

#[test]
fn a_read_at_a_future_cut_delays_no_other_read() {
    for node in spread(0) {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let time_a_read = |world: &mut World| {
            let began = world.now();
            assert!(matches!(world.ask(node, get(&cell)), Answer::Found { .. }));
            world.now() - began
        };
        let alone = time_a_read(&mut world);
        world.request(node, get_ahead(&world, &cell, 900));
        world.run_for(ms(100));
        let beside = time_a_read(&mut world);
        assert!(beside < alone + ms(30), "{node:?}: {beside:?}, and {alone:?} alone");
        assert_eq!(found(world.run_for(ms(1_500))), 1);
    }
}

#[test]
fn the_leader_logs_only_the_floors_that_readers_wait_for() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let logged = |world: &World| replica_on(world, leader(world, 0)).consensus.last.index;
    let (before, [_, one, other]) = (logged(&world), world.replicas(ControllerId(0)));
    world.request(one, get_ahead(&world, &cell, 900));
    world.request(other, get_ahead(&world, &cell, 300));
    assert_eq!(found(world.run_for(ms(1_500))), 2);
    let entries = logged(&world) - before;
    assert!(entries < 10, "two reads cost {entries} entries");
}
