//! How an instance's memory differs from its program's image.
//!
//! For each 64-byte block that differs: a varint counting the unchanged blocks before it, a
//! 64-bit mask of the bytes that differ, and those bytes. A heap is mostly zeros (padding, the
//! high halves of small numbers and of UTF-16), and the mask leaves them all out.

#[cfg(target_arch = "x86_64")]
mod wide;

pub(crate) const BLOCK: usize = 64;

type Block = [u8; BLOCK];

pub(crate) struct Writer<'a> {
    patch: &'a mut Vec<u8>,
    /// The number of the block after the last that was written.
    next: usize,
}

impl<'a> Writer<'a> {
    pub fn new(patch: &'a mut Vec<u8>) -> Self {
        Self { patch, next: 0 }
    }

    /// Adds the blocks from number `first` on, which come after all that were added before. If
    /// `old` is the shorter, it is taken to go on in zeros.
    pub fn compare(&mut self, first: usize, old: &[u8], new: &[u8]) {
        #[cfg(target_arch = "x86_64")]
        if let Some(wide) = wide::Wide::detect() {
            return self.compare_by(first, old, new, |old, new, to| wide.changes(old, new, to));
        }
        self.compare_by(first, old, new, changes);
    }

    fn compare_by(
        &mut self,
        first: usize,
        old: &[u8],
        new: &[u8],
        changes: impl Fn(&Block, &Block, &mut Block) -> u64,
    ) {
        let old = old.as_chunks().0.iter().chain(std::iter::repeat(&[0; BLOCK]));
        let mut changed = [0; BLOCK];
        for (number, (old, new)) in (first..).zip(old.zip(new.as_chunks().0)) {
            if let mask @ 1.. = changes(old, new, &mut changed) {
                self.write_block(number, mask, &changed);
            }
        }
    }

    fn write_block(&mut self, number: usize, mask: u64, changed: &Block) {
        let mut skipped = number - std::mem::replace(&mut self.next, number + 1);
        while skipped >= 0x80 {
            self.patch.push(skipped as u8 | 0x80);
            skipped >>= 7;
        }
        self.patch.push(skipped as u8);
        // A copy of a fixed length needs no call, and no guess at the length.
        self.patch.extend(mask.to_le_bytes());
        self.patch.extend(*changed);
        self.patch.truncate(self.patch.len() - mask.count_zeros() as usize);
    }
}

/// Returns one bit for each byte that differs, and puts those of `new` at the start of `changed`.
fn changes(old: &Block, new: &Block, changed: &mut Block) -> u64 {
    let mask = if old == new { 0 } else { differing_bytes(old, new) };
    let (mut left, mut count) = (mask, 0);
    while left != 0 {
        changed[count % BLOCK] = new[left.trailing_zeros() as usize];
        count += 1;
        left &= left - 1;
    }
    mask
}

/// Puts the first bytes of `changed` in the places that `mask` has.
fn overwrite(block: &mut Block, mut mask: u64, changed: &Block) {
    for byte in &changed[..mask.count_ones() as usize] {
        block[mask.trailing_zeros() as usize] = *byte;
        mask &= mask - 1;
    }
}

/// One bit for each byte, found eight bytes at a time.
fn differing_bytes(old: &Block, new: &Block) -> u64 {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    /// Multiplying by this gathers the top bit of each byte in the top byte.
    const GATHER: u64 = 0x0002_0408_1020_4081;
    let words = old.as_chunks().0.iter().zip(new.as_chunks().0).enumerate();
    words.fold(0, |mask, (index, (old, new))| {
        let difference = u64::from_le_bytes(*old) ^ u64::from_le_bytes(*new);
        let top_bits = (((difference & LOW_BITS) + LOW_BITS) | difference) & !LOW_BITS;
        mask | (top_bits.wrapping_mul(GATHER) >> 56) << (8 * index)
    })
}

/// Tells `mark` the number of each block before it changes it. `None` if the patch is malformed, or
/// reaches past the end of `memory`.
pub(crate) fn apply(patch: &[u8], memory: &mut [u8], mark: impl FnMut(usize)) -> Option<()> {
    #[cfg(target_arch = "x86_64")]
    if let Some(wide) = wide::Wide::detect() {
        return apply_by(patch, memory, mark, |block, mask, from| {
            wide.overwrite(block, mask, from)
        });
    }
    apply_by(patch, memory, mark, overwrite)
}

fn apply_by(
    mut patch: &[u8],
    memory: &mut [u8],
    mut mark: impl FnMut(usize),
    overwrite: impl Fn(&mut Block, u64, &Block),
) -> Option<()> {
    let mut blocks = memory.as_chunks_mut::<BLOCK>().0.iter_mut().enumerate();
    let mut last = [0; BLOCK];
    while !patch.is_empty() {
        let (number, block) = blocks.nth(read_varint(&mut patch)?)?;
        mark(number);
        let mask = u64::from_le_bytes(*patch.split_off(..8)?.first_chunk()?);
        let changed = patch.first_chunk().unwrap_or_else(|| {
            last[..patch.len()].copy_from_slice(patch);
            &last
        });
        patch.split_off(..mask.count_ones() as usize)?;
        overwrite(block, mask, changed);
    }
    Some(())
}

fn read_varint(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *bytes.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
