//! The real program runs the calls one after another. Each test then doctors the histories, the
//! records or the answers, and sees it caught.

use std::time::Duration;

use clap::ValueEnum;
use hopwire_model::Time;
use serde_json::json;

use super::*;
use crate::drive::Lane;
use crate::job::bourse::{Calls, MODULE, Objects, Shape};
use crate::job::tests::hall::Hall;
use crate::job::{Population, RequestNo, RunName, Share, Source};

const CALLS_OF_EACH_SHAPE: u32 = 150;

struct Evidence {
    hall: Hall,
    start: HistoryId,
    /// In the order of their identifiers.
    transactions: Vec<(Receipt, Vec<(u64, Appended)>)>,
    seqs: HashMap<ObjectId, u64>,
    run: Run<Call>,
}

impl Evidence {
    /// The shapes take turns.
    fn faultless(shapes: &[Shape]) -> Self {
        let population = Arc::new(Population::new("bench", 0.001, 3));
        let objects = Objects { population: population.clone(), edition: "1".into() };
        let (name, lanes) = (RunName::new("run".into()), vec![Lane::default()]);
        let run = Run { name: name.clone(), population, lanes, usage: None };
        let (start, transactions, seqs) = Default::default();
        let mut this = Self { hall: Hall::of(MODULE), start, transactions, seqs, run };

        let streams = Vec::from_iter(shapes.iter().map(|shape| shape.at(1.0)));
        let lasting = objects.lasting(&streams, Share { index: 0, of: 1 }).into_iter().flatten();
        for opening in lasting.chain(objects.fresh(&streams)) {
            let receipt =
                this.settle(&opening.object, opening.message, &opening.arguments, "load-");
            assert_eq!(receipt.answer(), Ok(Value::Null));
            this.start = receipt.history_id;
        }
        let source = |(seed, stream)| Calls::new(objects.clone(), stream, name.clone(), seed);
        let mut sources = Vec::from_iter((0..).zip(streams).map(source));
        for index in 0..CALLS_OF_EACH_SHAPE * shapes.len() as u32 {
            let turn = index as usize % shapes.len();
            // One of these leaves more entries than all the rest.
            let is_wide = matches!(shapes[turn], Shape::Payroll | Shape::Bonus);
            if !is_wide || turn == index as usize {
                let index = this.run.lanes[0].records.len() as u32;
                this.send(&mut sources[turn], RequestNo { lane: 0, index });
            }
        }
        this
    }

    fn send(&mut self, source: &mut Calls, me: RequestNo) {
        let now = Duration::from_secs(me.index.into());
        let call = source.next(me, now);
        let arguments = serde_json::from_str(call.arguments.get()).unwrap();
        let receipt = self.settle(&call.object, call.message, &arguments, &self.run.name.key(me));
        let answer = receipt.answer();
        if answer.is_ok() {
            source.note_commit(me, &call, now);
        }
        self.run.lanes[0].records.push(Record {
            fate: if answer.is_ok() { Fate::Committed } else { Fate::RightlyRefused },
            fingerprint: fingerprint(receipt.history_id),
            verdict: verdict_fingerprint(answer.as_ref().map_err(String::as_str)),
            ..Record::unsent(call, now)
        });
    }

    fn settle(&mut self, object: &str, message: &str, arguments: &Value, key: &str) -> Receipt {
        let time = Time::from_millisecond(self.transactions.len() as u64 + 1);
        let mut call = self.hall.call(object, message, arguments);
        call.key = key.into();
        let finished = self.hall.run_at(call.clone(), time);
        let entries = finished.claims.iter().filter(|claim| claim.appends()).map(|claim| {
            let (object, state) = (claim.object.clone(), self.hall.state(&claim.object).cloned());
            let seq = self.seqs.entry(object.clone()).or_default();
            *seq += 1;
            (*seq, Appended { object, request: key.into(), state })
        });
        let entries = entries.collect();
        let receipt =
            Receipt { history_id: HistoryId::cut_at(time), call, verdict: finished.verdict };
        self.transactions.push((receipt.clone(), entries));
        receipt
    }

    /// The last transaction with this message that committed, or that was refused.
    fn last(&mut self, message: &str, committed: bool) -> &mut (Receipt, Vec<(u64, Appended)>) {
        let is_it = |r: &Receipt| r.call.message == message && r.answer().is_ok() == committed;
        self.transactions.iter_mut().rfind(|(receipt, _)| is_it(receipt)).unwrap()
    }

    fn last_record(&mut self) -> &mut Record<Call> {
        self.run.lanes[0].records.last_mut().unwrap()
    }

    fn judge(self) -> Findings {
        let mut replay = Replay::new(Arc::new(self.hall.schema), self.start);
        for (receipt, entries) in self.transactions {
            for (seq, entry) in entries {
                replay.note_entry(seq, receipt.history_id, entry);
            }
            replay.note_receipt(receipt);
        }
        replay.conclude(&[self.run])
    }
}

#[track_caller]
fn assert_caught(shape: Shape, complaint: &str, doctor: impl FnOnce(&mut Evidence)) {
    let mut evidence = Evidence::faultless(&[shape]);
    doctor(&mut evidence);
    let findings = evidence.judge();
    assert!(findings.wrong > 0);
    assert!(findings.examples.iter().any(|example| example.contains(complaint)), "{findings:#?}");
}

