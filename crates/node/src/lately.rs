//! What cluster time was a second ago. A send is judged against that, and not against the time at
//! which it came, since lanes and clocks are still getting over a jump when this node has seen it.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::{Moment, Time};

const AFTERMATH: Duration = Duration::from_secs(1);
const NOTE_EVERY: Duration = Duration::from_millis(100);

/// Fresh times, from the last that was noted before the past second.
#[derive(Default)]
pub struct Lately(VecDeque<(Moment, Time)>);

impl Lately {
    pub fn note(&mut self, fresh: Option<Time>, now: Moment) {
        if self.0.back().is_none_or(|&(at, _)| now >= at + NOTE_EVERY) {
            self.0.extend(fresh.map(|time| (now, time)));
        }
        while self.0.get(1).is_some_and(|&(at, _)| now >= at + AFTERMATH) {
            self.0.pop_front();
        }
    }

    /// The note that has the least of any jump in it.
    pub fn steady(&self) -> Option<(Moment, Time)> {
        let &(latest, _) = self.0.back()?;
        self.0.iter().copied().min_by_key(|&(at, time)| time + latest.since(at))
    }
}
