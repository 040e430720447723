//! A gateway's open transactions: whether there is room for another, and which of them a
//! result or a report is for.

mod alarms;
mod anticipation;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_lane::{HandOverId, Reply};
use hopwire_model::{Caller, Moment};
use hopwire_protocol::{AttemptStatus, Counter, Ending, Failure, Report, RunResult};

use self::alarms::Alarms;
use crate::ballots::Ballots;
use crate::commit::{Commit, Plan};
use crate::commit_wait::Final;
use crate::leftovers::Leftovers;
use crate::transaction::{Transaction, Turn};
use crate::{NamedCall, Requester};

#[derive(Default)]
pub struct Transactions {
    /// Each with when it is next due, so that a tick need not fetch it from memory.
    open: BTreeMap<u64, (Moment, Box<Transaction>)>,
    alarms: Alarms,
    ballots: Ballots,
    /// Each open transaction and leftover has a clone of its caller's, so the count is theirs plus one.
    places: HashMap<Caller, Arc<()>>,
    leftovers: Leftovers,
    /// The latest votes on unknown attempts. One on a prepare that was sent ahead can overtake
    /// the program.
    unclaimed: VecDeque<Report>,
    finals: Vec<Final>,
}

impl Transactions {
    pub fn begin(
        &mut self,
        requester: Requester,
        call: NamedCall,
        timeout: Duration,
        turn: &mut Turn,
    ) {
        let view = turn.view;
        let place = self.places.entry(call.caller.clone()).or_default();
        // No caller may hold more places than it leaves free.
        let own = Arc::strong_count(place) - 1;
        // All deliveries have one caller, so one poster's backlog must leave places for others' letters.
        let own = if call.is_earned { own + own / 2 } else { own };
        if self.open.len() + self.leftovers.count() + own >= view.limits.transactions {
            let owner = view.placement().owner(&call.object);
            return requester.fail(Failure::Overloaded(Some(owner)), view.now, turn.out);
        }
        let transaction =
            Box::new(Transaction::begin(requester, call, place.clone(), timeout, turn));
        match transaction.is_answered() {
            true => self.finals.push(transaction.into_final()),
            false => {
                let (serial, due) = (transaction.serial(), transaction.next_due());
                self.alarms.set(serial, due);
                self.open.insert(serial, (due, transaction));
            }
        }
    }

    pub fn handle_run_result(&mut self, result: RunResult, turn: &mut Turn) {
        let serial = result.journey.transaction.serial;
        let Ending::Finished { ahead: Some(ahead), .. } = &result.ending else {
            return self.step(serial, turn, |it, turn| it.handle_run_result(result, turn));
        };
        let attempt = ahead.attempt;
        if !self.open.get(&serial).is_some_and(|(_, it)| it.awaits(&result.journey)) {
            return self.turn_down(result, turn);
        }
        self.step(serial, turn, |it, turn| it.handle_run_result(result, turn));
        let early = self.unclaimed.iter().filter(|report| report.attempt == attempt);
        for report in Vec::from_iter(early.cloned()) {
            turn.out.count(Counter::ReportCameEarly);
            self.handle_report(report, turn);
        }
    }

    /// Nobody waits for this run, but it may have holds. One that is being counted has come twice.
    fn turn_down(&mut self, RunResult { journey, ending }: RunResult, turn: &mut Turn) {
        if let Ending::Finished { invocation, finished, ahead: Some(ahead) } = ending
            && self.ballots.transaction(ahead.attempt).is_none()
            && !self.leftovers.has(ahead.attempt)
        {
            let place = self.places.entry(invocation.call.caller.clone()).or_default().clone();
            let (plan, me) =
                (Plan { invocation, finished, journey }, turn.memory.address(turn.view));
            let commit = Commit::turn_down(plan, &ahead, me, turn.view, turn.out);
            self.leftovers.adopt(Box::new(commit), place, turn.view);
        }
    }

    pub fn handle_lane_reply(&mut self, id: HandOverId, reply: Reply, turn: &mut Turn) {
        self.step(id.transaction, turn, |it, turn| it.handle_lane_reply(id, reply, turn));
    }

    pub fn handle_refreshed(&mut self, serial: u64, is_fresh: bool, turn: &mut Turn) {
        self.step(serial, turn, |it, turn| it.handle_refreshed(is_fresh, turn));
    }

    /// Returns false if it needs [`Self::handle_report`].
    pub fn keep_report(&mut self, report: &Report) -> bool {
        self.ballots.keep(report)
    }

