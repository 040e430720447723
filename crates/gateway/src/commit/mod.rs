//! Putting one transaction to the vote: as it ran or, if it changes nothing, as a [`snapshot`] transaction.

mod ahead;
mod plan;
mod snapshot;

use hopwire_directory::CatalogVersion;
use hopwire_model::{AttemptId, ControllerId, Moment, Record, Time, Verdict};
use hopwire_protocol::{Address, AttemptStatus, Journey};
use hopwire_slots::prefetch;
use hopwire_task::timing::FUTURE_SLACK;
use hopwire_task::{Outputs, View};

pub use self::ahead::prepare_ahead;
pub use self::plan::Plan;
use self::snapshot::Snapshot;
use crate::coordinator::{Coordinator, Decision, Reminders, Round, owners};

pub struct Commit {
    plan: Plan,
    record: Record,
    coordinator: Coordinator,
    snapshot: Option<Snapshot>,
}

impl Commit {
    pub fn begin(
        mut plan: Plan,
        record: Record,
        me: Address,
        view: &View,
        out: &mut Outputs,
    ) -> Self {
        let owners = owners(&record, &plan.finished.claims, view.placement());
        let coordinator = plan.divide(&record, &owners, me, view);
        coordinator.ask(|_| true, view, out);
        Self { plan, record, coordinator, snapshot: None }
    }

    pub fn attempt(&self) -> AttemptId {
        self.record.attempt
    }

    pub fn journey(&self) -> &Journey {
        &self.plan.journey
    }

    pub fn round(&self) -> Round {
        self.coordinator.round()
    }

    /// Enough to count a report.
    pub fn prefetch(&self) {
        prefetch(&self.coordinator);
        prefetch(&self.record.attempt);
        prefetch(&self.snapshot);
    }

    /// Then, enough to end a round.
    pub fn prefetch_prepares(&self) {
        self.coordinator.prepares().for_each(prefetch);
        if self.round().is_of_seals {
            prefetch(&self.plan);
            prefetch(&self.record);
        }
    }

    /// Then, enough to drop it.
    pub fn prefetch_remains(&self) {
        prefetch(&self.plan.finished.claims[..]);
        prefetch(&self.plan.journey.leasing.reads[..]);
        for part in self.coordinator.prepares().flat_map(|prepare| &prepare.parts) {
            prefetch(&part.claims[..]);
            part.receipt.as_deref().into_iter().for_each(prefetch);
        }
    }

    /// Counts one report. If that decides the attempt, tells the participants.
    pub fn count(
        &mut self,
        from: ControllerId,
        status: AttemptStatus,
        view: &View,
        out: &mut Outputs,
    ) -> Option<Decision> {
        let is_a_vote = matches!(status, AttemptStatus::Yes(_) | AttemptStatus::Sealed(_));
        let decision = self.coordinator.count(from, status, view, out)?;
        match (&decision, &self.snapshot) {
            (&Decision::Committed(cut), Some(_)) if is_a_vote => {
                self.read_at(cut, view, out);
                return None;
            }
            (_, Some(_)) => {}
            (_, None) => self.coordinator.announce(&decision, view, out),
        }
        Some(decision)
    }

    /// For a run whose time is a guess. It must [have several voters](Plan::has_several_voters).
    pub fn await_date(&mut self) {
        self.coordinator.await_date();
    }

    /// Whether its run still holds above a `date` that is later than it guessed. A refusal may be
    /// owed to the guess, as `future_identifier` is. And programs are told the guess, so it must be near.
    pub fn may_be_raised_above(&self, date: Time) -> bool {
        matches!(self.record.verdict, Verdict::Returned(_))
            && date <= self.record.time + FUTURE_SLACK
            && self.coordinator.may_commit_at(date.next())
    }

    pub fn take_date(&mut self, date: Time, view: &View, out: &mut Outputs) {
        self.coordinator.take_date(date, view, out);
    }

    /// Instead of [`Self::take_date`]. It has no seal, so a participant that misses this aborts it too.
    pub fn discard(mut self, view: &View, out: &mut Outputs) {
        self.coordinator.withdraw(view, out);
    }

    pub fn tick(&mut self, reminders: &mut Reminders, view: &View, out: &mut Outputs) {
        self.tick_snapshot(view, out);
        self.coordinator.tick(reminders, view, out);
    }

    /// Until then [`Self::tick`] does nothing.
    pub fn next_due(&self) -> Moment {
        if self.snapshot.is_some() { Moment::default() } else { self.coordinator.next_due() }
    }

    pub fn deployment(&self) -> CatalogVersion {
        self.plan.journey.deployment
    }

    pub fn lease_end(&self) -> Option<Time> {
        self.plan.journey.leasing.end()
    }

    pub fn into_record(self) -> Record {
        self.record
    }

    /// The run that was voted on.
    pub fn into_plan(mut self) -> Plan {
        self.plan.finished.claims.extend(self.coordinator.into_claims());
        self.plan
    }
}
