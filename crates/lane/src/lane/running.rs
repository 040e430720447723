//! Running the transactions that are ready, one at a time.

use foldhash::HashSet;
use hopwire_model::{Moment, ObjectId, Subject, Time, Version};
use hopwire_slots::prefetch;
use hopwire_vm::{Continuation, Finished, Invocation, Need, Step, World};

use super::appointments::{Appointment, SLACK};
use super::lines::Ahead;
use super::postponed::Candidate;
use super::queues::Queues;
use super::{Lane, Member, Note, Ticket};
use crate::cache::Cache;
use crate::{HandOver, Return};

/// Whatever runs programs for a lane.
pub trait Runner {
    /// Whether there is time for another before the node must attend to something else.
    fn has_time(&self) -> bool;

    /// If not, this one waits a while, and others go ahead.
    fn has_time_for(&self, request: &HandOver) -> bool;

    /// Starts a program, whose writes get a revision of their own.
    fn run(&mut self, request: &HandOver, world: &mut impl World) -> Step;
}

impl Lane {
    /// How many transactions could be run now.
    pub fn backlog(&self) -> usize {
        if self.votes.is_closed(&self.limits) { 0 } else { self.ready.len() }
    }

    /// `time` is the cluster's, or a little later.
    pub fn run(&mut self, runner: &mut impl Runner, time: Time, now: Moment) {
        let look_up = |ticket| {
            let Member { request, has_fallen, .. } = &**self.waiting.get(&ticket)?;
            let has_time = runner.has_time_for(request);
            Some(Candidate { has_time, has_fallen: *has_fallen, fuel: request.fuel })
        };
        if let Some(ticket) = self.postponed.pop(look_up) {
            self.ready.push_front(ticket);
        }
        self.resume_appointed(time, now);
        while self.backlog() > 0 && runner.has_time() {
            let ticket = self.ready.pop_front().expect("there is work");
            self.anticipate_runs();
            let Some(member) = self.waiting.get_mut(&ticket) else { continue };
            // One that has run is let finish. Others have built on it.
            if !member.has_run && member.request.wanted_until < time {
                let cause = member.request.cause.clone();
                self.send_back(ticket, Return::Blocked(cause));
                continue;
            }
            if !self.votes.takes_newcomers() && !member.has_fallen {
                self.ready.push_front(ticket);
                return self.votes.close_early();
            }
            if !runner.has_time_for(&member.request) {
                self.postponed.push(&member.request.payer, ticket);
                continue;
            }
            if self.votes.is_too_early_for(member.requested) {
                member.has_run = true;
                self.votes.defer(ticket);
                self.note(Note::Deferred);
                continue;
            }
            let dates = self.votes.dates(member.requested, &self.limits, time, now);
            let wanted = member.appointment.map_or(dates.soonest, |it| it.date);
            let Some(told) = dates.for_appointment(wanted) else {
                self.votes.defer_until(ticket, wanted);
                continue;
            };
            (member.is_busy, member.request.invocation.now) = (false, told);
            let has_speculated = member.speculation.is_some() && !member.must_speculate;
            self.reserve_the_doubtful(ticket, now);
            match (self.may_run(ticket), has_speculated) {
                (false, _) => self.stop_scouting(ticket),
                (true, true) => self.run_in_turn(ticket, runner, time, now),
                (true, false) => self.run_afresh(ticket, runner, time, now),
            }
        }
    }

    /// Those that have waited are no longer in the processor's cache.
    fn anticipate_runs(&self) {
        let member = |place| Some(&**self.waiting.get(self.ready.get(place)?)?);
        member(1).into_iter().for_each(prefetch);
        member(0).inspect(|next| next.anticipate(&self.cache));
    }

