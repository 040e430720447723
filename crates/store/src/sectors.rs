//! Reading and writing a file of which the disk refuses some sectors, and reading what the device
//! holds instead of what Linux remembers of it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::io::Errno;

const SECTOR_BYTES: u64 = 512;
pub(crate) const PAGE_BYTES: u64 = 4096;
/// A write to a file waits for any read of it that passes by the cache, so those are kept short.
const PIECE_BYTES: u64 = 128 << 10;
/// Before each further try at a sector that is about to be done without.
const PAUSES: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(100), Duration::from_millis(500)];

/// A range of a file, as far as the file goes.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Salvaged {
    /// With zeros for what is unreadable.
    pub bytes: Vec<u8>,
    /// As offsets in the file, in order.
    pub unreadable: Vec<Range<u64>>,
}

impl Salvaged {
    /// An error if any of it was unreadable.
    pub fn whole(self) -> io::Result<Vec<u8>> {
        if self.unreadable.is_empty() { Ok(self.bytes) } else { Err(Errno::IO.into()) }
    }
}

/// Reads through the cache, and goes on after a sector that the disk refuses. Any other error is
/// returned. `0..u64::MAX` is the whole file.
pub(crate) fn read_around(file: &File, range: Range<u64>) -> io::Result<Salvaged> {
    salvage(within(file, range)?, |bytes, offset| match read_at(file, bytes, offset) {
        // The cache refuses a whole page or more for one sector.
        Err(error) if is_refusal(&error) && bytes.len() as u64 <= SECTOR_BYTES => {
            uncached(file).and_then(|it| read_aligned(&it, bytes, offset)).unwrap_or(Err(error))
        }
        read => read,
    })
}

/// The same, for a caller that will go on without what is refused. A refusal may soon pass.
pub(crate) fn read_patiently(file: &File, range: Range<u64>) -> io::Result<Salvaged> {
    persist(range, |range| read_around(file, range))
}

/// The same of a whole file. One that is missing is empty.
pub(crate) fn read_file_around(path: &Path) -> io::Result<Salvaged> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Salvaged::default()),
        file => read_patiently(&file?, 0..u64::MAX),
    }
}

/// All of a file as the device has it, or an error.
pub fn read_from_device(path: &Path) -> io::Result<Vec<u8>> {
    read_device(&File::open(path)?, 0..u64::MAX)?.whole()
}

/// As `read_around`, but from the device, where the file system allows that. The cache is left as it is, for it
/// may have the last sound copy.
pub(crate) fn read_device(file: &File, range: Range<u64>) -> io::Result<Salvaged> {
    let uncached = uncached(file);
    salvage(within(file, range)?, |bytes, offset| {
        let read = uncached.as_ref().and_then(|it| read_aligned(it, bytes, offset));
        read.unwrap_or_else(|| read_at(file, bytes, offset))
    })
}

/// Writes all of `data` that can be written without destroying what cannot be read, and returns the
/// rest: at most its parts of the first page and of the last. Nobody else may write meanwhile.
pub(crate) fn write_around(file: &File, data: &[u8], offset: u64) -> io::Result<Vec<Range<u64>>> {
    match write_all_at(file, data, offset) {
        Err(error) if is_refusal(&error) => {}
        written => return written.map(|()| Vec::new()),
    }
    let end = offset + data.len() as u64;
    let first = offset.next_multiple_of(PAGE_BYTES).min(end);
    let last = (end - end % PAGE_BYTES).max(first);
    let mut left = Vec::new();
    for part in [offset..first, first..last, last..end].into_iter().filter(|it| !it.is_empty()) {
        let data = &data[(part.start - offset) as usize..(part.end - offset) as usize];
        let after = read_around(file, part.end..part.end.next_multiple_of(PAGE_BYTES))?;
        if !after.unreadable.is_empty() || !write_pages(file, data, part.start, &after.bytes)? {
            left.push(part);
        }
    }
    Ok(left)
}

