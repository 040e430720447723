//! Obeying the Raft group: applying what it has committed, and taking up or leaving the lead.

use std::collections::VecDeque;

use bytes::Bytes;
use hopwire_consensus::Event;
use hopwire_directory::since;
use hopwire_model::{AttemptId, Checkpoint, Store, StoreResult};
use hopwire_protocol::{
    AttemptStatus, Counter, LeaderRequest, Message, Outcome, ReplyTo, Report, Task, ToReplica,
};
use hopwire_task::{Outputs, View};

use crate::letters::Dispatcher;
use crate::locks::LockManager;
use crate::recovery::Recovery;
use crate::replica::{Leading, Replica};
use crate::state::{ANTICIPATED_AT_ONCE, Command, StateMachine, compress_checkpoint, entries};
use crate::waiting::Cause;

/// What one turn may apply, so that a backlog does not silence the replica. The size of the log
/// alone would not do: an add of a few bytes copies its whole object into the history.
const BYTES_STORED_PER_TURN: u64 = 16 << 20;
/// A follower's is about 10 ms of work, so that one with much to catch up on holds up no other task. A
/// leader must apply as much as it has voted on, however long its turns are.
const BYTES_STORED_PER_FOLLOWERS_TURN: u64 = 4 << 20;
/// A byte of the log, before compression, is also decoded, and its objects are looked up.
const LOG_BYTE_WEIGHT: u64 = 16;

impl<S: Store> Replica<S> {
    pub(crate) fn apply_committed(&mut self, view: &View, out: &mut Outputs) -> StoreResult<()> {
        let mut applied = 0;
        let most = match self.leading {
            Some(_) => BYTES_STORED_PER_TURN,
            None => BYTES_STORED_PER_FOLLOWERS_TURN,
        };
        while applied < most
            && let Some(log_bytes) = self.group.apply_next(view.now)
        {
            self.obey_group(view, out)?;
            applied += LOG_BYTE_WEIGHT * log_bytes + self.state.take_bytes_stored();
        }
        Ok(())
    }

    pub(crate) fn obey_group(&mut self, view: &View, out: &mut Outputs) -> StoreResult<()> {
        while let Some(event) = self.group.poll_event() {
            match event {
                Event::Send { to, message } => {
                    out.send(
                        to,
                        Message::Replica(self.controller.into(), ToReplica::Consensus(message)),
                    );
                }
                Event::Write(write) => {
                    self.witness.note_entries(&write.entries);
                    out.write(self.controller.into(), write)
                }
                Event::Apply(entry) => {
                    for batch in self.commands_in(&entry)?.chunks(ANTICIPATED_AT_ONCE) {
                        let ending = self.state.anticipate(batch, &self.store);
                        self.leading.iter().for_each(|it| it.locks.anticipate_applied(&ending));
                        batch.iter().try_for_each(|command| self.apply(command, view, out))?;
                    }
                    self.waiting.rouse_up_to(self.state.closed_timestamp());
                    self.has_changed = true;
                }
                Event::Lead => {
                    let locks = LockManager::new(self.controller, &self.state, view)?;
                    self.leading = Some(Leading {
                        locks,
                        recovery: Recovery::default(),
                        dispatcher: Dispatcher::new(self.state.outbox(), view),
                        stopwatch: Default::default(),
                        tries: Default::default(),
                        proposed: VecDeque::new(),
                    });
                    view.peers.set_leads_here(self.controller, true);
                    self.archiver.look_again();
                    self.waiting.rouse_all();
                }
                Event::Follow => {
                    view.peers.set_leads_here(self.controller, false);
                    self.stop_leading(view);
                    self.waiting.rouse_all();
                }
                Event::Restore(checkpoint) => {
                    out.count(Counter::Restored);
                    self.group.hold_checkpoints(false);
                    self.state = StateMachine::restore(&checkpoint.memory, view.now)?;
                    self.has_changed = true;
                    self.store.expire_receipts(self.state.expired_before());
                    self.waiting.rouse_all();
                }
                Event::Checkpoint(checkpoint) => {
                    let memory = self.state.save();
                    self.group.note_checkpoint_size(memory.len());
                    let checkpoint = Checkpoint { memory, ..checkpoint };
                    match view.catalog().may_use(since::COMPRESSION) {
                        true => {
                            self.store.begin_checkpoint_with(checkpoint, compress_checkpoint)?
                        }
                        false => self.store.begin_checkpoint(checkpoint)?,
                    }
                }
            }
        }
        Ok(())
    }

