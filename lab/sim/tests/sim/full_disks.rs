//! One disk that is nearly full costs what a dead replica does. Two cost new work, and nothing else.

use std::collections::HashMap;

use hopwire_directory::{Command, QuotaSettings};
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::world::{Death, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

/// The answers that come while these nodes say that their disks are nearly full.
fn run_full(world: &mut World, full: &[NodeId], milliseconds: u64) -> Vec<Answer> {
    let mut notices = Vec::new();
    for _ in 0..milliseconds / 100 {
        full.iter().for_each(|&node| world.nearly_fill_disk(node));
        notices.extend(world.run_for(ms(100)));
    }
    let answer = |notice| if let Notice::Answered(_, it) = notice { Some(it) } else { None };
    notices.into_iter().filter_map(answer).collect()
}

fn ask_full(world: &mut World, full: &[NodeId], gateway: NodeId, request: Request) -> Answer {
    world.request(gateway, request);
    run_full(world, full, 1_000).pop().expect("an answer within a second")
}

fn followers(world: &World) -> [NodeId; 2] {
    [1, 2].map(|step| sibling(world, leader(world, 0), step))
}

fn last(world: &World, node: NodeId) -> u64 {
    replica_on(world, node).consensus.last.index
}

fn is_refused(answer: &Answer) -> bool {
    matches!(answer, Answer::Failed(Failure::DiskFull(Some(ControllerId(0)))))
}

#[test]
fn a_group_goes_on_without_one_full_replica_and_adds_nothing_to_its_log() {
    for seat in 0..3 {
        let mut world = stage();
        let cells = open_cells(&mut world);
        let full = world.replicas(ControllerId(0))[seat];
        run_full(&mut world, &[full], 8_000);
        assert_ne!(leader(&world, 0), full);
        let before = last(&world, full);
        for gateway in DIRECTORY.into_iter().chain(world.replicas(ControllerId(0))) {
            let request = append(&cells.each_ref(), &format!("{gateway:?}"));
            settled(ask_full(&mut world, &[full], gateway, request));
            let read = ask_full(&mut world, &[full], gateway, get(&cells[0]));
            assert!(matches!(read, Answer::Found { .. }), "{gateway:?}: {read:?}");
        }
        assert_eq!(last(&world, full), before);

        let goal = last(&world, leader(&world, 0));
        world.run_for(ms(4_000));
        assert!(last(&world, full) >= goal);
    }
}

#[test]
fn a_full_follower_that_is_needed_catches_up_and_its_group_serves_reads_and_resends_only() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let [full, other] = followers(&world);
    run_full(&mut world, &[full], 500);
    settled(ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "first")));

    world.crash(other, Death::Killed, ms(10_000));
    run_full(&mut world, &[full], 2_000);
    assert!(is_refused(&ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "second"))));
    settled(ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "first")));
    assert!(matches!(ask_full(&mut world, &[full], GATEWAY, get(&cell)), Answer::Found { .. }));

    run_full(&mut world, &[full], 12_000);
    settled(ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "second")));
}

/// Neither follower hears of the other's disk, so nothing but the vote turns away what runs there.
#[test]
fn neither_a_lane_nor_a_retry_stores_anything_on_a_controller_that_has_no_room() {
    let mut world = stage();
    let [cell, hot, other] = open_cells(&mut world);
    let (full, mut answers) = (followers(&world), Vec::new());
    world.network.deaf_to.extend(full.map(|follower| (follower, Sign::FullDisk)));
    run_full(&mut world, &full, 500);
    for round in 0..20 {
        for gateway in DIRECTORY {
            world.request(gateway, append(&[&hot, &cell], &format!("full {round} {gateway:?}")));
            world.request(gateway, append(&[&hot, &other], &format!("free {round} {gateway:?}")));
        }
        answers.extend(run_full(&mut world, &full, 100));
    }
    answers.extend(run_full(&mut world, &full, 5_000));
    assert!(world.coverage().times(Counter::BatchFell) > 0);
    assert_eq!(answers.iter().filter(|answer| is_refused(answer)).count(), 60);
    assert_eq!(answers.iter().filter(|answer| is_committed(answer)).count(), 60);
    assert_eq!(history(&mut world, &cell), ["open"]);
}

#[test]
fn a_full_directory_replica_holds_up_no_command_and_no_node_keeps_an_old_catalog() {
    for full in DIRECTORY {
        let mut world = stage();
        let cells = open_cells(&mut world);
        let nodes: Vec<_> = world.placement().nodes().collect();
        for (round, &gateway) in nodes.iter().enumerate() {
            let fuel_per_second = Some(1_000_000 + round as u64);
            let settings = QuotaSettings { fuel_per_second, ..QuotaSettings::default() };
            let command = Command::SetQuotas { member: Some("firm".into()), settings };
            world.request(gateway, Request::Command(command, FOUNDER));
            let answers = run_full(&mut world, &[full], 3_000);
            assert!(matches!(answers[..], [Answer::Directory(Ok(()))]), "{gateway:?}: {answers:?}");
            let version = |&node: &NodeId| world.catalog(node).unwrap().version();
            assert!(nodes.iter().all(|node| version(node) == version(&gateway)));
            let request = append(&cells.each_ref(), &format!("{gateway:?}"));
            settled(ask_full(&mut world, &[full], gateway, request));
        }
    }
}

#[test]
fn a_spared_follower_is_enough_for_reads_when_the_leader_dies_even_if_it_has_restarted() {
    for restarts in [false, true] {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let [full, _] = followers(&world);
        run_full(&mut world, &[full], 500);
        let first = settled(ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "first")));
        if restarts {
            world.crash(full, Death::Killed, ms(100));
            run_full(&mut world, &[full], 5_000);
        }
        settled(ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "second")));

        world.crash(leader(&world, 0), Death::Killed, FOR_GOOD);
        run_full(&mut world, &[full], 5_000);
        let again = ask_full(&mut world, &[full], GATEWAY, append(&[&cell], "first"));
        assert_eq!(settled(again), first);
        assert_eq!(history(&mut world, &cell), ["open", "first", "second"]);
    }
}

#[test]
fn disks_that_fill_and_empty_under_load_while_replicas_die_lose_nothing() {
    for seed in 0..6 {
        let mut world = stage_planned(Plan::ordinary(seed, 3));
        let (cells, replicas) = (open_cells(&mut world), world.replicas(ControllerId(0)));
        let (mut keys, mut saved) = (HashMap::new(), Vec::new());
        let mut chance = ChaCha8Rng::seed_from_u64(seed);
        for round in 0..20 {
            let full: Vec<_> = replicas.into_iter().filter(|_| chance.random_bool(0.3)).collect();
            if round % 5 == 4 {
                world.crash(replicas[chance.random_range(0..3)], Death::Killed, ms(2_000));
            }
            for step in 0..30 {
                full.iter().for_each(|&node| world.nearly_fill_disk(node));
                if step % 8 == 0 {
                    let key = format!("{round} {step}");
                    keys.insert(world.request(GATEWAY, append(&cells.each_ref(), &key)), key);
                }
                for notice in world.run_for(ms(100)) {
                    if let Notice::Answered(ticket, answer) = notice
                        && is_committed(&answer)
                    {
                        saved.extend(keys.remove(&Some(ticket)));
                    }
                }
            }
        }
        world.run_for(ms(10_000));
        await_drained(&mut world);
        world.demand_a_whole_record();
        let [here, there, _] = cells.map(|cell| history(&mut world, &cell));
        assert_eq!(here, there);
        assert!(!saved.is_empty() && saved.iter().all(|key| here.contains(key)));
    }
}
