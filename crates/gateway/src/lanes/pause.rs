//! Keeping one member's long programs from taking a whole lane.
//!
//! A run cannot be interrupted. So after a long one, heavy transactions wait for a few times its
//! length, and light ones go ahead.

use hopwire_model::Moment;
use hopwire_task::View;

/// Of the program's own running: some milliseconds.
const LONG_RUN_FUEL: u64 = 4_000_000;
const PAUSE_PER_RUN: u32 = 3;

#[derive(Default)]
pub struct Pause {
    /// Only the next turn can tell how long it took.
    long_run_began: Option<Moment>,
    until: Moment,
}

impl Pause {
    pub fn begin_turn(&mut self, view: &View) {
        if let Some(began) = self.long_run_began.take() {
            // A turn may also have been long because the machine stood still.
            self.until =
                view.now + view.timing.lane.patience.min(PAUSE_PER_RUN * view.now.since(began));
        }
    }

    pub fn note_run(&mut self, fuel: u64, began: Moment) {
        if fuel >= LONG_RUN_FUEL {
            self.long_run_began = Some(began);
        }
    }

    pub fn is_over(&self, now: Moment) -> bool {
        self.long_run_began.is_none() && now >= self.until
    }
}
