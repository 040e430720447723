//! Putting a lane's batches to the vote. Several may be in it at once, and they commit in order.
//!
//! A batch that follows others is sealed after them, at a later time. Its participants commit it only
//! after those, and so must know how they end. Invariant: a batch is sealed only when each of its
//! participants takes part in every earlier batch that has yet to commit. So that this seldom delays it,
//! a follower enlists every controller that the lane has lately used.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_directory::since;
use hopwire_lane::{Batch, Executed, Lane, LaneId, Round, Setback};
use hopwire_model::{AttemptId, Claim, ControllerId, Moment, Record, Time};
use hopwire_protocol::{Address, Counter, Objection, Origin, Payer, Reason, Report, Task};
use hopwire_slots::prefetch;
use hopwire_task::{Outputs, View};
use hopwire_vm::Invocation;

use super::FETCHED_MAX;
use super::guesses::Dated;
use crate::coordinator::{
    Attempt, Coordinator, Decision, Reminders, Submission, owners, with_owners,
};

/// How long after its last use a controller takes part in the batches that follow others.
const ENLISTED_FOR: Duration = Duration::from_secs(1);
/// The seals of wider batches go one after another. While so many wait, the next batch waits too, and
/// gathers all the new controllers. Its vote then overlaps a seal that it would have waited for anyway.
const WIDER_MAX: usize = 2;

pub struct Votes {
    lane: LaneId,
    /// Oldest first.
    flights: VecDeque<Vote>,
    /// The last to end. Their outcomes are sent again if the next falls, in case they were lost.
    previous: Vec<(Coordinator, Decision)>,
    /// The identifier's time, of the last batch that committed.
    committed_at: Time,
    enlisted_until: BTreeMap<ControllerId, Moment>,
}

struct Vote {
    coordinator: Coordinator,
    records: Vec<Record>,
    began: Moment,
    /// It may not be sealed yet.
    is_held: bool,
    /// It has a participant that the batch just ahead lacks, so it is sealed only once that has committed.
    is_wider: bool,
    /// The round that will date its guesses, and then that date.
    round: Option<Round>,
    date: Time,
    /// A follower's commit counts only once those ahead have committed. A commit that is dated ahead
    /// is announced only once the clock has got there. It raises the closed timestamps, and would push
    /// every later identifier into the future.
    decision: Option<Decision>,
}

impl Vote {
    fn has_failed(&self) -> bool {
        self.decision.as_ref().is_some_and(|it| !matches!(it, Decision::Committed(_)))
    }

    fn has(&self, controller: ControllerId) -> bool {
        self.coordinator.participants().any(|it| it == controller)
    }

    fn take_date(&mut self, dated: Dated) {
        if let Some(date) = self.round.and_then(|round| dated.date_of(round)) {
            (self.round, self.date) = (None, date);
        }
    }

    /// Its identifier's, once that is fixed.
    fn time(&self) -> Option<Time> {
        match &self.decision {
            None => self.coordinator.sealed_at(),
            Some(Decision::Committed(id)) => Some(id.time),
            Some(_) => None,
        }
    }
}

impl Votes {
    pub fn new(lane: LaneId) -> Self {
        let (flights, previous, committed_at, enlisted_until) = Default::default();
        Self { lane, flights, previous, committed_at, enlisted_until }
    }

    /// Whether a batch that began now could follow those in the vote. One with a sole participant
    /// could not, and needs no seal, so a lane that uses only its own controller is better off without.
    pub fn take_followers(&mut self, view: &View) -> bool {
        self.enlisted_until.retain(|_, until| view.now < *until);
        self.enlisted_until.keys().any(|&it| it != self.lane.host)
            && !self.flights.iter().any(Vote::has_failed)
            && self.flights.iter().skip(1).filter(|it| it.is_wider).count() < WIDER_MAX
            && view.catalog().may_use(since::FOLLOWERS)
    }

