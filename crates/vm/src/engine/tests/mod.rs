//! No verdict depends on the engine, and the meter changes nothing that a program computes.

mod generated;
mod scripted;
mod written;

use hopwire_model::{Call, Caller, Digest, Revision, Role, Schema, Time};
use serde_json::Value;

use super::Native;
use super::interpreter::Interpreter;
use crate::{Invocation, Program};

const REVISION: Revision = Revision::new(Time(1), 1);

fn on_both_engines(module: &[u8]) -> [Program; 2] {
    let digest = Digest::default();
    [Program::compile(&Native, digest, module), Program::compile(&Interpreter, digest, module)]
        .map(Result::unwrap)
}

fn invocation(schema: &Schema, message: &str, arguments: &Value) -> Invocation {
    let declared = schema.kind("account").unwrap().message(message).unwrap();
    let call = Call {
        object: "account:a".parse().unwrap(),
        message: message.into(),
        arguments: declared.encode_arguments(arguments).unwrap(),
        caller: Caller { role: Role::Operator, name: "olga".into() },
        key: "key".into(),
    };
    Invocation {
        call,
        program: Digest::default(),
        time: Time(1),
        now: Time(1),
        dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
        eras: Default::default(),
    }
}
