//! A gateway's open transactions: whether there is room for another, and which of them a
//! result or a report is for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_lane::{HandOverId, Reply};
use hopwire_model::{AttemptId, Caller, Moment};
use hopwire_protocol::{AttemptStatus, Counter, Ending, Failure, Report, RunResult};

use crate::commit::{Commit, Plan};
use crate::commit_wait::Final;
use crate::leftovers::Leftovers;
use crate::transaction::{Transaction, Turn};
use crate::{NamedCall, Requester};

#[derive(Default)]
pub struct Transactions {
    /// Each with when it is next due, so that a tick need not fetch it from memory.
    open: BTreeMap<u64, (Moment, Box<Transaction>)>,
    by_attempt: ByAttempt,
    /// Each open transaction and leftover has a clone of its caller's, so the count is theirs plus one.
    places: HashMap<Caller, Arc<()>>,
    leftovers: Leftovers,
    /// The latest votes on unknown attempts. One on a prepare that was sent ahead can overtake
    /// the program.
    unclaimed: VecDeque<Report>,
    finals: Vec<Final>,
}

/// The serial of each transaction that is being voted on.
#[derive(Default)]
struct ByAttempt(HashMap<AttemptId, u64>);

impl ByAttempt {
    /// Takes `transaction` through one step. Returns whether it has its answer.
    fn step(
        &mut self,
        (due, transaction): &mut (Moment, Box<Transaction>),
        step: impl FnOnce(&mut Transaction),
    ) -> bool {
        let before = transaction.attempt();
        step(transaction);
        let after = transaction.attempt();
        if before != after {
            before.inspect(|ended| _ = self.0.remove(ended));
            self.0.extend(after.zip(Some(transaction.serial())));
        }
        *due = transaction.next_due();
        transaction.is_answered()
    }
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
        if self.open.len() + self.leftovers.count() + own >= view.limits.transactions {
            let owner = view.placement().owner(&call.object);
            return requester.fail(Failure::Overloaded(Some(owner)), view.now, turn.out);
        }
        let transaction =
            Box::new(Transaction::begin(requester, call, place.clone(), timeout, turn));
        match transaction.is_answered() {
            true => self.finals.push(transaction.into_final()),
            false => {
                drop(self.open.insert(transaction.serial(), (transaction.next_due(), transaction)))
            }
        }
    }

    pub fn handle_run_result(&mut self, result: RunResult, turn: &mut Turn) {
        let serial = result.journey.transaction.serial;
        let Ending::Finished { ahead: Some(ahead), .. } = &result.ending else {
            return self.step(serial, |it| it.handle_run_result(result, turn));
        };
        let attempt = ahead.attempt;
        if !self.open.get(&serial).is_some_and(|(_, it)| it.awaits(&result.journey)) {
            return self.turn_down(result, turn);
        }
        self.step(serial, |it| it.handle_run_result(result, turn));
        let early = self.unclaimed.iter().filter(|report| report.attempt == attempt);
        for report in Vec::from_iter(early.cloned()) {
            turn.out.count(Counter::ReportCameEarly);
            self.handle_report(report, turn);
        }
    }

    /// Nobody waits for this run, but it may have holds. One that is being counted has come twice.
    fn turn_down(&mut self, RunResult { journey, ending }: RunResult, turn: &mut Turn) {
        if let Ending::Finished { invocation, finished, ahead: Some(ahead) } = ending
            && !self.by_attempt.0.contains_key(&ahead.attempt)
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
        self.step(id.transaction, |transaction| transaction.handle_lane_reply(id, reply, turn));
    }

    pub fn handle_refreshed(&mut self, serial: u64, is_fresh: bool, turn: &mut Turn) {
        self.step(serial, |transaction| transaction.handle_refreshed(is_fresh, turn));
    }

    pub fn handle_report(&mut self, report: Report, turn: &mut Turn) {
        if let Some(&serial) = self.by_attempt.0.get(&report.attempt) {
            return self.step(serial, |it| it.handle_report(report.from, report.status, turn));
        }
        use AttemptStatus::*;
        if let Yes(_) | Aborted(_) | Mistimed(_) | Misrouted(_) = report.status {
            self.unclaimed.push_front(report.clone());
            self.unclaimed.truncate(turn.view.limits.early_reports);
        }
        self.leftovers.handle_report(report, turn.view, turn.out);
    }

    fn step(&mut self, serial: u64, step: impl FnOnce(&mut Transaction)) {
        if self.open.get_mut(&serial).is_some_and(|open| self.by_attempt.step(open, step)) {
            self.finals
                .extend(self.open.remove(&serial).map(|(_, answered)| answered.into_final()));
        }
    }

    /// The witnesses have dated these requests, and the later tries that were numbered among them.
    pub fn wake(&mut self, serials: Range<u64>, turn: &mut Turn) {
        let answered =
            self.open.extract_if(serials, |_, open| self.by_attempt.step(open, |it| it.wake(turn)));
        self.finals.extend(answered.map(|(_, (_, transaction))| transaction.into_final()));
        while let Some(serial) = turn.memory.witnesses.next_dated_retry() {
            self.step(serial, |it| it.wake(turn));
        }
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        let view = turn.view;
        // An identifier that was pushed, or that a lane chose, is known only with the outcome.
        if let Some(fresh) = view.fresh_time().filter(|_| !self.open.is_empty()) {
            turn.memory.witnesses.want_said(fresh);
        }
        self.leftovers.tick(&mut turn.memory.reminders, view, turn.out);
        let mut tick = |transaction: &mut Transaction| {
            if !transaction.is_overdue(view.now) {
                transaction.tick(turn);
            } else if let Some(commit) = transaction.abandon(turn) {
                self.leftovers.adopt(commit, transaction.place(), view);
            }
        };
        let answered = self
            .open
            .extract_if(.., |_, open| view.now >= open.0 && self.by_attempt.step(open, &mut tick));
        self.finals.extend(answered.map(|(_, (_, transaction))| transaction.into_final()));
        self.places.retain(|_, place| Arc::strong_count(place) > 1);
    }

    pub fn take_final(&mut self) -> impl Iterator<Item = Final> {
        // An idle gateway gets no tick.
        if self.is_idle() {
            self.places.clear();
        }
        self.finals.drain(..)
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.leftovers.count() == 0
    }

    pub fn footprint(&self) -> [(&'static str, usize); 5] {
        [
            ("transactions", self.open.len()),
            ("attempts", self.by_attempt.0.len()),
            ("callers", self.places.len()),
            ("leftovers", self.leftovers.count()),
            ("early reports", self.unclaimed.len()),
        ]
    }
}
