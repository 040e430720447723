//! No two sends bear the same time, so a send knows its own receipt from that of another send of
//! its key.
//!
//! Time is cut into slots, which have one nanosecond for each node. A gateway gives each slot once.

use std::collections::BTreeMap;

use hopwire_model::{NodeId, Time, Topology};

pub struct SendTimes {
    me: u64,
    nodes: u64,
    /// Runs of slots that were given, each as its first and the one after its last. None touch.
    given: BTreeMap<u64, u64>,
}

impl SendTimes {
    pub fn new(me: NodeId, topology: Topology) -> Self {
        Self { me: me.0.into(), nodes: topology.nodes().len() as u64, given: BTreeMap::new() }
    }

    /// A time from `earliest` on. It is above `said`, which never falls, so that slots below
    /// that can be forgotten.
    pub fn take(&mut self, earliest: Time, said: Time) -> Time {
        let lowest = said.0 / self.nodes + 1;
        while let Some(run) = self.given.first_entry().filter(|run| *run.get() < lowest) {
            run.remove();
        }
        let wanted = earliest.0.div_ceil(self.nodes).max(lowest);
        let (first, slot) = match self.given.range(..=wanted).next_back() {
            Some((&first, &end)) if end >= wanted => (first, end),
            _ => (wanted, wanted),
        };
        let next = slot.saturating_add(1);
        let end = self.given.remove(&next).unwrap_or(next);
        self.given.insert(first, end);
        Time(slot.saturating_mul(self.nodes).saturating_add(self.me))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hopwire_model::Placement;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn no_two_sends_bear_one_time_on_any_gateways_whatever_their_clocks_do() {
        let topology = Topology { controllers: 2, placement: Placement::Spread };
        let mut gateways = Vec::from_iter(topology.nodes().map(|me| SendTimes::new(me, topology)));
        let (mut random, mut seen) = (ChaCha8Rng::seed_from_u64(0), BTreeSet::new());
        for step in 0..50_000 {
            let said = Time(1_000 + 2 * step);
            let earliest = Time(said.0 - 500 + random.random_range(0..1_000));
            let gateway = &mut gateways[random.random_range(0..9)];
            let time = gateway.take(earliest, said);
            assert!(time >= earliest && seen.insert(time));
            assert!(gateway.given.len() < 100);
        }
    }
}
