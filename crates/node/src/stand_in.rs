//! What `hopwire replace` and the node that it has started early tell each other.
//!
//! The command may have stood still since it found the seat empty, and a later one have filled it. So
//! the node claims the seat only after a move that the command knew of when it found the seat empty.

use std::sync::{Mutex, MutexGuard, PoisonError};

use hopwire_consensus::Occupant;
use hopwire_controller::{Replica, machine_at};
use hopwire_store::FileStore;

/// The latest move of the seat, as both peers have told it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting(Occupant);

impl Sighting {
    /// Of a move to `address` that was logged in this `version` of the catalog.
    pub fn of_move(address: &str, version: u64) -> Self {
        Self(Occupant { machine: machine_at(address), as_of: version, claims: 0 })
    }

    /// The version of the catalog that logged it, or the move that it follows if it is a claim.
    pub fn version(&self) -> u64 {
        self.0.as_of
    }

    pub fn is_to(&self, address: &str) -> bool {
        self.0.machine == machine_at(address)
    }
}

/// A successor whose move the directory cannot log without it. It only claims the seat and answers its peers.
#[derive(Debug, Default)]
pub struct StandIn(Mutex<Progress>);

#[derive(Debug, Default)]
struct Progress {
    sighted: Option<Sighting>,
    allowed: Option<Sighting>,
    is_moved: bool,
}

impl From<Sighting> for StandIn {
    fn from(sighting: Sighting) -> Self {
        Self(Mutex::new(Progress { sighted: Some(sighting), ..Progress::default() }))
    }
}

impl StandIn {
    /// What a claim would follow, while one is still to be made.
    pub fn sighting(&self) -> Option<Sighting> {
        self.progress().sighted
    }

    /// Nobody had taken the seat, at a moment after `sighting` was got.
    pub fn allow_claim(&self, sighting: Sighting) {
        self.progress().allowed = Some(sighting);
    }

    /// Whether a claim is allowed, and still to be made.
    pub fn may_claim(&self) -> bool {
        self.progress().allowed.is_some()
    }

    /// The directory has logged the move.
    pub fn confirm_move(&self) {
        self.progress().is_moved = true;
    }

    /// Returns whether the replica has taken its seat.
    pub(crate) fn guide(&self, replica: &mut Replica<FileStore>) -> bool {
        let mut progress = self.progress();
        if progress.is_moved {
            replica.take_seat();
        } else if let Some(Sighting(latest)) = progress.allowed.take() {
            replica.claim_seat_after(latest);
        }
        progress.sighted = replica.move_to_claim_after().map(Sighting);
        progress.is_moved
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
