//! Telling a cut that a request is merely too old for from one that it can never reach.
//!
//! A program reads at no cut above its request's time. If the cut has passed by the vote, that refusal is
//! not committed, and the request runs again with a later time. But `now()` is always ahead of the
//! request's time, so a program that reads at `now()` would be run again for ever.

use hopwire_model::{Claim, Time};
use hopwire_vm::Finished;

/// After one move, the program may only have got on to its next read.
const MOVES_OF_A_CHASE: u8 = 2;

#[derive(Default)]
pub struct RefusedCuts {
    /// Of the last run that was so refused.
    last: Option<Box<(Time, Vec<Claim>)>>,
    /// How often the cut has moved on, though the objects had not.
    moves: u8,
}

impl RefusedCuts {
    /// Lets the refusal stand at any identifier, if its cut moves with `now()`.
    pub fn judge(&mut self, run: &mut Finished) {
        let Some(cut) = run.refused_cut.filter(|_| run.called_now) else { return };
        // A refused delivery writes its letter, differently in each run.
        let seen: Vec<_> =
            run.claims.iter().map(|it| Claim { write: None, ..it.clone() }).collect();
        self.moves = match self.last.replace((cut, seen.clone()).into()).as_deref() {
            Some((earlier, claims)) if *claims == seen => {
                self.moves.saturating_add((cut > *earlier).into())
            }
            _ => 0,
        };
        if self.moves >= MOVES_OF_A_CHASE {
            run.refused_cut = None;
        }
    }
}
