//! The cluster times that date a send.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

/// A doubt is good for the retention from its date, so an old date would leave it little of that.
const FRESH_FOR: Duration = Duration::from_secs(30);

/// Cluster time in milliseconds, as the latest answer told it, and when that was.
///
/// Nothing is ever added to it: cluster time may have stood still while this machine's clock ran.
#[derive(Default)]
pub(crate) struct Dates(Mutex<Option<(u64, Instant)>>);

impl Dates {
    /// A node that has just started tells 0.
    pub fn hear(&self, time: u64) {
        if time > 0 {
            *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some((time, Instant::now()));
        }
    }

    /// It had come before now, whatever any clock has done.
    pub fn told(&self) -> u64 {
        self.latest().map_or(0, |(time, _)| time)
    }

    /// The date of a try, of which 0 only asks for the time. `doubt` is the date of the first try
    /// that may have been applied. If that bore 0 it cannot have run, and this try takes its place.
    pub fn date(&self, doubt: &mut Option<u64>, now: Instant) -> u64 {
        if doubt.is_some_and(|date| date > 0) {
            return self.told();
        }
        let fresh = self.latest().filter(|&(_, at)| now.saturating_duration_since(at) < FRESH_FOR);
        let date = fresh.map_or(0, |(time, _)| time);
        *doubt = doubt.map(|_| date);
        date
    }

    fn latest(&self) -> Option<(u64, Instant)> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another send hears the time, so this one's resend is the first that can run.
    #[test]
    fn a_doubt_that_began_without_the_time_is_dated_by_the_first_try_that_has_it() {
        let (dates, now) = (Dates::default(), Instant::now());
        let mut doubt = Some(dates.date(&mut None, now));
        assert_eq!((dates.date(&mut doubt, now), doubt), (0, Some(0)));
        for time in [1_000_000, 9_000_000] {
            dates.hear(time);
            assert_eq!((dates.date(&mut doubt, now), doubt), (time, Some(1_000_000)));
        }
    }

    #[test]
    fn a_client_that_was_idle_asks_for_the_time_unless_it_has_a_doubt() {
        let dates = Dates::default();
        dates.hear(7);
        let later = Instant::now() + FRESH_FOR;
        assert_eq!([None, Some(5)].map(|mut doubt| dates.date(&mut doubt, later)), [0, 7]);
    }
}
