//! The workloads have the shape that they claim, when Tallyhall really runs them.

use std::sync::Arc;
use std::time::Duration;

use hopwire_model::Verdict;
use serde_json::Value;

use super::hall::Hall;
use crate::job::population::founding_owner;
use crate::job::*;

const CONTROLLERS: u16 = 12;
const TRADES: u32 = 1_000;

fn loaded(population: &Population) -> Hall {
    let mut hall = Hall::new();
    let mut objects = 0;
    for opening in openings(population, Share { index: 0, of: 1 }, false).into_iter().flatten() {
        let finished = hall.run(&opening.object, opening.message, &opening.arguments);
        objects += finished.claims.iter().filter(|claim| claim.appends()).count();
    }
    let chain_links = 12 * (11 * 8 + 1);
    assert_eq!(objects, 5_000 * usize::from(population.firm_count()) + chain_links);
    hall
}

fn holdings(fields: &Value) -> [i64; 3] {
    let field = |name: &str| fields[name].as_i64().unwrap_or(0);
    [field("balance"), field("position") + field("quantity"), field("tickets")]
}

/// Runs a trade, holds it to its predictions, and returns how many objects it read.
fn run_as_predicted(
    hall: &mut Hall,
    population: &Population,
    run: &RunName,
    index: u32,
    trade: &Trade,
) -> usize {
    let me = RequestNo { lane: 0, index };
    let predicted: Vec<_> = (trade.appends(me))
        .map(|(object, effect)| (object.id(population, run), effect))
        .map(|(id, effect)| (holdings(&hall.fields(&id)), id, effect))
        .collect();
    let arguments =
        serde_json::to_value(Arguments { trade: *trade, request: me, population, run }).unwrap();
    let finished = hall.run(&population.id("account", trade.sender), trade.message(), &arguments);

    let mut visits: Vec<_> =
        finished.reads.iter().map(|(need, _)| founding_owner(&need.object, CONTROLLERS)).collect();
    visits.dedup();
    visits.sort_unstable();
    assert_eq!(visits, trade.controllers(population), "each controller is visited once");

    if let Verdict::Refused { code, .. } = &finished.verdict {
        assert_eq!(Some(code.as_str()), trade.expected_refusal());
        return finished.reads.len();
    }
    assert_eq!(trade.expected_refusal(), None);
    assert_eq!(finished.claims.iter().filter(|claim| claim.appends()).count(), predicted.len());
    for ([cash, securities, tickets], id, effect) in predicted {
        let expected =
            [cash + effect.cash, securities + effect.securities, tickets + effect.tickets];
        assert_eq!(holdings(&hall.fields(&id)), expected, "{id}");
    }
    finished.reads.len()
}

#[test]
fn every_workload_reads_visits_and_appends_as_it_claims() {
    let population = Arc::new(Population::new("bench", 0.003, CONTROLLERS));
    let mut hall = loaded(&population);
    for workload in <Workload as clap::ValueEnum>::value_variants() {
        let run = RunName::new(format!("{workload:?}"));
        let mut traffic =
            Traffic::new(population.clone(), workload.divide(workload.mix(10), 1.0).trades, 1);
        let mut reads = 0;
        for index in 0..TRADES {
            let now = Duration::from_millis(u64::from(index) * 100);
            let trade = traffic.draw(now);
            reads += run_as_predicted(&mut hall, &population, &run, index, &trade);
            traffic.handle_committed(index, &trade, now);
        }
        let mean = (reads as f64 / f64::from(TRADES)).round();
        assert_eq!(mean, if *workload == Workload::Chain { 15.0 } else { 12.0 }, "{workload:?}");
    }
}
