//! A program: compiled code, and the image that its transactions begin from.

use std::sync::{Arc, OnceLock};

use hopwire_model::schema::{Kind, Message};
use hopwire_model::{Call, Digest, Schema};

use crate::engine::{Code, Engine, Interpreter};
use crate::limits::STACK_BYTES_MAX;
use crate::memory::{Cell, Image};
use crate::module::{InvalidModule, Module};
use crate::place::Places;
use crate::{declaration, limits, meter};

const SCHEMA_SECTION: &str = "hopwire.schema";
const ASYNCIFY_STATE: &str = "__asyncify_state";

/// Checks that a module can be compiled and run, and returns what it declares. It neither compiles
/// nor runs it, and takes time in proportion to its size.
pub fn inspect(module: &[u8]) -> Result<Schema, InvalidModule> {
    Ok(Interface::of(&Module::parse(module)?)?.schema)
}

/// A compiled module. Machines on any thread may share it.
pub struct Program {
    pub(crate) digest: Digest,
    pub(crate) schema: Arc<Schema>,
    /// It has no data of its own, so programs that differ only in their images can share it.
    pub(crate) code: Arc<dyn Code>,
    /// Replaces `code` once a run has shown that its native frames can outgrow their counted size.
    pub(crate) interpreted: OnceLock<Arc<dyn Code>>,
    metered: Vec<u8>,
    pub(crate) image: Image,
    pub(crate) pages_max: u32,
    pub(crate) asyncify_state: Cell,
    pub(crate) places: Option<Places>,
}

/// One of a program's messages.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub kind: &'a Kind,
    pub message: &'a Message,
    /// Its place among all the messages of the schema.
    pub number: usize,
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
        let module = Module::parse(module)?;
        let Interface { schema, entries, asyncify_state } = Interface::of(&module)?;
        let metered = meter::instrument(&module, &entries)?;
        Ok(Self {
            digest,
            schema: Arc::new(schema),
            code: engine.compile(&metered)?,
            interpreted: OnceLock::new(),
            metered,
            image: module.image(),
            pages_max: module.pages_max,
            asyncify_state,
            places: Places::of(&module),
        })
    }

    pub(crate) fn interpret_from_now_on(&self) {
        if let Ok(code) = Interpreter.compile(&self.metered) {
            self.interpreted.get_or_init(|| code);
        }
    }

    pub(crate) fn entry(&self, call: &Call) -> Option<Entry<'_>> {
        let (kinds, name) = (&self.schema.kinds, call.object.kind());
        let place = kinds.iter().position(|kind| kind.name == name)?;
        let (kind, before) = (&kinds[place], &kinds[..place]);
        let index = kind.messages.iter().position(|message| message.name == call.message)?;
        let number = before.iter().map(|kind| kind.messages.len()).sum::<usize>() + index;
        Some(Entry { kind, message: &kind.messages[index], number })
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
    fn of(module: &Module) -> Result<Self, InvalidModule> {
        let [section] = Vec::from_iter(module.custom_sections(SCHEMA_SECTION))[..] else {
            return Err(InvalidModule::NoSchema);
        };
        let schema = declaration::parse(section)?;
        let Some(asyncify_state) = module.variable(ASYNCIFY_STATE) else {
            return Err(InvalidModule::MissingExport(ASYNCIFY_STATE.into()));
        };
        let mut entries = Vec::new();
        for kind in &schema.kinds {
            for message in &kind.messages {
                let name = format!("{}.{}", kind.name, message.name);
                entries.push(module.entry(&name).ok_or(InvalidModule::MissingExport(name))?);
            }
        }
        Ok(Self { schema, entries, asyncify_state })
    }
}
