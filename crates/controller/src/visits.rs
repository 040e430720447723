//! This controller's objects, as programs see them.
//!
//! Programs run on other threads, and call these between the replica's turns. None of them changes
//! anything that the replica decides by. What they give may be stale, and the vote finds that out.

use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::letter::Letter;
use hopwire_model::{
    Caller, ControllerId, HistoryId, ObjectId, ReceiptKey, Sent, Store, StoreError, StoreResult,
    Subject, Time,
};
use hopwire_protocol::{Counter, Failure, Job, Message, ObjectCopy, Pass, Receipt, Stop};
use hopwire_slots::Hash;
use hopwire_task::{Obstacle, Outputs, View};

use crate::state::Committed;
use crate::waiting::Waiter;
use crate::{Replica, read};

/// Why a replica has nothing to give.
#[derive(Debug)]
pub enum Halt {
    /// Come back through [`Replica::handle_wait`].
    Wait(Obstacle),
    /// Another replica may do better.
    Detour,
    /// So it may here, unless the archive is failing them all.
    ArchiveFailed,
}

impl Halt {
    /// What to say if the last of `controller`'s replicas to be tried has halted so.
    pub fn failure(&self, controller: ControllerId) -> Failure {
        match self {
            Self::ArchiveFailed => Failure::ArchiveUnavailable(controller),
            Self::Wait(_) | Self::Detour => Failure::Unreachable(controller),
        }
    }
}

impl<S: Store> Replica<S> {
    /// A program may read only from a replica that is in touch with its leader.
    pub fn stop(&self, view: &View) -> Result<Stop, Halt> {
        let gives_up_at = self.leaderless_since.unwrap_or(view.now) + view.timing.election_patience;
        match self.leader(view.now) {
            _ if self.failure.is_some() || !self.group.is_current() => Err(Halt::Detour),
            Some(leader) => Ok(Stop { node: view.me, controller: self.controller, leader }),
            None if view.now < gives_up_at => Err(Halt::Wait(Obstacle::NotReady)),
            None => Err(Halt::Detour),
        }
    }

    /// After a split a program waits here, for the moment that its node takes to start the child.
    pub fn check_owner(&self, object: &ObjectId, out: &mut Outputs) -> Result<(), Halt> {
        if !self.state.owns(object) {
            out.count(Counter::WrongOwner);
            return Err(Halt::Wait(Obstacle::Child));
        }
        Ok(())
    }

    /// As [`Self::copy_latest`] if there is no `cut`.
    pub fn copy(
        &mut self,
        object: &ObjectId,
        cut: Option<HistoryId>,
        may_wait: bool,
        pass: &Pass,
        out: &mut Outputs,
    ) -> Result<ObjectCopy, Halt> {
        let Some(cut) = cut else { return self.copy_latest(object, may_wait, out) };
        self.check_owner(object, out)?;
        if let Some(obstacle) = read::obstacle(&self.state, Subject::Object(object.clone()), cut) {
            return Err(Halt::Wait(obstacle));
        }
        self.store.read_for(Some(&pass.payer.caller));
        // A query can create nothing, so it need not tell a destroyed id from an unused one. That may
        // take the archive, whose failure would tell a rival too.
        let entry = self.ask_store(out, |Self { store, .. }| match pass.is_query {
            true => store.living_at(object, cut),
            false => store.entry_at(object, cut),
        });
        self.store.read_for(None);
        let version = entry?.map(|entry| entry.version).unwrap_or_default();
        Ok(ObjectCopy { version, is_hot: false, is_doomed: false })
    }

    /// A value with a write pending is doomed, so a program that is to be voted on as it is
    /// `may_wait` for the next. That is sooner than by way of a lane.
    pub fn copy_latest(
        &mut self,
        object: &ObjectId,
        may_wait: bool,
        out: &mut Outputs,
    ) -> Result<ObjectCopy, Halt> {
        self.check_owner(object, out)?;
        match &self.leading {
            Some(leading) => leading.locks.anticipate_object(Hash::of(object)),
            None => self.state.anticipate_object(Hash::of(object)),
        }
        self.store.anticipate(&[object]);
        let is_hot = self.marks.is_hot(object);
        if !is_hot && may_wait && self.has_writer(object) {
            return Err(Halt::Wait(Obstacle::Writer(object.clone())));
        }
        let is_doomed = is_hot && self.state.appends().has_writer(object);
        let version = self.ask_store(out, |Self { leading, state, store, .. }| {
            let committed = &mut Committed { state, archive: store };
            match leading {
                Some(leading) => leading.locks.table.latest(object, committed),
                None => committed.latest(object),
            }
        })?;
        Ok(ObjectCopy { version, is_hot, is_doomed })
    }

