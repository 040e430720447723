//! Logs that hold plain entries, compressed ones, and both.

use std::collections::BTreeSet;

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_controller::plain_bytes;
use hopwire_directory::Command;
use hopwire_model::{ControllerId, EntryKind, GroupId, NodeId};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use hopwire_sim::world::{Death, FOUNDER, World};
use hopwire_sim::{Plan, await_drained};

use crate::stage::*;

const GROUP: GroupId = GroupId::Controller(ControllerId(0));

/// Its entry is long, and compresses to almost nothing.
fn padded_append(cells: &[String; 3], key: &str) -> Request {
    let mut steps = vec![format!("read {}", cells[1]); 200];
    steps.extend(cells[..2].iter().map(|cell| format!("append {cell}")));
    send(&cells[0], probe::RUN, &steps, key)
}

/// How many of the entries on a node's disk are compressed, and how long they all are when plain.
fn compressed_and_plain_bytes(world: &World, node: NodeId) -> (usize, usize) {
    let entries = world.log(node, GROUP).entries;
    let entries = entries.iter().filter(|it| it.kind == EntryKind::Command).map(|it| &it.data);
    let compressed = entries.clone().filter(|data| plain_bytes(data) > data.len()).count();
    (compressed, entries.map(|data| plain_bytes(data)).sum())
}

fn command(world: &mut World, command: Command) {
    let answer = world.ask(GATEWAY, Request::Command(command, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
}

#[test]
fn no_entry_is_compressed_before_the_upgrade_and_a_log_with_both_forms_survives_a_power_cut() {
    // The cut finds the first compressed entry on no disk, on some, and on all.
    for cut_after in [0, 40, 70, 100, 130, 160, 200, 400].map(ms) {
        let tuning = Tuning { checkpoint_every: FOR_GOOD, ..Tuning::default() };
        let mut world =
            stage_planned(Plan { founding_protocol: 26, tuning, ..Plan::ordinary(1, 3) });
        let (cells, replicas) = (open_cells(&mut world), world.replicas(GROUP));
        command(&mut world, Command::RequireProtocol(27));
        settled(world.ask(GATEWAY, padded_append(&cells, "before")));
        await_drained(&mut world);
        for node in replicas {
            assert!(matches!(compressed_and_plain_bytes(&world, node), (0, 2_000..)));
        }

        command(&mut world, Command::UseProtocol(27));
        world.run_for(ms(1_000));
        world.request(GATEWAY, padded_append(&cells, "during"));
        world.run_for(cut_after);
        replicas.into_iter().for_each(|node| world.crash(node, Death::PowerCut, ms(100)));
        world.run_for(ms(6_000));
        for key in ["before", "during", "after"] {
            settled(world.ask(GATEWAY, padded_append(&cells, key)));
        }
        await_drained(&mut world);
        for cell in &cells[..2] {
            assert_eq!(history(&mut world, cell), ["open", "before", "during", "after"]);
        }
        assert!(replicas.iter().all(|&node| compressed_and_plain_bytes(&world, node).0 >= 2));
    }
}

#[test]
fn entries_that_compress_to_almost_nothing_still_bring_checkpoints_on() {
    let tuning =
        Tuning { checkpoint_every: FOR_GOOD, checkpoint_every_bytes: 10_000, ..Tuning::default() };
    let mut world = stage_planned(Plan { tuning, ..Plan::ordinary(1, 3) });
    let (cells, leader) = (open_cells(&mut world), leader(&world, 0));
    let mut checkpoints = BTreeSet::new();
    for key in 0..60 {
        settled(world.ask(GATEWAY, padded_append(&cells, &key.to_string())));
        checkpoints.insert(replica_on(&world, leader).consensus.checkpoint);
    }
    // Each is about 2,500 bytes before compression, and a tenth of that after.
    assert!(checkpoints.len() >= 10, "{checkpoints:?}");
}
