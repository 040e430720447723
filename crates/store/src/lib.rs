//! A replica's disk.
//!
//! ```text
//! lock                  held while a node runs here
//! data/
//!   log/N-SALT-OWNER    segments of the Raft log, the only thing synced before an answer
//!   log.end             a note of where the log ends
//!   manifest            the last checkpoint: what counts of the files below
//!   manifest.copy       the same again
//!   scrubbed            how far the scrubber has come; only a hint
//!   archive/
//!     history           every entry and record, append-only, and the same on every replica
//!     blocks            a summary of each stretch of `history`
//!     *.aside           what belongs in those two, but beside a sector that cannot be read
//!     run-N             immutable pieces of the two indexes
//! ```
//!
//! Replacing the manifest is the archive's one commit point. The next start counts nothing that it
//! does not name, and the log brings the archive forward again.
//!
//! Damage costs only what is damaged, and the store stays in use meanwhile: see `repair`.

mod appended;
mod block;
mod chain;
mod changes;
mod cloning;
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
mod item;
mod leftovers;
mod log;
mod lost_keys;
mod manifest;
mod outline;
mod owner;
mod repair;
mod room;
mod saver;
mod saver_link;
mod scan;
mod scanner;
mod sealed;
mod sectors;
mod snapshot;
mod sparing_file;
#[cfg(test)]
mod worn;

pub use cloning::clone_checkpoint;
pub use directory::{OpenError, Opened, Options, keep_log, open, sync_path};
pub use file_store::FileStore;
pub use log::Log;
pub use owner::Owner;
pub use room::{Patience, Room};
pub use sectors::read_from_device;
