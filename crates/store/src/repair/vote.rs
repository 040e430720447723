//! Makes one sound frame out of several copies of it, all of which may be damaged.

use std::collections::BTreeSet;

use crate::frame::{self, HEADER_BYTES};
use crate::sealed::POLYNOMIAL;

/// Each of `copies` begins where the frame does, at `offset`, and may go on beyond it.
///
/// Thousands of blends may be tried, and the checksum passes one wrong one in four billion. So one
/// is taken only if something else confirms its body, and no other's.
pub(crate) fn blend(
    copies: &[&[u8]],
    offset: u64,
    is_confirmed: impl Fn(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let longest = copies.iter().map(|copy| copy.len()).max()?;
    let size = claimed_sizes(copies).into_iter().filter(|&size| size <= longest).max()?;
    let copies = beginnings(copies, size);
    let splices = pairs(&copies).flat_map(|(head, tail)| {
        let joints = joints_in_header(head, tail).chain(joints_in_body(head, tail, offset));
        joints.map(move |at| [&head[..at], &tail[at..]].concat())
    });
    let blends = majority(&copies).into_iter().chain(splices);
    let passed: BTreeSet<_> =
        blends.filter_map(|bytes| frame::whole(&bytes, offset).map(Vec::from)).collect();
    let mut confirmed = passed.into_iter().filter(|it| is_confirmed(&it[HEADER_BYTES..]));
    confirmed.next().filter(|_| confirmed.next().is_none())
}

/// The sizes that the frame may have. Its length may itself be damaged in every copy.
pub(super) fn claimed_sizes(copies: &[&[u8]]) -> Vec<usize> {
    let lengths = beginnings(copies, size_of::<u32>());
    let splices = pairs(&lengths).flat_map(|(head, tail)| {
        joints_in_header(head, tail).map(move |at| [&head[..at], &tail[at..]].concat())
    });
    let all = lengths.iter().map(|length| length.to_vec()).chain(majority(&lengths)).chain(splices);
    all.filter_map(|length| frame::claimed_size(&length)).collect()
}

fn beginnings<'a>(copies: &[&'a [u8]], size: usize) -> Vec<&'a [u8]> {
    copies.iter().map(|copy| &copy[..size.min(copy.len())]).collect()
}

/// Right wherever two of three are.
fn majority(copies: &[&[u8]]) -> Option<Vec<u8>> {
    let [a, b, c] = copies else { return None };
    Some(a.iter().zip(*b).zip(*c).map(|((a, b), c)| (a & b) | (a & c) | (b & c)).collect())
}

/// The beginning of one copy is joined to the end of another, for when there is no third.
fn pairs<'a>(copies: &'a [&'a [u8]]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    copies.iter().flat_map(|head| copies.iter().map(move |tail| (*head, *tail)))
}

/// Each joint follows a byte that differs: any other gives the same as the joint before it.
fn joints_in_header(head: &[u8], tail: &[u8]) -> impl Iterator<Item = usize> {
    (1..=HEADER_BYTES.min(head.len()).min(tail.len())).filter(|at| head[at - 1] != tail[at - 1])
}

/// Every joint at which the checksum holds, in two passes.
///
/// A CRC is linear. What the tail's is out by is wound back to the start of the body, and the
/// differences are fed in from there. Wherever they have cancelled it, the rest of the tail fits.
fn joints_in_body(head: &[u8], tail: &[u8], offset: u64) -> Vec<usize> {
    let body = frame::claimed_size(head).and_then(|size| tail.get(HEADER_BYTES..size));
    let stored = head.get(4..).and_then(<[u8]>::first_chunk);
    let (Some(body), Some(stored), true) = (body, stored, head != tail) else { return Vec::new() };
    let out_by = u32::from_le_bytes(*stored) ^ frame::checksum(body, offset);
    let back = |it: u32, _| if it >> 31 == 1 { (it ^ POLYNOMIAL) << 1 | 1 } else { it << 1 };
    let forth = |it: u32, _| (it >> 1) ^ if it & 1 == 1 { POLYNOMIAL } else { 0 };
    let (mut state, mut joints) = ((0..body.len() * 8).fold(out_by, back), Vec::new());
    for (at, (one, other)) in (HEADER_BYTES + 1..).zip(head[HEADER_BYTES..].iter().zip(body)) {
        state = (0..8).fold(state ^ u32::from(one ^ other), forth);
        if state == 0 && one != other {
            joints.push(at);
        }
    }
    joints
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sound_frame(copies: &[&[u8]], offset: u64) -> Option<Vec<u8>> {
        blend(copies, offset, |_| true)
    }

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

    #[test]
    fn two_copies_do_wherever_their_damaged_places_touch() {
        let mut sound = Vec::new();
        frame::put(&"payment ".repeat(40), 9, &mut sound);
        for joint in 1..sound.len() {
            let (mut own, mut peers) = (sound.clone(), sound.clone());
            own[joint.saturating_sub(100)..joint].iter_mut().for_each(|byte| *byte ^= 0x55);
            peers[joint..].iter_mut().take(100).for_each(|byte| *byte ^= 0x55);
            assert_eq!(sound_frame(&[&own, &peers], 9).as_ref(), Some(&sound), "at {joint}");
        }
    }

    #[test]
    fn of_two_blends_that_pass_the_checksum_only_one_that_is_confirmed_is_taken() {
        let mut sound = Vec::new();
        frame::put(&"a payment of 100", 9, &mut sound);
        // A bit, and the four bytes after it that undo what it does to a CRC.
        let (mut own, mut peers) = (sound.clone(), sound.clone());
        own[12] ^= 0x80;
        peers[13..].iter_mut().zip(POLYNOMIAL.to_le_bytes()).for_each(|(byte, by)| *byte ^= by);
        assert!(frame::whole(&[&own[..13], &peers[13..]].concat(), 9).is_some());

        assert_eq!(sound_frame(&[&own, &peers], 9), None);
        let is_confirmed = |body: &[u8]| body == &sound[HEADER_BYTES..];
        assert_eq!(blend(&[&own, &peers], 9, is_confirmed).as_ref(), Some(&sound));
    }
}
