//! Runs a program against objects, and stops it when it needs one that is somewhere else.
//!
//! A [`Machine`] asks a [`World`] for each object that the program touches. If the world has
//! none to give, the running program becomes a [`Continuation`], which any other machine can
//! resume. A program changes nothing: it ends in a verdict and in claims for controllers to vote
//! on. Both are the same wherever, and however often, it was suspended, so an auditor can run it
//! again in one place.
//!
//! A module is checked (`module`), rewritten to count its own fuel and mark its own writes (`meter`)
//! and compiled (`engine`), once for all threads. Each machine keeps one instance of it (`guest`),
//! in which a `run` begins or resumes a transaction, and calls the `host` for all that it needs.
//!
//! A TypeScript program is a `script`. Its code is that of a JavaScript engine, which this crate
//! carries, and its image is what that engine's memory holds once the script has loaded.
//!
//! `docs/guest-abi.md` describes the other side, as a program sees it.

mod compiler;
mod conservation;
mod continuation;
mod declaration;
mod engine;
mod footprint;
mod function;
mod guest;
mod host;
mod index;
pub mod limits;
mod machine;
mod memory;
mod meter;
mod module;
mod patch;
mod place;
mod post;
mod program;
mod read_ahead;
mod refusal;
mod run;
mod script;
mod tally;
mod transaction;

use std::time::Duration;

use hopwire_model::{
    Call, Claim, Digest, Eras, HistoryId, ObjectId, RecentRead, Time, Verdict, Version,
};
use serde::{Deserialize, Serialize};

pub use compiler::Compiler;
pub use continuation::{Continuation, InvalidContinuation};
pub use declaration::parse as parse_schema;
pub use engine::{keep_compiled_code_in, obstacle_to_native_code};
pub use machine::{Interruption, Machine};
pub use module::InvalidModule;
pub use program::{Program, fuel_max, inspect, is_compiled, protocol_needed, reread_schema};
pub use script::{is_on_an_earlier_engine, is_script, module_of_script};

/// All that a program's run depends on, besides the objects it reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invocation {
    pub call: Call,
    pub program: Digest,
    /// The request's own time, the same in all its runs. It dates its letters and its ids, and
    /// no history identifier that it reads at may be later.
    pub time: Time,
    /// What `now()` answers, to the millisecond. It may be changed until the program has asked.
    pub now: Time,
    /// How far from `time` the date of an id that it creates may be.
    pub dated_id_window: Duration,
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

impl Need {
    /// The time of its cut, if that is later than a request of time `requested`. A message that waited
    /// for such a cut to close would miss its `now()`, so its vote checks the read: see [`RecentRead`].
    pub fn recent_cut(&self, requested: Time) -> Option<Time> {
        self.at.map(|cut| cut.time).filter(|&time| time > requested)
    }
}

/// The objects within reach of one machine.
pub trait World {
    /// `None` if the object is not here, or not yet, which suspends the program. A need that has
    /// been met is never asked for again. The first is always the addressed object.
    ///
    /// It is called from within the program, on the same stack.
    fn read(&mut self, need: &Need) -> Option<Version>;

    /// For a query: the cut that all its reads are made at. It may pin none to a later one.
    fn cut(&self) -> Option<HistoryId> {
        None
    }

    /// A program that burns more than this here, without a break, ends in [`Step::Interrupted`].
    fn fuel_allowed(&self) -> Option<u64> {
        None
    }

    /// A line of UTF-8 from a script's `console`. A node drops it.
    fn log(&mut self, _line: &[u8]) {}
}

/// The engine could not carry on, for a reason that another machine need not share, such as a lack
/// of memory.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the WebAssembly engine failed ({0}); run the transaction again")]
pub struct EngineFailure(pub String);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Suspended {
        need: Need,
        continuation: Continuation,
    },
    Finished(Finished),
    /// This is no verdict, and comes only of [`World::fuel_allowed`].
    Interrupted(Interruption),
    /// Nor is this. Treat the run as lost, as if its machine had crashed.
    Failed(EngineFailure),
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
    /// All that the world gave, in order: enough to run the program again.
    pub reads: Vec<(Need, Version)>,
    /// For each of those that is at a cut: whether the program looked at any of its tallies.
    pub saw_tallies: Vec<bool>,
    /// If so, all this holds only in the millisecond that it was told.
    pub called_now: bool,
    /// It tried to create dated ids. After this time, a replica may have forgotten that one was used.
    pub not_after: Option<Time>,
    /// It was refused for a read at an identifier of this time, which is later than its request's. That is a
    /// true answer only at an identifier below the cut.
    pub refused_cut: Option<Time>,
    /// What its appends add to the histories, as a storage quota counts it.
    pub entry_bytes: u64,
    /// It was refused before the program began, and would have been with any arguments.
    pub ignored_arguments: bool,
}

impl Finished {
    /// The call for its record. A caller must not be able to store what it likes by sending to
    /// objects that it may not use.
    pub fn call_to_keep(&self, invocation: &Invocation) -> Call {
        let mut call = invocation.call.clone();
        if self.ignored_arguments {
            call.abridge();
        }
        call
    }

    /// The latest time that its identifier may have. Beyond that it must run again, as a later request.
    pub fn valid_until(&self) -> Option<Time> {
        let before_the_cut = self.refused_cut.map(|cut| Time(cut.0.saturating_sub(1)));
        self.not_after.into_iter().chain(before_the_cut).min()
    }

    /// Invariant: each of these is put to its owner's vote, unless the whole run was at a cut.
    pub fn recent_reads(&self, requested: Time) -> impl Iterator<Item = RecentRead> {
        self.pinned_reads().filter_map(move |(need, version, saw_tallies)| {
            let at = need.recent_cut(requested)?;
            Some(RecentRead::new(need.object.clone(), at, version, saw_tallies))
        })
    }

    /// Each read at a cut, and whether the program looked at any of its tallies.
    pub fn pinned_reads(&self) -> impl Iterator<Item = (&Need, &Version, bool)> {
        let pinned = self.reads.iter().filter(|(need, _)| need.at.is_some());
        let saw_tallies = self.saw_tallies.iter().copied().chain(std::iter::repeat(true));
        pinned.zip(saw_tallies).map(|((need, version), saw)| (need, version, saw))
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
