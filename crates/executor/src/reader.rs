//! What one program can read on this node. A hop from one of its replicas to another is only a call.

use hopwire_controller::{Halt, Replica, Window};
use hopwire_model::{ControllerId, HistoryId, ObjectId, Store, Version};
use hopwire_protocol::{Counter, Failure, Journey, ObjectCopy, Pass, Stay, Stop};
use hopwire_task::{HeldLease, Leased, Obstacle, Outputs, View, fuel};
use hopwire_vm::{Invocation, Need, World};
use smallvec::SmallVec;

use crate::leased::{Source, source};
use crate::{Busy, Replicas};

/// A program that has read this much would cost more to suspend than to keep waiting.
const READS_WORTH_WAITING: usize = 64;

/// The [`World`] of one program, from its start or resumption to its end or suspension.
pub struct Reader<'a, R> {
    pub replicas: &'a R,
    pub invocation: &'a Invocation,
    pub leased: &'a Leased,
    pub visits: Visits<'a>,
    pub fuel_allowed: Option<u64>,
    /// Why it was last refused an object.
    pub refusal: Refusal,
}

pub struct Visits<'a> {
    journey: &'a mut Journey,
    stay: &'a mut Stay,
    pass: Pass,
    /// The replicas that it has read from.
    visited: SmallVec<[ControllerId; 8]>,
    reads: usize,
    view: &'a View<'a>,
    out: &'a mut Outputs,
}

pub enum Refusal {
    /// This node holds no replica of the owner.
    Elsewhere,
    /// The replica is in its turn.
    Busy,
    /// The owner has no room for it.
    TurnedAway(Box<Failure>),
    /// It runs at a cut, below which a later version of a program may have written.
    OutOfDate,
    /// The object's lease is at its end, and another is expected.
    BetweenLeases,
    Halt(Halt),
}

impl From<Halt> for Refusal {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl Refusal {
    /// For a controller that has no replica here that can serve. One may be moving in.
    pub fn absent(controller: ControllerId, view: &View) -> Self {
        let should_be_here = view.placement().replicas(controller).serves(view.me);
        if should_be_here { Self::Halt(Halt::Detour) } else { Self::Elsewhere }
    }
}

impl<R: Replicas> World for Reader<'_, R> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        let copies = &mut self.visits.stay.copies;
        let gathered = if copies.is_empty() { None } else { copies.remove(need) };
        let copy = gathered.map_or_else(|| self.read_leased_or_here(need), Ok);
        let ObjectCopy { version, is_hot, is_doomed } =
            copy.map_err(|refusal| self.refusal = refusal).ok()?;
        if is_hot {
            self.visits.journey.hot.insert(need.object.clone());
        }
        if is_doomed {
            self.visits.journey.doomed_by.get_or_insert_with(|| need.object.clone());
        }
        Some(version)
    }

    fn cut(&self) -> Option<HistoryId> {
        self.visits.journey.cut
    }

    fn fuel_allowed(&self) -> Option<u64> {
        self.fuel_allowed
    }
}

