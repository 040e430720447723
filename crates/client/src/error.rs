//! Why a call other than a send gave no answer.

use crate::Problem;

/// Why a read or an operator's call failed. A send reports an [`Outcome`](crate::Outcome) instead.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The client was given no node to talk to.
    #[error("give the URL of at least one node")]
    NoUrls,
    /// A node's URL cannot be used.
    #[error("{0:?} is not a node's URL: write it as https://HOST:PORT, or http:// without TLS")]
    InvalidUrl(String),
    /// The file of certificates to trust cannot be used.
    #[error("cannot trust {path} ({reason}); give the cluster's tls/ca.pem")]
    InvalidAuthority {
        /// The file.
        path: std::path::PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A token, key or path cannot be carried by HTTP.
    #[error("HTTP cannot carry the {0}: keep it short, and use printable ASCII")]
    InvalidText(&'static str),
    /// The request was never sent.
    #[error("cannot connect to {url}: {reason}; check the URL, and that the node is running")]
    Unreachable {
        /// The node that was tried.
        url: String,
        /// What the network said.
        reason: String,
    },
    /// The request may have arrived, but no usable answer came back.
    #[error("no answer from {url}: {reason}; try again, or try another node")]
    NoAnswer {
        /// The node that was asked.
        url: String,
        /// What went wrong.
        reason: String,
    },
    /// The node answered with an error.
    #[error("{0}")]
    Answered(Box<Problem>),
    /// The answer is not one that a Hopwire node gives.
    #[error("cannot understand the answer ({0}); check that the URL is a Hopwire node's")]
    Malformed(String),
}

impl Error {
    /// The node's explanation, if a node answered.
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Answered(problem) => Some(problem),
            _ => None,
        }
    }
}
