//! Saving a crossing when a program ends far from its gateway, as it does with homed placement.
//!
//! The last stop names the attempt and sends the prepares *ahead*, while the program goes home. But
//! it leaves those of the participants in the gateway's region to the gateway, for which they are
//! quick. The attempt cannot commit without them. So still nothing commits unless the gateway has
//! taken it up, and a gateway that has not may launch another run, or say `aborted`.
//!
//! A gateway that does not take it up ends it, or a caller that never waits for its answers could
//! hold objects for good. If the homecoming is lost, the holds stay until their owners inquire, as
//! if a gateway had died.

use hopwire_model::{AttemptId, Record};
use hopwire_vm::Finished;

use super::{Commit, Plan};
use crate::api::Counter;
use crate::context::Context;
use crate::message::{Prepare, Run};

/// Returns the attempt, if it was worth beginning one here.
pub fn send_ahead(run: &Run, finished: &Finished, cx: &mut Context) -> Option<AttemptId> {
    let is_near = |node| cx.topology.region(node) == cx.topology.region(run.gateway);
    let is_plain = run.journey.launch == 1 && run.journey.doomed_by.is_none();
    if is_near(cx.me) || !is_plain || !run.journey.stops.iter().any(|stop| is_near(stop.node)) {
        return None;
    }
    if cx.attempt_time()?.since(run.invocation.time) > cx.timing.ahead_within {
        return None;
    }
    let attempt = Plan::name_attempt(&run.invocation, finished.called_now, cx)?;
    cx.count(Counter::PreparedAhead);
    let (invocation, journey) = (run.invocation.clone(), run.journey.clone());
    let mut plan = Plan { invocation, finished: finished.clone(), journey };
    let record = plan.record(attempt, 1);
    plan.divide(&record, run.gateway, cx).ask(|prepare| !is_near_gateway(prepare), cx);
    Some(attempt)
}

impl Commit {
    /// Completes an attempt that the last stop began.
    pub fn take_up(mut plan: Plan, record: Record, cx: &mut Context) -> Self {
        let coordinator = plan.divide(&record, cx.me, cx);
        coordinator.ask(is_near_gateway, cx);
        Self { plan, record, coordinator, bookmark: None }
    }

    /// Ends an attempt that the last stop began, by a No from a participant that was left to us.
    pub fn turn_down(mut plan: Plan, attempt: AttemptId, cx: &mut Context) -> Self {
        cx.count(Counter::TurnedDown);
        let record = plan.record(attempt, 1);
        let mut coordinator = plan.divide(&record, cx.me, cx);
        coordinator.inquire(is_near_gateway, cx);
        Self { plan, record, coordinator, bookmark: None }
    }
}

fn is_near_gateway(prepare: &Prepare) -> bool {
    prepare.coordinator.reporter.is_some()
}
