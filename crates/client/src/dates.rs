//! The cluster times that date a send.

use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Instant;

/// Cluster time in milliseconds, as answers have told it.
#[derive(Default)]
pub(crate) struct Dates {
    /// No send can have run before, since it bore the date 0.
    first: OnceLock<u64>,
    /// With when that was.
    latest: Mutex<Option<(u64, Instant)>>,
}

/// When one try of a send left.
pub(crate) struct Departure {
    at: Instant,
    /// Fixed as early as it is known, since this process may stand still with its clock.
    date: Option<u64>,
}

impl Dates {
    /// A node that has just started tells 0.
    pub fn hear(&self, time: u64) {
        if time > 0 {
            self.first.get_or_init(|| time);
            *self.latest.lock().unwrap_or_else(PoisonError::into_inner) =
                Some((time, Instant::now()));
        }
    }

    /// It had come before now, whatever any clock has done.
    pub fn told(&self) -> u64 {
        self.latest().map_or(0, |(time, _)| time)
    }

    pub fn depart(&self) -> Departure {
        let at = Instant::now();
        Departure { at, date: self.reckon(at) }
    }

    /// A time that is told later can only make it earlier.
    pub fn of(&self, departure: &mut Departure) -> Option<u64> {
        let reckoned = self.reckon(departure.at)?;
        let first = *self.first.get()?;
        Some(reckoned.min(*departure.date.get_or_insert(reckoned.min(first))))
    }

    fn reckon(&self, at: Instant) -> Option<u64> {
        let (time, told_at) = self.latest()?;
        let [after, before] =
            [at.saturating_duration_since(told_at), told_at.saturating_duration_since(at)]
                .map(|span| span.as_millis() as u64);
        Some(time.saturating_add(after).saturating_sub(before))
    }

    fn latest(&self) -> Option<(u64, Instant)> {
        *self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another send hears the time, so this one leaves with a date after all.
    #[test]
    fn a_try_that_began_without_the_time_is_dated_no_later_than_the_first_that_was_told() {
        let dates = Dates::default();
        let mut departure = dates.depart();
        dates.hear(1_000_000);
        dates.hear(9_000_000);
        assert!(dates.of(&mut departure).unwrap() <= 1_000_000);
    }
}
