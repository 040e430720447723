//! What an operator may ask of the directory, and why it may say no.

use bytes::Bytes;
use hopwire_model::{Digest, NodeId, Time, Topology};
use serde::{Deserialize, Serialize};

use crate::credentials::CREDENTIALS_MAX;
use crate::{Address, Catalog, Credential, Program, QuotaSettings};

const ADDRESS_BYTES_MAX: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Makes a module the current version of the program that it names.
    Deploy { module: Bytes },
    /// Says where the machine that now fills a seat is to be found.
    Relocate { node: NodeId, address: Address },
    /// Issues the credentials that are new, and expires or revokes those that are known.
    Record(Vec<Credential>),
    /// Replaces what was set for a member, or with `None` the defaults for all.
    SetQuotas { member: Option<String>, settings: QuotaSettings },
    /// Lets cluster time follow the wall clocks up to this time, however far ahead it is.
    AllowLeap(Time),
    /// Expires or revokes a token, even one that is not listed yet. It is never short of room.
    Curtail(Credential),
    /// Keeps a version that the directory has lost, for the record that names it. It is not put in force.
    GiveBack { module: Bytes },
    /// Closes the cluster, or opens it.
    SetClosed(bool),
}

/// A command that has been checked as far as it can be outside the log. A module is inspected
/// once, before it is proposed, so replaying the log never depends on what the VM accepts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Deploy(Program),
    Relocate { node: NodeId, address: Address },
    Record(Vec<Credential>),
    SetQuotas { member: Option<String>, settings: QuotaSettings },
    AllowLeap(Time),
    Curtail(Credential),
    GiveBack(Program),
    SetClosed(bool),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// A command may or may not have taken effect. Giving it again is safe.
    #[error("the directory did not answer in time; check that two of its nodes are up, then retry")]
    Unavailable,
}

/// Why a command is not in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("{0}")]
    InvalidModule(String),
    #[error("this version would misread stored objects: {0}")]
    Incompatible(String),
    #[error("the kind \"{kind}\" belongs to the program \"{owner}\"; give yours another name")]
    KindTaken { kind: String, owner: String },
    #[error("this cluster has no node {0}; `hopwire status` lists those it has")]
    NoSuchNode(NodeId),
    #[error("a peer address and a url are both needed, each of at most {ADDRESS_BYTES_MAX} bytes")]
    InvalidAddress,
    #[error("someone else changed {0} at the same time, and theirs is in force; look, then retry")]
    Overtaken(String),
    #[error("a cluster can issue {CREDENTIALS_MAX} tokens in its life; give them longer lifetimes")]
    TooManyTokens,
    #[error("this token was revoked or has expired; ask the operator")]
    Unauthorized,
}

impl Command {
    pub(crate) fn check(self, catalog: &Catalog, topology: Topology) -> Result<Change, Rejection> {
        match self {
            Self::Deploy { module } => inspect(module, catalog).map(Change::Deploy),
            Self::GiveBack { module } => inspect(module, catalog).map(Change::GiveBack),
            Self::Record(credentials) => Ok(Change::Record(credentials)),
            Self::Curtail(credential) => Ok(Change::Curtail(credential)),
            Self::SetQuotas { member, settings } => Ok(Change::SetQuotas { member, settings }),
            Self::AllowLeap(time) => Ok(Change::AllowLeap(time)),
            Self::SetClosed(closed) => Ok(Change::SetClosed(closed)),
            Self::Relocate { node, address } => {
                let fits = |part: &str| (1..=ADDRESS_BYTES_MAX).contains(&part.len());
                if usize::from(node.0) >= topology.nodes().len() {
                    Err(Rejection::NoSuchNode(node))
                } else if !fits(&address.peer) || !fits(&address.url) {
                    Err(Rejection::InvalidAddress)
                } else {
                    Ok(Change::Relocate { node, address })
                }
            }
        }
    }
}

fn inspect(module: Bytes, catalog: &Catalog) -> Result<Program, Rejection> {
    let hash = Digest::of(&module);
    let schema = match catalog.program(hash) {
        Some(known) => known.schema.clone(),
        None => hopwire_vm::inspect(&module)
            .map_err(|error| Rejection::InvalidModule(error.to_string()))?,
    };
    Ok(Program { hash, schema, module })
}
