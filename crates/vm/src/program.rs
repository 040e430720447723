//! Turns untrusted bytes into a program that is safe to run, to move and to reuse.
//!
//! All three need the whole of an instance's state to be its memory and its exported globals.
//! So a module may not keep state anywhere else: in a table, a dropped segment or a hidden global.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::Schema;
use wasmi::{CompilationMode, Config, Engine, Linker, Module};
use wasmparser::{ExternalKind, FunctionBody, Operator, Parser, Payload, ValType};

use crate::guest::Guest;
use crate::host::{self, Host};
use crate::limits::{CALL_DEPTH_MAX, GLOBALS_MAX, LOCALS_MAX, MODULE_BYTES_MAX, STACK_BYTES_MAX};
use crate::place::{FILES_SECTION, Files};

const SCHEMA_SECTION: &str = "hopwire.schema";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidModule {
    #[error("the module is larger than {MODULE_BYTES_MAX} bytes; split the program")]
    TooLarge,
    #[error("not a valid WebAssembly module ({0}); make one with `hopwire build`")]
    Malformed(String),
    #[error("the module needs one `{SCHEMA_SECTION}` section; make it with `hopwire build`")]
    NoSchema,
    #[error("the module's schema is not valid: {0}")]
    Schema(String),
    #[error("the module cannot be instantiated ({0}); see docs/guest-abi.md for what it may use")]
    Unlinkable(String),
    #[error("the module must export `{0}`, with the type given in docs/guest-abi.md")]
    MissingExport(String),
    #[error("the module has {0}, which a program may not; see docs/guest-abi.md")]
    Forbidden(&'static str),
}

impl From<wasmparser::BinaryReaderError> for InvalidModule {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Malformed(error.message().lines().next().unwrap_or_default().into())
    }
}

/// Checks everything that [`crate::Machine::load`] does, and returns what the module declares.
/// It runs none of the module's code.
pub fn inspect(module: &[u8]) -> Result<Schema, InvalidModule> {
    let program = Program::compile(module)?;
    Guest::instantiate(&program)?;
    Ok(Arc::unwrap_or_clone(program.schema))
}

pub(crate) struct Program {
    pub schema: Arc<Schema>,
    pub module: Module,
    pub linker: Linker<Host>,
    /// The names under which its mutable globals are exported.
    pub globals: Vec<String>,
    pub files: Files,
}

impl Program {
    pub fn compile(bytes: &[u8]) -> Result<Self, InvalidModule> {
        if bytes.len() > MODULE_BYTES_MAX {
            return Err(InvalidModule::TooLarge);
        }
        let survey = Survey::of(bytes)?;
        // An engine never frees code, so each program has its own.
        let engine = engine();
        // Left to itself, the translator looks at each instruction before the validator does.
        let module = Module::validate(&engine, bytes)
            .and_then(|()| Module::new(&engine, bytes))
            .map_err(|error| InvalidModule::Malformed(error.to_string()))?;
        let [section] = survey.schemas[..] else { return Err(InvalidModule::NoSchema) };
        let globals = survey.mutable_globals.into_values().collect::<Option<_>>();
        Ok(Self {
            schema: Arc::new(crate::declaration::parse(section)?),
            module,
            linker: host::linker(&engine).expect("the host's functions have distinct names"),
            globals: globals.ok_or(InvalidModule::Forbidden("a mutable global not exported"))?,
            files: survey.files,
        })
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

/// What one pass over a module finds.
#[derive(Default)]
struct Survey<'a> {
    schemas: Vec<&'a [u8]>,
    files: Files,
    /// By index, each with the name it is exported under. None is imported: it would not link.
    mutable_globals: BTreeMap<u32, Option<String>>,
}

impl<'a> Survey<'a> {
    fn of(bytes: &'a [u8]) -> Result<Self, InvalidModule> {
        let mut survey = Self::default();
        Parser::new(0).parse_all(bytes).try_for_each(|payload| survey.visit(payload?))?;
        Ok(survey)
    }

    fn visit(&mut self, payload: Payload<'a>) -> Result<(), InvalidModule> {
        match payload {
            Payload::StartSection { .. } => {
                return Err(InvalidModule::Forbidden("a start section"));
            }
            Payload::CodeSectionEntry(body) => check_code(&body)?,
            Payload::CustomSection(section) if section.name() == SCHEMA_SECTION => {
                self.schemas.push(section.data());
            }
            Payload::CustomSection(section) if section.name() == FILES_SECTION => {
                self.files = Files::new(section.data());
            }
            Payload::GlobalSection(globals) => {
                for (index, global) in (0..).zip(globals) {
                    self.visit_global(index, global?.ty)?;
                }
            }
            Payload::ExportSection(exports) => {
                for export in exports {
                    let export = export?;
                    if export.kind == ExternalKind::Global
                        && let Some(name) = self.mutable_globals.get_mut(&export.index)
                    {
                        *name = Some(export.name.into());
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_global(
        &mut self,
        index: u32,
        ty: wasmparser::GlobalType,
    ) -> Result<(), InvalidModule> {
        if index as usize >= GLOBALS_MAX {
            return Err(InvalidModule::Forbidden("too many globals"));
        }
        if matches!(ty.content_type, ValType::Ref(_) | ValType::V128) {
            return Err(InvalidModule::Forbidden("a global that is not a number"));
        }
        if ty.mutable {
            self.mutable_globals.insert(index, None);
        }
        Ok(())
    }
}

fn check_code(body: &FunctionBody) -> Result<(), InvalidModule> {
    let locals = body.get_locals_reader()?.into_iter().map(|run| run.map(|(n, _)| u64::from(n)));
    if locals.sum::<Result<u64, _>>()? > LOCALS_MAX {
        return Err(InvalidModule::Forbidden("a function with too many locals"));
    }
    body.get_operators_reader()?.into_iter().try_for_each(|operator| match operator? {
        Operator::TableSet { .. }
        | Operator::TableGrow { .. }
        | Operator::TableFill { .. }
        | Operator::TableCopy { .. }
        | Operator::TableInit { .. } => Err(InvalidModule::Forbidden("code that changes a table")),
        Operator::DataDrop { .. } | Operator::ElemDrop { .. } => {
            Err(InvalidModule::Forbidden("code that drops a segment"))
        }
        _ => Ok(()),
    })
}
