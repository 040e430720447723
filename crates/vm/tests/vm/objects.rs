//! What a program can do to objects, and the claims that come of it.

use hopwire_model::value::Token;
use hopwire_model::{Eras, HistoryId, PublicId, TallyClaim, Time, Verdict, Write};
use hopwire_vm::{Finished, Invocation};
use serde_json::json;

use crate::ledger::{Ledger, NOW, invocation, outcome};

fn obey(ledger: &mut Ledger, steps: &[&str], target: &str) -> Finished {
    let (targets, amounts) = (vec![target; steps.len()], vec![5; steps.len()]);
    ledger.send(
        "account:a",
        "obey",
        json!({"steps": steps, "targets": targets, "amounts": amounts}),
    )
}

fn tally(min: i64, max: i64, delta: i64) -> TallyClaim {
    TallyClaim { index: 0, min, max, delta }
}

#[test]
fn a_payment_claims_ranges_and_rewrites_nothing() {
    let mut ledger = Ledger::with_accounts();
    let paid = ledger.send("account:a", "pay", json!({"to": "account:b", "amount": 30}));
    let [payer, payee] = &paid.claims[..] else { panic!("{paid:?}") };
    assert_eq!((payer.tallies[0], &payer.write), (tally(30, i64::MAX, -30), &None));
    assert_eq!((payee.tallies[0], &payee.write), (tally(i64::MIN, i64::MAX - 30, 30), &None));
    assert_eq!(ledger.fields("account:b")["balance"], 130);
}

#[test]
fn a_refusal_keeps_its_reads_and_ranges_and_changes_nothing() {
    let mut ledger = Ledger::with_accounts();
    let refused = ledger.send("account:a", "pay", json!({"to": "account:b", "amount": 101}));
    let expected =
        Verdict::Refused { code: "insufficient_funds".into(), message: "too poor".into() };
    assert_eq!((refused.verdict, refused.claims.len()), (expected, 2));
    assert_eq!(refused.claims[0].tallies[0], tally(i64::MIN, 100, 0));

    let refused = obey(&mut ledger, &["add", "limit", "destroy", "create"], "account:b");
    assert!(refused.claims.iter().all(|claim| !claim.appends()));
}

#[test]
fn reading_a_tally_pins_its_value_and_sees_earlier_adds() {
    let read = obey(&mut Ledger::with_accounts(), &["add", "value"], "account:b");
    assert_eq!(outcome(&read).unwrap()[0], 105);
    assert_eq!(read.claims[1].tallies[0], tally(100, 100, 5));
}

#[test]
fn an_add_that_would_overflow_is_refused() {
    let mut ledger = Ledger::with_accounts();
    ledger.send("account:rich", "open", json!({"balance": i64::MAX - 4}));
    let refused = obey(&mut ledger, &["add"], "account:rich");
    assert_eq!(outcome(&refused), Err("overflow"));
    assert_eq!(refused.claims[1].tallies[0], tally(i64::MAX - 4, i64::MAX, 0));
}

#[test]
fn an_object_is_created_once_and_destroyed_at_most_once() {
    let mut ledger = Ledger::with_accounts();
    for (steps, target, code) in [
        (&["create"][..], "account:b", "already_exists"),
        (&["create", "create"], "account:new", "already_exists"),
        (&["create", "destroy"], "account:new", "created_and_destroyed"),
        (&["destroy"], "account:new", "not_found"),
        (&["add"], "account:new", "not_found"),
        (&["destroy", "create"], "account:b", "destroyed"),
        (&["destroy", "destroy"], "account:b", "destroyed"),
        (&["add", "destroy", "value"], "account:b", "destroyed"),
        (&["late_add"], "account:b", "destroyed"),
        (&["late_write"], "account:b", "destroyed"),
    ] {
        assert_eq!(outcome(&obey(&mut ledger, steps, target)), Err(code), "{steps:?}");
    }
    let destroyed = obey(&mut ledger, &["add", "limit", "destroy"], "account:b");
    assert!(matches!(destroyed.claims[1].write, Some(Write::Destroy(_))));
    assert_eq!(destroyed.claims[1].tallies[0].delta, 0);
    let mut open = |id| ledger.send(id, "open", json!({"balance": 1}));
    assert_eq!(outcome(&open("account:b")), Err("destroyed"));
    assert_eq!(outcome(&open("account:a")), Err("already_exists"));
    assert_eq!(outcome(&ledger.send("account:b", "whoAsks", json!({}))), Err("not_found"));
}

#[test]
fn objects_of_another_file_are_found_by_name_and_take_messages() {
    let mut ledger = Ledger::with_accounts();
    let mut count = |name| ledger.send("account:a", "count", json!({"name": name}));
    assert_eq!(outcome(&count("x@a")), Ok(json!(1)));
    assert_eq!(outcome(&count("x@a")), Ok(json!(2)));
    assert_eq!(outcome(&count("š")), Err("invalid_id"));
    assert_eq!(outcome(&ledger.send("counter:x@a", "increase", json!({}))), Ok(json!(3)));
}

