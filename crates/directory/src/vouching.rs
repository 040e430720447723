//! Which operators' tokens a node may believe, if it has started while the directory is down.
//! All that is said here of operators' tokens holds for monitors' too.
//!
//! Its cached catalog may lack a revocation, and so may the catalogs of replicas that have started
//! too, and cannot apply their logs. But an acknowledged revocation is in the log of one of any
//! majority. So each replica says what its log would end, committed or not, and a node goes by a
//! majority of such answers to its own polls.

use std::collections::BTreeMap;

use hopwire_model::{Digest, GroupId, LogEntry, Moment, NodeId, ReplicaSet, Role, SavedLog, Time};
use serde::{Deserialize, Serialize};

use crate::command::Change;
use crate::state::{Entry, State};
use crate::{Catalog, CatalogVersion, Credential};

/// One replica's word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Voucher {
    version: CatalogVersion,
    /// When its log would end operators' tokens, beyond that version.
    endings: BTreeMap<Digest, Time>,
    logged_time: Time,
    /// Its log is not known to have lost anything.
    is_intact: bool,
}

/// With the node's catalog, it covers every change to an operator's token that was answered by `at`.
#[derive(Clone, Debug)]
pub struct Vouched {
    pub at: Moment,
    endings: Vec<(Digest, Time)>,
    logged_time: Time,
}

/// What a replica's log says of operators' tokens, until its catalog says as much.
#[derive(Debug)]
pub(crate) struct Endings {
    by_token: BTreeMap<Digest, Time>,
    began_intact: bool,
}

/// The latest from each replica, and when it came.
#[derive(Debug, Default)]
pub(crate) struct Vouchers(BTreeMap<NodeId, (Moment, Voucher)>);

impl Vouched {
    /// Nobody can tell cluster time, so a token expires by the `wall` clock, or by the log if sooner.
    pub fn covers(&self, credential: &Credential, wall: Time) -> bool {
        let ends_it = |hash: Digest| hash == credential.hash || Some(hash) == credential.parent();
        let own = self.endings.iter().filter(|(hash, _)| ends_it(*hash));
        let end = own.map(|&(_, end)| end).fold(end_of(credential), Time::min);
        wall.max(self.logged_time) < end
    }
}

impl Endings {
    pub fn new(log: &SavedLog, catalog: &Catalog) -> Self {
        let began_intact = log.term_and_vote.is_some() && log.before_damage.is_empty();
        let mut endings = Self { by_token: BTreeMap::new(), began_intact };
        log.before_damage.iter().chain([&log.entries]).for_each(|it| endings.note(it, catalog));
        endings
    }

    /// For entries that are written to the log.
    pub fn note(&mut self, entries: &[LogEntry], catalog: &Catalog) {
        let given = Entry::orders(entries).flat_map(|order| match order.command {
            Change::Record(credentials) => credentials,
            Change::Curtail(credential) => vec![credential],
            _ => Vec::new(),
        });
        let may_diagnose = |it: &Credential| {
            let role = catalog.credential(&it.hash).unwrap_or(it).caller.role;
            matches!(role, Role::Operator | Role::Monitor)
        };
        for credential in given.filter(may_diagnose) {
            let end = self.by_token.entry(credential.hash).or_insert(Time::MAX);
            *end = end_of(&credential).min(*end);
        }
    }

    pub fn vouch(&mut self, State { catalog, roster, .. }: &State, is_ready: bool) -> Voucher {
        self.by_token
            .retain(|hash, end| catalog.credential(hash).is_none_or(|it| end_of(it) > *end));
        Voucher {
            version: catalog.version(),
            endings: self.by_token.clone(),
            logged_time: roster.logged_time(),
            is_intact: self.began_intact || is_ready,
        }
    }
}

fn end_of(credential: &Credential) -> Time {
    if credential.revoked { Time(0) } else { credential.expires }
}

impl Vouchers {
    pub fn note(&mut self, from: NodeId, voucher: Voucher, now: Moment) {
        self.0.insert(from, (now, voucher));
    }

    /// For a node that has this catalog. In a move, either set of replicas may have committed.
    pub fn vouched(&self, catalog: &Catalog) -> Option<Vouched> {
        let heard_at = |node| {
            let (at, voucher) = self.0.get(&node)?;
            (voucher.is_intact && voucher.version <= catalog.version()).then_some(*at)
        };
        let by_a_majority = |replicas: ReplicaSet| {
            let mut moments = Vec::from_iter(replicas.nodes().filter_map(heard_at));
            moments.sort_unstable();
            moments.into_iter().nth_back(replicas.len() / 2)
        };
        let directory = catalog.placement().replicas(GroupId::Directory);
        let all = || self.0.values().map(|(_, voucher)| voucher);
        Some(Vouched {
            at: by_a_majority(directory.serving)?.min(by_a_majority(directory.wanted)?),
            endings: all().flat_map(|it| it.endings.clone()).collect(),
            logged_time: all().map(|it| it.logged_time).max()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credentials::tests::{child, credential};

    fn voucher() -> Voucher {
        let (version, endings) = Default::default();
        Voucher { version, endings, logged_time: Time(10), is_intact: true }
    }

    /// The directory has five replicas.
    fn vouched(given: &[Voucher]) -> Option<Vouched> {
        let (mut vouchers, catalog) = (Vouchers::default(), Catalog::example());
        let nodes = catalog.placement().replicas(GroupId::Directory).nodes();
        for ((node, voucher), at) in nodes.zip(given).zip(0..) {
            vouchers.note(node, voucher.clone(), Moment(at));
        }
        vouchers.vouched(&catalog)
    }

    #[test]
    fn it_takes_a_majority_of_replicas_with_intact_logs_and_their_catalog() {
        let at = |third: &[Voucher]| {
            vouched(&[&[voucher(), voucher()], third].concat()).map(|it| it.at.0)
        };
        assert_eq!(
            [at(&[]), at(&[voucher()]), at(&[voucher(), voucher()])],
            [None, Some(0), Some(1)]
        );
        assert_eq!(at(&[Voucher { version: CatalogVersion(1), ..voucher() }]), None);
        assert_eq!(at(&[Voucher { is_intact: false, ..voucher() }]), None, "an empty disk");
    }

    #[test]
    fn a_token_ends_when_a_log_ends_its_parent() {
        let parent = credential("anna");
        let other = Voucher { endings: [(parent.hash, Time(50))].into(), ..voucher() };
        let vouched = vouched(&[voucher(), voucher(), other]).unwrap();
        assert_eq!(
            [49, 50].map(|wall| vouched.covers(&child(&parent, 1), Time(wall))),
            [true, false]
        );
    }

    #[test]
    fn a_token_ends_by_either_log_and_by_either_clock() {
        let token = credential("anna");
        let covers = |end, wall| {
            let other = Voucher { endings: [(token.hash, Time(end))].into(), ..voucher() };
            vouched(&[voucher(), voucher(), other]).unwrap().covers(&token, Time(wall))
        };
        assert!(covers(50, 49));
        assert_eq!([covers(50, 50), covers(10, 0), covers(200, 100)], [false; 3]);
    }
}
