//! Each test doctors the histories or the answers of a faultless run, and sees it caught.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_client::Entry;
use hopwire_model::{HistoryId, Time};
use serde_json::{Value, json};

use super::*;
use crate::check::histories::{Head, Histories};
use crate::drive::Lane;
use crate::job::{Life, Mix, Population, RunName, Side, Traffic, Workload};

struct Evidence {
    records: Vec<Record>,
    histories: BTreeMap<Object, Vec<Entry>>,
}

fn request(index: usize) -> RequestNo {
    RequestNo { lane: 0, index: index as u32 }
}

fn entry(seq: usize, history_id: &str, key: &str, fields: Value) -> Entry {
    let entry = json!({"seq": seq, "history_id": history_id, "request": key, "fields": fields});
    serde_json::from_value(entry).unwrap()
}

fn identifier(time: &str) -> HistoryId {
    HistoryId::cut_at(Time(time.parse().unwrap()))
}

fn population() -> Arc<Population> {
    Arc::new(Population::new("bench", 0.01, 5))
}

impl Evidence {
    /// Two hundred trades on one hot object, applied one after another.
    fn faultless(workload: Workload) -> Self {
        let mix = Mix { hot_share: 1.0, refused_share: 0.1, ..workload.mix(1) };
        let mut traffic = Traffic::new(population(), mix, 7);
        let mut this = Self { records: Vec::new(), histories: BTreeMap::new() };
        for index in 0..200 {
            let now = Duration::from_secs(index as u64);
            let mut record = Record::unsent(traffic.draw(now), now);
            record.fate = Fate::RightlyRefused;
            if record.trade.expected_refusal().is_none() {
                this.commit(index, &mut record);
                traffic.handle_committed(index as u32, &record.trade, now);
            }
            this.records.push(record);
        }
        this
    }

    fn commit(&mut self, index: usize, record: &mut Record) {
        let history_id = format!("{:08}", index + 1);
        (record.fate, record.fingerprint) = (Fate::Committed, fingerprint(identifier(&history_id)));
        let ticket = self.records.iter().filter(|r| r.fate == Fate::Committed).count() + 1;
        for (object, effect) in record.trade.appends(request(index)) {
            let history = self.histories.entry(object).or_default();
            if history.is_empty() && effect.life != Life::Begins {
                history.push(entry(1, "00000000", "load-open-0", json!({})));
            }
            let before = history.last().and_then(|last| Holdings::from_fields(&last.fields));
            let before = before.unwrap_or_default();
            let fields = json!({
                "balance": before.cash + effect.cash,
                "position": before.securities + effect.securities,
                "tickets": before.tickets + effect.tickets,
                "lastTicket": ticket,
            });
            let fields = if effect.life == Life::Ends { Value::Null } else { fields };
            history.push(entry(history.len() + 1, &history_id, &format!("run-0-{index}"), fields));
        }
    }

    fn first(&self, side: Side) -> usize {
        self.records.iter().position(|record| record.trade.side == side).unwrap()
    }

    fn hot_history(&mut self) -> &mut Vec<Entry> {
        self.histories.values_mut().max_by_key(|history| history.len()).unwrap()
    }

    fn judge(self) -> Findings {
        let lanes = vec![Lane { records: self.records, ..Lane::default() }];
        let run =
            Run { name: RunName::new("run".into()), population: population(), lanes, usage: None };
        let run = Arc::new(run);
        let judge = Judge::new(run.clone(), Some("run".into()));
        let mut histories = Histories::default();
        for (object, entries) in &self.histories {
            let id = &judge.id(*object);
            let object = Object::named(id, &run.population, &run.name);
            for Entry { seq, history_id, request, fields, .. } in entries {
                let (history_id, holdings) =
                    (identifier(history_id), Holdings::from_fields(fields));
                let head = Head { seq: *seq, history_id, holdings };
                histories.examine(&judge, &Sighting { object, id, request, head });
            }
        }
        let named = self.histories.into_keys();
        histories.close(&judge, named.filter(|object| !matches!(object, Object::Order { .. })));
        judge.conclude(vec![histories.findings])
    }
}

#[track_caller]
fn assert_caught(workload: Workload, complaint: &str, doctor: impl FnOnce(&mut Evidence)) {
    let mut evidence = Evidence::faultless(workload);
    doctor(&mut evidence);
    let findings = evidence.judge();
    assert!(findings.wrong > 0);
    assert!(findings.examples.iter().any(|example| example.contains(complaint)), "{findings:#?}");
}

