//! Cluster time keeps near the wall clocks when most agree, and is not carried off by a few.

use hopwire_directory::{Command, WallOffset};

use super::commands::ask;
use super::faults::{Nemesis, mend, rough_cluster};
use super::*;

const DAY_NANOS: i64 = 24 * HOUR_NANOS;
/// A restart, and too little more for a leap while the cluster runs.
const COLD_START: Duration = Duration::from_secs(12);

fn settled_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, ms(30));
    cluster.run_for(seconds(5));
    cluster
}

fn restart_all(cluster: &mut Cluster) {
    cluster.restart(everyone());
    cluster.run_for(COLD_START);
}

#[track_caller]
fn assert_ahead_by(cluster: &Cluster, nanos: i64) {
    let error = cluster.error_from(nanos);
    assert!(cluster.tells_time() && error < ms(300), "seed {}: off by {error:?}", cluster.seed);
}

fn offset(cluster: &Cluster) -> WallOffset {
    cluster.status(WITNESSES[0]).unwrap().wall_offset.unwrap()
}

fn allow_leap(cluster: &mut Cluster, nanos: i64) {
    let to = Time(cluster.true_time().0.strict_add_signed(nanos));
    assert_eq!(ask(cluster, NodeId(4), Some(Command::AllowLeap(to))), Ok(()));
}

#[test]
fn a_cold_start_leaps_only_if_all_three_witnesses_agree() {
    for seed in 0..6 {
        let mut cluster = settled_cluster(seed);
        let victim = cluster.victim();
        cluster.step_walls(WITNESSES.into_iter().filter(|&it| it != victim), DAY_NANOS);
        restart_all(&mut cluster);
        assert!(cluster.error() < seconds(2), "seed {seed}: off by {:?}", cluster.error());
        cluster.run_for(seconds(60));
        assert!(cluster.error() < seconds(2), "seed {seed}: off by {:?}", cluster.error());
        cluster.step_walls(WITNESSES, 2 * DAY_NANOS);
        restart_all(&mut cluster);
        assert_ahead_by(&cluster, 2 * DAY_NANOS);
        allow_leap(&mut cluster, 30 * DAY_NANOS);
        cluster.step_walls(WITNESSES, 29 * DAY_NANOS);
        restart_all(&mut cluster);
        assert_ahead_by(&cluster, 29 * DAY_NANOS);
    }
}

/// As `hopwire init` configures it.
fn wary_cluster(replicas: usize, seed: u64) -> Cluster {
    let plan = Plan { trusts_wall_clocks: false, ..Plan::ordinary(seed, 2) };
    let mut cluster = Cluster::planned(replicas, ms(30), plan);
    cluster.run_for(seconds(5));
    cluster
}

/// On every node, or on none.
fn is_closed(cluster: &Cluster) -> bool {
    let mut closed = everyone().map(|node| cluster.catalog(node).unwrap().is_closed());
    let first = closed.next().unwrap();
    assert!(closed.all(|other| other == first));
    first
}

#[test]
fn a_cold_start_does_not_follow_wall_clocks_that_are_all_an_hour_ahead() {
    let mut cluster = wary_cluster(3, 0);
    cluster.step_walls(everyone(), HOUR_NANOS);
    restart_all(&mut cluster);
    assert!(cluster.tells_time());
    assert!(cluster.error() < seconds(60), "it followed wrong clocks");
}

#[test]
fn a_cold_start_after_over_a_minute_is_closed_until_an_operator_opens_it() {
    for seed in 0..8 {
        let mut cluster = wary_cluster([3, 5][seed as usize % 2], seed);
        cluster.step_walls(everyone(), HOUR_NANOS / 90);
        restart_all(&mut cluster);
        assert_ahead_by(&cluster, HOUR_NANOS / 90);
        assert!(!is_closed(&cluster), "seed {seed}: 40 s closed it");

        cluster.step_walls(everyone(), HOUR_NANOS);
        if seed >= 4 {
            cluster.step_walls([cluster.victim()], -DAY_NANOS);
        }
        restart_all(&mut cluster);
        cluster.run_for(seconds(60));
        assert!(is_closed(&cluster) && cluster.error() < seconds(60), "seed {seed}");
        allow_leap(&mut cluster, 2 * HOUR_NANOS);
        cluster.run_for(seconds(10));
        assert_ahead_by(&cluster, HOUR_NANOS);
        assert!(is_closed(&cluster));
        assert_eq!(ask(&mut cluster, NodeId(4), Some(Command::SetClosed(false))), Ok(()));
        cluster.step_walls(everyone(), HOUR_NANOS);
        restart_all(&mut cluster);
        assert!(!is_closed(&cluster), "seed {seed}: a quick restart closed it again");
    }
}

