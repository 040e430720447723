//! Lies to lanes.
//!
//! Reservations and copies are only hints, so no promise may depend on them. But a lane with true
//! hints never sends a bad batch, and then nothing shows whether a vote would have stopped one.

use hopwire_controller::{Errand, Message};
use hopwire_lane::{Ask, Grant, Grants, Reservation, Reserve};
use hopwire_model::{NodeId, Subject, Version};
use rand::Rng;

use super::World;
use crate::chance::Chance;

impl World {
    /// Now and then a request for reservations never reaches its leader, and the lane is granted
    /// all of it nonetheless. Returns that answer, and the lane's node.
    pub(super) fn false_grants(
        &mut self,
        leader: NodeId,
        message: &Message,
    ) -> Option<(NodeId, Message)> {
        let Message::ForLeader { errand: Errand::Reserve(reserve), .. } = message else {
            return None;
        };
        let Reserve { lane, asks, .. } = reserve;
        if self.false_hints == 0.0 || !self.random.random_bool(self.false_hints) {
            return None;
        }
        let grants = asks.iter().filter_map(|ask| self.false_grant(leader, ask)).collect();
        let grants = Grants { program: lane.program, heard: u64::MAX, grants, settled: Vec::new() };
        Some((lane.node, Message::Grants(grants)))
    }

    fn false_grant(&mut self, leader: NodeId, Ask { subject, wanted, .. }: &Ask) -> Option<Grant> {
        let wanted = wanted.clone()?;
        let reservation = if self.random.random() { wanted } else { Reservation::Exclusive };
        let version = self.doubtful_version(leader, subject);
        Some(Grant { subject: subject.clone(), reservation, version, after: None })
    }

    /// One that the object has had, since a revision must name its plain fields. Its tallies may be
    /// anything.
    fn doubtful_version(&mut self, replica: NodeId, subject: &Subject) -> Version {
        let age = self.random.pick(&[0, 0, 0, 0, 0, 1, 3]);
        let store = self.process(replica).map(|process| &process.store);
        let found = store.zip(subject.object()).and_then(|(s, object)| s.past_version(object, age));
        let mut version = found.unwrap_or_default();
        for tally in version.state.iter_mut().flat_map(|state| &mut state.tallies) {
            *tally = tally.saturating_add(self.random.pick(&[0, 0, 0, 0, -1, 1, -40, 40]));
        }
        version
    }
}
