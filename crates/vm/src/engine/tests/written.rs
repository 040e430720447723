//! A real program hops from one engine to the other.

use std::sync::Arc;

use hopwire_model::{State, Verdict, Version};
use serde_json::json;

use super::{REVISION, invocation, on_both_engines};
use crate::{Invocation, Machine, Need, Step, World};

const FIXTURE: &[u8] = include_bytes!("../../../tests/fixture/fixture.wasm");

/// Meets so many needs, each with an account that has only defaults.
struct Visit(usize);

impl World for Visit {
    fn read(&mut self, _: &Need) -> Option<Version> {
        self.0 = self.0.checked_sub(1)?;
        Some(Version { revision: REVISION, state: Some(State::default()) })
    }
}

/// Hops at every read, to the other machine. Each step comes with the fuel that it burnt.
fn journey([mut here, mut there]: [&mut Machine; 2], invocation: &Invocation) -> Vec<(Step, u64)> {
    let mut steps = vec![(here.start(invocation, REVISION, &mut Visit(1)), here.take_fuel_burnt())];
    while let Some((Step::Suspended { continuation, .. }, _)) = steps.last() {
        std::mem::swap(&mut here, &mut there);
        let step = here.resume(invocation, continuation.clone(), REVISION, &mut Visit(1));
        steps.push((step.unwrap(), here.take_fuel_burnt()));
    }
    steps
}

#[test]
fn both_engines_make_the_same_continuations_and_verdicts_for_the_same_fuel() {
    let programs = on_both_engines(FIXTURE).map(Arc::new);
    let [mut native, mut interpreted] = programs.each_ref().map(|program| {
        let mut machine = Machine::new();
        machine.install(program);
        machine
    });
    let (b, others) = ("account:b", ["account:b", "account:c"]);
    let script = json!({"steps": ["add", "note", "grow"], "targets": [b, "account:c", b], "amounts": [1, 2, 3]});
    for (message, arguments, ending) in [
        ("obey", script, "returned"),
        ("payAll", json!({"staff": others}), "returned"),
        ("scribble", json!({"other": b, "bytes": 3_000_000}), "returned"),
        ("notANumber", json!({"zero": 0}), "returned"),
        ("dive", json!({"other": b, "depth": 200}), "returned"),
        ("dive", json!({"other": b, "depth": 9999}), "stack_overflow"),
        ("burn", json!({"others": others, "rounds": -1}), "out_of_fuel"),
        ("hoard", json!({}), "out_of_memory"),
        ("pick", json!({"other": b, "index": 1}), "trapped"),
    ] {
        let invocation = invocation(programs[0].schema(), message, &arguments);
        let steps = journey([&mut native, &mut interpreted], &invocation);
        assert!(steps == journey([&mut interpreted, &mut native], &invocation), "{message}");
        for machine in [&mut native, &mut interpreted] {
            let in_one_place = machine.start(&invocation, REVISION, &mut Visit(usize::MAX));
            machine.take_fuel_burnt();
            assert_eq!(in_one_place, steps.last().unwrap().0, "{message}");
            let Step::Finished(finished) = in_one_place else { panic!("{in_one_place:?}") };
            match finished.verdict {
                Verdict::Returned(_) => assert_eq!("returned", ending, "{message}"),
                Verdict::Refused { code, .. } => assert_eq!(code, ending, "{message}"),
            }
        }
    }
}
