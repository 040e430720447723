//! Counts the messages that cuts hold, which pile up for minutes though nothing multiplies.

use std::collections::BTreeMap;
use std::time::Duration;

/// A ping is answered by its receiver's own way, and by the way that it came.
const ANSWERS_TO_EACH: usize = 2;
/// From the end of a cut until its messages and their answers have arrived, by the longest detour.
const FLOOD_LASTS: Duration = Duration::from_secs(2);

/// By when they are let go.
#[derive(Default)]
pub(super) struct Held(BTreeMap<Duration, usize>);

impl Held {
    pub fn add(&mut self, until: Duration, now: Duration) {
        self.0.retain(|&until, _| now < until + FLOOD_LASTS);
        *self.0.entry(until).or_default() += 1;
    }

    /// How many of the waiting events they account for: themselves, and then briefly their answers.
    pub fn events(&self, now: Duration) -> usize {
        let floods = self.0.iter().filter(|&(&until, _)| now < until + FLOOD_LASTS);
        floods
            .map(|(&until, count)| if now < until { *count } else { ANSWERS_TO_EACH * count })
            .sum()
    }
}
