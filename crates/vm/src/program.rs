//! A program: compiled code, and the image that its transactions begin from.

use std::sync::{Arc, OnceLock};

use hopwire_model::schema::{Kind, Message};
use hopwire_model::{Call, Digest, Schema};

use crate::conservation::Conservation;
use crate::engine::{Code, Engine, Instance, Interpreter};
use crate::limits::{CONSERVING_ABI_VERSION, STACK_BYTES_MAX};
use crate::memory::{Cell, Image};
use crate::module::{ABI_SECTION, InvalidModule, Module};
use crate::place::Places;
use crate::script::{Script, engine_number, section};
use crate::{EngineFailure, declaration, limits, meter};

pub(crate) const SCHEMA_SECTION: &str = "hopwire.schema";
pub(crate) const ASYNCIFY_STATE: &str = "__asyncify_state";

/// Checks that a module can be compiled and run, and returns what it declares. It makes no native
/// code and runs none, and takes time in proportion to its size.
pub fn inspect(module: &[u8]) -> Result<Schema, InvalidModule> {
    if let Some(script) = Script::parse(module)? {
        return Ok(script.schema);
    }
    let (conserves, module) = (has_conservation(module), Module::parse(module)?);
    let Interface { schema, entries, .. } = Interface::of(&module, conserves)?;
    if module.is_slow_to_compile {
        let translated = Interpreter.compile(&meter::instrument(&module, &entries)?);
        translated.map_err(|EngineFailure(reason)| InvalidModule::TooComplex(reason))?;
    }
    Ok(schema)
}

/// The protocol that must be in force before a valid module is deployed, and what in it needs that.
/// `None` if every build that can be in a cluster with this one runs it.
pub fn protocol_needed(module: &[u8]) -> Option<(u32, &'static str)> {
    match engine_number(module) {
        Some(3..) => Some((28, "TypeScript programs that this release builds")),
        Some(2) => Some((27, "TypeScript programs for the second JavaScript engine")),
        _ => has_conservation(module).then_some((27, "conserved tallies")),
    }
}

/// Whether the version of the rules that a module names has conserved tallies.
pub(crate) fn has_conservation(module: &[u8]) -> bool {
    section(module, ABI_SECTION) == Some(&CONSERVING_ABI_VERSION.to_le_bytes())
        || engine_number(module) > Some(1)
}

/// The schema of a module that [`inspect`] has accepted, if it may have members that the binary
/// encoding of a schema leaves out. Nothing is checked again, so every release gives the same.
pub fn reread_schema(module: &[u8]) -> Option<Schema> {
    let declared = has_conservation(module).then(|| section(module, SCHEMA_SECTION))??;
    serde_json::from_slice(declared).ok()
}

/// The most fuel that one transaction of a valid module may burn.
pub fn fuel_max(module: &[u8]) -> u64 {
    if crate::is_script(module) { limits::SCRIPT_FUEL_MAX } else { limits::FUEL_MAX }
}

/// Whether this is a valid module of WebAssembly that gets native code. Others are interpreted.
pub fn is_compiled(module: &[u8]) -> bool {
    Module::parse(module).is_ok_and(|module| !module.is_slow_to_compile)
}

/// A compiled module. Machines on any thread may share it.
pub struct Program {
    pub(crate) digest: Digest,
    pub(crate) schema: Arc<Schema>,
    pub(crate) conservation: Conservation,
    /// It has no data of its own, so programs that differ only in their images can share it.
    pub(crate) code: Arc<dyn Code>,
    /// Replaces `code` once a run has shown that its native frames can outgrow their counted size.
    pub(crate) interpreted: OnceLock<Arc<dyn Code>>,
    pub(crate) metered: Vec<u8>,
    pub(crate) image: Image,
    pub(crate) pages_max: u32,
    pub(crate) asyncify_state: Cell,
    pub(crate) places: Option<Places>,
    pub(crate) is_script: bool,
}

