//! Makes a new cluster at one cut, from a backup, from surviving data folders, or from both.
//!
//! [`Sources`] opens and checks them, [`Cut`] finds how far all keys are complete, and [`restore`]
//! streams every transaction once: to the new disks as far as it can be kept, and then to the members' lists.
//! Only `disks` and `writer` know how a server stores anything. journal/restoring-to-one-cut.md has the reasons.

mod catalog;
mod cut;
mod disks;
mod error;
mod lists;
mod replaying;
mod restoring;
mod sources;
mod terms;
mod transactions;
mod writer;

pub use cut::{Cut, Reach};
pub use error::{Error, Result};
pub use lists::{Halves, Tally};
pub use restoring::{Progress, Restored, restore};
pub use sources::{Settings, Sources};
pub use terms::{eras_of, history_id};
pub use writer::{Destination, Outdated};
