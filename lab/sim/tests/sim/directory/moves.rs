//! The directory's own replicas move, and time's seats go with them.

use std::sync::atomic::{AtomicU64, Ordering};

use hopwire_clock::LEASE;
use hopwire_directory::Command;
use hopwire_model::{Reason, Step};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use hopwire_sim::world::{Backup, FOUNDER};
use rand::seq::{IndexedRandom, IteratorRandom};

use super::commands::ask;
use super::faults::{Nemesis, mend, rough_cluster_of};
use super::*;

/// Two seats in turn, at worst.
const MOVED_WITHIN: Duration = Duration::from_secs(20);

fn settled_cluster(replicas: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::with_replicas(replicas, seed, ms(30));
    cluster.run_for(seconds(5));
    cluster
}

/// Through any node that is up, and without waiting for the answer.
fn order(cluster: &mut Cluster, nodes: Vec<NodeId>) {
    let (group, leader, reason) = (GroupId::Directory, nodes[0], Reason::Load);
    let after = cluster.placement().replicas(group).epoch;
    let command = Command::Place(Step::Order { group, after, nodes, leader, reason });
    let running = Vec::from_iter(cluster.running());
    if let Some(&asked) = running.choose(&mut cluster.random) {
        cluster.request(asked, Request::Command(command, FOUNDER));
    }
}

fn swapped(cluster: &Cluster, from: NodeId, to: NodeId) -> Vec<NodeId> {
    cluster.witnesses().into_iter().map(|node| if node == from { to } else { node }).collect()
}

/// Returns as soon as the map shows it, with the longest wait that a commit would have had.
fn move_replica(cluster: &mut Cluster, from: NodeId, to: NodeId) -> Duration {
    order(cluster, swapped(cluster, from, to));
    cluster.kept().longest_wait = Duration::ZERO;
    cluster.run_until(MOVED_WITHIN, |cluster| !cluster.witnesses().contains(&from));
    cluster.kept().longest_wait
}

fn has_directory(cluster: &Cluster, node: NodeId) -> bool {
    cluster.replica(node, GroupId::Directory).is_some()
}

/// A small directory goes from the first three nodes to the last three.
fn move_all(cluster: &mut Cluster) {
    for from in WITNESSES {
        move_replica(cluster, from, NodeId(from.0 + 6));
    }
    cluster.run_for(seconds(1));
}

#[test]
fn every_replica_moves_in_turn_and_no_commit_waits_longer_for_it() {
    for (seed, replicas) in (0..12).zip([3, 5].into_iter().cycle()) {
        let mut cluster = settled_cluster(replicas, seed);
        for from in cluster.witnesses() {
            let others = cluster.others(&cluster.witnesses());
            let to = others.into_iter().find(|it| it.0 % 3 == from.0 % 3).unwrap();
            let wait = move_replica(&mut cluster, from, to);
            assert!(wait < ms(62), "seed {seed}: the wait was {wait:?}");
            assert!(cluster.is_witnessing(to), "seed {seed}");
        }
        cluster.run_for(seconds(1));
        let holders = everyone()
            .filter(|&node| cluster.log(node, GroupId::Directory).term_and_vote.is_some());
        assert_eq!(holders.count(), replicas, "seed {seed}");
        assert_eq!(ask(&mut cluster, NodeId(0), None), Ok(()));
    }
}

#[test]
fn three_become_five_and_five_three_without_stopping_time() {
    for seed in 0..6 {
        let mut cluster = settled_cluster(3, seed);
        // The balancer, which wants three, takes the order back.
        order(&mut cluster, everyone().take(5).collect());
        cluster.kept().longest_wait = Duration::ZERO;
        let serving = |cluster: &Cluster| cluster.members(GroupId::Directory).len();
        cluster.run_until(MOVED_WITHIN, |cluster| serving(cluster) == 5);
        cluster.run_until(MOVED_WITHIN, |cluster| serving(cluster) == 3);
        assert!(cluster.kept().longest_wait < ms(62), "seed {seed}");
        let victim = cluster.victim();
        cluster.kill(victim);
        assert!(cluster.run_for(2 * LEASE) < ms(62), "seed {seed}");
    }
}

/// Three seats speak, and all are needed. So the newcomer must first take one of the dead's.
#[test]
fn a_replica_moves_while_two_of_five_are_dead() {
    let mut cluster = settled_cluster(5, 0);
    let witnesses = cluster.witnesses();
    witnesses[3..].iter().for_each(|&node| cluster.kill(node));
    cluster.run_for(seconds(6));
    let nodes = swapped(&cluster, witnesses[0], NodeId(6));
    order(&mut cluster, nodes);
    assert!(cluster.run_for(seconds(40)) < ms(62));
    assert!(!cluster.witnesses().contains(&witnesses[0]));
}

/// The dead's seats have not been silent for long enough to count as that.
#[test]
fn a_replica_moves_just_after_two_of_five_have_died() {
    let tuning = Tuning { demote_after: ms(800), ..Tuning::default() };
    let mut cluster = Cluster::planned(5, ms(5), Plan { tuning, ..Plan::ordinary(0, 2) });
    cluster.run_for(seconds(5));
    let witnesses = cluster.witnesses();
    witnesses[3..].iter().for_each(|&node| cluster.kill(node));
    let nodes = vec![witnesses[0], witnesses[1], NodeId(6)];
    order(&mut cluster, nodes);
    let wait = cluster.run_for(seconds(40));
    assert!(wait < ms(62), "{wait:?}");
}

