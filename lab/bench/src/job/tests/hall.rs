//! A built program, Tallyhall unless another is given, on the real VM, over objects in memory.

use std::collections::HashMap;

use hopwire_model::{
    Call, Caller, Digest, ObjectId, Revision, Role, Schema, State, Time, Verdict, Version, value,
};
use hopwire_vm::{Finished, Invocation, Machine, Need, Step, World};
use serde_json::Value;

const TALLYHALL: &[u8] = include_bytes!("../../../../../programs/tallyhall/tallyhall.wasm");

pub struct Hall {
    machine: Machine,
    program: Digest,
    pub schema: Schema,
    objects: Objects,
    serial: u64,
    /// The member firm that sends, or `None` for the operator.
    pub member: Option<&'static str>,
}

#[derive(Default)]
struct Objects(HashMap<ObjectId, Version>);

impl World for Objects {
    fn read(&mut self, need: &Need) -> Option<Version> {
        Some(self.0.get(&need.object).cloned().unwrap_or_default())
    }
}

impl Hall {
    pub fn new() -> Self {
        Self::of(TALLYHALL)
    }

    pub fn of(module: &[u8]) -> Self {
        let (mut machine, program) = (Machine::new(), Digest::of(module));
        machine.load(program, module).unwrap();
        let schema = hopwire_vm::inspect(module).unwrap();
        Self { machine, program, schema, objects: Objects::default(), serial: 0, member: None }
    }

    /// Runs one transaction and commits it.
    pub fn run(&mut self, object: &str, message: &str, arguments: &Value) -> Finished {
        self.run_at(self.call(object, message, arguments), Time(0))
    }

    pub fn call(&self, object: &str, message: &str, arguments: &Value) -> Call {
        let object: ObjectId = object.parse().unwrap();
        let declared = self.schema.kind(object.kind()).unwrap().message(message).unwrap();
        let role = if self.member.is_some() { Role::Member } else { Role::Operator };
        Call {
            object,
            message: message.into(),
            arguments: declared.encode_arguments(arguments).unwrap(),
            caller: Caller { role, name: self.member.unwrap_or("operator").into() },
            key: "key".into(),
        }
    }

    pub fn run_at(&mut self, call: Call, now: Time) -> Finished {
        let invocation = Invocation {
            call,
            program: self.program,
            time: Time(0),
            now,
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            eras: Default::default(),
        };
        self.serial += 1;
        let revision = Revision::new(Time(0), self.serial);
        let Step::Finished(finished) = self.machine.start(&invocation, revision, &mut self.objects)
        else {
            panic!("every object is here");
        };
        for claim in finished.claims.iter().filter(|claim| claim.appends()) {
            let version = self.objects.0.entry(claim.object.clone()).or_default();
            *version = claim.applied_to(version);
        }
        finished
    }

    /// The result, or the code of the refusal.
    pub fn send(&mut self, object: &str, message: &str, arguments: Value) -> Result<Value, String> {
        match self.run(object, message, &arguments).verdict {
            Verdict::Returned(result) => Ok(value::render(&result)),
            Verdict::Refused { code, .. } => Err(code.into()),
        }
    }

    pub fn state(&self, object: &ObjectId) -> Option<&State> {
        self.objects.0.get(object)?.state.as_ref()
    }

    /// Null if the object does not exist.
    pub fn fields(&self, object: &str) -> Value {
        let object: ObjectId = object.parse().unwrap();
        let kind = self.schema.kind(object.kind()).unwrap();
        self.state(&object).map_or(Value::Null, |state| kind.render_fields(state))
    }
}
