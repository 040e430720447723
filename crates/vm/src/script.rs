//! A module that holds JavaScript, and names the engine that runs it.
//!
//! The engine is quickjs-ng, built as a guest like any other (see `quickjs/README.md`). Every node
//! and auditor runs the script's top level in it, and so comes to the same image. From there on a
//! script is metered, moved and reset as any program is.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::{Call, Caller, Digest, Revision, Role, Schema, Time, Version};
use wasm_encoder::CustomSection;
use wasmparser::{Parser, Payload};

use crate::conservation::Conservation;
use crate::engine::{Engine, Interpreter, Native, OUT_OF_STACK, obstacle_to_native_code};
use crate::limits::{MODULE_BYTES_MAX, SCRIPT_ABI_VERSION};
use crate::module::{ABI_SECTION, Module};
use crate::program::{ASYNCIFY_STATE, SCHEMA_SECTION, has_conservation};
use crate::refusal::Refusal;
use crate::run::{Ending, Run};
use crate::transaction::Transaction;
use crate::{EngineFailure, InvalidModule, Invocation, Need, Program, World, declaration, meter};

/// Every engine that a module may name, under its hash, and last the one that new modules get.
/// Fuel and the texts of errors differ between any two builds, so **none is ever changed or removed**.
static ENGINES: [(&str, &[u8]); 3] = [
    (
        "cc387f5670d1e85a92c54be38093151a47a60d678677df6db0dc3ad778182217",
        include_bytes!("../quickjs/1.wasm"),
    ),
    (
        "044e142bf647c87fc63afda387909501f80d8be3ad581b45a84b358cc662615f",
        include_bytes!("../quickjs/2.wasm"),
    ),
    (
        "eab405909d5067721ce2a3507af158db61c9b121ac2963613a884b29e62957c5",
        include_bytes!("../quickjs/3.wasm"),
    ),
];

const ENGINE_SECTION: &str = "hopwire.engine";
const SCRIPT_SECTION: &str = "hopwire.script";

const EXPORTS: [&str; 3] = ["run", "load", "locate"];
pub(crate) const RUN: usize = 0;
const LOAD: usize = 1;
pub(crate) const LOCATE: usize = 2;

const LOAD_FUEL: i32 = 2_000_000_000;
pub(crate) const LOCATE_FUEL: i32 = 50_000_000;

pub(crate) struct Script<'a> {
    pub schema: Schema,
    quickjs: &'static [u8],
    /// Only the engine reads it.
    script: &'a [u8],
}

/// Whether a valid module holds JavaScript.
pub fn is_script(module: &[u8]) -> bool {
    section(module, ENGINE_SECTION).is_some()
}

/// Whether a valid module holds JavaScript for another engine than the one that new modules get. It
/// keeps that engine's bugs until it is built again.
pub fn is_on_an_earlier_engine(module: &[u8]) -> bool {
    engine_number(module).is_some_and(|number| number < ENGINES.len())
}

/// The number of the engine that a valid module names, from 1. `None` if it holds no JavaScript.
pub(crate) fn engine_number(module: &[u8]) -> Option<usize> {
    let named = section(module, ENGINE_SECTION)?;
    Some(1 + ENGINES.iter().take_while(|(hash, _)| hash.as_bytes() != named).count())
}

/// Loads what the TypeScript SDK has bundled, to learn its schema, and makes a module of the two.
/// `log` hears its `console`.
pub fn module_of_script(script: &[u8], log: impl FnMut(&[u8])) -> Result<Vec<u8>, InvalidModule> {
    if script.len() > MODULE_BYTES_MAX {
        return Err(InvalidModule::TooLarge);
    }
    let [.., (hash, quickjs)] = ENGINES;
    let mut program = match obstacle_to_native_code() {
        None => unloaded(&Native, quickjs)?,
        Some(_) => unloaded(&Interpreter, quickjs)?,
    };
    let loaded = load(&mut program, script, log)?;
    let schema = loaded.map_err(|refusal| InvalidModule::DoesNotLoad(refusal.explained()))?;
    let mut module = wasm_encoder::Module::new();
    for (name, data) in [
        (ABI_SECTION, &SCRIPT_ABI_VERSION.to_le_bytes()[..]),
        (ENGINE_SECTION, hash.as_bytes()),
        (SCHEMA_SECTION, &schema),
        (SCRIPT_SECTION, script),
    ] {
        module.section(&CustomSection { name: name.into(), data: data.into() });
    }
    Ok(module.finish())
}

