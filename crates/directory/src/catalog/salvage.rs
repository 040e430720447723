//! What the directory takes back from the nodes' copies, after it has accepted a loss.
//!
//! A node gives up its copy only for a catalog that has all of it, and until then sends what that lacks.
//! No time is told before a majority of each controller has given theirs up. Each controller also says
//! which deployment it last logged. If no copy knows that one, any program may have been replaced in it,
//! so each is *withheld* until it is deployed again. Its older versions are only *given back*, and never run.
//!
//! Two things are not taken as they come: a move of one of the directory's own seats that another machine
//! has, and a token that turns up once the cluster is serving again.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::{NodeId, REPLICAS, Time};
use serde::{Deserialize, Serialize};

use super::{Catalog, CatalogVersion, Edition, Listing, Program, Setting, machine_at};
use crate::mirror::fill_parcel;
use crate::{Credential, Rejection};

/// About a parcel.
const CREDENTIALS_AT_ONCE: usize = 10_000;

/// The machine that takes part in each of the directory's seats, if any does.
pub(crate) type Holders = [Option<u64>; REPLICAS as usize];

/// A part of a node's copy that the directory lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Remnant {
    Credentials(Vec<Credential>),
    Programs(Vec<Arc<Program>>),
    /// It comes last, since it names the programs.
    Listing(Box<Listing>),
}

impl Catalog {
    /// Whether a controller has logged a deployment that is lost. A record may then name a version
    /// that this catalog lacks, and an object may have a kind or fields that it does not know.
    pub fn has_lost_deployments(&self) -> bool {
        !self.listing.lost.is_empty()
    }

    /// Whether `kind` is of a program that has not been deployed since a deployment was found lost.
    pub fn withholds(&self, kind: &str) -> bool {
        let current = || self.listing.current.get(self.declarer_of(kind)?.schema.name.as_str());
        self.has_lost_deployments() && current().is_some_and(|it| self.listing.withholds(it))
    }

    pub fn has_accepted_loss(&self) -> bool {
        self.listing.renewed_in.0 > 0
    }

    /// The machine that has the seat by an accepted loss, whatever the configuration or an earlier move says.
    pub fn holder_after_voided_move(&self, node: NodeId) -> Option<u64> {
        let &(_, holder) = self.listing.void_moves.get(&node)?;
        self.address(node).is_none().then_some(holder)
    }

    /// Whether, after an accepted loss, a seat that has no move is not kept for the machine that has it.
    pub(crate) fn has_stale_holder(&self, holders: Holders) -> bool {
        let is_stale = |(seat, present): (NodeId, Option<u64>)| {
            present.is_some() && self.address(seat).is_none() && self.machine_in(seat) != present
        };
        self.has_accepted_loss() && NodeId::DIRECTORY.into_iter().zip(holders).any(is_stale)
    }

    pub(super) fn give_back(&mut self, program: Program) -> Result<(), Rejection> {
        if self.program(program.hash).is_none() && !self.has_lost_deployments() {
            let reason =
                "the directory knows of no lost deployment, so there is nothing to give back";
            return Err(Rejection::InvalidModule(reason.into()));
        }
        self.salvage(Remnant::Programs(vec![Arc::new(program)]), Holders::default());
        Ok(())
    }

    /// For a remnant that comes once the cluster is serving again. The revocation of a token that is
    /// unknown by then may be lost too, and the operator has had no way to repeat it. A founding token
    /// has its power from the configuration, and gains none by being listed.
    pub(crate) fn revoke_unknown_tokens_in(&self, remnant: &mut Remnant) {
        let Remnant::Credentials(credentials) = remnant else { return };
        for token in credentials {
            token.revoked |= token.issued > Time(0) && self.credential(&token.hash).is_none();
        }
    }

