//! How many requests that were told `overloaded` may be sent again.
//!
//! Pauses alone do not bound the load: while new requests keep coming and each old one is kept,
//! the resends add up to many times what was asked. So they are paid for out of what succeeds.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::window;

const RESENDS_SAVED_MAX: f32 = 100.0;
const RESENDS_PER_SUCCESS: f32 = 0.1;
/// Above one, so that resends speed up with each round trip for as long as they succeed.
const RESENDS_PER_SUCCESS_IN_A_WINDOW: f32 = 2.0;
/// So that a client for which nothing succeeds still finds out when that changes.
const RESENDS_PER_SECOND: f32 = 10.0;
const PAUSE_MIN: Duration = Duration::from_secs(1);

/// Every [`Client`](crate::Client) has one, which its clones share. A caller that does its own
/// resending can keep another.
pub struct ResendBudget {
    savings: Mutex<Savings>,
    per_success: f32,
    saved_max: f32,
}

struct Savings {
    resends: f32,
    counted_at: Instant,
}

impl Default for ResendBudget {
    fn default() -> Self {
        let savings = Savings { resends: RESENDS_SAVED_MAX, counted_at: Instant::now() }.into();
        Self { savings, per_success: RESENDS_PER_SUCCESS, saved_max: RESENDS_SAVED_MAX }
    }
}

impl ResendBudget {
    /// Sends that were turned away keep their places in a window, so no new ones come to pay for
    /// them. Resends have to pay for each other.
    pub(crate) fn for_a_window() -> Self {
        let saved_max = window::OPEN_MAX as f32;
        Self { per_success: RESENDS_PER_SUCCESS_IN_A_WINDOW, saved_max, ..Self::default() }
    }

    /// Call it for each request that the cluster had room for.
    pub fn earn(&self) {
        self.savings().resends += self.per_success;
    }

    /// Waits for as long as the node `asked` and a random part more, and does so again until a
    /// resend can be paid for. Returns false, as soon as it knows, if that would be past `deadline`.
    pub async fn wait_for_turn(&self, asked: Option<Duration>, deadline: Instant) -> bool {
        let asked = asked.unwrap_or_default().max(PAUSE_MIN);
        while Instant::now() + asked < deadline {
            sleep(asked.mul_f64(rand::random_range(1.0..1.5))).await;
            if self.spend() {
                return true;
            }
        }
        false
    }

    fn spend(&self) -> bool {
        let (mut savings, now) = (self.savings(), Instant::now());
        let accrued = (now - savings.counted_at).as_secs_f32() * RESENDS_PER_SECOND;
        let resends = (savings.resends + accrued).min(self.saved_max);
        let can_pay = resends >= 1.0;
        *savings = Savings { resends: resends - f32::from(can_pay), counted_at: now };
        can_pay
    }

    fn savings(&self) -> MutexGuard<'_, Savings> {
        self.savings.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// How many of a thousand refused requests are sent again within two seconds.
    async fn resent(budget: &ResendBudget) -> usize {
        let deadline = Instant::now() + 2 * PAUSE_MIN;
        let turns = join_all((0..1_000).map(|_| budget.wait_for_turn(None, deadline))).await;
        turns.into_iter().filter(|&has_turn| has_turn).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_whole_window_that_was_turned_away_is_soon_resent_but_only_if_resends_succeed() {
        let budget = ResendBudget::for_a_window();
        assert!(resent(&budget).await <= 120);
        let deadline = Instant::now() + 5 * PAUSE_MIN;
        let resend = async |_| {
            assert!(budget.wait_for_turn(None, deadline).await);
            sleep(Duration::from_millis(50)).await;
            budget.earn();
        };
        join_all((0..window::OPEN_MAX).map(resend)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn resends_are_few_until_something_succeeds() {
        let budget = ResendBudget::default();
        assert!((100..=105).contains(&resent(&budget).await));
        assert!((10..=20).contains(&resent(&budget).await));
        (0..500).for_each(|_| budget.earn());
        assert!((60..=70).contains(&resent(&budget).await));
    }
}
