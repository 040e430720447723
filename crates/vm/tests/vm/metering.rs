//! Version 1 of the rules, to the unit, as `docs/guest-abi.md` gives them.
//!
//! Recorded verdicts depend on these. If one fails, do not mend the test: undo the change, or make
//! it a new `ABI_VERSION` and keep this one for the programs that name it.

use hopwire_model::{Digest, Verdict};
use hopwire_vm::limits::FUEL_MAX;
use hopwire_vm::{Machine, Step};
use serde_json::json;

use crate::hostile::{module, run};
use crate::ledger::{Ledger, REVISION, invocation, outcome};

/// The code and the message, if it is refused.
fn refusal(other: &str, body: &str) -> Option<String> {
    match run(&module(&[("OTHER", other), ("BODY", body)])) {
        Some(Step::Finished(finished)) => match finished.verdict {
            Verdict::Returned(_) => None,
            Verdict::Refused { code, message } => Some(format!("{code}: {message}")),
        },
        other => panic!("{body}: {other:?}"),
    }
}

/// Instructions that cost exactly `fuel`, and use one local.
fn burning(fuel: u64) -> String {
    let (rounds, rest) = ((fuel - 2) / 5, (fuel - 2) % 5);
    let rest = "(drop (i32.const 0))".repeat(rest as usize);
    format!(
        "(local.set 0 (i32.const {rounds})) {rest}
         (loop (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))"
    )
}

#[test]
fn each_instruction_has_its_price() {
    let other =
        "(table 1 funcref) (elem (i32.const 0) $two) (func $two (drop (i32.eqz (i32.const 0))))";
    let zero = "(i32.const 0)";
    for (instructions, price) in [
        ("nop (block) (loop) return".into(), 0),
        (format!("(i32.store {zero} (i32.load {zero}))"), 4),
        ("(global.set $state (global.get $state))".into(), 2),
        ("(call $two)".into(), 1 + 2),
        (format!("(call_indirect {zero})"), 2 + 2),
        (format!("(if {zero} (then (call $two)) (else (drop {zero})))"), 2 + 1),
        // A run is paid for whole, but one that is jumped over is not paid for.
        (format!("(block (br 0) (drop {zero}))"), 2),
        (format!("(block (block (br 1)) (drop {zero}))"), 1),
        (format!("(drop (memory.grow {zero}))"), 1 + 1),
        (format!("(memory.fill {zero} {zero} (i32.const 127))"), 3 + 1 + 1),
        (format!("(memory.copy {zero} {zero} (i32.const 128))"), 3 + 1 + 2),
        (format!("(call $add {zero} {zero} (i64.const 0))"), 4 + 50),
        (format!("(i64.store {zero} (i64.const 0)) (call $reply {zero} {zero})"), 3 + 3 + 50),
        (
            format!(
                "(i32.store8 (i32.const 108) (i32.const 97))
                  (drop (call $open (i32.const 100) (i32.const 9) {zero} {zero}))"
            ),
            3 + 5 + 100 + 9,
        ),
    ] {
        let after = |fuel| refusal(other, &format!("(local i32) {} {instructions}", burning(fuel)));
        assert_eq!(after(FUEL_MAX - price), None, "{instructions}");
        let refused = after(FUEL_MAX - price + 1);
        assert!(refused.is_some_and(|text| text.starts_with("out_of_fuel")), "{instructions}");
    }
}

#[test]
fn a_frame_takes_32_bytes_and_8_for_each_local_and_each_operand_beyond_128() {
    for (operands, counted) in [(2, 0), (128, 0), (129, 1), (1_000, 872)] {
        let [below, dropped] = ["i32.const 0 i32.load ", "drop "].map(|it| it.repeat(operands - 2));
        let dive = format!(
            "(func $dive (param i32) (local i64 i64 i64 i64 i64) {below}
               (if (local.get 0) (then (call $dive (i32.sub (local.get 0) (i32.const 1))))) {dropped})"
        );
        let frames = (65_536 - 32) / (32 + 8 * (6 + counted));
        let with =
            |frames: i32| refusal(&dive, &format!("(call $dive (i32.const {}))", frames - 1));
        assert_eq!(with(frames), None);
        assert_eq!(
            with(frames + 1).unwrap(),
            "stack_overflow: the program's calls nest too deeply"
        );
    }
}

