//! One gateway: routes each input to the transaction, read or query that it is for.

use std::time::Duration;

use hopwire_model::{HistoryId, Moment};
use hopwire_protocol::{Ending, Journey, Query, Reader, RunResult, ToGateway};
use hopwire_task::fuel::LONG;
use hopwire_task::timing::TICK;
use hopwire_task::{Footprint, Local, Outputs, View};

use crate::commit_wait::{CommitWait, Final};
use crate::memory::Memory;
use crate::queries::Queries;
use crate::read::{Cut, Reads};
use crate::transaction::Turn;
use crate::transactions::Transactions;
use crate::{NamedCall, Requester};

/// What so many need is prefetched together, and fits in the processor's cache.
const MESSAGES_AT_ONCE: usize = 32;

/// It answers every request exactly once, in bounded time.
pub struct Gateway {
    memory: Memory,
    /// Empty between turns.
    inbox: Vec<ToGateway>,
    transactions: Transactions,
    reads: Reads,
    queries: Queries,
    commit_wait: CommitWait,
    next_tick: Moment,
}

impl Gateway {
    pub fn new(index: u8, seed: u64) -> Self {
        let (transactions, reads, queries, commit_wait, next_tick) = Default::default();
        Self {
            memory: Memory::new(index, seed),
            inbox: Vec::new(),
            transactions,
            reads,
            queries,
            commit_wait,
            next_tick,
        }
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
        let read = (query, Cut::AfterDate(at));
        self.reads.begin(requester, read, timeout, &mut self.memory, view, out);
    }

    /// Neither waits for a date, nor holds the answer until the witnesses have shown its time.
    pub fn read_undated(
        &mut self,
        requester: Requester,
        (query, reader, at): (Query, Reader, HistoryId),
        timeout: Duration,
        view: &View,
        out: &mut Outputs,
    ) {
        let read = (Some((query, reader)), Cut::Undated(at));
        self.reads.begin(requester, read, timeout, &mut self.memory, view, out);
    }

    /// Runs a query at a cut that a read has just answered with.
    pub fn query(
        &mut self,
        requester: Requester,
        query: (NamedCall, HistoryId),
        timeout: Duration,
        view: &View,
        out: &mut Outputs,
    ) {
        self.queries.begin(requester, query, timeout, &mut self.memory, view, out);
    }

    /// It may be put off until the end of the turn.
    pub fn handle_message(&mut self, message: ToGateway, view: &View, out: &mut Outputs) {
        match message {
            ToGateway::Reports(bundle) => bundle
                .into_reports()
                .for_each(|report| self.put_in_inbox(ToGateway::Report(report), view, out)),
            message => self.put_in_inbox(message, view, out),
        }
    }

    fn put_in_inbox(&mut self, message: ToGateway, view: &View, out: &mut Outputs) {
        self.inbox.push(message);
        if self.inbox.len() == MESSAGES_AT_ONCE {
            self.empty_inbox(view, out);
        }
    }

    fn empty_inbox(&mut self, view: &View, out: &mut Outputs) {
        let mut inbox = std::mem::take(&mut self.inbox);
        self.transactions.anticipate_messages(&inbox);
        inbox.retain(|message| {
            let ToGateway::Report(report) = message else { return true };
            self.memory.reminders.note_report(report.from, report.attempt);
            self.memory.blame.note_report(report.from, report.attempt, view);
            !self.transactions.keep_report(report)
        });
        self.transactions.anticipate_steps(&inbox);
        inbox.drain(..).for_each(|message| self.route(message, view, out));
        self.inbox = inbox;
    }

    fn route(&mut self, message: ToGateway, view: &View, out: &mut Outputs) {
        let Self { memory, transactions, reads, queries, .. } = self;
        match message {
            ToGateway::RunResult(result) if !result.is_well_formed(view.placement()) => {}
            ToGateway::RunResult(result) if queries.awaits(&result.journey) => {
                queries.handle_run_result(*result, view, out)
            }
            ToGateway::RunResult(result) => {
                charge_delivery(&result, out);
                transactions.handle_run_result(*result, &mut Turn { memory, view, out });
            }
            ToGateway::Report(report) => {
                transactions.handle_report(report, &mut Turn { memory, view, out })
            }
            ToGateway::Reports(_) => unreachable!("a bundle is opened before the inbox"),
            ToGateway::LaneReply(id, reply) => {
                transactions.handle_lane_reply(id, reply, &mut Turn { memory, view, out })
            }
            ToGateway::LaneNews(news) => memory.lanes.news.hear(*news, memory.index, view, out),
            ToGateway::Found { read, found, .. } => reads.handle_found(read, *found, view.now),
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
        self.empty_inbox(view, out);
        let Self { memory, transactions, reads, queries, commit_wait, .. } = self;
        let dated = memory.witnesses.catch_up(view);
        if !dated.is_empty() {
            transactions.wake(dated.clone(), &mut Turn { memory, view, out });
            reads.wake(dated, memory, view, out);
        }
        if view.now >= self.next_tick {
            self.next_tick = view.now + TICK;
            memory.lanes.throttle.forget(view.now);
            memory.lanes.lost_votes.forget(view.now);
            memory.lanes.news.forget(view.now);
            view.peers.note_usual_hops(memory.trips.usual_hops());
            transactions.tick(&mut Turn { memory, view, out });
            reads.tick(memory, view, out);
            queries.tick(memory, view, out);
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
        let next_question =
            self.memory.witnesses.end_turn(Some(self.memory.index), is_idle, view, out);
        if is_idle { Moment::MAX } else { self.next_tick.min(next_question) }
    }

    pub fn is_idle(&self) -> bool {
        self.transactions.is_idle()
            && self.reads.count() + self.queries.count() == 0
            && self.commit_wait.count() == 0
    }

    pub fn footprint(&self) -> Footprint {
        let own = [
            ("reads", self.reads.count()),
            ("queries", self.queries.count()),
            ("held answers", self.commit_wait.count()),
        ];
        own.into_iter().chain(self.transactions.footprint()).collect()
    }
}

/// Every run of a delivery comes home to its dispatcher's node, even one that nobody waits for. Its
/// first stop is the letter's owner.
fn charge_delivery(RunResult { journey, ending }: &RunResult, out: &mut Outputs) {
    let Journey { poster, stops, cost, gathered, .. } = journey;
    if let Some((poster, first)) = poster.as_deref().zip(stops.first()) {
        let fuel = cost.saturating_add(*gathered);
        let long = match ending {
            Ending::Finished { invocation, .. } if journey.fuel >= LONG => {
                Some(invocation.call.object.clone())
            }
            _ => None,
        };
        out.tell(Local::Spent { to: first.controller, poster: poster.clone(), fuel, long });
    }
}
