//! The cluster times that date a send.

use std::sync::{Mutex, PoisonError};
use std::time::Instant;

/// Cluster time in milliseconds, as the latest answer told it, and when that was.
#[derive(Default)]
pub(crate) struct Dates(Mutex<Option<(u64, Instant)>>);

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
            *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some((time, Instant::now()));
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
        Some(reckoned.min(*departure.date.get_or_insert(reckoned)))
    }

    fn reckon(&self, at: Instant) -> Option<u64> {
        let (time, told_at) = self.latest()?;
        let [after, before] =
            [at.saturating_duration_since(told_at), told_at.saturating_duration_since(at)]
                .map(|span| span.as_millis() as u64);
        Some(time.saturating_add(after).saturating_sub(before))
    }

    fn latest(&self) -> Option<(u64, Instant)> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
