//! A call to the host that is not charged for an object's bytes must not walk them each time.

use std::sync::mpsc;
use std::time::Duration;

use hopwire_model::value::Token;
use hopwire_model::{Caller, Digest, HistoryId, Role, State, Time};
use hopwire_vm::{Machine, Step};
use serde_json::json;

use crate::hostile::module;
use crate::ledger::{Ledger, REVISION, invocation, outcome};

/// Burning all the fuel takes under a second. With a walk at each call it takes hours.
const PATIENCE: Duration = Duration::from_secs(60);

const IMPORTS: &str = r#"IMPORTS
  (import "hopwire" "fields" (func $fields (param i32 i32 i32) (result i32)))
  (import "hopwire" "tally_try_add" (func $try (param i32 i32 i64 i64 i64) (result i32)))"#;

/// A member makes `call` until its fuel is gone. Handle 0 is its own object, whose owner is stored
/// after 240,000 flags, and handle 1 is a pinned read of another such.
fn repeat_on_long_objects(call: &str) {
    let cut = HistoryId { time: Time(1), serial: 1 }.to_string();
    let body = format!(
        "(drop (call $open (i32.const 100) (i32.const 9) (i32.const 200) (i32.const {})))
         (loop {call} (br 0))",
        cut.len()
    );
    let fields = "'owner': 'firm', 'shared': [], \
                  'fields': [{'name': 'flags', 'type': {'array': 'bool'}}, ";
    let module = module(&[
        ("IMPORTS", IMPORTS),
        ("OTHER", &format!(r#"(data (i32.const 200) "{cut}")"#)),
        ("BODY", &body),
        ("'fields': [", fields),
        ("'creates'", "'senders': 'owner', 'creates'"),
    ]);
    let (mut ledger, mut plain, length) = (Ledger::with_accounts(), Vec::new(), 240_000);
    Token::Array { length }.write(&mut plain);
    (0..length).for_each(|_| Token::Bool(true).write(&mut plain));
    Token::String("acme").write(&mut plain);
    for account in ["account:a", "account:b"] {
        ledger.version(account).state = Some(State { plain: plain[..].into(), ..State::default() });
    }
    let (mut machine, mut hoard) = (Machine::new(), invocation("account:a", "hoard", json!({})));
    hoard.program = Digest::of(&module);
    hoard.call.caller = Caller { role: Role::Member, name: "acme".into() };
    machine.load(hoard.program, &module).unwrap();

    let (ended, ending) = mpsc::channel();
    std::thread::spawn(move || {
        _ = ended.send(machine.start(&hoard, REVISION, &mut ledger.visit(2)))
    });
    let step = ending.recv_timeout(PATIENCE).expect("fuel bounds the time of a run");
    let Step::Finished(finished) = step else { panic!("it did not finish") };
    assert_eq!(outcome(&finished), Err("out_of_fuel"));
}

#[test]
fn adds_look_for_their_objects_owner_once() {
    repeat_on_long_objects(
        "(drop (call $try (i32.const 0) (i32.const 0) (i64.const 0) (i64.const 0) (i64.const 9)))
         (call $add (i32.const 0) (i32.const 0) (i64.const 1))",
    );
}

#[test]
fn asking_whether_a_pinned_object_exists_checks_its_fields_once() {
    repeat_on_long_objects("(drop (call $fields (i32.const 1) (i32.const 0) (i32.const 0)))");
}
