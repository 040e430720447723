//! Puts a node's own code in huge pages, where the kernel can.
//!
//! A transaction runs through megabytes of code, and much of its time goes on finding those pages. They stay
//! the file's own, so nodes on one machine still share them. journal/cpu-of-a-trade.md has the gain.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;
use std::{fs, thread};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Linux 6.1 has it. `libc` does not name it for every C library.
const MADV_COLLAPSE: i32 = 25;
/// A file that has just been installed must first be written to its disk.
const TRIES: usize = 10;
const PAUSE: Duration = Duration::from_millis(500);

/// Returns at once. If the kernel cannot, the node runs as well as ever.
pub fn ask_for_it() {
    // Such a build has several times as much code, and all of it would be resident.
    if cfg!(debug_assertions) || std::env::var("SMALL_PAGES").is_ok() {
        return;
    }
    let _ = thread::Builder::new().name("huge-code".into()).spawn(|| {
        let maps = fs::read_to_string("/proc/self/maps").ok()?;
        let code = huge_pages_around(ask_for_it as fn() as usize, &maps)?;
        advise(&code, libc::MADV_HUGEPAGE).ok()?;
        for _ in 0..TRIES {
            advise(&code, MADV_COLLAPSE).err().filter(|it| it.kind() == ErrorKind::WouldBlock)?;
            thread::sleep(PAUSE);
        }
        Some(())
    });
}

/// The whole ones in the mapping that has `address`.
fn huge_pages_around(address: usize, maps: &str) -> Option<Range<usize>> {
    let parse = |hex| usize::from_str_radix(hex, 16).ok();
    let mut mappings = maps.lines().filter_map(|line| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(parse(start)?..parse(end)?)
    });
    let Range { start, end } = mappings.find(|mapping| mapping.contains(&address))?;
    Some(start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES)
}

#[expect(unsafe_code, reason = "neither advice changes what the memory holds, or who may use it")]
fn advise(pages: &Range<usize>, advice: i32) -> io::Result<()> {
    match unsafe { libc::madvise(pages.start as *mut _, pages.len(), advice) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_pages_of_the_codes_own_mapping_are_asked_for() {
        let maps = "00200000-00925000 r--p 00000000 fe:00 7 /usr/bin/hop-wire\n\
            00b24000-018fb000 r-xp 00724000 fe:00 7 /usr/bin/hop-wire\n";
        assert_eq!(huge_pages_around(0xb2_5000, maps), Some(0xc0_0000..0x180_0000));
        assert_eq!(huge_pages_around(0xa0_0000, maps), None);
    }
}
