//! A gateway's open transactions: whether there is room for another, and which of them a
//! result or a report is for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use foldhash::HashMap;
use hopwire_lane::{HandOverId, Reply};
use hopwire_model::{AttemptId, Moment};
use hopwire_protocol::{AttemptStatus, Counter, Ending, Failure, Report, RunResult};
use hopwire_task::{Outputs, View};

use crate::commit_wait::Final;
use crate::leftovers::Leftovers;
use crate::memory::Memory;
use crate::transaction::Transaction;
use crate::{NamedCall, Requester};

#[derive(Default)]
pub struct Transactions {
    /// Each with when it is next due, so that a tick need not fetch it from memory.
    open: BTreeMap<u64, (Moment, Box<Transaction>)>,
    by_attempt: HashMap<AttemptId, u64>,
    /// Each open transaction has a clone of its caller's, so the count is theirs plus one.
    places: HashMap<CompactString, Arc<()>>,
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
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        // The catalog may have changed since the token was checked. The resend will be told why.
        let time = view.time_if_current().unwrap_or_default();
        if call.token.is_some_and(|token| view.catalog().has_ended(&token, time)) {
            return requester.fail(Failure::OutOfDate, view.now, out);
        }
        let place = self.places.entry(call.caller.name.clone()).or_default();
        if self.open.len() + self.leftovers.count() >= view.limits.transactions
            || Arc::strong_count(place) > view.limits.transactions.div_ceil(2)
        {
            let owner = view.placement().owner(&call.object);
            return requester.fail(Failure::Overloaded(Some(owner)), view.now, out);
        }
        let mut transaction =
            Box::new(Transaction::new(requester, call, place.clone(), timeout, view));
        transaction.launch(memory, view, out);
        match transaction.is_answered() {
            true => self.finals.push(transaction.into_final()),
            false => {
                drop(self.open.insert(transaction.serial(), (transaction.next_due(), transaction)))
            }
        }
    }

    pub fn handle_run_result(
        &mut self,
        result: RunResult,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let serial = result.journey.transaction.serial;
        let is_ahead = matches!(result.ending, Ending::Finished { ahead: Some(_), .. });
        let begun = self.step(serial, |it| it.handle_run_result(result, memory, view, out));
        if let Some(attempt) = begun.filter(|_| is_ahead) {
            let early = self.unclaimed.iter().filter(|report| report.attempt == attempt);
            for report in Vec::from_iter(early.cloned()) {
                out.count(Counter::ReportCameEarly);
                self.handle_report(report, memory, view, out);
            }
        }
    }

    pub fn handle_lane_reply(
        &mut self,
        id: HandOverId,
        reply: Reply,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        self.step(id.transaction, |transaction| {
            transaction.handle_lane_reply(id, reply, memory, view, out);
            None
        });
    }

    pub fn handle_refreshed(
        &mut self,
        serial: u64,
        is_fresh: bool,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        self.step(serial, |transaction| {
            transaction.handle_refreshed(is_fresh, memory, view, out);
            None
        });
    }

    pub fn handle_report(
        &mut self,
        report: Report,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(&serial) = self.by_attempt.get(&report.attempt) else {
            use AttemptStatus::*;
            if let Yes(_) | Aborted(_) | Mistimed(_) | Misrouted(_) = report.status {
                self.unclaimed.push_front(report.clone());
                self.unclaimed.truncate(view.limits.early_reports);
            }
            return self.leftovers.handle_report(report, view, out);
        };
        let (due, transaction) =
            self.open.get_mut(&serial).expect("an attempt has its transaction");
        let decision = transaction.count(report.from, report.status, view, out);
        *due = transaction.next_due();
        if let Some(decision) = decision {
            self.by_attempt.remove(&report.attempt);
            self.step(serial, |transaction| transaction.conclude(decision, memory, view, out));
        }
    }

    /// `step` returns the attempt that it begins, if any, and so does this.
    fn step(
        &mut self,
        serial: u64,
        step: impl FnOnce(&mut Transaction) -> Option<AttemptId>,
    ) -> Option<AttemptId> {
        let (due, transaction) = self.open.get_mut(&serial)?;
        let begun = step(transaction);
        *due = transaction.next_due();
        if transaction.is_answered() {
            self.finals
                .extend(self.open.remove(&serial).map(|(_, answered)| answered.into_final()));
        }
        begun.inspect(|&attempt| _ = self.by_attempt.insert(attempt, serial))
    }

    /// Another node has told the time, which those that were never launched may be waiting for.
    pub fn wake(
        &mut self,
        serials: Range<u64>,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let answered = self.open.extract_if(serials, |_, (due, transaction)| {
            transaction.wake(memory, view, out);
            *due = transaction.next_due();
            transaction.is_answered()
        });
        self.finals.extend(answered.map(|(_, (_, transaction))| transaction.into_final()));
    }

    pub fn tick(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        self.leftovers.tick(&mut memory.reminders, view, out);
        let answered = self.open.extract_if(.., |_, (due, transaction)| {
            if view.now < *due {
                return false;
            }
            if !transaction.is_overdue(view.now) {
                transaction.tick(memory, view, out);
                *due = transaction.next_due();
            } else if let Some(commit) = transaction.abandon() {
                self.by_attempt.remove(&commit.attempt());
                self.leftovers.adopt(commit, view);
            }
            transaction.is_answered()
        });
        self.finals.extend(answered.map(|(_, (_, transaction))| transaction.into_final()));
        self.places.retain(|_, place| Arc::strong_count(place) > 1);
    }

    pub fn take_final(&mut self) -> impl Iterator<Item = Final> {
        // An idle gateway gets no tick.
        if self.open.is_empty() {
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
            ("attempts", self.by_attempt.len()),
            ("callers", self.places.len()),
            ("leftovers", self.leftovers.count()),
            ("early reports", self.unclaimed.len()),
        ]
    }
}
