//! A program that goes wrong is refused, and the machine carries on.

use hopwire_model::Verdict;
use hopwire_vm::limits::OBJECTS_MAX;
use serde_json::json;

use crate::ledger::{Ledger, invocation, outcome};

#[test]
fn an_endless_loop_and_a_memory_bomb_are_refused_and_leave_the_machine_working() {
    let mut ledger = Ledger::with_accounts();
    let endless = ledger.send("account:a", "burn", json!({"others": [], "rounds": -1}));
    assert_eq!(outcome(&endless), Err("out_of_fuel"));
    assert_eq!(outcome(&ledger.send("account:a", "hoard", json!({}))), Err("out_of_memory"));
    assert_eq!(outcome(&ledger.send("account:a", "divide", json!({"by": 1}))), Ok(json!(1)));
}

#[test]
fn a_trap_says_what_happened_and_where() {
    let mut ledger = Ledger::with_accounts();
    let source = include_str!("../fixture/index.ts");
    let pick = |index| json!({"other": "account:b", "index": index});
    for (message, arguments, text, what) in [
        ("divide", json!({"by": -1}), "assert(by", "a negative divisor"),
        ("divide", json!({"by": 0}), "1 / by", "integer divide by zero"),
        ("pick", pick(1), "1 / numbers", "integer divide by zero"),
        ("pick", pick(2), "1 / numbers", "Index out of range"),
        (
            "burn",
            json!({"others": [], "rounds": -1}),
            "i != rounds",
            "the program ran for too long",
        ),
        ("dive", json!({"other": "account:b", "depth": 999}), "this.dive", "the program's calls"),
    ] {
        let line = source.lines().position(|line| line.contains(text)).unwrap() + 1;
        let Verdict::Refused { message, .. } = ledger.send("account:a", message, arguments).verdict
        else {
            panic!("{text} did not crash");
        };
        assert!(message.starts_with(&format!("index.ts:{line}: {what}")), "{text}: {message}");
    }
}

#[test]
fn a_program_may_touch_so_many_objects_and_no_more() {
    let ledger = Ledger::with_accounts();
    let touch = |count| {
        let invocation = invocation("account:a", "touchMany", json!({"count": count}));
        ledger.run(&invocation, [OBJECTS_MAX - 2])
    };
    assert!(outcome(&touch(OBJECTS_MAX - 1)).is_ok());
    assert_eq!(outcome(&touch(OBJECTS_MAX)), Err("too_many_objects"));
}

#[test]
fn ten_thousand_objects_fit_in_the_fuel_and_the_memory() {
    let mut ledger = Ledger::with_accounts();
    let staff = Vec::from_iter((0..10_000).map(|number| format!("account:{number:040}")));
    for account in &staff {
        *ledger.version(account) = ledger.version("account:b").clone();
    }
    let payroll = invocation("account:a", "payAll", json!({ "staff": staff }));
    let finished = ledger.run(&payroll, [usize::MAX]);
    assert_eq!(outcome(&finished), Ok(json!(10_000)));
    assert_eq!(ledger.run(&payroll, [1, 5_000, usize::MAX]), finished);
}

#[test]
fn a_list_can_grow_until_its_object_is_too_large() {
    let mut ledger = Ledger::with_accounts();
    // 50,000 bytes at a time, in the small strings that cost a program most.
    let mut append = || ledger.send("account:a", "note", json!({"notes": vec!["12345678"; 5000]}));
    for _ in 0..5 {
        assert_eq!(outcome(&append()).err(), None);
    }
    assert_eq!(outcome(&append()).err(), Some("too_large"));
}

#[test]
fn a_nan_has_the_same_bits_on_every_processor() {
    let nan = Ledger::with_accounts().send("account:a", "notANumber", json!({"zero": 0}));
    assert_eq!(outcome(&nan), Ok(json!(0x7ff8_0000_0000_0000_i64)));
}
