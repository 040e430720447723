//! A node's disk: one write-ahead log, and a store for each replica.
//!
//! ```text
//! one store's directory
//!   manifest              the last checkpoint: what counts of the files below
//!   manifest.copy         the same again
//!   segment-N             entries and records in log order, in compressed blocks
//!   heads-A-B             the open index, for segments A to B: heads, and where entries lie
//!   index-A-B             a closed index: the same, for every object that lived in that period
//!   receipts-A-B          where the records of those segments lie
//!   lasting-A-B           the same for sends with no date, which are kept for good
//!   used-A-B              a short hash of each key in `receipts`, which is kept for good
//!   tombstones-A-B        the objects that they destroyed
//!   dated-A-B             the same for dated ids, until their windows have closed
//!   incoming-*            files of a peer's checkpoint, on their way
//! NAME.lost, beside it    segments that no manifest names, for peers that may need them
//! NAME.kept, beside it    what a repair or a transfer displaced, for the operator
//! ```
//!
//! Logged commands seal segments and close indexes, so every file is the same on every replica.
//! That gives one way to repair a file, to send it, to compare it and to archive it.
//!
//! Replacing the manifest is a store's one commit point. Whatever it does not name counts for
//! nothing at the next start, and the log brings the store forward again.
//!
//! | Module | Runs | Does |
//! |---|---|---|
//! | `store` | on the replica's turn | heads, appends, and asking for cold reads |
//! | `maintainer` | as jobs | every change to a store's files: blocks, runs, merges, repairs |
//! | `files`, `format` | in both | checked reads, the manifest, and what the bytes mean |
//! | `node` | for all stores | the memory budget, the block cache, the queue of jobs |

mod corrected_frame;
mod fault;
mod files;
mod format;
mod frame;
pub mod fs;
mod maintenance;
mod node;
mod owner;
mod room;
mod scrubber;
mod sectors;
mod storage;
mod store;
mod wal;

pub use files::folder::folder_name;
pub use node::bucket::Bucket;
pub use node::jobs::{Job, Pool};
pub use node::options::Options;
pub use owner::Owner;
pub use room::{Room, is_lack_of_room};
pub use storage::{Storage, Usage};
pub use store::FileStore;
pub use store::image::Image;
pub use wal::{EndNote, Wal, WalOptions, WalStats};
