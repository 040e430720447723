//! What one transaction could use.

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

pub const MODULE_BYTES_MAX: usize = MIB;
pub const FUEL_MAX: u64 = 50_000_000;
pub const MEMORY_BYTES_MAX: usize = 8 * MIB;
pub const CALL_DEPTH_MAX: usize = 256;
pub const STACK_BYTES_MAX: usize = 56 * KIB;
pub const OBJECTS_MAX: usize = 10_240;
pub const OBJECT_BYTES_MAX: usize = 256 * KIB;
pub const FOOTPRINT_BYTES_MAX: usize = 4 * MIB;
pub const ARGUMENT_BYTES_MAX: usize = 512 * 1024;
pub const RESULT_BYTES_MAX: usize = 256 * KIB;
pub const TABLE_ELEMENTS_MAX: usize = 10_000;
pub const LOCALS_MAX: u64 = 512;