    /// Whether a controller that has logged `deployment` has nothing to tell this catalog.
    pub(crate) fn accounts_for(&self, deployment: CatalogVersion) -> bool {
        let Listing { deployments, lost, .. } = &self.listing;
        deployment.0 == 0 || deployments.contains(&deployment) || lost.contains_key(&deployment)
    }

    /// Whether a node with that `copy`, whose controller has logged `deployment`, has no more to give.
    pub(crate) fn has_all_of(&self, copy: Edition, deployment: CatalogVersion) -> bool {
        copy.renewed_in == self.renewed_in() && self.accounts_for(deployment)
    }

    pub(crate) fn renewed_in(&self) -> CatalogVersion {
        self.listing.renewed_in
    }

    /// The catalog is renewed above `deployment` first, if it might use that version again.
    pub(crate) fn note_lost(&mut self, deployment: CatalogVersion, mark: u32) {
        if !self.accounts_for(deployment) {
            self.renew_above(Some(Edition::of_renewal(deployment)), mark);
            self.listing.version.0 += 1;
            self.listing.lost.insert(deployment, self.listing.version);
        }
    }

    /// The next part of this copy that `renewed` lacks.
    pub(crate) fn remnant(&self, renewed: &Self) -> Option<Remnant> {
        let news = self.credentials().filter(|it| renewed.credentials.merged(it).is_some());
        let credentials = Vec::from_iter(news.take(CREDENTIALS_AT_ONCE).cloned());
        let mut lacked = self.programs.values().filter(|it| renewed.program(it.hash).is_none());
        let programs = fill_parcel(&mut lacked);
        if !credentials.is_empty() {
            Some(Remnant::Credentials(credentials))
        } else if !programs.is_empty() {
            Some(Remnant::Programs(programs))
        } else {
            let listing = Remnant::Listing(Box::new(self.listing.clone()));
            renewed.clone().salvage(listing.clone(), Holders::default()).then_some(listing)
        }
    }

    /// Says whether that changed anything. It may be repeated, and undoes no later command.
    pub(crate) fn salvage(&mut self, remnant: Remnant, holders: Holders) -> bool {
        let (before, next) = (self.listing.clone(), CatalogVersion(self.version().0 + 1));
        let mut has_changed = false;
        match remnant {
            Remnant::Credentials(credentials) => {
                for credential in credentials {
                    has_changed |= self.credentials.merge(credential, next);
                }
            }
            Remnant::Programs(programs) => {
                for program in programs {
                    self.listing.deployed.insert(program.hash);
                    self.programs.entry(program.hash).or_insert(program);
                }
            }
            Remnant::Listing(mut copy) => {
                self.listing.void_moves_in(&mut copy, holders);
                self.salvage_listing(*copy, next);
            }
        }
        if self.has_accepted_loss() {
            self.listing.give_seats_to(holders);
        }
        has_changed |= self.listing != before;
        if has_changed {
            self.listing.version = next;
        }
        has_changed
    }

    fn salvage_listing(&mut self, copy: Listing, next: CatalogVersion) {
        for (name, theirs) in copy.current {
            let own = self.listing.current.get(&name);
            let Some(program) = self.programs.get(&theirs.value).cloned() else { continue };
            if theirs.outranks(own) && self.check_kinds_are_free(&program.schema).is_ok() {
                let replaced = own.map(|own| own.value);
                self.listing.kinds.retain(|_, hash| Some(*hash) != replaced);
                // To the controllers it is a new deployment, which shuts out the runs of the last.
                self.put_in_force(name, Setting { since: next, is_new: false, ..theirs }, program);
            }
        }
        let Listing { addresses, quotas, leap_limit, deployments, lost, .. } = &mut self.listing;
        salvage_settings(addresses, copy.addresses);
        salvage_settings(quotas, copy.quotas);
        if let Some(theirs) = copy.leap_limit.filter(|it| it.outranks(leap_limit.as_ref())) {
            *leap_limit = Some(Setting { is_new: false, ..theirs });
        }
        deployments.extend(copy.deployments);
        for (deployment, noted_in) in copy.lost {
            lost.entry(deployment).or_insert(noted_in);
        }
        lost.retain(|deployment, _| !deployments.contains(deployment));
    }
}