    pub fn handle_report(&mut self, report: Report, turn: &mut Turn) {
        if let Some(serial) = self.ballots.transaction(report.attempt) {
            return self
                .step(serial, turn, |it, turn| it.handle_report(report.from, report.status, turn));
        }
        use AttemptStatus::*;
        if let Yes(_) | Aborted(_) | Mistimed(_) | Misrouted(_) = report.status {
            self.unclaimed.push_front(report.clone());
            self.unclaimed.truncate(turn.view.limits.early_reports);
        }
        self.leftovers.handle_report(report, turn.view, turn.out);
    }

    fn step(
        &mut self,
        serial: u64,
        turn: &mut Turn,
        step: impl FnOnce(&mut Transaction, &mut Turn),
    ) {
        let Self { open, alarms, ballots, .. } = self;
        if open.get_mut(&serial).is_some_and(|it| take_step(it, alarms, ballots, turn, step)) {
            self.finals
                .extend(self.open.remove(&serial).map(|(_, answered)| answered.into_final()));
        }
    }

    /// The witnesses have dated these requests, and the later tries that were numbered among them.
    pub fn wake(&mut self, serials: Range<u64>, turn: &mut Turn) {
        self.anticipate_dates(serials.clone());
        let answered = self.open.extract_if(serials, |_, open| {
            take_step(open, &mut self.alarms, &mut self.ballots, turn, Transaction::wake)
        });
        self.finals.extend(answered.map(|(_, (_, transaction))| transaction.into_final()));
        while let Some(serial) = turn.memory.witnesses.next_dated_retry() {
            self.step(serial, turn, Transaction::wake);
        }
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        let view = turn.view;
        // An identifier that was pushed, or that a lane chose, is known only with the outcome.
        if let Some(fresh) = view.fresh_time().filter(|_| !self.open.is_empty()) {
            turn.memory.witnesses.foresee_said(fresh);
        }
        self.leftovers.tick(&mut turn.memory.reminders, view, turn.out);
        let mut tick = |transaction: &mut Transaction, turn: &mut Turn| {
            if !transaction.is_overdue(view.now) {
                transaction.tick(turn);
            } else if let Some(commit) = transaction.abandon(turn) {
                self.leftovers.adopt(commit, transaction.place(), view);
            }
        };
        for serials in self.alarms.take_due(view.now) {
            let (first, mut earliest) = (*serials.start(), Moment::MAX);
            let answered = self.open.extract_if(serials, |_, open| {
                let is_answered = view.now >= open.0
                    && take_step(open, &mut self.alarms, &mut self.ballots, turn, &mut tick);
                earliest = earliest.min(open.0);
                is_answered
            });
            self.finals.extend(answered.map(|(_, (_, transaction))| transaction.into_final()));
            self.alarms.set(first, earliest);
        }
        debug_assert!(self.open.iter().all(|(&serial, &(due, _))| self.alarms.covers(serial, due)));
        self.places.retain(|_, place| Arc::strong_count(place) > 1);
    }

    pub fn take_final(&mut self) -> impl Iterator<Item = Final> {
        // An idle gateway gets no tick.
        if self.is_idle() {
            self.places.clear();
            self.alarms = Alarms::default();
        }
        self.finals.drain(..)
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.leftovers.count() == 0
    }

    pub fn footprint(&self) -> [(&'static str, usize); 5] {
        [
            ("transactions", self.open.len()),
            ("attempts", self.ballots.count()),
            ("callers", self.places.len()),
            ("leftovers", self.leftovers.count()),
            ("early reports", self.unclaimed.len()),
        ]
    }
}

/// Takes `transaction` through one step, after the reports that were kept for it. Returns whether it
/// has its answer.
fn take_step(
    (due, transaction): &mut (Moment, Box<Transaction>),
    alarms: &mut Alarms,
    ballots: &mut Ballots,
    turn: &mut Turn,
    step: impl FnOnce(&mut Transaction, &mut Turn),
) -> bool {
    let before = transaction.attempt();
    if let Some(attempt) = before {
        for (from, status) in ballots.take_kept(attempt) {
            transaction.handle_report(from, status, turn);
        }
        assert_eq!(transaction.attempt(), before, "no report that is kept decides its attempt");
    }
    step(transaction, turn);
    let after = transaction.attempt();
    before.filter(|_| before != after).inspect(|&ended| ballots.close(ended));
    after.inspect(|&attempt| ballots.expect(attempt, transaction.serial(), transaction.round()));
    let was_due = std::mem::replace(due, transaction.next_due());
    if *due < was_due {
        alarms.set(transaction.serial(), *due);
    }
    transaction.is_answered()
}
