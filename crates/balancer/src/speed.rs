//! How much slower than most a machine lastingly is.
//!
//! A host withholds time from one machine for some seconds, and then from another. Most such spells are
//! over before a copy would be. So a machine is judged by the better rounds of the last minute or more.

use std::collections::VecDeque;

/// A machine counts as slow only once it has been for so many rounds,
pub const SLOW_ROUNDS: u32 = 60;
/// of the last so many.
const ROUNDS_KEPT: usize = 80;
/// Machines of one kind differ by this much, so it is not held against them.
pub const COST_TOLERATED: f64 = 1.25;
/// From here on all of the cost is, and the operator is told. Between the two it counts by degrees.
const COST_NOTED: f64 = 1.5;
/// A node that lags alone is taken to be this slow, since time that is lost between turns makes none
/// look busy. It holds the whole cluster back, so each such round counts several times.
const COST_OF_LAG: f64 = 4.0;
const LAGGING_ROUND_COUNTS: usize = 5;
/// A node that has stepped aside holds nobody back, so it is judged in only one of so many rounds.
const ASIDE_ROUNDS_SKIPPED: u32 = 4;

pub struct Speed {
    /// What its work cost it in each round, over what that costs most nodes.
    costs: VecDeque<f64>,
    /// The least of the [`SLOW_ROUNDS`] highest.
    cost: f64,
    rounds_aside: u32,
}

impl Default for Speed {
    fn default() -> Self {
        Self { costs: vec![1.0; ROUNDS_KEPT].into(), cost: 1.0, rounds_aside: 0 }
    }
}

impl Speed {
    pub fn note_round(&mut self, cost: f64, lags_alone: bool, is_aside: bool) {
        self.rounds_aside = (self.rounds_aside + u32::from(is_aside)) % ASIDE_ROUNDS_SKIPPED;
        let (cost, count) = match lags_alone {
            true => (cost.max(COST_OF_LAG), LAGGING_ROUND_COUNTS),
            false => (cost, usize::from(!is_aside || self.rounds_aside == 0)),
        };
        self.costs.drain(..count);
        self.costs.extend(std::iter::repeat_n(cost, count));
        let (mut costs, place) =
            (Vec::from(self.costs.clone()), ROUNDS_KEPT - SLOW_ROUNDS as usize);
        self.cost = *costs.select_nth_unstable_by(place, f64::total_cmp).1;
    }

    pub fn cost(&self) -> f64 {
        self.cost
    }

    /// What its cores are divided by.
    pub fn slowness(&self) -> f64 {
        let certainty = (self.cost - COST_TOLERATED) / (COST_NOTED - COST_TOLERATED);
        1.0 + certainty.clamp(0.0, 1.0) * (self.cost - 1.0)
    }

    /// As a part of a usual machine's, if the operator should be told.
    pub fn if_slow(&self) -> Option<f64> {
        (self.cost > COST_NOTED).then(|| 1.0 / self.cost)
    }
}
