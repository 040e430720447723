//! Messages that wait a little for others to the same node, so that they share a packet.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Moment, NodeId};

use crate::limits::Footprint;
use crate::message::Message;

#[derive(Default)]
pub struct Company {
    waiting: BTreeMap<NodeId, (Moment, Vec<Message>)>,
    /// No later than the first is due.
    next_due: Option<Moment>,
}

impl Company {
    /// It is due at the next whole multiple of `beat`, so that one waking serves many nodes.
    pub fn wait(&mut self, to: NodeId, message: Message, beat: Duration, now: Moment) {
        let due = Moment(now.0.next_multiple_of(beat.as_nanos() as u64));
        let (first_due, messages) = self.waiting.entry(to).or_insert((due, Vec::new()));
        *first_due = due.min(*first_due);
        messages.push(message);
        self.next_due = Some(self.next_due().min(due));
    }

    /// What can go along with a message that is leaving anyway.
    pub fn take_for(&mut self, to: NodeId) -> Vec<Message> {
        self.waiting.remove(&to).map_or(Vec::new(), |(_, messages)| messages)
    }

    pub fn take_due(&mut self, now: Moment) -> Vec<(NodeId, Vec<Message>)> {
        if now < self.next_due() {
            return Vec::new();
        }
        let due = self.waiting.extract_if(.., |_, (due, _)| now >= *due);
        let due = due.map(|(to, (_, messages))| (to, messages)).collect();
        self.next_due = self.waiting.values().map(|(due, _)| *due).min();
        due
    }

    pub fn next_due(&self) -> Moment {
        self.next_due.unwrap_or(Moment::MAX)
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("nodes with unhurried messages", self.waiting.len());
    }
}
