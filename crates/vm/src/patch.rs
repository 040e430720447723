//! How a program's memory differs from the module's initial image.
//!
//! For each 64-byte block that differs: a varint counting the unchanged blocks before it, a
//! 64-bit mask of the bytes that differ, and those bytes. A heap is mostly zeros (padding, the
//! high halves of small numbers and of UTF-16), and the mask leaves them all out.

const BLOCK: usize = 64;
/// Most of a page is untouched, and is passed over in strides of this size.
const STRIDE: usize = 2048;
static ZEROS: [u8; STRIDE] = [0; STRIDE];

/// A module's initial memory. Most of it is zeros, which are not kept: every hop restores it and
/// compares with it, and would pull them all through the processor's cache.
pub(crate) struct Image {
    /// Up to the last stride that is not all zeros.
    strides: Vec<[u8; STRIDE]>,
    bytes: usize,
}

impl Image {
    pub fn of(memory: &[u8]) -> Self {
        let strides = memory.as_chunks().0;
        let kept = strides.iter().rposition(|stride| *stride != ZEROS).map_or(0, |last| last + 1);
        Self { strides: strides[..kept].to_vec(), bytes: memory.len() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn restore(&self, memory: &mut [u8]) {
        let kept = self.strides.as_flattened();
        memory[..kept.len()].copy_from_slice(kept);
        memory[kept.len()..self.bytes].fill(0);
    }
}

/// `memory` may have grown past `image`, in which case the image is taken to go on in zeros.
pub(crate) fn between(image: &Image, memory: &[u8]) -> Vec<u8> {
    let mut patch = Vec::with_capacity(1024);
    let mut skipped = 0;
    let images = image.strides.iter().chain(std::iter::repeat(&ZEROS));
    for (old, new) in images.zip(memory.as_chunks::<STRIDE>().0) {
        if old == new {
            skipped += STRIDE / BLOCK;
            continue;
        }
        for (old, new) in old.as_chunks::<BLOCK>().0.iter().zip(new.as_chunks().0) {
            if old == new {
                skipped += 1;
            } else {
                write_block(std::mem::take(&mut skipped), old, new, &mut patch);
            }
        }
    }
    patch
}

fn write_block(mut skipped: usize, old: &[u8; BLOCK], new: &[u8; BLOCK], patch: &mut Vec<u8>) {
    while skipped >= 0x80 {
        patch.push(skipped as u8 | 0x80);
        skipped >>= 7;
    }
    patch.push(skipped as u8);
    let mask = differing_bytes(old, new);
    let (mut left, mut changed, mut count) = (mask, [0; BLOCK], 0);
    while left != 0 {
        changed[count % BLOCK] = new[left.trailing_zeros() as usize];
        count += 1;
        left &= left - 1;
    }
    patch.extend_from_slice(&mask.to_le_bytes());
    patch.extend_from_slice(&changed[..count]);
}

/// One bit for each byte, found eight bytes at a time.
fn differing_bytes(old: &[u8; BLOCK], new: &[u8; BLOCK]) -> u64 {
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

/// `None` if the patch is malformed, or reaches past the end of `memory`.
pub(crate) fn apply(mut patch: &[u8], memory: &mut [u8]) -> Option<()> {
    let mut blocks = memory.as_chunks_mut::<BLOCK>().0.iter_mut();
    while !patch.is_empty() {
        let block = blocks.nth(read_varint(&mut patch)?)?;
        let mut mask = u64::from_le_bytes(*patch.split_off(..8)?.first_chunk()?);
        for byte in patch.split_off(..mask.count_ones() as usize)? {
            block[mask.trailing_zeros() as usize] = *byte;
            mask &= mask - 1;
        }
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::limits::PAGE_BYTES;

    proptest! {
        #[test]
        fn a_patch_turns_the_image_into_the_memory_even_if_it_grew(
            data_bytes in 0..=PAGE_BYTES,
            runs in prop::collection::vec((0..2 * PAGE_BYTES - 200, 0..200_usize, any::<u8>()), 0..9),
        ) {
            let mut memory = vec![0; 2 * PAGE_BYTES];
            (0..data_bytes).for_each(|index| memory[index] = (index % 3) as u8);
            let image = Image::of(&memory[..PAGE_BYTES]);
            let mut restored = [vec![0xff; PAGE_BYTES], vec![0; PAGE_BYTES]].concat();
            image.restore(&mut restored);
            for (start, length, byte) in runs {
                memory[start..start + length].fill(byte);
            }
            prop_assert_eq!(apply(&between(&image, &memory), &mut restored), Some(()));
            prop_assert!(restored == memory);
        }
    }
}
