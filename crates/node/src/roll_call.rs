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

use crate::replica::Hosted;
use crate::slots::{Slot, Tenant};
use crate::{Found, Node};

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
    /// It says nothing while a replica that is about to be opened may know more. It waits for no
    /// replica, since every replica of a restarted cluster asks four times a second.
    pub(crate) fn answer_roll_call(
        &self,
        to: NodeId,
        of: ControllerId,
        view: &View,
        out: &mut Outputs,
    ) {
        let mut known = vec![view.peers.reported.of(of)];
        for slot in self.slots.iter().filter(|it| it.group != GroupId::Directory) {
            let Some(positions) = slot.witnessed(of, view) else { return };
            known.extend(positions);
        }
        known.sort_by(|a, b| b.cmp(a));
        known.dedup_by_key(|it| it.term);
        out.send(to, Message::Replica(of.into(), ToReplica::Witnessed(known)));
    }
}

impl<S: Store> Slot<S> {
    /// After each turn, since a peer's checkpoint replaces the replica's state.
    pub fn renew_witness(&self, hosted: &Hosted<S>) {
        if let Some(replica) = hosted.controller()
            && !self.witness.load().as_ref().is_some_and(|it| it.is_of(replica))
        {
            self.witness.store(Some(replica.shared_witness().into()));
        }
    }

    /// `None` if it cannot say yet.
    fn witnessed(&self, of: ControllerId, view: &View) -> Option<Vec<LogPosition>> {
        if let Some(known) = self.witness.load().as_ref().and_then(|it| it.of(of)) {
            return Some(known);
        }
        let (group, map) = (self.group, view.placement());
        match &*self.tenant.try_lock()? {
            Tenant::Running(hosted) => hosted.controller()?.shared_witness().of(of),
            Tenant::Awaited | Tenant::Closed(Some(Found::Log(_)))
                if map.has_group(group) && map.replicas(group).hosts(view.me) =>
            {
                None
            }
            Tenant::Awaited | Tenant::Closed(_) => Some(Vec::new()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use hopwire_directory::Catalog;
    use hopwire_model::{Layout, Placement, Time};
    use hopwire_storage::{Options, Storage};

    use super::*;
    use crate::{Io, Output, Saved, Settings};

    const OWN: GroupId = GroupId::Controller(ControllerId(0));

    #[derive(Default)]
    struct Machine {
        answers: usize,
    }

    impl Io for Machine {
        fn now(&self) -> Moment {
            Moment(0)
        }

        fn wall(&self) -> Time {
            Time(0)
        }

        fn obey(&mut self, output: Output) {
            if let Output::Send { message: Message::Replica(_, ToReplica::Witnessed(_)), .. } =
                output
            {
                self.answers += 1;
            }
        }
    }

    #[test]
    fn a_node_answers_once_its_replicas_are_open_however_busy_they_are() {
        let catalog = Catalog::new(Arc::new(Placement::even(3, 1, 1, Layout::Spread).unwrap()));
        let settings = Settings::new(NodeId(0), &catalog, 0, 1);
        let node = Node::start(settings, catalog, [(OWN, Found::Log(None))], Moment(0));
        let answers_to_a_call = || {
            let (mut io, mut worker) = (Machine::default(), node.worker());
            let call = Message::Node(ToNode::AskWitnessed(ControllerId(0)));
            node.handle_messages(NodeId(1), [call], &mut io);
            while node.work(&mut worker, &mut io) {}
            io.answers
        };
        assert_eq!(answers_to_a_call(), 0);

        let storage = Storage::new(hopwire_disk::Disk::new().file_system(), Options::tiny());
        let store = storage.open(Path::new("/data/controller-0"), || {}).unwrap().0;
        node.start_replica(OWN, Saved::default(), store, Moment(0)).unwrap();
        assert_eq!(answers_to_a_call(), 1);

        let _in_its_turn = node.slots.get(OWN).unwrap().tenant.lock();
        assert_eq!(answers_to_a_call(), 1);
    }
}