    pub fn begin(
        &mut self,
        batch: Batch,
        time: Time,
        dated: Dated,
        view: &View,
        out: &mut Outputs,
    ) {
        let (Batch { transactions, now, not_after, round, .. }, LaneId { program, host, node }) =
            (batch, self.lane);
        let id = AttemptId { time, serial: view.serials(transactions.len() as u64) };
        let now_ms = now.map(Time::millisecond);
        let mut attempt = Attempt::new(id, Origin::Lane(program), now_ms).not_after(not_after);
        // The lane can always reach its own controller, and so can always learn how a batch ends.
        attempt.enlist(host);
        let mut records = Vec::with_capacity(transactions.len());
        let (mut transactions, mut serials) = (transactions.into_iter(), id.serial..);
        while let Some((transaction, serial)) = transactions.next().zip(serials.next()) {
            let next_claims = transactions.as_slice().iter().take(1).flat_map(|next| &next.claims);
            next_claims.take(FETCHED_MAX).for_each(prefetch);
            let Executed {
                invocation,
                verdict,
                claims,
                recent_reads,
                sources,
                charge,
                dates,
                send,
                deployment,
                payer,
                holds_up_others,
                attempts,
                hops,
            } = transaction;
            let Invocation { call, program, time, .. } = invocation;
            let (appended, own) = (Claim::appended(&claims), AttemptId { serial, ..id });
            let record = Record {
                call,
                send,
                program,
                time,
                verdict,
                appended,
                leased: Vec::new(),
                attempt: own,
                attempts,
                hops,
            };
            let owners = owners(&record, &claims, view.placement());
            let payer = Payer { caller: payer, holds_up_others };
            let recent_reads = with_owners(recent_reads, view.placement());
            let submission = Submission {
                record: &record,
                charge,
                payer,
                sent: dates,
                deployment,
                recent_reads,
            };
            attempt.push(submission, (claims, &owners), sources);
            records.push(record);
        }
        let (is_follower, until) = (!self.flights.is_empty(), view.now + ENLISTED_FOR);
        self.enlisted_until.extend(attempt.participants().map(|it| (it, until)));
        if is_follower {
            self.enlisted_until.keys().for_each(|&controller| _ = attempt.enlist(controller));
        }
        // The leaders report as well, so a follower that does not costs little.
        let reporter = |controller| Some(view.nearest(controller)).filter(|&it| view.is_near(it));
        let mut coordinator =
            attempt.coordinate(Address { node, task: Task::Lanes(host) }, reporter, view);
        let is_held = is_follower || round.is_some();
        // Alone it would commit without a seal. The lane keeps guesses out of such a batch, unless its map was behind.
        let decision =
            (is_held && coordinator.participants().count() == 1).then_some(Decision::Overruled);
        if is_held && decision.is_none() {
            let ahead = |controller| self.flights.iter().rfind(|vote| vote.has(controller));
            coordinator.follow(|controller| Some(ahead(controller)?.coordinator.attempt()));
        }
        coordinator.ask(|_| decision.is_none(), view, out);
        let (began, date) = (view.now, Time(0));
        let lacks_some = |ahead: &Vote| coordinator.participants().any(|it| !ahead.has(it));
        let is_wider = self.flights.back().is_some_and(lacks_some);
        let mut vote =
            Vote { coordinator, records, began, is_held, is_wider, round, date, decision };
        vote.take_date(dated);
        self.flights.push_back(vote);
    }

    /// The batches of these dates have guesses that were wrong.
    pub fn give_up(&mut self, dates: &[Time]) {
        for vote in
            self.flights.iter_mut().filter(|it| dates.contains(&it.coordinator.attempt().time))
        {
            assert!(vote.is_held, "a guess is not sealed before its date");
            vote.decision.get_or_insert(Decision::Overruled);
        }
    }

    pub fn handle_report(
        &mut self,
        Report { from, attempt, status, .. }: &Report,
        view: &View,
        out: &mut Outputs,
    ) {
        let is_open = |it: &Vote| it.coordinator.attempt() == *attempt && it.decision.is_none();
        let Some(place) = self.flights.iter().position(is_open) else { return };
        let vote = &mut self.flights[place];
        let mut decision = vote.coordinator.count(*from, status.clone(), view, out);
        // A No that names nobody may come again and again, so the next batch does without its voter.
        // But the voter may have missed a batch ahead, or the lane may have withdrawn one that it held.
        if let Some(Decision::Aborted { objections, silent }) = &mut decision
            && objections.is_empty()
            && silent.is_empty()
            && !(vote.is_held && view.now >= vote.began + view.timing.withdraw_after)
            && !self.flights.range(..place).any(|it| it.coordinator.without_a_vote().contains(from))
        {
            silent.push(*from);
        }
        self.flights[place].decision = decision;
    }

    /// Tells `lane` how its batches have fared, as far as that is known.
    pub fn advance(
        &mut self,
        lane: &mut Lane,
        dated: Dated,
        reminders: &mut Reminders,
        view: &View,
        out: &mut Outputs,
    ) {
        self.flights.iter_mut().for_each(|vote| vote.take_date(dated));
        self.release_seals(view, out);
        self.end_fallen(lane, view, out);
        for Vote { coordinator, began, decision, .. } in &mut self.flights {
            if decision.is_none() {
                // A whole lane waits for it.
                coordinator.mind_silence(*began, view, out);
                coordinator.tick(reminders, view, out);
            }
        }
        while view.now >= self.next_wakeup(view) {
            self.end_first(lane, view, out);
        }
    }

