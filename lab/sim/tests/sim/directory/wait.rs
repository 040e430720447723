//! The gap between `upper` and `passed` is the wait that every commit pays. These tests hold it to
//! one round trip, at every instant and on every node. With `--nocapture` they print the worst.

use hopwire_clock::LEASE;
use hopwire_model::GroupId;

use super::*;

/// The delay one way between regions, and how much longer any message may take.
#[derive(Clone, Copy, Debug)]
struct Network {
    delay: Duration,
    jitter: Duration,
}

const fn network(delay_ms: u64, jitter_us: u64) -> Network {
    Network { delay: Duration::from_millis(delay_ms), jitter: Duration::from_micros(jitter_us) }
}

/// The later seeds have five replicas.
fn cluster_on(network: Network, seed: u64, is_later: bool) -> Cluster {
    let mut cluster = Cluster::with_replicas(if is_later { 5 } else { 3 }, seed, network.delay);
    cluster.set_weather(network.jitter, 0.0);
    cluster
}

/// `scenario` returns the longest wait it saw, which may exceed a far round trip by `allowance`.
fn hold_to(
    name: &str,
    allowance: Duration,
    networks: &[Network],
    scenario: fn(&mut Cluster) -> Duration,
) {
    for &network in networks {
        let waits =
            (0..34).map(|seed| (scenario(&mut cluster_on(network, seed, seed >= 24)), seed));
        let (wait, seed) = waits.max().unwrap();
        println!("{name}, {:?} + {:?}: {wait:?}", network.delay, network.jitter);
        assert!(wait < 2 * network.delay + allowance, "seed {seed}: {wait:?} on {network:?}");
    }
}

const QUIET: [Network; 2] = [network(0, 50), network(30, 50)];

#[test]
fn a_new_cluster_tells_time_within_a_second_of_its_first_election() {
    for (seed, network) in (0..68).zip(QUIET.into_iter().cycle()) {
        let mut cluster = cluster_on(network, seed, seed >= 48);
        cluster.run_until(seconds(5), |cluster| {
            cluster.replica(WITNESSES[0], GroupId::Directory).unwrap().leader.is_some()
        });
        cluster.run_until(seconds(1), Cluster::tells_time);
    }
}

#[test]
fn the_wait_is_one_round_trip_from_the_first_reading_on() {
    hold_to("founded", ms(1), &QUIET, |cluster| {
        cluster.run_until(seconds(5), Cluster::tells_time);
        cluster.run_for(seconds(30))
    });
}

#[test]
fn losing_a_witness_or_the_leader_neither_stalls_time_nor_lengthens_the_wait() {
    hold_to("one dead", ms(1), &QUIET, |cluster| {
        cluster.run_for(seconds(5));
        cluster.kill(cluster.victim());
        cluster.run_for(seconds(30))
    });
}

#[test]
fn a_restarted_witness_is_in_step_as_soon_as_it_speaks() {
    hold_to("one restarted, then another dead", ms(1), &QUIET, |cluster| {
        let victim = cluster.victim();
        cluster.run_for(seconds(5));
        cluster.restart([victim]);
        cluster.run_until(LEASE + seconds(3), |cluster| cluster.is_witnessing(victim));
        let next = cluster.next_witness(victim);
        cluster.kill(next);
        cluster.run_for(seconds(15))
    });
}

#[test]
fn a_restarted_cluster_is_in_step_as_soon_as_it_tells_time() {
    hold_to("all restarted", ms(1), &QUIET, |cluster| {
        cluster.run_for(seconds(5));
        cluster.restart(everyone());
        cluster.run_until(LEASE + seconds(4), Cluster::tells_time);
        cluster.run_for(seconds(15))
    });
}

#[test]
fn jitter_is_filtered_out() {
    // Unfiltered, the worst would be 10 ms over.
    hold_to("jitter", ms(7), &[network(30, 5_000)], |cluster| {
        cluster.run_for(seconds(10));
        cluster.run_for(seconds(20))
    });
}

#[test]
fn a_witness_that_is_far_off_sets_itself_afresh() {
    hold_to("a second off, then another dead", ms(1), &QUIET, |cluster| {
        let victim = cluster.victim();
        cluster.run_for(seconds(5));
        // Only a clock that breaks the drift limit gets so far off, and the promise with it.
        let drift_ppm = if cluster.seed % 2 == 0 { 500_000 } else { -500_000 };
        cluster.set_drift(victim, drift_ppm);
        cluster.kept().is_void = true;
        cluster.run_for(seconds(2));
        cluster.change_drift(victim);
        cluster.run_for(2 * LEASE);
        cluster.kept().is_void = false;
        let next = cluster.next_witness(victim);
        cluster.kill(next);
        cluster.run_for(seconds(15))
    });
}
