//! Why an audit could not be finished. What it finds wrong with the record is a finding instead.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use hopwire_model::{AbandonedHistory, Digest, PublicId, StoreError};

use crate::Finding;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "controller {0} has no such replica while one is on a revoked machine; name an earlier one, or wait until it has moved"
    )]
    NoSuchReplica(u16),
    #[error(transparent)]
    Cluster(#[from] hopwire_client::Error),
    #[error("{}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("the audit's work folder cannot be used ({0}); make room, or name a new one")]
    Workspace(String),
    #[error("this work folder cannot be resumed, because {0}; name a new one")]
    CannotResume(&'static str),
    #[error("the module given for program {hash} {reason}; get it from another source")]
    Program { hash: Digest, reason: String },
    #[error("program {hash} could not be run, which says nothing of the record: {reason}")]
    Engine { hash: Digest, reason: String },
    #[error(
        "no verdict: {transaction} cannot be run again, since the cluster lacks the module {hash}; \
         audit an export that has the module, or give a later --from"
    )]
    ModuleLost { hash: Digest, transaction: PublicId },
    #[error("this transaction cannot be run again, since {0}")]
    CannotReplay(String),
    #[error("{0:?} is not a tally of any program: write KIND.FIELD, as in account.balance")]
    NotATally(String),
    #[error(
        "--by names no field of {0} that holds a string, an enum or an id; list one for each kind"
    )]
    NoCurrency(String),
    #[error(
        "--by does not show which field is the currency of {0}; list the field by which it is conserved, or just one field of its kind"
    )]
    UnclearCurrency(String),
    #[error("{what} is beyond the cut {end}; give an earlier one, or read further")]
    BeyondTheCut { what: &'static str, end: PublicId },
    #[error(
        "this export lacks all up to {0}; give the earlier exports too, or audit it with the --work \
         folder that has read them"
    )]
    LacksBeginning(PublicId),
    #[error("an export must begin before it ends")]
    EmptySpan,
    #[error("an object has a field that only a version from before this span names")]
    UnnamedField,
    #[error("abandoned_history: {0}")]
    Abandoned(#[from] AbandonedHistory),
    #[error("{0}; run `hopwire audit` on it")]
    Malformed(Box<Finding>),
    #[error("interrupted")]
    Interrupted,
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        Self::Workspace(match error {
            StoreError::Failed(what) | StoreError::OtherVersion(what) => what,
            StoreError::Damaged(damage) => damage.what,
            other => other.to_string(),
        })
    }
}

/// The cluster has said something that no node would.
pub(crate) fn malformed(what: impl Display) -> Error {
    hopwire_client::Error::Malformed(what.to_string()).into()
}

/// Names the file that an error came from.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Display> At<T> for std::result::Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|reason| Error::File { path: path.into(), reason: reason.to_string() })
    }
}
