//! Reads the data folders of a stopped cluster of `FORMAT` 12 or 16, and never writes to them.
//!
//! It yields what a backup holds: a catalog, and each controller's entries and records in identifier
//! order, with the point through which they are complete. Start at [`Cluster`].
//!
//! The encodings and the state machines here are frozen copies of the server's. They describe data
//! that has been released, so they must not follow when the server changes.

mod cluster;
mod controller;
mod directory;
mod disk;
mod encoding;
mod error;
mod folders;
mod group;
mod history;
pub mod item;
mod lineage;
mod log;
mod state_machine;
mod votes;

pub use cluster::Cluster;
pub use controller::{Controller, Doubt};
pub use directory::Listed;
pub use error::{Error, Result};
pub use folders::find;
pub use history::Pages;
pub use votes::Range;
