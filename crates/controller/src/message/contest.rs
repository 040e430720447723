//! When two transactions want one object: whether they conflict, and which wins.

use hopwire_model::{Claim, ObjectId, TallyClaim, Time, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// When a transaction began. It keeps this across attempts, and the older wins a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    pub began: Time,
    /// Names the transaction at its gateway.
    pub serial: u64,
}

/// How a transaction uses an object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mode {
    /// It creates, rewrites or destroys it. Otherwise it shares the object, as far as the ranges
    /// of its tallies allow.
    pub exclusive: bool,
    pub tallies: SmallVec<[TallyClaim; 1]>,
}

impl Mode {
    pub fn of(claim: &Claim) -> Self {
        Self { exclusive: claim.write.is_some(), tallies: claim.tallies.clone() }
    }

    /// Whether it would share the object, but with nobody who adds to one of its tallies.
    pub fn is_exact_read(&self) -> bool {
        !self.exclusive && self.needs_exact_value()
    }

    pub fn needs_exact_value(&self) -> bool {
        self.tallies.iter().any(|tally| tally.min == tally.max)
    }

    /// Whether the two could conflict at some value of the object.
    pub fn may_disturb(&self, other: &Self) -> bool {
        let meet =
            |a: &TallyClaim, b: &TallyClaim| a.index == b.index && (a.delta, b.delta) != (0, 0);
        self.exclusive
            || other.exclusive
            || self.tallies.iter().any(|own| other.tallies.iter().any(|theirs| meet(own, theirs)))
    }

    /// A guess at the same program's use of the object, were it to find it as `latest`.
    pub fn moved_to(&self, latest: &Version) -> Self {
        let moved = |tally: &TallyClaim| {
            let value = latest.tally(tally.index);
            match tally.min == tally.max {
                true => TallyClaim { min: value, max: value, ..*tally },
                false => {
                    TallyClaim { min: tally.min.min(value), max: tally.max.max(value), ..*tally }
                }
            }
        };
        Self { exclusive: self.exclusive, tallies: self.tallies.iter().map(moved).collect() }
    }
}

/// An object that a transaction could not have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contest {
    pub object: ObjectId,
    pub mode: Mode,
    /// It changed after it was read, or trying again blindly would fail for some other reason. So
    /// next time it is read at the leader, under reservation.
    pub must_queue: bool,
}

impl Contest {
    pub fn over(claim: &Claim, must_queue: bool) -> Self {
        Self { object: claim.object.clone(), mode: Mode::of(claim), must_queue }
    }
}
