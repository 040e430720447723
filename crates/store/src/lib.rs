//! A replica's disk.
//!
//! ```text
//! lock                  held while a node runs here
//! data/
//!   log/N-SALT          segments of the Raft log, the only thing synced before an answer
//!   manifest            the last checkpoint: what counts of the files below
//!   manifest.copy       the same again
//!   scrubbed            how far the scrubber has come; only a hint
//!   archive/
//!     history           every entry and record, append-only, and the same on every replica
//!     blocks            a summary of each stretch of `history`
//!     run-N             immutable pieces of the two indexes
//!   archive.lost/       a former `archive`, whose manifests were both lost
//! damaged-N/            a former `data`, set aside because nothing said whose it was
//! ```
//!
//! Replacing the manifest is the archive's one commit point. Whatever it does not name is cut off
//! or deleted at the next start, and the log brings the archive forward again.
//!
//! Damage costs only what is damaged, and the store stays in use meanwhile: see `repair`.

mod appended;
mod block;
mod chain;
mod changes;
mod directory;
mod export;
mod fault;
mod file_store;
mod frame;
mod heads;
mod held_file;
mod history;
mod import;
mod index;
mod log;
mod manifest;
mod repair;
mod saver;
mod saver_link;
mod scan;
mod scanner;
mod sealed;
mod sectors;
mod snapshot;

pub use directory::{OpenError, Opened, Options, open, quarantine};
pub use file_store::FileStore;
pub use log::Log;
