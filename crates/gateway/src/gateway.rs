//! One gateway: routes each input to the transaction or the read that it is for.

use std::time::Duration;

use hopwire_model::{HistoryId, Moment};
use hopwire_protocol::{Journey, Query, Reader, ToGateway};
use hopwire_task::timing::TICK;
use hopwire_task::{Footprint, Local, Outputs, View};

use crate::commit_wait::{CommitWait, Final};
use crate::memory::Memory;
use crate::read::Reads;
use crate::transaction::Turn;
use crate::transactions::Transactions;
use crate::{NamedCall, Requester};

/// It answers every request exactly once, in bounded time.
pub struct Gateway {
    memory: Memory,
    transactions: Transactions,
    reads: Reads,
    commit_wait: CommitWait,
    next_tick: Moment,
}

impl Gateway {
    pub fn new(index: u8, seed: u64) -> Self {
        let (transactions, reads, commit_wait, next_tick) = Default::default();
        Self { memory: Memory::new(index, seed), transactions, reads, commit_wait, next_tick }
    }

    /// Runs a transaction, unless its key is settled already.
    pub fn send(
        &mut self,
        requester: Requester,
        call: NamedCall,
        timeout: Duration,
        view: &View,
        out: &mut Outputs,
    ) {
        self.transactions.begin(
            requester,
            call,
            timeout,
            &mut Turn { memory: &mut self.memory, view, out },
        );
    }

    /// Without `at`, at a cut that covers everything acknowledged so far. Without `query`, it only
    /// answers with that cut.
    pub fn read(
        &mut self,
        requester: Requester,
        (query, at): (Option<(Query, Reader)>, Option<HistoryId>),
        timeout: Duration,
        view: &View,
        out: &mut Outputs,
    ) {
        self.reads.begin(requester, (query, at), timeout, &mut self.memory, view, out);
    }

    pub fn handle_message(&mut self, message: ToGateway, view: &View, out: &mut Outputs) {
        let Self { memory, transactions, reads, .. } = self;
        match message {
            ToGateway::RunResult(result) if result.is_well_formed(view.placement()) => {
                charge_delivery(&result.journey, out);
                transactions.handle_run_result(*result, &mut Turn { memory, view, out });
            }
            ToGateway::RunResult(_) => {}
            ToGateway::Report(report) => {
                memory.reminders.note_report(report.from, report.attempt);
                memory.blame.note_report(report.from, report.attempt, view);
                transactions.handle_report(report, &mut Turn { memory, view, out });
            }
            ToGateway::LaneReply(id, reply) => {
                transactions.handle_lane_reply(id, reply, &mut Turn { memory, view, out })
            }
            ToGateway::Found { read, found } => reads.handle_found(read, *found, view.now),
            ToGateway::Misrouted { read } => reads.handle_misrouted(read, view.now),
            ToGateway::HeldUp { read, by } => reads.handle_held_up(read, by),
            ToGateway::WaitsFor { read, others } => {
                reads.handle_waits_for(read, &others, memory.index, view, out)
            }
            ToGateway::Hailed { read, node } => reads.handle_hailed(read, node),
            ToGateway::MetDamage { read, node } => reads.handle_damage(read, node),
            ToGateway::ArchiveFailed { read } => reads.handle_archive_failed(read, view.now),
        }
    }

    /// The directory has answered the transaction with this serial, or failed to.
    pub fn handle_refreshed(
        &mut self,
        serial: u64,
        is_fresh: bool,
        view: &View,
        out: &mut Outputs,
    ) {
        self.transactions.handle_refreshed(
            serial,
            is_fresh,
            &mut Turn { memory: &mut self.memory, view, out },
        );
    }

    /// Ends a turn, and says when it wants the next.
    pub fn advance(&mut self, view: &View, out: &mut Outputs) -> Moment {
        let Self { memory, transactions, reads, commit_wait, .. } = self;
        let dated = memory.witnesses.catch_up(view);
        if !dated.is_empty() {
            transactions.wake(dated.clone(), &mut Turn { memory, view, out });
            reads.wake(dated, memory, view, out);
        }
        if view.now >= self.next_tick {
            self.next_tick = view.now + TICK;
            memory.lanes.throttle.forget(view.now);
            transactions.tick(&mut Turn { memory, view, out });
            reads.tick(memory, view, out);
            commit_wait.tick(&mut memory.witnesses, view, out);
        }
        let said = memory.witnesses.said(view);
        for Final { requester, answer, after, deadline } in
            transactions.take_final().chain(reads.take_final())
        {
            match after.filter(|id| id.time > said) {
                Some(id) => {
                    memory.witnesses.want_said(id.time);
                    commit_wait.hold(requester, answer, id, deadline)
                }
                None => requester.answer(answer, view.now, out),
            }
        }
        commit_wait.release(said, view, out);
        let is_idle = self.is_idle();
        self.memory.pauses.end_turn(is_idle, view);
        let next_question = self.memory.witnesses.end_turn(self.memory.index, is_idle, view, out);
        if is_idle { Moment::MAX } else { self.next_tick.min(next_question) }
    }

    pub fn is_idle(&self) -> bool {
        self.transactions.is_idle() && self.reads.count() == 0 && self.commit_wait.count() == 0
    }

    pub fn footprint(&self) -> Footprint {
        let own = [("reads", self.reads.count()), ("held answers", self.commit_wait.count())];
        own.into_iter().chain(self.transactions.footprint()).collect()
    }
}

/// Every run of a delivery comes home to its dispatcher's node, even one that nobody waits for. Its
/// first stop is the letter's owner.
fn charge_delivery(Journey { poster, stops, cost, gathered, .. }: &Journey, out: &mut Outputs) {
    if let Some((poster, first)) = poster.as_deref().zip(stops.first()) {
        let fuel = cost.saturating_add(*gathered);
        out.tell(Local::Spent { to: first.controller, poster: poster.clone(), fuel });
    }
}
