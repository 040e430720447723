//! Programs of chosen shapes, at a steady rate. Each run is judged as a storm is.

use hopwire_check::{Pattern, Programs};
use hopwire_sim::{Plan, simulate_at_rate};

use crate::stage::ms;

#[test]
fn every_pattern_does_in_a_cluster_what_it_does_in_the_model() {
    for (pattern, seed) in Pattern::ALL.into_iter().zip(0..) {
        let plan = Plan::ordinary(seed, 3).with_programs(Programs::of(seed, &[pattern]));
        let throughput = simulate_at_rate(plan, 20.0, ms(3_000));
        let settled: usize = throughput.0.values().map(|figures| figures.settled()).sum();
        assert!(settled >= 10, "{pattern:?}:\n{throughput}");
    }
}

#[test]
fn a_small_hot_counter_hands_out_each_number_once_and_in_time() {
    let programs = Programs::written(
        &["open gen_pair:{run}-show | do store gen_pair:{run}-show a 1000"],
        &[(
            1,
            "open gen_count:{run}-ticket{tag} | do load gen_pair:{run}-show b x; let x x + 1; \
             store gen_pair:{run}-show b x; store gen_count:{run}-ticket{tag} a x",
        )],
    );
    let throughput =
        simulate_at_rate(Plan::ordinary(1, 3).with_programs(programs), 200.0, ms(3_000));
    let sales = &throughput.0[&Some(0)];
    assert!(sales.sent > 500 && sales.refused == 0, "{throughput}");
    assert!(sales.settled_within(0.99).is_some_and(|wait| wait < ms(1_000)), "{throughput}");
}