/// Open: see journal/checked-from-outside.md. The check allows 14 s for the promised 6 to 8.
#[test]
#[should_panic(expected = "off by")]
fn a_leap_that_is_allowed_as_soon_as_a_cold_start_is_ready_is_made_within_14_s_of_that_start() {
    let (mut cluster, gap) = (wary_cluster(5, 0), HOUR_NANOS / 36);
    cluster.step_walls(everyone(), gap);
    cluster.restart(everyone());
    cluster.run_for(seconds(8));
    allow_leap(&mut cluster, HOUR_NANOS);
    cluster.run_for(seconds(6));
    assert_ahead_by(&cluster, gap);
}

#[test]
fn a_few_wrong_wall_clocks_do_not_close_a_cold_start() {
    let mut cluster = wary_cluster(3, 0);
    cluster.step_walls([cluster.victim()], DAY_NANOS);
    restart_all(&mut cluster);
    assert!(cluster.tells_time() && !is_closed(&cluster));
}

/// Returns whether the cluster is closed once every node has had time to hear of it.
fn is_closed_by(cluster: &mut Cluster, walls_ahead_nanos: i64) -> bool {
    cluster.step_walls(everyone(), walls_ahead_nanos);
    cluster.run_for(seconds(5));
    is_closed(cluster)
}

#[test]
fn a_cluster_that_falls_behind_is_closed_until_it_has_leapt_or_the_clocks_are_put_back() {
    for seed in 0..4 {
        let mut cluster = wary_cluster([3, 5][seed as usize % 2], seed);
        cluster.step_walls(everyone().take(everyone().count() / 2), DAY_NANOS);
        cluster.run_for(seconds(30));
        assert!(!is_closed(&cluster), "seed {seed}: a minority closed it");
        assert!(!is_closed_by(&mut cluster, -HOUR_NANOS));
        assert!(!is_closed_by(&mut cluster, HOUR_NANOS / 90));
        assert!(is_closed_by(&mut cluster, HOUR_NANOS), "seed {seed}: it is open, and behind");
        assert!(!is_closed_by(&mut cluster, 0));

        assert!(is_closed_by(&mut cluster, HOUR_NANOS));
        allow_leap(&mut cluster, HOUR_NANOS + HOUR_NANOS / 60);
        let has_opened = (0..3_000).any(|_| {
            cluster.run_for(ms(10));
            everyone().any(|node| !cluster.catalog(node).unwrap().is_closed())
        });
        assert!(has_opened, "seed {seed}");
        assert_ahead_by(&cluster, HOUR_NANOS);
        assert!(is_closed_by(&mut cluster, 2 * HOUR_NANOS));
    }
}

#[test]
fn it_closes_though_the_clocks_that_are_ahead_disagree_or_the_leap_is_allowed_already() {
    let mut cluster = wary_cluster(3, 0);
    for node in everyone() {
        cluster.step_walls([node], HOUR_NANOS + i64::from(node.0) * 1_500_000_000);
    }
    cluster.run_for(seconds(5));
    assert!(is_closed(&cluster) && !is_closed_by(&mut cluster, 0));
    allow_leap(&mut cluster, 2 * HOUR_NANOS);
    assert!(is_closed_by(&mut cluster, HOUR_NANOS));
    cluster.run_for(seconds(30));
    assert!(!is_closed(&cluster));
    assert_ahead_by(&cluster, HOUR_NANOS);
}

#[test]
fn wall_clocks_undo_neither_a_halt_nor_an_opening_nor_a_closed_start() {
    let set_closed = |cluster: &mut Cluster, to| {
        assert_eq!(ask(cluster, NodeId(4), Some(Command::SetClosed(to))), Ok(()));
    };
    let mut cluster = wary_cluster(5, 0);
    set_closed(&mut cluster, true);
    assert!(is_closed_by(&mut cluster, HOUR_NANOS) && is_closed_by(&mut cluster, 0));
    set_closed(&mut cluster, false);

    assert!(is_closed_by(&mut cluster, HOUR_NANOS));
    set_closed(&mut cluster, true);
    assert!(is_closed_by(&mut cluster, 0));
    set_closed(&mut cluster, false);

    assert!(is_closed_by(&mut cluster, HOUR_NANOS));
    set_closed(&mut cluster, false);
    assert!(!is_closed_by(&mut cluster, HOUR_NANOS));
    assert!(is_closed_by(&mut cluster, 2 * HOUR_NANOS), "the operator knew only of the first hour");

    cluster.step_walls(everyone(), 3 * HOUR_NANOS);
    restart_all(&mut cluster);
    assert!(is_closed_by(&mut cluster, 0));
}

