//! Where in its source a program went wrong.

pub(crate) const GLOBAL: &str = "__place";
pub(crate) const FILES_SECTION: &str = "hopwire.files";

const LINE_BITS: u32 = 20;
const NAME_BYTES_MAX: usize = 256;

/// The names of a module's source files, one on each line.
#[derive(Clone, Default)]
pub(crate) struct Files(Box<str>);

impl Files {
    pub fn new(section: &[u8]) -> Self {
        Self(str::from_utf8(section).unwrap_or_default().into())
    }

    /// `FILE:LINE`, or `None` if the global names no place.
    pub fn spell(&self, place: u32) -> Option<String> {
        let (file, line) = (place >> LINE_BITS, place % (1 << LINE_BITS));
        let name = self.0.lines().nth(file as usize)?;
        (line > 0 && name.len() <= NAME_BYTES_MAX).then(|| format!("{name}:{line}"))
    }
}
