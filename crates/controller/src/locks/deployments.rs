//! On each object, transactions commit in the order of their deployments.
//!
//! Once a controller has heard of a deployment, no part from before it gets a Yes. Those that have
//! one already are *superseded*, and hold their objects alone until they end. Otherwise a newer add
//! could share an object with one of them, and get the lower identifier.

use hopwire_directory::CatalogVersion;

use super::LockManager;
use crate::state::Command;

impl LockManager {
    pub fn require_deployment(&mut self, deployment: CatalogVersion) {
        if deployment > self.deployment {
            self.deployment = deployment;
            self.commands.push(Command::RequireDeployment(deployment));
            self.mark_superseded();
        }
    }

    pub(super) fn mark_superseded(&mut self) {
        let older = self.pending.values_mut().filter(|it| it.vote.deployment < self.deployment);
        for held in older.filter(|held| !held.is_superseded) {
            held.is_superseded = true;
            held.holds.iter().for_each(|&(row, _)| self.table[row].superseded += 1);
        }
    }
}
