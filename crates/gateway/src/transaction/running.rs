//! Launching the program, and taking what it brings home.

use hopwire_model::{Call, ControllerId, Digest, Moment, NodeId};
use hopwire_protocol::trace::Event;
use hopwire_protocol::{Counter, Ending, Failure, Job, Journey, Message, Run, RunResult};
use hopwire_task::Local;
use hopwire_task::timing::TICK;
use hopwire_vm::Invocation;

use super::times::Hindrance;
use super::{Phase, Request, Resting, Turn};
use crate::commit::Plan;
use crate::leasing::forgo_if_outlasted;

/// Any launch from `first_launch` on may come home. Running a program changes nothing, so one that
/// seems lost is simply launched again.
///
/// Invariant: once this phase has been left, no run of it is awaited again. So an attempt that a run
/// has begun ahead is taken up at most once, however often its result arrives.
#[derive(Clone, Copy)]
pub struct Running {
    first_launch: u16,
    since: Moment,
    pub relaunch_at: Moment,
}

impl Running {
    pub fn awaits(&self, journey: &Journey) -> bool {
        journey.launch >= self.first_launch
    }

    pub fn tick(self, request: &mut Request, turn: &mut Turn) -> Phase {
        if turn.view.now < self.relaunch_at {
            return Phase::Running(self);
        }
        turn.out.count(Counter::RunRelaunched);
        request.launch(Some(self), turn)
    }

    /// For a run that it [`awaits`](Self::awaits).
    pub fn handle_result(self, result: RunResult, request: &mut Request, turn: &mut Turn) -> Phase {
        let RunResult { mut journey, ending } = result;
        request.trip = turn.view.now.since(self.since);
        request.trace(turn, || journey.came_home());
        request.leases.note_run(&journey.leasing);
        if let Ending::Finished { ahead: None, .. } = ending {
            forgo_if_outlasted(&mut journey.leasing, request.trip, turn.view);
        }
        match ending {
            Ending::Finished { invocation, finished, .. } if journey.launch == 0 => {
                let plan = Plan { invocation, finished, journey };
                let voting = request.commit_provisional(plan, turn);
                voting.unwrap_or_else(|| self.drop_provisional(request, turn))
            }
            _ if journey.launch == 0 => self.drop_provisional(request, turn),
            Ending::Finished { invocation, finished, ahead } => {
                request.times.note_run(invocation.time, finished.not_after);
                request.route = journey.route();
                request.commit(Plan { invocation, finished, journey }, ahead, turn)
            }
            Ending::Receipt(receipt) => request.answer_from(receipt, turn),
            // Only a lane sends scouts.
            Ending::Scouted(_) => Phase::Running(self),
            // A later launch may yet find a way.
            Ending::Stopped(_) if journey.launch < request.launches => Phase::Running(self),
            Ending::Stopped(
                failure @ (Failure::Unreachable(_) | Failure::ArchiveUnavailable(_)),
            ) => request.rest_long(failure, turn),
            Ending::Stopped(failure) => request.rest(failure, turn),
            Ending::TurnedAway(failure) => request.fail(failure),
        }
    }

    /// Runs the program again once another node has told the time, unless that is under way.
    fn drop_provisional(self, request: &mut Request, turn: &mut Turn) -> Phase {
        if request.launches == 0 { request.launch(None, turn) } else { Phase::Running(self) }
    }
}

