//! Answers to commands, and decisions, that two of the directory's disks could still forget unnoticed.
//!
//! Each leaves once all three disks have the entries on which it rests. If the third is late, it
//! leaves once a controller's node remembers a landmark that covers them, as `told` will ask.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_consensus::{Group, Landmark};
use hopwire_model::{ControllerId, LogPosition, Moment, NodeId};

use crate::REQUEST_TIMEOUT;
use crate::message::Reply;
use crate::told::STRAGGLERS_AWAITED;

/// A disk is better than a memory, which a power cut takes too.
const THIRD_DISK_AWAITED: Duration = Duration::from_millis(100);

struct Held {
    to: NodeId,
    reply: Reply,
    rests_on: LogPosition,
    since: Moment,
    has_asked: bool,
}

pub(crate) struct Withheld {
    /// Oldest first.
    replies: VecDeque<Held>,
    /// The highest of this replica's own history that a controller's node has said it remembers.
    remembered: LogPosition,
    /// When one last spoke, or else when this process started.
    heard_at: Moment,
}

impl Withheld {
    pub fn new(now: Moment) -> Self {
        Self { replies: VecDeque::new(), remembered: LogPosition::default(), heard_at: now }
    }

    pub fn hold(&mut self, to: NodeId, reply: Reply, group: &Group, now: Moment) {
        let rests_on = group.last_applied();
        self.replies.push_back(Held { to, reply, rests_on, since: now, has_asked: false });
    }

    pub fn note_remembered(&mut self, landmark: Landmark, group: &Group, now: Moment) {
        self.heard_at = now;
        self.remembered = self.remembered.max(group.position_of(landmark).unwrap_or_default());
    }

    /// What may be sent now.
    pub fn advance(&mut self, group: &Group, now: Moment) -> Vec<(NodeId, Reply)> {
        // Whoever asked has asked again by then, or given up.
        while self.replies.pop_front_if(|it| now.since(it.since) >= REQUEST_TIMEOUT).is_some() {}
        // With no controller running, the operator must still be able to replace the third replica.
        let is_alone = now.since(self.heard_at) >= STRAGGLERS_AWAITED;
        let is_late =
            |it: &Held| group.is_one_silent() || now.since(it.since) >= THIRD_DISK_AWAITED;
        let is_free = |it: &mut Held| {
            it.rests_on.index <= group.on_all_disks()
                || (is_late(it) && (it.rests_on <= self.remembered || is_alone))
        };
        let mut sends = Vec::new();
        while let Some(Held { to, reply, .. }) = self.replies.pop_front_if(is_free) {
            sends.push((to, reply));
        }
        // These only hasten what the polls would do.
        let mut asked = Vec::new();
        for held in self.replies.iter_mut().filter(|it| !it.has_asked && is_late(it)) {
            held.has_asked = true;
            let controller = held.to.controller().unwrap_or(ControllerId(0));
            if let Some(landmark) = group.landmark().filter(|_| !asked.contains(&controller)) {
                asked.push(controller);
                sends.extend(controller.replicas().map(|to| (to, Reply::Remember(landmark))));
            }
        }
        sends
    }

    /// Heartbeats wake it for the rest.
    pub fn next_wakeup(&self) -> Moment {
        let unasked = self.replies.iter().find(|it| !it.has_asked);
        unasked.map_or(Moment::MAX, |it| it.since + THIRD_DISK_AWAITED)
    }
}
