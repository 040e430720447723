//! Reading and writing a file of which the disk refuses some sectors.
//!
//! A refusal may pass. So nothing is written over bytes that could not be read, unless their sound
//! copy is in hand.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use rustix::io::Errno;

use crate::fs::{File, PAGE_BYTES, SECTOR_BYTES};

/// A range of a file, as far as the file goes.
pub(crate) struct Salvaged {
    /// With zeros for what is refused.
    pub bytes: Vec<u8>,
    /// As offsets in the file, in order.
    pub refused: Vec<Range<u64>>,
}

pub(crate) fn is_refusal(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Goes on after a sector that the disk refuses. `0..u64::MAX` is the whole file.
pub(crate) fn read_around(file: &dyn File, range: Range<u64>) -> io::Result<Salvaged> {
    let range = range.start..range.end.min(file.size()?).max(range.start);
    let bytes = vec![0; (range.end - range.start) as usize];
    let mut salvaged = Salvaged { bytes, refused: Vec::new() };
    let Salvaged { bytes, refused } = &mut salvaged;
    let place =
        |part: &Range<u64>| (part.start - range.start) as usize..(part.end - range.start) as usize;
    if is_done(file.read_at(bytes, range.start))? {
        return Ok(salvaged);
    }
    for page in parts(range.clone(), PAGE_BYTES) {
        if is_done(file.read_at(&mut bytes[place(&page)], page.start))? {
            continue;
        }
        // The cache refuses a whole page for the sake of one sector.
        for sector in parts(page, SECTOR_BYTES) {
            let room = &mut bytes[place(&sector)];
            if !is_done(file.read_from_device(room, sector.start))? {
                room.fill(0);
                refused.push(sector);
            }
        }
    }
    Ok(salvaged)
}

/// Sound pieces of a file, by their offsets, that wait for the rest of a page.
///
/// Linux reads a page before it writes a part of it. So a page with a refused sector can only be written
/// whole, once everything that lay in that sector is in hand.
#[derive(Default)]
pub(crate) struct Patches(BTreeMap<u64, Vec<u8>>);

impl Patches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, offset: u64, bytes: Vec<u8>) {
        self.0.insert(offset, bytes);
    }

    /// Writes all that can be written. Nothing that counts lies beyond `end`.
    pub fn write_to(&mut self, file: &dyn File, end: u64) -> io::Result<()> {
        for offset in Vec::from_iter(self.0.keys().copied()) {
            let bytes = &self.0[&offset];
            let range = offset..offset + bytes.len() as u64;
            if is_done(file.write_at(bytes, offset))? || self.write_pages(file, range, end)? {
                self.0.remove(&offset);
            }
        }
        Ok(())
    }

    fn write_pages(&self, file: &dyn File, range: Range<u64>, end: u64) -> io::Result<bool> {
        let pages = range.start - range.start % PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES);
        let size = file.size()?.max(range.end);
        let Salvaged { mut bytes, refused } = read_around(file, pages.clone())?;
        bytes.resize((pages.end - pages.start) as usize, 0);
        let mut lacking = Vec::from_iter(refused.into_iter().flatten().filter(|&at| at < end));
        for (&offset, patch) in self.0.range(..pages.end) {
            let within = offset.max(pages.start)..pages.end.min(offset + patch.len() as u64);
            for at in within.clone() {
                bytes[(at - pages.start) as usize] = patch[(at - offset) as usize];
            }
            lacking.retain(|at| !within.contains(at));
        }
        if !lacking.is_empty() {
            return Ok(false);
        }
        file.write_at(&bytes, pages.start)?;
        if pages.end > size {
            file.truncate(size)?;
        }
        Ok(true)
    }
}

/// False if the disk refused.
fn is_done(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if is_refusal(&error) => Ok(false),
        other => other.map(|()| true),
    }
}

/// `range`, cut at every multiple of `unit`.
fn parts(range: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.start - range.start % unit..range.end).step_by(unit as usize);
    starts.map(move |start| start.max(range.start)..range.end.min(start + unit))
}
