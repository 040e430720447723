//! Checks that every file of history is there, at its size. That is far quicker than a scrub.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use crate::error::At;
use crate::manifest::{End, Manifest};
use crate::{Error, Place, Range, Result, files};

/// What has been found of one range.
struct Count<'a> {
    range: &'a Range,
    end: End,
    /// A bit for each file, since a follower makes millions of objects a day.
    seen: Vec<u8>,
    bytes: u64,
}

impl Count<'_> {
    fn lacks(&self, number: u32) -> bool {
        number <= self.end.file && self.seen[number as usize / 8] & (1 << (number % 8)) == 0
    }

    fn add(&mut self, number: u32, size: u64) {
        self.seen[number as usize / 8] |= 1 << (number % 8);
        self.bytes += if number == self.end.file { size.min(self.end.length) } else { size };
    }
}

pub(crate) fn check(place: &Place, manifest: &Manifest) -> Result<()> {
    let root = place.path();
    let mut counts = BTreeMap::from_iter(manifest.ranges.iter().filter_map(|range| {
        let end = range.end?;
        let seen = vec![0; end.file as usize / 8 + 1];
        Some((range.keys.to_string(), Count { range, end, seen, bytes: 0 }))
    }));
    if let Some(bucket) = &place.bucket {
        let mut note = |name: &str, size| {
            if let Some((keys, number)) = name.split_once('/')
                && let (Some(count), Ok(number)) = (counts.get_mut(keys), number.parse())
                && count.lacks(number)
                && place.inline(&files::history(root, count.range.keys, number)).is_none()
            {
                count.add(number, size);
            }
        };
        bucket.list(files::HISTORY, &mut note).at(root)?;
    }
    for mut count in counts.into_values() {
        // A listing may lag, so only a read shows that an object is missing.
        for number in 0..=count.end.file {
            if count.lacks(number) {
                count.add(number, size_of(place, &files::history(root, count.range.keys, number))?);
            }
        }
        if count.bytes != count.range.bytes {
            let path = files::range(root, count.range.keys);
            return Err(Error::damaged(&path, "a file has changed in size"));
        }
    }
    Ok(())
}

fn size_of(place: &Place, path: &Path) -> Result<u64> {
    if !place.is_file(path) {
        return Ok(place.read(path).promised_at(path)?.len() as u64);
    }
    let (mut file, mut checksum) = (File::open(path).promised_at(path)?, [0; 32]);
    file.read_exact(&mut checksum).promised_at(path)?;
    // Earlier releases made a lost file again, with zeros that gave it the right size.
    if checksum == [0; 32] {
        return Err(Error::damaged(path, "it begins with zeros"));
    }
    Ok(file.metadata().at(path)?.len())
}