/// For where all that follows holds nothing. Returns false if what comes before is in the way.
pub(crate) fn write_at_end(file: &File, data: &[u8], offset: u64) -> io::Result<bool> {
    match write_all_at(file, data, offset) {
        Err(error) if is_refusal(&error) => write_pages(file, data, offset, &[]),
        written => written.map(|()| true),
    }
}

/// Linux first reads a page that is only partly written. So this writes whole ones, unless what
/// comes before `data` in the first cannot be read.
fn write_pages(file: &File, data: &[u8], offset: u64, after: &[u8]) -> io::Result<bool> {
    let (start, end) = (offset - offset % PAGE_BYTES, offset + data.len() as u64);
    let (beyond, length) = (end.next_multiple_of(PAGE_BYTES), file.metadata()?.len().max(end));
    let Ok(mut pages) = read_around(file, start..offset)?.whole() else { return Ok(false) };
    pages.resize((offset - start) as usize, 0);
    pages.extend(data.iter().chain(after));
    pages.resize((beyond - start) as usize, 0);
    write_all_at(file, &pages, start)?;
    if beyond > length {
        file.set_len(length)?;
    }
    Ok(true)
}

/// What is left of `range` on either side of `cut`.
pub(crate) fn without(
    range: &Range<u64>,
    cut: &Range<u64>,
) -> impl Iterator<Item = Range<u64>> + use<> {
    let sides = [range.start..range.end.min(cut.start), range.start.max(cut.end)..range.end];
    sides.into_iter().filter(|side| !side.is_empty())
}

pub(crate) fn without_any(range: Range<u64>, cuts: &[Range<u64>]) -> Vec<Range<u64>> {
    let cut = |rest: Vec<_>, cut| rest.iter().flat_map(|it| without(it, cut)).collect();
    cuts.iter().fold(without(&range, &(0..0)).collect(), cut)
}

pub(crate) fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    #[cfg(test)]
    crate::worn::check(file, offset..offset + bytes.len() as u64, false)?;
    file.read_exact_at(bytes, offset)
}

fn read_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    #[cfg(test)]
    crate::worn::check(file, offset..offset + bytes.len() as u64, false)?;
    file.read_at(bytes, offset)
}

pub(crate) fn write_all_at(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    #[cfg(test)]
    crate::worn::check(file, offset..offset + data.len() as u64, true)?;
    file.write_all_at(data, offset)
}

fn is_refusal(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

fn within(file: &File, range: Range<u64>) -> io::Result<Range<u64>> {
    Ok(range.start..range.end.min(file.metadata()?.len()).max(range.start))
}

fn persist(
    range: Range<u64>,
    read: impl Fn(Range<u64>) -> io::Result<Salvaged>,
) -> io::Result<Salvaged> {
    let mut all = read(range.clone())?;
    for pause in PAUSES {
        if !all.unreadable.is_empty() {
            thread::sleep(pause);
        }
        for refused in std::mem::take(&mut all.unreadable) {
            let Salvaged { bytes, unreadable } = read(refused.clone())?;
            all.bytes[(refused.start - range.start) as usize..][..bytes.len()]
                .copy_from_slice(&bytes);
            all.unreadable.extend(unreadable);
        }
    }
    Ok(all)
}

/// After a refusal it reads by pages, and then by sectors, until it has passed the place.
fn salvage(
    range: Range<u64>,
    read: impl Fn(&mut [u8], u64) -> io::Result<usize>,
) -> io::Result<Salvaged> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let mut unreadable = Vec::<Range<u64>>::new();
    let (mut offset, mut unit) = (range.start, PIECE_BYTES);
    while offset < range.end {
        let end = (offset + 1).next_multiple_of(unit).min(range.end);
        let room = &mut bytes[(offset - range.start) as usize..(end - range.start) as usize];
        match read(room, offset) {
            Ok(0) => break,
            Ok(count) => offset += count as u64,
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            Err(error) if !is_refusal(&error) => return Err(error),
            Err(_) if unit > SECTOR_BYTES => {
                unit = if unit > PAGE_BYTES { PAGE_BYTES } else { SECTOR_BYTES };
                continue;
            }
            Err(_) => {
                room.fill(0);
                let start = unreadable.pop_if(|it| it.end == offset).map_or(offset, |it| it.start);
                unreadable.push(start..end);
                offset = end;
            }
        }
        let mut larger = [PIECE_BYTES, PAGE_BYTES].into_iter();
        unit = unit.max(larger.find(|&it| offset.is_multiple_of(it)).unwrap_or(unit));
    }
    bytes.truncate((offset - range.start) as usize);
    Ok(Salvaged { bytes, unreadable })
}

