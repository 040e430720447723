//! A module, as the interpreter took it. An export's may be hostile, so the checks that bound a
//! run's time are made again.

use std::fmt::Display;
use std::sync::Arc;

use hopwire_model::Schema;
use wasmi::{CompilationMode, Config, Engine, Linker, Module};
use wasmparser::{FunctionBody, Parser, Payload};

use crate::guest::Guest;
use crate::host::{self, Host};
use crate::limits::{CALL_DEPTH_MAX, LOCALS_MAX, MODULE_BYTES_MAX, STACK_BYTES_MAX};
use crate::place::{FILES_SECTION, Files};

const SCHEMA_SECTION: &str = "hopwire.schema";

#[derive(Clone, Debug, thiserror::Error)]
#[error("FORMAT 12 would not have taken this module ({0})")]
pub struct InvalidModule(String);

impl InvalidModule {
    pub(crate) fn new(reason: impl Display) -> Self {
        Self(reason.to_string())
    }
}

impl From<wasmparser::BinaryReaderError> for InvalidModule {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::new(error.message().lines().next().unwrap_or_default())
    }
}

impl From<wasmi::Error> for InvalidModule {
    fn from(error: wasmi::Error) -> Self {
        Self::new(error)
    }
}

/// Any number of threads may run it at once.
pub struct Program {
    pub(crate) schema: Arc<Schema>,
    pub(crate) module: Module,
    pub(crate) linker: Linker<Host>,
    pub(crate) files: Files,
}

impl Program {
    /// It runs none of the module's code.
    pub fn compile(bytes: &[u8]) -> Result<Self, InvalidModule> {
        if bytes.len() > MODULE_BYTES_MAX {
            return Err(InvalidModule::new("it is too large"));
        }
        let (mut schemas, mut files) = (Vec::new(), Files::default());
        for payload in Parser::new(0).parse_all(bytes) {
            match payload? {
                Payload::StartSection { .. } => return Err(InvalidModule::new("it has a start")),
                Payload::CodeSectionEntry(body) => check_locals(&body)?,
                Payload::CustomSection(it) if it.name() == SCHEMA_SECTION => {
                    schemas.push(it.data())
                }
                Payload::CustomSection(it) if it.name() == FILES_SECTION => {
                    files = Files::new(it.data());
                }
                _ => {}
            }
        }
        let [schema] = schemas[..] else { return Err(InvalidModule::new("it needs one schema")) };
        let schema = Arc::new(hopwire_vm::parse_schema(schema, false).map_err(InvalidModule::new)?);
        let engine = engine();
        // Left to itself, the translator looks at each instruction before the validator does.
        Module::validate(&engine, bytes)?;
        let linker = host::linker(&engine).expect("the host's functions have distinct names");
        let program = Self { schema, module: Module::new(&engine, bytes)?, linker, files };
        let guest = Guest::instantiate(&program)?;
        for kind in &program.schema.kinds {
            kind.messages.iter().try_for_each(|it| guest.check_has(&kind.name, &it.name))?;
        }
        Ok(program)
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }
}

fn engine() -> Engine {
    let mut config = Config::default();
    config
        .consume_fuel(true)
        // Lazy compilation is charged as fuel, to whichever transaction happens to come first.
        .compilation_mode(CompilationMode::Eager)
        .set_max_recursion_depth(CALL_DEPTH_MAX)
        .set_max_stack_height(STACK_BYTES_MAX)
        .ignore_custom_sections(true)
        .wasm_multi_memory(false)
        .wasm_memory64(false)
        .wasm_tail_call(false);
    Engine::new(&config)
}

/// Each call clears them all, and no fuel is charged for that.
fn check_locals(body: &FunctionBody) -> Result<(), InvalidModule> {
    let locals = body.get_locals_reader()?.into_iter().map(|run| run.map(|(n, _)| u64::from(n)));
    let are_few = locals.sum::<Result<u64, _>>()? <= LOCALS_MAX;
    are_few.then_some(()).ok_or_else(|| InvalidModule::new("a function has too many locals"))
}
