//! What a program can do to objects, and the claims that come of it.

use hopwire_model::value::Token;
use hopwire_model::{
    Claim, Eras, HistoryId, ObjectId, PublicId, Revision, TallyClaim, Time, Verdict, Write,
};
use hopwire_vm::{Finished, Invocation};
use serde_json::json;

use crate::ledger::{Ledger, NOW, WINDOW, invocation, outcome};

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

fn dated(date: Time) -> String {
    format!("account:~{}-new", date.millisecond())
}

#[test]
fn a_dated_id_is_created_only_within_its_window_and_only_once() {
    let (mut ledger, ms) = (Ledger::with_accounts(), std::time::Duration::from_millis(1));
    let [oldest, newest] = [NOW - WINDOW + ms, NOW + WINDOW];
    for (date, code) in [(oldest - 2 * ms, "id_too_old"), (newest + ms, "id_too_far_ahead")] {
        assert_eq!(outcome(&obey(&mut ledger, &["create"], &dated(date))), Err(code));
        assert_eq!(outcome(&ledger.send(&dated(date), "open", json!({"balance": 1}))), Err(code));
    }
    for id in [oldest, newest].map(dated) {
        let closes = id.parse::<ObjectId>().unwrap().date().unwrap() + WINDOW;
        let created = obey(&mut ledger, &["create"], &id);
        assert_eq!((outcome(&created).is_ok(), created.not_after), (true, Some(closes)));
        assert_eq!(obey(&mut ledger, &["destroy"], &id).not_after, None);
        let again = obey(&mut ledger, &["create"], &id);
        assert_eq!((outcome(&again), again.not_after), (Err("destroyed"), Some(closes)));
    }
}

#[test]
fn only_creating_a_dated_id_within_its_window_tells_whether_it_was_destroyed() {
    let (mut remembers, forgot, id) =
        (Ledger::with_accounts(), Ledger::with_accounts(), dated(NOW));
    obey(&mut remembers, &["create"], &id);
    obey(&mut remembers, &["destroy"], &id);
    let destroyed = &remembers.objects[id.as_str()];
    for (step, windows_later) in [("exists", 0), ("add", 0), ("destroy", 0), ("create", 2)] {
        let arguments = json!({"steps": [step], "targets": [id], "amounts": [1]});
        let mut asked = invocation("account:a", "obey", arguments);
        asked.time = NOW + WINDOW * windows_later;
        let [one, other] = [&remembers, &forgot].map(|ledger| ledger.run(&asked, [0]));
        assert_eq!((&one.verdict, &one.claims), (&other.verdict, &other.claims), "{step}");
        assert!(
            one.claims[1].is_true_of(destroyed) && one.claims[1].is_true_of(&Default::default())
        );
        assert!(!one.claims[1].is_true_of(&remembers.objects["account:a"]));
    }
    let creation = obey(&mut Ledger::with_accounts(), &["create"], &id).claims.remove(1);
    assert!(!creation.is_true_of(destroyed));
    assert!(!Claim { revision: Revision::ABSENT, ..creation }.is_true_of(&Default::default()));
}

#[test]
fn a_program_dates_an_id_by_its_request_without_asking_the_time() {
    let mut asked = invocation("account:a", "countOnce", json!({"name": "7@acme"}));
    asked.now = NOW + WINDOW;
    let finished = Ledger::with_accounts().run(&asked, [0]);
    assert_eq!(outcome(&finished), Ok(json!(format!("counter:~{}-7@acme", NOW.millisecond()))));
    assert!(!finished.called_now);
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
    // Only the first gets as far as the balance.
    assert_eq!(read.saw_tallies, [true]);
    assert_eq!(read_at(&cut.to_string(), 1, 7).saw_tallies, [false]);
    assert_eq!(outcome(&read_at(&cut.to_string(), 1, 7)), Err("read_only"));
    assert_eq!(outcome(&read_at(&cut.to_string(), 0, 8)), Err("read_only"));
    assert_eq!(outcome(&read_at("yesterday", 0, 7)), Err("invalid_identifier"));
    assert_eq!(outcome(&read_at("1970-01-01", 0, 7)), Err("invalid_identifier"));
    let future = HistoryId::cut_at(Time(NOW.0 + 1)).to_string();
    assert_eq!(outcome(&read_at(&future, 0, 7)), Err("future_identifier"));
}

#[test]
fn a_pinned_read_does_not_cut_short_what_a_later_version_has_widened() {
    let (mut ledger, mut plain) = (Ledger::with_accounts(), Vec::new());
    let (notes, rank) = (Token::Array { length: 0 }, Token::Integer((1 << 32) + 7));
    for token in
        [Token::String("acme"), Token::Bool(false), Token::Integer(0), Token::Null, notes, rank]
    {
        token.write(&mut plain);
    }
    ledger.version("account:b").state.as_mut().unwrap().plain = plain.into();
    let at = HistoryId::cut_at(NOW).to_string();
    let arguments = json!({"whose": "account:b", "at": at, "add": 0, "rank": 7});
    assert_eq!(outcome(&ledger.send("account:a", "balanceAt", arguments)), Err("trapped"));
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
