//! The allocator and its options. journal/the-runtime.md has what each gains and costs.

use std::ffi::CStr;

/// Tasks move between threads, so most blocks are freed by another than made them. jemalloc reuses
/// such a block at once, while it is still in that core's cache.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Line by line:
/// 1. By default jemalloc takes fresh pages rather than split a free run that is over 64 times what it
///    needs. A parsed body frees such a run, so each of a burst would add its megabytes to the node.
/// 2. A node mostly waits for memory, and much of that wait is for page tables. To give back part of a
///    huge page breaks it up, so freed memory is kept for a minute.
/// 3. Each arena has its own freed memory, so there are few. Larger caches keep threads off their locks.
const OPTIONS: &CStr = c"lg_extent_max_active_fit:20,\
    thp:always,metadata_thp:auto,dirty_decay_ms:60000,\
    narenas:4,lg_tcache_nslots_mul:3,tcache_nslots_small_max:1000";

#[expect(unsafe_code, reason = "jemalloc reads its options from this symbol, as a C string")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &u8 = &OPTIONS.to_bytes_with_nul()[0];
