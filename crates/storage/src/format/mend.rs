//! Makes one sound piece out of several copies of it, all of which may be damaged.

use std::cmp::Reverse;
use std::mem::replace;

use hopwire_model::Extent;

use super::contents::fills;
use crate::corrected_frame::flipped_bit;
use crate::fs::SECTOR_BYTES;

const SPLICES_MAX: usize = 16;

/// What was written at `extent`. So many guesses are tried that one may pass the CRC by chance, so
/// `is_right` must confirm it by an independent hash.
pub fn mend(extent: Extent, copies: &[&[u8]], is_right: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    let mut copies = copies.to_vec();
    copies.retain(|copy| copy.len() == extent.length as usize);
    // The search for a flipped bit takes seconds in a large table of contents.
    copies.sort_by_cached_key(|copy| !fills(extent, copy));
    let whole = copies.iter().map(|copy| copy.to_vec()).chain(majority(&copies));
    let corrected = whole.filter_map(|bytes| without_a_flipped_bit(bytes, extent.crc));
    corrected
        .chain(splices(&copies, extent.offset))
        .find(|bytes| fills(extent, bytes) && is_right(bytes))
}

fn without_a_flipped_bit(mut bytes: Vec<u8>, crc: u32) -> Option<Vec<u8>> {
    let difference = crc ^ crc32fast::hash(&bytes);
    if difference != 0 {
        let bit = flipped_bit(difference, bytes.len())?;
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    Some(bytes)
}

/// Right wherever two of three are.
fn majority(copies: &[&[u8]]) -> Option<Vec<u8>> {
    let [a, b, c] = copies.first_chunk()?;
    Some(a.iter().zip(*b).zip(*c).map(|((a, b), c)| (a & b) | (a & c) | (b & c)).collect())
}

/// The beginning of one copy with the end of another, for when there is no third. They lie at `offset`
/// in their files.
pub fn splices<'a>(copies: &'a [&'a [u8]], offset: u64) -> impl Iterator<Item = Vec<u8>> {
    let pairs = copies.iter().flat_map(|head| copies.iter().map(move |tail| (*head, *tail)));
    pairs.flat_map(move |(head, tail)| {
        // The joint is where the second damaged place begins. That is most likely after much that agrees.
        // Where two places touch, it is where a sector begins.
        let differences = (0..head.len().min(tail.len())).filter(|&at| head[at] != tail[at]);
        let mut after_gaps: Vec<_> = differences
            .clone()
            .scan(0, |last, at| Some((Reverse(at - replace(last, at)), at)))
            .collect();
        after_gaps.sort_unstable();
        let mut in_new_sectors = Vec::from_iter(differences);
        in_new_sectors.dedup_by_key(|at| (offset + *at as u64) / SECTOR_BYTES);
        let likely = after_gaps.into_iter().take(SPLICES_MAX).map(|(_, at)| at);
        likely.chain(in_new_sectors).map(move |at| [&head[..at], &tail[at..]].concat())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::contents::extent_of;

    #[test]
    fn a_piece_comes_back_from_copies_that_are_each_damaged_in_another_place() {
        let sound = b"a payment of 100".to_vec();
        let mend = |copies: &[&[u8]]| mend(extent_of(&sound, 9), copies, |it| it == sound);
        let spoiled = |at: usize, bits: u8| {
            let mut bytes = sound.clone();
            bytes[at % sound.len()] ^= bits;
            bytes
        };
        for at in 0..sound.len() {
            let own = spoiled(at, 0b11);
            assert_eq!(mend(&[&spoiled(at, 1 << (at % 8))]).as_ref(), Some(&sound));
            assert_eq!(mend(&[&own, &own]), None);
            assert_eq!(mend(&[&own, &spoiled(at + 1, 0b11)]).as_ref(), Some(&sound));
            let [second, third] = [0b1100, 0b11_0000].map(|bits| spoiled(at, bits));
            assert_eq!(mend(&[&own, &second, &third]).as_ref(), Some(&sound));
        }
    }

    #[test]
    fn two_copies_with_neighbouring_sectors_zeroed_make_a_sound_history() {
        // Its own zeros make many places where the copies agree for a while.
        let sound =
            Vec::from_iter((0..9000_u32).map(|at| (at % 16 < 9) as u8 * (at % 251 + 1) as u8));
        for offset in [0, 100, 4095] {
            let edge = 4096 - offset as usize % 512;
            let [own, peers] = [edge - 512, edge].map(|start| {
                let mut bytes = sound.clone();
                bytes[start..][..512].fill(0);
                bytes
            });
            let mended = mend(extent_of(&sound, offset), &[&own, &peers], |it| it == sound);
            assert!(mended.as_ref() == Some(&sound), "at offset {offset}");
        }
    }

    #[test]
    fn a_blend_that_passes_the_checksum_is_not_taken_for_an_entry_whose_hash_it_fails() {
        let sound = b"a payment of 100".to_vec();
        let [own, peers] = [b"A pAyment of 900", b"a payment of 9__"];
        let forged = extent_of(b"a payment of 900", 0);
        assert!(mend(forged, &[own, peers], |_| true).is_some());
        assert_eq!(mend(forged, &[own, peers], |it| it == sound), None);
    }

    #[test]
    fn two_copies_do_even_if_each_has_lost_a_whole_page() {
        let sound = "payment ".repeat(2000).into_bytes();
        let [own, peers] = [0, 8192].map(|start| {
            let mut bytes = sound.clone();
            bytes[start..][..4096].fill(0);
            bytes
        });
        assert_eq!(mend(extent_of(&sound, 0), &[&own, &peers], |_| true), Some(sound));
    }
}
