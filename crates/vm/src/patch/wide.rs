//! Comparing and patching a block in a few instructions, where the processor has AVX-512 VBMI2.
//!
//! The patches are the same as those that are made a byte at a time, so nodes need not be alike.

#![expect(unsafe_code, reason = "instructions that not every processor has")]

use std::arch::x86_64::{
    __m512i, _mm512_cmpneq_epi8_mask, _mm512_mask_expand_epi8, _mm512_maskz_compress_epi8,
};

use super::Block;

/// Whoever has one may use the instructions.
#[derive(Clone, Copy)]
pub(super) struct Wide(());

impl Wide {
    pub fn detect() -> Option<Self> {
        let has_all = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi2");
        has_all.then_some(Self(()))
    }

    /// As [`super::changes`].
    pub fn changes(self, old: &Block, new: &Block, changed: &mut Block) -> u64 {
        // SAFETY: `detect` has found all the features that it needs.
        unsafe { changes(old, new, changed) }
    }

    /// As [`super::overwrite`].
    pub fn overwrite(self, block: &mut Block, mask: u64, changed: &Block) {
        // SAFETY: `detect` has found all the features that it needs.
        unsafe { overwrite(block, mask, changed) }
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2")]
fn changes(old: &Block, new: &Block, changed: &mut Block) -> u64 {
    let mask = _mm512_cmpneq_epi8_mask(vector(old), vector(new));
    *changed = bytes(_mm512_maskz_compress_epi8(mask, vector(new)));
    mask
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2")]
fn overwrite(block: &mut Block, mask: u64, changed: &Block) {
    *block = bytes(_mm512_mask_expand_epi8(vector(block), mask, vector(changed)));
}

#[inline(always)]
fn vector(block: &Block) -> __m512i {
    // SAFETY: both are 64 bytes, of which any value is valid.
    unsafe { std::mem::transmute(*block) }
}

#[inline(always)]
fn bytes(vector: __m512i) -> Block {
    // SAFETY: both are 64 bytes, of which any value is valid.
    unsafe { std::mem::transmute(vector) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::patch;

    proptest! {
        #[test]
        fn blocks_are_compared_and_patched_just_as_they_are_a_byte_at_a_time(
            old: Block, other: Block, mask in prop_oneof![Just(0), Just(u64::MAX), any::<u64>()],
        ) {
            let mut new = old;
            patch::overwrite(&mut new, mask, &other);
            let (mut changed, mut restored) = ([0; _], old);
            let differing = patch::changes(&old, &new, &mut changed);
            patch::overwrite(&mut restored, differing, &changed);
            prop_assert_eq!(restored, new);
            if let Some(wide) = Wide::detect() {
                let (mut changed_at_once, mut new_at_once) = ([0; _], old);
                prop_assert_eq!(wide.changes(&old, &new, &mut changed_at_once), differing);
                wide.overwrite(&mut new_at_once, mask, &other);
                prop_assert_eq!((changed_at_once, new_at_once), (changed, new));
            }
        }
    }
}
