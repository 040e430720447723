//! Launching the program, and taking what it brings home.

use hopwire_model::{Call, ControllerId, Digest, Moment, NodeId};
use hopwire_protocol::trace::Event;
use hopwire_protocol::{Counter, Ending, Failure, Job, Journey, Message, Run, RunResult};
use hopwire_task::Local;
use hopwire_vm::Invocation;

use super::times::Hindrance;
use super::{Phase, Request, Resting, Turn, Undated};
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
    /// How many of its launches have come home with nothing done.
    stopped: u16,
    pub relaunch_at: Moment,
}

impl Running {
    pub fn awaits(&self, journey: &Journey) -> bool {
        journey.launch >= self.first_launch
    }

    pub fn tick(mut self, request: &mut Request, turn: &mut Turn) -> Phase {
        self.relaunch_at = self.relaunch_at.max(turn.memory.trips.excuse_until(self.since));
        if !request.is_due(self.relaunch_at, turn) {
            return Phase::Running(self);
        }
        request.launch(Some(self), turn)
    }

    /// For a run that it [`awaits`](Self::awaits).
    pub fn handle_result(
        mut self,
        result: RunResult,
        request: &mut Request,
        turn: &mut Turn,
    ) -> Phase {
        if request.times.is_guessing() && !matches!(result.ending, Ending::Finished { .. }) {
            return Phase::Undated(Undated::Home(self, result.into()));
        }
        let RunResult { mut journey, ending } = result;
        request.trip = turn.view.now.since(self.since);
        if journey.launch == self.first_launch {
            turn.memory.trips.note(request.trip, journey.hops(), turn.view.now);
        }
        request.times.drop_date();
        request.trace(turn, || journey.came_home());
        request.leases.note_run(&journey.leasing);
        if let Ending::Finished { ahead: None, .. } = ending {
            forgo_if_outlasted(&mut journey.leasing, request.trip, turn.view);
        }
        let is_stopped = matches!(ending, Ending::Stopped(_) | Ending::TurnedAway(_));
        self.stopped = self.stopped.saturating_add(is_stopped.into());
        let gathering_lasts = turn.view.timing.resend_after + turn.view.timing.run_patience;
        let may_another_gather =
            self.stopped <= request.launches - self.first_launch && request.trip < gathering_lasts;
        match ending {
            Ending::Finished { invocation, mut finished, ahead } => {
                request.refused_cuts.judge(&mut finished);
                request.times.note_run(invocation.time, finished.valid_until());
                request.route = journey.route();
                request.commit(Plan { invocation, finished, journey }, ahead, turn)
            }
            Ending::Receipt(receipt) => request.answer_from(receipt, turn),
            // Only a lane sends scouts.
            Ending::Scouted(_) => Phase::Running(self),
            // A later launch may yet find a way.
            Ending::Stopped(_) if journey.launch < request.launches => Phase::Running(self),
            // So may an earlier one, which may have the very place that this one lacked.
            Ending::Stopped(failure @ Failure::Overloaded(_)) if may_another_gather => {
                request.patience.obstacle = failure;
                Phase::Running(self)
            }
            Ending::Stopped(
                failure @ (Failure::Unreachable(_) | Failure::ArchiveUnavailable(_)),
            ) => request.rest_long(failure, turn),
            Ending::Stopped(failure) => request.rest(failure, turn),
            // The first two launches go the same way, so one may have taken the other's room.
            Ending::TurnedAway(Failure::OverMemoryShare(_))
                if request.launches > self.first_launch
                    && journey.launch - self.first_launch < 2 =>
            {
                Phase::Running(self)
            }
            Ending::TurnedAway(failure) => request.fail(failure),
        }
    }
}

