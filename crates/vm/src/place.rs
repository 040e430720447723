//! Where in its source a program went wrong.
//!
//! Engines differ in what they can say of a trap, so a module that wants to be told keeps its file
//! and line in a global. Like any other, that travels with a hop and is the same for an auditor.

use crate::memory::{Cell, Memory};
use crate::module::Module;

const GLOBAL: &str = "__place";
const FILES_SECTION: &str = "hopwire.files";

const LINE_BITS: u32 = 20;
const NAME_BYTES_MAX: usize = 256;

pub(crate) struct Places {
    global: Cell,
    /// The names of the source files, one on each line.
    files: Box<str>,
}

impl Places {
    pub fn of(module: &Module) -> Option<Self> {
        let files = str::from_utf8(module.custom_sections(FILES_SECTION).last()?).ok()?;
        Some(Self { global: module.variable(GLOBAL)?, files: files.into() })
    }

    /// `FILE:LINE`, or `None` if the global names no place.
    pub fn spell(&self, memory: &Memory) -> Option<String> {
        let place = memory.get(self.global).cast_unsigned();
        let (file, line) = (place >> LINE_BITS, place % (1 << LINE_BITS));
        let name = self.files.lines().nth(file as usize)?;
        (line > 0 && name.len() <= NAME_BYTES_MAX).then(|| format!("{name}:{line}"))
    }
}