impl<R: Replicas> Reader<'_, R> {
    pub fn into_refusal(self) -> Refusal {
        self.refusal
    }

    fn read_leased_or_here(&mut self, need: &Need) -> Result<ObjectCopy, Refusal> {
        let Visits { journey, view, .. } = &mut self.visits;
        match source(need, (self.invocation, journey), self.leased, view) {
            Source::Lease(HeldLease { lease, .. }, end) => {
                journey.leasing.note_read(&need.object, lease, end);
                Ok(ObjectCopy { version: lease.version.clone(), is_hot: false, is_doomed: false })
            }
            Source::NextLease => Err(Refusal::BetweenLeases),
            Source::Owner => self.read_here(need),
        }
    }

    fn read_here(&mut self, need: &Need) -> Result<ObjectCopy, Refusal> {
        let (view, reads) = (self.visits.view, self.visits.reads);
        let owner = view.placement().owner(&need.object);
        // A program that would be turned away there must not first cost a lagging node a hop.
        if self.visits.pass.barred.contains(&owner) {
            self.visits.check_pass(owner).map_err(|failure| Refusal::TurnedAway(failure.into()))?;
        }
        let is_large = reads >= READS_WORTH_WAITING || self.visits.journey.fuel >= fuel::HEAVY;
        let cut = self.visits.journey.cut_for(need, self.invocation.time);
        let read = |replica: &mut _| self.visits.read(replica, owner, &need.object, cut);
        let read = match self.replicas {
            replicas if is_large => Ok(replicas.visit(owner, read)),
            replicas if reads >= view.limits.reads_between_turns => {
                replicas.visit(owner, |_| ()).map_or(Ok(None), |()| Err(Busy))
            }
            replicas => replicas.try_visit(owner, read),
        };
        match read {
            Ok(None | Some(Err(Refusal::Halt(Halt::Detour)))) => Err(Refusal::absent(owner, view)),
            Ok(Some(read)) => read,
            Err(Busy) if reads / 2 >= view.limits.reads_between_turns => Err(Refusal::Busy),
            Err(Busy) => self
                .replicas
                .look(owner, |window| self.visits.look(window, &need.object, cut))
                .ok_or(Refusal::Busy),
        }
    }
}

impl<'a> Visits<'a> {
    pub fn new(
        journey: &'a mut Journey,
        stay: &'a mut Stay,
        pass: Pass,
        view: &'a View<'a>,
        out: &'a mut Outputs,
    ) -> Self {
        Self { journey, stay, pass, visited: SmallVec::new(), reads: 0, view, out }
    }

    /// It waits for an object only once: a stream of writers is a conflict.
    pub fn read(
        &mut self,
        replica: &mut Replica<impl Store>,
        owner: ControllerId,
        object: &ObjectId,
        cut: Option<HistoryId>,
    ) -> Result<ObjectCopy, Refusal> {
        let stop =
            if self.visited.contains(&owner) { None } else { Some(replica.stop(self.view)?) };
        if stop.is_some() {
            self.check_pass(owner).map_err(|failure| Refusal::TurnedAway(failure.into()))?;
        }
        let may_wait =
            !self.journey.is_for_a_lane() && self.stay.waited_for.as_ref() != Some(object);
        let copy = replica.copy(object, cut, may_wait, &self.pass, self.out);
        if let Err(Halt::Wait(Obstacle::Writer(_))) = copy {
            self.stay.waited_for = Some(object.clone());
        }
        let copy = copy?;
        // No vote covers this read. By the time that a cut can be read, the replica has the
        // deployment of every commit below it.
        if self.journey.cut.is_some() && replica.shuts_out(self.journey.deployment) {
            return Err(Refusal::OutOfDate);
        }
        stop.into_iter().for_each(|stop| self.note_stop(stop));
        self.reads += 1;
        Ok(copy)
    }

    fn look(
        &mut self,
        window: &Window,
        object: &ObjectId,
        cut: Option<HistoryId>,
    ) -> Option<ObjectCopy> {
        let owner = window.stop.controller;
        let is_new = !self.visited.contains(&owner);
        if cut.is_some() || (is_new && self.check_pass(owner).is_err()) {
            return None;
        }
        let copy = window.copy(object)?;
        if is_new {
            self.note_stop(window.stop);
        }
        self.reads += 1;
        Some(copy)
    }

    /// Only at its first arrival.
    fn check_pass(&self, owner: ControllerId) -> Result<(), Failure> {
        let has_been = self.journey.sources().any(|it| it.controller == owner);
        if has_been { Ok(()) } else { self.view.check_pass(owner, &self.pass) }
    }

    /// Going back to a replica that it has just left on the same node is no hop.
    fn note_stop(&mut self, stop: Stop) {
        self.visited.push(stop.controller);
        let mut here = self.journey.stops.iter().rev().take_while(|it| it.node == stop.node);
        if here.clone().next().is_some() {
            if here.any(|earlier| earlier.controller == stop.controller) {
                return;
            }
            self.out.count(Counter::HoppedWithinNode);
            self.journey.mark((stop.node, stop.controller), None, self.view.now);
        }
        self.journey.stops.push(stop);
    }
}
