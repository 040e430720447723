//! Suggests where later pages should end, so that a reader can ask for them side by side.
//!
//! It is only advice. A page that turns out to be too long ends early, and says where.

use std::time::Duration;

use hopwire_model::{HistoryId, Time};

const CUTS: usize = 32;
/// Leaves room for the traffic to vary, since a page that ends early holds up those behind it.
const FULLNESS_WANTED: f64 = 0.8;
/// A page that is nearly empty says little of those that follow it.
const FULLNESS_MIN: f64 = 0.1;
const STEP_MIN: Duration = Duration::from_micros(100);
/// Marks a cut as a suggested one. It is as good a cut as any other.
const SERIAL: u64 = u64::MAX - 1;

/// How far the suggestions of a page that ends at `at` may go. A reader that follows them needs more,
/// beyond the end of each span. Any other page stays the same whenever it is asked for.
pub fn horizon(at: HistoryId, present: Time) -> HistoryId {
    if at.serial == SERIAL { HistoryId::cut_at(present) } else { at }
}

/// How much cluster time a page should span, in nanoseconds.
#[derive(Clone, Copy)]
pub struct Pace(f64);

impl Pace {
    /// After a page that spanned `span`, and was filled to the fraction `fullness`.
    pub fn after(span: Duration, fullness: f64) -> Self {
        Self(span.as_nanos() as f64 * FULLNESS_WANTED / fullness.max(FULLNESS_MIN))
    }

    /// If only `count` of a page's `all` transactions fitted in its JSON.
    pub fn shortened(self, count: usize, all: usize) -> Self {
        Self(self.0 * count as f64 / all as f64)
    }

    /// They are multiples of a power of two, so that the suggestions of different pages coincide.
    pub fn cuts_between(
        self,
        after: HistoryId,
        horizon: HistoryId,
    ) -> impl Iterator<Item = HistoryId> {
        let step = 1_u64 << (self.0 as u64).max(STEP_MIN.as_nanos() as u64).ilog2();
        let times = (after.time.0 / step + 1..).map_while(move |count| count.checked_mul(step));
        let cuts = times.map(|time| HistoryId { time: Time(time), serial: SERIAL });
        cuts.take(CUTS).take_while(move |&cut| cut <= horizon)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cuts(span_ms: u64, fullness: f64, after: u64, present: u64) -> Vec<u64> {
        let [after, present] = [after, present].map(|time| HistoryId::cut_at(Time(time)));
        let pace = Pace::after(Duration::from_millis(span_ms), fullness);
        pace.cuts_between(after, present).map(|cut| cut.time.0).collect()
    }

    #[test]
    fn pages_of_about_one_density_suggest_the_same_cuts() {
        let (first, second) = (cuts(11, 1.0, 5, u64::MAX), cuts(8, 0.5, 1 << 23, u64::MAX));
        assert_eq!(first[..2], [1 << 23, 2 << 23]);
        assert_eq!(first[1..], second[..CUTS - 1]);
    }

    #[test]
    fn only_a_page_that_ends_at_a_suggestion_depends_on_the_present() {
        let (own, present) = (HistoryId::cut_at(Time(1 << 40)), Time(1 << 50));
        let pace = Pace::after(Duration::from_millis(1), 1.0);
        let suggested = pace.cuts_between(HistoryId::default(), own).next().unwrap();
        assert_eq!(horizon(own, present), own);
        assert_eq!(horizon(suggested, present).time, present);
    }

    #[test]
    fn no_cut_is_in_the_future_however_long_the_page_was() {
        assert_eq!(cuts(11, 1.0, 5, 3 << 22), [1 << 23]);
        assert_eq!(cuts(u64::MAX, 0.0, 1 << 63, u64::MAX), [0; 0]);
    }
}