    /// Runs it behind every speculation. The run counts at once if it met none, and touched only
    /// what is reserved.
    fn run_afresh(&mut self, ticket: Ticket, runner: &mut impl Runner, time: Time, now: Moment) {
        self.return_to_place(ticket);
        let (step, sought_by_time) = self.run_guessing(ticket, runner, time, now);
        let finished = match step {
            Step::Finished(finished) => finished,
            Step::Suspended { need, continuation } => {
                let (need, continuation) =
                    self.appoint(ticket, (need, continuation), runner, time, now);
                return self.scout(ticket, need, continuation, now);
            }
            // It stays waiting until it is shed.
            Step::Interrupted(_) | Step::Failed(_) => return,
        };
        self.stop_scouting(ticket);
        if let Some(controller) = self.silent_participant(&finished) {
            return self.await_controller(ticket, controller);
        }
        self.reserve_for_run(ticket, &finished, &sought_by_time, time, now);
        let meets_a_queue =
            finished.claims.iter().any(|claim| self.queues.has_queue(&claim.object));
        let is_early = meets_a_queue || self.ahead_of(ticket) != Ahead::Passed;
        if is_early || self.waiting[&ticket].lacking(&self.cache).is_some() {
            self.speculate(ticket, finished, now);
        } else {
            self.join_batch(ticket, finished, now);
        }
    }

    /// For a run that must scout. If its cut may have been made from `now()`, the transaction gets an
    /// appointment. Returns the run that was told that time.
    fn appoint(
        &mut self,
        ticket: Ticket,
        (need, run): (Need, Continuation),
        runner: &mut impl Runner,
        time: Time,
        now: Moment,
    ) -> (Need, Continuation) {
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        let Invocation { time: requested, now: told, .. } = member.request.invocation;
        if need.at.is_none() || !run.called_now() {
            return (need, run);
        }
        self.votes.flights.note_recent_read(now);
        if need.recent_cut(requested).is_some() {
            // Their grants may have ended the timelines of those that it has yet to read, too.
            member
                .objects()
                .chain([&need.object])
                .for_each(|it| self.cache.keep_timeline(it, time));
        }
        member.has_run = true;
        let Appointment { date, missed } =
            *member.appointment.get_or_insert(Appointment { date: told, missed: 0 });
        if date.millisecond() == told.millisecond() {
            return (need, run);
        }
        // So quick a scout has missed by bad luck, and is best simply sent again.
        if member.scout_took < SLACK {
            member.appointment = Some(Appointment { date: told, missed });
            return (need, run);
        }
        let (mut later, back) = (member.request.clone(), time + member.scout_took * 3 / 2);
        let dates = self.votes.dates(member.requested, &self.limits, time, now);
        later.invocation.now = self.votes.appoint(dates, back, missed);
        let view = &mut View::new(&self.cache, Some(&self.queues), member, time);
        let (date, scout) = match runner.run(&later, view) {
            Step::Suspended { need: moved, continuation } if moved != need => {
                (later.invocation.now, (moved, continuation))
            }
            _ => (told, (need, run)),
        };
        member.request.invocation.now = date;
        member.appointment = Some(Appointment { date, missed: missed.saturating_add(1) });
        scout
    }

    /// It is first in all its queues, and has all the grants that its speculation asked for.
    fn run_in_turn(&mut self, ticket: Ticket, runner: &mut impl Runner, time: Time, now: Moment) {
        let speculated = self.take_speculation_if_true(ticket);
        if let Some(finished) = speculated.filter(|run| self.silent_participant(run).is_none()) {
            return self.join_batch(ticket, finished, now);
        }
        let member = &self.waiting[&ticket];
        let view = &mut View::new(&self.cache, None, member, time);
        if let Step::Finished(finished) = runner.run(&member.request, view)
            && self.silent_participant(&finished).is_none()
        {
            self.reserve_for_run(ticket, &finished, &[], time, now);
            if self.waiting[&ticket].lacking(&self.cache).is_none() {
                return self.join_batch(ticket, finished, now);
            }
        }
        self.note(Note::Misspeculated);
        self.speculate_again(vec![ticket]);
    }

