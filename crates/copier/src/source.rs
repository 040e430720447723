//! Asking the cluster: whom, and for how long.

use std::time::Duration;

use hopwire_client::{Client, Error};
use tokio::time::Instant;

/// Failures in a row, after which the other way to the cluster is tried.
const FAILURES_PER_WAY: u32 = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// For how long the first way is left alone after it has fallen silent, since each try may take seconds.
const PAUSE_AFTER_SILENCE: Duration = Duration::from_secs(20);

/// Some nodes that the cluster named, and else those that the operator did. The first keep bulk off
/// the links between nodes, and outlive any one node. They may be out of this machine's reach.
///
/// A page that another node has to pass on is too small to keep up with a busy controller. So once the
/// first way has been seen to work, the second is only used for a while.
#[derive(Clone)]
pub struct Source<Way = Client> {
    ways: [Way; 2],
    way: usize,
    /// From when a request begins by the first way again. `None` until a node has answered by it.
    returns_at: Option<Instant>,
    pub patience: Duration,
}

impl Source {
    pub fn new(given: &Client, patience: Duration) -> Self {
        let given = given.clone().with_patience(Duration::ZERO);
        Self::of([given.clone(), given], patience)
    }

    pub fn preferring<'a>(
        &self,
        urls: impl IntoIterator<Item = &'a String>,
    ) -> Result<Self, Error> {
        let given = self.ways[1].clone();
        Ok(Self::of([given.with_nodes(urls)?, given], self.patience))
    }
}

impl<Way: Clone> Source<Way> {
    fn of(ways: [Way; 2], patience: Duration) -> Self {
        Self { ways, way: 0, returns_at: None, patience }
    }

    /// Repeats the request until it has a lasting answer, or has tried both ways and run out of patience.
    pub async fn ask<T, F>(&mut self, request: impl Fn(Way) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (began, mut failures) = (Instant::now(), 0);
        if self.returns_at.is_some_and(|at| at <= began) {
            self.way = 0;
        }
        loop {
            let answer = request(self.ways[self.way].clone()).await;
            if self.way == 0 {
                self.returns_at = match answer {
                    Ok(_) | Err(Error::Answered(_)) => Some(Instant::now()),
                    Err(_) => self.returns_at.map(|_| Instant::now() + PAUSE_AFTER_SILENCE),
                };
            }
            let error = match answer {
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

#[cfg(test)]
mod tests {
    use hopwire_client::Problem;

    use super::*;

    fn busy() -> Error {
        Error::Answered(Problem { status: Some(503), ..Problem::default() }.into())
    }

    fn silent() -> Error {
        Error::NoAnswer { url: String::new(), reason: String::new() }
    }

    /// The way that answers, while the first gives this `failure`.
    async fn way_taken(source: &mut Source<u8>, failure: Option<Error>) -> u8 {
        let answer =
            |way| std::future::ready(failure.clone().filter(|_| way == 0).map_or(Ok(way), Err));
        source.ask(answer).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_were_busy_or_down_are_asked_again() {
        let source = &mut Source::of([0, 1], Duration::MAX);
        assert_eq!(way_taken(source, Some(busy())).await, 1);
        assert_eq!(way_taken(source, None).await, 0);
        assert_eq!(way_taken(source, Some(silent())).await, 1);
        assert_eq!(way_taken(source, None).await, 1);
        tokio::time::sleep(PAUSE_AFTER_SILENCE).await;
        assert_eq!(way_taken(source, None).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn no_more_time_is_spent_on_nodes_that_have_never_been_in_reach() {
        let source = &mut Source::of([0, 1], Duration::MAX);
        assert_eq!(way_taken(source, Some(silent())).await, 1);
        tokio::time::sleep(100 * PAUSE_AFTER_SILENCE).await;
        assert_eq!(way_taken(source, None).await, 1);
    }
}
