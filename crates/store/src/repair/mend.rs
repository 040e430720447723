//! Makes as many frames of a stretch of history sound as any copy allows, in the cache and on the
//! device. A frame that is lost costs no other.
//!
//! A frame may pass its checksum and yet not belong here: a program may have put what looks like one
//! in its data, and after an accepted loss a peer may have those of another history. So unless a
//! summary confirms the outcome, none is written over another that is whole.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use hopwire_model::StoreResult;

use super::vote;
use crate::block::BlockFiles;
use crate::{frame, item};

/// More than a block has sectors. Any further holes, and all between them, count as one.
const HOLES_MAX: usize = 1024;
/// Blending is slow, and beyond a hole each guess may claim all the rest. So a search stops it once it
/// has gone through this many times the stretch, or a megabyte.
const BLENDING_PASSES: usize = 4;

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
    /// What is to be written.
    stale: Vec<Range<u64>>,
    /// `None` for as long as there is no hole, and a summary may yet confirm it all.
    search: Option<Search>,
}

/// Whose whole frames a plan goes by. Any but `Own` needs a summary to confirm it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    Own,
    All,
    Peers,
}

struct Search {
    /// Where whole frames begin, for each of `Mending::all`.
    found: Vec<BTreeSet<u64>>,
    bytes_to_blend: Cell<usize>,
}

impl<'a> Mending<'a> {
    /// Writes nothing. `starts` are offsets at which frames are thought to begin.
    pub fn plan(
        files: &'a BlockFiles,
        range: Range<u64>,
        theirs: impl Iterator<Item = &'a [u8]>,
        starts: &BTreeSet<u64>,
        trust: Trust,
    ) -> StoreResult<Self> {
        let length = (range.end - range.start) as usize;
        let (mut own, device) = match trust {
            Trust::Peers => Default::default(),
            _ => (files.read_what_is_there(range.clone()), files.read_device(range.clone())?),
        };
        own.resize(length, 0);
        let mut it = Self {
            files,
            start: range.start,
            own,
            device: device.bytes,
            theirs: theirs.map(|copy| &copy[..copy.len().min(length)]).collect(),
            holes: Vec::new(),
            stale: Vec::new(),
            search: None,
        };
        if trust == Trust::Own {
            it.search();
            it.leave_out_dissenters();
        }
        let (mut offset, mut stale) = (range.start, Vec::<Range<u64>>::new());
        while offset < range.end {
            let Some(sound) = it.sound_frame(offset) else {
                it.search();
                let end = it.next_frame(offset, starts);
                let is_full = it.holes.len() == HOLES_MAX;
                let start = it.holes.pop_if(|_| is_full).map_or(offset, |hole| hole.start);
                it.holes.push(start..end);
                offset = end;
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
        it.stale = stale;
        Ok(it)
    }

    /// What the frame at the start of the stretch may measure.
    pub fn claimed_sizes(&self) -> Vec<usize> {
        vote::claimed_sizes(&self.versions(self.start))
    }

    /// What the device does not give back afterwards is a hole still. Returns whether it wrote.
    pub fn write(&mut self) -> StoreResult<bool> {
        let stale = std::mem::take(&mut self.stale);
        let has_written = !stale.is_empty();
        for span in &stale {
            self.files.overwrite(&self.own[self.within(span)], span.start)?;
        }
        for span in stale {
            let kept = self.files.read_device(span.clone())?.whole();
            if !kept.is_ok_and(|kept| kept == self.own[self.within(&span)]) {
                self.holes.push(span);
            }
        }
        self.holes.sort_by_key(|hole| hole.start);
        Ok(has_written)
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

    /// The first two are this replica's.
    fn all(&self) -> impl Iterator<Item = &[u8]> {
        [&self.own[..], &self.device].into_iter().chain(self.theirs.iter().copied())
    }

    fn search(&mut self) {
        if self.search.is_none() {
            let found = self.all().map(|copy| item::search(copy, self.start)).collect();
            let bytes_to_blend = (BLENDING_PASSES * self.own.len()).max(1 << 20).into();
            self.search = Some(Search { found, bytes_to_blend });
        }
    }

    /// A peer has another history if any byte is in a whole frame both there and here, and differs.
    fn leave_out_dissenters(&mut self) {
        let Some(Search { found, .. }) = &mut self.search else { return };
        let vouched = |copy: &[u8], found: &BTreeSet<u64>| {
            let mut bytes = Vec::with_capacity(copy.len());
            for at in found.iter().map(|offset| (offset - self.start) as usize) {
                let end = at + frame::claimed_size(&copy[at..]).unwrap_or_default();
                bytes.resize(bytes.len().max(at), None);
                bytes.extend(copy[bytes.len().min(end)..end].iter().copied().map(Some));
            }
            bytes
        };
        let own = vouched(&self.own, &found[0]);
        for (copy, found) in self.theirs.iter_mut().zip(&mut found[2..]) {
            let mut pairs = own.iter().zip(vouched(copy, found));
            if pairs.any(|(own, theirs)| own.zip(theirs).is_some_and(|(a, b)| a != b)) {
                (*copy, *found) = Default::default();
            }
        }
    }

    fn sound_frame(&self, offset: u64) -> Option<Vec<u8>> {
        let at = (offset - self.start) as usize;
        let may_have_it = |copy: usize| {
            self.search.as_ref().is_none_or(|search| search.found[copy].contains(&offset))
        };
        let mut copies = self.all().enumerate().filter(|&(copy, _)| may_have_it(copy));
        let whole = copies.find_map(|(_, copy)| frame::whole(copy.get(at..)?, offset));
        let sound = whole.map(Vec::from).or_else(|| self.blend(offset));
        sound.filter(|sound| !self.would_destroy_another(sound, offset))
    }

    fn blend(&self, offset: u64) -> Option<Vec<u8>> {
        let versions = Some(self.versions(offset)).filter(|versions| versions.len() > 1)?;
        if let Some(Search { bytes_to_blend, .. }) = &self.search {
            let sizes = vote::claimed_sizes(&versions).into_iter();
            let size = sizes.filter(|&size| size <= versions[0].len()).max()?;
            bytes_to_blend.set(bytes_to_blend.get().checked_sub(size)?);
        }
        vote::blend(&versions, offset, |body| item::has_its_seal(body, offset, self.files.group))
    }

    fn would_destroy_another(&self, sound: &[u8], offset: u64) -> bool {
        let Some(search) = &self.search else { return false };
        self.all().zip(&search.found).take(2).any(|(copy, found)| {
            let present = copy.get((offset - self.start) as usize..).unwrap_or_default();
            let is_changed = |&other: &u64| {
                let at = (other - offset) as usize;
                let size = frame::claimed_size(&present[at..]).unwrap_or_default();
                let shared = at..sound.len().min(at + size);
                present[shared.clone()] != sound[shared]
            };
            !present.starts_with(sound)
                && found.range(offset + 1..offset + sound.len() as u64).any(is_changed)
        })
    }

    /// Where the first frame that can be had begins after one that is `lost`, or the end.
    fn next_frame(&self, lost: u64, starts: &BTreeSet<u64>) -> u64 {
        let found = self.search.iter().flat_map(|search| &search.found);
        let whole = found.filter_map(|found| found.range(lost + 1..).next().copied()).min();
        let end = whole.unwrap_or(self.start + self.own.len() as u64);
        // One that is whole in no copy is found by the length of the one before, or by its finder.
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
}
