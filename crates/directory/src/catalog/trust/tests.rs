use std::time::Duration;

use hopwire_model::{Digest, Era, Eras, GroupId, NodeId};

use super::*;
use crate::catalog::Reach;
use crate::command::Change;
use crate::message::{Order, RequestId};
use crate::state::{Entry, Origin, State};
use crate::{Address, Move, QuotaSettings};

const CUT: Time = Time(100_000_000_000);
const SECOND: Duration = Duration::from_secs(1);

/// What can change a catalog. Only the first is a token's command.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Command,
    NewAddress,
    Reboot,
    Refusal,
    Confirmation,
}

const ALL: [Event; 5] =
    [Event::Command, Event::NewAddress, Event::Reboot, Event::Refusal, Event::Confirmation];

/// A catalog, and the commands that it has obeyed.
#[derive(Clone)]
struct Branch {
    catalog: Catalog,
    commands: Vec<u64>,
    events: Vec<Event>,
}

impl Branch {
    /// Two branches that part differ in their `name`.
    fn after(&self, event: Event, name: u64) -> Option<Self> {
        let (mut next, unique) = (self.clone(), 100 * name + self.events.len() as u64);
        let closure = self.catalog.unconfirmed().map(|it| it.name);
        let command = match event {
            Event::Command => {
                let settings = QuotaSettings { connections: Some(unique), ..Default::default() };
                next.commands.push(unique);
                closure.is_none().then_some(Change::SetQuotas { member: None, settings })?
            }
            Event::NewAddress => {
                let address = Address { peer: unique.to_string(), url: unique.to_string() };
                Change::Relocate { node: NodeId(4), address, how: Move::Unvouched }
            }
            Event::Reboot => Change::CloseAfterReboot(GroupId::Directory),
            Event::Refusal => Change::ConfirmHistory(closure?, Evidence::WallClock),
            Event::Confirmation => Change::ConfirmHistory(closure?, Evidence::LastServed(Time(0))),
        };
        let token = if event == Event::Command { Digest::of(b"sesame") } else { Digest::default() };
        let change = Some(Order { command, token, seen: self.catalog.version() });
        let origin = Origin { subscriber: NodeId(0), taken_by: NodeId(0) };
        let mut state = State::new(next.catalog);
        state.apply(Entry::Request { origin, id: RequestId(unique), change }, None);
        assert!(state.catalog.version() > self.catalog.version(), "{event:?} changed nothing");
        next.events.push(event);
        Some(Self { catalog: state.catalog, ..next })
    }

    /// It, and all that up to `length` more events make of it.
    fn futures(&self, length: usize, name: u64) -> Vec<Self> {
        let next = ALL.iter().filter(|_| length > 0).filter_map(|&it| self.after(it, name));
        next.flat_map(|it| it.futures(length - 1, name)).chain([self.clone()]).collect()
    }

    fn lacks(&self, other: &Self) -> bool {
        !self.commands.starts_with(&other.commands)
    }
}

/// Gives `check` each way in which a cluster can go on from a snapshot, with each in which the snapshot can.
fn for_each_fork(mut check: impl FnMut(&Branch, &Branch)) {
    let founded = Branch { catalog: Catalog::example(), commands: Vec::new(), events: Vec::new() };
    for snapshot in founded.after(Event::Command, 0).unwrap().futures(2, 0) {
        let started = snapshot.futures(3, 2);
        for real in snapshot.futures(3, 1) {
            started.iter().for_each(|started| check(&real, started));
        }
    }
}

