//! What five replicas survive that three do not.

use hopwire_clock::LEASE;

use super::commands::ask;
use super::*;

fn settled_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::with_replicas(5, seed, ms(30));
    cluster.run_for(seconds(5));
    cluster
}

/// Each pair in turn, and so each region too.
fn pairs() -> impl Iterator<Item = (Cluster, [NodeId; 2])> {
    let places = (0..5).flat_map(|one| (0..one).map(move |other| [one, other]));
    (0..).zip(places).map(|(seed, places)| {
        let cluster = settled_cluster(seed);
        let pair = places.map(|place| cluster.witnesses()[place]);
        (cluster, pair)
    })
}

#[test]
fn losing_any_two_at_once_stops_neither_time_nor_commands() {
    for (mut cluster, pair) in pairs() {
        pair.into_iter().for_each(|node| cluster.kill(node));
        assert!(cluster.run_for(seconds(30)) < ms(62), "without {pair:?}");
        assert_eq!(ask(&mut cluster, NodeId(8), None), Ok(()), "without {pair:?}");
    }
}

/// One of the lost has been demoted by then, and their seats have gone to the living.
#[test]
fn with_two_long_dead_a_third_restarts_unaided_and_time_does_not_stop() {
    for (mut cluster, pair) in pairs() {
        pair.into_iter().for_each(|node| cluster.kill(node));
        cluster.run_for(seconds(35));
        let third = cluster.witnesses().into_iter().find(|it| !pair.contains(it)).unwrap();
        cluster.restart([third]);
        cluster.run_until(seconds(2), Cluster::tells_time);
        assert!(cluster.run_for(2 * LEASE) < ms(100), "without {pair:?}");
        assert!(cluster.is_witnessing(third), "without {pair:?}");
    }
}

#[test]
fn two_that_return_after_losing_their_seats_are_given_them_back_before_they_are_ready() {
    for (mut cluster, pair) in pairs() {
        pair.into_iter().for_each(|node| cluster.kill(node));
        cluster.run_for(seconds(35));
        cluster.restart(pair);
        lose_two_others_once_ready(cluster, pair);
    }
}

#[test]
fn so_are_two_that_were_only_cut_off() {
    for (mut cluster, pair) in pairs() {
        let cut = Cut { until: cluster.now() + seconds(35), holds_messages: false };
        cluster.isolate(&pair, cut);
        cluster.run_for(seconds(35));
        lose_two_others_once_ready(cluster, pair);
    }
}

fn lose_two_others_once_ready(mut cluster: Cluster, pair: [NodeId; 2]) {
    cluster.run_until(3 * LEASE, |cluster| pair.into_iter().all(|node| cluster.is_ready(node)));
    let others = cluster.witnesses().into_iter().filter(|it| !pair.contains(it));
    others.take(2).for_each(|node| cluster.kill(node));
    assert!(cluster.run_for(2 * LEASE) < ms(62), "after {pair:?}");
}

#[test]
fn a_replica_that_takes_over_a_seat_stays_ready_meanwhile() {
    let mut cluster = settled_cluster(0);
    cluster.kill(WITNESSES[0]);
    for _ in 0..60 {
        cluster.run_for(ms(500));
        assert!(cluster.running().all(|node| cluster.is_ready(node)));
    }
}
