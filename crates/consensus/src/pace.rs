//! One pace for all the checkpoints that a node sends: to replicas that catch up, are repaired or move.
//!
//! It doubles in a third of a second while it is what limits them, and halves as soon as work waits
//! on this node or on one that it hears. That wait is well short of the one at which requests are held
//! back, so copying gives way first. It never falls to nothing, so a repair ends even in an overload.
//! See journal/one-pace-for-copies.md.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hopwire_model::Moment;

/// In bytes a second. The least is several times what the history of a full node grows by.
const LEAST: f64 = 24e6;
const FIRST: f64 = 48e6;
const MOST: f64 = 1e9;
/// How often it changes. A queue takes about this long to show what the last change did.
const PERIOD: Duration = Duration::from_millis(100);
const RISE: f64 = 1.25;
const FALL: f64 = 0.5;
/// After so long with nothing to limit, what it has learned is out of date.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);
/// A leader that comes late for its part may make up this much.
const SLACK: Duration = Duration::from_millis(20);

/// Clones keep the same pace.
#[derive(Clone, Debug, Default)]
pub struct Pace(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    bytes_per_second: f64,
    /// The moment by which the pieces so far are paid for.
    paid_at: Moment,
    changed_at: Moment,
    /// When a piece last had to wait.
    limited_at: Option<Moment>,
}

impl Default for State {
    fn default() -> Self {
        let [paid_at, changed_at] = Default::default();
        Self { bytes_per_second: FIRST, paid_at, changed_at, limited_at: None }
    }
}

impl Pace {
    /// To be called at least ten times a second.
    pub fn steer(&self, is_lagging: bool, now: Moment) {
        let state = &mut *self.state();
        let Some(limited_at) = state.limited_at.filter(|_| now >= state.changed_at + PERIOD) else {
            return;
        };
        if is_lagging {
            state.bytes_per_second = LEAST.max(state.bytes_per_second * FALL);
        } else if limited_at >= state.changed_at {
            state.bytes_per_second = MOST.min(state.bytes_per_second * RISE);
        } else if now >= limited_at + FORGOTTEN_AFTER {
            (state.bytes_per_second, state.limited_at) = (FIRST, None);
        }
        state.changed_at = now;
    }

    /// When the next piece may be sent, unless that is now.
    pub(crate) fn waits_until(&self, now: Moment) -> Option<Moment> {
        let mut state = self.state();
        let over = state.paid_at.since(now + SLACK);
        (!over.is_zero()).then(|| {
            state.limited_at = Some(now);
            now + over
        })
    }

    /// Counts a piece that is sent now.
    pub fn note_piece(&self, bytes: usize, now: Moment) {
        let mut state = self.state();
        let cost = Duration::from_secs_f64(bytes as f64 / state.bytes_per_second);
        state.paid_at = state.paid_at.max(now) + cost;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends all that it may during that second, and returns how many megabytes that was.
    fn sent_in(second: u64, is_lagging: bool, pace: &Pace) -> u32 {
        let mut sent = 0;
        for turn in 0..100 {
            let now = Moment::default() + Duration::from_millis(1_000 * second + 10 * turn);
            pace.steer(is_lagging, now);
            while pace.clone().waits_until(now).is_none() {
                pace.note_piece(1_000_000, now);
                sent += 1;
            }
        }
        sent
    }

    #[test]
    fn it_rises_while_nothing_lags_and_gives_way_within_a_second_but_never_stops() {
        let pace = Pace::default();
        let lags = [false, false, false, true, true, true, false];
        let sent = Vec::from_iter((0..).zip(lags).map(|(at, lags)| sent_in(at, lags, &pace)));
        assert!(sent[0] < 200 && sent[2] >= 990, "{sent:?}");
        assert!(sent[3] < 250 && (23..=25).contains(&sent[5]) && sent[6] > 48, "{sent:?}");
    }

    #[test]
    fn an_idle_hour_earns_no_burst_and_leaves_no_memory_of_a_high_pace() {
        let pace = Pace::default();
        let first = sent_in(1, false, &pace);
        sent_in(2, false, &pace);
        (3..3_600).for_each(|at| pace.steer(false, Moment::default() + Duration::from_secs(at)));
        assert!(sent_in(3_600, false, &pace).abs_diff(first) < first / 4);
    }
}
