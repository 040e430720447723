//! A module with a script ends as it did when it was built, on either engine, with hops or without.
//!
//! Recorded verdicts depend on this. If it fails, do not mend the test or build the module again:
//! undo the change.

use std::sync::Arc;

use hopwire_model::{State, Verdict, Version, value};
use serde_json::json;

use super::{REVISION, invocation, on_both_engines};
use crate::{Finished, InvalidModule, Invocation, Machine, Need, Step, World, inspect};

const FROZEN: &[u8] = include_bytes!("../../../tests/frozen/frozen.wasm");
const FROZEN_2: &[u8] = include_bytes!("../../../tests/frozen/frozen-2.wasm");
const FROZEN_3: &[u8] = include_bytes!("../../../tests/frozen/frozen-3.wasm");

/// Meets so many needs, each with an account that has only defaults, and counts what is logged.
struct Visit {
    reads: usize,
    lines: usize,
}

impl World for Visit {
    fn read(&mut self, _: &Need) -> Option<Version> {
        self.reads = self.reads.checked_sub(1)?;
        Some(Version { revision: REVISION, state: Some(State::default()) })
    }

    fn log(&mut self, _: &[u8]) {
        self.lines += 1;
    }
}

/// Moves to the next machine after so many reads.
fn journey(machines: &mut [Machine], invocation: &Invocation, reads: usize) -> (Finished, usize) {
    let (mut world, mut stop) = (Visit { reads, lines: 0 }, 0);
    let mut step = machines[0].start(invocation, REVISION, &mut world);
    while let Step::Suspended { continuation, .. } = step {
        (world.reads, stop) = (reads, (stop + 1) % machines.len());
        step = machines[stop].resume(invocation, continuation, REVISION, &mut world).unwrap();
    }
    let Step::Finished(finished) = step else { panic!("{step:?}") };
    (finished, world.lines)
}

fn ends_as(module: &[u8], cases: &[(&str, serde_json::Value, &str)]) {
    let schema = inspect(module).unwrap();
    let mut machines = on_both_engines(module).map(|program| {
        let mut machine = Machine::new();
        machine.install(&Arc::new(program));
        machine
    });
    let endings = cases.iter().map(|(message, arguments, _)| {
        let invocation = invocation(&schema, message, arguments);
        let in_one_place = journey(&mut machines, &invocation, usize::MAX);
        assert!(in_one_place == journey(&mut machines, &invocation, 1), "{message}");
        let (Finished { verdict, claims, .. }, lines) = in_one_place;
        let verdict = match verdict {
            Verdict::Returned(result) => value::render(&result).to_string(),
            Verdict::Refused { code, message } => format!("{code} {message}"),
        };
        let writes = claims.iter().filter(|claim| claim.write.is_some()).count();
        format!("{verdict}; {} read, {writes} written, {lines} logged", claims.len())
    });
    assert_eq!(Vec::from_iter(endings), Vec::from_iter(cases.iter().map(|case| case.2)));
}

#[test]
fn a_deployed_script_ends_the_same_for_ever_on_either_engine_and_with_any_hops() {
    #[rustfmt::skip]
    ends_as(FROZEN, &[
        ("mix", json!({}), "\"1,2,3 0.970347824961129 54.598150033144236 9221120237041090560 1970-01-01T00:00:00.000Z\"; 5 read, 1 written, 0 logged"),
        ("litter", json!({}), "2; 4 read, 0 written, 0 logged"),
        ("dive", json!({"depth": 300}), "300; 2 read, 0 written, 0 logged"),
        ("dive", json!({"depth": 9999}), "stack_overflow index.ts:11: the program's calls nest too deeply; 1 read, 0 written, 0 logged"),
        ("burn", json!({}), "out_of_fuel index.ts:33: the program ran for too long; look for an endless loop, or do less at once; 10 read, 0 written, 31358 logged"),
        ("hoard", json!({}), "out_of_memory index.ts:37: the program used more than 16777216 bytes of memory; do less at once; 4 read, 0 written, 0 logged"),
        ("crash", json!({}), "trapped index.ts:40: TypeError: cannot read property 'length' of undefined; 2 read, 0 written, 0 logged"),
    ]);
}

#[test]
fn so_does_a_script_for_the_second_javascript_engine() {
    #[rustfmt::skip]
    ends_as(FROZEN_2, &[
        ("mix", json!({}), "\"1,2,3 0.970347824961129 54.598150033144236 9221120237041090560 1970-01-01T00:00:00.000Z\"; 5 read, 1 written, 0 logged"),
        ("litter", json!({}), "30; 4 read, 0 written, 0 logged"),
        ("dive", json!({"depth": 300}), "300; 2 read, 0 written, 0 logged"),
        ("dive", json!({"depth": 9999}), "stack_overflow index.ts:11: the program's calls nest too deeply; 1 read, 0 written, 0 logged"),
        ("burn", json!({}), "out_of_fuel index.ts:33: the program ran for too long; look for an endless loop, or do less at once; 10 read, 0 written, 31011 logged"),
        ("hoard", json!({}), "out_of_memory index.ts:37: the program used more than 16777216 bytes of memory; do less at once; 3 read, 0 written, 0 logged"),
        ("crash", json!({}), "trapped index.ts:40: TypeError: cannot read property 'length' of undefined; 2 read, 0 written, 0 logged"),
    ]);
}

#[test]
fn so_does_a_script_for_the_third_javascript_engine() {
    #[rustfmt::skip]
    ends_as(FROZEN_3, &[
        ("mix", json!({}), "\"1,2,3 0.970347824961129 148.4131591025766 9221120237041090560 1970-01-01T00:00:00.000Z\"; 6 read, 1 written, 0 logged"),
        ("litter", json!({}), "30; 4 read, 0 written, 0 logged"),
        ("dive", json!({"depth": 300}), "300; 2 read, 0 written, 0 logged"),
        ("dive", json!({"depth": 9999}), "stack_overflow index.ts:11: the program's calls nest too deeply; 1 read, 0 written, 0 logged"),
        ("burn", json!({}), "out_of_fuel index.ts:33: the program ran for too long; look for an endless loop, or do less at once; 10 read, 0 written, 30925 logged"),
        ("hoard", json!({}), "out_of_memory index.ts:37: the program used more than 16777216 bytes of memory; do less at once; 3 read, 0 written, 0 logged"),
        ("crash", json!({}), "trapped index.ts:40: TypeError: cannot read property 'length' of undefined; 2 read, 0 written, 0 logged"),
    ]);
}

fn edited(was: &str, now: &str) -> Vec<u8> {
    let at = FROZEN.windows(was.len()).position(|window| window == was.as_bytes()).unwrap();
    [&FROZEN[..at], now.as_bytes(), &FROZEN[at + now.len()..]].concat()
}

#[test]
fn a_damaged_script_refuses_every_message_and_stops_no_node() {
    let ending =
        "trapped the module's script does not load; build it again; 1 read, 0 written, 0 logged";
    ends_as(&edited("new WeakRef", "((("), &[("mix", json!({}), ending)]);
}

#[test]
fn a_script_that_is_cut_short_or_is_for_another_engine_is_not_deployed() {
    assert_eq!(
        inspect(&edited("hopwire.engine", "hopwire.engine!")),
        Err(InvalidModule::UnknownEngine)
    );
    assert!(matches!(inspect(&FROZEN[..FROZEN.len() - 1]), Err(InvalidModule::Malformed(_))));
}
