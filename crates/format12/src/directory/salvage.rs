//! What the directory took back from the nodes' copies of the catalog, after it had accepted a loss.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;

use super::catalog::{Catalog, Credential, Edition, Listing, Program, Setting};
use super::format16::Additions;
use crate::item::Time;

/// The machine that takes part as each of the directory's replicas, if any does.
pub type Holders = [Option<u64>; 3];

/// A part of a node's copy that the directory lacked.
#[derive(Deserialize)]
pub enum Remnant<A> {
    Credentials(Vec<Credential>),
    Programs(Vec<Arc<Program>>),
    Listing(Box<Listing<A>>),
}

impl<A: Additions> Catalog<A> {
    /// For a remnant that comes once the cluster is serving again.
    pub fn revoke_unknown_tokens_in(&self, remnant: &mut Remnant<A>) {
        let Remnant::Credentials(credentials) = remnant else { return };
        for token in credentials {
            token.revoked |= token.issued > Time(0) && !self.credentials.contains_key(&token.hash);
        }
    }

    pub fn note_lost(&mut self, deployment: u64, mark: u32) {
        let Listing { deployments, lost, .. } = &self.listing;
        if deployment > 0 && !deployments.contains(&deployment) && !lost.contains_key(&deployment) {
            self.renew_above(Some(Edition { version: deployment, renewed_in: deployment }), mark);
            self.listing.version += 1;
            self.listing.lost.insert(deployment, self.listing.version);
        }
    }

    pub fn salvage(&mut self, remnant: Remnant<A>, holders: Holders) {
        let (before, next) = (self.listing.clone(), self.listing.version + 1);
        let mut has_changed = false;
        match remnant {
            Remnant::Credentials(credentials) => has_changed = self.merge(credentials),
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
        for (node, holder) in (0..).zip(holders).filter(|_| before.renewed_in > 0) {
            if let Some(holder) = holder {
                self.listing.void_moves.entry(node).or_default().1 = holder;
            }
        }
        if has_changed || self.listing != before {
            self.listing.version = next;
        }
    }

    fn salvage_listing(&mut self, copy: Listing<A>, next: u64) {
        for (name, theirs) in copy.current {
            let own = self.listing.current.get(&name);
            let Some(program) = self.programs.get(&theirs.value).cloned() else { continue };
            if theirs.outranks(own) && self.are_kinds_free(&program.schema) {
                let replaced = own.map(|own| own.value);
                self.listing.kinds.retain(|_, hash| Some(*hash) != replaced);
                self.put_in_force(Setting { since: next, is_new: false, ..theirs }, program);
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

impl<A> Listing<A> {
    /// Whether a lost deployment may have replaced this version, which is then not run.
    pub fn withholds<T>(&self, current: &Setting<T>) -> bool {
        self.lost.values().any(|&noted_in| current.affirmed < noted_in)
    }

    fn void_moves_in(&mut self, copy: &mut Self, holders: Holders) {
        for (node, holder) in (0..).zip(holders) {
            if let Some(&theirs) = copy.void_moves.get(&node)
                && self.void_moves.get(&node).is_none_or(|own| own.0 < theirs.0)
            {
                self.void_moves.insert(node, theirs);
            }
            let Some(theirs) = copy.addresses.get(&node) else { continue };
            if self.void_moves.get(&node).is_some_and(|&(void, _)| theirs.affirmed <= void) {
                copy.addresses.remove(&node);
            } else if let Some(holder) = holder.filter(|&it| it != machine_at(&theirs.value.peer)) {
                self.void_moves.insert(node, (theirs.affirmed, holder));
                copy.addresses.remove(&node);
            }
        }
    }
}

impl<T> Setting<T> {
    fn outranks(&self, own: Option<&Self>) -> bool {
        own.is_none_or(|own| !own.is_new && own.affirmed < self.affirmed)
    }
}

fn machine_at(address: &str) -> u64 {
    let hash = blake3::hash(address.as_bytes());
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

fn salvage_settings<K: Ord, T>(own: &mut BTreeMap<K, Setting<T>>, copy: BTreeMap<K, Setting<T>>) {
    for (key, theirs) in copy {
        if theirs.outranks(own.get(&key)) {
            own.insert(key, Setting { is_new: false, ..theirs });
        }
    }
}
