//! Modules, the JSON arguments of their messages, and their continuations.

use hopwire_check::probe;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::schema::{Kind, Message, Schema};
use hopwire_model::{
    Call, Caller, Digest, HistoryId, ObjectId, Revision, Role, State, Time, Version, value,
};
use hopwire_vm::{Compiler, Finished, Invocation, Machine, Need, Step, World, inspect};
use serde_json::{Value, json};

use crate::Target;

const MODULES: [&[u8]; 3] = [
    probe::MODULE,
    include_bytes!("../../../programs/tallyhall/tallyhall.wasm"),
    include_bytes!("../../../crates/vm/tests/fixture/fixture.wasm"),
];
/// A module may declare thousands, and each run may take all its fuel.
const MESSAGES_RUN_MAX: usize = 6;
const REVISION: Revision = Revision::new(Time(1), 1);
const HOPS_MAX: usize = 8;

/// A world that meets so many needs, and in which every object is the same.
struct Visit(usize, Version);

impl World for Visit {
    fn read(&mut self, _: &Need) -> Option<Version> {
        self.0 = self.0.checked_sub(1)?;
        Some(self.1.clone())
    }
}

fn living() -> Version {
    Version { state: Some(State::default()), ..Version::default() }
}

pub fn call(object: &str, message: &Message, arguments: &Value) -> Option<Call> {
    Some(Call {
        object: object.parse().ok()?,
        message: message.name.clone(),
        arguments: message.encode_arguments(arguments).ok()?,
        caller: Caller { role: Role::Operator, name: "operator".into() },
        key: "key".into(),
    })
}

/// Arguments that fit `message`.
fn example(schema: &Schema, message: &Message) -> Value {
    let ids = schema.kinds.iter().map(|kind| json!(format!("{}:b", kind.name)));
    let single: Vec<Value> = [json!(1), json!(true)].into_iter().chain(ids).collect();
    let lists = single.iter().map(|value| json!([value, value]));
    let candidates: Vec<Value> = single.iter().cloned().chain(lists).chain([json!([])]).collect();
    let fitting = message.parameters.iter().filter_map(|parameter| {
        let fits = |value: &&Value| parameter.encode(Some(value), &mut Vec::new()).is_ok();
        Some((parameter.name.to_string(), candidates.iter().find(fits)?.clone()))
    });
    Value::Object(fitting.collect())
}

fn messages(schema: &Schema) -> impl Iterator<Item = (&Kind, &Message)> {
    schema.kinds.iter().flat_map(|kind| kind.messages.iter().map(move |message| (kind, message)))
}

/// Does with the claims what their owners would.
fn commit(finished: &Finished) {
    for claim in finished.claims.iter().filter(|claim| claim.appends()) {
        let mut reads = finished.reads.iter();
        let read = reads.find(|(need, _)| need.object == claim.object && need.at.is_none());
        let (_, version) = read.expect("every claim was read");
        assert!(claim.fits(version));
        claim.applied_to(version);
    }
}

pub struct Modules;

impl Target for Modules {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        MODULES.map(Vec::from).into()
    }

    /// What is accepted at deployment loads, and runs with a hop before every read.
    fn feed(&mut self, module: &[u8]) {
        let Ok(schema) = inspect(module) else { return };
        let (mut machine, program) = (Machine::new(), Digest::of(module));
        machine
            .install(&Compiler::default().compile(program, module).expect("it passed inspection"));
        for (kind, message) in messages(&schema).take(MESSAGES_RUN_MAX) {
            let object = format!("{}:a", kind.name);
            let Some(call) = call(&object, message, &example(&schema, message)) else { continue };
            let invocation = Invocation {
                call,
                program,
                time: Time(1),
                now: Time(1),
                dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
                eras: Default::default(),
            };
            let first = if message.creates { Version::default() } else { living() };
            let mut step = machine.start(&invocation, REVISION, &mut Visit(1, first));
            for _ in 0..HOPS_MAX {
                let Step::Suspended { continuation, .. } = step else { break };
                let resumed =
                    machine.resume(&invocation, continuation, REVISION, &mut Visit(1, living()));
                step = resumed.expect("a machine resumes what it suspended");
            }
            if let Step::Finished(finished) = step {
                commit(&finished);
            }
        }
    }
}

