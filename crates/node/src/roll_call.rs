//! Asking every node how far a controller had come, once all of its replicas have restarted.
//!
//! A node knows that from the reports that it has received, and from the logs of its own replicas. The
//! controller waits for every node that seems alive. It must not wait for a controller that is down, which
//! can show no half of a transaction meanwhile. So the silent nodes are asked until they answer,
//! and a replica that starts meanwhile takes that over from its peers.

use std::time::Duration;

use hopwire_consensus::Group;
use hopwire_model::{ControllerId, GroupId, LogPosition, Moment, NodeId, Store};
use hopwire_protocol::{Message, ToNode, ToReplica};
use hopwire_task::{Outputs, View};

use crate::slots::Tenant;
use crate::{Found, Node, inspection};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// For a node that is alive, and cannot open its replicas.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct RollCall {
    began_at: Option<Moment>,
    has_taken_over: bool,
    unheard: Vec<NodeId>,
    ask_at: Moment,
}

impl RollCall {
    pub fn hear(
        &mut self,
        from: NodeId,
        positions: &[LogPosition],
        group: &mut Group,
        now: Moment,
    ) {
        self.unheard.retain(|&it| it != from);
        positions.iter().for_each(|&it| group.hear_witness(it, now));
    }

    /// Only once, or the replicas would hand back to each other the nodes that they have heard.
    pub fn take_over(&mut self, unheard: &[NodeId], view: &View) {
        if self.began_at.is_none() && !std::mem::replace(&mut self.has_taken_over, true) {
            self.unheard = view.placement().nodes().filter(|it| unheard.contains(it)).collect();
        }
    }

    pub fn advance(&mut self, of: ControllerId, group: &mut Group, view: &View, out: &mut Outputs) {
        if group.awaits_witnesses() {
            if self.began_at.is_none() {
                self.unheard = view.placement().nodes().collect();
            }
            let is_over = view.now >= *self.began_at.get_or_insert(view.now) + PATIENCE;
            if is_over || self.unheard.iter().all(|&it| view.peers.is_suspect(it)) {
                group.note_witnesses_heard(view.now);
            }
        }
        if view.now < self.next_wakeup(group) {
            return;
        }
        self.ask_at = view.now + ASK_EVERY;
        self.unheard.retain(|&it| view.catalog().is_admitted(it));
        self.unheard.iter().for_each(|&to| out.send(to, Message::Node(ToNode::AskWitnessed(of))));
        // Its peers may have asked nobody, or have restarted since.
        let word = || match group.witnessed_loss() {
            Some(lost) => Some(ToReplica::Witnessed(vec![lost])),
            None if self.unheard.is_empty() || group.awaits_witnesses() => None,
            None => Some(ToReplica::UnheardWitnesses(self.unheard.clone())),
        };
        for peer in view.placement().replicas(of).hosted.nodes().filter(|&it| it != view.me) {
            word().into_iter().for_each(|it| out.send(peer, Message::Replica(of.into(), it)));
        }
    }

    pub fn next_wakeup(&self, group: &Group) -> Moment {
        let is_busy = !self.unheard.is_empty()
            || group.awaits_witnesses()
            || group.witnessed_loss().is_some();
        if is_busy { self.ask_at } else { Moment::MAX }
    }
}

impl<S: Store> Node<S> {
    /// It says nothing while a replica that is busy, or about to be opened, may know more.
    pub(crate) fn answer_roll_call(
        &self,
        to: NodeId,
        of: ControllerId,
        view: &View,
        out: &mut Outputs,
    ) {
        let (mut known, map) = (vec![view.peers.reported.of(of)], view.placement());
        for slot in self.slots.iter().filter(|it| it.group != GroupId::Directory) {
            let Some(tenant) = slot.tenant.try_lock_for(inspection::PATIENCE) else { return };
            match &*tenant {
                Tenant::Running(hosted) => {
                    known.extend(hosted.controller().into_iter().flat_map(|it| it.witnessed(of)))
                }
                Tenant::Awaited | Tenant::Closed(Some(Found::Log(_)))
                    if map.has_group(slot.group) && map.replicas(slot.group).hosts(view.me) =>
                {
                    return;
                }
                Tenant::Awaited | Tenant::Closed(_) => {}
            }
        }
        known.sort_by(|a, b| b.cmp(a));
        known.dedup_by_key(|it| it.term);
        out.send(to, Message::Replica(of.into(), ToReplica::Witnessed(known)));
    }
}
