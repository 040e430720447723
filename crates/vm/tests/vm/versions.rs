//! A machine that outlives deployments keeps only what is in force, and can still run the rest.

use bytes::Bytes;
use hopwire_model::Digest;
use hopwire_vm::{Invocation, Machine};
use serde_json::json;

use crate::ledger::{FIXTURE, Ledger, REVISION, continuation, invocation};

#[test]
fn a_replaced_version_is_dropped_and_work_that_was_accepted_under_it_still_runs() {
    let (mut machine, ledger) = (Machine::new(), Ledger::default());
    let [other, first, second, third] = [0, 1, 2, 3].map(|number| Digest::of(&[number]));
    let deploy = |machine: &mut Machine, version| {
        let in_force = |it| it == version || it == other;
        machine.load_version(version, &Bytes::from_static(FIXTURE), in_force).unwrap();
    };
    let open = invocation("account:a", "open", json!({"balance": 1}));
    let open = Invocation { program: first, ..open };
    [other, first].into_iter().for_each(|version| deploy(&mut machine, version));
    let whole = machine.start(&open, REVISION, &mut ledger.visit(9));
    let suspended = continuation(machine.start(&open, REVISION, &mut ledger.visit(0)));

    deploy(&mut machine, second);
    assert_eq!([other, first, second].map(|it| machine.has(it)), [true, false, true]);
    assert_eq!(machine.start(&open, REVISION, &mut ledger.visit(9)), whole);
    deploy(&mut machine, third);
    assert_eq!([first, second, third].map(|it| machine.has(it)), [false, false, true]);
    assert_eq!(machine.resume(&open, suspended, REVISION, &mut ledger.visit(9)).unwrap(), whole);
}
