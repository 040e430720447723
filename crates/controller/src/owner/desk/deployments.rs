//! On each object, transactions commit in the order of their deployments.
//!
//! Once a controller has heard of a deployment, no part from before it gets a Yes. Those that have
//! one already are *superseded*, and hold their objects alone until they end. Otherwise a newer add
//! could share an object with one of them, and get the lower identifier.

use foldhash::{HashMap, HashSet};
use hopwire_directory::CatalogVersion;
use hopwire_model::{AttemptId, ObjectId};

use super::{Desk, Ruling};

#[derive(Default)]
pub struct Superseded(HashMap<ObjectId, HashSet<AttemptId>>);

impl Superseded {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn holds(&self, object: &ObjectId) -> bool {
        self.0.contains_key(object)
    }

    pub fn release(&mut self, attempt: AttemptId, object: &ObjectId) {
        let Some(holders) = self.0.get_mut(object) else { return };
        holders.remove(&attempt);
        if holders.is_empty() {
            self.0.remove(object);
        }
    }
}

impl Desk {
    pub fn require_deployment(&mut self, deployment: CatalogVersion) {
        if deployment > self.deployment {
            self.deployment = deployment;
            self.rulings.push(Ruling::RequireDeployment(deployment));
            self.find_superseded();
        }
    }

    pub(super) fn find_superseded(&mut self) {
        let prepares = self.pending.values().map(|pending| &pending.vote.prepare);
        for prepare in prepares.filter(|prepare| prepare.deployment() < self.deployment) {
            for claim in prepare.claims() {
                self.superseded.0.entry(claim.object.clone()).or_default().insert(prepare.attempt);
            }
        }
    }
}
