//! What a controller will never again be in doubt about. The others may forget those outcomes.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use hopwire_model::{ControllerId, Time};
use serde::{Deserialize, Serialize};

/// Polls and bulletins carry many marks, and one fault can leave thousands in doubt.
const SPANS_MAX: usize = 8;
/// A node is sent one page for each round of polls, so its traffic does not grow with the cluster.
const MARKS_PER_PAGE: usize = 256;

/// A mark stays true for ever, so an old one only delays forgetting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledMark {
    /// No attempt from before this time can get a vote any more.
    closed: Time,
    /// How many of those have had a Yes, and no outcome.
    in_doubt: usize,
    /// Their times. Doubts come in bursts, so a few spans cover them and little else.
    spans: Vec<RangeInclusive<Time>>,
}

impl SettledMark {
    /// `pending` has the times of all the attempts with a Yes and no outcome, in order.
    pub fn new(closed: Time, pending: impl IntoIterator<Item = Time>) -> Self {
        let doubts: Vec<Time> = pending.into_iter().take_while(|&time| time < closed).collect();
        let mut gaps: Vec<_> = doubts.windows(2).map(|pair| pair[1].since(pair[0])).collect();
        gaps.sort_unstable();
        let bridged = gaps.iter().nth_back(SPANS_MAX - 1).copied().unwrap_or_default();
        let bursts = doubts.chunk_by(|&earlier, later| later.since(earlier) <= bridged);
        let spans = bursts.map(|burst| burst[0]..=burst[burst.len() - 1]).collect();
        Self { closed, in_doubt: doubts.len(), spans }
    }

    /// Whether it covers the attempts of this time.
    pub fn covers(&self, time: Time) -> bool {
        time < self.closed && !self.spans.iter().any(|span| span.contains(&time))
    }

    /// Keeps whichever is from later in the controller's log.
    pub(crate) fn raise(&mut self, other: Self) {
        let place = |mark: &Self| (mark.closed, Reverse(mark.in_doubt));
        if place(&other) > place(self) {
            *self = other;
        }
    }
}

/// The marks of consecutive controllers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MarkPage {
    first: ControllerId,
    marks: Vec<SettledMark>,
}

impl MarkPage {
    pub fn of(all: &[SettledMark], first: ControllerId) -> Self {
        let marks = all.iter().skip(first.0.into()).take(MARKS_PER_PAGE).cloned().collect();
        Self { first, marks }
    }

    /// Raises the marks in `all`. Returns where the next page begins.
    pub fn merge_into(self, all: &mut [SettledMark]) -> ControllerId {
        let next = usize::from(self.first.0) + MARKS_PER_PAGE;
        let known = all.iter_mut().skip(self.first.0.into());
        known.zip(self.marks).for_each(|(known, heard)| known.raise(heard));
        ControllerId(if next < all.len() { next as u16 } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn covered(mark: &SettledMark) -> Vec<u64> {
        (0..10_000).filter(|&time| mark.covers(Time(time))).collect()
    }

    #[test]
    fn it_covers_all_that_is_closed_but_for_the_doubts() {
        assert_eq!(covered(&SettledMark::new(Time(6), [1, 1, 4, 7].map(Time))), [0, 2, 3, 5]);
    }

    #[test]
    fn many_doubts_take_few_spans_which_leave_out_the_longest_calms() {
        let bursts = [1_000, 5_000].into_iter().flat_map(|start| (start..start + 300).step_by(3));
        let mark = SettledMark::new(Time(10_000), bursts.clone().map(Time));
        assert!(bursts.map(Time).all(|doubt| !mark.covers(doubt)));
        assert_eq!((mark.spans.len(), covered(&mark).len()), (2, 10_000 - 2 * 298));
    }

    #[test]
    fn pages_stay_small_and_bring_every_mark_in_turn() {
        let all = Vec::from_iter((1..=1_000).map(|closed| SettledMark::new(Time(closed), [])));
        let (mut known, mut next) = (vec![SettledMark::default(); all.len()], ControllerId(0));
        for _ in 0..4 {
            let page = MarkPage::of(&all, next);
            assert!(page.marks.len() <= MARKS_PER_PAGE);
            next = page.merge_into(&mut known);
        }
        assert_eq!((known, next), (all, ControllerId(0)));
    }

    #[test]
    fn a_lagging_replica_does_not_bring_back_a_doubt() {
        let [doubtful, resolved] = [Some(Time(1)), None].map(|d| SettledMark::new(Time(5), d));
        let mut known = doubtful.clone();
        for heard in [resolved, doubtful, SettledMark::default()] {
            known.raise(heard);
            assert!(known.covers(Time(1)));
        }
    }
}
