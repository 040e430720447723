//! The probe's `run` is a query here. Transactions open a new cell each, and do their steps there.

use hopwire_check::{Call, probe};
use hopwire_model::{Entry, HistoryId, NodeId, Verdict, value};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Found};
use hopwire_sim::interface;
use hopwire_sim::world::World;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{Squall, seeds};
use crate::stage::*;

/// The last is read by most transactions and seldom changed, so it is leased.
const CELLS: [&str; 6] = ["cell:0", "cell:1", "cell:2", "cell:3", "cell:4", "cell:5"];
const LEASED: &str = CELLS[5];

enum Purpose {
    Send,
    Cut(NodeId),
    Query(HistoryId),
    QueryThatWrites,
}

fn declare(kind: &mut Value) {
    let run = kind["messages"].as_array_mut().unwrap().remove(1);
    kind["queries"] = json!([run]);
}

fn query(steps: &[String], at: HistoryId) -> Request {
    let json = json!({ "tag": 1, "steps": steps }).to_string();
    let call = NamedCall::query(CELLS[0].parse().unwrap(), probe::RUN, json, interface::operator());
    Request::Query { call, at, priority: Priority::FIRST, timeout: ms(5_000) }
}

fn transact(squall: &mut Squall<Purpose>, round: u32) {
    let [one, other] = CELLS[..5].choose_multiple_array(&mut squall.random).unwrap();
    let step = match round {
        100 | 110 => format!("append {LEASED}"),
        400 | 410 => format!("force {one} {LEASED} 3"),
        _ if squall.random.random_ratio(1, 7) => format!("copy {one} {other}"),
        _ => format!("force {one} {other} 1"),
    };
    let (key, steps) = (squall.key(), [format!("read {LEASED}"), step]);
    squall.begin(Purpose::Send, send(&format!("cell:{key}"), probe::OPEN, &steps, &key));
}

fn entries(world: &mut World, object: &str) -> Vec<Entry> {
    let call = Call::History { object: object.into(), after: 0, limit: 1_000, at: None };
    match world.ask(GATEWAY, interface::request(&call, Priority::FIRST, ms(5_000))) {
        Answer::Found { found: Found::History(entries), .. } => entries,
        other => panic!("no history of {object}: {other:?}"),
    }
}

/// What `read` and `balance` say of a cell with this history.
fn observations(history: &[Entry], cut: HistoryId) -> [String; 2] {
    let entry = history.iter().rfind(|entry| entry.history_id <= cut).unwrap();
    let state = entry.version.state.as_ref().unwrap();
    let list = value::render(&state.plain).to_string();
    [list.trim_matches(['[', ']']).into(), state.tally(0).to_string()]
}

#[test]
fn a_query_says_what_the_histories_have_at_its_cut_and_changes_nothing() {
    let (mut answered, mut refused) = (0, 0);
    let look = CELLS.map(|cell| [format!("read {cell}"), format!("balance {cell}")]).concat();
    let write = CELLS.map(|cell| format!("append {cell}"));
    for seed in seeds() {
        let mut squall = Squall::new(seed, declare);
        for cell in CELLS {
            settled(squall.world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
        }
        let (mut cuts, mut results) = (Vec::new(), Vec::new());
        for round in 0..600 {
            if round % 2 == 0 {
                transact(&mut squall, round);
            } else {
                let node = squall.any_node();
                squall.begin_at(node, Purpose::Cut(node), get(CELLS[0]));
            }
            for answer in squall.blow() {
                match answer {
                    (Purpose::Cut(node), Answer::Found { at, .. }) => {
                        cuts.push(at);
                        let past = *cuts.choose(&mut squall.random).unwrap();
                        let (purpose, request) = match squall.random.random_range(0..4) {
                            0 => (Purpose::QueryThatWrites, query(&write, at)),
                            1 => (Purpose::Query(past), query(&look, past)),
                            _ => (Purpose::Query(at), query(&look, at)),
                        };
                        squall.begin_at(node, purpose, request);
                    }
                    (
                        Purpose::Query(cut),
                        Answer::Queried { verdict: Verdict::Returned(result), .. },
                    ) => results.push((cut, value::render(&result))),
                    (
                        Purpose::QueryThatWrites,
                        Answer::Queried { verdict: Verdict::Refused { code, .. }, .. },
                    ) if code == "read_only" => refused += 1,
                    (Purpose::Send, answer) if is_committed(&answer) => {}
                    (_, answer) => assert!(matches!(answer, Answer::Failed(_)), "{answer:?}"),
                }
            }
        }
        let mut world = squall.end();
        let histories = CELLS.map(|cell| entries(&mut world, cell));
        assert!(histories.iter().flatten().all(|entry| !entry.request.is_empty()), "one wrote");
        answered += results.len();
        for (cut, result) in results {
            let seen = histories.iter().flat_map(|history| observations(history, cut));
            assert_eq!(result, Value::from_iter(["1".into()].into_iter().chain(seen)), "at {cut}");
        }
        world.demand_a_whole_record();
    }
    println!("{answered} queries were answered, and {refused} refused");
    assert!(answered > 100 && refused > 10);
}
