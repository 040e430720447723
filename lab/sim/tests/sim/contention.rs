//! Shapes of contention at a steady rate, with 30 ms links. Each run is judged as a storm is.

use hopwire_check::Programs;
use hopwire_model::Layout;
use hopwire_sim::Cluster;
use hopwire_sim::{Plan, simulate_at_rate};

use crate::stage::{BACKING, SEALING, ms};

const ACCOUNT: &str = "open gen_mark:{run}-m{tag} | do";

/// Every request of every program settles within a second, or on shared nodes a seal and two crossings more.
fn keeps_up(layout: Layout, per_second: f64, setup: &[&str], programs: &[(u32, &str)]) {
    let programs = Vec::from_iter(
        programs.iter().map(|(weight, steps)| (*weight, format!("{ACCOUNT} {steps}"))),
    );
    let programs = Vec::from_iter(programs.iter().map(|(weight, text)| (*weight, text.as_str())));
    for (cluster, slack) in
        [(Cluster::apart(6, layout), ms(0)), (Cluster::packed(6, layout), SEALING + 2 * BACKING)]
    {
        let plan = Plan { cluster, ..Plan::ordinary(1, 6) };
        let plan = plan.with_programs(Programs::written(setup, &programs));
        let throughput = simulate_at_rate(plan, per_second, ms(2_000));
        println!("{cluster:?}\n{throughput}");
        for figures in throughput.0.values() {
            let is_in_time =
                figures.settled_within(1.0).is_some_and(|wait| wait < ms(1_000) + slack);
            assert!(is_in_time, "{cluster:?}\n{throughput}");
        }
    }
}

#[test]
fn a_counter_that_names_what_it_creates() {
    let invoice = "load gen_count:{run}-next a x; let x x + 1; store gen_count:{run}-next a x; \
                   make gen_mark:{run}-invoice$x";
    for layout in [Layout::Spread, Layout::Homed] {
        keeps_up(
            layout,
            1_000.0,
            &["open gen_count:{run}-next | do has gen_mark:none x"],
            &[(1, invoice)],
        );
    }
}

#[test]
fn a_sudden_flood_on_one_counter_settles_more_than_batches_of_the_usual_size_could() {
    let count = "load gen_count:{run}-c a x; let x x + 1; store gen_count:{run}-c a x";
    let programs = Programs::written(
        &["open gen_count:{run}-c | do has gen_mark:none x"],
        &[(1, &format!("{ACCOUNT} {count}"))],
    );
    let mut plan = Plan { cluster: Cluster::packed(6, Layout::Spread), ..Plan::ordinary(1, 6) };
    plan.limits.lane.capacity /= 16;
    plan.limits.lane.batch_transactions /= 16;
    // A vote and its seal take three round trips, so there are about 22.
    let usual = 22 * usize::from(plan.limits.lane.batch_transactions);
    let throughput = simulate_at_rate(plan.with_programs(programs), 1_500.0, ms(4_000));
    assert!(throughput.0[&Some(0)].settled() > usual * 5 / 4, "{throughput}");
}

#[test]
fn a_counter_beside_an_id_that_is_made_from_the_time() {
    let stamped = "load gen_count:{run}-next a x; let x x + 1; store gen_count:{run}-next a x; \
                   now y; make gen_mark:{run}-{tag}-at$y";
    keeps_up(
        Layout::Spread,
        500.0,
        &["open gen_count:{run}-next | do has gen_mark:none x"],
        &[(1, stamped)],
    );
}

#[test]
fn a_hot_price_that_is_charged_to_cold_tallies() {
    let setup = ["open gen_count:{run}-price | do store gen_count:{run}-price a 10"];
    let charge =
        "load gen_count:{run}-price a x; make gen_meter:{run}-{tag}; add gen_meter:{run}-{tag} s x";
    let raise = format!("{charge}; let x x + 1; store gen_count:{{run}}-price a x");
    keeps_up(Layout::Spread, 1_000.0, &setup, &[(1, charge), (1, &raise)]);
}

#[test]
fn three_counters_at_once() {
    let setup = ["open gen_count:{run}-a | do make gen_count:{run}-b; make gen_count:{run}-c"];
    let step = |name| {
        format!(
            "load gen_count:{{run}}-{name} a x; let x x + 1; store gen_count:{{run}}-{name} a x"
        )
    };
    keeps_up(Layout::Spread, 1_000.0, &setup, &[(1, &["a", "b", "c"].map(step).join("; "))]);
}

#[test]
fn a_tally_that_is_asked_for_four_times_what_it_receives() {
    let setup = ["open gen_meter:{run}-dry | do has gen_mark:none x"];
    let debit = "let y 0 - {n<100}; try gen_meter:{run}-dry s x y 0 1000000; unless x refuse";
    let credit = "add gen_meter:{run}-dry s {n<100}";
    keeps_up(Layout::Spread, 1_000.0, &setup, &[(4, debit), (1, credit)]);
}

#[test]
fn a_linked_queue() {
    let (head, new, node) =
        ("gen_pair:{run}-head", "gen_count:{run}-n{tag}", "gen_count:{run}-n$x");
    let push = format!(
        "load {head} b x; make {new}; if x store {node} a {{tag}}; unless x store {head} a {{tag}}; \
         store {head} b {{tag}}"
    );
    let pop = format!(
        "load {head} a x; unless x refuse; load {node} a z; drop {node}; store {head} a z; \
         unless z store {head} b 0"
    );
    keeps_up(
        Layout::Spread,
        500.0,
        &["open gen_pair:{run}-head | do has gen_mark:none x"],
        &[(3, &push), (2, &pop)],
    );
}

#[test]
fn hot_counters_beside_objects_that_several_read() {
    let setup = ["open gen_count:{run}-c0 | do make gen_count:{run}-c1; make gen_count:{run}-c2"];
    let reads =
        ["a", "b", "c", "d"].map(|hole| format!("has gen_count:{{run}}-firm{{{hole}<800}} y"));
    let count = "load gen_count:{run}-c{n<3} a x; let x x + 1; store gen_count:{run}-c{n<3} a x";
    keeps_up(Layout::Spread, 400.0, &setup, &[(1, &format!("{}; {count}", reads.join("; ")))]);
}