/// The same file, even if it has lost its name, opened so that reads pass by the cache.
#[cfg(target_os = "linux")]
fn uncached(file: &File) -> Option<File> {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;

    let (path, direct) =
        (format!("/proc/self/fd/{}", file.as_raw_fd()), rustix::fs::OFlags::DIRECT);
    File::options().read(true).custom_flags(direct.bits() as i32).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
fn uncached(_: &File) -> Option<File> {
    None
}

/// Such a file is read in whole sectors of the device's size. `None` if it takes neither size.
fn read_aligned(uncached: &File, bytes: &mut [u8], offset: u64) -> Option<io::Result<usize>> {
    [SECTOR_BYTES, PAGE_BYTES].into_iter().find_map(|unit| {
        let skipped = (offset % unit) as usize;
        let length = (skipped + bytes.len()).next_multiple_of(unit as usize);
        let mut buffer = vec![0; length + PAGE_BYTES as usize];
        let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES as usize;
        let aligned = &mut buffer[start..][..length];
        match read_at(uncached, aligned, offset - skipped as u64) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => None,
            read => Some(read.map(|count| {
                let count = count.saturating_sub(skipped).min(bytes.len());
                bytes[..count].copy_from_slice(&aligned[skipped..][..count]);
                count
            })),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn content() -> Vec<u8> {
        (0..300_001).map(|at| (at % 251) as u8 + 1).collect()
    }

    #[test]
    fn a_read_loses_only_the_sectors_that_are_refused() {
        let (mut content, bad) = (content(), [512..1536, 8192..8704, 299_520..300_001]);
        let salvaged = salvage(100..300_001, |bytes, offset| {
            if bad.iter().any(|it| it.start < offset + bytes.len() as u64 && offset < it.end) {
                bytes.fill(9);
                return Err(Errno::IO.into());
            }
            bytes.copy_from_slice(&content[offset as usize..][..bytes.len()]);
            Ok(bytes.len())
        });
        bad.iter().for_each(|it| content[it.start as usize..it.end as usize].fill(0));
        assert!(
            salvaged.unwrap() == Salvaged { bytes: content[100..].into(), unreadable: bad.into() }
        );
        assert!(salvage(0..9, |_, _| Err(Errno::ACCESS.into())).is_err());
    }

    #[test]
    fn a_sector_is_not_given_up_at_its_first_refusals() {
        let (mut content, tries) = (content(), std::cell::Cell::new(0));
        let salvaged = persist(100..4096, |range| {
            tries.set(tries.get() + 1);
            let bad = if tries.get() < 3 { 512..1536 } else { 1024..1536 };
            salvage(range, |bytes, offset| {
                if bad.start < offset + bytes.len() as u64 && offset < bad.end {
                    return Err(Errno::IO.into());
                }
                bytes.copy_from_slice(&content[offset as usize..][..bytes.len()]);
                Ok(bytes.len())
            })
        });
        content[1024..1536].fill(0);
        let (bytes, unreadable) =
            (content[100..4096].into(), std::iter::once(1024..1536).collect());
        assert!(salvaged.unwrap() == Salvaged { bytes, unreadable });
    }

    #[test]
    fn the_device_is_read_at_any_offset_even_before_a_sync() {
        let (file, content) = (tempfile::tempfile().unwrap(), content());
        file.write_all_at(&content, 0).unwrap();
        for (start, end) in [(0, u64::MAX), (1, 2), (511, 140_000), (300_000, 400_000)] {
            let read = read_device(&file, start..end).unwrap().whole().unwrap();
            assert!(read == content[start as usize..content.len().min(end as usize)]);
        }
        assert_eq!(read_device(&file, 400_000..500_000).unwrap(), Salvaged::default());
    }
}
