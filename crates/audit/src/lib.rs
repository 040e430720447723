//! Proves a cluster's record, trusting nothing that the cluster says about it.
//!
//! A [`Source`] gives the record as windows of whole transactions, in identifier order: from a
//! running [`Cluster`], or from an [`Export`]. An [`Audit`] first copies each window's entries
//! into its own archive of the `past`. Every transaction in the window can then be checked on its
//! own, on any core, since the state just before it is there to be read:
//!
//! - `chain`: each of its entries follows the one before it in that object's history.
//! - `replay`: it is whole, and its program, run again, does exactly what was recorded.
//! - `keys`: its idempotency key has not been used before, or not lately.
//!
//! By induction on identifiers, that is the same as running everything again in order. What no
//! replay can notice is a forgery that is consistent throughout. That takes a [`ClusterDigest`]
//! from before the forgery, which the auditor has kept.

mod audit;
mod chain;
mod cluster;
mod compiled;
mod digest;
mod error;
mod export;
mod finding;
mod keys;
mod outcome;
mod past;
mod programs;
mod replay;
mod rules;
mod single;
mod slices;
mod source;
mod stream;
mod summed;
mod sums;
mod workspace;

pub use audit::{Audit, Report};
pub use cluster::Cluster;
pub use digest::{ClusterDigest, KeptDigest};
pub use error::{Error, Result};
pub use export::{Export, Exported, Exporter, Series, file_being_decoded};
pub use finding::{Check, Finding};
pub use keys::{Reuse, Reuses};
pub use outcome::{Difference, Outcome};
pub use programs::Programs;
pub use replay::{EntryAt, replays_as_recorded};
pub use rules::Migration;
pub use single::{Replayed, replay, show};
pub use slices::{Fetcher, Slices};
pub use source::{Headway, Source, Watcher, Window};
pub use sums::{Sum, Total};