    /// For a request of this `time`. `None` only if no vote that would settle it is known either.
    pub fn receipt(
        &mut self,
        key: ReceiptKey,
        time: Time,
        view: &View,
        out: &mut Outputs,
    ) -> Result<Option<Receipt>, Halt> {
        match &self.leading {
            Some(leading) => leading.locks.anticipate_receipt(Hash::of(&key)),
            None => self.state.anticipate_receipt(Hash::of(&key)),
        }
        self.store.anticipate_receipts(&[key]);
        let Some((history_id, record)) = self.ask_store(out, |it| it.store.receipt(key))? else {
            let pending = Obstacle::Pending(Subject::Receipt(key), Time::MAX);
            return if self.is_in_the_way(&pending) { Err(Halt::Wait(pending)) } else { Ok(None) };
        };
        // In log that has yet to come, it may have expired and its key been used again.
        if !record.send.is_undated
            && history_id.time + view.timing.receipt_retention < time
            && self.state.closed_timestamp() < time
        {
            return Err(Halt::Wait(Obstacle::Open(time)));
        }
        Ok(Some(Receipt { history_id, record }))
    }

    /// A time before which no send of this key was applied. `None` if one has been, however long ago.
    pub fn unused_before(
        &mut self,
        key: ReceiptKey,
        out: &mut Outputs,
    ) -> Result<Option<Time>, Halt> {
        let is_used = self.ask_store(out, |it| it.store.has_ever_had_receipt(key))?;
        Ok((!is_used).then(|| self.state.retention().noted_before()))
    }

    /// Whether a send of that `age`, which finds no receipt, may yet have been applied.
    pub fn may_have_forgotten(&self, sent: Sent, age: Duration, view: &View) -> bool {
        self.state.retention().may_have_forgotten(sent, age, view)
    }

    /// By this a vote would judge a send's age.
    pub fn closed_timestamp(&self) -> Time {
        self.state.closed_timestamp()
    }

    /// On whose behalf a waiting letter was sent.
    pub fn poster(&mut self, letter: &ObjectId, out: &mut Outputs) -> Option<Caller> {
        let state = self.ask_store(out, |replica| replica.store.version(letter)).ok()?.state?;
        Letter::decode(&state.plain).filter(|it| it.refusal.is_none()).map(|it| it.caller)
    }

    /// The log shuts out requests from before this one.
    pub fn deployment(&self) -> CatalogVersion {
        self.state.deployment()
    }

    /// Whether the log shuts out requests from before this deployment.
    pub fn requires(&self, deployment: CatalogVersion) -> bool {
        self.state.deployment() >= deployment
    }

    /// Whether the log shuts out requests from this deployment.
    pub fn shuts_out(&self, deployment: CatalogVersion) -> bool {
        self.state.deployment() > deployment
    }

    /// Keeps a job until it is worth another try, which may be at once.
    pub fn handle_wait(
        &mut self,
        obstacle: Obstacle,
        mut job: Job,
        view: &View,
        out: &mut Outputs,
    ) {
        if !self.is_in_the_way(&obstacle) {
            return out.send(view.me, Message::Job(job));
        } else if !job.take_portion(view.pool()) {
            let news = job.turn_away(Some(self.controller));
            return news.into_iter().for_each(|(to, message)| out.send(to, message));
        }
        if let (Obstacle::Writer(object), Some(leading)) = (&obstacle, &mut self.leading) {
            leading.locks.await_writer(object);
        }
        self.wait(obstacle, Waiter::Job(job), view);
    }

    pub(crate) fn wait(&mut self, obstacle: Obstacle, waiter: Waiter, view: &View) {
        if self.waiting.wait(obstacle.into(), waiter, view) {
            self.ask_leader_at = view.now;
        }
    }

    fn is_in_the_way(&self, obstacle: &Obstacle) -> bool {
        match (obstacle, &self.leading) {
            (Obstacle::Open(time), _) => self.state.closed_timestamp() < *time,
            (Obstacle::Pending(Subject::Receipt(key), Time::MAX), Some(leading)) => {
                leading.locks.is_creating_receipt(*key)
            }
            (Obstacle::Pending(subject, time), _) => self.state.may_change(subject, *time),
            // A busy lane always has a batch pending on a hot object.
            (Obstacle::Writer(object), _) => self.has_writer(object) && !self.marks.is_hot(object),
            (Obstacle::Deployment(deployment), _) => !self.requires(*deployment),
            (Obstacle::NotReady | Obstacle::Child | Obstacle::Damage, _) => true,
        }
    }

    fn has_writer(&self, object: &ObjectId) -> bool {
        match &self.leading {
            Some(leading) => leading.locks.table.has_writer(object),
            None => self.state.appends().has_writer(object),
        }
    }

    /// A visit only reads, so whatever it meets, it can try again. Waiting also gives the replica a
    /// turn, in which to deal with that.
    fn ask_store<T>(
        &mut self,
        out: &mut Outputs,
        ask: impl FnOnce(&mut Self) -> StoreResult<T>,
    ) -> Result<T, Halt> {
        if self.failure.is_none() {
            match ask(self) {
                Ok(answer) => return Ok(answer),
                Err(StoreError::Pending) => {}
                Err(StoreError::Unavailable(_)) => {
                    out.count(Counter::ArchiveReadFailed);
                    return Err(Halt::ArchiveFailed);
                }
                Err(StoreError::Damaged(damage)) => {
                    out.count(Counter::ReadMetDamage);
                    self.failure = self.store.repair(damage).err();
                    return Err(Halt::Wait(Obstacle::Damage));
                }
                Err(error) => self.failure = Some(error),
            }
        }
        Err(Halt::Wait(Obstacle::NotReady))
    }
}