impl Request {
    /// The `earlier` launches are still awaited, if there are any, and their time was no guess.
    pub(super) fn launch(&mut self, earlier: Option<Running>, turn: &mut Turn) -> Phase {
        let view = turn.view;
        let earlier = if self.times.drop_guess() { None } else { earlier };
        let owner = view.placement().owner(&self.call.object);
        let reading = match self.times.read_clock(turn) {
            Ok(reading) => reading,
            Err(hindrance) => return self.put_off(hindrance, earlier, turn),
        };
        if let Failure::Unreachable(needed) = self.patience.obstacle
            && view.leader_or_alive(needed).is_none()
        {
            self.times.drop_date();
            return self.rest(Failure::Unreachable(needed), turn);
        }
        if !self.times.guess(&mut self.call, turn)
            && let Err(hindrance) = self.times.date(&self.call, reading, turn)
        {
            return self.put_off(hindrance, earlier, turn);
        }
        if self.patience.obstacle == Failure::NoClock {
            self.patience.obstacle = Failure::Unknown;
        }
        let catalog = view.catalog();
        let (program, misfit) = match self.call.encode(catalog) {
            Ok(program) => (program, None),
            // It may be meant for a version that was just deployed through another node.
            Err(_) if !self.is_catalog_fresh => return self.refresh(turn),
            // An earlier send may have fitted an earlier version, so its key must be looked up.
            Err(misfit) if catalog.had_another_version(self.call.object.kind()) => {
                (Digest::default(), Some(Box::new(misfit)))
            }
            Err(misfit) => return self.fail(Failure::Misfit(Box::new(misfit))),
        };
        let (transaction, time, now) = self.times.stamp(reading);
        let (call, dated_id_window) = (Call::clone(&self.call), view.timing.dated_id_window);
        let eras = view.catalog().eras().clone();
        let invocation = Invocation { call, program, time, now, dated_id_window, eras };
        earlier.inspect(|_| turn.out.count(Counter::RunRelaunched));
        self.launches += 1;
        let launch = self.launches;
        self.trace(turn, || Event::Launched(launch));
        let (sent, is_undated) = self.times.sent(&self.call);
        let journey = Journey {
            marks: self.requester.is_traced().then(Vec::new),
            lead: self.dating.lead(&self.call, &turn.memory.leads, view),
            sent,
            is_undated,
            leasing: self.leases.for_a_run(),
            deployment: catalog.last_deployment(),
            doomed_by: self.contention.object.clone(),
            holds_up_others: self.call.holds_up_others,
            ..Journey::new(transaction, launch, view.time_at(self.patience.deadline()))
        };
        let run = Run {
            launched: view.fresh_time(),
            misfit,
            is_new_work: self.attempts == 0,
            barred: self.call.barred.clone(),
            ..Run::new(turn.memory.address(view), invocation, journey)
        };
        let (first_launch, since) =
            earlier.map_or((launch, view.now), |it| (it.first_launch, it.since));
        let times_lost = launch - first_launch;
        let Some(first_stop) = first_stop(owner, times_lost, turn) else {
            return self.rest(Failure::Unreachable(owner), turn);
        };
        turn.out.send(first_stop, Message::Job(Job::Run(Box::new(run))));
        let relaunch_at = view.now + view.relaunch_patience() * (1 << times_lost.min(4));
        let stopped = earlier.map_or(0, |it| it.stopped);
        Phase::Running(Running { first_launch, since, stopped, relaunch_at })
    }

    fn put_off(
        &mut self,
        hindrance: Hindrance,
        earlier: Option<Running>,
        turn: &mut Turn,
    ) -> Phase {
        let now = turn.view.now;
        match hindrance {
            // The usual wait, which is no obstacle yet. Every deployment brings one, even to a request
            // whose patience something else has used up.
            Hindrance::Undated(waited)
                if now < self.patience.give_up_at() || waited < turn.view.timing.withdraw_after =>
            {
                earlier.map_or_else(|| Resting::briefly(turn), Phase::Running)
            }
            Hindrance::Undated(_) | Hindrance::NoClock => self.rest(Failure::NoClock, turn),
            Hindrance::Blurred => {
                self.patience.renew(now, turn.view);
                self.rest(Failure::NoClock, turn)
            }
            Hindrance::Closed => self.fail(Failure::Closed),
            Hindrance::TokenEnded => self.fail(Failure::OutOfDate),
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
