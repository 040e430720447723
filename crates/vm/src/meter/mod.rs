//! Rewrites a module so that it counts its own fuel and stack, and marks what it writes.
//!
//! An engine's own fuel and stack change with its version, and would take verdicts with them. These
//! are specified in `docs/guest-abi.md`, and any engine that runs the result counts alike.
//!
//! The result has no active data and no globals: see [`crate::memory`]. It exports its memory, and each
//! message under its number.

mod body;
mod prices;
mod routines;

use std::collections::BTreeSet;

use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, DataCountSection, DataSection, EntityType, ExportKind, ExportSection,
    FunctionSection, ImportSection, InstructionSink, MemArg, MemorySection, MemoryType, RawSection,
    SectionId, TypeSection,
};

pub(crate) use self::prices::Prices;
use self::routines::Routine;
use crate::host;
use crate::limits::PAGE_BYTES;
use crate::memory::{BASE, CARD, Cell, MARKS};
use crate::module::{InvalidModule, Module};

pub(crate) const MEMORY_EXPORT: &str = "memory";
const BASE_PAGES: u32 = (BASE / PAGE_BYTES) as u32;

/// Why the meter stopped a program. It writes this in [`Cell::FAULT`], and then traps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    OutOfFuel = 1,
    StackOverflow,
    OutOfMemory,
    /// The engine would not give memory to which the program has a right.
    MemoryDenied,
}

impl Fault {
    pub fn from_code(code: i32) -> Option<Self> {
        let all = [Self::OutOfFuel, Self::StackOverflow, Self::OutOfMemory, Self::MemoryDenied];
        all.into_iter().find(|fault| *fault as i32 == code)
    }
}

type Rewritten<T> = Result<T, wasm_encoder::reencode::Error>;

/// `entries` are the functions to export.
pub(crate) fn instrument(module: &Module, entries: &[u32]) -> Result<Vec<u8>, InvalidModule> {
    assemble(module, entries).map_err(|error| InvalidModule::Malformed(error.to_string()))
}

fn assemble(module: &Module, entries: &[u32]) -> Rewritten<Vec<u8>> {
    let (mut types, mut imports) = (TypeSection::new(), ImportSection::new());
    let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
    for r#type in &module.types {
        types.ty().func_type(&RoundtripReencoder.func_type(r#type.clone())?);
    }
    // Each type again without its parameters, for the block round a function's code.
    if module.types.iter().any(|r#type| r#type.results().len() > 1) {
        for r#type in &module.types {
            types.ty().function([], RoundtripReencoder.val_types(r#type.results().to_vec())?);
        }
    }
    for &(name, type_index) in &module.imports {
        imports.import(host::MODULE, name, EntityType::Function(type_index));
    }
    for function in &module.functions {
        functions.function(function.type_index);
        code.function(&body::rewrite(function, module)?);
    }
    for routine in Routine::ALL {
        functions.function(types.len());
        types.ty().func_type(&routine.signature());
        code.function(&routine.body(module));
    }

    let (mut memories, mut exports) = (MemorySection::new(), ExportSection::new());
    memories.memory(MemoryType {
        minimum: (BASE_PAGES + module.pages).into(),
        maximum: Some((BASE_PAGES + module.pages_max).into()),
        memory64: false,
        shared: false,
        page_size_log2: None,
    });
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0);
    for (number, function) in entries.iter().enumerate() {
        exports.export(&number.to_string(), ExportKind::Func, *function);
    }
    // The module's own exports, which are left out, may be all that made a reference valid.
    for function in BTreeSet::from_iter(module.functions.iter().flat_map(|it| &it.references)) {
        exports.export(&format!("ref {function}"), ExportKind::Func, *function);
    }
    let mut data = DataSection::new();
    for segment in &module.passive_data {
        data.passive(segment.iter().copied());
    }

    let mut output = wasm_encoder::Module::new();
    output.section(&types).section(&imports).section(&functions);
    if let Some(data) = module.table_section {
        output.section(&RawSection { id: SectionId::Table.into(), data });
    }
    output.section(&memories).section(&exports);
    if let Some(data) = module.element_section {
        output.section(&RawSection { id: SectionId::Element.into(), data });
    }
    output.section(&DataCountSection { count: data.len() }).section(&code).section(&data);
    Ok(output.finish())
}

const fn at(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: 0 }
}

/// Sequences that the meter writes again and again.
trait Idioms {
    fn load(&mut self, cell: Cell) -> &mut Self;
    fn store_local(&mut self, cell: Cell, local: u32) -> &mut Self;
    fn fault(&mut self, fault: Fault) -> &mut Self;
    /// Turns the address on the stack into the number of its card.
    fn card(&mut self) -> &mut Self;
    /// Marks the card whose number is on the stack.
    fn mark(&mut self) -> &mut Self;
}

impl Idioms for InstructionSink<'_> {
    fn load(&mut self, cell: Cell) -> &mut Self {
        self.i32_const(0).i32_load(at(cell.0))
    }

    fn store_local(&mut self, cell: Cell, local: u32) -> &mut Self {
        self.i32_const(0).local_get(local).i32_store(at(cell.0))
    }

    fn fault(&mut self, fault: Fault) -> &mut Self {
        self.i32_const(0).i32_const(fault as i32).i32_store(at(Cell::FAULT.0)).unreachable()
    }

    fn card(&mut self) -> &mut Self {
        self.i32_const(CARD.ilog2() as i32).i32_shr_u()
    }

    fn mark(&mut self) -> &mut Self {
        self.i32_const(1).i32_store8(at(MARKS))
    }
}
