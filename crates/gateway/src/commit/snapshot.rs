//! A transaction that changes nothing need not contend with anyone.
//!
//! Only its receipt ties it to an identifier. So the owner of the addressed object votes on the
//! receipt alone, and its proposal is the identifier. The program then runs as a *snapshot
//! transaction*, with every read pinned to that cut, which needs no holds and no validation. The commit brings
//! the record of that run in place of the one that was voted on.
//!
//! Nobody but the coordinator has that record. So a snapshot transaction is never sealed: an inquiry aborts
//! it, and the coordinator believes in its commit only when the owner reports it.

use std::time::Duration;

use hopwire_model::{Claim, HistoryId, Moment, Record};
use hopwire_protocol::{
    Address, Counter, Ending, Failure, Job, Journey, LeaderRequest, LeaseUse, Leasing, Message,
    Origin, ReplyTo, Run, RunResult,
};
use hopwire_task::{Outputs, View};
use hopwire_vm::Invocation;

use super::{Commit, Plan};
use crate::coordinator::Attempt;

pub enum Snapshot {
    /// With the time that the run at the cut will get, besides what a vote does.
    Placing(Duration),
    Reading {
        cut: HistoryId,
        /// If it is still away by then, it has probably found other controllers than before.
        close_all_at: Moment,
        withdraw_at: Moment,
    },
    /// The owner has been asked to commit it, which an inquiry may yet forestall.
    Closing { resend_at: Moment },
    /// With what stopped the run at the cut, if anything did.
    Withdrawn(Option<Failure>),
    /// At the cut, the program wanted to write after all, or to read at what its request is too old for.
    NoQuery,
}

impl Commit {
    /// `plan` is from an ordinary run, which shows where the pinned one is likely to go. It `took`
    /// this long.
    pub fn snapshot(
        plan: Plan,
        record: Record,
        me: Address,
        took: Duration,
        view: &View,
        out: &mut Outputs,
    ) -> Self {
        out.count(Counter::RanAtSnapshot);
        let patience = 2 * took + (view.snapshot_patience() - view.timing.withdraw_after);
        let mut attempt = Attempt::new(record.attempt, Origin::Snapshot(patience), None);
        let home = view.placement().owner(&record.call.object);
        attempt.push(plan.submission(&record), (Vec::new(), &[home]), []);
        let coordinator = plan.coordinate(attempt, me, view);
        coordinator.ask(|_| true, view, out);
        Self { plan, record, coordinator, snapshot: Some(Snapshot::Placing(patience)) }
    }

    pub(super) fn read_at(&mut self, cut: HistoryId, view: &View, out: &mut Outputs) {
        let Some(Snapshot::Placing(patience)) = self.snapshot else { return };
        let withdraw_at = view.now + view.timing.withdraw_after + patience;
        let is_first_try = self.plan.journey.launch <= 1;
        let close_all_at =
            if is_first_try { view.now + view.timing.resend_after } else { view.now };
        self.snapshot = Some(Snapshot::Reading { cut, close_all_at, withdraw_at });
        let me = self.coordinator.address();
        // Otherwise the program would wait for one closed timestamp after another.
        let mut sources = Vec::from_iter(self.plan.sources());
        sources.sort_unstable();
        sources.dedup();
        for source in sources {
            out.tell_leader(source, me, LeaderRequest::CloseTimestamp(cut.time), view);
        }
        let leasing = Leasing::new(LeaseUse::Wherever);
        let Journey { transaction, deployment, .. } = self.plan.journey;
        let journey = Journey {
            cut: Some(cut),
            leasing,
            deployment,
            ..Journey::new(transaction, 0, view.time_at(withdraw_at))
        };
        let invocation = Invocation { now: cut.time, ..self.plan.invocation.clone() };
        let run = Run::new(me, invocation, journey);
        if let Some(first_stop) = view.nearest_alive(view.placement().owner(run.next_object())) {
            out.send(first_stop, Message::Job(Job::Run(Box::new(run))));
        }
    }

    /// Takes what a pinned run brought home.
    pub fn commit_snapshot(
        &mut self,
        RunResult { journey, ending }: RunResult,
        view: &View,
        out: &mut Outputs,
    ) {
        if !matches!(self.snapshot, Some(Snapshot::Reading { cut, .. }) if journey.cut == Some(cut))
        {
            return;
        }
        match ending {
            Ending::Finished { invocation, finished, .. }
                if !finished.claims.iter().any(Claim::appends)
                    && finished.refused_cut.is_none_or(|it| it > invocation.now) =>
            {
                self.record.call = finished.call_to_keep(&invocation);
                (self.record.verdict, self.record.hops) = (finished.verdict, journey.hops());
                self.record.leased = journey.leasing.reads;
                self.snapshot =
                    Some(Snapshot::Closing { resend_at: view.now + view.timing.resend_after });
                let stop = journey.stops.first().map(|stop| stop.node);
                let reporter = stop.filter(|&node| view.is_near(node));
                let address = self.coordinator.address();
                self.close(ReplyTo { address, reporter }, view, out);
            }
            Ending::Stopped(failure) | Ending::TurnedAway(failure) => {
                self.drop_snapshot(Snapshot::Withdrawn(Some(failure)), view, out);
            }
            _ => {
                out.count(Counter::SnapshotDropped);
                self.drop_snapshot(Snapshot::NoQuery, view, out);
            }
        }
    }

    pub(super) fn tick_snapshot(&mut self, view: &View, out: &mut Outputs) {
        match &mut self.snapshot {
            Some(Snapshot::Reading { withdraw_at, .. }) if view.now >= *withdraw_at => {
                self.drop_snapshot(Snapshot::Withdrawn(None), view, out);
            }
            Some(Snapshot::Reading { cut, close_all_at, .. }) if view.now >= *close_all_at => {
                *close_all_at = Moment::MAX;
                let me = self.coordinator.address();
                for controller in view.placement().controllers() {
                    out.tell_leader(controller, me, LeaderRequest::CloseTimestamp(cut.time), view);
                }
            }
            Some(Snapshot::Closing { resend_at }) if view.now >= *resend_at => {
                *resend_at = view.now + view.timing.resend_after;
                self.close(ReplyTo::via_leader(self.coordinator.address()), view, out);
            }
            _ => {}
        }
    }

    /// Whether it was a snapshot transaction whose program turned out to write.
    pub fn was_no_query(&self) -> bool {
        matches!(self.snapshot, Some(Snapshot::NoQuery))
    }

    /// For an attempt that was aborted: whether it was a snapshot transaction that was placed, and then
    /// ran out of time, here or at its owner.
    pub fn has_lapsed(&self) -> bool {
        matches!(
            self.snapshot,
            Some(Snapshot::Reading { .. } | Snapshot::Closing { .. } | Snapshot::Withdrawn(None))
        )
    }

    /// What stopped a snapshot transaction's run.
    pub fn obstacle(&self) -> Option<Failure> {
        let Some(Snapshot::Withdrawn(failure)) = &self.snapshot else { return None };
        failure.clone()
    }

    /// Asks the controller that voted, which keeps the outcome even if it has split since.
    fn close(&self, asker: ReplyTo, view: &View, out: &mut Outputs) {
        let home = self.coordinator.participants().next().expect("it has one");
        let record = Box::new(self.record.clone());
        let request = LeaderRequest::CommitSnapshot(self.attempt(), record, asker);
        out.tell_leader(home, asker.address, request, view);
    }

    fn drop_snapshot(&mut self, reason: Snapshot, view: &View, out: &mut Outputs) {
        self.snapshot = Some(reason);
        self.coordinator.withdraw(view, out);
    }
}
