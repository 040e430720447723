//! A program really moves, and moving makes no difference to it.

use std::time::Duration;

use hopwire_model::encoding::encode;
use hopwire_vm::Step;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::json;

use crate::ledger::{Ledger, REVISION, continuation, invocation, machine, outcome};

const STEPS: &[&str] = &[
    "exists", "exists", "add", "add", "debit", "debit", "value", "limit", "note", "grow", "create",
    "destroy",
];

fn step() -> impl Strategy<Value = (&'static str, String, i64)> {
    let amount = prop_oneof![20 => -150..150_i64, 1 => Just(i64::MAX), 1 => Just(i64::MIN)];
    (select(STEPS), 0..9, amount).prop_map(|(step, number, amount)| {
        let prefix = if step == "create" { "new" } else { "" };
        (step, format!("account:{prefix}{number}"), amount)
    })
}

proptest! {
    #[test]
    fn a_run_ends_the_same_wherever_it_is_suspended(
        script in prop::collection::vec(step(), 0..16),
        stops in prop::collection::vec(0..4_usize, 0..8),
    ) {
        let mut ledger = Ledger::with_accounts();
        for number in 0..9 {
            ledger.send(&format!("account:{number}"), "open", json!({"balance": number * 20}));
        }
        let (steps, targets, amounts): (Vec<_>, Vec<_>, Vec<_>) = script.into_iter().collect();
        let arguments = json!({"steps": steps, "targets": targets, "amounts": amounts});
        let at_random = ledger.run(&invocation("account:a", "obey", arguments.clone()), stops);
        prop_assert_eq!(ledger.send("account:a", "obey", arguments), at_random);
    }
}

#[test]
fn the_steps_before_a_hop_do_not_run_again() {
    let ledger = Ledger::with_accounts();
    let mut invocation = invocation("account:a", "timesAround", json!({"other": "account:b"}));
    let travelling = continuation(machine().start(&invocation, REVISION, &mut ledger.visit(1)));
    assert!(travelling.called_now());
    // Run again from the start, it would see the new time twice.
    invocation.now = invocation.now + Duration::from_secs(1);
    let step = machine().resume(&invocation, travelling, REVISION, &mut ledger.visit(1));
    let Ok(Step::Finished(finished)) = step else { panic!("{step:?}") };
    assert_eq!(outcome(&finished), Ok(json!([5000, 6000])));
}

#[test]
fn a_need_that_is_still_not_met_gives_the_continuation_back() {
    let ledger = Ledger::with_accounts();
    let invocation = invocation("account:a", "pay", json!({"to": "account:b", "amount": 1}));
    let step = machine().start(&invocation, REVISION, &mut ledger.visit(1));
    let again =
        machine().resume(&invocation, continuation(step.clone()), REVISION, &mut ledger.visit(0));
    assert_eq!(again, Ok(step));
}

#[test]
fn a_suspended_program_lists_what_it_has_prefetched_and_claims_only_what_it_reads() {
    let mut ledger = Ledger::with_accounts();
    let staff = json!({"staff": ["account:b", "account:a", "account:c", "account:c"]});
    let payroll = invocation("account:a", "payAll", staff.clone());
    let waiting = continuation(machine().start(&payroll, REVISION, &mut ledger.visit(1)));
    let listed = Vec::from_iter(waiting.prefetched().iter().map(|need| need.object.as_str()));
    assert_eq!(listed, ["account:unread", "account:b", "account:c"]);
    assert_eq!(ledger.send("account:a", "payAll", staff).claims.len(), 3);
}

#[test]
fn a_payment_travels_in_a_few_hundred_bytes() {
    let ledger = Ledger::with_accounts();
    let invocation = invocation("account:a", "pay", json!({"to": "account:b", "amount": 1}));
    let bytes = encode(&continuation(machine().start(&invocation, REVISION, &mut ledger.visit(1))));
    assert!(bytes.len() < 400, "{}", bytes.len());
}

#[test]
fn nothing_survives_from_one_transaction_to_the_next() {
    let mut ledger = Ledger::with_accounts();
    for (bytes, found) in [(0, 1), (0, 1), (3_000_000, 2), (0, 1)] {
        let arguments = json!({"other": "account:b", "bytes": bytes});
        assert_eq!(outcome(&ledger.send("account:a", "scribble", arguments)), Ok(json!(found)));
    }
}

/// The largest number for which `passes`, which holds for zero and not for `too_many`.
fn most_that_pass(too_many: i32, mut passes: impl FnMut(i32) -> bool) -> i32 {
    let (mut passing, mut failing) = (0, too_many);
    while failing - passing > 1 {
        let middle = passing.midpoint(failing);
        *(if passes(middle) { &mut passing } else { &mut failing }) = middle;
    }
    passing
}

#[test]
fn fuel_runs_out_at_the_same_step_with_and_without_hops() {
    let mut ledger = Ledger::with_accounts();
    let arguments = |rounds| json!({"others": ["account:b", "account:c"], "rounds": rounds});
    let most = most_that_pass(1 << 24, |rounds| {
        let burn = invocation("account:a", "burn", arguments(rounds));
        outcome(&ledger.run(&burn, [usize::MAX])).is_ok()
    });
    assert!(outcome(&ledger.send("account:a", "burn", arguments(most))).is_ok());
    assert_eq!(outcome(&ledger.send("account:a", "burn", arguments(most + 1))), Err("out_of_fuel"));
}

#[test]
fn the_deepest_stack_that_can_run_can_also_move() {
    let mut ledger = Ledger::with_accounts();
    let mut dive =
        |depth| ledger.send("account:a", "dive", json!({"depth": depth, "other": "account:b"}));
    let deepest = most_that_pass(1 << 12, |depth| outcome(&dive(depth)).is_ok());
    assert!(deepest > 200, "{deepest}");
    assert_eq!(outcome(&dive(deepest + 1)), Err("stack_overflow"));
}