#[test]
fn the_model_agrees_with_the_program_on_every_shape() {
    let evidence = Evidence::faultless(Shape::value_variants());
    let codes = evidence.transactions.iter().filter_map(|(receipt, _)| receipt.answer().err());
    let codes = Vec::from_iter(std::collections::BTreeSet::from_iter(codes));
    assert_eq!(codes, ["insufficient_funds", "queue_empty"]);
    let findings = evidence.judge();
    assert_eq!(findings.wrong, 0, "{findings:#?}");
}

#[test]
fn a_refusal_of_what_the_balance_covered_is_caught() {
    assert_caught(Shape::Dry, "and the model Ok(Null)", |evidence| {
        let refusal = evidence.last("deal", false).0.verdict.clone();
        let (receipt, entries) = evidence.last("deal", true);
        receipt.verdict = refusal;
        entries.clear();
    });
}

#[test]
fn a_commit_that_had_to_be_refused_is_caught() {
    assert_caught(Shape::Dry, "and the model Err(\"insufficient_funds\")", |evidence| {
        evidence.last("deal", false).0.verdict = evidence.last("deal", true).0.verdict.clone();
    });
}

#[test]
fn a_refusal_that_leaves_an_entry_is_caught() {
    assert_caught(Shape::Dry, "should have left no entry", |evidence| {
        let mut stray = evidence.last("deal", true).1[0].clone();
        let (receipt, entries) = evidence.last("deal", false);
        stray.1.request = receipt.call.key.clone();
        entries.push(stray);
    });
}

#[test]
fn a_pop_that_leaves_a_payee_unpaid_is_caught() {
    assert_caught(Shape::Queue, "it is not whole: trader:", |evidence| {
        let (_, entries) = evidence.last("pop", true);
        entries.remove(entries.iter().rposition(|(_, e)| e.object.kind() == "trader").unwrap());
    });
}

#[test]
fn money_from_nowhere_is_caught() {
    assert_caught(Shape::Fills, "it left trader:", |evidence| {
        let mut entries = evidence.last("take", true).1.iter_mut().map(|(_, entry)| entry);
        let trader = entries.find(|entry| entry.object.kind() == "trader").unwrap();
        trader.state.as_mut().unwrap().tallies[0] += 1;
    });
}

#[test]
fn two_that_ran_against_the_order_of_their_identifiers_are_caught() {
    assert_caught(Shape::Counter, "it answered Ok(Number(150)), and the model", |evidence| {
        let [.., (first, _), (second, _)] = &mut evidence.transactions[..] else { panic!() };
        std::mem::swap(&mut first.history_id, &mut second.history_id);
    });
}

#[test]
fn a_sum_that_never_was_is_caught() {
    assert_caught(Shape::Sum, "it answered Ok(Number(7))", |evidence| {
        let seven = evidence.hall.call("tariff:any", "amend", &json!({"fee": 7})).arguments;
        evidence.last("total", true).0.verdict = Verdict::Returned(seven);
    });
}

#[test]
fn a_time_that_is_not_the_identifiers_is_caught() {
    assert_caught(Shape::NowHot, "it answered", |evidence| {
        let time = &mut evidence.last("checkIn", true).0.history_id.time;
        *time = Time::from_millisecond(time.millisecond() + 1);
    });
}

#[test]
fn a_gap_in_a_history_is_caught() {
    assert_caught(Shape::Zipf, "cannot follow", |e| e.last("rotate", true).1[0].0 += 1);
}

#[test]
fn a_request_that_ran_twice_is_caught_though_each_run_is_right() {
    assert_caught(Shape::Price, "more than once", |evidence| {
        let key = evidence.last("purchase", true).0.call.key.clone();
        let Call { object, message, arguments, .. } = evidence.last_record().trade.clone();
        evidence.settle(&object, message, &serde_json::from_str(arguments.get()).unwrap(), &key);
    });
}

#[test]
fn answers_that_differ_from_the_records_are_caught() {
    let caught =
        |complaint, doctor: fn(&mut Evidence)| assert_caught(Shape::Zipf, complaint, doctor);
    caught("its answer differs", |evidence| evidence.last_record().verdict ^= 1);
    caught("its answer differs", |evidence| evidence.last_record().fingerprint ^= 1);
    caught("but it appears", |evidence| evidence.last_record().fate = Fate::Aborted);
    caught("another request", |evidence| evidence.last_record().trade.object.push('x'));
    caught("left no record", |evidence| drop(evidence.transactions.pop()));
    caught("nobody sent it", |evidence| drop(evidence.run.lanes[0].records.pop()));
}

#[test]
fn a_request_that_ended_unknown_may_be_whole_or_absent() {
    for is_absent in [false, true] {
        let mut evidence = Evidence::faultless(&[Shape::Zipf]);
        evidence.last_record().fate = Fate::Unknown;
        evidence.transactions.pop_if(|_| is_absent);
        assert_eq!(evidence.judge().wrong, 0);
    }
}
