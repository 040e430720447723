//! Makes a new cluster at one cut, from a backup, from surviving data folders, or from both.
//!
//! [`Sources`] opens and checks them, [`Cut`] finds how far all keys are complete, and [`restore`]
//! streams every transaction once: to the new disks as far as it can be kept, and then to the members' lists.
//! [`prepare`] does that pass ahead of time, so that a restore on what is [`Prepared`] streams only the rest.
//! Only `disks` and `writer` know how a server stores anything. journal/restoring-to-one-cut.md has the reasons.

mod base;
mod catalog;
mod cut;
mod disks;
mod error;
mod lists;
mod preparing;
mod replaying;
mod restoring;
mod seams;
mod sources;
mod terms;
mod transactions;
mod writer;

pub use base::Prepared;
pub use cut::{Cut, Reach};
pub use error::{Error, Result};
pub use lists::{Halves, Tally};
pub use preparing::{Preparation, Standing, prepare};
pub use restoring::{Progress, Restored, restore};
pub use sources::{Settings, Sources};
pub use terms::{eras_of, history_id};
pub use writer::{Destination, Outdated};