/// The machine that falls behind keeps two seats, which fall silent for a moment when their leases end.
#[test]
fn no_seat_moves_while_time_would_need_witnesses_that_are_giving_way() {
    let mut cluster = settled_cluster(3, 0);
    let [_, behind, leaving] = WITNESSES;
    cluster.freeze(behind, ms(20));
    cluster.run_for(seconds(1));
    let nodes = swapped(&cluster, leaving, NodeId(8));
    order(&mut cluster, nodes);
    let (end, mut longest) = (cluster.now() + MOVED_WITHIN, Duration::ZERO);
    while cluster.now() < end {
        let asked_at = cluster.now();
        let answer = cluster.ask(NodeId(3), Request::Now { timeout: seconds(2) });
        assert!(matches!(answer, Answer::Now(_)), "{answer:?}");
        longest = longest.max(cluster.now() - asked_at);
    }
    assert!(longest < ms(200), "a date took {longest:?}");
    assert!(!cluster.witnesses().contains(&leaving));
}

#[test]
fn a_node_that_knows_only_the_founders_finds_the_directory_after_they_have_gone() {
    let mut cluster = settled_cluster(3, 0);
    let returning = NodeId(4);
    cluster.kill(returning);
    cluster.restore(returning, Backup::default());
    move_all(&mut cluster);
    WITNESSES.into_iter().for_each(|node| cluster.kill(node));
    cluster.restart([returning]);
    cluster.run_until(seconds(10), |cluster| cluster.is_ready(returning));
}

/// If the two answered for empty logs, the third would lead a second directory, with an old time.
#[test]
fn founders_that_have_lost_their_maps_do_not_bring_back_the_directory_that_they_had() {
    let mut cluster = settled_cluster(3, 0);
    let old_disk = cluster.backup(WITNESSES[0]);
    move_all(&mut cluster);
    WITNESSES.into_iter().for_each(|node| cluster.kill(node));
    for (node, disk) in WITNESSES.into_iter().zip([old_disk, Backup::default(), Backup::default()])
    {
        cluster.restore(node, disk);
    }
    cluster.restart(WITNESSES);
    for _ in 0..1_000 {
        cluster.run_for(ms(10));
        assert!(WITNESSES[1..].iter().all(|&node| !has_directory(&cluster, node)));
    }
    assert!(cluster.tells_time() && !has_directory(&cluster, WITNESSES[0]));
}

/// The others cannot rejoin without it, and so no replica can tell it that it has one.
#[test]
fn a_newcomer_that_comes_back_empty_from_a_power_cut_of_all_learns_of_its_replica_from_a_peer() {
    let mut cluster = settled_cluster(3, 0);
    move_all(&mut cluster);
    cluster.kill(NodeId(7));
    cluster.restore(NodeId(7), Backup::default());
    cluster.restart(everyone());
    cluster.run_until(seconds(20), Cluster::tells_time);
}

/// It wakes, and answers polls with a time from before the pause, for a seat that is another's.
#[test]
fn a_keeper_that_stands_still_while_its_seat_moves_misleads_nobody() {
    for seed in 0..30 {
        let mut cluster = settled_cluster([3, 5][seed as usize % 2], seed);
        let from = cluster.victim();
        let to = cluster.others(&cluster.witnesses()).pop().unwrap();
        let nodes = swapped(&cluster, from, to);
        order(&mut cluster, nodes);
        cluster.run_for(ms([500, 2_000, 5_000][seed as usize / 10]));
        cluster.freeze(from, ms([55, 3_000, 20_000][seed as usize % 3]));
        cluster.run_for(seconds(40));
        assert!(cluster.run_for(seconds(2)) < ms(61), "seed {seed}");
    }
}

#[test]
fn no_fault_during_any_move_breaks_the_promise_and_every_move_ends() {
    let orders = AtomicU64::new(0);
    for_each_seed(|seed| {
        let mut cluster = rough_cluster_of([5, 5, 3][seed as usize % 3], seed);
        let mut nemesis = Nemesis::new(&mut cluster);
        for _ in 0..12 {
            if cluster.random.random_bool(0.4) {
                order_at_random(&mut cluster);
            }
            for span in [seconds(3), seconds(8)] {
                let calm = cluster.random.random_range(Duration::ZERO..span);
                cluster.run_for(calm);
                if cluster.random.random() {
                    nemesis.strike(&mut cluster)
                } else {
                    mend(&mut cluster)
                }
            }
            let proofs = everyone().map(|node| cluster.contradictions(node));
            assert_eq!(proofs.sum::<u64>(), 0, "seed {seed}: a node's bounds were wrong");
        }
        cluster.heal();
        cluster.run_for(seconds(40));
        let is_at_rest = |cluster: &Cluster| {
            !cluster.placement().replicas(GroupId::Directory).is_moving()
                && cluster.witnesses().into_iter().all(|node| cluster.is_witnessing(node))
        };
        cluster.run_until(3 * MOVED_WITHIN, is_at_rest);
        let wait = cluster.run_for(seconds(5));
        assert!(wait < 2 * cluster.delay + ms(1), "seed {seed}: the wait is {wait:?}");
        orders.fetch_add(
            cluster.placement().replicas(GroupId::Directory).epoch.into(),
            Ordering::Relaxed,
        );
    });
    assert!(orders.into_inner() > 2 * seeds().end, "too few orders got through to show much");
}

/// Mostly of one replica, but also to any three, four or five nodes.
fn order_at_random(cluster: &mut Cluster) {
    let wanted = cluster.placement().replicas(GroupId::Directory).wanted;
    let (mut nodes, random) = (Vec::from_iter(wanted.nodes()), &mut cluster.random);
    if random.random_bool(0.7) {
        let newcomer = everyone().filter(|node| !nodes.contains(node)).choose(random).unwrap();
        nodes[random.random_range(0..wanted.len())] = newcomer;
    } else {
        let count = random.random_range(3..=5);
        nodes = everyone().choose_multiple(random, count);
    }
    order(cluster, nodes);
}
