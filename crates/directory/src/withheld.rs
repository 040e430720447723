//! Answers to commands, and decisions, that two of the directory's disks could still forget unnoticed.
//!
//! Each leaves once all three disks have the entries on which it rests. If the third is late, it
//! leaves once every controller's node that is heard remembers a landmark that covers them, and a
//! majority of one controller has that on its disks. After a start, `told` asks a majority of each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_consensus::{Group, Landmark};
use hopwire_model::{LogPosition, Moment, NodeId, REPLICAS, Topology};

use crate::REQUEST_TIMEOUT;
use crate::message::Reply;
use crate::told::STRAGGLERS_AWAITED;

/// The third disk is better than any other, since no restart goes on without it.
const THIRD_DISK_AWAITED: Duration = Duration::from_millis(100);
/// Two polls. Objects are held while a decision waits, and it is often a death that has caused it.
const AWAITED_FOR_A_DECISION: Duration = Duration::from_millis(600);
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
    /// The same, of those that are on its disk.
    kept: LogPosition,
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

    pub fn note_kept(&mut self, from: NodeId, landmark: Landmark, group: &Group) {
        self.note_remembered(from, landmark, group);
        if let Some(it) = self.memories.get_mut(&from) {
            it.kept = it.kept.max(group.position_of(landmark).unwrap_or_default());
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
        let is_late =
            |it: &Held| group.is_one_silent() || now.since(it.since) >= THIRD_DISK_AWAITED;
        let mut sends = Vec::new();
        for held in std::mem::take(&mut self.replies) {
            if held.rests_on.index <= group.on_all_disks()
                || (is_late(&held) && self.is_remembered(&held))
            {
                sends.push((held.to, held.reply));
            } else {
                self.replies.push_back(held);
            }
        }
        // If one of these is lost, the request is sent again, and is then held anew.
        let mut landmark = group.landmark();
        for held in self.replies.iter_mut().filter(|it| !it.has_asked && is_late(it)) {
            held.has_asked = true;
            if let Some(landmark) = landmark.take() {
                sends.extend(self.memories.keys().map(|&to| (to, Reply::Remember(landmark))));
            }
        }
        sends
    }

    fn is_remembered(&self, held: &Held) -> bool {
        let is_decision = matches!(held.reply, Reply::Decisions(_));
        let patience = if is_decision { AWAITED_FOR_A_DECISION } else { STRAGGLERS_AWAITED };
        let is_within = |span, at| self.listened - at < span;
        let heard = |span| self.memories.values().filter(move |it| is_within(span, it.heard_at));
        let remembers = |it: &Memory| held.rests_on <= it.remembered;
        let keeps = |it: &Memory| held.rests_on <= it.kept;
        if heard(STRAGGLERS_AWAITED).next().is_none() {
            // With no controller running, the operator must still be able to replace the third replica.
            return !is_decision;
        }
        if !is_within(STRAGGLERS_AWAITED, held.listened) {
            // Nor may nodes that talk and do not hear, or cannot write, stop that for good.
            return self.memories.values().any(|it| keeps(it) || (!is_decision && remembers(it)));
        }
        let is_in_a_majority = |node: &NodeId| {
            let keepers = (0..REPLICAS).filter(|&seat| keeps(&self.memories[&node.sibling(seat)]));
            keepers.count() > usize::from(REPLICAS / 2)
        };
        (!is_within(patience, held.listened) || heard(patience).all(remembers))
            && (heard(STRAGGLERS_AWAITED).all(keeps) || self.memories.keys().any(is_in_a_majority))
    }

    /// Heartbeats wake it for the rest.
    pub fn next_wakeup(&self) -> Moment {
        let unasked = self.replies.iter().find(|it| !it.has_asked);
        unasked.map_or(Moment::MAX, |it| it.since + THIRD_DISK_AWAITED)
    }
}
