//! A transaction that changes nothing need not contend with anyone.
//!
//! Only its receipt ties it to an identifier. So the owner of the addressed object votes on the
//! receipt alone, which is a *bookmark*, and its proposal is the identifier. The program then runs
//! with every read pinned to that cut, which needs no holds and no validation. The commit brings
//! the record of that run in place of the one that was voted on.
//!
//! Nobody but the coordinator has that record. So a bookmark is never sealed: an inquiry aborts
//! it, and the coordinator believes in its commit only when the owner reports it.

use std::time::Duration;

use hopwire_model::{Claim, ControllerId, HistoryId, Moment, Record};
use hopwire_vm::Invocation;

use super::{Commit, Plan};
use crate::admission::Rank;
use crate::api::{Counter, Failure};
use crate::context::Context;
use crate::coordinator::Attempt;
use crate::message::{Asker, Ending, Errand, Homecoming, Journey, Message, Origin, Run};

pub enum Bookmark {
    /// With the time that the run at the cut will get, besides what a vote does.
    Placing(Duration),
    Reading {
        cut: HistoryId,
        /// If it is still away by then, it has probably found other controllers than before.
        raise_all_at: Moment,
        withdraw_at: Moment,
    },
    /// The owner has been asked to commit it, which an inquiry may yet forestall.
    Closing { resend_at: Moment },
    /// With what stopped the run at the cut, if anything did.
    Withdrawn(Option<Failure>),
    /// At the cut, the program wanted to write after all.
    NoQuery,
}

impl Commit {
    /// `plan` is from an ordinary run, which shows where the pinned one is likely to go. It `took`
    /// this long.
    pub fn bookmark(plan: Plan, record: Record, took: Duration, cx: &mut Context) -> Self {
        cx.count(Counter::Bookmarked);
        // At the cut it may wait for a whole vote of a lane, which on long links outlasts the usual.
        let usual = cx.timing.withdraw_after;
        let patience = 2 * took + (cx.stretched(usual) - usual).min(cx.timing.run_patience);
        let mut attempt =
            Attempt::new(record.attempt, Origin::Bookmark(patience), None, cx.topology);
        let Journey { sent, deployment, .. } = plan.journey;
        attempt.push(&record, Vec::new(), [], sent, deployment, plan.journey.payer(&record.call));
        let coordinator = plan.coordinate(attempt, cx.me, cx);
        coordinator.ask(|_| true, cx);
        Self { plan, record, coordinator, bookmark: Some(Bookmark::Placing(patience)) }
    }

    pub(super) fn read_at(&mut self, cut: HistoryId, cx: &mut Context) {
        let Some(Bookmark::Placing(patience)) = self.bookmark else { return };
        let withdraw_at = cx.now + cx.timing.withdraw_after + patience;
        let is_first_try = self.plan.journey.launch == 1;
        let raise_all_at = if is_first_try { cx.now + cx.timing.resend_after } else { cx.now };
        self.bookmark = Some(Bookmark::Reading { cut, raise_all_at, withdraw_at });
        // Otherwise the program would wait for one floor after another.
        let mut sources = Vec::from_iter(self.plan.sources());
        sources.sort_unstable();
        sources.dedup();
        for source in sources {
            cx.tell_leader(source, Errand::RaiseFloor(cut.time));
        }
        let Journey { transaction, deployment, .. } = self.plan.journey;
        let journey = Journey::new(transaction, 0, cx.time_at(withdraw_at));
        let journey = Journey { cut: Some(cut), deployment, ..journey };
        let invocation = Invocation { now: cut.time, ..self.plan.invocation.clone() };
        let run = Run::new(cx.me, invocation, journey, Rank::FIRST);
        if let Some(first_stop) = cx.next_stop(&run) {
            cx.send_watched(first_stop, Message::Run(Box::new(run)));
        }
    }

    /// Takes what a pinned run brought home.
    pub fn close_bookmark(&mut self, Homecoming { journey, ending }: Homecoming, cx: &mut Context) {
        if !matches!(self.bookmark, Some(Bookmark::Reading { cut, .. }) if journey.cut == Some(cut))
        {
            return;
        }
        match ending {
            Ending::Finished { invocation, finished, .. }
                if !finished.claims.iter().any(Claim::appends) =>
            {
                self.record.call = finished.call_to_keep(&invocation);
                (self.record.verdict, self.record.hops) = (finished.verdict, journey.hops());
                self.bookmark =
                    Some(Bookmark::Closing { resend_at: cx.now + cx.timing.resend_after });
                let home = cx.topology.owner(&self.record.call.object);
                let stop = journey.stops.first().map(|stop| stop.node);
                let reporter =
                    stop.filter(|&node| cx.topology.region(node) == cx.topology.region(cx.me));
                cx.tell_leader(home, self.closing(Asker { node: cx.me, reporter }));
            }
            Ending::Stopped(failure) | Ending::TurnedAway(failure) => {
                self.drop_bookmark(Bookmark::Withdrawn(Some(failure)), cx);
            }
            _ => {
                cx.count(Counter::BookmarkDropped);
                self.drop_bookmark(Bookmark::NoQuery, cx);
            }
        }
    }

    pub(super) fn tick_bookmark(&mut self, cx: &mut Context) {
        match &mut self.bookmark {
            Some(Bookmark::Reading { withdraw_at, .. }) if cx.now >= *withdraw_at => {
                self.drop_bookmark(Bookmark::Withdrawn(None), cx);
            }
            Some(Bookmark::Reading { cut, raise_all_at, .. }) if cx.now >= *raise_all_at => {
                *raise_all_at = Moment::MAX;
                for controller in (0..cx.topology.controllers).map(ControllerId) {
                    cx.tell_leader(controller, Errand::RaiseFloor(cut.time));
                }
            }
            Some(Bookmark::Closing { resend_at }) if cx.now >= *resend_at => {
                *resend_at = cx.now + cx.timing.resend_after;
                let home = cx.topology.owner(&self.record.call.object);
                cx.press_leader(home, self.closing(Asker::via_leader(cx.me)));
            }
            _ => {}
        }
    }

    /// Whether it was a bookmark whose program turned out to write.
    pub fn was_no_query(&self) -> bool {
        matches!(self.bookmark, Some(Bookmark::NoQuery))
    }

    /// For an attempt that was aborted: whether it was a bookmark that was placed, and then ran out
    /// of time, here or at its owner.
    pub fn has_lapsed(&self) -> bool {
        matches!(
            self.bookmark,
            Some(Bookmark::Reading { .. } | Bookmark::Closing { .. } | Bookmark::Withdrawn(None))
        )
    }

    /// What stopped a bookmark's run.
    pub fn obstacle(&self) -> Option<Failure> {
        let Some(Bookmark::Withdrawn(failure)) = &self.bookmark else { return None };
        failure.clone()
    }

    fn closing(&self, asker: Asker) -> Errand {
        Errand::CloseBookmark(self.attempt(), Box::new(self.record.clone()), asker)
    }

    fn drop_bookmark(&mut self, reason: Bookmark, cx: &mut Context) {
        self.bookmark = Some(reason);
        self.coordinator.withdraw(cx);
        self.coordinator.tick(cx);
    }
}
