//! Asking the cluster: whom, and for how long.

use std::time::{Duration, Instant};

use hopwire_client::{Client, Error};

/// Failures in a row, after which the other way to the cluster is tried.
const FAILURES_PER_WAY: u32 = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// Some nodes that the cluster named, and else those that the operator did. The first keep bulk off
/// the links between nodes, and outlive any one node. They may be out of this machine's reach.
#[derive(Clone)]
pub struct Source {
    ways: [Client; 2],
    way: usize,
    pub patience: Duration,
}

impl Source {
    pub fn new(given: &Client, patience: Duration) -> Self {
        let given = given.clone().with_patience(Duration::ZERO);
        Self { ways: [given.clone(), given], way: 0, patience }
    }

    pub fn preferring<'a>(
        &self,
        urls: impl IntoIterator<Item = &'a String>,
    ) -> Result<Self, Error> {
        let given = self.ways[1].clone();
        Ok(Self { ways: [given.with_nodes(urls)?, given], way: 0, patience: self.patience })
    }

    /// Repeats the request until it has a lasting answer, or has tried both ways and run out of patience.
    pub async fn ask<T, F>(&mut self, request: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (began, mut failures) = (Instant::now(), 0);
        loop {
            let error = match request(self.ways[self.way].clone()).await {
                Err(error) if may_pass(&error) => error,
                lasting => return lasting,
            };
            failures += 1;
            let is_late = began.elapsed() >= self.patience;
            if is_late || failures % FAILURES_PER_WAY == 0 {
                self.way = 1 - self.way;
            }
            if is_late && failures > 1 {
                return Err(error);
            }
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

/// Whether the same request may succeed later.
pub fn may_pass(error: &Error) -> bool {
    match error {
        Error::Answered(problem) => matches!(problem.status, Some(429 | 500..)),
        // A proxy whose node is down answers in words of its own.
        Error::Unreachable { .. } | Error::NoAnswer { .. } | Error::Malformed(_) => true,
        _ => false,
    }
}