#[test]
fn fields_of_every_type_survive_being_stored() {
    let mut ledger = Ledger::with_accounts();
    ledger.send("account:z", "open", json!({"balance": -1, "firm": "Zoë 🏦", "next": "account:a"}));
    let notes = json!(["", "x".repeat(3000), "日本", "abcdé", "abcdefg"]);
    ledger.send("account:z", "note", json!({"notes": notes}));
    let again = ledger.send("account:z", "note", json!({"notes": []}));
    assert_eq!((outcome(&again), &again.claims[0].write), (Ok(notes.clone()), &None));
    let expected = json!({"firm": "Zoë 🏦", "frozen": false, "creditLimit": 0,
        "next": "account:a", "notes": notes, "rank": 7, "balance": -1});
    assert_eq!(ledger.fields("account:z"), expected);
}

#[test]
fn an_object_from_an_earlier_version_gets_defaults_and_is_not_rewritten_for_them() {
    let mut ledger = Ledger::with_accounts();
    let mut plain = Vec::new();
    Token::String("old").write(&mut plain);
    ledger.version("account:b").state.as_mut().unwrap().plain = plain.into();
    let read = ledger.send("account:a", "dive", json!({"depth": 0, "other": "account:b"}));
    assert_eq!((outcome(&read), &read.claims[1].write), (Ok(json!(7)), &None));
    obey(&mut ledger, &["limit"], "account:b");
    let fields = ledger.fields("account:b");
    assert_eq!((&fields["firm"], &fields["creditLimit"]), (&json!("old"), &json!(5)));
}

#[test]
fn fields_that_only_a_later_version_knows_are_kept() {
    let mut ledger = Ledger::with_accounts();
    let mut later = Vec::new();
    Token::String("from the future").write(&mut later);
    let plain = &mut ledger.version("account:b").state.as_mut().unwrap().plain;
    *plain = [&plain[..], &later].concat().into();
    let changed = obey(&mut ledger, &["limit"], "account:b");
    assert!(matches!(&changed.claims[1].write, Some(Write::Put(_, new)) if new.ends_with(&later)));
}

#[test]
fn a_pinned_read_makes_no_claim_and_cannot_change_or_foresee() {
    let mut ledger = Ledger::with_accounts();
    let mut read_at = |at: &str, add: i64, rank: i32| {
        let arguments = json!({"whose": "account:a", "at": at, "add": add, "rank": rank});
        ledger.send("account:a", "balanceAt", arguments)
    };
    let cut = HistoryId::cut_at(NOW);
    let read = read_at(&cut.to_string(), 0, 7);
    assert_eq!((outcome(&read), read.reads[1].0.at), (Ok(json!(100)), Some(cut)));
    assert!(read.claims.len() == 1 && read.claims[0].tallies.is_empty());
    assert_eq!(outcome(&read_at(&cut.to_string(), 1, 7)), Err("read_only"));
    assert_eq!(outcome(&read_at(&cut.to_string(), 0, 8)), Err("read_only"));
    assert_eq!(outcome(&read_at("yesterday", 0, 7)), Err("invalid_identifier"));
    let future = HistoryId::cut_at(Time(NOW.0 + 1)).to_string();
    assert_eq!(outcome(&read_at(&future, 0, 7)), Err("future_identifier"));
}

#[test]
fn a_pinned_read_of_a_past_that_a_restore_dropped_is_refused() {
    let (ledger, original) = (Ledger::with_accounts(), Eras::default());
    let [shared, later] = [NOW.0 - 2, NOW.0 - 1].map(|time| HistoryId::cut_at(Time(time)));
    let [restored, drill] = [1, 2].map(|tag| original.restored_at(shared, tag));
    let read_at = |eras: &Eras, at: PublicId| {
        let arguments = json!({"whose": "account:a", "at": at.to_string(), "add": 0, "rank": 7});
        let asked = invocation("account:a", "balanceAt", arguments);
        let finished = ledger.run(&Invocation { eras: eras.clone(), ..asked }, [0]);
        outcome(&finished).map_err(str::to_owned)
    };
    assert_eq!(read_at(&restored, original.publish(shared)), Ok(json!(100)));
    assert_eq!(read_at(&restored, restored.publish(later)), Ok(json!(100)));
    for other in [&original, &drill] {
        assert_eq!(read_at(&restored, other.publish(later)), Err("abandoned_history".into()));
    }
    assert_eq!(read_at(&original, restored.publish(later)), Err("invalid_identifier".into()));
}

#[test]
fn a_program_knows_its_caller_and_its_own_id() {
    let asked = Ledger::with_accounts().send("account:a", "whoAsks", json!({}));
    assert_eq!(outcome(&asked), Ok(json!("olga!account:a")));
}

#[test]
fn a_call_made_for_another_version_of_the_program_is_refused() {
    let ledger = Ledger::with_accounts();
    let mut stale = invocation("account:a", "divide", json!({"by": 1}));
    stale.call.message = "pay".into();
    assert_eq!(outcome(&ledger.run(&stale, [])), Err("bad_arguments"));
    stale.call.message = "retired".into();
    assert_eq!(outcome(&ledger.run(&stale, [])), Err("unknown_message"));
}
