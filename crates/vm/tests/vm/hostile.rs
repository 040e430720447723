//! Modules and continuations that no SDK made. None may panic the host.

use hopwire_model::Digest;
use hopwire_model::encoding::{decode, encode};
use hopwire_vm::limits::MODULE_BYTES_MAX;
use hopwire_vm::{Compiler, Finished, InvalidContinuation, InvalidModule, Machine, Step, inspect};
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::json;

use crate::ledger::{Ledger, REVISION, continuation, invocation, machine, outcome};

/// The least that is a program. IMPORTS, OTHER and BODY are for a test to fill in.
const SMALLEST: &str = r#"(module IMPORTS OTHER
  (@custom "hopwire.schema" "{'name': 'p', 'kinds': [{'name': 'account',"
    "'fields': [{'name': 'firm', 'type': 'string'}, {'name': 'balance', 'type': 'tally'}],"
    "'messages': [{'name': 'hoard', 'creates': false, 'parameters': []}]}]}")
  (memory (export "memory") 1)
  (global $state (export "__asyncify_state") (mut i32) (i32.const 0))
  (data (i32.const 100) "account:border:1")
  (func $entry (export "account.hoard") BODY))"#;

const IMPORTS: &str = r#"
  (import "hopwire" "open" (func $open (param i32 i32 i32 i32) (result i32)))
  (import "hopwire" "put" (func $put (param i32 i32 i32)))
  (import "hopwire" "reply" (func $reply (param i32 i32)))
  (import "hopwire" "refuse" (func $refuse (param i32 i32 i32 i32)))
  (import "hopwire" "tally_add" (func $add (param i32 i32 i64)))"#;

pub fn module(changes: &[(&str, &str)]) -> Vec<u8> {
    let blanks = [("IMPORTS", IMPORTS), ("OTHER", ""), ("BODY", ""), ("'", "\\\"")];
    let fill = |text: String, (old, new): &(&str, &str)| text.replace(old, new);
    wat::parse_str(changes.iter().chain(&blanks).fold(SMALLEST.into(), fill)).unwrap()
}

