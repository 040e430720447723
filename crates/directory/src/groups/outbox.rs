//! What a node's replicas have asked of the directory, until it leaves in one message.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_consensus::GroupRequest;
use hopwire_model::{ControllerId, Moment, NodeId};

use super::is_urgent;

/// For landmarks that no commit waits for. They bound what three forgetful disks can lose unnoticed.
pub(super) const ROUTINE_EVERY: Duration = Duration::from_millis(250);
/// When a region is lost, every node has landmarks. All nodes together send at most this often.
const CLUSTER_SENDS_EVERY: Duration = Duration::from_micros(50);

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// A replica's later request supersedes its earlier one.
    requests: BTreeMap<ControllerId, GroupRequest>,
    has_urgent: bool,
    sent_at: Option<Moment>,
    routine_at: Moment,
    /// The urgent requests that have left and have had no reply, and where they went.
    unanswered: BTreeMap<ControllerId, GroupRequest>,
    recipient: Option<NodeId>,
}

impl Outbox {
    pub fn add(&mut self, controller: ControllerId, request: GroupRequest) {
        self.has_urgent |= is_urgent(&request);
        self.requests.insert(controller, request);
    }

    pub fn note_reply(&mut self, controller: ControllerId) {
        self.unanswered.remove(&controller);
    }

    /// Whether it has use for a recipient.
    pub fn is_busy(&self) -> bool {
        !self.requests.is_empty() || !self.unanswered.is_empty()
    }

    /// What went to an earlier recipient goes again at once. That one may have died, and its groups
    /// would otherwise wait for their own timers.
    pub fn address_to(&mut self, recipient: NodeId) {
        if self.recipient.replace(recipient) != Some(recipient) {
            for (controller, request) in std::mem::take(&mut self.unanswered) {
                self.requests.entry(controller).or_insert(request);
                self.has_urgent = true;
            }
        }
    }

    pub fn next_wakeup(&self, nodes: usize) -> Moment {
        match self.sent_at {
            _ if self.requests.is_empty() => Moment::MAX,
            Some(at) if self.has_urgent => at + CLUSTER_SENDS_EVERY * nodes as u32,
            Some(_) => self.routine_at,
            None => Moment(0),
        }
    }

    /// Routine landmarks keep to their own pace, however often urgent requests leave.
    pub fn take_due(&mut self, nodes: usize, now: Moment) -> Vec<(ControllerId, GroupRequest)> {
        if now < self.next_wakeup(nodes) {
            return Vec::new();
        }
        let takes_all = now >= self.routine_at;
        if takes_all {
            self.routine_at = now + ROUTINE_EVERY;
        }
        (self.has_urgent, self.sent_at) = (false, Some(now));
        let due = Vec::from_iter(self.requests.extract_if(.., |_, it| takes_all || is_urgent(it)));
        self.unanswered.extend(due.iter().filter(|(_, request)| is_urgent(request)).cloned());
        due
    }
}
