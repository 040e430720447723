//! Whom each token stands for. Only the tokens' hashes are kept.
//!
//! A credential can only lose power: its expiry comes nearer, or it is revoked. So commands about
//! it may be repeated and reordered freely. None is ever removed, or a late copy of the command
//! that issued it would bring it back to life.

mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use compact_str::CompactString;
use hopwire_model::encoding::encode;
use hopwire_model::{Caller, Digest, Role, Scope, Time, TokenAttributes};
use serde::{Deserialize, Serialize};

use self::stored::Stored;
use crate::{CatalogVersion, Rejection};

/// Living or not. All of them fit in one message to a node that has none.
pub const CREDENTIALS_MAX: usize = 200_000;
/// For the attributes of all credentials together, so that they fit in that message too.
pub const ATTRIBUTE_BYTES_MAX: usize = 16 << 20;
/// How many tokens one with [`Scope::Tokens`] may issue in its life. Each uses up room for good.
pub const CHILDREN_MAX: usize = 20;
const ID_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Credential {
    /// Of the token.
    pub hash: Digest,
    pub caller: Caller,
    pub issued: Time,
    /// [`Time::MAX`] for never.
    pub expires: Time,
    pub revoked: bool,
    /// Only once [`crate::since::SCOPES`] is in force may a credential have any.
    pub attributes: Option<Arc<TokenAttributes>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Table", into = "Table")]
pub(crate) struct Credentials {
    table: Table,
    last_change: CatalogVersion,
    summary: Arc<Summary>,
}

/// Shared between versions of the catalog until one of them changes it.
type Table = Arc<BTreeMap<Digest, Dated>>;

/// What the table's attributes add up to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Summary {
    /// Each parent's hash with each of its children's.
    children: BTreeSet<(Digest, Digest)>,
    scoped_operators: BTreeSet<CompactString>,
    attribute_bytes: usize,
}

/// Names a token, and is no secret.
pub fn token_id(hash: &Digest) -> String {
    hex::encode(&hash.0[..ID_BYTES])
}

impl Credential {
    /// That of the token in a node's `cluster.toml`.
    pub fn founding(hash: Digest) -> Self {
        let caller = Caller { role: Role::Operator, name: "operator".into() };
        Self { hash, caller, issued: Time(0), expires: Time::MAX, revoked: false, attributes: None }
    }

    /// `None` for a token that may do all that its role allows.
    pub fn scopes(&self) -> Option<&[Scope]> {
        self.attributes.as_ref()?.scopes.as_deref()
    }

    pub fn subject(&self) -> Option<&str> {
        self.attributes.as_ref()?.subject.as_deref()
    }

    pub fn parent(&self) -> Option<Digest> {
        self.attributes.as_ref()?.parent
    }

    fn attribute_bytes(&self) -> usize {
        self.attributes.as_ref().map_or(0, |attributes| encode(attributes).len())
    }

    fn ending_no_later_than(self, other: &Self) -> Self {
        let (expires, revoked) = (self.expires.min(other.expires), self.revoked || other.revoked);
        Self { expires, revoked, ..self }
    }
}

impl Summary {
    fn add(&mut self, new: &Credential) {
        self.children.extend(new.parent().map(|parent| (parent, new.hash)));
        if new.caller.role == Role::Operator && new.scopes().is_some() {
            self.scoped_operators.insert(new.caller.name.clone());
        }
        self.attribute_bytes += new.attribute_bytes();
    }
}

impl From<Table> for Credentials {
    fn from(table: Table) -> Self {
        let last_change = table.values().map(|dated| dated.changed_in).max().unwrap_or_default();
        let mut summary = Summary::default();
        table.values().for_each(|dated| summary.add(&dated.credential));
        Self { table, last_change, summary: summary.into() }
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

    pub fn children_of(&self, parent: Digest) -> impl Iterator<Item = &Credential> {
        let pairs = self.summary.children.range((parent, Digest::default())..);
        pairs.take_while(move |(of, _)| *of == parent).filter_map(|(_, child)| self.get(child))
    }

    pub fn has_scoped_operator(&self, name: &str) -> bool {
        self.summary.scoped_operators.contains(name)
    }

    /// Adds those that are new, and curtails those that are known. Says whether any changed.
    pub fn record(
        &mut self,
        credentials: Vec<Credential>,
        changed_in: CatalogVersion,
    ) -> Result<bool, Rejection> {
        self.check_room_for(&credentials)?;
        let mut has_changed = false;
        for given in credentials {
            has_changed |= self.merge(given, changed_in);
        }
        Ok(has_changed)
    }

    pub fn check_room_for(&self, credentials: &[Credential]) -> Result<(), Rejection> {
        let new = Vec::from_iter(credentials.iter().filter(|it| self.get(&it.hash).is_none()));
        if new.len() > CREDENTIALS_MAX.saturating_sub(self.table.len()) {
            return Err(Rejection::TooManyTokens);
        }
        let mut children = BTreeMap::new();
        for parent in new.iter().filter_map(|it| it.parent()) {
            let count = children.entry(parent).or_insert_with(|| self.children_of(parent).count());
            *count += 1;
            if *count > CHILDREN_MAX {
                return Err(Rejection::TooManyChildren);
            }
        }
        let bytes: usize = new.iter().map(|it| it.attribute_bytes()).sum();
        if bytes > ATTRIBUTE_BYTES_MAX.saturating_sub(self.summary.attribute_bytes) {
            return Err(Rejection::TooManyScopes);
        }
        Ok(())
    }

    /// The same for one, however full the table is. The only unknown token that comes this way is a
    /// founding one, and each node's configuration has at most one of those.
    ///
    /// A child ends no later than its parent, whichever of the two comes first. The table itself says
    /// so, and whoever looks up a token need not know that it has a parent.
    pub fn merge(&mut self, given: Credential, changed_in: CatalogVersion) -> bool {
        let known = self.get(&given.hash);
        let mut credential = known.unwrap_or(&given).clone().ending_no_later_than(&given);
        if let Some(parent) = credential.parent().and_then(|parent| self.get(&parent)) {
            credential = credential.ending_no_later_than(parent);
        }
        if known == Some(&credential) {
            return false;
        }
        let curtailed = self.children_of(credential.hash).filter_map(|child| {
            Some(child.clone().ending_no_later_than(&credential)).filter(|it| it != child)
        });
        let changed = Vec::from_iter(curtailed).into_iter().chain([credential]);
        self.adopt(changed.map(|credential| Dated { credential, changed_in }));
        true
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
            if dated.credential.attributes.is_some() && self.get(&dated.credential.hash).is_none() {
                Arc::make_mut(&mut self.summary).add(&dated.credential);
            }
            Arc::make_mut(&mut self.table).insert(dated.credential.hash, dated);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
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
            attributes: None,
        }
    }

