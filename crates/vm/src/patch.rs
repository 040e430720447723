//! How a program's memory differs from the module's initial image.
//!
//! For each 64-byte block that differs: a varint counting the unchanged blocks before it, a
//! 64-bit mask of the bytes that differ, and those bytes. A heap is mostly zeros (padding, the
//! high halves of small numbers and of UTF-16), and the mask leaves them all out.

const BLOCK: usize = 64;
/// Most of a page is untouched, and is passed over in strides of this size.
const STRIDE: usize = 2048;

/// `memory` may have grown past `image`, in which case the image is taken to go on in zeros.
pub(crate) fn between(image: &[u8], memory: &[u8]) -> Vec<u8> {
    let mut patch = Vec::with_capacity(1024);
    let mut skipped = 0;
    let images = image.as_chunks::<STRIDE>().0.iter().chain(std::iter::repeat(&[0; STRIDE]));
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
    // Without branches: which bytes differ is as good as random.
    let (mut mask, mut changed, mut count) = (0_u64, [0; BLOCK], 0);
    for (index, (old, new)) in old.iter().zip(new).enumerate() {
        changed[count % BLOCK] = *new;
        count += usize::from(old != new);
        mask |= u64::from(old != new) << index;
    }
    patch.extend_from_slice(&mask.to_le_bytes());
    patch.extend_from_slice(&changed[..count]);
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
            runs in prop::collection::vec((0..2 * PAGE_BYTES - 200, 0..200_usize, any::<u8>()), 0..9),
        ) {
            let image: Vec<u8> = (0..PAGE_BYTES).map(|index| (index % 3) as u8).collect();
            let mut restored = [image.clone(), vec![0; PAGE_BYTES]].concat();
            let mut memory = restored.clone();
            for (start, length, byte) in runs {
                memory[start..start + length].fill(byte);
            }
            prop_assert_eq!(apply(&between(&image, &memory), &mut restored), Some(()));
            prop_assert!(restored == memory);
        }
    }
}
