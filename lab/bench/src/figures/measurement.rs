//! The figures of one measured window.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{DEADLINE, Firms, Usage, Waits};
use crate::drive::{Fate, Record, Run};
use crate::job::Transaction;

/// The share of hot and of cold that must each settle in time for a rate to be sustained.
const SUSTAINED_SHARE: f64 = 0.999;
/// The generator is the bottleneck if it sends one request in a hundred later than this.
const LATENESS_MAX_MS: f64 = 25.0;

/// The hot, or the cold, requests that were scheduled in the window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Class {
    pub waits: Waits,
    /// Until the first answer of `contended`, for those that got one.
    pub contended: Waits,
    /// Until the answer `overloaded`, for those that took it as final.
    pub overloaded: Waits,
    /// Settled, or told `contended`, within the deadline.
    pub answered_in_time: u64,
    /// By when the answer came, whenever they were scheduled.
    pub settled_in_window: u64,
    pub sends: u64,
    /// Summed over the settled ones.
    pub attempts: u64,
    pub hops: u64,
    pub refused: u64,
    pub aborted: u64,
    pub unknown: u64,
    pub unsent: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Minute {
    pub cold: Waits,
    pub hot: Waits,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurement {
    pub seconds: u64,
    pub cold: Class,
    pub hot: Class,
    /// By when they were scheduled. The last may be a part of one.
    pub minutes: Vec<Minute>,
    #[serde(default)]
    pub firms: Firms,
    /// By when the answer came, so that what a collapsed cluster finishes in the drain does not
    /// pass for throughput.
    pub settled_in_window: u64,
    pub lateness: Waits,
    pub usage: Option<Usage>,
}

impl Measurement {
    pub fn of(run: &Run<impl Transaction>, window: &Range<Duration>) -> Self {
        let seconds = (window.end - window.start).as_secs();
        let minutes = vec![Minute::default(); seconds.div_ceil(60) as usize];
        let mut this = Self { seconds, minutes, usage: run.usage.clone(), ..Self::default() };
        for (_, record) in run.records() {
            let scheduled = Duration::from_millis(record.scheduled_ms.into());
            let settled_at = record.settled_after().map(|wait| scheduled + wait);
            let in_window = u64::from(settled_at.is_some_and(|at| window.contains(&at)));
            let class = if record.trade.is_hot() { &mut this.hot } else { &mut this.cold };
            class.settled_in_window += in_window;
            this.settled_in_window += in_window;
            if window.contains(&scheduled) {
                class.record(record);
                let minute = &mut this.minutes[(scheduled - window.start).as_secs() as usize / 60];
                let class = if record.trade.is_hot() { &mut minute.hot } else { &mut minute.cold };
                class.record(record.settled_after());
                if let Some(firm) = record.trade.member() {
                    this.firms.record(firm, &run.population, record.settled_after());
                }
            }
        }
        run.lanes.iter().for_each(|lane| this.lateness.add(&lane.lateness));
        this
    }

    /// Adds another generator's, or another stream's, part of the same window.
    pub fn add(&mut self, other: Self) {
        self.cold.add(&other.cold);
        self.hot.add(&other.hot);
        for (mine, theirs) in self.minutes.iter_mut().zip(&other.minutes) {
            mine.cold.add(&theirs.cold);
            mine.hot.add(&theirs.hot);
        }
        self.settled_in_window += other.settled_in_window;
        self.firms.add(other.firms);
        self.lateness.add(&other.lateness);
        self.usage = self.usage.take().or(other.usage);
    }

    pub fn offered(&self) -> u64 {
        self.cold.waits.count + self.hot.waits.count
    }

    pub fn kept_up(&self) -> bool {
        self.offered() > 0 && self.cold.kept_up() && self.hot.kept_up()
    }

    pub fn generator_was_late(&self) -> bool {
        self.lateness.quantile_ms(0.99).is_some_and(|lateness| lateness > LATENESS_MAX_MS)
    }
}

impl Class {
    pub fn kept_up(&self) -> bool {
        self.waits.share_within_deadline().is_none_or(|share| share >= SUSTAINED_SHARE)
    }

    /// A quantile of the waits of those that settled.
    pub fn settled_quantile_ms(&self, fraction: f64) -> Option<f64> {
        let settled = super::ratio(self.waits.finite() as f64, self.waits.count as f64)?;
        self.waits.quantile_ms(fraction * settled)
    }

    fn record(&mut self, record: &Record<impl Transaction>) {
        let settled = record.settled_after();
        let contended = record.contended_ms.map(|ms| Duration::from_millis(ms.get().into()));
        self.waits.record(settled);
        if contended.is_some() {
            self.contended.record(contended);
        }
        if record.overloaded {
            self.overloaded.record(Some(Duration::from_micros(record.wait_us.into())));
        }
        self.answered_in_time +=
            u64::from(contended.or(settled).is_some_and(|wait| wait <= DEADLINE));
        self.sends += u64::from(record.sends);
        if settled.is_some() {
            self.attempts += u64::from(record.attempts);
            self.hops += u64::from(record.hops);
        }
        match record.fate {
            Fate::RightlyRefused => self.refused += 1,
            Fate::Aborted => self.aborted += 1,
            Fate::Unknown => self.unknown += 1,
            Fate::Unsent => self.unsent += 1,
            Fate::Committed | Fate::WronglyRefused => {}
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.waits.add(&other.waits);
        self.contended.add(&other.contended);
        self.overloaded.add(&other.overloaded);
        self.answered_in_time += other.answered_in_time;
        self.settled_in_window += other.settled_in_window;
        self.sends += other.sends;
        self.attempts += other.attempts;
        self.hops += other.hops;
        self.refused += other.refused;
        self.aborted += other.aborted;
        self.unknown += other.unknown;
        self.unsent += other.unsent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_requests_cannot_hide_behind_cold_ones() {
        let mut measurement = Measurement::default();
        let quick = Some(Duration::from_millis(60));
        (0..100_000).for_each(|_| measurement.cold.waits.record(quick));
        (0..999).for_each(|_| measurement.hot.waits.record(quick));
        measurement.hot.waits.record(None);
        assert!(measurement.kept_up());
        measurement.hot.waits.record(Some(DEADLINE + Duration::from_micros(1)));
        assert!(!measurement.kept_up());
    }
}