impl Listing {
    pub(super) fn withholds<T>(&self, current: &Setting<T>) -> bool {
        self.lost.values().any(|&noted_in| current.affirmed < noted_in)
    }

    /// The machines that accepted the loss have the directory's seats, wherever those were before.
    fn void_moves_in(&mut self, copy: &mut Self, holders: Holders) {
        for (seat, holder) in NodeId::DIRECTORY.into_iter().zip(holders) {
            // The machines that an earlier loss has shut out stay out.
            if let Some(&theirs) = copy.void_moves.get(&seat)
                && self.void_moves.get(&seat).is_none_or(|own| own.0 < theirs.0)
            {
                self.void_moves.insert(seat, theirs);
            }
            let Some(theirs) = copy.addresses.get(&seat) else { continue };
            if self.void_moves.get(&seat).is_some_and(|&(void, _)| theirs.affirmed <= void) {
                copy.addresses.remove(&seat);
            } else if let Some(holder) = holder.filter(|&it| it != machine_at(&theirs.value.peer)) {
                self.void_moves.insert(seat, (theirs.affirmed, holder));
                copy.addresses.remove(&seat);
            }
        }
    }

    /// Even a seat that never moved, since the machine that the nodes' configuration names may only have
    /// been cut off. So may those that had the seats at an earlier loss.
    fn give_seats_to(&mut self, holders: Holders) {
        for (seat, present) in NodeId::DIRECTORY.into_iter().zip(holders) {
            if let Some(present) = present {
                self.void_moves.entry(seat).or_default().1 = present;
            }
        }
    }

    /// At an accepted loss. Any copy may have something later than what is left.
    pub(super) fn open_to_salvage(&mut self) {
        self.current.values_mut().for_each(|it| it.is_new = false);
        self.addresses.values_mut().for_each(|it| it.is_new = false);
        self.quotas.values_mut().for_each(|it| it.is_new = false);
        self.leap_limit.iter_mut().for_each(|it| it.is_new = false);
    }
}

impl<T> Setting<T> {
    fn outranks(&self, own: Option<&Self>) -> bool {
        own.is_none_or(|own| !own.is_new && own.affirmed < self.affirmed)
    }
}

