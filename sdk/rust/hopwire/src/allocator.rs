//! Hands out memory in order, starting in the page that the module already has.
//!
//! The standard allocator begins by growing the memory, after which the host must make a new
//! instance for every transaction. Nothing outlives a transaction, so little needs taking back.

use std::alloc::{GlobalAlloc, Layout};
use std::arch::wasm32::{memory_grow, memory_size};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const PAGE_BYTES: usize = 64 * 1024;

unsafe extern "C" {
    /// The linker puts it after the stack and the static data.
    static __heap_base: u8;
}

struct Bump {
    /// The first free address, or zero before the first allocation.
    top: AtomicUsize,
}

#[global_allocator]
static ALLOCATOR: Bump = Bump { top: AtomicUsize::new(0) };

impl Bump {
    /// Makes `start` the last block. Past the limit, the host refuses the transaction.
    fn claim(&self, start: usize, size: usize) -> *mut u8 {
        let end = start.saturating_add(size);
        let missing = end.div_ceil(PAGE_BYTES).saturating_sub(memory_size(0));
        if missing > 0 && memory_grow(0, missing) == usize::MAX {
            return std::ptr::null_mut();
        }
        self.top.store(end, Relaxed);
        std::ptr::with_exposed_provenance_mut(start)
    }

    fn is_last(&self, block: *mut u8, layout: Layout) -> bool {
        block.addr() + layout.size() == self.top.load(Relaxed)
    }
}

// SAFETY: a program has one thread, and every live block lies below `top` and apart from the rest.
unsafe impl GlobalAlloc for Bump {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let top = self.top.load(Relaxed).max((&raw const __heap_base).addr());
        self.claim((top + layout.align() - 1) & !(layout.align() - 1), layout.size())
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if self.is_last(block, layout) {
            self.top.store(block.addr(), Relaxed);
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if self.is_last(block, layout) {
            return self.claim(block.addr(), size);
        }
        // SAFETY: the caller vouches for the layout, and the two blocks are apart.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
            }
            moved
        }
    }
}
