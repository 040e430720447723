//! The one array of bytes that holds all of an instance's state.
//!
//! The [meter](crate::meter) moves a program's addresses up by two pages, which it then cannot reach,
//! and keeps there what an engine would keep for itself:
//!
//! ```text
//! | counters | marks, a byte for each card | ... | globals | the program's own memory ...
//! 0          MARKS                               GLOBALS   BASE
//! ```
//!
//! So resetting an instance, or moving one, asks nothing of the engine but its memory.

use std::ops::Range;

use crate::limits::{GLOBALS_MAX, PAGE_BYTES, SCRIPT_MEMORY_BYTES_MAX};
use crate::patch::{self, BLOCK};

/// One mark stands for this many bytes.
pub(crate) const CARD: usize = 256;
pub(crate) const MARKS: usize = 64;
const GLOBALS: usize = BASE - GLOBALS_MAX * size_of::<u64>();
pub(crate) const BASE: usize = 2 * PAGE_BYTES;

const _: () =
    assert!(MARKS + SCRIPT_MEMORY_BYTES_MAX / CARD <= GLOBALS && GLOBALS.is_multiple_of(BLOCK));

/// The address of a 32-bit number.
#[derive(Clone, Copy)]
pub(crate) struct Cell(pub usize);

impl Cell {
    pub const FUEL: Self = Self(0);
    /// How many bytes of the stack are left.
    pub const STACK: Self = Self(4);
    /// A [`Fault`](crate::meter::Fault), if the meter has stopped the program.
    pub const FAULT: Self = Self(8);

    /// Each has room for 64 bits.
    pub fn global(index: u32) -> Self {
        Self(GLOBALS + index as usize * size_of::<u64>())
    }
}

/// The globals and memory with which each transaction of a program begins.
pub(crate) struct Image {
    /// From [`GLOBALS`], in whole blocks. Only zeros follow, which are not worth room in a cache.
    bytes: Box<[u8]>,
    /// The whole blocks that hold the globals.
    globals: Range<usize>,
    pub pages: u32,
}

impl Image {
    /// Each segment is an address and its bytes, and lies within `pages`.
    pub fn new(globals: &[u64], pages: u32, segments: &[(usize, &[u8])]) -> Self {
        let end = segments.iter().map(|(address, data)| address + data.len()).max().unwrap_or(0);
        let mut bytes = vec![0; BASE - GLOBALS + end.next_multiple_of(BLOCK)];
        for (cell, bits) in bytes.as_chunks_mut().0.iter_mut().zip(globals) {
            *cell = bits.to_le_bytes();
        }
        for (address, data) in segments {
            bytes[BASE - GLOBALS + address..][..data.len()].copy_from_slice(data);
        }
        let globals = GLOBALS..GLOBALS + size_of_val(globals).next_multiple_of(BLOCK);
        Self { bytes: bytes.into(), globals, pages }
    }

    /// What `memory`, which began as this image, has become.
    pub fn after(&self, memory: &Memory) -> Self {
        let blocks = memory.0[GLOBALS..].as_chunks::<BLOCK>().0;
        let zeros = blocks.iter().rev().take_while(|block| **block == [0; BLOCK]).count();
        let bytes = blocks[..blocks.len() - zeros].as_flattened().into();
        Self { bytes, globals: self.globals.clone(), pages: memory.pages() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The start of `span`, as far as it is not all zeros.
    fn get(&self, span: &Range<usize>) -> &[u8] {
        let within = |address: usize| (address - GLOBALS).min(self.bytes.len());
        &self.bytes[within(span.start)..within(span.end)]
    }
}

pub(crate) struct Memory<'a>(pub &'a mut [u8]);

impl Memory<'_> {
    pub fn get(&self, Cell(address): Cell) -> i32 {
        i32::from_le_bytes(*self.0[address..].first_chunk().expect("a cell is in the first page"))
    }

    pub fn set(&mut self, Cell(address): Cell, value: i32) {
        self.0[address..][..4].copy_from_slice(&value.to_le_bytes());
    }

    /// Memory as the program sees it.
    pub fn program(&self) -> &[u8] {
        &self.0[BASE..]
    }

    pub fn pages(&self) -> u32 {
        (self.program().len() / PAGE_BYTES) as u32
    }

    /// Writes within [`Self::program`], and marks it as the program's own stores do.
    pub fn write(&mut self, address: usize, bytes: &[u8]) {
        self.0[BASE + address..][..bytes.len()].copy_from_slice(bytes);
        self.0[MARKS..][address / CARD..(address + bytes.len()).div_ceil(CARD)].fill(1);
    }

    pub fn globals(&self, image: &Image) -> &[u8] {
        &self.0[image.globals.clone()]
    }

