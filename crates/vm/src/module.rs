//! Decides whether untrusted bytes are a module that is safe to compile, to run and to move.
//!
//! Moving needs the whole of an instance's state to be its memory and its globals, so the
//! instructions that change a table or drop a segment are forbidden.

use std::collections::BTreeMap;

use wasmparser::{
    ConstExpr, DataKind, ElementItems, ElementKind, ExternalKind, FuncType, GlobalType, Operator,
    Parser, Payload, TypeRef, ValType, ValidPayload, Validator, WasmFeatures,
};

use crate::function::Function;
use crate::limits::{
    ABI_VERSION, COMPLEXITY_MAX, CONSERVING_ABI_VERSION, GLOBALS_MAX, IMPORTS_MAX,
    MEMORY_BYTES_MAX, MODULE_BYTES_MAX, PAGE_BYTES, PARAMETERS_MAX, SCRIPT_MEMORY_BYTES_MAX,
    TABLE_ELEMENTS_MAX, TYPES_MAX,
};
use crate::memory::{Cell, Image};
use crate::meter::Prices;
use crate::{EngineFailure, host};

/// Those for which [`Function::complexity`] bounds the time to compile.
const COMPILED_FEATURES: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);
const FEATURES: WasmFeatures =
    WasmFeatures::WASM2.difference(WasmFeatures::SIMD).union(WasmFeatures::EXTENDED_CONST);
const PAGES_MAX: u64 = (MEMORY_BYTES_MAX / PAGE_BYTES) as u64;
pub(crate) const ABI_SECTION: &str = "hopwire.abi";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidModule {
    #[error("the module is larger than {MODULE_BYTES_MAX} bytes; split the program")]
    TooLarge,
    #[error(
        "the module can be neither compiled nor interpreted ({0}); split its longest functions"
    )]
    TooComplex(String),
    #[error("not a valid WebAssembly module ({0}); make one with `hopwire build`")]
    Malformed(String),
    #[error(
        "the module is for a version of the guest interface that this release lacks; upgrade Hopwire"
    )]
    UnknownAbi,
    #[error("the module is for a JavaScript engine that this release lacks; upgrade Hopwire")]
    UnknownEngine,
    #[error("{0}")]
    DoesNotLoad(String),
    #[error("the module needs one `hopwire.schema` section; make it with `hopwire build`")]
    NoSchema,
    #[error("the module's schema is not valid: {0}")]
    Schema(String),
    #[error(
        "the module imports `{0}`, which the host lacks, or has with another type; see docs/guest-abi.md"
    )]
    UnknownImport(String),
    #[error("the module must export `{0}`, with the type given in docs/guest-abi.md")]
    MissingExport(String),
    #[error("the module has {0}, which a program may not; see docs/guest-abi.md")]
    Forbidden(&'static str),
    /// Nothing is known to be wrong with the module, and [`crate::inspect`] never says this.
    #[error(transparent)]
    Engine(#[from] EngineFailure),
}

impl From<wasmparser::BinaryReaderError> for InvalidModule {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Malformed(error.message().lines().next().unwrap_or_default().into())
    }
}

