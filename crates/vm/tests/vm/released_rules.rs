//! What the released interpreter let a module do, it can still do.

use hopwire_model::Verdict;
use hopwire_vm::{Step, inspect};

use crate::hostile::{module, run};

fn assert_commits(other: &str, body: &str) {
    let module = module(&[("OTHER", other), ("BODY", body)]);
    inspect(&module).unwrap();
    let Some(Step::Finished(finished)) = run(&module) else { panic!("it did not finish") };
    assert!(matches!(finished.verdict, Verdict::Returned(_)), "{:?}", finished.verdict);
}

/// Each round costs 5 besides `instructions`.
fn repeated(rounds: u32, instructions: &str) -> String {
    format!(
        "(local i32) (local.set 0 (i32.const {rounds}))
         (loop {instructions} (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))"
    )
}

#[test]
fn it_copies_and_fills_as_much() {
    for instruction in ["memory.copy", "memory.fill"] {
        for bytes in [63, 65_536] {
            let once = format!("({instruction} (i32.const 0) (i32.const 0) (i32.const {bytes}))");
            assert_commits("", &repeated(49_999_990 / (5 + 4 + bytes / 64), &once));
        }
    }
}

#[test]
fn it_grows_its_memory_by_nothing_as_often() {
    assert_commits("", &repeated(49_999_990 / (5 + 2), "(drop (memory.grow (i32.const 0)))"));
}

#[test]
fn growing_past_4_gib_answers_minus_one() {
    for pages in [65_536, -1] {
        let answer = format!("(memory.grow (i32.const {pages}))");
        assert_commits("", &format!("(if (i32.ne {answer} (i32.const -1)) (then unreachable))"));
    }
}

#[test]
fn its_stack_holds_256_calls_with_56_kib_of_locals() {
    for (frames, locals) in [(255, 28), (112, 64), (14, 512)] {
        let dive = format!(
            "(func $dive (param i32) (local {})
               (if (local.get 0) (then (call $dive (i32.sub (local.get 0) (i32.const 1))))))",
            "i64 ".repeat(locals - 1)
        );
        assert_commits(&dive, &format!("(call $dive (i32.const {}))", frames - 1));
    }
}

#[test]
fn it_runs_however_long_it_would_take_to_compile() {
    let test = "(if (i32.load (i32.const 0)) (then unreachable))";
    assert_commits("", &test.repeat(20_000));
    assert_commits("", &format!("{}{}", "loop ".repeat(2_000), "end ".repeat(2_000)));
    assert_commits(&"(func)".repeat(60_000), "");
    assert_commits(&"(type (func))".repeat(600), "");
    assert_commits(&format!("(func (param {}))", "i32 ".repeat(40)), "");
    assert_commits(&r#"(import "hopwire" "now" (func (result i64)))"#.repeat(70), "");
}

#[test]
fn what_would_take_too_long_never_reaches_the_compiler() {
    let loops = |depth| format!("{}{}", "loop ".repeat(depth), "end ".repeat(depth));
    for (place, code, is_quick) in [
        ("OTHER", "(func)".repeat(60_000), false),
        ("BODY", "(call $entry)".repeat(60_000), false),
        ("BODY", loops(33), false),
        ("BODY", loops(32), true),
    ] {
        let module = crate::hostile::module(&[(place, &code)]);
        hopwire_vm::inspect(&module).unwrap();
        assert_eq!(hopwire_vm::is_compiled(&module), is_quick, "{code:.40}");
    }
}

fn assert_is_seven(other: &str, expression: &str) {
    assert_commits(other, &format!("{expression} (if (i32.ne (i32.const 7)) (then unreachable))"));
}

#[test]
fn it_may_have_a_function_with_two_results() {
    let two = "(func $two (param i32) (result i32 i32) (return (local.get 0) (i32.const 2)))";
    assert_is_seven(two, "(i32.sub (call $two (i32.const 9)))");
}

#[test]
fn it_may_refer_to_functions() {
    let other =
        r#"(table 6 funcref) (elem (i32.const 0) funcref (ref.null func)) (func $f (export "f"))"#;
    let nulls = "(i32.add (ref.is_null (ref.func $f)) (ref.is_null (table.get (i32.const 0))))";
    assert_is_seven(other, &format!("(i32.add {nulls} (table.size))"));
}

#[test]
fn it_may_have_a_passive_segment() {
    let init = "(memory.init $late (i32.const 300) (i32.const 1) (i32.const 1))";
    let data = r#"(data (i32.const 9) "x") (data $late "\01\07\02")"#;
    assert_is_seven(data, &format!("{init} (i32.load (i32.const 300))"));
    assert_commits(data, &repeated(49_999_990 / (5 + 4), init));
}

#[test]
fn it_may_compute_its_constants() {
    let sum = "(i32.sub (i32.mul (i32.const -1) (i32.const -9)) (i32.const 2))";
    assert_is_seven(&format!("(global $g i32 {sum})"), "(global.get $g)");
    assert_is_seven(&format!(r#"(data (offset {sum}) "\07")"#), "(i32.load (i32.const 7))");
}

#[test]
fn its_parameters_are_not_counted_as_locals() {
    assert_commits(&format!("(func (param i32) {})", "(local i64)".repeat(1_024)), "");
}