    /// Takes the globals from the start of `saved`, and returns the rest.
    pub fn restore_globals<'s>(&mut self, image: &Image, saved: &'s [u8]) -> &'s [u8] {
        let (globals, rest) = saved.split_at(image.globals.len());
        self.0[image.globals.clone()].copy_from_slice(globals);
        rest
    }

    /// For a new instance, which is all zeros. Pages that stay so are not touched, and take no memory.
    pub fn load(&mut self, image: &Image) {
        const ZEROS: [u8; 4096] = [0; _];
        let pages = self.0[GLOBALS..][..image.bytes.len()].chunks_mut(ZEROS.len());
        for (page, initial) in pages.zip(image.bytes.chunks(ZEROS.len())) {
            if initial != ZEROS {
                page.copy_from_slice(initial);
            }
        }
    }

    /// Makes it equal to the image again, and answers how many bytes that took.
    pub fn reset(&mut self, image: &Image) -> usize {
        let cards = self.program().len() / CARD;
        let (first, state) = self.0.split_at_mut(GLOBALS);
        let marks = &mut first[MARKS..][..cards];
        let mut bytes = 0;
        for span in written(marks, image) {
            bytes += span.len();
            let initial = image.get(&span);
            let span = &mut state[span.start - GLOBALS..span.end - GLOBALS];
            let (data, zeros) = span.split_at_mut(initial.len());
            data.copy_from_slice(initial);
            zeros.fill(0);
        }
        marks.fill(0);
        bytes
    }

    /// How it differs from the image.
    pub fn write_patch(&self, image: &Image, patch: &mut Vec<u8>) {
        let mut writer = patch::Writer::new(patch);
        for span in written(self.marks(), image) {
            writer.compare((span.start - GLOBALS) / BLOCK, image.get(&span), &self.0[span]);
        }
    }

    /// `None` if the patch is malformed, or reaches past the end of memory.
    pub fn apply_patch(&mut self, patch: &[u8]) -> Option<()> {
        let (first, state) = self.0.split_at_mut(GLOBALS);
        patch::apply(patch, state, |block| {
            if let Some(address) = (GLOBALS + block * BLOCK).checked_sub(BASE) {
                first[MARKS + address / CARD] = 1;
            }
        })
    }

    /// A store that straddles the end of memory traps before it is marked, and some processors
    /// write the part that fits.
    pub fn mark_the_end(&mut self) {
        self.0[MARKS + self.program().len() / CARD - 1] = 1;
    }

    fn marks(&self) -> &[u8] {
        &self.0[MARKS..][..self.program().len() / CARD]
    }
}

/// The spans of whole blocks that may differ from the image, in order.
fn written(marks: &[u8], image: &Image) -> impl Iterator<Item = Range<usize>> {
    let mut next = 0;
    let marked = std::iter::from_fn(move || {
        let start = next + first_mark(&marks[next..])?;
        next = start + marks[start..].iter().take_while(|&&mark| mark != 0).count();
        // A store marks only the card where it starts, and may run into the next.
        let end = (next * CARD + BLOCK).min(marks.len() * CARD);
        Some(BASE + start * CARD..BASE + end)
    });
    std::iter::once(image.globals.clone()).chain(marked)
}

fn first_mark(marks: &[u8]) -> Option<usize> {
    const STRIDE: usize = 16;
    let strides = marks.as_chunks::<STRIDE>().0;
    let clear = STRIDE * strides.iter().take_while(|stride| **stride == [0; STRIDE]).count();
    marks[clear..].iter().position(|&mark| mark != 0).map(|place| clear + place)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_patch_carries_all_that_was_written_and_a_reset_takes_it_back(
            data_bytes in 0..=PAGE_BYTES,
            runs in prop::collection::vec((0..2 * PAGE_BYTES - 900, 0..900_usize, any::<u8>()), 0..9),
        ) {
            let data = Vec::from_iter((0..data_bytes).map(|index| (index % 3) as u8));
            let image = Image::new(&[7, u64::MAX], 1, &[(0, &data)]);
            let mut fresh = vec![0; BASE + 2 * PAGE_BYTES];
            Memory(&mut fresh).load(&image);
            let (mut here, mut there, mut patch) = (fresh.clone(), fresh.clone(), Vec::new());
            for (address, length, byte) in runs {
                Memory(&mut here).write(address, &vec![byte; length]);
                Memory(&mut here).set(Cell::global(1), byte.into());
            }
            Memory(&mut here).write_patch(&image, &mut patch);
            prop_assert_eq!(Memory(&mut there).apply_patch(&patch), Some(()));
            prop_assert!(here[GLOBALS..] == there[GLOBALS..]);
            for mut bytes in [here, there] {
                Memory(&mut bytes).reset(&image);
                prop_assert!(bytes == fresh);
            }
        }
    }
}
