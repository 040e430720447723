//! A program that outgrows the native stack starts again in the interpreter, and no world can tell.

use hopwire_model::{Digest, Version};
use hopwire_vm::{Compiler, Machine, Need, Step, World};
use serde_json::json;

use crate::hostile::module;
use crate::ledger::{Ledger, REVISION, Visit, continuation, invocation};
use crate::metering::dive_in_large_frames;

/// Lists the needs that it meets.
struct Noting<'a>(Visit<'a>, &'a mut Vec<String>);

impl World for Noting<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.0.read(need).inspect(|_| self.1.push(need.object.to_string()))
    }
}

/// Adds 10 to `account:b`, and then outgrows the native stack.
fn credit_and_dive(hops: bool) {
    let body = "(local i32)
        (local.set 0 (call $open (i32.const 100) (i32.const 9) (i32.const 0) (i32.const 0)))
        (br_if 0 (global.get $state))
        (call $add (local.get 0) (i32.const 0) (i64.const 10))
        (call $dive (i32.const 400))";
    let module = module(&[("OTHER", &dive_in_large_frames()), ("BODY", body)]);
    let (mut machine, mut hoard) = (Machine::new(), invocation("account:a", "hoard", json!({})));
    hoard.program = Digest::of(&module);
    machine.install(&Compiler::default().compile(hoard.program, &module).unwrap());

    let (ledger, mut met) = (Ledger::with_accounts(), Vec::new());
    let first_stop = ledger.visit(if hops { 1 } else { 9 });
    let mut step = machine.start(&hoard, REVISION, &mut Noting(first_stop, &mut met));
    if hops {
        let world = &mut Noting(ledger.visit(9), &mut met);
        step = machine.resume(&hoard, continuation(step), REVISION, world).unwrap();
    }
    let Step::Finished(finished) = step else { panic!("{step:?}") };
    assert_eq!(met, ["account:a", "account:b"]);
    assert_eq!(finished.claims[1].tallies[0].delta, 10);
}

#[test]
fn a_second_start_asks_the_world_for_nothing_twice() {
    credit_and_dive(false);
}

#[test]
fn a_program_that_has_hopped_starts_again_from_what_it_carries() {
    credit_and_dive(true);
}
