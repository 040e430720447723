//! Saving a crossing when a program ends far from its gateway, as it does with homed placement.
//!
//! The last stop names the attempt and sends the prepares *ahead*, while the program goes home. But
//! it leaves those of the participants in the gateway's region to the gateway, for which they are
//! quick. The attempt cannot commit without them. So still nothing commits unless the gateway has
//! taken it up, and a gateway that has not may launch another run, or say `aborted`.
//!
//! A gateway that does not take it up ends it, or a caller that never waits for its answers could
//! hold objects for good. If the result is lost, the holds stay until their owners inquire, as if a
//! gateway had died.

use hopwire_model::{ControllerId, Record};
use hopwire_protocol::{Address, Ahead, Counter, Prepare, Run, UNCOUNTED_BYTES_MAX, result_bytes};
use hopwire_task::{Outputs, View};
use hopwire_vm::Finished;

use super::{Commit, Plan};
use crate::coordinator::owners;

/// Returns the attempt, if it was worth beginning one here.
pub fn prepare_ahead(
    run: &Run,
    finished: &Finished,
    view: &View,
    out: &mut Outputs,
) -> Option<Box<Ahead>> {
    let is_near = |node| view.placement().share_a_region(node, run.home.node);
    let is_plain = run.journey.launch == 1 && run.is_new_work && run.journey.doomed_by.is_none();
    if is_near(view.me) || !is_plain || !run.journey.stops.iter().any(|stop| is_near(stop.node)) {
        return None;
    }
    if view.attempt_time()?.since(run.invocation.time) > view.timing.ahead_within {
        return None;
    }
    // The gateway's map might give such a read another owner than ours does.
    if finished.recent_reads(run.invocation.time).next().is_some() {
        return None;
    }
    // Its gateway may have no room for it.
    if result_bytes(&run.invocation.call, finished) > UNCOUNTED_BYTES_MAX {
        return None;
    }
    let attempt = Plan::name_attempt((&run.invocation, &run.journey), finished.called_now, view)?;
    out.count(Counter::PreparedAhead);
    let (invocation, journey) = (run.invocation.clone(), run.journey.clone());
    let mut plan = Plan { invocation, finished: finished.clone(), journey };
    let record = plan.record(attempt, 1);
    let owners = owners(&record, &finished.claims, view.placement()).into_vec();
    plan.divide(&record, &owners, run.home, view).ask(
        |prepare| !is_near_gateway(prepare),
        view,
        out,
    );
    Some(Box::new(Ahead { attempt, owners }))
}

impl Commit {
    /// Completes an attempt that the last stop began.
    pub fn take_up(
        mut plan: Plan,
        record: Record,
        owners: &[ControllerId],
        me: Address,
        view: &View,
        out: &mut Outputs,
    ) -> Self {
        let coordinator = plan.divide(&record, owners, me, view);
        coordinator.ask(is_near_gateway, view, out);
        Self { plan, record, coordinator, snapshot: None }
    }

    /// Ends an attempt that the last stop began, by a No from a participant that was left to us. It
    /// only inquires: this result may have come before, and been taken up and sealed.
    pub fn turn_down(
        mut plan: Plan,
        ahead: &Ahead,
        me: Address,
        view: &View,
        out: &mut Outputs,
    ) -> Self {
        out.count(Counter::TurnedDown);
        let record = plan.record(ahead.attempt, 1);
        let mut coordinator = plan.divide(&record, &ahead.owners, me, view);
        coordinator.inquire(is_near_gateway, view, out);
        Self { plan, record, coordinator, snapshot: None }
    }
}

fn is_near_gateway(prepare: &Prepare) -> bool {
    prepare.coordinator.reporter.is_some()
}