/// One of a program's messages or queries.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub kind: &'a Kind,
    pub message: &'a Message,
    pub conservation: &'a Conservation,
    /// Its place among all the handlers of the schema.
    pub number: usize,
    pub is_query: bool,
}

impl Program {
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    pub(crate) fn compile(
        engine: &impl Engine,
        digest: Digest,
        module: &[u8],
    ) -> Result<Self, InvalidModule> {
        if let Some(script) = Script::parse(module)? {
            return script.compile(engine, digest);
        }
        let (conserves, module) = (has_conservation(module), Module::parse(module)?);
        let Interface { schema, entries, asyncify_state } = Interface::of(&module, conserves)?;
        let metered = meter::instrument(&module, &entries)?;
        Ok(Self {
            digest,
            conservation: Conservation::of(&schema),
            schema: Arc::new(schema),
            code: match module.is_slow_to_compile {
                true => Interpreter.compile(&metered)?,
                false => engine.compile(&metered)?,
            },
            interpreted: OnceLock::new(),
            metered,
            image: module.image(),
            pages_max: module.pages_max,
            asyncify_state,
            places: Places::of(&module),
            is_script: false,
        })
    }

    pub(crate) fn interpret_from_now_on(&self) {
        if let Ok(code) = Interpreter.compile(&self.metered) {
            self.interpreted.get_or_init(|| code);
        }
    }

    /// A new instance, which holds the image. A script's is larger than its engine's code declares.
    pub(crate) fn instantiate(&self) -> Result<Box<dyn Instance>, EngineFailure> {
        let mut instance = self.interpreted.get().unwrap_or(&self.code).instantiate()?;
        if let growth @ 1.. = self.image.pages - instance.memory().pages() {
            instance.grow(growth)?;
        }
        instance.memory().load(&self.image);
        Ok(instance)
    }

    pub(crate) fn entry(&self, call: &Call) -> Option<Entry<'_>> {
        let (kinds, name) = (&self.schema.kinds, call.object.kind());
        let place = kinds.iter().position(|kind| kind.name == name)?;
        let (kind, before) = (&kinds[place], &kinds[..place]);
        let (index, message) =
            kind.handlers().enumerate().find(|(_, it)| it.name == call.message)?;
        let number = before.iter().map(|kind| kind.handlers().count()).sum::<usize>() + index;
        let (conservation, is_query) = (&self.conservation, index >= kind.messages.len());
        Some(Entry { kind, message, conservation, number, is_query })
    }

    pub(crate) fn fuel_max(&self) -> i32 {
        (if self.is_script { limits::SCRIPT_FUEL_MAX } else { limits::FUEL_MAX }) as i32
    }

    pub(crate) fn memory_bytes_max(&self) -> usize {
        if self.is_script { limits::SCRIPT_MEMORY_BYTES_MAX } else { limits::MEMORY_BYTES_MAX }
    }

    pub(crate) fn stack_bytes(&self) -> usize {
        STACK_BYTES_MAX.min(self.image.pages as usize * limits::PAGE_BYTES)
    }
}

/// What a module must declare and export.
struct Interface {
    schema: Schema,
    /// The function of each message, by [`Entry::number`].
    entries: Vec<u32>,
    asyncify_state: Cell,
}

impl Interface {
    fn of(module: &Module, conserves: bool) -> Result<Self, InvalidModule> {
        let [section] = Vec::from_iter(module.custom_sections(SCHEMA_SECTION))[..] else {
            return Err(InvalidModule::NoSchema);
        };
        let schema = declaration::parse(section, conserves)?;
        let Some(asyncify_state) = module.variable(ASYNCIFY_STATE) else {
            return Err(InvalidModule::MissingExport(ASYNCIFY_STATE.into()));
        };
        let mut entries = Vec::new();
        for kind in &schema.kinds {
            for message in kind.handlers() {
                let name = format!("{}.{}", kind.name, message.name);
                entries.push(module.entry(&name).ok_or(InvalidModule::MissingExport(name))?);
            }
        }
        Ok(Self { schema, entries, asyncify_state })
    }
}
