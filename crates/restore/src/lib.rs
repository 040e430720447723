//! Makes a new cluster at one cut, from a backup, from surviving data folders, or from both.
//!
//! [`Sources`] opens and checks them, [`Cut`] finds how far all keys are complete, and [`restore`]
//! streams every transaction once: to the new disks up to the cut, and to the members' lists above it.
//! Only `writer` knows how today's server stores anything. journal/restoring-to-one-cut.md has the reasons.

mod catalog;
mod cut;
mod error;
mod lists;
mod restoring;
mod sources;
mod transactions;
mod writer;

pub use cut::{Cut, Reach};
pub use error::{Error, Result};
pub use lists::{Halves, Tally};
pub use restoring::{Progress, Restored, restore};
pub use sources::{Settings, Sources};
pub use writer::{Destination, eras_of, history_id};