    /// An object of which the lane has no copy is first taken not to exist. If the program creates
    /// it, that was very likely right, and nobody need go and look. Nor can anybody look for one
    /// that is named by the time, since the next run wants another. Those are returned with the run.
    fn run_guessing(
        &mut self,
        ticket: Ticket,
        runner: &mut impl Runner,
        time: Time,
        now: Moment,
    ) -> (Step, Vec<ObjectId>) {
        let member = &self.waiting[&ticket];
        let is_sought = |need: &Need| self.scouts.contains_key(need);
        let mut view = View::new(&self.cache, Some(&self.queues), member, time);
        view.may_guess = Some(&is_sought);
        let step = runner.run(&member.request, &mut view);
        let guessed = std::mem::take(&mut view.guessed);
        let created: HashSet<_> = match &step {
            Step::Finished(run) if !guessed.is_empty() => run.tried_to_create().collect(),
            _ => HashSet::default(),
        };
        let sought = Vec::from_iter(guessed.iter().filter(|it| !created.contains(it)).cloned());
        // They are if a run that differs only in its time does without them. A wrong guess fells the
        // batch, so a scout must first have shown that it asks for what does not exist.
        let mut are_named_by_time = || {
            let mut earlier = member.request.clone();
            earlier.invocation.now = earlier.invocation.time.next();
            let is_finished = matches!(runner.run(&earlier, &mut view), Step::Finished(_));
            let guessed_then: HashSet<_> = view.guessed.iter().collect();
            is_finished && !sought.iter().any(|object| guessed_then.contains(object))
        };
        let called_now = matches!(&step, Step::Finished(run) if run.called_now);
        let is_good =
            sought.is_empty() || called_now && member.scouted_in_vain && are_named_by_time();
        if !is_good {
            view.may_guess = None;
            return (runner.run(&member.request, &mut view), Vec::new());
        }
        guessed.into_iter().for_each(|object| self.cache.offer(object, Version::default(), now));
        (step, sought)
    }

    fn reserve_for_run(
        &mut self,
        ticket: Ticket,
        run: &Finished,
        sought_by_time: &[ObjectId],
        time: Time,
        now: Moment,
    ) {
        let requested = self.waiting[&ticket].request.invocation.time;
        let needs = self.needs_of(ticket, run, now);
        let foreseen = self.waiting[&ticket].pins.len();
        self.need(ticket, needs, now);
        self.note_found(ticket, foreseen, now);
        for read in run.recent_reads(requested) {
            self.cache.keep_timeline(&read.object, time);
            self.votes.flights.note_recent_read(now);
        }
        // An id made from the time is another in every run, so its grant would always come too late.
        if run.called_now {
            let waived: HashSet<_> = run.tried_to_create().chain(sought_by_time).collect();
            let is_waived =
                |subject: &Subject| subject.object().is_some_and(|it| waived.contains(it));
            let pins = self.member(ticket).pins.iter_mut();
            pins.for_each(|pin| pin.is_awaited &= !is_waived(&pin.subject));
        }
    }
}

/// The objects as one run sees them.
struct View<'a> {
    cache: &'a Cache,
    /// If it runs behind the speculations.
    queues: Option<&'a Queues>,
    member: &'a Member,
    /// The cluster's.
    time: Time,
    /// Says what is being fetched, and so is known to be worth fetching.
    may_guess: Option<&'a dyn Fn(&Need) -> bool>,
    guessed: Vec<ObjectId>,
    /// How many objects it has been asked for.
    reads: usize,
}

impl<'a> View<'a> {
    fn new(cache: &'a Cache, queues: Option<&'a Queues>, member: &'a Member, time: Time) -> Self {
        Self { cache, queues, member, time, may_guess: None, guessed: Vec::new(), reads: 0 }
    }
}

impl World for View<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        if need.at.is_some() {
            let recent = need.recent_cut(self.member.request.invocation.time);
            let fetched = self.member.past.get(need).cloned();
            return fetched.or_else(|| self.cache.at(&need.object, recent?, self.time));
        }
        self.reads += 1;
        if let Some(copy) = self.member.unreserved.copy(&need.object, self.reads - 1) {
            return Some(copy.clone());
        }
        let expected = self.queues.and_then(|queues| queues.expected(&need.object));
        if let Some(known) = expected.or_else(|| self.cache.latest(&need.object)) {
            return Some(known.clone());
        }
        self.may_guess.filter(|is_sought| !is_sought(need))?;
        self.guessed.push(need.object.clone());
        Some(Version::default())
    }
}