impl Request {
    /// The `earlier` launches are still awaited, if there are any.
    pub(super) fn launch(&mut self, earlier: Option<Running>, turn: &mut Turn) -> Phase {
        let view = turn.view;
        let owner = view.placement().owner(&self.call.object);
        // The first stop is the second clock, unless it is this node or has sent the program back.
        let must_ask = view.nearest(owner) == view.me || self.patience.obstacle == Failure::NoClock;
        let reading = match self.times.read(&mut self.call, must_ask, turn) {
            Ok(reading) => reading,
            Err(hindrance) => return self.put_off(hindrance, turn),
        };
        if let Failure::Unreachable(needed) = self.patience.obstacle
            && view.leader_or_alive(needed).is_none()
        {
            return self.rest(Failure::Unreachable(needed), turn);
        }
        let catalog = view.catalog();
        let (program, misfit) = match self.call.encode(catalog) {
            Ok(program) => (program, None),
            // It may be meant for a version that was just deployed through another node.
            Err(_) if !self.is_catalog_fresh => return self.refresh(turn),
            // An earlier send may have fitted an earlier version, so its key must be looked up.
            Err(misfit) if catalog.was_redeployed(self.call.object.kind()) => {
                (Digest::default(), Some(Box::new(misfit)))
            }
            Err(misfit) => return self.fail(Failure::Misfit(Box::new(misfit))),
        };
        let (transaction, time, now) = self.times.stamp(self.serial, reading);
        let (call, dated_id_window) = (Call::clone(&self.call), view.timing.dated_id_window);
        let invocation = Invocation {
            call,
            program,
            time,
            now,
            dated_id_window,
            eras: view.catalog().eras().clone(),
        };
        if reading.is_provisional {
            // So that it has lost no time, should it need the answer after all.
            turn.memory.second_clock.want();
        } else {
            self.launches += 1;
        }
        let launch = self.launches;
        self.trace(turn, || Event::Launched(launch));
        let journey = Journey {
            marks: self.requester.is_traced().then(Vec::new),
            lead: self.dating.lead(&self.call, &turn.memory.leads, view),
            leasing: self.leases.for_a_run(),
            deployment: catalog.last_deployment(),
            doomed_by: self.contention.object.clone(),
            holds_up_others: self.call.holds_up_others,
            ..Journey::new(transaction, launch, view.time_at(self.patience.deadline()))
        };
        let run = Run {
            undated: self.times.undated(view).filter(|_| !reading.is_provisional),
            misfit,
            is_new_work: self.attempts == 0,
            ..Run::new(turn.memory.address(view), invocation, journey)
        };
        let (first_launch, since) =
            earlier.map_or((launch, view.now), |it| (it.first_launch, it.since));
        let times_lost = launch - first_launch;
        let Some(first_stop) = first_stop(owner, times_lost, turn) else {
            return self.rest(Failure::Unreachable(owner), turn);
        };
        turn.out.send(first_stop, Message::Job(Job::Run(Box::new(run))));
        let relaunch_at = view.now + view.timing.relaunch_after * (1 << times_lost.min(4));
        Phase::Running(Running { first_launch, since, relaunch_at })
    }

    fn put_off(&mut self, hindrance: Hindrance, turn: &mut Turn) -> Phase {
        let now = turn.view.now;
        match hindrance {
            // The usual wait for a neighbour, which is no obstacle yet.
            Hindrance::Undated if self.launches == 0 && now < self.patience.give_up_at() => {
                Phase::Resting(Resting { until: now + TICK })
            }
            Hindrance::Undated | Hindrance::NoClock => self.rest(Failure::NoClock, turn),
            Hindrance::Blurred => {
                self.patience.renew(now, turn.view);
                self.rest(Failure::NoClock, turn)
            }
            Hindrance::Final(failure) => self.fail(failure),
        }
    }

    pub(super) fn refresh(&mut self, turn: &mut Turn) -> Phase {
        self.patience.obstacle = Failure::NoClock;
        turn.out.tell(Local::Refresh { gateway: turn.memory.index, serial: self.serial });
        Phase::Refreshing
    }

    pub(super) fn handle_refreshed(&mut self, is_fresh: bool, turn: &mut Turn) -> Phase {
        self.is_catalog_fresh = is_fresh;
        if is_fresh { self.launch(None, turn) } else { self.give_up() }
    }
}

/// A program that is lost twice may be lost on a link that this node cannot see, such as the way
/// home. It stays in the region where it starts, so from another it meets none of the same links.
fn first_stop(owner: ControllerId, times_lost: u16, turn: &mut Turn) -> Option<NodeId> {
    let usual = turn.view.nearest_alive(owner)?;
    if times_lost < 2 {
        return Some(usual);
    }
    turn.out.count(Counter::RelaunchedElsewhere);
    (1..times_lost).try_fold(usual, |stop, _| turn.view.alive_after(owner, stop))
}
