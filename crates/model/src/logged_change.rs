//! An entry of the log of changes, which says who changed the cluster, when and how.
//!
//! Every field is the text that an auditor is shown, and the hash covers exactly that text. So the
//! directory, a backup and the API share this one form, and it never changes.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::Digest;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedChange {
    /// The first is 1, and none is skipped.
    pub number: u64,
    /// Cluster time, in RFC 3339.
    pub time: CompactString,
    /// `None` if no token of the cluster's made the change.
    pub by: Option<Author>,
    /// One word for the sort of change, such as `deploy`.
    pub action: CompactString,
    pub what: String,
    /// The tokens that it issued, revoked or made to expire.
    pub tokens: Vec<NamedToken>,
    /// The hash of the entry before it, or zeros in the first.
    pub previous: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub role: CompactString,
    pub name: CompactString,
    /// The id of the token.
    pub token: CompactString,
    pub subject: Option<CompactString>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedToken {
    pub id: CompactString,
    pub name: CompactString,
}

impl LoggedChange {
    /// BLAKE3 of its fields, each followed by a line feed, which no field holds.
    pub fn hash(&self) -> Digest {
        let Self { number, time, by, action, what, tokens, previous } = self;
        let by = by.as_ref().map_or([""; 4], |Author { role, name, token, subject }| {
            [role, name, token, subject.as_deref().unwrap_or_default()]
        });
        let number = number.to_string();
        let tokens = tokens.iter().flat_map(|NamedToken { id, name }| [id.as_str(), name]);
        let fields = [previous.as_str(), &number, time].into_iter().chain(by);
        let fields = fields.chain([action.as_str(), what]).chain(tokens);
        Digest::of(String::from_iter(fields.flat_map(|field| [field, "\n"])).as_bytes())
    }

    /// Whether it is the very next entry after `earlier`, and that is as it was when this was made.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.number.checked_sub(1) == Some(earlier.number)
            && self.previous == earlier.hash().to_string()
    }
}
