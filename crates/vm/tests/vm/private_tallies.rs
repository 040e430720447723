//! Who may ask whether an amount fits in a tally.

use hopwire_model::{Caller, Digest, Role};
use hopwire_vm::{Finished, Invocation, Machine, Step, inspect};
use serde_json::json;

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

#[test]
fn a_module_that_declares_nothing_runs_as_it_did_and_is_known_for_that() {
    let (mut old, key) = (FIXTURE.to_vec(), br#""shared":"#);
    let place = old.windows(key.len()).position(|bytes| bytes == key).unwrap();
    old[place..][..key.len()].copy_from_slice(br#""unused":"#);
    assert_eq!(outcome(&fill(&old, "acme", RIVAL, "kept", 10)), Ok(json!(true)));
    let is_old = [&old[..], FIXTURE].map(|it| inspect(it).unwrap().predates_private_tallies());
    assert_eq!(is_old, [true, false]);
}
