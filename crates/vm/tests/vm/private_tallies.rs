//! Who may ask whether an amount fits in a tally.

use hopwire_model::value::Token;
use hopwire_model::{Caller, Digest, Role, State, TallyClaim};
use hopwire_vm::{Finished, Invocation, Machine, Step, inspect};
use serde_json::json;

use crate::hostile::module;
use crate::ledger::{FIXTURE, Ledger, REVISION, invocation, outcome};

/// Runs `module` against a vault of `owner`'s.
fn fill(module: &[u8], owner: &str, caller: (Role, &str), tally: &str, amount: i64) -> Finished {
    let (mut ledger, mut machine, program) =
        (Ledger::default(), Machine::new(), Digest::of(module));
    ledger.send("vault:v", "open", json!({"firm": owner}));
    let mut fill = invocation("vault:v", "fill", json!({"tally": tally, "amount": amount}));
    fill.call.caller = Caller { role: caller.0, name: caller.1.into() };
    machine.load(program, module).unwrap();
    let step = machine.start(&Invocation { program, ..fill }, REVISION, &mut ledger.visit(9));
    let Step::Finished(finished) = step else { panic!("{step:?}") };
    finished
}

const RIVAL: (Role, &str) = (Role::Member, "bolt");

#[test]
fn a_bounded_add_to_anothers_private_tally_is_the_same_refusal_whatever_its_amount() {
    let [fits, too_much] = [10, 11].map(|amount| fill(FIXTURE, "acme", RIVAL, "kept", amount));
    assert_eq!(outcome(&fits), Err("forbidden"));
    assert!(fits.claims[0].tallies.is_empty());
    assert_eq!(fits, too_much);
}

#[test]
fn its_owner_and_an_operator_may_ask_and_so_may_anyone_if_it_is_shared_or_nobodys() {
    for (owner, caller, tally) in [
        ("acme", (Role::Member, "acme"), "kept"),
        ("acme", (Role::Operator, "bolt"), "kept"),
        ("acme", RIVAL, "lent"),
        ("", RIVAL, "kept"),
    ] {
        for (amount, fits) in [(10, true), (11, false)] {
            assert_eq!(outcome(&fill(FIXTURE, owner, caller, tally, amount)), Ok(json!(fits)));
        }
    }
    assert_eq!(outcome(&fill(FIXTURE, "acme", RIVAL, "plain add", 11)), Ok(json!(true)));
}

fn declaring_nothing() -> Vec<u8> {
    let (mut old, key) = (FIXTURE.to_vec(), br#""shared":"#);
    let place = old.windows(key.len()).position(|bytes| bytes == key).unwrap();
    old[place..][..key.len()].copy_from_slice(br#""unused":"#);
    old
}

#[test]
fn a_module_that_declares_nothing_runs_as_it_did_and_is_known_for_that() {
    let old = declaring_nothing();
    assert_eq!(outcome(&fill(&old, "acme", RIVAL, "kept", 10)), Ok(json!(true)));
    let is_old = [&old[..], FIXTURE].map(|it| inspect(it).unwrap().predates_private_tallies());
    assert_eq!(is_old, [true, false]);
}

/// The rival adds `amounts` to a private tally of acme's that holds `balance`, hops, and does `rest`.
fn add_and_then(balance: i64, amounts: &[i64], rest: &str) -> Finished {
    let add = |amount| format!("(call $add (i32.const 0) (i32.const 0) (i64.const {amount}))");
    let body = format!(
        "(if (i32.eqz (global.get $state)) (then {}))
         (drop (call $open (i32.const 100) (i32.const 9) (i32.const 0) (i32.const 0)))
         (br_if 0 (global.get $state)) {rest}",
        String::from_iter(amounts.iter().map(add))
    );
    let value =
        r#"IMPORTS (import "hopwire" "tally_value" (func $value (param i32 i32) (result i64)))"#;
    let module = module(&[
        ("IMPORTS", value),
        ("BODY", &body),
        ("'fields'", "'owner': 'firm', 'shared': [], 'fields'"),
        ("'creates'", "'senders': 'members', 'creates'"),
    ]);
    let (mut ledger, mut plain) = (Ledger::with_accounts(), Vec::new());
    Token::String("acme").write(&mut plain);
    let state = State { plain: plain.into(), tallies: [balance].as_slice().into() };
    ledger.version("account:a").state = Some(state);
    let (mut machine, mut hoard) = (Machine::new(), invocation("account:a", "hoard", json!({})));
    hoard.program = Digest::of(&module);
    hoard.call.caller = Caller { role: RIVAL.0, name: RIVAL.1.into() };
    machine.load(hoard.program, &module).unwrap();
    let mut step = machine.start(&hoard, REVISION, &mut ledger.visit(1));
    if let Step::Suspended { continuation, .. } = step {
        step = machine.resume(&hoard, continuation, REVISION, &mut ledger.visit(1)).unwrap();
    }
    let Step::Finished(finished) = step else { panic!("{step:?}") };
    finished
}

/// It fits on top of 100, and not of 101.
const HUGE: i64 = i64::MAX - 100;

#[test]
fn a_plain_add_that_is_not_kept_tells_nothing_by_its_verdict_or_its_claims() {
    let refuse = "(call $refuse (i32.const 100) (i32.const 7) (i32.const 0) (i32.const 0))";
    for (amounts, rest) in [(&[HUGE][..], refuse), (&[HUGE], "unreachable"), (&[HUGE, -HUGE], "")] {
        let [poorer, richer] = [100, 101].map(|balance| add_and_then(balance, amounts, rest));
        assert_eq!((poorer.verdict, poorer.claims), (richer.verdict, richer.claims));
    }
}

#[test]
fn a_plain_add_that_would_be_kept_or_seen_must_still_fit() {
    let claim = |min, max, delta| TallyClaim { index: 0, min, max, delta };
    let [fits, too_much] = [100, 101].map(|balance| add_and_then(balance, &[HUGE], ""));
    assert_eq!(fits.claims[0].tallies[..], [claim(i64::MIN, 100, HUGE)]);
    assert_eq!(too_much.claims[0].tallies[..], [claim(101, i64::MAX, 0)]);
    let look = "(drop (call $value (i32.const 0) (i32.const 0))) unreachable";
    for refused in [too_much, add_and_then(101, &[HUGE], look), add_and_then(0, &[HUGE; 2], "")] {
        assert_eq!(outcome(&refused), Err("overflow"));
    }
}

/// Open: see journal/bugs/overflow-tells-a-private-tally.md.
#[test]
#[should_panic(expected = "the verdict tells")]
fn an_add_that_nothing_bounds_tells_nothing_of_a_rivals_balance() {
    let [poorer, richer] = [100, 101].map(|balance| add_and_then(balance, &[HUGE], ""));
    assert_eq!(poorer.verdict, richer.verdict, "the verdict tells the balance");
}

/// Open: see journal/bugs/escrow-room.md.
#[test]
#[should_panic(expected = "the verdict tells")]
fn a_module_from_before_private_tallies_tells_nothing_of_a_rivals_room() {
    let [small, large] =
        [10, 1_000_000].map(|it| fill(&declaring_nothing(), "acme", RIVAL, "kept", it));
    assert_eq!(small.verdict, large.verdict, "the verdict tells the room");
}
