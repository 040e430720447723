//! Makes as many frames of a stretch of history sound as any copy allows, in the cache and on the
//! device. A frame that is lost costs no other.

use std::collections::BTreeSet;
use std::ops::Range;

use hopwire_model::encoding::decode_prefix;
use hopwire_model::{Entry, HistoryId, ObjectId, Record, Seq, StoreResult};

use super::COPY_BYTES_MAX;
use super::vote::{self, Opinion};
use crate::block::BlockFiles;
use crate::chain::Links;
use crate::history::Kind;
use crate::{frame, scan};

pub(super) struct Mending<'a> {
    files: &'a BlockFiles,
    start: u64,
    /// As it is read through the cache, and then as it is mended.
    pub own: Vec<u8>,
    device: Vec<u8>,
    /// Each begins at `start`.
    theirs: Vec<&'a [u8]>,
    /// What is still not sound, in order.
    pub holes: Vec<Range<u64>>,
    pub has_written: bool,
}

impl<'a> Mending<'a> {
    /// `starts` are offsets at which frames are thought to begin.
    pub fn run(
        files: &'a BlockFiles,
        range: Range<u64>,
        theirs: impl Iterator<Item = &'a [u8]>,
        starts: &BTreeSet<u64>,
    ) -> StoreResult<Self> {
        let length = (range.end - range.start) as usize;
        let mut own = files.read_what_is_there(range.clone());
        own.resize(length, 0);
        let device = files.read_device(range.clone())?;
        let mut it = Self {
            files,
            start: range.start,
            own,
            device: device.bytes,
            theirs: theirs.map(|copy| &copy[..copy.len().min(length)]).collect(),
            holes: Vec::new(),
            has_written: false,
        };
        let (mut offset, mut stale) = (range.start, Vec::<Range<u64>>::new());
        while offset < range.end {
            let Some(sound) = it.sound_frame(offset) else {
                it.holes.push(offset..it.next_frame(offset, starts));
                offset = it.holes.last().map_or(range.end, |hole| hole.end);
                continue;
            };
            let span = offset..offset + sound.len() as u64;
            let within = it.within(&span);
            // An unreadable sector is written again even if zeros happen to be right.
            if it.own[within.clone()] != sound
                || it.device.get(within.clone()) != Some(&sound)
                || device.unreadable.iter().any(|bad| bad.start < span.end && span.start < bad.end)
            {
                it.own[within].copy_from_slice(&sound);
                let start = stale.pop_if(|it| it.end == offset).map_or(offset, |it| it.start);
                stale.push(start..span.end);
            }
            offset = span.end;
        }
        it.write(stale)?;
        Ok(it)
    }

    /// What the frame at the start of the stretch may measure.
    pub fn claimed_sizes(&self) -> Vec<usize> {
        vote::claimed_sizes(&self.versions(self.start))
    }

    /// What the device does not give back afterwards is a hole still.
    fn write(&mut self, stale: Vec<Range<u64>>) -> StoreResult<()> {
        for span in &stale {
            self.files.overwrite(&self.own[self.within(span)], span.start)?;
            self.has_written = true;
        }
        for span in stale {
            let kept = self.files.read_device(span.clone())?.whole();
            if !kept.is_ok_and(|kept| kept == self.own[self.within(&span)]) {
                self.holes.push(span);
            }
        }
        self.holes.sort_by_key(|hole| hole.start);
        Ok(())
    }

    fn within(&self, span: &Range<u64>) -> Range<usize> {
        (span.start - self.start) as usize..(span.end - self.start) as usize
    }

    /// Each replica's bytes from `offset` on.
    fn versions(&self, offset: u64) -> Vec<&[u8]> {
        let all = [&self.own[..]].into_iter().chain(self.theirs.iter().copied());
        let rests = all.filter_map(|copy| copy.get((offset - self.start) as usize..));
        rests.filter(|rest| !rest.is_empty()).collect()
    }

    fn sound_frame(&self, offset: u64) -> Option<Vec<u8>> {
        let versions = self.versions(offset);
        let on_device = self.device.get((offset - self.start) as usize..);
        let whole =
            versions.iter().copied().chain(on_device).find_map(|it| frame::whole(it, offset));
        let blended = || vote::blend(&versions, offset, |body| self.opinion_of(body, offset));
        whole.map(Vec::from).or_else(blended)
    }

    /// Where the first frame that can be had begins after one that is `lost`, or the end.
    fn next_frame(&self, lost: u64, starts: &BTreeSet<u64>) -> u64 {
        let mut end = self.own.len();
        for copy in [&self.own[..], &self.device].into_iter().chain(self.theirs.iter().copied()) {
            let mut places = (lost - self.start) as usize + 1..end.min(copy.len());
            end = places.find(|&at| is_item(&copy[at..], self.start + at as u64)).unwrap_or(end);
        }
        // One that is whole in no copy is found by the length of the one before, or by its finder.
        let end = self.start + end as u64;
        let mut guesses: BTreeSet<_> = starts.range(lost..end).copied().chain([lost]).collect();
        while let Some(offset) = guesses.pop_first().filter(|&offset| offset < end) {
            if offset > lost && self.sound_frame(offset).is_some() {
                return offset;
            }
            let versions = self.versions(offset).into_iter();
            let sizes = versions.filter_map(frame::claimed_size);
            guesses
                .extend(sizes.filter(|&it| it > frame::HEADER_BYTES).map(|it| offset + it as u64));
        }
        end
    }

    /// An entry's hash covers all that it says, if the entry before it can be read. A record has none.
    fn opinion_of(&self, body: &[u8], offset: u64) -> Opinion {
        if let Ok(((Kind::Record, ..), [])) = decode_prefix::<(Kind, HistoryId, Record)>(body) {
            return Opinion::Possible;
        }
        let Some((object, links, entry)) = entry_in(body) else { return Opinion::Wrong };
        let previous = match links.first() {
            None if entry.seq == Seq(1) => None,
            Some(distance) if (1..=offset).contains(distance) => {
                let Some(before) = self.earlier_body(offset - distance..offset) else {
                    return Opinion::Possible;
                };
                let Some((.., before)) = entry_in(&before) else { return Opinion::Wrong };
                Some(before.hash)
            }
            _ => return Opinion::Wrong,
        };
        let is_right = entry.hash == entry.chained_hash(&object, previous);
        if is_right { Opinion::Confirmed } else { Opinion::Wrong }
    }

    /// Of the frame that begins `range`, and ends within it.
    fn earlier_body(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let offset = range.start;
        if offset >= self.start {
            return frame::body(&self.own[self.within(&range)], offset).map(Vec::from);
        }
        let read = |size: u64| self.files.read_what_is_there(offset..range.end.min(offset + size));
        let size = frame::claimed_size(&read(frame::HEADER_BYTES as u64))? as u64;
        frame::body(&read(size.min(COPY_BYTES_MAX)), offset).map(Vec::from)
    }
}

/// The checksum comes last, since this is asked at every byte of a hole.
fn is_item(bytes: &[u8], offset: u64) -> bool {
    let body = frame::claimed_size(bytes).and_then(|size| bytes.get(frame::HEADER_BYTES..size));
    body.and_then(scan::identifier_of).is_some() && frame::whole(bytes, offset).is_some()
}

fn entry_in(body: &[u8]) -> Option<(ObjectId, Links, Entry)> {
    match decode_prefix(body).ok()? {
        ((Kind::Entry, object, links, entry), []) => Some((object, links, entry)),
        _ => None,
    }
}
