//! The record as a folder of Parquet files, for SQL and for audits without a cluster.
//!
//! ```text
//! manifest.json                  the versions, and each part's end and checksums; written last
//! programs/HASH.wasm             every version that ran
//! transactions/part-N.parquet    one row for each record
//! entries/part-N.parquet         one row for each entry
//! ```
//!
//! Part N of both tables covers the same span of identifiers, and is small enough to read whole.
//!
//! An export may begin after a cut, and is then audited behind those that lead up to that.
//!
//! **Every byte of an export follows from its transactions and its cut**, which are what a digest
//! covers. So the reader need not know what SQL believes of a file. It takes the transactions out,
//! writes them again, and demands the same bytes. One that begins late may also list the versions that
//! ran before it, and an audit holds that list against the past.

mod manifest;
mod pages;
mod part;
mod read;
mod rows;
mod series;
mod table;
mod write;

use std::path::{Path, PathBuf};

use hopwire_model::Digest;

pub(crate) use self::manifest::FirstRuns;
pub use self::read::{Export, file_being_decoded};
use self::rows::{ENTRIES, TRANSACTIONS};
pub use self::series::Series;
use self::table::Table;
pub use self::write::{Exported, Exporter};

const MANIFEST: &str = "manifest.json";
const PROGRAMS: &str = "programs";
const TABLES: [Table; 2] = [TRANSACTIONS, ENTRIES];
const FOLDERS: [&str; 3] = [PROGRAMS, TRANSACTIONS.name, ENTRIES.name];

/// Within the export's folder.
fn part_path(table: &Table, number: usize) -> PathBuf {
    Path::new(table.name).join(format!("part-{number:06}.parquet"))
}

/// Within the export's folder.
fn module_path(hash: Digest) -> PathBuf {
    Path::new(PROGRAMS).join(format!("{hash}.wasm"))
}
