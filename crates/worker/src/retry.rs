//! When a worker tries again, and when it gives up.

use std::time::Duration;

use anyhow::anyhow;
use hopwire_client::{Committed, Error, Outcome};
use tokio::time::Instant;

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// Pauses that double while failures follow each other.
#[derive(Default)]
pub struct Pauses {
    /// The last pause, and when it ended.
    last: Option<(Duration, Instant)>,
}

impl Pauses {
    pub fn has_begun(&self) -> bool {
        self.last.is_some()
    }

    pub fn next(&mut self) -> Duration {
        let recent = self.last.filter(|(_, ended)| ended.elapsed() < 2 * PAUSE_MAX);
        let pause = recent.map_or(PAUSE_MIN, |(pause, _)| (2 * pause).min(PAUSE_MAX));
        self.last = Some((pause, Instant::now() + pause));
        pause.mul_f64(rand::random_range(0.75..=1.0))
    }
}

/// A send that is rejected keeps its code, as a read does, so that [`is_fatal`] can see it.
pub fn committed(outcome: Outcome) -> anyhow::Result<Committed> {
    match outcome {
        Outcome::Committed(commit) => Ok(commit),
        Outcome::Rejected(problem) | Outcome::Aborted(problem) | Outcome::Unknown(problem) => {
            Err(Error::Answered(problem.into()).into())
        }
        refused => Err(anyhow!("{refused}")),
    }
}

/// The cluster's code for an error, if the cluster gave it.
pub fn code_of(error: &anyhow::Error) -> Option<&str> {
    let of_client = match error.downcast_ref() {
        Some(hopwire_audit::Error::Cluster(error)) => error,
        _ => error.downcast_ref::<Error>()?,
    };
    Some(&of_client.problem()?.code)
}

/// Whether only a process with another token or other credentials can go on.
pub fn is_fatal(error: &anyhow::Error) -> bool {
    matches!(code_of(error), Some("unauthorized" | "forbidden" | "out_of_scope"))
        || error.downcast_ref().is_some_and(hopwire_machine::s3::needs_new_credentials)
}
