//! How long to wait before trying again.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{Client, Problem};

const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// An `Instant` cannot be as far off as a `Duration` can.
const PATIENCE_MAX: Duration = Duration::from_secs(u32::MAX as u64);

/// Random, growing pauses, so that clients that failed together do not return together.
pub(crate) struct Backoff<'a> {
    client: &'a Client,
    started: Instant,
    longest: Duration,
    /// When the budget last let the request go again.
    resent_at: Option<Instant>,
}

impl<'a> Backoff<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, started: Instant::now(), longest: PAUSE_FIRST, resent_at: None }
    }

    /// Waits before another try, or returns false if patience would have run out by then.
    pub async fn pause(&mut self, problem: Option<&Problem>) -> bool {
        if let Some(problem) = problem.filter(|problem| problem.code == "overloaded") {
            let deadline = self.started + self.client.patience.min(PATIENCE_MAX);
            let has_turn = self.client.budget.wait_for_turn(problem.retry_after, deadline).await;
            self.resent_at = Some(Instant::now());
            return has_turn;
        }
        let asked = problem.and_then(|problem| self.asked_by(problem)).unwrap_or_default();
        if self.started.elapsed() + asked >= self.client.patience {
            return false;
        }
        sleep(asked + self.longest.max(asked / 2).mul_f64(rand::random())).await;
        self.longest = (self.longest * 2).min(PAUSE_MAX);
        true
    }

    /// Call it if the cluster had room for the latest try.
    pub fn handle_admission(&self) {
        if let Some(resent_at) = self.resent_at {
            self.client.budget.widen(resent_at);
        }
    }

    /// A node in trouble speaks only for itself. Contention is everywhere.
    fn asked_by(&self, problem: &Problem) -> Option<Duration> {
        let has_another = || self.client.best_endpoint().health().standing_failure().is_none();
        problem.retry_after.filter(|_| problem.status < Some(500) || !has_another())
    }
}