    /// Lets each batch be sealed that has no more to wait for than its own votes.
    fn release_seals(&mut self, view: &View, out: &mut Outputs) {
        let is_committed = |vote: &&Vote| matches!(vote.decision, Some(Decision::Committed(_)));
        let committed = self.flights.iter().take_while(is_committed).count();
        let mut above = self.committed_at;
        for place in 0..self.flights.len() {
            let vote = &self.flights[place];
            let is_covered = |ahead: &Vote| vote.coordinator.participants().all(|it| ahead.has(it));
            if vote.is_held
                && vote.decision.is_none()
                && vote.round.is_none()
                && self.flights.range(committed.min(place)..place).all(is_covered)
            {
                let vote = &mut self.flights[place];
                let above = above.max(vote.date);
                if vote.coordinator.may_commit_at(above.next()) {
                    vote.is_held = false;
                    vote.coordinator.take_date(above, view, out);
                } else {
                    vote.decision = Some(Decision::Mistimed(self.lane.host, above));
                }
            }
            let Some(time) = self.flights[place].time() else { return };
            above = time;
        }
    }

    /// For a decision that is no abort.
    fn end_first(&mut self, lane: &mut Lane, view: &View, out: &mut Outputs) {
        let Some(Vote { coordinator, records, decision: Some(decision), .. }) =
            self.flights.pop_front()
        else {
            unreachable!("only a decision is ever due");
        };
        let Decision::Committed(id) = decision else {
            // Those that may have seals may commit.
            for vote in self.flights.drain(..).filter(|vote| vote.is_held) {
                vote.coordinator.announce(&Decision::Overruled, view, out);
            }
            return lane.handle_unknown();
        };
        coordinator.announce(&decision, view, out);
        out.count(Counter::BatchCommitted);
        let receipts = (0..).map(|place| id.of_place(place)).zip(records);
        lane.handle_commit(coordinator.attempt(), receipts, view.now);
        let silent = coordinator.silent_after_commit(view);
        self.enlisted_until.retain(|controller, _| !silent.contains(controller));
        lane.handle_silence(silent);
        (self.committed_at, self.previous) = (id.time, vec![(coordinator, decision)]);
    }

    /// Ends the first batch that is aborted, and all behind it. Those ahead need not be waited for.
    fn end_fallen(&mut self, lane: &mut Lane, view: &View, out: &mut Outputs) {
        let first =
            self.flights.iter().enumerate().find_map(|(ahead, vote)| {
                Some(Setback { ahead, ..setback(vote.decision.as_ref()?)? })
            });
        let Some(setback) = first else { return };
        let fallen = self.flights.drain(setback.ahead..).map(|vote| vote.coordinator);
        let fallen = Vec::from_iter(fallen.map(|coordinator| (coordinator, Decision::Overruled)));
        let previous = std::mem::replace(&mut self.previous, fallen);
        for (coordinator, decision) in self.previous.iter().chain(&previous) {
            coordinator.announce(decision, view, out);
        }
        // The fault may lie with a controller that nobody needs.
        if setback.losers.is_empty() {
            self.enlisted_until.clear();
        }
        out.count(Counter::BatchFell);
        lane.handle_abort(setback);
    }

    /// When the last batch that is being voted on was sent.
    pub fn began(&self) -> Option<Moment> {
        self.flights.back().map(|vote| vote.began)
    }

    /// When the first one's decision may be announced.
    pub fn next_wakeup(&self, view: &View) -> Moment {
        match (self.flights.front().and_then(|vote| vote.decision.as_ref()), view.fresh_time()) {
            (None, _) => Moment::MAX,
            (Some(Decision::Committed(id)), Some(upper)) => view.now + id.time.since(upper),
            (Some(_), _) => view.now,
        }
    }
}

/// `None` unless it is an abort.
fn setback(decision: &Decision) -> Option<Setback> {
    Some(match decision {
        Decision::Committed(_) | Decision::Forgotten => return None,
        Decision::Overruled => Setback::default(),
        Decision::Mistimed(..) => Setback { was_late: true, ..Setback::default() },
        Decision::Misrouted(at, places) => {
            let places = places.iter().map(|&place| place.into()).collect();
            Setback { misrouted: Some((*at, places)), ..Setback::default() }
        }
        Decision::Aborted { objections, silent } => objected(objections, silent),
    })
}

fn objected(objections: &[Objection], silent: &[ControllerId]) -> Setback {
    let mut setback = Setback { silent: silent.to_vec(), ..Setback::default() };
    for objection in objections {
        let place = usize::from(objection.place);
        setback.losers.push((place, objection.object().cloned()));
        setback.leased.extend(objection.lease());
        match objection.reason {
            Reason::TooOld => setback.too_old.push(place),
            Reason::DiskFull(controller) => setback.full.push((place, controller)),
            Reason::Conflict(_) | Reason::Leased(..) | Reason::Refused => {}
        }
    }
    setback
}
