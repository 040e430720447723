//! Standing in for a replica that has stopped or moved away, on a node that carries on.
//!
//! Liveness goes by node, so nobody would notice. Its followers would sleep on, and whoever took it
//! for the leader would ask it for ever.

use std::sync::atomic::Ordering::SeqCst;

use hopwire_model::GroupId;
use hopwire_protocol::{Job, Message, RequestBundle, ToNode, ToReplica};
use hopwire_task::{Local, Outputs, View};

use crate::Node;
use crate::slots::Slot;
use crate::tasks::Input;

impl<S> Node<S> {
    pub(crate) fn tell_of_stopped_replicas(&self, view: &View, out: &mut Outputs) {
        for &Slot { group, .. } in self.slots.iter().filter(|slot| slot.has_stopped.load(SeqCst)) {
            for peer in view.placement().replicas(group).other_than(view.me) {
                out.send(peer, Message::Replica(group, ToReplica::Stopped));
            }
        }
    }
}

/// Gives a request or a read to the next replica. Only one that came from its sender goes on, or it
/// could go round for ever.
pub fn pass_on(group: GroupId, input: Input, view: &View, out: &mut Outputs) {
    let (from, message) = match input {
        Input::Message(from, Message::Replica(_, message)) => (from, message),
        Input::Local(Local::Serve(_, run) | Local::Wait(.., Job::Run(run))) => {
            return hopwire_executor::divert(run, view, out);
        }
        // The executor knows the way round.
        Input::Local(Local::Wait(.., job)) => return out.send(view.me, Message::Job(job)),
        _ => return,
    };
    let Some(controller) = group.controller().filter(|_| view.placement().has_group(group)) else {
        return;
    };
    let Some(next) = view.alive_after(controller, view.me).filter(|&it| it != view.me) else {
        return;
    };
    match &message {
        ToReplica::ForLeader { sender, .. } | ToReplica::Requests(RequestBundle { sender, .. })
            if sender.node == from =>
        {
            out.send(from, Message::Node(ToNode::LeaderIs(controller, next)));
        }
        ToReplica::Read(read) if read.node == from => {}
        _ => return,
    }
    out.send(next, Message::Replica(group, message));
}