fn salvage_settings<K: Ord, T>(own: &mut BTreeMap<K, Setting<T>>, copy: BTreeMap<K, Setting<T>>) {
    for (key, theirs) in copy {
        if theirs.outranks(own.get(&key)) {
            own.insert(key, Setting { is_new: false, ..theirs });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;
    use crate::command::Change;

    fn salvage_all(catalog: &mut Catalog, copy: &Catalog) {
        salvage_beside(catalog, copy, Holders::default());
    }

    fn salvage_beside(catalog: &mut Catalog, copy: &Catalog, holders: Holders) {
        while let Some(remnant) = copy.remnant(catalog) {
            assert!(catalog.salvage(remnant, holders), "the node would never give up its copy");
        }
    }

    #[test]
    fn a_salvaged_move_keeps_its_date_and_an_older_copy_does_not_undo_it() {
        let (node, mut lost) = (NodeId(4), Catalog::default());
        let copies = ["a", "b", "c"].map(|host| {
            let address = Address { peer: host.into(), url: host.into() };
            lost.apply(Change::Relocate { node, address }, lost.version()).unwrap();
            lost.clone()
        });
        let mut restored = copies[0].clone();
        restored.renew(4_097);
        copies.iter().rev().for_each(|copy| salvage_all(&mut restored, copy));
        assert_eq!(restored.address(node), lost.address(node));
        assert_eq!(restored.last_move(node), lost.last_move(node));
    }

    #[test]
    fn a_move_of_a_directory_seat_is_taken_back_unless_another_machine_has_the_seat() {
        let [mut lost, mut renewed] = [(); 2].map(|()| Catalog::default());
        for node in NodeId::DIRECTORY {
            let address = Address { peer: node.to_string(), url: "url".into() };
            lost.apply(Change::Relocate { node, address }, lost.version()).unwrap();
        }
        renewed.renew(4_097);
        let holders = [Some(machine_at("new")), Some(machine_at("dir-b")), None];
        salvage_beside(&mut renewed, &lost, holders);
        assert_eq!(NodeId::DIRECTORY.map(|it| renewed.address(it).is_some()), [false, true, true]);
        let voided = NodeId::DIRECTORY.map(|it| renewed.holder_after_voided_move(it));
        assert_eq!(voided, [Some(machine_at("new")), None, None]);
    }

    #[test]
    fn a_voided_move_outlasts_a_second_loss_and_the_seat_goes_to_its_present_holder() {
        let [mut first, mut second, mut third] = [(); 3].map(|()| Catalog::default());
        for node in NodeId::DIRECTORY {
            let address = Address { peer: node.to_string(), url: "url".into() };
            first.apply(Change::Relocate { node, address }, first.version()).unwrap();
        }
        second.renew(4_097);
        salvage_beside(&mut second, &first, [1, 2, 3].map(Some));
        third.renew(8_194);
        salvage_beside(&mut third, &second, [Some(1), Some(5), None]);
        let kept = |it: &Catalog| NodeId::DIRECTORY.map(|seat| it.holder_after_voided_move(seat));
        assert_eq!(kept(&third), [1, 5, 3].map(Some));
        assert!(first.remnant(&third).is_none());

        let holders = [None, Some(5), Some(6)];
        assert!(third.has_stale_holder(holders));
        assert!(third.salvage(Remnant::Programs(Vec::new()), holders));
        assert_eq!(kept(&third), [1, 5, 6].map(Some));
        assert!(!third.has_stale_holder(holders) && second.remnant(&third).is_none());
    }

    #[test]
    fn an_accepted_loss_keeps_even_a_seat_that_never_moved_for_its_holder() {
        let (mut catalog, holders) = (Catalog::default(), [Some(1), Some(2), None]);
        let seated = |it: &Catalog| NodeId::DIRECTORY.map(|seat| it.machine_in(seat));
        assert!(!catalog.has_stale_holder(holders));
        assert!(!catalog.salvage(Remnant::Programs(Vec::new()), holders));
        catalog.renew(4_097);
        for holders in [holders, [1, 2, 3].map(Some)] {
            assert!(catalog.has_stale_holder(holders));
            assert!(catalog.salvage(Remnant::Programs(Vec::new()), holders));
            assert!(seated(&catalog) == holders && !catalog.has_stale_holder(holders));
        }

        let (node, address) = (NodeId(0), Address { peer: "next".into(), url: "url".into() });
        catalog.apply(Change::Relocate { node, address }, catalog.version()).unwrap();
        assert_eq!(seated(&catalog), [machine_at("next"), 2, 3].map(Some));
        assert!(!catalog.has_stale_holder([1, 2, 3].map(Some)));
    }

    #[test]
    fn a_copy_with_higher_versions_undoes_no_command_that_was_given_since_the_loss() {
        let [mut lost, mut restored] = [(8_194, 1), (4_097, 2)].map(|(term, limit)| {
            let mut catalog = Catalog::default();
            catalog.renew(term);
            catalog.apply(Change::AllowLeap(Time(limit)), catalog.version()).unwrap();
            catalog
        });
        lost.note_lost(CatalogVersion(1), 0);
        restored.renew_above(Some(lost.edition()), 0);
        salvage_all(&mut restored, &lost);
        assert_eq!((restored.leap_limit(), restored.has_lost_deployments()), (Time(2), true));
    }
}
