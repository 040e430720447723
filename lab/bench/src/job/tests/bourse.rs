//! The Bourse's streams have their stated shares.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;

use crate::job::bourse::{Call, Calls, Objects, Shape};
use crate::job::population::founding_owner;
use crate::job::*;

const DRAWS: u32 = 20_000;

fn objects() -> Objects {
    Objects { population: Arc::new(Population::new("bench", 0.2, 12)), edition: "1".into() }
}

fn calls(shape: Shape) -> Vec<Call> {
    let mut calls = Calls::new(objects(), shape.at(1.0), RunName::new("run".into()), 1);
    let draw = |index| {
        let (me, now) = (RequestNo { lane: 0, index }, Duration::from_millis(index.into()) * 10);
        let call = calls.next(me, now);
        calls.note_commit(me, &call, now);
        call
    };
    (0..DRAWS).map(draw).collect()
}

/// The objects that the calls give as this argument.
fn named(calls: &[Call], argument: &str) -> BTreeSet<String> {
    let arguments = calls.iter().map(|call| serde_json::from_str::<Value>(call.arguments.get()));
    let given = arguments.map(|arguments| arguments.unwrap()[argument].take());
    given.filter_map(|value| value.as_str().or(value[0].as_str()).map(String::from)).collect()
}

#[track_caller]
fn assert_share(calls: &[Call], expected: f64, holds: impl Fn(&Call) -> bool) {
    let share = calls.iter().filter(|call| holds(call)).count() as f64 / calls.len() as f64;
    assert!((share / expected - 1.0).abs() < 0.08, "{share} is not near {expected}");
}

#[test]
fn the_dry_account_is_asked_for_four_times_what_it_receives() {
    let (calls, dry) = (calls(Shape::Dry), objects().dry());
    assert_share(&calls, 0.8, |call| call.object == dry);
    assert_share(&calls, 0.2, |call| call.arguments.get().contains(&dry));
}

#[test]
fn zipf_draws_from_two_hundred_thousand_at_a_fifth_of_the_scale() {
    assert_eq!(objects().locker_count(), 200_000);
    // The sum of n to the power -0.9, up to 200,000, is 24.46.
    let hottest = objects().numbered("locker", 0);
    assert_share(&calls(Shape::Zipf), 1.0 / 24.46, |call| call.object == hottest);
}

#[test]
fn the_entries_of_twenty_queues_lie_on_every_controller() {
    let calls = calls(Shape::Queue);
    assert_share(&calls, 0.75, |call| call.message == "push");
    assert_eq!(named(&calls, "queue").len(), 20);
    let owners =
        named(&calls, "entry").into_iter().map(|id| founding_owner(&id.parse().unwrap(), 12));
    assert_eq!(BTreeSet::from_iter(owners).len(), 12);
}

#[test]
fn the_cold_deals_of_fills_rewrite_the_makers_that_its_offers_name() {
    let (hot, cold) = (calls(Shape::Fills), calls(Shape::Deals));
    assert_share(&hot, 0.5, |call| call.message == "take");
    assert_share(&cold, 0.5, |call| call.message == "redeem");
    assert_eq!(named(&hot, "queue").len(), 1);
    let makers = &named(&hot, "maker") | &named(&cold, "makers");
    assert!((9_000..=10_000).contains(&makers.len()), "{}", makers.len());
}

#[test]
fn a_workload_divides_its_whole_rate_and_gives_its_share_to_the_hot() {
    use Workload::*;
    for (workload, expected) in [(Dry, 100.0), (Zipf, 1e3), (Queue, 100.0), (Fills, 50.0)] {
        let Division { trade_rate, streams, .. } = workload.divide(workload.mix(40), 1e3);
        let rate = |hot| streams.iter().filter(move |s| s.shape.is_hot() == hot).map(|s| s.rate);
        assert_eq!(rate(true).sum::<f64>(), expected);
        assert_eq!(rate(false).sum::<f64>() + trade_rate, 1e3 - expected);
    }
}
