//! What `hopwire replace` and the node that it has started early tell each other.
//!
//! The command may have stood still since it found the seat empty, and a later one have filled it. So
//! the node claims the seat only after a move that it had heard of before the command looked again.

use std::sync::{Mutex, MutexGuard, PoisonError};

use hopwire_consensus::Occupant;
use hopwire_controller::Replica;
use hopwire_store::FileStore;

/// The latest move of the seat, as both peers have told it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting(Occupant);

/// A successor whose move the directory cannot log without it. It only claims the seat and answers its peers.
#[derive(Debug, Default)]
pub struct StandIn(Mutex<Progress>);

#[derive(Debug, Default)]
struct Progress {
    sighted: Option<Sighting>,
    allowed: Option<Sighting>,
    is_moved: bool,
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
