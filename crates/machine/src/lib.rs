//! What a node has on its machine: its configuration, keys, data directory, notes, archive and clocks.
//!
//! Commands that found, restore or inspect a cluster need these without running a node, so this
//! crate depends on neither `hopwire-node` nor `hopwire-server`.

pub mod archive;
pub mod barred;
pub mod boot_note;
pub mod clock;
pub mod config;
pub mod data_dir;
pub mod downloads;
mod error;
pub mod frame;
pub mod joining;
pub mod memory;
pub mod notes;
pub mod personal;
pub mod retries;
pub mod s3;
pub mod tls;

pub use hopwire_directory::{Protocols, SPOKEN, WallOffset};

pub use archive::ObjectArchive;
pub use data_dir::{Copies, DataDir, StoppedDir, found, holds_data};
pub use downloads::Downloads;
pub use error::NodeError;

/// The newest protocol that this build speaks. It covers all that travels between nodes.
pub const PROTOCOL: u32 = hopwire_protocol::VERSION;

/// The last words of a node that is not to be started again.
pub const RETIRED: &str = "this node has been retired, and has set its copies of the data aside";
