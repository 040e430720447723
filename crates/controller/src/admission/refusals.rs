//! What other controllers have lately refused, so that it is not sent to them again.
//!
//! Saying no costs an overloaded replica two packets. When clients resend, that alone can keep it
//! overloaded for good, so the refusing is moved to the many nodes that have time for it.

use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{ControllerId, Moment};

use super::Rank;

const REMEMBERED_FOR: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Refusals {
    /// The best rank that each has refused, and until when that is believed.
    bars: HashMap<ControllerId, (Rank, Moment)>,
}

impl Refusals {
    pub fn note(&mut self, by: ControllerId, rank: Rank, now: Moment) {
        if !self.would_refuse(by, rank, now) {
            self.bars.insert(by, (rank, now + REMEMBERED_FOR));
        }
    }

    pub fn would_refuse(&self, controller: ControllerId, rank: Rank, now: Moment) -> bool {
        let is_barred = |&(bar, until): &(Rank, Moment)| now < until && rank >= bar;
        rank != Rank::FIRST && self.bars.get(&controller).is_some_and(is_barred)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_bars_worse_ranks_from_that_controller_for_a_while() {
        let (mut refusals, busy, now) = (Refusals::default(), ControllerId(3), Moment(0));
        refusals.note(busy, Rank(50), now);
        refusals.note(busy, Rank(90), now);
        assert!(refusals.would_refuse(busy, Rank(60), now));
        assert!(!refusals.would_refuse(busy, Rank(40), now));
        assert!(!refusals.would_refuse(ControllerId(4), Rank(60), now));
        assert!(!refusals.would_refuse(busy, Rank(60), now + REMEMBERED_FOR));
    }
}