#[test]
fn a_faultless_run_has_nothing_wrong() {
    for workload in [Workload::Single, Workload::Rewrite] {
        let findings = Evidence::faultless(workload).judge();
        assert_eq!((findings.wrong, findings.requests), (0, 200), "{findings:#?}");
    }
}

#[test]
fn money_from_nowhere_is_caught() {
    assert_caught(Workload::Single, "money not conserved: the total changed by 1", |evidence| {
        let balance = &mut evidence.hot_history().last_mut().unwrap().fields["balance"];
        *balance = json!(balance.as_i64().unwrap() + 1);
    });
}

#[test]
fn a_wrong_amount_is_caught_even_if_a_later_one_makes_up_for_it() {
    assert_caught(Workload::Single, "expected Effect", |evidence| {
        evidence.hot_history()[5].fields["balance"] = json!(1);
    });
}

#[test]
fn a_gap_is_caught() {
    assert_caught(Workload::Single, "not gapless", |evidence| {
        drop(evidence.hot_history().remove(5))
    });
}

#[test]
fn a_lost_append_is_caught() {
    assert_caught(Workload::Single, "acknowledged, but is not whole", |evidence| {
        evidence.hot_history().pop();
    });
}

#[test]
fn a_request_applied_twice_is_caught() {
    assert_caught(Workload::Single, "appears twice", |evidence| {
        let history = evidence.hot_history();
        let last = history.last().unwrap().clone();
        history.push(Entry { seq: last.seq + 1, history_id: "00009999".into(), ..last });
    });
}

#[test]
fn an_identifier_other_than_the_answers_is_caught() {
    assert_caught(Workload::Single, "identifier differs", |evidence| {
        evidence.hot_history().last_mut().unwrap().history_id = "00009999".into();
    });
}

#[test]
fn identifiers_out_of_order_are_caught() {
    assert_caught(Workload::Single, "not above the one before", |evidence| {
        evidence.hot_history()[0].history_id = "00009999".into();
    });
}

#[test]
fn a_request_that_was_refused_or_aborted_must_not_appear() {
    for fate in [Fate::RightlyRefused, Fate::Aborted, Fate::Unsent] {
        assert_caught(Workload::Single, "appears (4 of 4", |evidence| {
            let offer = evidence.first(Side::Offer);
            evidence.records[offer].fate = fate;
        });
    }
}

#[test]
fn an_unknown_request_may_be_whole_or_absent_but_not_half() {
    let forget_answers = |evidence: &mut Evidence| {
        evidence.records.iter_mut().for_each(|record| record.fate = Fate::Unknown);
    };
    let mut evidence = Evidence::faultless(Workload::Single);
    forget_answers(&mut evidence);
    assert_eq!(evidence.judge().wrong, 0);
    assert_caught(Workload::Single, "applied in part", |evidence| {
        forget_answers(evidence);
        evidence.hot_history().pop();
    });
}

#[test]
fn answers_that_the_rules_forbid_are_caught() {
    assert_caught(Workload::Single, "had to be refused", |evidence| {
        let unaffordable = evidence.first(Side::Unaffordable);
        evidence.records[unaffordable].fate = Fate::Committed;
    });
    assert_caught(Workload::Single, "without cause", |evidence| {
        evidence.records[0].fate = Fate::WronglyRefused;
    });
}

#[test]
fn an_entry_that_nobody_asked_for_is_caught() {
    for key in ["run-0-200", "stranger"] {
        assert_caught(Workload::Single, "nobody sent", |evidence| {
            evidence.hot_history()[5].request = key.into();
        });
    }
}

#[test]
fn a_stale_ticket_in_the_account_is_caught() {
    assert_caught(Workload::Rewrite, "differ on its ticket", |evidence| {
        let sender = Object::Account(evidence.records[evidence.first(Side::Offer)].trade.sender);
        evidence.histories.get_mut(&sender).unwrap()[1].fields["lastTicket"] = json!(0);
    });
}

#[test]
fn a_loaded_object_that_is_missing_is_caught() {
    assert_caught(Workload::Single, "loaded, but does not exist", |evidence| {
        evidence.hot_history().clear();
    });
}

#[test]
fn an_entry_in_an_object_that_its_request_never_named_is_caught() {
    // The benchmark loads no account with the second number.
    for number in [0, 9_999] {
        assert_caught(Workload::Single, "nothing to do with this object", |evidence| {
            let stray = Object::Account(crate::job::Item { number, ..Default::default() });
            evidence.histories.insert(stray, vec![entry(1, "00000001", "run-0-0", json!({}))]);
        });
    }
}
