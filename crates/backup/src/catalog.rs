//! What a cluster knows besides its histories. A backup keeps only the newest, and a restore never
//! cuts it back, or a revoked token would return.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{LoggedChange, TokenAttributes};
use serde::{Deserialize, Serialize};

use crate::{Hash, Id};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Rises with each change. Of two catalogs of one cluster, the higher has all of the lower.
    pub version: u64,
    pub settings: Settings,
    /// Every version that was ever deployed. Each has its module in the backup.
    pub programs: Vec<Program>,
    /// Every token without attributes that was ever issued.
    pub tokens: Vec<Token>,
    /// The others. A release from before scopes skips the fields that it does not know. If it copies this
    /// catalog from a cluster, it must lose these tokens whole, and not keep them without their scopes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tokens_with_attributes: Vec<Token>,
    /// The log of changes, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<LoggedChange>,
    pub quotas: Vec<Quota>,
    /// One for each restore in the cluster's past, oldest first.
    pub eras: Vec<Era>,
    /// In a cluster that was migrated, the transactions up to here ran under the rules of `FORMAT` 12.
    /// A backup whose items are in that format's encoding leaves it out, since all of them did.
    #[serde(default)]
    pub format12_through: Id,
}

/// From the cluster's configuration, as defaults for the cluster that is restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub controllers: u16,
    /// `spread` or `homed`.
    pub placement: String,
    pub receipt_retention: Duration,
    /// Of the operator's token that the configuration names. It may be missing from the tokens,
    /// or be revoked there. Any other operator's token that was issued at time zero has no power.
    pub founding_token: Hash,
    /// `None` from a release that had no dated ids.
    #[serde(default)]
    pub dated_id_window: Option<Duration>,
    /// `false` from a release that did not record it.
    #[serde(default)]
    pub tls: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub name: String,
    /// Of its module, which holds its schema.
    pub hash: Hash,
    /// Whether it is the current version of the program with this name.
    pub in_force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// The token itself is kept nowhere.
    pub hash: Hash,
    pub role: Role,
    pub name: String,
    /// Cluster time, in nanoseconds.
    pub issued: u64,
    /// The same, or `u64::MAX` for never.
    pub expires: u64,
    pub revoked: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attributes: Option<Arc<TokenAttributes>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Operator,
    Auditor,
    Member,
    Monitor,
}

/// What an operator has set. `None` leaves a quota to the default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// `None` for every member.
    pub member: Option<String>,
    pub fuel_per_second: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub connections: Option<u64>,
    #[serde(default)]
    pub storage_bytes: Option<u64>,
}

/// The part of a cluster's history that follows one restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredEra")]
pub struct Era {
    /// Where the restore cut the era before.
    pub after: Id,
    /// Drawn by the restore. Clients see it at the end of this era's identifiers.
    pub tag: u64,
    /// The transactions up to here ran before the restore. It is never below `after`.
    pub kept_through: Id,
}

#[derive(Deserialize)]
struct StoredEra {
    after: Id,
    tag: u64,
    /// `FORMAT` 16 left it out, since its restores kept nothing above their cuts.
    kept_through: Option<Id>,
}

impl From<StoredEra> for Era {
    fn from(StoredEra { after, tag, kept_through }: StoredEra) -> Self {
        Self { after, tag, kept_through: kept_through.unwrap_or(after) }
    }
}

impl Catalog {
    pub fn all_tokens(&self) -> impl Iterator<Item = &Token> {
        self.tokens.iter().chain(&self.tokens_with_attributes)
    }

    /// The first [`crate::VERSION`] whose readers lose nothing of it. Until an upgrade is finished that
    /// is the one before, so the cluster can still go back to the earlier release with its backup.
    pub(crate) fn least_version(&self) -> u32 {
        if self.tokens_with_attributes.is_empty() && self.changes.is_empty() { 1 } else { 2 }
    }

    /// Something of `earlier` that this lacks, and that no later catalog of one cluster could.
    pub(crate) fn first_lost_of(&self, earlier: &Self) -> Option<String> {
        let has_program = |hash| self.programs.iter().any(|it| it.hash == hash);
        if let Some(lost) = earlier.programs.iter().find(|it| !has_program(it.hash)) {
            return Some(format!("version {} of the program {}", lost.hash, lost.name));
        }
        let tokens = BTreeMap::from_iter(self.all_tokens().map(|it| (it.hash, it)));
        let is_kept = |old: &Token| {
            let new = tokens.get(&old.hash);
            new.is_some_and(|new| new.expires <= old.expires && new.revoked >= old.revoked)
        };
        if let Some(lost) = earlier.all_tokens().find(|it| !is_kept(it)) {
            return Some(format!("the latest change to a token of {}", lost.name));
        }
        if let Some(last) = earlier.changes.last() {
            // It may since have been dropped for room, and then only later ones are left.
            let same_or_later = self.changes.iter().find(|it| it.number >= last.number);
            if same_or_later.is_none_or(|it| it.number == last.number && it != last) {
                return Some(format!("entry {} of the log of changes", last.number));
            }
        }
        (self.version < earlier.version).then(|| format!("catalog version {}", earlier.version))
    }
}
