//! Which replica of a controller a program or a read goes to.
//!
//! Any will do, and the nearest is the cheapest. Another is chosen for the work that the nearest has
//! passed on by stepping aside, and for some of the rest while programs wait longer there than the
//! way round would take. So one busy node holds nobody back while others have room.

use std::hash::BuildHasher;
use std::time::Duration;

use hopwire_model::{ControllerId, NodeId, Service};

use crate::View;

/// Programs begin to go elsewhere once they would wait this much less there,
pub const DETOUR_FROM: Duration = Duration::from_millis(20);
/// and all do at this much more. Moving them all at once would only move the queue.
const DETOUR_RAMP: Duration = Duration::from_millis(100);

impl View<'_> {
    /// `None` if all its nodes are suspect. One that is out is the last resort.
    pub fn nearest_alive(&self, controller: ControllerId) -> Option<NodeId> {
        let nearest = self.nearest(controller);
        let mut ring = self.placement().replicas(controller).starting_at(nearest);
        let Some(usual) = ring.find(|&it| !self.peers.is_suspect(it) && !self.peers.is_out(it))
        else {
            return self.alive_from(controller, nearest);
        };
        let (is_taken, wait) =
            (self.takes_one_more(usual), self.peers.program_wait(usual, self.now));
        if is_taken && wait <= DETOUR_FROM {
            return Some(usual);
        }
        let is_quicker = |&other: &NodeId| {
            let gain = wait.saturating_sub(self.peers.program_wait(other, self.now) + DETOUR_FROM);
            self.draw(DETOUR_RAMP.as_millis() as u64) < gain.as_millis() as u64
        };
        let other = self.stand_in(controller, usual).filter(|it| !is_taken || is_quicker(it));
        other.or(Some(usual))
    }

    /// The other replica at which programs wait least. Equals are taken at random, so that none gets
    /// twice its load.
    fn stand_in(&self, controller: ControllerId, usual: NodeId) -> Option<NodeId> {
        let others = self.placement().replicas(controller).other_than(usual);
        let willing = others.filter(|&it| !self.peers.is_suspect(it) && self.takes_one_more(it));
        let blur = || Duration::from_millis(self.draw(DETOUR_RAMP.as_millis() as u64));
        willing.min_by_key(|&it| self.peers.program_wait(it, self.now) + blur())
    }

    fn takes_one_more(&self, node: NodeId) -> bool {
        let (share, whole) = (self.peers.share(node), Service::WHOLE_SHARE);
        share >= whole || self.draw(whole.into()) < share.into()
    }

    /// A number below `bound` that is as good as random, and that a simulation can repeat.
    fn draw(&self, bound: u64) -> u64 {
        foldhash::quality::FixedState::default().hash_one(self.serial()) % bound
    }
}