#[test]
fn a_module_that_could_misbehave_is_rejected_with_the_reason() {
    assert_eq!(inspect(&module(&[])).unwrap().name, "p");
    for (old, new, reason) in [
        ("IMPORTS", r#"(import "wasi" "clock" (func))"#, "imports `wasi.clock`"),
        ("IMPORTS", r#"(import "hopwire" "now" (func))"#, "imports `hopwire.now`"),
        ("IMPORTS", r#"(import "hopwire" "now" (global i32))"#, "imports `hopwire.now`"),
        ("OTHER", r#"(@custom "hopwire.abi" "\02\00\00\00")"#, "a version of the guest interface"),
        ("IMPORTS", r#"(import "hopwire" "seed" (func (result i64)))"#, "imports `hopwire.seed`"),
        ("OTHER", "(start $entry)", "a start section"),
        ("OTHER", "(global funcref (ref.null func))", "not a number"),
        ("OTHER", "(memory 1)", "not a valid"),
        (
            "OTHER",
            "(table 1 funcref) (func (table.copy (i32.const 0) (i32.const 0) (i32.const 0)))",
            "changes a table",
        ),
        (
            "OTHER",
            "(table 1 funcref) (func (table.set (i32.const 0) (ref.null func)))",
            "changes a table",
        ),
        ("OTHER", r#"(data "x") (func (data.drop 0))"#, "drops a segment"),
        ("OTHER", "(table 1 funcref) (table 1 funcref)", "more than one table"),
        (
            "OTHER",
            &format!(
                "(func $f (result {}) {} unreachable)",
                "i32 ".repeat(1_000),
                "call $f ".repeat(2_000)
            ),
            "too many operands",
        ),
        ("OTHER", "(table 99999999 funcref)", "too large a table"),
        ("OTHER", "(table 1 funcref) (elem (i32.const 1) $entry)", "outside its table"),
        ("OTHER", r#"(data (i32.const 65536) "x")"#, "outside its memory"),
        (
            "BODY",
            &["i32.const 0 i32.load ", "drop "].map(|it| it.repeat(70_000)).concat(),
            "neither compiled nor interpreted",
        ),
        ("BODY", &"(local i64)".repeat(1025), "too many locals"),
        ("BODY", "(i32.const 1)", "not a valid WebAssembly module"),
        ("BODY", "(param i32)", "must export `account.hoard`"),
        ("\"memory\") 1", "\"memory\") 60000", "too large a memory"),
        ("\"memory\"", "\"other\"", "must export `memory`"),
        ("__asyncify_state", "other", "must export `__asyncify_state`"),
        ("hopwire.schema", "other", "needs one `hopwire.schema`"),
        ("'tally'", "'float'", "schema is not valid"),
        ("'tally'", "{'ref': 'order'}", "no kind"),
        ("'tally'", "{'array': 'tally'}", "only be a field"),
        ("'string'", "'string', 'default': '1'", "not of its type"),
        ("'balance'", "'firm'", "declared twice"),
        ("'account'", "'Account'", "lower-case"),
        ("'hoard'", "'history'", "HTTP API"),
    ] {
        let error = inspect(&module(&[(old, new)])).expect_err(new).to_string();
        assert!(error.contains(reason), "{new}: {error}");
    }
    assert!(matches!(inspect(b"(module)"), Err(InvalidModule::Malformed(_))));
    assert_eq!(inspect(&vec![0; MODULE_BYTES_MAX + 1]), Err(InvalidModule::TooLarge));
}

#[test]
fn an_instruction_after_the_end_of_its_function_is_malformed() {
    let (nop, end) = (0x01, 0x0b);
    let mut module = module(&[("BODY", "nop nop nop")]);
    let body = module.windows(4).position(|code| code == [nop, nop, nop, end]).unwrap();
    // An `end`, and then `i32.const 0`.
    module[body..body + 3].copy_from_slice(&[end, 0x41, 0]);
    assert!(matches!(inspect(&module), Err(InvalidModule::Malformed(_))));
}

/// Runs `account:a`'s `hoard` in a world that has only that object.
pub fn run(module: &[u8]) -> Option<Step> {
    let mut invocation = invocation("account:a", "hoard", json!({}));
    invocation.program = Digest::of(module);
    inspect(module).ok()?;
    let mut machine = Machine::new();
    let compiled = Compiler::default().compile(invocation.program, module);
    machine.install(&compiled.expect("it passed inspection"));
    Some(machine.start(&invocation, REVISION, &mut Ledger::with_accounts().visit(1)))
}

#[test]
fn a_program_that_abuses_the_host_is_refused() {
    let call = |function: &str, arguments: &[i32]| {
        let arguments: String = arguments.iter().map(|a| format!("i32.const {a} ")).collect();
        format!("{arguments} {function}")
    };
    let open_b = call("call $open drop", &[100, 9, 0, 0]);
    for (body, code) in [
        (call("call $open drop", &[109, 7, 0, 0]), "foreign_kind"),
        (call("call $open drop", &[-1, -1, 0, 0]), "invalid_id"),
        (call("call $put", &[1, 0, 0]), "trapped"),
        (call("call $put", &[0, 65535, 2]), "trapped"),
        (call("call $put", &[0, 100, 9]), "trapped"),
        (call("call $reply", &[0, 1]), "trapped"),
        (call("call $reply", &[0, -1]), "too_large"),
        (call("call $refuse", &[100, 9, 0, 0]), "trapped"),
        (call("i64.const 1 call $add", &[0, 256]), "trapped"),
        (format!("loop {} br 0 end", call("call $reply", &[0, 0])), "out_of_fuel"),
        // Asked to unwind, these carry on instead.
        (format!("{open_b} loop br 0 end"), "trapped"),
        (format!("{open_b} {open_b}"), "trapped"),
        (format!("{open_b} {}", call("i64.const 1 call $add", &[0, 0])), "trapped"),
        (format!("{open_b} {}", call("i32.store", &[0, -1])), "trapped"),
    ] {
        let Some(Step::Finished(finished)) = run(&module(&[("BODY", &body)])) else {
            panic!("{body} did not finish");
        };
        assert_eq!(outcome(&finished), Err(code), "{body}");
    }
}

/// Were it dropped as a damaged continuation is, its gateway would launch it again and again.
#[test]
fn a_program_that_unwinds_but_does_not_rewind_is_refused() {
    let open_b = "(drop (call $open (i32.const 100) (i32.const 9) (i32.const 0) (i32.const 0)))";
    let module =
        module(&[("BODY", &format!("(if (i32.eqz (global.get $state)) (then {open_b}))"))]);
    let (mut machine, program) = (Machine::new(), Digest::of(&module));
    machine.load(program, &module).unwrap();
    let (ledger, mut hoard) =
        (Ledger::with_accounts(), invocation("account:a", "hoard", json!({})));
    hoard.program = program;
    let travelling = continuation(machine.start(&hoard, REVISION, &mut ledger.visit(1)));
    let resumed = machine.resume(&hoard, travelling, REVISION, &mut ledger.visit(1));
    assert!(matches!(&resumed, Ok(Step::Finished(end)) if outcome(end) == Err("trapped")));
}

/// An audit has every object at hand, and runs whatever module an export has.
#[test]
fn a_module_that_was_not_instrumented_is_metered_and_never_asked_to_move_by_a_whole_world() {
    let open_b = "(drop (call $open (i32.const 100) (i32.const 9) (i32.const 0) (i32.const 0)))";
    let spin_if =
        |test| format!("{open_b} (loop (br_if 0 ({test} (global.get $state) (i32.const 0))))");
    for (body, code) in [(spin_if("i32.ne"), None), (spin_if("i32.eq"), Some("out_of_fuel"))] {
        let module = module(&[("BODY", &body)]);
        let mut hoard = invocation("account:a", "hoard", json!({}));
        hoard.program = Digest::of(&module);
        let mut machine = Machine::new();
        machine.load(hoard.program, &module).unwrap();
        let step = machine.start(&hoard, REVISION, &mut Ledger::with_accounts().visit(9));
        assert!(matches!(&step, Step::Finished(end) if outcome(end).err() == code), "{step:?}");
    }
}

#[test]
fn an_endless_loop_of_any_heavy_instruction_runs_out_of_fuel() {
    let other = "(table 1 funcref) (elem (i32.const 0) $idle) (func $idle)";
    for instruction in [
        "(drop (memory.grow (local.get 0)))",
        "(memory.fill (local.get 0) (local.get 0) (local.get 0))",
        "(memory.copy (local.get 0) (local.get 0) (local.get 0))",
        "(memory.fill (local.get 0) (local.get 0) (i32.const 65536))",
        "(call $idle)",
        "(call_indirect (local.get 0))",
        "(call $reply (local.get 0) (local.get 0))",
        "(block (br_table 1 0 (local.get 0)))",
    ] {
        let body = format!("(local i32) (loop {instruction} (br 0))");
        let Some(Step::Finished(finished)) = run(&module(&[("OTHER", other), ("BODY", &body)]))
        else {
            panic!("{instruction} did not finish");
        };
        assert_eq!(outcome(&finished), Err("out_of_fuel"), "{instruction}");
    }
}

#[test]
fn a_continuation_resumes_only_its_own_invocation() {
    let ledger = Ledger::with_accounts();
    let pay = |from| invocation(from, "pay", json!({"to": "account:b", "amount": 1}));
    let travelling =
        continuation(machine().start(&pay("account:a"), REVISION, &mut ledger.visit(1)));
    let resumed =
        machine().resume(&pay("account:c"), travelling.clone(), REVISION, &mut ledger.visit(1));
    assert_eq!(resumed, Err(InvalidContinuation::Damaged));
    let resumed =
        Machine::new().resume(&pay("account:a"), travelling, REVISION, &mut ledger.visit(1));
    assert!(matches!(resumed, Err(InvalidContinuation::ProgramNotLoaded(_))));
}

/// It would end with two claims on one object, and a leader would take its hold twice.
#[test]
fn a_continuation_that_has_read_one_object_twice_is_not_resumed() {
    let ledger = Ledger::with_accounts();
    let script = json!({
        "steps": ["add", "add", "add"],
        "targets": ["account:a", "account:b", "account:c"],
        "amounts": [1, 1, 1],
    });
    let invocation = invocation("account:a", "obey", script);
    let mut bytes =
        encode(&continuation(machine().start(&invocation, REVISION, &mut ledger.visit(2))));
    let second = bytes.windows(9).position(|id| id == b"account:b").unwrap();
    bytes[second..][..9].copy_from_slice(b"account:a");
    let resumed =
        machine().resume(&invocation, decode(&bytes).unwrap(), REVISION, &mut ledger.visit(9));
    assert_eq!(resumed, Err(InvalidContinuation::Damaged));
}

/// What controllers take for granted in the claims they are given.
fn assert_claims_fit_reads(finished: Finished) {
    let mut as_read = Ledger::default();
    let unpinned = finished.reads.into_iter().filter(|(need, _)| need.at.is_none());
    as_read.objects.extend(unpinned.map(|(need, version)| (need.object, version)));
    assert_eq!(as_read.objects.len(), finished.claims.len());
    for claim in &finished.claims {
        let version = &as_read.objects[&claim.object];
        assert!(claim.tallies.iter().all(|t| (t.min..=t.max).contains(&version.tally(t.index))));
    }
    as_read.commit(&finished.claims);
}

#[test]
fn damage_to_any_byte_of_a_continuation_harms_no_other_transaction() {
    let (ledger, mut machine) = (Ledger::with_accounts(), machine());
    let script = json!({
        "steps": ["debit", "create", "note", "add"],
        "targets": ["account:a", "account:new", "account:b", "account:c"],
        "amounts": [1, 2, 3, 4],
    });
    let invocation = invocation("account:a", "obey", script);
    let undamaged = machine.start(&invocation, REVISION, &mut ledger.visit(9));
    let bytes = encode(&continuation(machine.start(&invocation, REVISION, &mut ledger.visit(3))));
    for (place, flipped) in (0..bytes.len()).flat_map(|i| [0x01, 0x03, 0x40, 0xff].map(|f| (i, f)))
    {
        let mut bytes = bytes.clone();
        bytes[place] ^= flipped;
        let Ok(damaged) = decode(&bytes) else { continue };
        let resumed = machine.resume(&invocation, damaged, REVISION, &mut ledger.visit(9));
        if let Ok(Step::Finished(finished)) = resumed {
            assert_claims_fit_reads(finished);
        }
        assert_eq!(machine.start(&invocation, REVISION, &mut ledger.visit(9)), undamaged);
    }
}

fn damage(mut bytes: Vec<u8>, changes: Vec<(Index, u8)>) -> Vec<u8> {
    for (place, byte) in changes {
        *place.get_mut(&mut bytes) = byte;
    }
    bytes
}

fn changes() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), prop_oneof![0..4_u8, any::<u8>()]), 1..4)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn a_damaged_module_is_rejected_or_runs_within_its_limits(changes in changes()) {
        let body = "(call $add (i32.const 0) (i32.const 0) (i64.const 1))
                    (drop (call $open (i32.const 100) (i32.const 9) (i32.const 0) (i32.const 0)))";
        run(&damage(module(&[("BODY", body)]), changes));
    }
}
