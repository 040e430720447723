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
    let line = source.lines().position(|line| line.contains("a negative divisor")).unwrap() + 1;
    let assertion = format!("a negative divisor at index.ts:{line}");
    for (by, message) in [(-1, assertion), (0, "integer divide by zero".into())] {
        let verdict = ledger.send("account:a", "divide", json!({"by": by})).verdict;
        assert_eq!(verdict, Verdict::Refused { code: "trapped".into(), message });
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
