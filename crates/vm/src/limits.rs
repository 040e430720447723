//! What one transaction may use. These decide verdicts, so every node and every auditor must
//! agree on them: they are constants and not settings.

pub use hopwire_model::schema::ARGUMENT_BYTES_MAX;

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

pub const MODULE_BYTES_MAX: usize = MIB;

/// About one for each instruction, and for each byte that passes to or from the host.
pub const FUEL_MAX: u64 = 50_000_000;
pub const MEMORY_BYTES_MAX: usize = 8 * MIB;
pub const CALL_DEPTH_MAX: usize = 256;
/// The locals and operands of all the calls in progress.
pub const STACK_BYTES_MAX: usize = 56 * KIB;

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
pub(crate) const TABLE_ELEMENTS_MAX: usize = 10_000;
pub(crate) const GLOBALS_MAX: usize = 1000;
/// In one function. Each call clears them all, and no fuel is charged for that.
pub(crate) const LOCALS_MAX: u64 = 512;

// An unwound frame is its locals and a four-byte call index, so the deepest stack fits in the one
// page that every program has. Suspending cannot fail for want of room.
const _: () = assert!(STACK_BYTES_MAX + CALL_DEPTH_MAX * 4 + 8 <= PAGE_BYTES);
