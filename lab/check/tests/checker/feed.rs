//! A feed that is wrong in one way, beside answers and histories that are all right.

use hopwire_check::{Call, Promise, Record, Reply, Shape, check};
use serde_json::{Value, json};

use crate::reference::{Flaw, record_of};
use crate::{CALLS, assert_breaks};

type Page = Vec<Value>;

/// As a run on a cluster that may carry other traffic, if `is_shared`.
fn sound(is_shared: bool) -> Record {
    let since = is_shared.then(|| "0".repeat(16));
    record_of(Shape { since, ..Shape::default() }, 1, CALLS, Flaw::None)
}

fn pages(record: &mut Record) -> impl Iterator<Item = &mut Page> {
    record.exchanges.iter_mut().filter_map(|exchange| match (&exchange.call, &mut exchange.reply) {
        (Call::Feed { .. }, Reply::Http { status: 200, body }) => {
            body["transactions"].as_array_mut()
        }
        _ => None,
    })
}

/// `alter` is given the first page, and the place in it of a transaction with several entries.
fn altered(is_shared: bool, alter: impl Fn(&mut Page, usize)) -> Record {
    let mut record = sound(is_shared);
    let page = pages(&mut record).next().unwrap();
    let place = page.iter().position(|found| entries(&mut found.clone()).len() > 1).unwrap();
    alter(page, place);
    record
}

#[track_caller]
fn assert_caught(alter: impl Fn(&mut Page, usize)) {
    for is_shared in [false, true] {
        assert_breaks(&altered(is_shared, &alter), &[Promise::FaithfulFeed]);
    }
}

fn entries(transaction: &mut Value) -> &mut Vec<Value> {
    transaction["entries"].as_array_mut().unwrap()
}

/// Puts a copy just after the transaction at `place`, with an identifier of its own and no entries.
fn invent(page: &mut Page, place: usize) -> &mut Value {
    let mut copy = page[place].clone();
    copy["history_id"] = format!("{}f", copy["history_id"].as_str().unwrap()).into();
    entries(&mut copy).clear();
    page.insert(place + 1, copy);
    &mut page[place + 1]
}

#[test]
fn a_repeat_is_caught() {
    assert_caught(|page, place| page.insert(place, page[place].clone()));
}

#[test]
fn a_repeat_on_the_next_page_is_caught() {
    let mut record = sound(false);
    let last = pages(&mut record).next().unwrap().last().unwrap().clone();
    pages(&mut record).nth(1).unwrap().insert(0, last);
    assert_breaks(&record, &[Promise::FaithfulFeed]);
}

#[test]
fn the_wrong_order_is_caught() {
    assert_caught(|page, place| page.swap(place, place + 1));
}

#[test]
fn a_transaction_beyond_the_end_of_its_page_is_caught() {
    let mut record = sound(false);
    let first = pages(&mut record).nth(1).unwrap().remove(0);
    pages(&mut record).next().unwrap().push(first);
    assert_breaks(&record, &[Promise::FaithfulFeed]);
}

#[test]
fn entries_that_are_not_those_of_the_histories_are_caught() {
    assert_caught(|page, place| drop(entries(&mut page[place]).pop()));
    assert_caught(|page, place| entries(&mut page[place]).extend_from_within(..1));
    assert_caught(|page, place| page[place]["entries"][0]["seq"] = json!(1_000));
}

#[test]
fn a_second_transaction_of_a_key_is_caught() {
    assert_caught(|page, place| _ = invent(page, place));
}

#[test]
fn a_transaction_that_nobody_sent_is_caught() {
    assert_caught(|page, place| invent(page, place)["request"] = json!("unheard-of"));
}

#[test]
fn a_call_that_is_not_the_one_sent_is_caught() {
    let flaws = [
        ("object", json!("cell:p-other")),
        ("message", json!("other")),
        ("request", json!("other")),
        ("caller", json!({"role": "member", "name": "other"})),
        ("arguments", json!({"tag": 1, "steps": []})),
        ("arguments", json!({"tag": null, "steps": null})),
    ];
    for (field, value) in flaws {
        assert_caught(|page, place| page[place][field] = value.clone());
    }
}

#[test]
fn a_commit_shown_as_a_refusal_is_caught() {
    let record = altered(false, |page, place| page[place]["outcome"] = json!("refused"));
    assert_breaks(&record, &[Promise::ExactlyOnce]);
}

#[test]
fn other_traffic_passes_only_on_a_shared_cluster() {
    for object in ["account:acme", "letter:account.1.0.0.1"] {
        let add = |page: &mut Page, place| invent(page, place)["object"] = json!(object);
        let report = check(&altered(true, add));
        assert!(report.is_clean(), "{report}");
        assert_breaks(&altered(false, add), &[Promise::FaithfulFeed]);
    }
}