#[test]
fn the_counted_stack_runs_out_before_the_engines() {
    let each = |text: fn(usize) -> String| String::from_iter((0..500).map(text));
    let loads = each(|n| format!("(local.set {n} (f64.load (i32.const {n})))"));
    let stores = each(|n| format!("(f64.store (i32.const 0) (local.get {n}))"));
    for body in [
        "(call $entry)".into(),
        "(call_indirect (i32.const 0))".into(),
        // The most operands that take none of the counted stack, all of them live across the call.
        format!(
            "{} (call $entry) {} drop",
            "i32.const 0 i64.load ".repeat(128),
            "i64.div_u ".repeat(127)
        ),
        format!("(local {}) {loads} (call $entry) {stores}", "f64 ".repeat(500)),
    ] {
        let table = ("OTHER", "(table 1 funcref) (elem (i32.const 0) $entry)");
        let step = run(&module(&[table, ("BODY", &body), ("memory\") 1", "memory\") 128")]));
        let Some(Step::Finished(finished)) = step else { panic!("{body:.40}: {step:?}") };
        assert_eq!(outcome(&finished), Err("stack_overflow"));
    }
}

#[test]
fn each_trap_has_its_text() {
    let table = "(table 2 funcref) (elem (i32.const 0) $reply)";
    let indirect = "trapped: indirect call to no function of that type";
    for (body, text) in [
        ("unreachable", "trapped: unreachable code was reached"),
        ("(drop (i32.load (i32.const 65533)))", "trapped: memory access out of bounds"),
        ("(drop (i32.rem_u (i32.const 1) (i32.const 0)))", "trapped: integer divide by zero"),
        ("(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", "trapped: integer overflow"),
        ("(drop (i32.trunc_f32_s (f32.const nan)))", "trapped: integer overflow"),
        ("(call_indirect (i32.const 0))", indirect),
        ("(call_indirect (i32.const 1))", indirect),
        ("(call_indirect (i32.const 2))", indirect),
        (
            "(drop (memory.grow (i32.const 128)))",
            "out_of_memory: the program used more than 8388608 bytes of memory; do less at once",
        ),
        (
            "(loop (br 0))",
            "out_of_fuel: the program ran for too long; look for an endless loop, or do less at once",
        ),
    ] {
        assert_eq!(refusal(table, body).as_deref(), Some(text));
    }
    assert_eq!(refusal("", "(drop (memory.grow (i32.const 127)))"), None);
    assert_eq!(refusal(r#"(@custom "hopwire.abi" "\01\00\00\00")"#, ""), None);
}

/// Or a caller could take a node's time, and be charged for none of it.
#[test]
fn work_is_counted_even_if_it_ends_in_a_trap() {
    let body = format!("(local i32) {} unreachable", burning(1_000_000));
    let module = module(&[("BODY", &body)]);
    let (mut machine, mut hoard) = (Machine::new(), invocation("account:a", "hoard", json!({})));
    hoard.program = Digest::of(&module);
    machine.load(hoard.program, &module).unwrap();
    machine.start(&hoard, REVISION, &mut Ledger::with_accounts().visit(1));
    assert!((1_000_000..1_010_000).contains(&machine.take_fuel_burnt()));
}

/// The compiler keeps each product to use again, so a frame with one local takes kilobytes.
pub fn dive_in_large_frames() -> String {
    let store = |n| format!("(i32.store (i32.const 0) (i32.mul (local.get 0) (i32.const {n})))");
    let products = String::from_iter((1001..3000).step_by(2).map(store));
    let deeper = "(if (local.get 0) (then (call $dive (i32.sub (local.get 0) (i32.const 1)))))";
    format!("(func $dive (param i32) {products} {deeper} {products})")
}

#[test]
fn the_engines_own_overflow_is_no_verdict_and_leaves_the_machine_working() {
    let dive = dive_in_large_frames();
    // The counted stack has room for 400 of these frames, and the native one has not.
    let [shallow, deep, endless] = [1, 400, -1].map(|depth| {
        let body = format!("(call $dive (i32.const {depth}))");
        let module = module(&[("OTHER", &dive), ("BODY", &body)]);
        let (mut machine, mut hoard) =
            (Machine::new(), invocation("account:a", "hoard", json!({})));
        hoard.program = Digest::of(&module);
        machine.load(hoard.program, &module).unwrap();
        [(); 2].map(|()| {
            let step = machine.start(&hoard, REVISION, &mut Ledger::with_accounts().visit(2));
            let Step::Finished(finished) = step else { panic!("at {depth}: {step:?}") };
            outcome(&finished).err().map(str::to_owned)
        })
    });
    assert_eq!(deep, shallow);
    assert_eq!(endless.each_ref().map(Option::as_deref), [Some("stack_overflow"); 2]);
}

#[test]
fn an_ordinary_process_runs_native_code() {
    assert_eq!(hopwire_vm::obstacle_to_native_code(), None);
}
