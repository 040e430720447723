//! Which operators' tokens a node may believe, if it has started while the directory is down.
//!
//! Its cached catalog may lack a revocation, and so may the catalogs of replicas that have started
//! too, and cannot apply their logs. But an acknowledged one is in the log of one of any two. So each
//! says what its log would end, committed or not, and a node goes by two such answers to its own polls.

use hopwire_consensus::Group;
use hopwire_model::{Digest, LogPosition, Moment, REPLICAS, Role, Time};
use serde::{Deserialize, Serialize};

use crate::command::Change;
use crate::state::{Entry, State};
use crate::{Catalog, CatalogVersion, Credential};

/// One replica's word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Voucher {
    version: CatalogVersion,
    /// When its log would end operators' tokens, beyond that version.
    endings: Vec<(Digest, Time)>,
    last: LogPosition,
    reach: LogPosition,
    logged_time: Time,
    /// The operator has said that what it lacks is gone, so it needs no second.
    accepts_loss: bool,
}

/// With the node's catalog, it covers every change to an operator's token that was answered by `at`.
#[derive(Clone, Debug)]
pub struct Vouched {
    pub at: Moment,
    endings: Vec<(Digest, Time)>,
    logged_time: Time,
}

impl Vouched {
    /// Nobody can tell cluster time, so a token expires by the `wall` clock, or by the log if sooner.
    pub fn covers(&self, credential: &Credential, wall: Time) -> bool {
        let own = self.endings.iter().filter(|(hash, _)| *hash == credential.hash);
        let end = own.map(|&(_, end)| end).fold(end_of(credential), Time::min);
        wall.max(self.logged_time) < end
    }
}

impl Voucher {
    /// The log is not read again if it is as it was for `previous`.
    pub fn of(state: &State, group: &Group, previous: Option<Self>) -> Self {
        let (last, reach) = group.last_and_reach();
        let known = previous.filter(|it| it.last == last).map(|it| it.endings);
        Self {
            version: state.catalog.version(),
            endings: known.unwrap_or_else(|| endings(group, &state.catalog)),
            last,
            reach,
            logged_time: state.roster.logged_time(),
            accepts_loss: group.accepts_loss(),
        }
    }
}

fn endings(group: &Group, catalog: &Catalog) -> Vec<(Digest, Time)> {
    let given = group.unapplied().flat_map(|entry| match Entry::read(&entry) {
        Ok(Entry::Request { change: Some(order), .. }) => match order.command {
            Change::Record(credentials) => credentials,
            Change::Curtail(credential) => vec![credential],
            _ => Vec::new(),
        },
        _ => Vec::new(),
    });
    let is_operators =
        |it: &Credential| catalog.credential(&it.hash).unwrap_or(it).caller.role == Role::Operator;
    given.filter(is_operators).map(|it| (it.hash, end_of(&it))).collect()
}

fn end_of(credential: &Credential) -> Time {
    if credential.revoked { Time(0) } else { credential.expires }
}

/// The latest from each replica, and when it came.
#[derive(Debug, Default)]
pub(crate) struct Vouchers([Option<(Moment, Voucher)>; REPLICAS as usize]);

impl Vouchers {
    pub fn note(&mut self, replica: u8, voucher: Voucher, now: Moment) {
        self.0[usize::from(replica)] = Some((now, voucher));
    }

    /// For a node whose catalog has this `version`.
    pub fn vouched(&self, version: CatalogVersion) -> Option<Vouched> {
        let heard = || self.0.iter().flatten().filter(|(_, it)| it.version <= version).enumerate();
        let pairs = heard().flat_map(|one| heard().map(move |other| (one, other)));
        let suffice = pairs.filter_map(|((i, (first, one)), (j, (second, other)))| {
            let has_all = one.last >= one.reach.max(other.reach);
            (has_all && (i != j || one.accepts_loss)).then(|| *first.min(second))
        });
        let all = || self.0.iter().flatten().map(|(_, voucher)| voucher);
        Some(Vouched {
            at: suffice.max()?,
            endings: all().flat_map(|it| it.endings.iter().copied()).collect(),
            logged_time: all().map(|it| it.logged_time).max()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credentials::tests::credential;

    fn voucher(last: u64, reach: u64) -> Voucher {
        let [last, reach] = [last, reach].map(|index| LogPosition { term: 2, index });
        let (version, logged_time) = (CatalogVersion(5), Time(10));
        Voucher { version, endings: Vec::new(), last, reach, logged_time, accepts_loss: false }
    }

    fn vouched(given: &[Voucher], version: u64) -> Option<Vouched> {
        let mut vouchers = Vouchers::default();
        (0..)
            .zip(given)
            .for_each(|(seat, it)| vouchers.note(seat, it.clone(), Moment(seat.into())));
        vouchers.vouched(CatalogVersion(version))
    }

    #[test]
    fn it_takes_two_replicas_of_which_one_has_every_commit_and_their_catalog() {
        let at = |given: &[Voucher], version| vouched(given, version).map(|it| it.at.0);
        assert_eq!(at(&[voucher(7, 9), voucher(9, 9)], 5), Some(0));
        assert_eq!(at(&[voucher(7, 9), voucher(9, 9)], 4), None);
        assert_eq!(at(&[voucher(9, 9)], 5), None);
        assert_eq!(at(&[voucher(9, 9), voucher(0, u64::MAX)], 5), None, "an empty disk");
        assert_eq!(at(&[Voucher { accepts_loss: true, ..voucher(9, 9) }], 5), Some(0));
    }

    #[test]
    fn a_token_ends_by_either_log_and_by_either_clock() {
        let token = credential("anna");
        let covers = |end, wall| {
            let laggard = Voucher { endings: vec![(token.hash, Time(end))], ..voucher(7, 7) };
            vouched(&[voucher(9, 9), laggard], 5).unwrap().covers(&token, Time(wall))
        };
        assert!(covers(50, 49));
        assert_eq!([covers(50, 50), covers(10, 0), covers(200, 100)], [false; 3]);
    }
}
