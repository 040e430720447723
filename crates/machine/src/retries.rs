//! How the operator's commands wait out an object store's passing errors. No client waits for them, and
//! a failure wastes all their work.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::s3::Failure;

pub const PATIENCE: Duration = Duration::from_secs(300);
/// It doubles with each try.
const PAUSE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(6);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// For all requests of one command to one store.
pub struct Retries {
    patience: Duration,
    repeats: AtomicBool,
    has_answered: AtomicBool,
    /// Why one was given up. Those in line behind it fail at once, and do not each wait as long.
    given_up: OnceLock<String>,
    warned_at: Mutex<Option<Instant>>,
}

/// The failures in a row of one request.
#[derive(Default)]
pub struct Streak {
    since: Option<Instant>,
    count: u32,
}

impl Retries {
    pub fn lasting(patience: Duration) -> Self {
        let (has_answered, given_up, warned_at) = Default::default();
        Self { patience, repeats: true.into(), has_answered, given_up, warned_at }
    }

    /// From now on, the caller tries again by itself.
    pub fn stop(&self) {
        self.repeats.store(false, Relaxed);
    }

    /// `request` must be safe to repeat, even if a try that failed was carried out.
    pub async fn repeat<T, F: Future<Output = io::Result<T>>>(
        &self,
        what: impl Display,
        mut request: impl FnMut() -> F,
    ) -> io::Result<T> {
        let mut streak = Streak::default();
        loop {
            if let Some(why) = self.given_up.get().filter(|_| self.repeats.load(Relaxed)) {
                return Err(io::Error::other(why.clone()));
            }
            match request().await {
                Err(error) => self.pause_after(error, &what, &mut streak).await?,
                answer => return answer.inspect(|_| self.has_answered.store(true, Relaxed)),
            }
        }
    }

    /// Returns the error, unless the request is to be made again.
    pub async fn pause_after(
        &self,
        error: io::Error,
        what: impl Display,
        streak: &mut Streak,
    ) -> io::Result<()> {
        let failure = Failure::of(&error);
        self.has_answered.fetch_or(failure.is_some_and(|it| it.is_answer), Relaxed);
        let may_pass = error.kind() == ErrorKind::TimedOut || failure.is_some_and(|it| it.may_pass);
        if !may_pass || !self.repeats.load(Relaxed) {
            return Err(error);
        }
        // A store that has never answered may be misnamed, so it gets only a second try.
        let patience = if self.has_answered.load(Relaxed) { self.patience } else { Duration::ZERO };
        if streak.since.is_some_and(|since| since.elapsed() >= patience) {
            self.given_up.get_or_init(|| error.to_string());
            return Err(error);
        }
        streak.since.get_or_insert_with(Instant::now);
        self.warn(what, &error);
        sleep(doubled(&PAUSE, streak.count)).await;
        streak.count += 1;
        Ok(())
    }

    fn warn(&self, what: impl Display, error: &io::Error) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned_at = Some(Instant::now());
            drop(writeln!(io::stderr(), "warning: cannot {what} ({error}); trying again"));
        }
    }
}

pub(crate) fn doubled(span: &Range<Duration>, times: u32) -> Duration {
    span.start.saturating_mul(2u32.saturating_pow(times)).min(span.end)
}
