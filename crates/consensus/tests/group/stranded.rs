//! Storms in which replicas are stranded, and take a checkpoint in place of applying their logs.

use rand::Rng;

use crate::faults::{Storm, run_seeds, seeds, short_or_usual};
use crate::world::{FOUNDERS, World};

/// Ends each suspension that a checkpoint has made needless, as a node does, and that of `repaired`.
fn resume(storm: &mut Storm, repaired: &[u8]) {
    for node in FOUNDERS {
        if let Some(process) = &mut storm.world.machine(node).process
            && (repaired.contains(&node) || process.group.has_taken_checkpoint())
        {
            process.group.set_suspended(false);
        }
    }
}

fn strand(world: &mut World, node: u8) {
    let group = &mut world.machine(node).process.as_mut().unwrap().group;
    group.set_suspended(true);
    group.note_stranded();
}

fn storm(seed: u64) -> Storm {
    let world = if seed.is_multiple_of(2) { World::new(seed).granted() } else { World::new(seed) };
    let mut storm = Storm::in_world(world, seed, short_or_usual);
    for _ in 0..60 {
        for _ in 0..storm.pick(&[1, 3, 15, 60, 150]) {
            storm.world.run(10);
            resume(&mut storm, &[]);
        }
        storm.forgive_liar();
        let node = storm.pick(&FOUNDERS);
        match storm.world.random.random_range(0..10) {
            0..=1 => {
                storm.restart(node);
                strand(&mut storm.world, node);
            }
            2 => {
                storm.return_with_bad_disk(node);
                strand(&mut storm.world, storm.liars[0]);
            }
            3..=4 => resume(&mut storm, &[node]),
            5 => storm.world.open_links(),
            _ => storm.strike(),
        }
    }
    resume(&mut storm, &FOUNDERS);
    storm.heal();
    storm
}

#[test]
fn nothing_is_lost_or_changed_while_replicas_are_stranded_amid_other_faults() {
    let paths = run_seeds(seeds(), storm);
    assert!(paths["snapshots_installed"] > 0);
}

#[test]
fn a_stranded_follower_whose_log_is_full_is_sent_a_checkpoint() {
    let mut world = World::new(1).granted();
    world.tuning.retain_bytes = 500;
    let mut world = world.settle();
    world.commit(30);
    world.restart(2);
    strand(&mut world, 2);
    assert!(world.status(2).log_bytes > world.tuning.retain_bytes);
    let has_taken = |world: &World| world.process(2).unwrap().group.has_taken_checkpoint();
    world.run_until(60_000, has_taken).expect("it takes no checkpoint");
}