    pub fn scoped(firm: &str, scopes: &str) -> Credential {
        let scopes = Some(scopes.split(',').map(|scope| scope.parse().unwrap()).collect());
        let attributes = TokenAttributes { scopes, ..TokenAttributes::default() };
        Credential { attributes: Some(attributes.into()), ..credential(firm) }
    }

    pub fn child(parent: &Credential, number: usize) -> Credential {
        let (scopes, hash) = (Some(vec![Scope::Read(None)]), Digest::of(&number.to_le_bytes()));
        let attributes = TokenAttributes { scopes, subject: None, parent: Some(parent.hash) };
        Credential { hash, attributes: Some(attributes.into()), ..parent.clone() }
    }

    #[test]
    fn no_later_command_takes_away_a_tokens_scopes() {
        let mut catalog = Catalog::example();
        catalog.record(vec![scoped("acme", "read")]).unwrap();
        catalog.record(vec![credential("acme"), scoped("acme", "send")]).unwrap();
        assert_eq!(Vec::from_iter(catalog.credentials()), [&scoped("acme", "read")]);
    }

    #[test]
    fn a_child_ends_with_its_parent_in_whatever_order_the_commands_come() {
        let (parent, other) = (scoped("acme", "read,tokens"), scoped("bolt", "read,tokens"));
        let (own, others) = (child(&parent, 1), child(&other, 2));
        let ended = Credential { expires: Time(50), revoked: true, ..parent.clone() };
        for order in [[&parent, &own, &ended], [&parent, &ended, &own], [&own, &ended, &parent]] {
            let mut catalog = Catalog::example();
            for given in [&other, &others].into_iter().chain(order) {
                catalog.record(vec![given.clone()]).unwrap();
            }
            let expected = Credential { expires: Time(50), revoked: true, ..own.clone() };
            assert_eq!(catalog.credential(&own.hash), Some(&expected));
            assert_eq!(catalog.credential(&others.hash), Some(&others));
        }
    }

    #[test]
    fn a_token_has_twenty_children_in_its_life_even_if_they_are_revoked() {
        let (parent, mut catalog) = (scoped("acme", "read,tokens"), Catalog::example());
        let revoked = |number| Credential { revoked: true, ..child(&parent, number) };
        catalog.record((1..CHILDREN_MAX).map(revoked).chain([parent.clone()]).collect()).unwrap();
        let before = catalog.clone();
        let two = vec![child(&parent, 20), child(&parent, 21)];
        assert_eq!((catalog.record(two), &catalog), (Err(Rejection::TooManyChildren), &before));
        for _repeat in 0..2 {
            assert_eq!(catalog.record(vec![child(&parent, 20)]), Ok(()));
        }
        assert_eq!(catalog.record(vec![child(&parent, 21)]), Err(Rejection::TooManyChildren));
    }

    #[test]
    fn scopes_that_would_outgrow_a_message_are_refused_and_plain_tokens_are_not() {
        let long = Vec::from_iter((0..16).map(|n| format!("send:k{n}.{}", "m".repeat(55))));
        let (one, mut catalog) = (scoped("acme", &long.join(",")), Catalog::example());
        let another = |n: usize| Credential { hash: Digest::of(&n.to_le_bytes()), ..one.clone() };
        let fitting = ATTRIBUTE_BYTES_MAX / one.attribute_bytes();
        catalog.record((0..fitting).map(another).collect()).unwrap();
        assert_eq!(catalog.record(vec![another(fitting)]), Err(Rejection::TooManyScopes));
        assert_eq!(catalog.record(vec![credential("plain")]), Ok(()));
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
