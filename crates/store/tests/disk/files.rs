//! Test directories, and ways to spoil them.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_store::{Opened, Options};

pub const RETENTION: Duration = Duration::from_nanos(4000);

/// Sizes at which a short test evicts, seals, recycles and forgets all the time.
pub fn tiny() -> Options {
    Options {
        owner: Default::default(),
        group: hopwire_store::Owner::named(b"group"),
        receipt_retention: RETENTION,
        cache_bytes: 0,
        log_segment_bytes: 1500,
        block_bytes: 2000,
        is_scratch: false,
        scrub_bytes_per_second: None,
        room: Default::default(),
    }
}

pub fn open(dir: &Path) -> Opened {
    hopwire_store::open(dir, tiny()).unwrap()
}

/// Every file under `dir`, in order.
pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

/// The contents of a directory, to be put back after each injury.
pub struct Image(pub Vec<(PathBuf, Vec<u8>)>);

impl Image {
    pub fn of(dir: &Path) -> Self {
        Self(files_under(dir).into_iter().map(|p| (p.clone(), fs::read(p).unwrap())).collect())
    }

    pub fn restore(&self, dir: &Path) {
        fs::remove_dir_all(dir).unwrap();
        for (path, bytes) in &self.0 {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

/// In memory where there is such a place: these tests sync thousands of times and cut no power.
pub fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
