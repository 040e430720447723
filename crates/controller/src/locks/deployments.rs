//! No try of a replaced version commits after a newer version has changed an object that it uses.
//!
//! Once a controller has heard of a deployment, no part from before it gets a Yes. Those that have
//! one already are *superseded*. A newer add could share an object with one of them, and get the lower
//! identifier. So a change gets a Yes only if it is sure to come later, which the leader can tell once
//! the superseded vote is sealed. What only reads an object changes nothing, and shares as usual.

use hopwire_directory::{CatalogVersion, since};
use hopwire_model::{ObjectId, Time};
use hopwire_protocol::{Prepare, Reason};
use hopwire_task::View;

use super::table::Table;
use super::{Held, LockManager};
use crate::state::{Command, Stance};

/// The superseded votes that hold one object.
#[derive(Default)]
pub struct Superseded {
    /// Those that may yet commit at any time.
    unsealed: u32,
    /// None of the others commits later.
    sealed_through: Time,
}

impl Superseded {
    pub fn bars_append_at(&self, proposal: Time) -> bool {
        self.unsealed > 0 || proposal <= self.sealed_through
    }
}

impl Held {
    /// A seal fixes the time at which it commits, if it does.
    pub(super) fn note_seal(&mut self, table: &mut Table) {
        let (true, Stance::Sealed(time)) = (self.bars_changes, self.stance) else { return };
        self.stop_barring_changes(table);
        for &(row, _) in &self.holds {
            let through = &mut table[row].superseded.sealed_through;
            *through = time.max(*through);
        }
    }

    pub(super) fn stop_barring_changes(&mut self, table: &mut Table) {
        if std::mem::take(&mut self.bars_changes) {
            self.holds.iter().for_each(|&(row, _)| table[row].superseded.unsealed -= 1);
        }
    }
}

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
        for held in older.filter(|held| !held.bars_changes) {
            held.bars_changes = true;
            held.holds.iter().for_each(|&(row, _)| self.table[row].superseded.unsealed += 1);
            held.note_seal(&mut self.table);
        }
    }
}

/// For a change that only superseded votes are in the way of. A lane waits for those as it does for
/// any holder.
pub(super) fn reason(object: ObjectId, prepare: &Prepare, view: &View) -> Reason {
    match prepare.lane().is_none() && view.catalog().may_use(since::SUPERSEDED_HOLDS) {
        true => Reason::Superseded(object),
        false => Reason::Conflict(object),
    }
}
