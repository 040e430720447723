//! Getting a request to where it can be dealt with: the state machine if the log has already answered it,
//! and otherwise the leader's lock manager.

use hopwire_model::{Moment, NodeId, Store, StoreResult};
use hopwire_protocol::{
    Address, AttemptStatus, Counter, LeaderRequest, Message, Portion, ReplyTo, Report,
    RequestBundle, ToNode, ToReplica,
};
use hopwire_task::{Outputs, View};

use crate::Replica;
use crate::backlog::{Chore, LARGE_PREPARE_BYTES};
use crate::state::Committed;

/// A request that came while there was no leader to take it.
pub struct Stranded {
    pub since: Moment,
    pub request: LeaderRequest,
    via: NodeId,
    sender: Address,
    _portion: Option<Portion>,
}

impl<S: Store> Replica<S> {
    /// Names the requests that a turn is about to bring. A wrong guess costs only time.
    pub fn anticipate_requests<'a>(&self, requests: impl Iterator<Item = &'a LeaderRequest>) {
        if let Some(leading) = &self.leading {
            leading.locks.anticipate(requests, &self.state, &self.store);
        }
    }

    pub fn handle_requests(
        &mut self,
        from: NodeId,
        mut bundle: RequestBundle,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        // A leader passes no seal or outcome on, and logs what is due before any of them.
        if self.leading.is_some() {
            self.witness.note_due(std::mem::take(&mut bundle.positions));
        }
        let sender = bundle.sender;
        bundle.into_requests().try_for_each(|it| self.handle_request(from, sender, it, view, out))
    }

    pub fn handle_request(
        &mut self,
        from: NodeId,
        sender: Address,
        request: LeaderRequest,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        // A lane's have no payer. They keep their order, and the lane bounds them.
        if let LeaderRequest::Prepare(_) = request
            && self.leading.is_some()
            && let Some((Some(payer), bytes @ LARGE_PREPARE_BYTES..)) = request.weight()
        {
            self.backlog.push(
                payer.clone(),
                Chore::Prepare { relay: from, sender, request },
                bytes,
                view,
            );
            return Ok(());
        }
        self.route_request(from, sender, request, view, out)
    }

    pub(crate) fn route_request(
        &mut self,
        from: NodeId,
        sender: Address,
        request: LeaderRequest,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        if !self.answer_from_state(sender, &request, out) {
            match self.leader(view.now) {
                _ if self.leading.is_some() => return self.judge(sender, request, view, out),
                Some(leader) if leader != view.me && from == sender.node => {
                    out.send(sender.node, Message::Node(ToNode::LeaderIs(self.controller, leader)));
                    out.send(leader, self.for_leader(sender, request));
                }
                _ if self.stranded.len() < self.room_to_wait(&request, view) => {
                    self.strand(from, sender, request, view)
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// One that is large is dropped if its payer has no room.
    pub(crate) fn strand(
        &mut self,
        via: NodeId,
        sender: Address,
        request: LeaderRequest,
        view: &View,
    ) {
        let portion = request.weight().map(|(payer, bytes)| view.pool().take(payer, bytes));
        if !matches!(portion, Some(None)) {
            let (since, _portion) = (view.now, portion.flatten());
            self.stranded.push_back(Stranded { since, request, via, sender, _portion });
        }
    }

    /// Deals with a request that the committed log has already dealt with, as any replica can.
    fn answer_from_state(
        &self,
        sender: Address,
        request: &LeaderRequest,
        out: &mut Outputs,
    ) -> bool {
        let attempt = match request {
            LeaderRequest::Prepare(prepare) => prepare.attempt,
            LeaderRequest::Outcome(attempt, ..)
            | LeaderRequest::CommitSnapshot(attempt, ..)
            | LeaderRequest::Seal(attempt, ..)
            | LeaderRequest::Withdraw(attempt)
            | LeaderRequest::Inquire(attempt) => *attempt,
            LeaderRequest::Reserve(_)
            | LeaderRequest::Recall(_)
            | LeaderRequest::CloseTimestamp(_)
            | LeaderRequest::RequireDeployment(_) => {
                return false;
            }
        };
        match (request, self.state.status(attempt)) {
            (_, None)
            | (
                LeaderRequest::Outcome(..) | LeaderRequest::CommitSnapshot(..),
                Some(AttemptStatus::Yes(_) | AttemptStatus::Sealed(_) | AttemptStatus::Doubting),
            )
            | (LeaderRequest::Withdraw(_), Some(AttemptStatus::Yes(_) | AttemptStatus::Doubting))
            | (LeaderRequest::Seal(..) | LeaderRequest::Inquire(_), Some(AttemptStatus::Yes(_))) => {
                return false;
            }
            (LeaderRequest::Outcome(..), Some(_)) => {}
            (_, Some(status)) => {
                if let (LeaderRequest::Prepare(_), AttemptStatus::Aborted(_)) = (request, &status) {
                    out.count(Counter::LatePrepareFenced);
                }
                out.send(
                    sender.node,
                    sender.task.report(Report {
                        from: self.controller,
                        attempt,
                        status,
                        applied: self.group.applied(),
                    }),
                );
            }
        }
        true
    }

    fn judge(
        &mut self,
        sender: Address,
        request: LeaderRequest,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let locks = &mut self.leading.as_mut().expect("only a leader judges").locks;
        let committed = &mut Committed { state: &self.state, archive: &mut self.store };
        match request {
            // Nobody could be asked about it, so it would stay in doubt for ever.
            LeaderRequest::Prepare(prepare)
                if !prepare.participants.iter().all(|&it| view.placement().has_controller(it)) => {}
            LeaderRequest::Prepare(prepare) => {
                locks.handle_prepare(&prepare, committed, view, out)?
            }
            LeaderRequest::Outcome(attempt, outcome, positions) => {
                self.witness.note_due(positions);
                locks.handle_outcome(attempt, outcome, committed, view, out)?
            }
            LeaderRequest::CommitSnapshot(attempt, record, asker) => {
                locks.commit_snapshot(attempt, record, asker, committed)?
            }
            LeaderRequest::Seal(attempt, time, asker, positions) => {
                self.witness.note_due(positions);
                locks.handle_seal(attempt, time, asker, out)
            }
            LeaderRequest::Withdraw(attempt) => {
                locks.handle_withdraw(attempt, ReplyTo::via_leader(sender))
            }
            LeaderRequest::Inquire(attempt) => {
                locks.handle_inquiry(attempt, ReplyTo::via_leader(sender), out)
            }
            LeaderRequest::Reserve(reserve) => locks.handle_reserve(reserve, view, out),
            LeaderRequest::Recall(recall) => locks.handle_recall(recall, view, out),
            LeaderRequest::CloseTimestamp(time) => locks.want_closed(time),
            LeaderRequest::RequireDeployment(deployment) => locks.require_deployment(deployment),
        }
        Ok(())
    }

    fn for_leader(&self, sender: Address, request: LeaderRequest) -> Message {
        Message::Replica(self.controller.into(), ToReplica::ForLeader { sender, request })
    }

    pub(crate) fn send_requests(&mut self, leader: NodeId, view: &View, out: &mut Outputs) {
        if leader == view.me && self.leading.is_none() {
            return;
        }
        for stranded in std::mem::take(&mut self.stranded) {
            // It has just passed this on, and would again if it took this node for the sender.
            if leader == stranded.via && leader != view.me && stranded.sender.node == view.me {
                self.stranded.push_back(stranded);
            } else {
                out.send(leader, self.for_leader(stranded.sender, stranded.request));
            }
        }
        let is_reminder = view.now >= self.ask_leader_at;
        for request in self.waiting.take_requests(is_reminder) {
            if is_reminder {
                self.ask_leader_at = view.now + view.timing.resend_after;
            }
            out.send(leader, self.for_leader(self.address(view), request));
        }
    }

    /// An outcome is sent only once, and frees holds. So the requests that are sent again must leave
    /// it room.
    fn room_to_wait(&self, request: &LeaderRequest, view: &View) -> usize {
        let usual = view.limits.stranded_requests;
        match request {
            LeaderRequest::Outcome(..) => {
                usual.saturating_mul(2).saturating_add(self.state.pending().len())
            }
            _ => usual,
        }
    }
}
