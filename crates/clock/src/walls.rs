//! What the nodes' wall clocks say. Order never depends on them, only how near to true time the
//! cluster's time is. Time can never be taken back, so they are believed less the further ahead
//! they are.

use std::time::Duration;

use hopwire_model::{Moment, Time};

use crate::{LEASE, WITNESSES, median};

/// Two wall clocks this close vouch for each other.
pub(crate) const AGREEMENT: Duration = Duration::from_secs(1);
/// How long two that disagree wait for the third.
const PATIENCE: Duration = Duration::from_secs(2);
const FRESH_FOR: Duration = Duration::from_secs(2);
/// So much passes in any restart, and two of the witnesses' clocks are enough to say so.
const RESTART_TAKES: Duration = Duration::from_secs(10);

/// The latest word of each node's wall clock, the witnesses' first.
#[derive(Debug)]
pub(crate) struct Walls {
    heard: Vec<Option<(Time, Moment)>>,
    /// What each witness's wall clock last said while we showed a time, and that time.
    beside: [(Time, Time); WITNESSES],
}

impl Walls {
    pub fn new(nodes: usize) -> Self {
        Self { heard: vec![None; nodes.max(WITNESSES)], beside: Default::default() }
    }

    pub fn record(&mut self, node: usize, wall: Time, now: Moment) {
        if let Some(heard) = self.heard.get_mut(node) {
            *heard = Some((wall, now));
        }
    }

    pub fn note_shown(&mut self, shown: Time, now: Moment) {
        for witness in 0..WITNESSES {
            if let Some(wall) = self.of(witness, now) {
                self.beside[witness] = (wall, shown);
            }
        }
    }

    /// How far the time that we last showed may have got, by what another witness's wall clock has
    /// seen pass since. Our own may have jumped with our monotonic clock.
    pub fn bear_out(&self, own: usize, now: Moment) -> Option<Time> {
        let by = |witness: usize| {
            let (wall, shown) = self.beside[witness];
            Some(shown + self.of(witness, now)?.since(wall) + AGREEMENT)
        };
        (0..WITNESSES).filter(|&witness| witness != own).filter_map(by).max()
    }

    /// Where to start when no witness has a time, and the highest ceiling is `last`, which is zero
    /// in a new cluster. `None` if it had better wait. Starting behind is put right later.
    pub fn cold_start(
        &self,
        last: Time,
        furthest: Time,
        waited: Duration,
        now: Moment,
    ) -> Option<Time> {
        let walls = [0, 1, 2].map(|witness| self.of(witness, now));
        let (earliest, middle, latest) =
            (walls.into_iter().min()?, median(walls)?, walls.into_iter().max()??);
        if earliest.is_none() && latest.since(middle) >= AGREEMENT && waited <= PATIENCE {
            return None;
        }
        let all_agree = earliest.is_some_and(|earliest| latest.since(earliest) < AGREEMENT);
        // A ceiling lies up to a lease ahead of the time that was shown.
        let is_near = (last - LEASE..last + RESTART_TAKES).contains(&middle);
        let is_believed =
            last == Time(0) || is_near || (all_agree && (last..=furthest).contains(&middle));
        Some(if is_believed { middle } else { last })
    }

    /// The time that more than half of all nodes agree on. One that is unheard agrees with nobody.
    pub fn majority(&self, now: Moment) -> Option<Time> {
        let mut walls: Vec<_> = (0..self.heard.len()).filter_map(|n| self.of(n, now)).collect();
        walls.sort_unstable();
        let half = self.heard.len() / 2;
        let closest = walls.windows(half + 1).min_by_key(|most| most[half].since(most[0]))?;
        (closest[half].since(closest[0]) < AGREEMENT).then_some(closest[half / 2])
    }

    fn of(&self, node: usize, now: Moment) -> Option<Time> {
        let (wall, then) = self.heard[node]?;
        (now.since(then) < FRESH_FOR).then(|| wall + now.since(then))
    }
}
