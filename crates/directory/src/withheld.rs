//! Answers to commands, and decisions, that two of the directory's disks could still forget unnoticed.
//!
//! Each leaves once all three disks have the entries on which it rests. If the third is late, it
//! leaves once the controllers' nodes remember a landmark that covers them, as `told` will ask.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_consensus::{Group, Landmark};
use hopwire_model::{LogPosition, Moment, NodeId, Topology};

use crate::REQUEST_TIMEOUT;
use crate::message::Reply;
use crate::told::STRAGGLERS_AWAITED;

/// A disk is better than a memory, which a power cut takes too.
const THIRD_DISK_AWAITED: Duration = Duration::from_millis(100);
/// Of a longer time between two turns, the rest was a pause, in which nobody could be heard.
const LONGEST_TURN: Duration = Duration::from_millis(500);

struct Held {
    to: NodeId,
    reply: Reply,
    rests_on: LogPosition,
    since: Moment,
    /// The same, by [`Withheld::listened`].
    listened: Duration,
    has_asked: bool,
}

/// What a controller's node has said.
#[derive(Default)]
struct Memory {
    /// The highest of this replica's own history.
    remembered: LogPosition,
    /// By [`Withheld::listened`]. Until it has spoken, the start of this process.
    heard_at: Duration,
}

pub(crate) struct Withheld {
    /// Oldest first.
    replies: VecDeque<Held>,
    memories: BTreeMap<NodeId, Memory>,
    /// How long this process had run by its last turn, without its pauses.
    listened: Duration,
    last_turn: Moment,
}

impl Withheld {
    pub fn new(topology: Topology, now: Moment) -> Self {
        let nodes = topology.nodes().filter(|node| node.controller().is_some());
        let memories = nodes.map(|node| (node, Memory::default())).collect();
        Self { replies: VecDeque::new(), memories, listened: Duration::ZERO, last_turn: now }
    }

    pub fn hold(&mut self, to: NodeId, reply: Reply, group: &Group, now: Moment) {
        let (rests_on, listened) = (group.last_applied(), self.listened);
        self.replies.push_back(Held {
            to,
            reply,
            rests_on,
            since: now,
            listened,
            has_asked: false,
        });
    }

    pub fn note_remembered(&mut self, from: NodeId, landmark: Landmark, group: &Group) {
        if let Some(it) = self.memories.get_mut(&from) {
            it.heard_at = self.listened;
            it.remembered = it.remembered.max(group.position_of(landmark).unwrap_or_default());
        }
    }

    /// What may be sent now.
    pub fn advance(&mut self, group: &Group, now: Moment) -> Vec<(NodeId, Reply)> {
        self.listened += now.since(self.last_turn).min(LONGEST_TURN);
        self.last_turn = now;
        // Whoever asked has asked again by then, or given up.
        while self.replies.pop_front_if(|it| now.since(it.since) >= REQUEST_TIMEOUT).is_some() {}
        if self.replies.is_empty() {
            return Vec::new();
        }
        let is_recent = |at: Duration| self.listened - at < STRAGGLERS_AWAITED;
        let heard = self.memories.values().filter(|it| is_recent(it.heard_at));
        // With no controller running, the operator must still be able to replace the third replica.
        let by_all = heard.map(|it| it.remembered).min();
        let by_one = self.memories.values().map(|it| it.remembered).max().unwrap_or_default();
        let is_remembered = |it: &Held| {
            // A node that talks and does not hear must not hold it for good. Nor may one that has
            // just died hold a decision: see journal/bug-old-disk-beside-an-empty-one.md.
            let is_one_enough = !is_recent(it.listened) || matches!(it.reply, Reply::Decisions(_));
            by_all.is_none_or(|all| it.rests_on <= if is_one_enough { by_one } else { all })
        };
        let is_late =
            |it: &Held| group.is_one_silent() || now.since(it.since) >= THIRD_DISK_AWAITED;
        let mut sends = Vec::new();
        for held in std::mem::take(&mut self.replies) {
            if held.rests_on.index <= group.on_all_disks()
                || (is_late(&held) && is_remembered(&held))
            {
                sends.push((held.to, held.reply));
            } else {
                self.replies.push_back(held);
            }
        }
        // These only hasten what the polls would do.
        let mut landmark = group.landmark();
        for held in self.replies.iter_mut().filter(|it| !it.has_asked && is_late(it)) {
            held.has_asked = true;
            if let Some(landmark) = landmark.take() {
                sends.extend(self.memories.keys().map(|&to| (to, Reply::Remember(landmark))));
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
