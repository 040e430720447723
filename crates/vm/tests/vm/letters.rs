//! Sending letters, and delivering them.

use hopwire_model::{Caller, ObjectId, Role, Time, letter};
use hopwire_vm::{Finished, Invocation};
use serde_json::{Value, json};

use crate::ledger::{Ledger, NOW, invocation, outcome};

const A: &str = "mailer:a";
const B: &str = "mailer:b";

fn mailers() -> Ledger {
    let mut ledger = Ledger::default();
    for mailer in [A, B] {
        ledger.send(mailer, "open", json!({}));
    }
    ledger
}

fn only_letter(finished: &Finished) -> ObjectId {
    let letters = finished.claims.iter().filter(|c| c.object.is_letter() && c.appends());
    let [letter] = &letters.collect::<Vec<_>>()[..] else { panic!("{finished:?}") };
    letter.object.clone()
}

fn delivery(letter: &ObjectId, time: Time) -> Invocation {
    Invocation {
        call: letter::delivery(letter, 0),
        time,
        now: time,
        ..invocation(A, "open", json!({}))
    }
}

/// With hops and without, as [`Ledger::send`] does.
fn commit(ledger: &mut Ledger, invocation: &Invocation) -> Finished {
    let finished = ledger.run(invocation, [usize::MAX]);
    assert_eq!(ledger.run(invocation, [0]), finished, "hops made a difference");
    ledger.commit(&finished.claims);
    finished
}

#[test]
fn a_letter_is_delivered_once_as_from_the_caller_who_caused_it() {
    let mut ledger = mailers();
    // One that a lone element's `join` would cut to 32 bits.
    let mut tell = invocation(A, "tell", json!({"to": B, "number": 1_i64 << 40}));
    tell.call.caller = Caller { role: Role::Member, name: "acme".into() };
    let letter = only_letter(&commit(&mut ledger, &tell));
    assert_eq!(ledger.fields(B)["heard"], json!([]));

    assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, NOW))), Ok(Value::Null));
    assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, NOW))), Err("not_found"));
    assert_eq!(ledger.fields(B)["heard"], json!(["acme 1099511627776"]));
}

#[test]
fn only_the_courier_delivers_and_not_before_the_time() {
    let mut ledger = mailers();
    let letter = only_letter(&ledger.send(A, "remind", json!({"time": 6_000})));
    let due = Time(6_000_000_000);
    let mut forged = delivery(&letter, due);
    forged.call.caller.name = "operator".into();
    assert_eq!(outcome(&commit(&mut ledger, &forged)), Err("forbidden"));
    assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, Time(due.0 - 1)))), Err("not_due"));
    assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, due))), Ok(Value::Null));
    assert_eq!(outcome(&ledger.send(A, "forget", json!({}))), Ok(json!(false)));
}

#[test]
fn a_cancelled_timer_cannot_be_delivered() {
    let mut ledger = mailers();
    let letter = only_letter(&ledger.send(A, "remind", json!({"time": 0})));
    assert_eq!(outcome(&ledger.send(A, "forget", json!({}))), Ok(json!(true)));
    assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, NOW))), Err("not_found"));
}

#[test]
fn a_letter_cancelled_by_the_transaction_that_sent_it_leaves_nothing() {
    let finished = mailers().send(A, "thinkBetter", json!({}));
    assert_eq!(outcome(&finished), Ok(json!([true, false])));
    assert!(finished.claims.iter().all(|claim| !claim.appends()));
}

#[test]
fn a_refused_delivery_changes_only_its_letter_which_says_why() {
    for (to, code) in [(B, "negative"), ("mailer:nobody", "not_found")] {
        let mut ledger = mailers();
        let letter = only_letter(&ledger.send(A, "tell", json!({"to": to, "number": -1})));
        assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, NOW))), Ok(json!(code)));
        assert_eq!(ledger.fields(letter.as_str())["refused"], code);
        assert_eq!(ledger.fields(B)["heard"], json!([]));
        assert_eq!(outcome(&commit(&mut ledger, &delivery(&letter, NOW))), Err("not_found"));
    }
}
