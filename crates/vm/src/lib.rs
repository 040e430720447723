//! Runs a program against objects, and stops it when it needs one that is somewhere else.
//!
//! A [`Machine`] asks a [`World`] for each object that the program touches. If the world has
//! none to give, the running program becomes a [`Continuation`], which any other machine can
//! resume. A program changes nothing: it ends in a verdict and in claims for controllers to vote
//! on. Both are the same wherever, and however often, it was suspended, so an auditor can run it
//! again in one place.
//!
//! `docs/guest-abi.md` describes the other side, as a program sees it.

mod continuation;
mod declaration;
mod footprint;
mod guest;
mod host;
mod index;
pub mod limits;
mod machine;
mod patch;
mod place;
mod post;
mod program;
mod read_ahead;
mod refusal;
mod tally;

use hopwire_model::{Call, Claim, Digest, Eras, HistoryId, ObjectId, Time, Verdict, Version};
use serde::{Deserialize, Serialize};

pub use continuation::{Continuation, InvalidContinuation};
pub use machine::Machine;
pub use program::{InvalidModule, inspect};

/// All that a program's run depends on, besides the objects it reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invocation {
    pub call: Call,
    pub program: Digest,
    /// The request's own time, the same in all its runs. It names the letters that it sends, and
    /// is the latest at which it may read.
    pub time: Time,
    /// What `now()` answers, to the millisecond. It may be changed until the program has asked.
    pub now: Time,
    /// They say which identifiers name this cluster's past.
    pub eras: Eras,
}

/// An object that a program wants to read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Need {
    pub object: ObjectId,
    /// The cut that the read is pinned to, or `None` for the latest version.
    pub at: Option<HistoryId>,
}

/// The objects within reach of one machine.
pub trait World {
    /// `None` if the object is not here, or not yet, which suspends the program. A need that has
    /// been met is never asked for again. The first is always the addressed object.
    fn read(&mut self, need: &Need) -> Option<Version>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Suspended { need: Need, continuation: Continuation },
    Finished(Finished),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    pub verdict: Verdict,
    /// One for each object read unpinned, the addressed object first. Those of a refusal keep
    /// their revisions and ranges, and change nothing.
    pub claims: Vec<Claim>,
    /// For a refusal: the objects that it would have created. It never leaves the machine that ran it.
    #[serde(skip)]
    pub unmade: Vec<ObjectId>,
    /// For a refusal: its claims, had it returned where it refused. Nor does this leave the machine.
    #[serde(skip)]
    pub forgone: Vec<Claim>,
    /// All that the world gave, in order: enough to run the program again.
    pub reads: Vec<(Need, Version)>,
    /// If so, all this holds only in the millisecond that it was told.
    pub called_now: bool,
    /// It was refused before the program began, and would have been with any arguments.
    pub ignored_arguments: bool,
}

impl Finished {
    pub fn is_refusal(&self) -> bool {
        matches!(self.verdict, Verdict::Refused { .. })
    }

    /// The call for its record. A caller must not be able to store what it likes by sending to
    /// objects that it may not use.
    pub fn call_to_keep(&self, invocation: &Invocation) -> Call {
        let mut call = invocation.call.clone();
        if self.ignored_arguments {
            call.abridge();
        }
        call
    }

    /// The objects that it creates, or would have if it had not been refused.
    pub fn tried_to_create(&self) -> impl Iterator<Item = &ObjectId> {
        let created = self.claims.iter().filter(|claim| claim.creates());
        created.map(|claim| &claim.object).chain(&self.unmade)
    }

    /// Each claim with the version that it was made from.
    pub fn claims_with_reads(&self) -> impl Iterator<Item = (&Claim, &Version)> {
        let unpinned = self.reads.iter().filter(|(need, _)| need.at.is_none());
        self.claims.iter().zip(unpinned.map(|(_, version)| version))
    }
}
