//! Makes one sound frame out of several copies of it, all of which may be damaged.

use std::cmp::Reverse;
use std::mem::replace;

use crate::frame;

/// Each try has one chance in four billion of passing a wrong frame.
const SPLICES_MAX: usize = 16;

/// Each of `copies` begins where the frame does, at `offset`, and may go on beyond it.
pub(crate) fn sound_frame(copies: &[&[u8]], offset: u64) -> Option<Vec<u8>> {
    let checked = |bytes: &[u8]| frame::whole(bytes, offset).map(Vec::from);
    copies.iter().find_map(|copy| checked(copy)).or_else(|| {
        let longest = copies.iter().map(|copy| copy.len()).max()?;
        let size = claimed_sizes(copies).into_iter().filter(|&size| size <= longest).max()?;
        blends(&beginnings(copies, size)).find_map(|bytes| checked(&bytes))
    })
}

/// The sizes that the frame may have. Its length may itself be damaged in every copy.
pub(super) fn claimed_sizes(copies: &[&[u8]]) -> Vec<usize> {
    let lengths = beginnings(copies, size_of::<u32>());
    let all = lengths.iter().map(|length| length.to_vec()).chain(blends(&lengths));
    all.filter_map(|length| frame::claimed_size(&length)).collect()
}

fn beginnings<'a>(copies: &[&'a [u8]], size: usize) -> Vec<&'a [u8]> {
    copies.iter().map(|copy| &copy[..size.min(copy.len())]).collect()
}

fn blends<'a>(copies: &'a [&'a [u8]]) -> impl Iterator<Item = Vec<u8>> {
    majority(copies).into_iter().chain(splices(copies))
}

/// Right wherever two of three are.
fn majority(copies: &[&[u8]]) -> Option<Vec<u8>> {
    let [a, b, c] = copies else { return None };
    Some(a.iter().zip(*b).zip(*c).map(|((a, b), c)| (a & b) | (a & c) | (b & c)).collect())
}

/// The beginning of one copy with the end of another, for when there is no third.
fn splices<'a>(copies: &'a [&'a [u8]]) -> impl Iterator<Item = Vec<u8>> {
    let pairs = copies.iter().flat_map(|head| copies.iter().map(move |tail| (*head, *tail)));
    pairs.flat_map(|(head, tail)| {
        // The joint is where the second damaged place begins, most likely after much that agrees.
        let differences = (0..head.len().min(tail.len())).filter(|&at| head[at] != tail[at]);
        let mut joints: Vec<_> =
            differences.scan(0, |last, at| Some((Reverse(at - replace(last, at)), at))).collect();
        joints.sort_unstable();
        joints.into_iter().take(SPLICES_MAX).map(move |(_, at)| [&head[..at], &tail[at..]].concat())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_comes_back_from_copies_that_are_each_damaged_in_another_place() {
        let mut sound = Vec::new();
        frame::put(&"a payment of 100", 9, &mut sound);
        let flipped = |bit: usize| {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        for bit in 0..sound.len() * 8 {
            let [own, same_byte, far] = [bit, bit ^ 1, (bit + 77) % (sound.len() * 8)].map(flipped);
            assert_eq!(sound_frame(&[&own, &far], 9).as_ref(), Some(&sound));
            assert_eq!(sound_frame(&[&own, &own], 9), None);
            let next_byte = flipped((bit + 8) % (sound.len() * 8));
            assert_eq!(sound_frame(&[&own, &next_byte], 9).as_ref(), Some(&sound));
            let third = flipped(bit ^ 2);
            assert_eq!(sound_frame(&[&own, &same_byte, &third], 9).as_ref(), Some(&sound));
        }
    }

    #[test]
    fn two_copies_do_even_if_each_has_lost_a_whole_page() {
        let mut sound = Vec::new();
        frame::put(&"payment ".repeat(2000), 9, &mut sound);
        let [own, peers] = [0, 8192].map(|start| {
            let mut bytes = sound.clone();
            bytes[start..][..4096].fill(0);
            bytes
        });
        assert_eq!(sound_frame(&[&own, &peers], 9), Some(sound));
    }
}
