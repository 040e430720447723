//! The log of who changed the cluster, for auditors and operators.

use serde::{Deserialize, Serialize};

use crate::{Client, Error};

/// Some entries of the log of changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangesPage {
    /// Oldest first. A full log drops its oldest entries, so some may be missing before the first.
    pub changes: Vec<LoggedChange>,
    /// The number of the log's last entry, or 0 if it has none.
    pub latest: u64,
}

/// One change to the cluster's programs, tokens, machines or settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedChange {
    /// The first is 1, and none is skipped.
    pub number: u64,
    /// In RFC 3339.
    pub time: String,
    /// `None` for what a node, a new machine or a restore did.
    pub by: Option<Author>,
    /// One word for the sort of change, such as `deploy`.
    pub action: String,
    /// What was done, for people.
    pub what: String,
    /// The tokens that it issued, revoked or made to expire.
    pub tokens: Vec<NamedToken>,
    /// The `hash` of the entry before, or zeros in the first.
    pub previous: String,
    /// Of all the other fields.
    pub hash: String,
}

/// Who made a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The token's role.
    pub role: String,
    /// Whom the token stands for.
    pub name: String,
    /// The token's id.
    pub token: String,
    /// Who holds the token, if it says so.
    pub subject: Option<String>,
}

/// A token that a change was about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedToken {
    /// Names the token, and is no secret.
    pub id: String,
    /// Whom it stands for.
    pub name: String,
}

impl Client {
    /// The entries of the log of changes that follow the one with the number `after`, or the first of them.
    pub async fn changes(&self, after: u64) -> Result<ChangesPage, Error> {
        self.fetch(&format!("/v1/changes?after={after}")).await?.success()?.json()
    }
}
