//! Moves a node's threshold so that its lag stays near a target.
//!
//! It acts at the first sign of a queue. A transaction passes through the slowest node's several
//! times, so 150 ms there is already near the timeouts, and from there on every step is repeated.
//! Acting early costs clients little, because a barred request waits outside before it is refused.
//!
//! The governor sees only what it admits, since the rest waits outside. So it never asks how
//! much is offered, only what share of the admitted to drop or to add.

#[cfg(test)]
mod tests;

use std::time::Duration;

use hopwire_model::Moment;

use super::Priority;
use hopwire_task::Footprint;

/// How often the threshold moves.
const PERIOD: Duration = Duration::from_millis(50);
/// The most that one move multiplies or divides the admitted work by.
const STEP_MAX: f32 = 2.0;
/// The threshold is lifted once it is this many times the worst priority that comes.
const CLEARANCE: u32 = 8;
const PERIODS_OF_FLOW: f32 = 4.0;
/// The tolerance suits programs of up to so many hops. One with more costs more, and queues oftener.
const ORDINARY_HOPS: f32 = 6.0;
/// Nodes tell each other of no lag much below such a part of the target.
const TARGET_PARTS_MAX: f32 = 2.0;

/// The share of the admitted to drop in a period for each target's worth of lag above the target, for
/// the square of that, and for each by which the lag has risen. A move shows in the lag only some five
/// periods later, so near the target larger ones would make the threshold swing.
const PER_EXCESS: f32 = 0.01;
const PER_EXCESS_SQUARED: f32 = 0.0045;
const PER_RISE: f32 = 0.07;
/// The share to add in a period for each period of calm before it. As in TCP, it is larger while the
/// flow is well below what the cluster has lately carried.
const PER_CALM_PERIOD: f32 = 0.004;
const PER_CALM_PERIOD_AFTER_A_CUT: f32 = 0.01;
const WELL_BELOW: f32 = 0.9;
const PERIODS_OF_USUAL_FLOW: f32 = 60.0;

#[derive(Clone, Copy, Debug)]
pub struct Tolerance {
    /// The lag that an overloaded node steers toward.
    pub lag: Duration,
    /// So few requests in a period cannot be the cause of any lag.
    pub trickle: f32,
}

impl Default for Tolerance {
    fn default() -> Self {
        Self { lag: Duration::from_millis(80), trickle: 10.0 }
    }
}

impl Tolerance {
    pub fn trickle_per_second(self) -> f32 {
        self.trickle / PERIOD.as_secs_f32()
    }
}

pub struct Governor {
    tolerance: Tolerance,
    threshold: Option<Priority>,
    /// How many ordinary requests each counts for.
    weight: f32,
    /// In this period.
    admitted: Vec<Priority>,
    /// Admitted in a period, over the last few. One alone says little: a window fills in bursts.
    flow: f32,
    /// The same over some seconds.
    usual_flow: f32,
    /// The last period's lag, in multiples of the target.
    last_strain: f32,
    /// For how many periods there has been no queue to speak of.
    calm_for: f32,
    period_began: Moment,
}

impl Governor {
    pub fn new(tolerance: Tolerance) -> Self {
        Self {
            tolerance,
            threshold: None,
            weight: 1.0,
            admitted: Vec::new(),
            flow: 0.0,
            usual_flow: 0.0,
            last_strain: 0.0,
            calm_for: 0.0,
            period_began: Moment(0),
        }
    }

    pub fn threshold(&self) -> Option<Priority> {
        self.threshold
    }

    pub fn admits(&mut self, priority: Priority) -> bool {
        let is_admitted = priority.passes(self.threshold);
        if is_admitted && priority != Priority::FIRST {
            self.admitted.push(priority);
        }
        is_admitted
    }

    pub fn weigh(&mut self, usual_hops: u16) {
        self.weight = (f32::from(usual_hops) / ORDINARY_HOPS).max(1.0);
    }

    /// Whether enough is arriving for lag to be worth watching closely.
    pub fn is_busy(&self) -> bool {
        self.threshold.is_some() || !self.is_trickle()
    }