/// The first byte picks a message, and the rest is its arguments.
pub struct Arguments(Vec<(Kind, Message, Value)>);

impl Arguments {
    pub fn new() -> Self {
        let mut all = Vec::new();
        for schema in MODULES.map(|module| inspect(module).unwrap()) {
            let with_example = |(kind, message): (&Kind, &Message)| {
                (kind.clone(), message.clone(), example(&schema, message))
            };
            all.extend(messages(&schema).map(with_example));
        }
        Self(all)
    }
}

impl Target for Arguments {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let seed = |(number, (.., example)): (u8, &(_, _, Value))| {
            [&[number], example.to_string().as_bytes()].concat()
        };
        (0..).zip(&self.0).map(seed).collect()
    }

    /// Arguments that are accepted come back from their encoding the same. The bytes are also
    /// tried as each of the other small things that get parsed.
    fn feed(&mut self, input: &[u8]) {
        let Some((&number, bytes)) = input.split_first() else { return };
        let (kind, message, _) = &self.0[usize::from(number) % self.0.len()];
        value::render(bytes);
        kind.render_fields(&State { plain: bytes.to_vec().into(), ..State::default() });
        let text = String::from_utf8_lossy(bytes);
        assert!(text.parse().ok().is_none_or(|id: ObjectId| id.to_string() == text));
        assert!(
            text.parse().ok().is_none_or(|id: HistoryId| id.to_string().parse().ok() == Some(id))
        );
        let Ok(arguments) = serde_json::from_slice(bytes) else { return };
        if let Ok(encoded) = message.encode_arguments(&arguments) {
            let again = message.encode_arguments(&message.render_arguments(&encoded));
            assert_eq!(again.ok(), Some(encoded));
        }
    }
}

pub struct Continuations {
    machine: Machine,
    invocation: Invocation,
    undisturbed: Step,
}

impl Continuations {
    pub fn new() -> Self {
        let steps = ["append cell:b", "offer cell:a cell:c 5", "destroy cell:c cell:d"];
        let call = probe_call("cell:a", "run", &steps);
        let invocation = Invocation {
            call,
            program: Digest::of(probe::MODULE),
            time: Time(1),
            now: Time(1),
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            eras: Default::default(),
        };
        let mut machine = Machine::new();
        machine.load(invocation.program, probe::MODULE).unwrap();
        let undisturbed = machine.start(&invocation, REVISION, &mut Visit(HOPS_MAX, living()));
        Self { machine, invocation, undisturbed }
    }

    fn start(&mut self, reads: usize) -> Step {
        self.machine.start(&self.invocation, REVISION, &mut Visit(reads, living()))
    }
}

impl Target for Continuations {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let seed = |reads| match self.start(reads) {
            Step::Suspended { continuation, .. } => encode(&continuation),
            other => panic!("it ended early: {other:?}"),
        };
        (0..4).map(seed).collect()
    }

    /// Whatever it does to itself, it leaves nothing behind for the next transaction.
    fn feed(&mut self, input: &[u8]) {
        let Ok(continuation) = decode(input) else { return };
        let resumed =
            self.machine.resume(&self.invocation, continuation, REVISION, &mut Visit(2, living()));
        if let Ok(Step::Finished(finished)) = resumed {
            commit(&finished);
        }
        assert_eq!(self.start(HOPS_MAX), self.undisturbed);
    }
}

pub fn probe_call(object: &str, message: &str, steps: &[&str]) -> Call {
    let schema = inspect(probe::MODULE).unwrap();
    let message = schema.kinds[0].message(message).unwrap();
    call(object, message, &json!({"tag": 1, "steps": steps})).unwrap()
}