#[test]
fn a_catalog_lacks_another_only_by_its_commands_whatever_its_version() {
    let mut outranked = 0;
    for_each_fork(|real, started| {
        let (own, other) = (real.catalog.past(), started.catalog.past());
        let story = (&real.events, &started.events);
        assert_eq!(own.lacks(&other), real.lacks(started), "{story:?}");
        assert_eq!(other.lacks(&own), started.lacks(real), "{story:?}");
        if started.lacks(real) && !real.lacks(started) {
            assert_eq!(Past::newest(&[&other, &own]), Some(1), "{story:?}");
            assert_eq!(Past::newest(&[&own, &other]), Some(0), "{story:?}");
            outranked += usize::from(started.catalog.version() > real.catalog.version());
        }
    });
    assert!(outranked > 0, "the versions alone would have done");
}

#[test]
fn a_closure_does_not_outrank_a_backup_that_has_no_log() {
    for_each_fork(|real, started| {
        if started.catalog.unconfirmed().is_some() && started.lacks(real) && !real.lacks(started) {
            let backup = Past::of(Vec::new(), real.catalog.version());
            let newest = Past::newest(&[&started.catalog.past(), &backup]);
            assert_eq!(newest, Some(1), "{:?}", (&real.events, &started.events));
        }
    });
}

#[test]
fn a_node_is_vouched_for_only_if_it_is_proven_and_its_cluster_awaits_no_confirmation() {
    let closed = closed(Catalog::example(), Some(CUT));
    let vouches = |catalog: &Catalog| [false, true].map(|it| catalog.vouches_for_a_node(it));
    assert_eq!([vouches(&Catalog::example()), vouches(&closed)], [[false, true], [false, false]]);
}

fn closed(mut catalog: Catalog, dated_through: Option<Time>) -> Catalog {
    let reach = Reach { mark: 1, dated_through };
    catalog.close_after_reboot(GroupId::Directory, reach, catalog.version()).unwrap();
    catalog
}

fn judged(mut catalog: Catalog, evidence: Evidence) -> Catalog {
    catalog.confirm_history(catalog.unconfirmed().unwrap().name, evidence).unwrap();
    catalog
}

fn restored(protocol: u32) -> Catalog {
    let (mut catalog, cut) = (Catalog::example().founded_at(protocol), HistoryId::cut_at(CUT));
    catalog.begin_era(Eras::from(vec![Era { after: cut, tag: 1, kept_through: cut }]));
    catalog.await_opening(Time(0));
    catalog
}

fn end(catalog: &Catalog) -> (Time, bool) {
    catalog.unconfirmed().map(|it| (it.ends_by, it.is_restored)).unwrap()
}

#[test]
fn a_restored_history_ends_at_its_cut_until_that_is_confirmed_whatever_time_it_has_told() {
    let later = CUT + 60 * SECOND;
    let first = closed(restored(since::CONFIRMED_RESTORES), Some(later));
    assert_eq!(end(&first), (CUT, true));
    let confirmed = judged(first, Evidence::LastServed(CUT));
    assert!(confirmed.awaits_opening());
    assert_eq!(end(&closed(confirmed, Some(later))), (later, false));
    // Replicas of the release before must apply the same log alike.
    assert_eq!(end(&closed(restored(27), Some(later))), (later, false));
}

#[test]
fn unconfirmed_disks_are_no_evidence_of_their_margin_or_of_a_transaction_that_they_lack() {
    let catalog = closed(Catalog::example(), Some(CUT));
    let closure = *catalog.unconfirmed().unwrap();
    assert_eq!(closure.last_sure_cut(), HistoryId::cut_at(CUT - DATES_BEYOND_ITS_LOG));
    assert!(closure.is_preceded_by(CUT, Catalog::example().last_deployment()));
    assert!(!closure.is_preceded_by(CUT, catalog.last_deployment()));
    assert!(!closure.is_preceded_by(CUT + SECOND, Catalog::example().last_deployment()));

    let lost = HistoryId { time: CUT - 9 * SECOND, serial: 5 };
    let refused = *judged(catalog, Evidence::LostTransaction(lost)).unconfirmed().unwrap();
    assert_eq!([refused.last_sure_cut(), refused.last_possible_cut()], [lost.previous(); 2]);
}
