//! The record as a folder of Parquet files, for SQL and for audits without a cluster.
//!
//! ```text
//! manifest.json                  the cut, and each part's end and checksums; written last
//! programs/HASH.wasm             every version
//! transactions/part-N.parquet    one row for each record
//! entries/part-N.parquet         one row for each entry
//! ```
//!
//! Part N of both tables covers the same span of identifiers, and is small enough to read whole.

mod read;
mod rows;
mod table;
mod write;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use self::read::Export;
use self::table::Table;
pub use self::write::{Exported, Exporter};

const FORMAT: u32 = 1;
const MANIFEST: &str = "manifest.json";

#[derive(Serialize, Deserialize)]
struct Manifest {
    format: u32,
    programs: Vec<String>,
    /// In order. The last ends at the export's cut.
    parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
struct Part {
    through: String,
    /// The BLAKE3 hashes of its two files. They catch accidents; a forger can make them good.
    transactions: String,
    entries: String,
}

fn part_path(dir: &Path, table: &Table, number: usize) -> PathBuf {
    dir.join(table.name).join(format!("part-{number:06}.parquet"))
}

fn module_path(dir: &Path, hash: &str) -> PathBuf {
    dir.join("programs").join(format!("{hash}.wasm"))
}
