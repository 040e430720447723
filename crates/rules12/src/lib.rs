//! The rules of `FORMAT` 12 and 16, frozen: their interpreter, hashes, letter ids and encoding of records.
//!
//! A migrated cluster has records that ran under these, and the audit holds each record to the rules
//! that it ran under. Fuel, the depth of the stack and the words of a refusal all differ from today's.
//! **Change nothing here that a record could show.** It is the released VM less all that only a
//! server needs: it never suspends a program, and claims no ranges of tallies.
//!
//! It shares today's types for values, schemas and objects, since those are stored data too. The frozen
//! export in `fixtures/format12` notices if they drift.

mod footprint;
mod guest;
pub mod hashes;
mod host;
mod ids;
pub mod item;
mod limits;
mod place;
mod post;
mod program;
mod refusal;
mod run;

use hopwire_model::{Claim, Verdict};
use hopwire_vm::{Invocation, Need};

pub use program::{InvalidModule, Program};

/// How a run ended.
pub struct Finished {
    pub verdict: Verdict,
    /// One for each object read unpinned. They say what it appends, and set no bounds on tallies.
    pub claims: Vec<Claim>,
}