impl<'a> Script<'a> {
    /// `None` for a module of any other sort.
    pub fn parse(module: &'a [u8]) -> Result<Option<Self>, InvalidModule> {
        if module.len() > MODULE_BYTES_MAX {
            return Err(InvalidModule::TooLarge);
        }
        let Some(named) = section(module, ENGINE_SECTION) else { return Ok(None) };
        let has_these_rules =
            section(module, ABI_SECTION) == Some(&SCRIPT_ABI_VERSION.to_le_bytes());
        let known =
            ENGINES.into_iter().find(|(hash, _)| has_these_rules && hash.as_bytes() == named);
        let (_, quickjs) = known.ok_or(InvalidModule::UnknownEngine)?;
        let schema = section(module, SCHEMA_SECTION).ok_or(InvalidModule::NoSchema)?;
        let script = section(module, SCRIPT_SECTION)
            .ok_or_else(|| InvalidModule::Malformed("its script is missing or cut short".into()))?;
        Ok(Some(Self {
            schema: declaration::parse(schema, has_conservation(module))?,
            quickjs,
            script,
        }))
    }

    /// A script that does not load, which `hopwire build` never makes, fails alike everywhere. It is
    /// left with the engine's first image, in which every message is refused.
    pub fn compile(self, engine: &impl Engine, digest: Digest) -> Result<Program, InvalidModule> {
        let mut program = unloaded(engine, self.quickjs)?;
        drop(load(&mut program, self.script, |_| ())?);
        let conservation = Conservation::of(&self.schema);
        Ok(Program { digest, conservation, schema: Arc::new(self.schema), ..program })
    }
}

pub(crate) fn section<'a>(module: &'a [u8], name: &str) -> Option<&'a [u8]> {
    Parser::new(0).parse_all(module).map_while(Result::ok).find_map(|payload| match payload {
        Payload::CustomSection(section) if section.name() == name => Some(section.data()),
        _ => None,
    })
}

fn unloaded(engine: &impl Engine, quickjs: &'static [u8]) -> Result<Program, InvalidModule> {
    let module = Module::parse_quickjs(quickjs)?;
    let exports = EXPORTS.map(|name| module.entry(name).expect("every engine exports it"));
    let metered = meter::instrument(&module, &exports)?;
    Ok(Program {
        digest: Digest::default(),
        schema: Arc::default(),
        conservation: Conservation::default(),
        code: engine.compile_once(&metered)?,
        interpreted: OnceLock::new(),
        metered,
        image: module.image(),
        pages_max: module.pages_max,
        asyncify_state: module.variable(ASYNCIFY_STATE).expect("every engine exports it"),
        places: None,
        is_script: true,
    })
}

/// Runs the script's top level, and gives `program` the image that it leaves. Answers the schema.
fn load(
    program: &mut Program,
    script: &[u8],
    log: impl FnMut(&[u8]),
) -> Result<Result<Bytes, Refusal>, EngineFailure> {
    let mut instance = program.instantiate()?;
    let (invocation, mut console) = (loading(script), Console(log));
    let mut run = Run::new(program, Transaction::new(&invocation, Revision::UNBORN), &mut console);
    let schema = match run.call_script(&mut *instance, LOAD, LOAD_FUEL) {
        Ending::Finished(ending) => ending.map(|()| run.transaction.result),
        Ending::Interrupted => unreachable!("the console allows any fuel"),
        Ending::Suspended(..) => Err(Refusal::misuse("it read an object as it loaded")),
        Ending::Failed(failure) if failure.0 == OUT_OF_STACK => {
            program.interpret_from_now_on();
            program.interpreted.get().ok_or(failure)?;
            return load(program, script, console.0);
        }
        Ending::Failed(failure) => return Err(failure),
    };
    Ok(schema.inspect(|_| program.image = program.image.after(&instance.memory())))
}

/// The engine takes the script as its arguments, and asks for nothing else of this.
fn loading(script: &[u8]) -> Invocation {
    let call = Call {
        object: "script:loading".parse().expect("it is well formed"),
        message: "load".into(),
        arguments: Bytes::copy_from_slice(script),
        caller: Caller { role: Role::Operator, name: "".into() },
        key: "".into(),
    };
    let (program, eras, time) = (Digest::default(), Default::default(), Time(0));
    Invocation { call, program, time, now: time, dated_id_window: Duration::ZERO, eras }
}

struct Console<F>(F);

impl<F: FnMut(&[u8])> World for Console<F> {
    fn read(&mut self, _: &Need) -> Option<Version> {
        None
    }

    fn log(&mut self, line: &[u8]) {
        self.0(line);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_engine_is_the_one_that_modules_name() {
        for (hash, quickjs) in ENGINES {
            assert_eq!(Digest::of(quickjs).to_string(), hash);
        }
    }
}