    fn is_trickle(&self) -> bool {
        self.weight * self.flow <= self.tolerance.trickle
    }

    /// Whether this period's priorities are enough to judge by.
    fn has_sample(&self) -> bool {
        self.weight * self.admitted.len() as f32 > self.tolerance.trickle
    }

    pub fn tick(&mut self, lag: Duration, now: Moment) {
        let periods = now.since(self.period_began).div_duration_f32(PERIOD);
        if periods < 1.0 {
            return;
        }
        let strain = lag.div_duration_f32(self.tolerance.lag) * self.weight.min(TARGET_PARTS_MAX);
        self.flow += (self.admitted.len() as f32 - self.flow) / PERIODS_OF_FLOW;
        self.usual_flow += (self.flow - self.usual_flow) / PERIODS_OF_USUAL_FLOW;
        self.calm_for = if strain < 0.5 { self.calm_for + 1.0 } else { 0.0 };
        let factor = self.factor(strain, periods);
        self.threshold = match self.threshold {
            None if strain <= 1.0 || self.is_trickle() => None,
            Some(threshold) if self.is_trickle() => self.raised(threshold, factor.max(1.1)),
            Some(threshold) if factor >= 1.0 => self.raised(threshold, factor),
            _ => self.lowered(factor.min(1.0)),
        };
        self.admitted.clear();
        (self.last_strain, self.period_began) = (strain, now);
    }

    /// What to multiply the admitted work by.
    fn factor(&self, strain: f32, periods: f32) -> f32 {
        let rise = strain.max(0.5) - self.last_strain.max(0.5);
        let excess = (strain - 1.0).min(4.0);
        // A queue that is already shrinking has had its cut.
        let far = if rise < 0.0 { 0.0 } else { excess.max(0.0) };
        // A node that is far behind takes long turns, and so gets few chances to act.
        let for_excess = (PER_EXCESS * excess + PER_EXCESS_SQUARED * far * far) * periods.min(4.0);
        let is_after_a_cut = self.flow < WELL_BELOW * self.usual_flow;
        let per_calm = if is_after_a_cut { PER_CALM_PERIOD_AFTER_A_CUT } else { PER_CALM_PERIOD };
        let exponent = per_calm * self.calm_for - for_excess - PER_RISE * rise;
        exponent.exp().clamp(1.0 / STEP_MAX, STEP_MAX)
    }

    /// A hiccup must not shut the largest caller out, so at most half of its window goes.
    fn lowered(&mut self, factor: f32) -> Option<Priority> {
        let least = Priority((self.worst().0 as f32 / STEP_MAX) as u32);
        let scaled =
            self.threshold.map(|threshold| Priority((threshold.0 as f32 * factor).ceil() as u32));
        scaled.into_iter().chain(self.quantile(factor).map(|kept| kept.max(least))).min()
    }

    /// Only the callers that press on the threshold will use more room, so the smaller their share of
    /// the admitted, the further it must move.
    fn raised(&mut self, threshold: Priority, factor: f32) -> Option<Priority> {
        let near = threshold.0.saturating_sub(Priority::ONE).min(threshold.0 / 5 * 4);
        let pressing = self.admitted.iter().filter(|priority| priority.0 >= near).count();
        let share = (pressing as f32 / self.admitted.len().max(1) as f32).max(0.2);
        let raised =
            (threshold.0 as f32 * (1.0 + (factor - 1.0) / share).min(STEP_MAX)).ceil() as u32;
        let is_needless =
            raised == u32::MAX || (self.has_sample() && raised / CLEARANCE > self.worst().0);
        (!is_needless).then_some(Priority(raised))
    }

    fn worst(&self) -> Priority {
        self.admitted.iter().copied().max().unwrap_or(Priority::FIRST)
    }

    /// The threshold that this share of the admitted would have passed.
    fn quantile(&mut self, share: f32) -> Option<Priority> {
        let last = self.has_sample().then(|| self.admitted.len() - 1)?;
        let place = ((self.admitted.len() as f32 * share).round() as usize).min(last);
        Some(*self.admitted.select_nth_unstable(place).1)
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("admitted priorities", self.admitted.len());
    }
}