/// A valid module within the limits, taken apart.
#[derive(Default)]
pub(crate) struct Module<'a> {
    pub types: Vec<FuncType>,
    /// The name and type of each. All are the host's functions.
    pub imports: Vec<(&'a str, u32)>,
    pub functions: Vec<Function<'a>>,
    /// The contents of the sections that the meter leaves alone.
    pub table_section: Option<&'a [u8]>,
    pub element_section: Option<&'a [u8]>,
    pub pages: u32,
    pub pages_max: u32,
    /// Each with its initial bits.
    pub globals: Vec<(GlobalType, u64)>,
    /// What `memory.init` finds in each segment, which is nothing if the segment is in the image.
    pub passive_data: Vec<&'a [u8]>,
    /// Compiling it might take too much time or memory, so it is to be interpreted.
    pub is_slow_to_compile: bool,
    /// One of this crate's own JavaScript engines, and not something that was deployed.
    is_quickjs: bool,
    table_elements: usize,
    data: Vec<(usize, &'a [u8])>,
    exports: BTreeMap<&'a str, (ExternalKind, u32)>,
    custom_sections: Vec<(&'a str, &'a [u8])>,
}

impl<'a> Module<'a> {
    /// Takes time in proportion to the module's size.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, InvalidModule> {
        if bytes.len() > MODULE_BYTES_MAX {
            return Err(InvalidModule::TooLarge);
        }
        let mut module = Self::default().filled_from(bytes)?;
        module.is_slow_to_compile = module.is_slow_to_compile
            || Validator::new_with_features(COMPILED_FEATURES).validate_all(bytes).is_err();
        Ok(module)
    }

    /// It is trusted to compile, and has imports and a limit on memory of its own.
    pub fn parse_quickjs(bytes: &'a [u8]) -> Result<Self, InvalidModule> {
        let module = Self { is_quickjs: true, ..Self::default() }.filled_from(bytes)?;
        Ok(Self { pages_max: (SCRIPT_MEMORY_BYTES_MAX / PAGE_BYTES) as u32, ..module })
    }

    fn filled_from(self, bytes: &'a [u8]) -> Result<Self, InvalidModule> {
        let (mut module, mut validator) = (self, Validator::new_with_features(FEATURES));
        let (mut parser, mut complexity) = (Parser::new(0), 0);
        parser.set_features(FEATURES);
        for payload in parser.parse_all(bytes) {
            let payload = payload?;
            let ValidPayload::Func(function, body) = validator.payload(&payload)? else {
                module.visit(payload, bytes)?;
                continue;
            };
            let function = Function::validate(function, body)?;
            complexity += function.complexity();
            module.is_slow_to_compile |=
                function.is_slow_to_compile() || complexity > COMPLEXITY_MAX;
            module.functions.push(function);
        }
        let is_for = |version: u32| {
            module.custom_sections(ABI_SECTION).all(|named| named == version.to_le_bytes())
        };
        if !is_for(ABI_VERSION) && !is_for(CONSERVING_ABI_VERSION) {
            return Err(InvalidModule::UnknownAbi);
        }
        if module.export("memory", ExternalKind::Memory).is_none() || module.pages == 0 {
            return Err(InvalidModule::MissingExport("memory".into()));
        }
        Ok(module)
    }

    pub fn prices(&self) -> &'static Prices {
        if self.is_quickjs { &Prices::SCRIPT } else { &Prices::MODULE }
    }

    pub fn custom_sections(&self, name: &str) -> impl Iterator<Item = &'a [u8]> {
        self.custom_sections.iter().filter(move |(own, _)| *own == name).map(|(_, data)| *data)
    }

    /// The index of the function exported as `name`, if it has no parameters and no result.
    pub fn entry(&self, name: &str) -> Option<u32> {
        let index = self.export(name, ExternalKind::Func)?;
        let function = &self.functions[(index as usize).checked_sub(self.imports.len())?];
        (self.types[function.type_index as usize] == FuncType::new([], [])).then_some(index)
    }

    /// The mutable `i32` exported as `name`.
    pub fn variable(&self, name: &str) -> Option<Cell> {
        let index = self.export(name, ExternalKind::Global)?;
        let (r#type, _) = self.globals[index as usize];
        (r#type.mutable && r#type.content_type == ValType::I32).then(|| Cell::global(index))
    }

    pub fn image(&self) -> Image {
        let globals = Vec::from_iter(self.globals.iter().map(|(_, bits)| *bits));
        Image::new(&globals, self.pages, &self.data)
    }

    fn export(&self, name: &str, kind: ExternalKind) -> Option<u32> {
        self.exports.get(name).filter(|export| export.0 == kind).map(|export| export.1)
    }

    /// The validator has seen `payload` already.
    fn visit(&mut self, payload: Payload<'a>, bytes: &'a [u8]) -> Result<(), InvalidModule> {
        match payload {
            Payload::TypeSection(types) => {
                self.types = types.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                let is_long = |r#type: &FuncType| r#type.params().len() > PARAMETERS_MAX;
                self.is_slow_to_compile |=
                    self.types.len() > TYPES_MAX || self.types.iter().any(is_long);
            }
            Payload::ImportSection(imports) => {
                imports.into_imports().try_for_each(|import| self.visit_import(import?))?;
            }
            Payload::TableSection(tables) => {
                self.table_section = Some(&bytes[tables.range()]);
                forbid(tables.count() > 1, "more than one table")?;
                for table in tables {
                    self.table_elements = table?.ty.initial as usize;
                    forbid(self.table_elements > TABLE_ELEMENTS_MAX, "too large a table")?;
                }
            }
            Payload::MemorySection(memories) => {
                for memory in memories {
                    let memory = memory?;
                    forbid(memory.initial > PAGES_MAX, "too large a memory")?;
                    self.pages = memory.initial as u32;
                    self.pages_max = memory.maximum.unwrap_or(PAGES_MAX).min(PAGES_MAX) as u32;
                }
            }
            Payload::GlobalSection(globals) => {
                forbid(globals.count() as usize > GLOBALS_MAX, "too many globals")?;
                for global in globals {
                    let global = global?;
                    self.globals.push((global.ty, constant(&global.init_expr)?));
                }
            }
            Payload::ExportSection(exports) => {
                for export in exports {
                    let export = export?;
                    self.exports.insert(export.name, (export.kind, export.index));
                }
            }
            Payload::StartSection { .. } => forbid(true, "a start section")?,
            Payload::ElementSection(segments) => {
                self.element_section = Some(&bytes[segments.range()]);
                self.check_elements(segments)?;
            }
            Payload::DataSection(segments) => {
                segments.into_iter().try_for_each(|segment| self.visit_data(segment?))?;
            }
            Payload::CustomSection(section) => {
                self.custom_sections.push((section.name(), section.data()));
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_import(&mut self, import: wasmparser::Import<'a>) -> Result<(), InvalidModule> {
        let wasmparser::Import { module, name, ty } = import;
        let is_allowed = self.is_quickjs || !host::FOR_QUICKJS.contains(&name);
        let offered = host::signature(name).filter(|_| module == host::MODULE && is_allowed);
        match ty {
            TypeRef::Func(index) if offered.as_ref() == self.types.get(index as usize) => {
                self.imports.push((name, index));
                self.is_slow_to_compile |= self.imports.len() > IMPORTS_MAX;
                Ok(())
            }
            _ => Err(InvalidModule::UnknownImport(format!("{module:.80}.{name:.80}"))),
        }
    }

    fn check_elements(
        &mut self,
        segments: wasmparser::ElementSectionReader,
    ) -> Result<(), InvalidModule> {
        let mut total = 0;
        for segment in segments {
            let segment = segment?;
            let ElementKind::Active { offset_expr, .. } = segment.kind else { continue };
            let count = match segment.items {
                ElementItems::Functions(functions) => functions.count(),
                ElementItems::Expressions(_, expressions) => expressions.count(),
            } as usize;
            let end = constant(&offset_expr)? as usize + count;
            forbid(end > self.table_elements, "a segment outside its table")?;
            total += count.max(1);
            self.is_slow_to_compile |= total > TABLE_ELEMENTS_MAX;
        }
        Ok(())
    }

    fn visit_data(&mut self, segment: wasmparser::Data<'a>) -> Result<(), InvalidModule> {
        let DataKind::Active { offset_expr, .. } = segment.kind else {
            self.passive_data.push(segment.data);
            return Ok(());
        };
        self.passive_data.push(&[]);
        let address = constant(&offset_expr)? as usize;
        self.data.push((address, segment.data));
        let is_outside = address + segment.data.len() > self.pages as usize * PAGE_BYTES;
        forbid(is_outside, "a segment outside its memory")
    }
}

pub(crate) fn forbid(is_found: bool, what: &'static str) -> Result<(), InvalidModule> {
    if is_found { Err(InvalidModule::Forbidden(what)) } else { Ok(()) }
}

fn constant(expression: &ConstExpr) -> Result<u64, InvalidModule> {
    use Operator::*;
    let mut stack = Vec::new();
    for operator in expression.get_operators_reader() {
        let operator = operator?;
        let mut apply = |operation: fn(u64, u64) -> u64| {
            let operands = stack.split_off(stack.len() - 2);
            let is_narrow = matches!(operator, I32Add | I32Sub | I32Mul);
            operation(operands[0], operands[1]) & if is_narrow { u32::MAX.into() } else { u64::MAX }
        };
        let bits = match operator {
            I32Const { value } => value.cast_unsigned().into(),
            I64Const { value } => value.cast_unsigned(),
            F32Const { value } => value.bits().into(),
            F64Const { value } => value.bits(),
            I32Add | I64Add => apply(u64::wrapping_add),
            I32Sub | I64Sub => apply(u64::wrapping_sub),
            I32Mul | I64Mul => apply(u64::wrapping_mul),
            End => break,
            _ => return Err(InvalidModule::Forbidden("a constant that is not a number")),
        };
        stack.push(bits);
    }
    Ok(stack[0])
}
