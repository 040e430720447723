//! What the meter counts differently in each version of the rules.

pub(crate) struct Prices {
    pub fuel_per_copy: i32,
    /// A copy or a fill costs one more for each so many bytes. It is a power of two.
    pub bytes_per_fuel: u32,
    pub fuel_per_grow: i32,
    /// Whether growing past 4 GiB answers -1, where it would otherwise be `out_of_memory`.
    pub grow_may_fail: bool,
    /// What a frame takes of the stack, besides its values.
    pub frame_bytes: u32,
    /// Operands are never unwound. They count only so that the interpreter's stack has a bound.
    pub free_operands: u32,
}

impl Prices {
    /// Version 1. Modules that were deployed before there was a meter run under these, so none may be
    /// dearer than in `hopwire_rules12`. Its 256 calls, with 56 KiB of locals, just fit in one page.
    pub const MODULE: Self = Self {
        fuel_per_copy: 1,
        bytes_per_fuel: 64,
        fuel_per_grow: 1,
        grow_may_fail: true,
        frame_bytes: 32,
        free_operands: 128,
    };

    /// Version 2. A script has ten times the fuel, which at those prices would copy 32 GB.
    pub const SCRIPT: Self = Self {
        fuel_per_copy: 10,
        bytes_per_fuel: 8,
        fuel_per_grow: 50,
        grow_may_fail: false,
        frame_bytes: 64,
        free_operands: 0,
    };
}
