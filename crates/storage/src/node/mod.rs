//! What all the stores of a node share.

pub mod bucket;
pub mod budget;
pub mod cache;
pub mod descriptors;
pub mod jobs;
pub mod large_tables;
pub mod options;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use self::budget::Budget;
use self::cache::Cache;
use self::descriptors::Descriptors;
use self::jobs::Jobs;
use self::large_tables::LargeTables;
use self::options::Options;
use crate::files::residents::Residents;
use crate::files::twins::Twins;
use crate::fs::FileSystem;

pub struct Resources {
    pub fs: Arc<dyn FileSystem>,
    pub options: Options,
    pub budget: Arc<Budget>,
    pub cache: Cache,
    pub large_tables: LargeTables,
    pub residents: Residents,
    pub descriptors: Descriptors,
    pub jobs: Arc<Jobs>,
    /// Names files and folders. Being the node's, it keeps a job that outlives its store from
    /// writing to a file of that store's next life.
    pub next_serial: AtomicU64,
    pub counters: Counters,
    /// The folder of every store that this process has opened.
    pub opened: Mutex<BTreeSet<PathBuf>>,
    pub twins: Twins,
}

/// Since the node started.
#[derive(Default)]
pub struct Counters {
    pub written_bytes: AtomicU64,
    pub cold_reads: AtomicU64,
    pub archive_gets: AtomicU64,
    pub archive_failures: AtomicU64,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in storage stops the node")
}
