//! Moves a node's bar so that its lag stays near a target.
//!
//! It acts at the first sign of a queue. A transaction passes through about ten of them, so one of
//! 100 ms at each node is already past the timeouts, and from there on every step is repeated.
//! Acting early costs clients little, because a barred request waits outside before it is refused.
//!
//! The gate sees only what it admits, since gateways refuse on its behalf. So it never asks how
//! much is offered, only what share of the admitted to drop or to add.

#[cfg(test)]
mod tests;

use std::time::Duration;

use hopwire_model::Moment;

use super::Rank;
use crate::limits::Footprint;

/// How often the bar moves.
const PERIOD: Duration = Duration::from_millis(50);
/// The most that one move multiplies or divides the admitted work by.
const STEP_MAX: f32 = 2.0;
/// The bar is lifted once it is this many times the worst rank that comes.
const CLEARANCE: u32 = 8;
const PERIODS_OF_FLOW: f32 = 4.0;
/// A bar that is down to a trickle is raised, and comes back within this if the lag is still there.
const SHUT_FOR: Duration = Duration::from_secs(1);

/// The share of the admitted to drop in a period for each target's worth of lag above the target,
/// and for each by which the lag has risen. Both are small, because the window does the quick part.
const PER_EXCESS: f32 = 0.04;
const PER_RISE: f32 = 0.1;
/// The share to add in a period for each period of calm before it.
const PER_CALM_PERIOD: f32 = 0.01;

#[derive(Clone, Copy, Debug)]
pub struct Tolerance {
    /// The lag that an overloaded node steers toward.
    pub lag: Duration,
    /// So few requests in a period cannot be the cause of any lag.
    pub trickle: f32,
}

impl Default for Tolerance {
    fn default() -> Self {
        Self { lag: Duration::from_millis(50), trickle: 10.0 }
    }
}

pub struct Gate {
    tolerance: Tolerance,
    bar: Option<Rank>,
    /// In this period.
    admitted: Vec<Rank>,
    /// Admitted in a period, over the last few. One alone says little: a window fills in bursts.
    flow: f32,
    /// The last period's lag, in multiples of the target.
    last_strain: f32,
    /// For how many periods there has been no queue to speak of.
    calm_for: f32,
    period_began: Moment,
    shut_until: Moment,
}

impl Gate {
    pub fn new(tolerance: Tolerance) -> Self {
        Self {
            tolerance,
            bar: None,
            admitted: Vec::new(),
            flow: 0.0,
            last_strain: 0.0,
            calm_for: 0.0,
            period_began: Moment(0),
            shut_until: Moment(0),
        }
    }

    pub fn bar(&self) -> Option<Rank> {
        self.bar
    }

    pub fn admits(&mut self, rank: Rank) -> bool {
        let is_admitted = rank.passes(self.bar);
        if is_admitted && rank != Rank::FIRST {
            self.admitted.push(rank);
        }
        is_admitted
    }

    /// Whether enough is arriving for lag to be worth watching closely.
    pub fn is_busy(&self) -> bool {
        self.bar.is_some() || !self.is_trickle()
    }

    /// Whether it admits too little to be the cause of any lag, for lack of work or because it
    /// has refused all that it can.
    pub fn is_idle(&self, now: Moment) -> bool {
        self.is_trickle() || now < self.shut_until
    }

    fn is_trickle(&self) -> bool {
        self.flow <= self.tolerance.trickle
    }

    /// Whether this period's ranks are enough to judge by.
    fn has_sample(&self) -> bool {
        self.admitted.len() as f32 > self.tolerance.trickle
    }

    pub fn tick(&mut self, lag: Duration, now: Moment) {
        let periods = now.since(self.period_began).div_duration_f32(PERIOD);
        if periods < 1.0 {
            return;
        }
        let strain = lag.div_duration_f32(self.tolerance.lag);
        self.flow += (self.admitted.len() as f32 - self.flow) / PERIODS_OF_FLOW;
        self.calm_for = if strain < 0.5 { self.calm_for + 1.0 } else { 0.0 };
        if self.bar.is_some() && self.is_trickle() && strain > 1.0 {
            self.shut_until = now + SHUT_FOR;
        }
        let factor = self.factor(strain, periods);
        self.bar = match self.bar {
            None if strain <= 1.0 || self.is_trickle() => None,
            Some(bar) if self.is_trickle() => self.raised(bar, factor.max(1.1)),
            Some(bar) if factor >= 1.0 => self.raised(bar, factor),
            _ => self.lowered(factor.min(1.0)),
        };
        self.admitted.clear();
        (self.last_strain, self.period_began) = (strain, now);
    }

    /// What to multiply the admitted work by.
    fn factor(&self, strain: f32, periods: f32) -> f32 {
        let rise = strain.max(0.5) - self.last_strain.max(0.5);
        // A node that is far behind takes long turns, and so gets few chances to act.
        let excess = (strain - 1.0).min(4.0) * periods.min(4.0);
        let exponent = PER_CALM_PERIOD * self.calm_for - PER_EXCESS * excess - PER_RISE * rise;
        exponent.exp().clamp(1.0 / STEP_MAX, STEP_MAX)
    }

    /// A hiccup must not shut the largest caller out, so at most half of its window goes.
    fn lowered(&mut self, factor: f32) -> Option<Rank> {
        let least = Rank((self.worst().0 as f32 / STEP_MAX) as u32);
        let scaled = self.bar.map(|bar| Rank((bar.0 as f32 * factor).ceil() as u32));
        scaled.into_iter().chain(self.quantile(factor).map(|kept| kept.max(least))).min()
    }

    /// Only the callers that press on the bar will use more room, so the smaller their share of
    /// the admitted, the further it must move.
    fn raised(&mut self, bar: Rank, factor: f32) -> Option<Rank> {
        let near = bar.0.saturating_sub(Rank::ONE).min(bar.0 / 5 * 4);
        let pressing = self.admitted.iter().filter(|rank| rank.0 >= near).count();
        let share = (pressing as f32 / self.admitted.len().max(1) as f32).max(0.2);
        let raised = (bar.0 as f32 * (1.0 + (factor - 1.0) / share).min(STEP_MAX)).ceil() as u32;
        let is_needless =
            raised == u32::MAX || (self.has_sample() && raised / CLEARANCE > self.worst().0);
        (!is_needless).then_some(Rank(raised))
    }

    fn worst(&self) -> Rank {
        self.admitted.iter().copied().max().unwrap_or(Rank::FIRST)
    }

    /// The bar that this share of the admitted would have passed.
    fn quantile(&mut self, share: f32) -> Option<Rank> {
        let last = self.has_sample().then(|| self.admitted.len() - 1)?;
        let place = ((self.admitted.len() as f32 * share).round() as usize).min(last);
        Some(*self.admitted.select_nth_unstable(place).1)
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("admitted ranks", self.admitted.len());
    }
}
