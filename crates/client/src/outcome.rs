//! The five ways in which a send can end.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Error, Response};

/// How a send ended. It serializes as the API writes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
#[must_use = "only `Committed` means that the transaction was saved"]
pub enum Outcome {
    /// Saved. A resend with the same key gets the same identifier and result.
    Committed(Committed),
    /// The program said no, or trapped. A resend gets this answer while its key is remembered.
    Refused(Refused),
    /// Nothing was applied. It may succeed if sent again.
    Aborted(Problem),
    /// It may or may not have been applied. Resend with the same key to find out.
    Unknown(Problem),
    /// Bad input. Nothing was applied, and sending it again will not help.
    Rejected(Problem),
}

/// A transaction that was saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    /// Its place in the serial order. Identifiers compare as strings.
    pub history_id: String,
    /// That identifier's time, in RFC 3339.
    #[serde(default)]
    pub committed_at: String,
    /// What the program returned.
    #[serde(default)]
    pub result: Value,
    /// How many times the program moved between controllers.
    pub hops: u32,
    /// How many times it ran before it committed.
    pub attempts: u32,
    /// An earlier send of this key settled it, and the last one changed nothing.
    #[serde(default)]
    pub from_receipt: bool,
    /// The node of each stop, in order. Empty for members, and if the answer is from a receipt.
    #[serde(default)]
    pub route: Vec<String>,
    /// The controller of each of those stops.
    #[serde(default)]
    pub controllers: Vec<u16>,
}

/// A transaction that its program turned down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refused {
    /// The program's own code, such as `insufficient_funds`, or the name of a trap or limit.
    pub code: String,
    /// For people.
    #[serde(default)]
    pub message: String,
    /// The place in the serial order at which the refusal is right.
    pub history_id: String,
    /// How many times the program moved between controllers.
    pub hops: u32,
    /// How many times it ran.
    pub attempts: u32,
    /// An earlier send of this key settled it, and the last one changed nothing.
    #[serde(default)]
    pub from_receipt: bool,
    /// The node of each stop, in order. Empty for members, and if the answer is from a receipt.
    #[serde(default)]
    pub route: Vec<String>,
    /// The controller of each of those stops.
    #[serde(default)]
    pub controllers: Vec<u16>,
}

/// Why a request was not settled.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    /// The HTTP status, or `None` if no node answered.
    #[serde(skip)]
    pub status: Option<u16>,
    /// How long the node asks to be left alone. Calls that try again by themselves obey it.
    #[serde(skip)]
    pub retry_after: Option<Duration>,
    /// Stable, for programs: `contended`, `unreachable`, `overloaded` and so on.
    pub code: String,
    /// For people.
    #[serde(default)]
    pub message: String,
    /// The object at fault, where one is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object: Option<String>,
    /// The controller at fault, where one is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controller: Option<u16>,
    /// With `overloaded`: `disk_space`, `split`, or a quota such as `fuel_quota`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<String>,
}

impl Outcome {
    /// Committed or refused: the key has its final answer.
    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Committed(_) | Self::Refused(_))
    }

    /// The history identifier of a settled request.
    pub fn history_id(&self) -> Option<&str> {
        match self {
            Self::Committed(Committed { history_id, .. })
            | Self::Refused(Refused { history_id, .. }) => Some(history_id),
            _ => None,
        }
    }

    /// The code of anything but a commit.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Committed(_) => None,
            Self::Refused(refused) => Some(&refused.code),
            Self::Aborted(problem) | Self::Unknown(problem) | Self::Rejected(problem) => {
                Some(&problem.code)
            }
        }
    }

    pub(crate) fn from_response(response: &Response) -> Self {
        let outcome = match response.status {
            200 => response.json().map(Self::Committed),
            422 => response.json().map(Self::Refused),
            // Only a node's own word proves that nothing was applied: a proxy's 503 does not.
            429 | 503 => response.problem().map(Self::Aborted),
            400..=499 => response.problem().map(Self::Rejected),
            _ => response.problem().map(Self::Unknown),
        };
        outcome.unwrap_or_else(Self::from_error)
    }

    pub(crate) fn from_error(error: Error) -> Self {
        let problem = |code: &str| Problem {
            code: code.to_owned(),
            message: error.to_string(),
            ..Problem::default()
        };
        match error {
            Error::Unreachable { .. } => Self::Aborted(problem("unreachable")),
            Error::NoUrls
            | Error::InvalidUrl(_)
            | Error::InvalidText(_)
            | Error::InvalidAuthority { .. } => Self::Rejected(problem("invalid_request")),
            Error::NoAnswer { .. } | Error::Answered(_) | Error::Malformed(_) => {
                Self::Unknown(problem("no_answer"))
            }
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Committed(commit) => write!(f, "committed at {}", commit.history_id),
            Self::Refused(Refused { code, message, .. }) if message.is_empty() => {
                write!(f, "refused: {code}")
            }
            Self::Refused(Refused { code, message, .. }) => {
                write!(f, "refused: {message} ({code})")
            }
            Self::Aborted(problem) => write!(f, "aborted: {problem}"),
            Self::Unknown(problem) => write!(f, "unknown: {problem}"),
            Self::Rejected(problem) => write!(f, "rejected: {problem}"),
        }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}
