//! Hash tables whose rows keep their places, and can be prefetched for a whole batch.
//!
//! A replica's tables are seldom in the processor's cache, so a look-up costs the loads that wait
//! for each other: a cell of the [`Index`], and then the row. A [`Table`] gives two ways to wait less.
//! A key is looked up once, and its [`Slot`] is kept. And each of the two loads can be started for
//! many keys before any is needed, which no library's table allows.

mod index;
mod published;
mod table;

pub use index::{Hash, Index};
pub use published::{Published, Viewer};
pub use table::{Slot, Table};

const LINE_BYTES: usize = 64;
/// Beyond this the processor sees for itself that memory is being read in order.
pub const PREFETCHED_BYTES_MAX: usize = 12 * LINE_BYTES;

/// Starts drawing `value` into the processor's cache, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_between(start, start.wrapping_add(size_of_val(value).min(PREFETCHED_BYTES_MAX)));
}

/// The same, for the room that so many more items would take, as far as it has been allocated.
#[inline]
pub fn prefetch_spare<T>(items: &Vec<T>, count: usize) {
    let spare = items.as_ptr_range().end;
    prefetch_between(
        spare.cast(),
        spare.wrapping_add(count.min(items.capacity() - items.len())).cast(),
    );
}

#[inline]
fn prefetch_between(mut line: *const u8, end: *const u8) {
    while line < end {
        prefetch_line(line);
        line = line.map_addr(|address| (address | (LINE_BYTES - 1)) + 1);
    }
}

#[inline(always)]
#[allow(unsafe_code, unused_variables, reason = "stable Rust has no safe prefetch")]
fn prefetch_line(line: *const u8) {
    // SAFETY: a prefetch changes nothing that a program can see, and never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(line.cast(), std::arch::x86_64::_MM_HINT_T0)
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
    }
}
