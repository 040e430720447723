//! One node as a process: everything with I/O around [`hopwire_node::Node`].
//!
//! | Threads | What they do |
//! |---|---|
//! | `worker`, one for each core and one more | Read peers' sockets, run the node's turns, write to peers |
//! | `http`, one for every three cores, and eight at most | Serve clients |
//! | `log` | Writes and syncs the log that all the replicas share |
//! | `storage`, `archive` | Checkpoints, cold reads and uploads, at a lower priority |
//! | `indexer` | Keeps indexes and watched changes, if any program declares them |
//! | `stderr` | Writes log lines to a pipe, a socket or a terminal |
//! | `speed` | Measures the processor time that is withheld from the node |
//! | The main one | Dials and accepts peers, and waits for a signal |
//! | `replicas`, `chores`, `progress`, `renewal` | Start replicas, watch the disk, tell the operator, and renew the certificate |
//!
//! Follow a payment through `api::objects::send`, `handle`, `pool` and `host`, from there to `peer` and
//! `log_thread`, and back through `answers`. Every hand-off on that way obeys `batching`.

mod answers;
mod api;
mod batching;
mod booting;
mod chores;
mod confirming;
pub mod console;
mod descriptors;
mod disk_space;
mod handle;
mod host;
mod http_threads;
mod indexing;
mod listener;
mod log_ration;
mod log_thread;
mod metrics;
mod observe;
mod peer;
mod pool;
mod process;
mod processor_time;
mod progress;
mod readiness;
mod renewal;
mod replica_sizes;
mod replicas;
pub mod stderr;
mod verdicts;
mod wire;

pub use api::{error_codes, forbid_caching};
pub use booting::BootNotes;
pub use confirming::{BackupEnd, Confirmation, ReadBackup};
pub use descriptors::raise_limit as allow_many_open_files;
pub use hopwire_directory::ClosureName;
pub use observe::{OtlpEndpoint, TraceOptions};
pub use process::{NodeOptions, run};
