//! How many requests that were told `overloaded` may be sent again.
//!
//! Pauses alone do not bound the load: while new requests keep coming and each old one is kept,
//! the resends add up to many times what was asked. So they are paid for out of what succeeds.
//!
//! After a burst there are no new requests to pay for them. So resends also pay for each other, as
//! in TCP's slow start, until they begin to queue or any request is refused again.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::window;

const RESENDS_SAVED_MAX: f32 = 100.0;
const RESENDS_PER_SUCCESS: f32 = 0.1;
/// Above one, so that resends speed up with each round trip for as long as they succeed.
const RESENDS_PER_SUCCESS_IN_A_WINDOW: f32 = 2.0;
/// Resends double with each round trip while the cluster has room, and halve while they queue.
const RESENDS_PER_QUICK_RESEND: f32 = 2.0;
const RESENDS_PER_QUEUED_RESEND: f32 = 0.5;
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
    widening: Widening,
}

/// What resends have earned since the latest refusal.
struct Widening {
    refused_at: Instant,
    resends: f32,
    quickest: Duration,
}

impl Widening {
    fn starting_now() -> Self {
        Self { refused_at: Instant::now(), resends: 0.0, quickest: Duration::MAX }
    }
}

impl Default for ResendBudget {
    fn default() -> Self {
        let (counted_at, widening) = (Instant::now(), Widening::starting_now());
        let savings = Savings { resends: RESENDS_SAVED_MAX, counted_at, widening }.into();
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

    /// Call it too if that request was a resend, whose turn came at `resent_at`.
    pub fn widen(&self, resent_at: Instant) {
        let (widening, took) = (&mut self.savings().widening, resent_at.elapsed());
        if resent_at >= widening.refused_at {
            widening.quickest = widening.quickest.min(took);
            widening.resends += match window::has_queued(took, widening.quickest) {
                true => RESENDS_PER_QUEUED_RESEND,
                false => RESENDS_PER_QUICK_RESEND,
            };
        }
    }

    /// Waits for as long as the node `asked` and a random part more, and does so again until a
    /// resend can be paid for. Returns false, as soon as it knows, if that would be past `deadline`.
    pub async fn wait_for_turn(&self, asked: Option<Duration>, deadline: Instant) -> bool {
        self.savings().widening = Widening::starting_now();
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
        if savings.widening.resends >= 1.0 {
            savings.widening.resends -= 1.0;
            return true;
        }
        let accrued = (now - savings.counted_at).as_secs_f32() * RESENDS_PER_SECOND;
        let resends = (savings.resends + accrued).min(self.saved_max);
        let can_pay = resends >= 1.0;
        (savings.resends, savings.counted_at) = (resends - f32::from(can_pay), now);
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

    /// How many of `count` refused requests are sent again within 30 s, if each then succeeds.
    async fn settled(budget: &ResendBudget, count: usize) -> usize {
        let deadline = Instant::now() + 30 * PAUSE_MIN;
        let resend = async |_| {
            budget.wait_for_turn(None, deadline).await.then_some(())?;
            let resent_at = Instant::now();
            sleep(Duration::from_millis(200)).await;
            budget.earn();
            budget.widen(resent_at);
            Some(())
        };
        join_all((0..count).map(resend)).await.into_iter().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_was_refused_is_all_resent_and_leaves_nothing_saved_for_the_next() {
        let budget = ResendBudget::default();
        assert_eq!(settled(&budget, 12_000).await, 12_000);
        assert!(resent(&budget).await <= 120);
    }

    #[tokio::test(start_paused = true)]
    async fn resends_that_succeed_earn_no_more_while_other_requests_are_still_refused() {
        let budget = ResendBudget::default();
        let refusals = async {
            for _ in 0..300 {
                sleep(Duration::from_millis(100)).await;
                assert!(!budget.wait_for_turn(None, Instant::now()).await);
            }
        };
        let (settled, ()) = tokio::join!(settled(&budget, 12_000), refusals);
        assert!(settled < 500, "{settled}");
    }

    #[tokio::test(start_paused = true)]
    async fn resends_that_queue_pay_for_fewer_than_their_own_number() {
        let budget = ResendBudget::default();
        let resent_at = Instant::now();
        budget.widen(resent_at);
        sleep(Duration::from_millis(500)).await;
        (0..100).for_each(|_| budget.widen(resent_at));
        assert_eq!(std::iter::from_fn(|| budget.spend().then_some(())).count(), 100 + 2 + 50);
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
