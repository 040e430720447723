//! What one transaction may use. These decide verdicts, so every node and every auditor must
//! agree on them: they are constants and not settings.

pub use hopwire_model::schema::ARGUMENT_BYTES_MAX;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The version of all the rules that decide a verdict: these limits, the meter's prices and the
/// texts of refusals. A module names the version that it runs under, so its digest, which is in
/// every record, tells an auditor which rules to apply. Changing a rule makes a new version.
pub const ABI_VERSION: u32 = 1;

/// The same for a module that holds a script. It has the rules of version 1, but for some of the
/// meter's prices and the two limits below.
pub const SCRIPT_ABI_VERSION: u32 = 2;
/// The rules of version 1, and conserved tallies. A script has those if it names any engine but the first.
pub const CONSERVING_ABI_VERSION: u32 = 3;
pub const SCRIPT_FUEL_MAX: u64 = 500_000_000;
pub const SCRIPT_MEMORY_BYTES_MAX: usize = 16 * MIB;

pub const MODULE_BYTES_MAX: usize = MIB;

/// About one for each instruction, and for each byte that passes to or from the host.
pub const FUEL_MAX: u64 = 50_000_000;
pub const MEMORY_BYTES_MAX: usize = 8 * MIB;
/// The frames of all the calls in progress. They are unwound into the program's memory, so one that
/// starts with less memory than this has only that much stack.
pub const STACK_BYTES_MAX: usize = 256 * KIB;

/// Ten thousand, and room for those that a program needs to find them. Each pinned read counts as
/// an object of its own.
pub const OBJECTS_MAX: usize = 10_240;
/// The plain fields of one object.
pub const OBJECT_BYTES_MAX: usize = 256 * KIB;
/// The plain fields of everything read and written, together.
pub const FOOTPRINT_BYTES_MAX: usize = 4 * MIB;
pub const RESULT_BYTES_MAX: usize = 256 * KIB;
pub const TALLIES_MAX: usize = 32;

/// A consequence of the limits above, never a reason to refuse: a run without hops has no
/// continuation, and must reach the same verdict.
pub const CONTINUATION_BYTES_MAX: usize = 32 * MIB;

pub(crate) const PAGE_BYTES: usize = 64 * KIB;
pub(crate) const GLOBALS_MAX: usize = 1024;
pub(crate) const TABLE_ELEMENTS_MAX: usize = 10_000;
pub(crate) const LOCALS_MAX: u32 = 1024;
/// More than the interpreter can translate. It bounds the validator's memory.
pub(crate) const OPERANDS_MAX: u32 = 1 << 20;

// The rest bound the time and memory that compiling takes. A module beyond them is interpreted, so
// they decide no verdict.
pub(crate) const IMPORTS_MAX: usize = 64;
pub(crate) const TYPES_MAX: usize = 512;
pub(crate) const PARAMETERS_MAX: usize = 32;
/// The time grows with the cube of this.
pub(crate) const LOOP_DEPTH_MAX: usize = 32;
/// See [`crate::function::Function::complexity`]. The first bounds memory, and the second time.
pub(crate) const FUNCTION_COMPLEXITY_MAX: u64 = 2_000_000;
pub(crate) const COMPLEXITY_MAX: u64 = 12_000_000;
