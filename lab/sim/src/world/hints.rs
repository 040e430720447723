//! Lies to lanes.
//!
//! Reservations and copies are only hints, so no promise may depend on them. But a lane with true
//! hints never sends a bad batch, and then nothing shows whether a vote would have stopped one.

use hopwire_lane::{Ask, Grant, Grants, Reservation, Reserve};
use hopwire_model::{ControllerId, NodeId, Subject, Version};
use hopwire_protocol::{LeaderRequest, Message, ToLane};
use rand::Rng;

use super::World;
use super::sign::request_in;
use crate::chance::Chance;

impl World {
    /// Now and then a request for reservations never reaches its leader, and the lane is granted
    /// all of it nonetheless. Returns the leader's node, the lane's, and that answer.
    pub(super) fn false_grants(
        &mut self,
        leader: NodeId,
        message: &Message,
    ) -> Option<(NodeId, NodeId, Message)> {
        if let Message::Forwarded(forwarded) = message {
            return self.false_grants(forwarded.to, &forwarded.open()?);
        }
        let (of, LeaderRequest::Reserve(Reserve { lane, asks, .. })) = request_in(message)? else {
            return None;
        };
        if lane.node == leader || !self.random.random_bool(self.false_hints) {
            return None;
        }
        let grants = asks.iter().filter_map(|ask| self.false_grant(leader, of, ask)).collect();
        let grants = Grants { program: lane.program, heard: u64::MAX, grants, settled: Vec::new() };
        Some((leader, lane.node, Message::Lane(lane.host, ToLane::Grants(of, grants))))
    }

    fn false_grant(&mut self, leader: NodeId, of: ControllerId, ask: &Ask) -> Option<Grant> {
        let wanted = ask.wanted.clone()?;
        let reservation = if self.random.random() { wanted } else { Reservation::Exclusive };
        let version = self.doubtful_version(leader, of, &ask.subject);
        Some(Grant { subject: ask.subject.clone(), reservation, version, after: None })
    }

    /// One that the object has had, since a revision must name its plain fields. Its tallies may be
    /// anything.
    fn doubtful_version(&mut self, node: NodeId, of: ControllerId, subject: &Subject) -> Version {
        let age = self.random.pick(&[0, 0, 0, 0, 0, 1, 3]);
        let store = self.store(node, of.into());
        let found = store.zip(subject.object()).and_then(|(s, object)| s.past_version(object, age));
        let mut version = found.unwrap_or_default();
        for tally in version.state.iter_mut().flat_map(|state| &mut state.tallies) {
            *tally = tally.saturating_add(self.random.pick(&[0, 0, 0, 0, -1, 1, -40, 40]));
        }
        version
    }
}
