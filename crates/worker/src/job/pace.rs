//! How fast a run may go. It halves when the cluster turns its steps away, and then creeps up again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Objects a second, for a run that has no limit of its own.
const RATE_MAX: f64 = 100_000.0;
/// Whatever it meets, a run is not slowed below this.
const RATE_MIN: f64 = 200.0;
/// The steps that are in flight meet the same trouble, which should halve the rate only once.
const HALVE_EVERY: Duration = Duration::from_millis(500);
const DOUBLES_IN: Duration = Duration::from_secs(3);

pub struct Pace {
    limit: f64,
    state: Mutex<State>,
}

struct State {
    /// The rate just after it was last halved, and when that was.
    halved: Option<(f64, Instant)>,
    /// When the next step may go.
    next: Instant,
}

impl Pace {
    /// A `limit` of 0 is none.
    pub fn new(limit: u32) -> Self {
        let limit = if limit == 0 { RATE_MAX } else { limit.into() };
        Self { limit, state: Mutex::new(State { halved: None, next: Instant::now() }) }
    }

    pub fn rate(&self) -> f64 {
        let Some((rate, when)) = self.state.lock().halved else { return self.limit };
        (rate * when.elapsed().div_duration_f64(DOUBLES_IN).exp2()).min(self.limit)
    }

    pub async fn admit(&self, objects: usize) {
        let cost = Duration::from_secs_f64(objects as f64 / self.rate());
        let turn = {
            let next = &mut self.state.lock().next;
            let turn = (*next).max(Instant::now());
            *next = turn + cost;
            turn
        };
        sleep_until(turn).await;
    }

    pub fn halve(&self) {
        let (rate, halved) = (self.rate(), &mut self.state.lock().halved);
        if halved.is_none_or(|(_, when)| when.elapsed() >= HALVE_EVERY) {
            *halved = Some(((rate / 2.0).max(RATE_MIN), Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_keeps_to_its_limit_halves_once_for_one_trouble_and_recovers() {
        let (pace, began) = (Pace::new(1000), Instant::now());
        for _ in 0..11 {
            pace.admit(100).await;
        }
        assert_eq!(began.elapsed().as_millis(), 1000);
        (0..16).for_each(|_| pace.halve());
        assert_eq!(pace.rate(), 500.0);
        for _ in 0..20 {
            advance(HALVE_EVERY).await;
            pace.halve();
        }
        assert_eq!(pace.rate(), RATE_MIN);
        advance(1000 * DOUBLES_IN).await;
        assert_eq!(pace.rate(), 1000.0);
    }
}
