use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::job::*;

const DRAWS: u32 = 100_000;

/// A hundred seconds of traffic at scale 0.2, every request answered at once.
fn trades(workload: Workload, controllers: u16) -> (Arc<Population>, Vec<Trade>) {
    let population = Arc::new(Population::new("bench", 0.2, controllers));
    let mut traffic = Traffic::new(population.clone(), workload.mix(40), 1);
    let draw = |index| {
        let now = Duration::from_millis(u64::from(index));
        let trade = traffic.draw(now);
        traffic.handle_committed(index, &trade, now);
        trade
    };
    (population, (0..DRAWS).map(draw).collect())
}

#[track_caller]
fn assert_share(trades: &[Trade], expected: f64, holds: impl Fn(&Trade) -> bool) {
    let share = trades.iter().filter(|trade| holds(trade)).count() as f64 / trades.len() as f64;
    assert!((share / expected - 1.0).abs() < 0.08, "{share} is not near {expected}");
}

fn appended(trade: &Trade) -> Vec<Object> {
    trade.appends(RequestNo { lane: 0, index: DRAWS }).map(|(object, _)| object).collect()
}

#[test]
fn skewed_has_its_stated_shares() {
    let (_, trades) = trades(Workload::Skewed, 12);
    assert_share(&trades, 0.2, |trade| trade.sender.firm == FirmNo(0));
    assert_share(&trades, 0.025, |t| appended(t).contains(&Object::Account(BUSIEST_ACCOUNT)));
    assert_share(&trades, 0.05, |trade| trade.venue.number == 0);
    assert_share(&trades, 0.05 / 3.0, |trade| trade.second_venue.is_some());
    assert_share(&trades, 0.01, |trade| trade.expected_refusal().is_some());
    assert_share(&trades, 0.49, |trade| matches!(trade.side, Side::Buy { .. }));
}

#[test]
fn a_trade_is_hot_exactly_when_it_touches_a_hot_object() {
    for workload in [Workload::Even, Workload::Skewed, Workload::Tangle, Workload::Chain] {
        for trade in trades(workload, 12).1 {
            let touches_hot = appended(&trade).iter().any(|object| match object {
                Object::Account(item) | Object::Escrow(item) | Object::Book(item) => {
                    item.number == 0
                }
                Object::Order { .. } => false,
            });
            assert_eq!(trade.hot, touches_hot, "{trade:?}");
        }
    }
}

#[test]
fn trades_span_three_to_five_controllers_and_chains_eight() {
    let spans = |workload| {
        let (population, trades) = trades(workload, 12);
        let spans = trades.iter().map(|trade| trade.controllers(&population).len());
        Vec::from_iter(spans.collect::<BTreeSet<_>>())
    };
    for workload in [Workload::Even, Workload::Skewed, Workload::Tangle, Workload::Single] {
        assert_eq!(spans(workload), [3, 4, 5]);
    }
    assert_eq!(spans(Workload::Chain), [8]);
}

#[test]
fn a_tangle_rewrites_two_books_on_different_controllers() {
    let (population, trades) = trades(Workload::Tangle, 12);
    assert_share(&trades, 0.05, |trade| {
        let elsewhere =
            |firm| population.controller(firm) != population.controller(trade.venue.firm);
        trade.venues_are_books && trade.second_venue.is_some_and(elsewhere)
    });
}

#[test]
fn single_adds_to_one_escrow_only() {
    let (_, trades) = trades(Workload::Single, 12);
    assert!(trades.iter().all(|trade| trade.hot && trade.venue == trades[0].venue));
}

#[test]
fn an_order_is_bought_once_and_only_after_its_offer_was_answered() {
    let (population, trades) = trades(Workload::Even, 12);
    let mut bought = BTreeSet::new();
    for trade in &trades {
        if let Side::Buy { offer } = trade.side {
            assert!(bought.insert(offer));
            assert_eq!(trades[offer as usize].sender, trade.counterparty);
        }
    }
    let mut unanswered = Traffic::new(population, Workload::Even.mix(40), 1);
    assert!((0..1_000).all(|at| unanswered.draw(Duration::from_secs(at)).side == Side::Offer));
}

#[test]
fn even_one_controller_gets_trades_whose_objects_are_distinct() {
    for workload in [Workload::Skewed, Workload::Tangle, Workload::Chain] {
        for trade in trades(workload, 1).1 {
            let objects = appended(&trade);
            assert_eq!(objects.iter().collect::<BTreeSet<_>>().len(), objects.len());
        }
    }
}

/// Figures from different versions can be compared only while these stay as they are.
#[test]
fn the_first_six_workloads_draw_what_they_always_drew() {
    use Workload::*;
    let drawn = [Even, Skewed, Rewrite, Tangle, Chain, Single].map(|w| trades(w, 12).1);
    // An order's date is not drawn, and was added later.
    let spelled = format!("{drawn:?}");
    let fields = spelled.split_inclusive(", ").filter(|field| !field.starts_with("date: "));
    assert_eq!(
        xxhash_rust::xxh3::xxh3_64(fields.collect::<String>().as_bytes()),
        16_227_825_265_629_671_272
    );
}

#[test]
fn a_random_key_names_its_request_only_with_its_own_bits() {
    let run = RunName { text: "run".into(), has_random_keys: true };
    let [one, other] = [1, 2].map(|index| RequestNo { lane: 0, index });
    assert_eq!(run.request(&run.key(one)), Some(one));
    assert_eq!(run.request(&run.key(other).replace("-0-2-", "-0-1-")), None);
    assert_eq!(run.request("run-0-1"), None);
}
