//! Random storms.

use hopwire_protocol::Counter;
use hopwire_sim::{Batch, Plan, Trial, fresh_seeds, simulate};

use crate::stage::*;

/// A seed replays its bug only at the commit that names it, since a change to the code changes what
/// a seed does. So each bug also has a scenario of its own.
const SEEDS_THAT_ONCE_FAILED: &[u64] = &[
    5,
    54,
    2550,
    4211,
    5559,
    6566,
    7119,
    8414,
    8855,
    19377,
    302371,
    2009630,
    7005139,
    7300014,
    76023444003,
    750773180972,
    779728177014,
    2001974546003,
    2551704164134,
    2551704164211,
    2551704164243,
    2551704164262,
    2551704164355,
    2551704164595,
    3217419450331,
    3490958771626,
    3850079598073,
    3968101081005,
];

#[test]
fn fresh_seeds_keep_every_promise_and_reach_every_rare_path() {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
    // Three in ten shed work or are a rush of tangles. That leaves 300 to 500 of the others.
    let seeds = fresh_seeds((143 * cores).clamp(430, 715));
    println!("seeds {seeds:?}");
    let batch = Batch::run(&Vec::from_iter(seeds), None);
    assert!(batch.is_clean(), "{batch}");
}

#[test]
fn storms_that_fill_the_room_for_letters_keep_every_promise() {
    let draw = |seed| {
        let mut plan = Plan::draw(seed);
        (plan.limits.letters, plan.cells.letters) = (4, true);
        plan
    };
    let batch = Batch::run_plans(&Vec::from_iter(fresh_seeds(40)), draw, None);
    assert!(batch.failed.is_empty(), "{batch}");
    assert!(batch.coverage.times(Counter::LettersTurnedAway) > 0);
}

#[test]
fn storms_in_which_participants_take_turns_and_repairs_come_in_parts_keep_every_promise() {
    let draw = |seed| {
        let mut plan = Plan::draw(seed);
        (plan.limits.inquiries_per_round, plan.limits.copy_bytes) = (1, 200);
        plan
    };
    let batch = Batch::run_plans(&Vec::from_iter(fresh_seeds(24)), draw, None);
    assert!(batch.failed.is_empty(), "{batch}");
}

#[track_caller]
fn assert_passes(trial: Trial, seeds: u64) {
    let draw = |seed| Plan::draw(seed).with(trial);
    let batch = Batch::run_plans(&Vec::from_iter(0..seeds), draw, None);
    assert!(batch.failed.is_empty(), "{batch}");
}

#[test]
fn storms_of_forgetful_disks_lose_nothing_in_silence() {
    assert_passes(Trial::ForgetfulDisks, 40);
}

#[test]
fn storms_of_full_disks_keep_every_promise() {
    assert_passes(Trial::FullDisks, 40);
}

#[test]
fn work_goes_on_round_links_that_stay_broken() {
    assert_passes(Trial::BrokenLinks, 40);
}

#[test]
fn work_that_does_not_need_what_has_failed_goes_on_while_the_fault_lasts() {
    assert_passes(Trial::Progress, 40);
}

#[test]
fn seeds_that_once_failed_pass() {
    let batch = Batch::run(SEEDS_THAT_ONCE_FAILED, None);
    assert!(batch.failed.is_empty(), "{batch}");
    // They failed on the probe alone.
    for mut plan in SEEDS_THAT_ONCE_FAILED.iter().copied().map(Plan::draw) {
        if plan.cells.programs.take().is_some() {
            simulate(plan);
        }
    }
}

/// This seed need no longer draw what it once did. `broken_links::doubts_do_not_gather_in_a_partial_partition` is the guard.
#[test]
fn doubts_do_not_gather_while_some_replica_can_carry_an_inquiry() {
    simulate(Plan::draw(3217419450331));
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprint = |seed| simulate(Plan::draw(seed)).fingerprint;
    let seeds = fresh_seeds(8);
    std::thread::scope(|scope| {
        for seed in seeds.clone() {
            scope.spawn(move || assert_eq!(fingerprint(seed), fingerprint(seed), "seed {seed}"));
        }
        assert_ne!(fingerprint(seeds.start), fingerprint(seeds.end));
    });
}

/// Nor need this one. The guard is `retention::a_post_that_grows_old_for_want_of_room_is_told_of_the_contention`.
#[test]
fn a_send_that_grew_old_for_want_of_room_is_told_of_the_contention() {
    let mut plan = with_room_for_letters(4, Plan::draw(3528805888036));
    plan.cells.letters = true;
    simulate(plan);
}

#[test]
fn a_seed_that_takes_too_many_steps_fails() {
    let batch = Batch::run_plans(&[1], |seed| Plan { steps_max: 1_000, ..Plan::draw(seed) }, None);
    assert_eq!(batch.failed, [1]);
}

/// That they also take effect is shown by the paths that fresh seeds must reach.
#[test]
fn drawn_seeds_have_every_sort_of_cluster_and_trial() {
    let plans = Vec::from_iter((0..1_000).map(Plan::draw));
    let count = |has: fn(&Plan) -> bool| plans.iter().filter(|plan| has(plan)).count();
    let counts = [
        ("packed nodes", count(|it| it.cluster.nodes < 3 * it.cluster.controllers)),
        ("a node for each replica", count(|it| it.cluster.nodes >= 3 * it.cluster.controllers + 3)),
        ("moves", count(|it| it.has_moves)),
        ("splits", count(|it| it.split_chance > 0.0)),
        ("forgetful disks", count(|it| it.trials.contains(&Trial::ForgetfulDisks))),
        ("wild clocks", count(|it| it.trials.contains(&Trial::WildClocks))),
        ("lasting faults", count(|it| it.lasting_fault.is_some())),
    ];
    println!("{counts:?}");
    assert!(counts.iter().all(|(_, seeds)| *seeds >= 30));
}
