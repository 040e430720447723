//! When a slow machine costs its replica the lead, and when it must not.

use std::time::Duration;

use hopwire_consensus::{Rank, Tuning, Willingness};
use hopwire_model::NodeId;

use crate::faults::{STRAGGLERS_MS, Storm, run_seeds, seeds, short_or_usual};
use crate::world::{FOUNDERS, World};

const ROUND_TRIP: Duration = Duration::from_millis(60);

/// A controller's group and the directory's. Node 0 leads.
fn busy_groups(seed: u64) -> [World; 2] {
    [World::controller(seed), World::settled(seed, Tuning::default())].map(|mut world| {
        world.weather.load = 0.2;
        world.run(2000 + seed * 17);
        world
    })
}

fn term(world: &World) -> u64 {
    let running = FOUNDERS.into_iter().filter(|&node| world.process(node).is_some());
    running.map(|node| world.status(node).term).fold(0, u64::max)
}

/// Tells every replica that the `slow` nodes are clearly slower than the others.
fn rank(world: &mut World, slow: &[u8]) {
    for node in FOUNDERS {
        let rank = |peer: NodeId| match [node, peer.0 as u8].map(|it| slow.contains(&it)) {
            [false, true] => Rank::Weaker,
            [true, false] => Rank::Stronger,
            _ => Rank::Equal,
        };
        world.machine(node).process.iter_mut().for_each(|it| it.group.rank_peers(rank, ROUND_TRIP));
    }
}

/// Node 0 stands still for almost an election's timeout, so many times. Returns when another first led.
fn stall(world: &mut World, times: u64) -> Option<u64> {
    let (began, mut replaced_at) = (world.now_ms, None);
    for _ in 0..times {
        world.machine(0).paused_until = world.now_ms + 300;
        for _ in 0..310 {
            world.run(1);
            let leads = |node| world.process(node).is_some_and(|it| it.is_leading);
            replaced_at = replaced_at.or((leads(1) || leads(2)).then_some(world.now_ms - began));
        }
    }
    replaced_at
}

#[test]
fn one_follower_takes_the_lead_from_a_stalled_leader_within_a_second() {
    for mut world in (0..20).flat_map(busy_groups) {
        let before = term(&world);
        rank(&mut world, &[0]);
        assert!(stall(&mut world, 30).is_some_and(|ms| ms < 1000));
        assert_eq!(term(&world), before + 1);
    }
}

#[test]
fn so_does_the_only_follower_that_is_left() {
    for seed in 0..10 {
        let mut world = World::new(seed).granted();
        // Only then has it a failure detector.
        world.may_sleep = true;
        let mut world = world.settle();
        world.weather.load = 0.2;
        world.crash(1);
        world.run(2000);
        rank(&mut world, &[0]);
        assert!(stall(&mut world, 10).is_some());
    }
}

#[test]
fn the_lead_goes_to_the_follower_that_is_not_slow_too() {
    for mut world in (0..10).flat_map(busy_groups) {
        rank(&mut world, &[0, 1]);
        stall(&mut world, 10);
        assert_eq!(world.leader(), Some(2));
    }
}

#[test]
fn neither_lateness_alone_nor_a_slow_machine_alone_moves_the_lead() {
    for mut world in (0..5).flat_map(busy_groups) {
        let before = term(&world);
        assert_eq!(stall(&mut world, 10), None);
        world.run(1000);
        rank(&mut world, &[0]);
        for load in [0.2, 0.002] {
            world.weather.load = load;
            world.run(10_000);
        }
        assert_eq!(term(&world), before);
    }
}

#[test]
fn a_leader_yields_only_to_a_quicker_machine() {
    let [mut world, _] = busy_groups(1);
    let now = world.now();
    world.machine(0).process.as_mut().unwrap().group.set_willingness(Willingness::Yielding, now);
    assert_eq!(world.run_until(10_000, |world| world.leader() != Some(0)), None);
    rank(&mut world, &[0, 1]);
    world.run_until(1000, |world| world.leader() == Some(2)).unwrap();
}

#[test]
fn the_lead_returns_to_a_machine_only_once_its_probation_is_over() {
    for mut world in busy_groups(1) {
        rank(&mut world, &[0]);
        stall(&mut world, 5).unwrap();
        assert_eq!(world.run_until(30_000, |world| world.leader() == Some(0)), None);
        rank(&mut world, &[]);
        let away_ms = world.run_until(30_000, |world| world.leader() == Some(0)).unwrap();
        assert!(u128::from(away_ms) >= Tuning::default().probation.as_millis());
    }
}

#[test]
fn nothing_is_lost_however_wrongly_the_replicas_rank_each_other() {
    let paths = run_seeds(seeds(), |seed| {
        let world = if seed % 2 == 0 { World::new(seed).granted() } else { World::new(seed) };
        let mut storm = Storm::in_world(world, seed, short_or_usual);
        for _ in 0..60 {
            for node in FOUNDERS {
                let rank = storm.pick(&[Rank::Weaker, Rank::Weaker, Rank::Aside, Rank::Stronger]);
                let process = &mut storm.world.machine(node).process;
                process.iter_mut().for_each(|it| it.group.rank_peers(|_| rank, Duration::ZERO));
            }
            let span_ms = storm.pick(&[3, 150, 600, 1500]);
            storm.world.run(span_ms);
            storm.forgive_liar();
            storm.strike();
        }
        rank(&mut storm.world, &[]);
        storm.world.run(STRAGGLERS_MS);
        storm.heal();
        FOUNDERS.into_iter().for_each(|node| storm.count_paths(node));
        storm
    });
    assert!(paths["elections_won"] > 0);
}
