//! Whom each token stands for. Only the tokens' hashes are kept.
//!
//! A credential can only lose power: its expiry comes nearer, or it is revoked. So commands about
//! it may be repeated and reordered freely. None is ever removed, or a late copy of the command
//! that issued it would bring it back to life.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::{Caller, Digest, Time};
use serde::{Deserialize, Serialize};

use crate::{CatalogVersion, Rejection};

/// Living or not. All of them fit in one message to a node that has none.
pub const CREDENTIALS_MAX: usize = 200_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    /// Of the token.
    pub hash: Digest,
    pub caller: Caller,
    pub issued: Time,
    /// [`Time::MAX`] for never.
    pub expires: Time,
    pub revoked: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Table", into = "Table")]
pub(crate) struct Credentials {
    table: Table,
    last_change: CatalogVersion,
}

/// Shared between versions of the catalog until one of them changes it.
type Table = Arc<BTreeMap<Digest, Dated>>;

impl From<Table> for Credentials {
    fn from(table: Table) -> Self {
        let last_change = table.values().map(|dated| dated.changed_in).max().unwrap_or_default();
        Self { table, last_change }
    }
}

impl From<Credentials> for Table {
    fn from(credentials: Credentials) -> Self {
        credentials.table
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dated {
    credential: Credential,
    changed_in: CatalogVersion,
}

impl Credentials {
    pub fn get(&self, hash: &Digest) -> Option<&Credential> {
        self.table.get(hash).map(|dated| &dated.credential)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Credential> {
        self.table.values().map(|dated| &dated.credential)
    }

    /// Adds those that are new, and curtails those that are known. Says whether any changed.
    pub fn record(
        &mut self,
        credentials: Vec<Credential>,
        changed_in: CatalogVersion,
    ) -> Result<bool, Rejection> {
        let new = credentials.iter().filter(|given| self.get(&given.hash).is_none()).count();
        if new > CREDENTIALS_MAX.saturating_sub(self.table.len()) {
            return Err(Rejection::TooManyTokens);
        }
        let mut has_changed = false;
        for given in credentials {
            has_changed |= self.merge(given, changed_in);
        }
        Ok(has_changed)
    }

    /// The same for one, however full the table is. The only unknown token that comes this way is a
    /// founding one, and each node's configuration has at most one of those.
    pub fn merge(&mut self, given: Credential, changed_in: CatalogVersion) -> bool {
        let known = self.get(&given.hash);
        let credential = Credential {
            expires: known.map_or(given.expires, |known| known.expires.min(given.expires)),
            revoked: given.revoked || known.is_some_and(|known| known.revoked),
            ..known.cloned().unwrap_or(given)
        };
        let is_change = known != Some(&credential);
        if is_change {
            self.adopt([Dated { credential, changed_in }]);
        }
        is_change
    }

    pub fn last_change(&self) -> CatalogVersion {
        self.last_change
    }

    pub fn changed_after(&self, version: CatalogVersion) -> Vec<Dated> {
        self.table.values().filter(|dated| dated.changed_in > version).cloned().collect()
    }

    pub fn adopt(&mut self, changes: impl IntoIterator<Item = Dated>) {
        for dated in changes {
            self.last_change = self.last_change.max(dated.changed_in);
            Arc::make_mut(&mut self.table).insert(dated.credential.hash, dated);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use hopwire_model::Role;

    use super::*;
    use crate::Catalog;
    use crate::command::Change;

    pub fn credential(firm: &str) -> Credential {
        Credential {
            hash: Digest::of(firm.as_bytes()),
            caller: Caller { role: Role::Member, name: firm.into() },
            issued: Time(1),
            expires: Time(100),
            revoked: false,
        }
    }

    #[test]
    fn no_later_command_revives_prolongs_or_promotes_a_token() {
        let issued = credential("acme");
        let curtailed = Credential { expires: Time(50), revoked: true, ..issued.clone() };
        let caller = Caller { role: Role::Operator, name: "acme".into() };
        let promoted = Credential { caller, expires: Time::MAX, ..issued.clone() };
        let mut credentials = Credentials::default();
        let changes = [&issued, &curtailed, &issued, &promoted]
            .map(|given| credentials.record(vec![given.clone()], CatalogVersion(1)).unwrap());
        assert_eq!(changes, [true, true, false, false]);
        assert_eq!(credentials.get(&issued.hash), Some(&curtailed));
    }

    #[test]
    fn a_full_table_still_curtails_the_founding_token() {
        let mut catalog = Catalog::example();
        catalog.record((0..CREDENTIALS_MAX).map(|n| credential(&n.to_string())).collect()).unwrap();
        let founding = Credential { issued: Time(0), ..credential("founder") };
        let revoked = Credential { revoked: true, ..founding.clone() };
        for (curtailed, ended_by) in [(founding, Time(100)), (revoked, Time(0))] {
            let before = catalog.version();
            assert_eq!(catalog.apply(Change::Curtail(curtailed.clone()), before), Ok(()));
            assert!(catalog.has_ended(&curtailed.hash, ended_by) && catalog.version() > before);
        }
        assert_eq!(catalog.record(vec![credential("7")]), Ok(()), "an issue that is repeated");
        assert_eq!(catalog.record(vec![credential("late")]), Err(Rejection::TooManyTokens));
    }

    #[test]
    fn a_full_table_takes_no_new_token_but_still_revokes() {
        let mut credentials = Credentials::default();
        let mut record = |given| credentials.record(given, CatalogVersion(1));
        record((0..CREDENTIALS_MAX).map(|n| credential(&n.to_string())).collect()).unwrap();
        assert_eq!(record(vec![credential("late")]), Err(Rejection::TooManyTokens));
        assert_eq!(record(vec![Credential { revoked: true, ..credential("7") }]), Ok(true));
    }
}