    /// Commits that were waiting for an entry go to the next leader, since nobody sends them again.
    /// A snapshot transaction's is left out: it was decided here, and its coordinator does ask again.
    fn stop_leading(&mut self, view: &View) {
        let Some(Leading { mut locks, .. }) = self.leading.take() else { return };
        let unlogged = locks.take_commands().into_iter().filter_map(|command| match command {
            Command::Commit { attempt, id, closing: None } => Some((id, attempt)),
            _ => None,
        });
        for (id, attempt) in unlogged.chain(locks.early_commits()) {
            let positions = self.positions(attempt, view);
            let request = LeaderRequest::Outcome(attempt, Outcome::Committed(id), positions);
            self.strand(view.me, self.address(view), request, view);
        }
    }

    fn commands_in(&mut self, entry: &Bytes) -> StoreResult<Vec<Command>> {
        let proposed = self.leading.as_mut().map(|leading| &mut leading.proposed);
        let is_it = |own: &Bytes| std::ptr::eq(&own[..], &entry[..]) || own == entry;
        match proposed.and_then(|proposed| proposed.pop_front_if(|(own, _)| is_it(own))) {
            Some((_, commands)) => Ok(commands),
            None => entries::unpack(entry),
        }
    }

    /// Enters a committed command in the state machine, and tells whoever is waiting for it.
    fn apply(&mut self, command: &Command, view: &View, out: &mut Outputs) -> StoreResult<()> {
        let resolved = self.state.apply(command, &mut self.store, view.now)?;
        if let Some(vote) = resolved.as_ref().filter(|_| !self.waiting.is_empty()) {
            vote.changes().for_each(|subject| self.waiting.rouse(&Cause::Subject(subject)));
        }
        if let Command::Hot(objects) = command {
            self.marks.change().mark(objects, view.timing.mark_life, view.now);
        }
        if let Command::RequireDeployment(_) = command {
            self.waiting.rouse_all();
        }
        if let Command::Split(command) = command {
            self.apply_split(command, view, out)?;
        }
        let letters = self.state.take_letter_news();
        if let Some(leading) = &mut self.leading {
            leading.locks.handle_applied(command, resolved.as_ref());
            match command {
                Command::Age(_) => leading.stopwatch.restart(view.now),
                _ => leading.stopwatch.note_activity(),
            }
            for (letter, waiting) in &letters {
                leading.dispatcher.handle_news(letter, waiting, self.state.outbox(), view);
            }
            if let Some(vote) = &resolved {
                leading.dispatcher.handle_resolved(vote, self.state.outbox(), view)?;
            }
        }
        // Its coordinator may be alive, and waiting for a seal that will never come.
        let recovered = resolved.filter(|vote| {
            self.leading.as_ref().is_some_and(|leading| leading.recovery.has_settled(vote.attempt))
        });
        let recovered =
            recovered.map(|it| (ReplyTo::via_leader(it.coordinator.address), it.attempt));
        if let Some((asker, attempt)) = command.asker().or(recovered) {
            self.report(command, attempt, asker, view, out);
        }
        Ok(())
    }

    /// Invariant: every report comes from here or from `answer_from_state`, and so from committed
    /// entries alone.
    fn report(
        &self,
        command: &Command,
        attempt: AttemptId,
        asker: ReplyTo,
        view: &View,
        out: &mut Outputs,
    ) {
        // A lane's reporter is only a guess, and its batches are few, so the leader reports too. So it
        // does for a No, since only the first report of that has all its reasons.
        let is_for_leader_too = matches!(asker.address.task, Task::Lanes(_))
            || matches!(
                command,
                Command::Abort { .. } | Command::Mistimed { .. } | Command::Misrouted { .. }
            );
        let is_reporter = asker.reporter == Some(view.me)
            || (self.leading.is_some() && (asker.reporter.is_none() || is_for_leader_too));
        // A replica that is replaying its log has no news for anyone.
        if is_reporter && self.group.is_ready() {
            if self.leading.is_none() {
                out.count(Counter::FollowerReported);
            }
            let status = match command {
                Command::Abort { objections, .. } => AttemptStatus::Aborted(objections.clone()),
                Command::Mistimed { reached, .. } => AttemptStatus::Mistimed(*reached),
                Command::Misrouted { places, .. } => {
                    self.tell_of_split(asker.address.node, view, out);
                    AttemptStatus::Misrouted(places.clone())
                }
                _ => self.state.status(attempt).expect("just ruled on"),
            };
            let report =
                Report { from: self.controller, attempt, status, applied: self.group.applied() };
            out.report(asker.address, report, view);
        }
    }
}
