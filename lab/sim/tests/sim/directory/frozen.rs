//! A machine is paused together with its clock. Its own upper bound is wrong for a while, which
//! the gateway must allow for. Nobody else's may be.

use hopwire_clock::LEASE;

use super::*;

/// Shorter than a poll can prove over a long link, and longer.
const PAUSES_MS: [u64; 5] = [20, 55, 200, 3_000, 20_000];

/// `scenario` is given one of the witnesses, and the length of a pause.
fn play(scenario: fn(&mut Cluster, NodeId, Duration)) {
    for (seed, pause) in (0..17).flat_map(|seed| PAUSES_MS.map(|pause| (seed, ms(pause)))) {
        let delay = ms([1, 30][seed as usize % 2]);
        let mut cluster = Cluster::with_replicas(if seed < 12 { 3 } else { 5 }, seed, delay);
        cluster.run_for(seconds(10) + ms(seed * 37));
        let witness = cluster.victim();
        scenario(&mut cluster, witness, pause);
        cluster.run_for(pause + seconds(15));
        let wait = cluster.run_for(seconds(2));
        assert!(wait < 2 * delay + ms(1), "seed {seed}, {pause:?}: the wait is {wait:?}");
    }
}

#[test]
fn a_node_that_stood_still_is_right_again_within_a_lease() {
    play(|cluster, witness, pause| {
        let others = cluster.others(&cluster.witnesses());
        cluster.freeze(others[usize::from(witness.0) % others.len()], pause)
    });
}

#[test]
fn witnesses_that_stand_still_fifteen_seconds_apart_mislead_nobody() {
    play(|cluster, witness, pause| {
        cluster.freeze(witness, pause);
        cluster.run_for(pause + seconds(15));
        let next = cluster.next_witness(witness);
        cluster.freeze(next, pause);
    });
}

#[test]
fn a_restarting_witness_does_not_follow_one_that_stood_still() {
    play(|cluster, witness, pause| {
        let other = cluster.next_witness(witness);
        cluster.kill(other);
        cluster.run_for(seconds(20));
        cluster.restart([other]);
        cluster.run_for(LEASE.saturating_sub(pause).max(seconds(1)));
        cluster.freeze(witness, pause);
    });
}
