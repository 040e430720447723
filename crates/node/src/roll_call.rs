//! Asking every node how far a controller had come, once all of its replicas have restarted.
//!
//! A node knows that from the reports that it has received, and from the logs of its own replicas. The
//! controller waits for every node that seems alive. It must not wait for a controller that is down, which
//! can show no half of a transaction meanwhile. So the silent nodes are asked until they answer.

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
    unheard: Vec<NodeId>,
    ask_at: Moment,
}

impl RollCall {
    pub fn hear(&mut self, from: NodeId, position: LogPosition, group: &mut Group, now: Moment) {
        self.unheard.retain(|&it| it != from);
        group.hear_witness(position, now);
    }

    pub fn advance(&mut self, of: ControllerId, group: &mut Group, view: &View, out: &mut Outputs) {
        if group.awaits_witnesses() {
            if self.began_at.is_none() {
                self.unheard.extend(view.placement().nodes());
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
        if let Some(lost) = group.witnessed_loss() {
            for peer in view.placement().replicas(of).other_than(view.me) {
                out.send(peer, Message::Replica(of.into(), ToReplica::Witnessed(lost)));
            }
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
        let (mut latest, map) = (view.peers.reported.of(of), view.placement());
        for slot in self.slots.iter().filter(|it| it.group != GroupId::Directory) {
            let Some(tenant) = slot.tenant.try_lock_for(inspection::PATIENCE) else { return };
            match &*tenant {
                Tenant::Running(hosted) => {
                    latest = hosted.controller().map_or(latest, |it| it.witnessed(of).max(latest))
                }
                Tenant::Awaited | Tenant::Closed(Some(Found::Log(_)))
                    if map.has_group(slot.group) && map.replicas(slot.group).hosts(view.me) =>
                {
                    return;
                }
                Tenant::Awaited | Tenant::Closed(_) => {}
            }
        }
        out.send(to, Message::Replica(of.into(), ToReplica::Witnessed(latest)));
    }
}
