//! What a transaction on conserved tallies claims, and which modules are held to the rule.
//!
//! The rules as an author meets them are in `sdk/typescript/test/conserved`.

use hopwire_model::value::Token;
use hopwire_model::{Digest, State, TallyClaim};
use hopwire_vm::{Finished, Invocation, Machine, Step, inspect, protocol_needed};
use serde_json::json;

use crate::hostile::module;
use crate::ledger::{Ledger, REVISION, invocation, outcome};

const VERSION_3: (&str, &str) = ("OTHER", r#"(@custom "hopwire.abi" "\03\00\00\00")"#);
const BY_FIRM: (&str, &str) =
    ("'fields'", "'conserved': [{'tally': 'balance', 'total': 'money', 'by': 'firm'}], 'fields'");
const DESTROY: &str = "(call $destroy (i32.const 0))";

/// Adds the amounts to `account:a` and to `account:b`, which hold these balances, and does `rest`.
fn run(version: (&str, &str), balances: [i64; 2], [own, other]: [i64; 2], rest: &str) -> Finished {
    let body = format!(
        "(call $add (i32.const 0) (i32.const 0) (i64.const {own}))
         (call $add (call $open (i32.const 100) (i32.const 9) (i32.const 0) (i32.const 0))
                    (i32.const 0) (i64.const {other})) {rest}"
    );
    let destroy = r#"IMPORTS (import "hopwire" "destroy" (func $destroy (param i32)))"#;
    let module = module(&[("IMPORTS", destroy), ("BODY", &body), BY_FIRM, version]);
    let (mut ledger, mut plain) = (Ledger::with_accounts(), Vec::new());
    Token::String("acme").write(&mut plain);
    for (account, balance) in ["account:a", "account:b"].into_iter().zip(balances) {
        let state = State { plain: plain.clone().into(), tallies: [balance].as_slice().into() };
        ledger.version(account).state = Some(state);
    }
    let (mut machine, program) = (Machine::new(), Digest::of(&module));
    machine.load(program, &module).unwrap();
    let hoard = Invocation { program, ..invocation("account:a", "hoard", json!({})) };
    let step = machine.start(&hoard, REVISION, &mut ledger.visit(2));
    let Step::Finished(finished) = step else { panic!("{step:?}") };
    finished
}

#[test]
fn the_check_of_totals_claims_no_balance() {
    let [checked, unchecked] = [VERSION_3, ("OTHER", "")].map(|it| run(it, [9, 9], [-5, 5], ""));
    assert!(outcome(&checked).is_ok());
    assert_eq!(checked, unchecked);
    let [poorer, richer] = [9, 99].map(|balance| run(VERSION_3, [balance; 2], [-5, 6], ""));
    assert_eq!(outcome(&poorer), Err("unbalanced"));
    assert_eq!((poorer.verdict, poorer.claims), (richer.verdict, richer.claims));
}

#[test]
fn amounts_that_cancel_only_in_64_bits_are_unbalanced() {
    assert_eq!(outcome(&run(VERSION_3, [0, 0], [i64::MIN; 2], "")), Err("unbalanced"));
}

#[test]
fn a_destruction_holds_only_for_the_balance_that_it_emptied() {
    let claim = |min, max| [TallyClaim { index: 0, min, max, delta: 0 }];
    let [emptied, funded] = [5, 6].map(|balance| run(VERSION_3, [balance, 0], [-5, 5], DESTROY));
    assert!(outcome(&emptied).is_ok());
    assert_eq!(emptied.claims[0].tallies[..], claim(5, 5));
    assert_eq!(outcome(&funded), Err("unbalanced"));
    assert_eq!(funded.claims[0].tallies[..], claim(6, i64::MAX));
}

#[test]
fn a_module_for_version_1_is_held_to_nothing_that_its_schema_says() {
    assert!(outcome(&run(("OTHER", ""), [9, 9], [1, 1], DESTROY)).is_ok());
    let [old, new] = [module(&[BY_FIRM]), module(&[BY_FIRM, VERSION_3])];
    assert!(!inspect(&old).unwrap().conserves_anything() && protocol_needed(&old).is_none());
    assert!(inspect(&new).unwrap().conserves_anything() && protocol_needed(&new).is_some());
}

#[test]
fn a_rule_that_means_nothing_is_rejected_with_the_reason() {
    let unsorted = "'by': 'firm'}, {'tally': 'fees', 'total': 'money'}";
    let fees = ("'tally'}]", "'tally'}, {'name': 'fees', 'type': 'tally'}]");
    for (change, reason) in [
        (("'tally': 'balance'", "'tally': 'firm'"), "firm is conserved, but is no tally"),
        (("'by': 'firm'", "'by': 'balance'"), "must be a field of the same kind"),
        (("'string'", "{'optional': 'string'}"), "is not optional"),
        (("'money'", "'my money'"), "a name is"),
        (("'by': 'firm'}", unsorted), "either every tally"),
        (("'by': 'firm'}", &unsorted.replace("fees", "balance")), "balance is declared twice"),
        (("'creates'", "'issues': ['mony'], 'creates'"), "hoard issues \"mony\", but no tally"),
    ] {
        let rejection = inspect(&module(&[BY_FIRM, VERSION_3, fees, change])).unwrap_err();
        assert!(rejection.to_string().contains(reason), "{rejection}");
    }
}
