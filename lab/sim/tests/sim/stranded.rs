//! A follower needs history that all have lost, and so takes its leader's checkpoint but keeps its log.

use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, GroupId, HistoryId};
use hopwire_protocol::Counter;
use hopwire_sim::world::{Death, World};
use hopwire_sim::{Plan, StoragePlan};

use crate::stage::*;

const GROUP: GroupId = GroupId::Controller(ControllerId(0));

fn pay(world: &mut World, cell: &String, keys: std::ops::Range<u32>) -> Vec<HistoryId> {
    keys.map(|key| settled(world.ask(GATEWAY, append(&[cell], &key.to_string())))).collect()
}

/// All have lost the first segment. The second replica has also lost its index, which the others have
/// merged away, and is about to start again. Returns a cell, and the payments to it.
fn strand(seed: u64) -> (World, String, Vec<HistoryId>) {
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    let storage = StoragePlan::forgetful();
    let mut world = stage_planned(Plan { tuning, storage, ..Plan::ordinary(seed, 3) });
    let [cell, ..] = open_cells(&mut world);
    let [a, b, c] = world.replicas(GROUP);
    let mut paid = pay(&mut world, &cell, 0..1);
    world.run_for(ms(1_000));
    world.crash(b, Death::Killed, FOR_GOOD);
    paid.extend(pay(&mut world, &cell, 1..20));
    world.run_for(ms(1_000));
    world.rot_history(b, GROUP, 0);
    [a, c].into_iter().for_each(|node| world.rot_segment(node, GROUP, 0));
    world.start_now(b);
    (world, cell, paid)
}

#[test]
fn a_follower_that_was_stranded_has_every_payment_once_its_peers_are_emptied() {
    for seed in 0..12 {
        let (mut world, cell, mut paid) = strand(seed);
        let [a, b, c] = world.replicas(GROUP);
        let meanwhile = 20 + seed as u32 / 2;
        paid.extend(pay(&mut world, &cell, 20..meanwhile));
        world.crash([a, b][seed as usize % 2], Death::PowerCut, ms(10));
        world.run_for(ms(10_000));
        assert!(replica_on(&world, b).consensus.ready, "{seed}: {:?}", replica_on(&world, b));
        assert!(world.coverage().times(Counter::Restored) > 0, "{seed}: it was never stranded");

        for node in [a, c] {
            world.crash(node, Death::Killed, ms(10));
            world.empty_disk(node);
            world.run_for(ms(10_000));
            assert!(replica_on(&world, node).consensus.ready, "{seed}: {node:?} is not filled");
        }
        assert_eq!(pay(&mut world, &cell, 0..meanwhile), paid, "{seed}");
        assert!(is_committed(&world.ask(GATEWAY, append(&[&cell], "new"))));
    }
}