#[test]
fn wall_clocks_alone_move_a_running_cluster_by_a_minute_at_most() {
    const SECOND_NANOS: i64 = 1_000_000_000;
    for steps in [&[0, 29 * 86_400][..], &[0, 61], &[25, 50, 75]] {
        let mut cluster = settled_cluster(0);
        for step in steps {
            cluster.step_walls(everyone(), step * SECOND_NANOS);
            cluster.run_for(seconds(60));
        }
        let &[.., followed, last] = steps else { unreachable!() };
        assert_ahead_by(&cluster, followed * SECOND_NANOS);
        assert!(offset(&cluster).needs_operator);
        allow_leap(&mut cluster, last * SECOND_NANOS + HOUR_NANOS);
        cluster.run_for(seconds(10));
        assert_ahead_by(&cluster, last * SECOND_NANOS);
    }
}

#[test]
fn a_leap_of_over_three_days_waits_for_an_operator() {
    for days in [4, 31, 200 * 365] {
        let mut cluster = settled_cluster(0);
        cluster.step_walls(everyone(), days * DAY_NANOS);
        restart_all(&mut cluster);
        for allowed_days in [days - 1, days + 1] {
            cluster.run_for(seconds(60));
            assert!(cluster.error() < seconds(2) && offset(&cluster).needs_operator);
            allow_leap(&mut cluster, allowed_days * DAY_NANOS);
        }
        cluster.run_for(seconds(10));
        assert_ahead_by(&cluster, days * DAY_NANOS);
        assert!(!offset(&cluster).needs_operator);
    }
}

#[test]
fn a_cluster_that_started_behind_catches_up_once_and_hardly_stops_for_it() {
    for seed in 0..24 {
        let mut cluster = settled_cluster(seed);
        let behind = [5_000_000_000, HOUR_NANOS][seed as usize % 2];
        if behind == HOUR_NANOS {
            allow_leap(&mut cluster, 2 * HOUR_NANOS);
        }
        // As after an outage of that length, from which one witness came back with a wrong date.
        cluster.step_walls(everyone(), behind);
        cluster.step_walls([cluster.victim()], -DAY_NANOS);
        if behind == HOUR_NANOS {
            restart_all(&mut cluster);
        }
        assert!(cluster.error() < seconds(2));
        let stopped = (0..6_000).filter(|_| cluster.run_for(ms(10)) > ms(100)).count();
        println!("seed {seed}: no time was told somewhere for {stopped}0 ms");
        assert!(stopped < 100, "seed {seed}: no time was told for {stopped}0 ms");
        assert_ahead_by(&cluster, behind);
        assert!(cluster.run_for(seconds(5)) < ms(61));
    }
}

#[test]
fn wall_clocks_that_are_few_or_soon_put_right_move_nothing() {
    let mut cluster = settled_cluster(0);
    allow_leap(&mut cluster, 2 * DAY_NANOS);
    cluster.step_walls(everyone().take(4), DAY_NANOS);
    cluster.run_for(seconds(60));
    cluster.step_walls(everyone(), DAY_NANOS);
    cluster.run_for(seconds(10));
    cluster.step_walls(everyone(), 0);
    cluster.run_for(seconds(30));
    assert_ahead_by(&cluster, 0);
}

#[test]
fn no_fault_makes_a_leap_break_the_promise_or_go_too_far() {
    for_each_seed(|seed| {
        let mut cluster = rough_cluster(seed);
        let weather = cluster.network.weather.clone();
        cluster.set_weather(ms(0), 0.0);
        cluster.run_for(seconds(5));
        allow_leap(&mut cluster, DAY_NANOS);
        cluster.network.weather = weather;
        let (mut nemesis, mut ahead) = (Nemesis::new(&mut cluster), 0);
        for _ in 0..4 {
            ahead += cluster.random.random_range(3..100) * 1_000_000_000;
            cluster.step_walls(everyone(), ahead);
            mend(&mut cluster);
            // The faults come as the leap is being decided and made.
            cluster.run_for(seconds(14));
            for _ in 0..6 {
                nemesis.strike(&mut cluster);
                cluster.step_walls(everyone(), ahead);
                let calm = cluster.random.random_range(Duration::ZERO..seconds(4));
                cluster.run_for(calm);
            }
        }
        mend(&mut cluster);
        cluster.set_weather(ms(0), 0.0);
        cluster.run_for(seconds(60));
        let error = cluster.error_from(ahead);
        assert!(cluster.tells_time() && error < ms(2_100), "seed {seed}: off by {error:?}");
    });
}

/// Left to themselves, these crystals would be 0.9 s off.
#[test]
fn steering_makes_up_for_crystals_that_are_all_fast_or_all_slow() {
    for sign in [-1, 1] {
        let mut cluster = Cluster::new(0, ms(0));
        for node in everyone() {
            cluster.set_drift(node, sign * DRIFT_LIMIT_PPM as i32 * 3 / 4);
        }
        cluster.run_for(seconds(5));
        assert!(cluster.run_for(seconds(6_000)) < ms(1));
        assert_ahead_by(&cluster, 0);
    }
}
