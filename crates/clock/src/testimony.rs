//! What one keeper answers for, at one moment.
//!
//! A seat's old keeper may be paused, and wake to speak as if it still had the seat. Two rules keep
//! its word from making a majority with those of keepers that lag:
//!
//! 1. Testimony names how many moves of seats its keeper has applied. Only seats that name the same
//!    number are counted together.
//! 2. A new keeper answers for a seat only once the log shows that the last one to answer for it
//!    knows of the move, or that the keepers of three other seats do. Those never name a lower
//!    number again, so no majority is left that names a number from before the move.
//!
//! If the keepers of three seats die before any seat has moved, neither can happen. Only the
//! operator can then tell death from a pause: see [`crate::Keeper::note_gone`].

use hopwire_model::Time;
use serde::{Deserialize, Serialize};

use crate::SEATS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub moves: u64,
    /// By seat: whether the keeper answers for it,
    pub keeps: [bool; SEATS],
    /// and its time, unless its witness is silent.
    pub shown: [Option<Time>; SEATS],
}

impl Testimony {
    /// Each seat that speaks, with its time.
    pub fn times(&self) -> impl Iterator<Item = (usize, Time)> {
        self.shown.iter().enumerate().filter_map(|(seat, shown)| Some((seat, (*shown)?)))
    }
}
