//! Hosting a travelling program: start or resume it, feed it this node's objects, and send it on.

use std::time::Duration;

use hopwire_controller::{Halt, Replica};
use hopwire_gateway::prepare_ahead;
use hopwire_lane::Reservation;
use hopwire_model::{Call, Caller, ControllerId, NodeId, REPLICAS, ReceiptKey, Role, Store, Time};
use hopwire_protocol::{
    Counter, Ending, Failure, Job, Journey, Message, Receipt, Run, RunResult, Stay,
};
use hopwire_slots::prefetch;
use hopwire_task::{Local, Obstacle, Outputs, View, fuel};
use hopwire_vm::{Finished, Machine, Need, Step};

use crate::reader::{Reader, Refusal, Visits};
use crate::{Busy, Replicas, gather};

/// A program that takes only a few from a long list should not be brought all of it.
const HOPS_BEFORE_READING_AHEAD: u16 = 8;
/// For a scout, within one region.
const HOPS_WORTH_A_RUN: u16 = 16;
/// A run that takes longer to reach its first stop is launched again, after a new date.
const LAUNCH_LASTS: Duration = Duration::from_secs(8);

/// What a program's first stop finds, before anything is run.
enum Start {
    Go,
    /// It delivers a letter, and must take the turn of whoever sent that.
    Requeue,
    Settled(Box<Receipt>),
    End(Box<Ending>),
}

/// Returns what it cost.
pub fn host(
    mut run: Box<Run>,
    seconds_over_quota: Option<u64>,
    fuel_allowed: Option<u64>,
    replicas: &impl Replicas,
    machine: &mut Machine,
    view: &View,
    out: &mut Outputs,
) -> u64 {
    draw_into_cache(&run);
    let owner = view.placement().owner(run.next_object());
    run.stay.began.get_or_insert(view.now);
    run.journey.mark((view.me, owner), None, view.now);
    // Work that this node has begun, or that has cost a vote, is let finish. Otherwise a program
    // that costs more than its caller's quota would never end.
    let is_arriving = run.is_new_work && run.journey.stops.iter().all(|stop| stop.node != view.me);
    run.stay.seconds_over_quota = seconds_over_quota.filter(|_| is_arriving);
    let start = match is_cleared(&run) {
        true => Ok(Start::Go),
        false
            if view.limits.reads_between_turns == 0 && replicas.visit(owner, |_| ()).is_some() =>
        {
            Err(Refusal::Busy)
        }
        false => match replicas.try_visit(owner, |replica| start(&mut run, replica, view, out)) {
            Ok(Some(start)) => start.map_err(Refusal::from),
            Ok(None) => Err(Refusal::absent(owner, view)),
            Err(Busy) => Err(Refusal::Busy),
        },
    };
    match proceed(run, start, view, out) {
        Err(cost) => cost,
        Ok(run) if view.programs.install(run.invocation.program, machine) => {
            execute(run, Some(owner), fuel_allowed, replicas, machine, view, out)
        }
        // This node's catalog may be a moment behind, or its compiler.
        Ok(run) => {
            out.tell(Local::Compile(run.invocation.program));
            obey(run, Halt::Wait(Obstacle::NotReady).into(), view, out);
            0
        }
    }
}

/// For a program that was interrupted. Its journey has its reads, so it must not start afresh anywhere.
pub fn restart(
    run: Box<Run>,
    replicas: &impl Replicas,
    machine: &mut Machine,
    view: &View,
    out: &mut Outputs,
) -> u64 {
    if view.programs.install(run.invocation.program, machine) {
        return execute(run, None, None, replicas, machine, view, out);
    }
    // Only a version that has been replaced is dropped.
    go_home(*run, Ending::Stopped(Failure::OutOfDate), out);
    0
}

/// Another core has made it. Its parts would otherwise be waited for one after another.
fn draw_into_cache(Run { invocation, journey, suspended, stay, .. }: &Run) {
    prefetch(invocation);
    prefetch(journey);
    prefetch(suspended);
    prefetch(stay);
    prefetch(&invocation.call.arguments[..]);
    prefetch(&journey.leasing.reads[..]);
    suspended.iter().for_each(|(_, program)| program.draw_into_cache());
}

/// Does for a program what it would have done, had this replica not been busy. None of it is run.
pub fn serve_in_turn(
    mut run: Box<Run>,
    replica: &mut Replica<impl Store>,
    view: &View,
    out: &mut Outputs,
) {
    let start = if is_cleared(&run) { Ok(Start::Go) } else { start(&mut run, replica, view, out) };
    let payer = run.payer().clone();
    let mut run = match proceed(run, start.map_err(Refusal::from), view, out) {
        Ok(run) => run,
        Err(cost @ 1..) if !view.catalog().is_exempt_from_shares(&payer) => {
            return out.tell(Local::Charge(payer, cost));
        }
        Err(_) => return,
    };
    let addressed = || Need { object: run.invocation.call.object.clone(), at: None };
    let need = run.suspended.as_ref().map_or_else(addressed, |(need, _)| need.clone());
    let (pass, owner) = (run.pass(), view.placement().owner(&need.object));
    let cut = run.journey.cut_for(&need, run.invocation.time);
    match Visits::new(&mut run.journey, &mut run.stay, pass, view, out).read(
        replica,
        owner,
        &need.object,
        cut,
    ) {
        Ok(copy) => {
            run.stay.copies.insert(need, copy);
            out.send(view.me, Message::Job(Job::Run(run)));
        }
        Err(refusal) => obey(run, refusal, view, out),
    }
}

/// For a program that was to wait at a replica which is not running.
pub fn divert(run: Box<Run>, view: &View, out: &mut Outputs) {
    let owner = view.placement().owner(run.next_object());
    obey(run, Refusal::absent(owner, view), view, out);
}

/// Whether its first stop has found nothing against starting it.
fn is_cleared(run: &Run) -> bool {
    run.suspended.is_some() || !run.stay.copies.is_empty()
}

/// Gives the program back if it may run. If not it is seen to, and this returns what that cost.
fn proceed(
    run: Box<Run>,
    start: Result<Start, Refusal>,
    view: &View,
    out: &mut Outputs,
) -> Result<Box<Run>, u64> {
    // A letter is never turned away for its poster's quota: it would only be tried again.
    match (start, run.stay.seconds_over_quota.filter(|_| run.journey.poster.is_none())) {
        (Ok(Start::Go), None) => return Ok(run),
        (Ok(Start::Go), Some(for_seconds)) => {
            let on = view.placement().owner(run.next_object());
            go_home(*run, Ending::TurnedAway(Failure::OverFuelQuota { on, for_seconds }), out);
        }
        (Ok(Start::Requeue), _) => out.send(view.me, Message::Job(Job::Run(run))),
        (Ok(Start::End(ending)), _) => go_home(*run, *ending, out),
        (Ok(Start::Settled(receipt)), _) => {
            let cost = fuel::for_receipt(&receipt.record);
            let receipt = Receipt::abridged(receipt.history_id, receipt.record);
            go_home(*run, Ending::Receipt(receipt), out);
            return Err(cost);
        }
        (Err(refusal), _) => obey(run, refusal, view, out),
    }
    Err(0)
}

/// Where the receipt of `call` may be.
fn receipt_keys(call: &Call, view: &View) -> impl Iterator<Item = ReceiptKey> + Clone + use<> {
    // Only a restore brings a key with its quotes, so neither a vote nor a lane need look for one.
    let is_restored = !view.catalog().eras().is_empty();
    [call.receipt_key()].into_iter().chain(is_restored.then(|| call.quoted_receipt_key()).flatten())
}

/// For a send: `Some` if its key has been used, so that it must not run.
fn look_up_key(
    Run { invocation, journey, .. }: &mut Run,
    replica: &mut Replica<impl Store>,
    view: &View,
    out: &mut Outputs,
) -> Result<Option<Start>, Halt> {
    let keys = receipt_keys(&invocation.call, view);
    for key in keys.clone() {
        if let Some(receipt) = replica.receipt(key, invocation.time, view, out)? {
            return Ok(Some(Start::Settled(Box::new(receipt))));
        }
    }
    // With no date it may be of any age, and a copy of a dated send whose receipt has expired.
    for key in keys.filter(|_| journey.is_undated) {
        let Some(time) = replica.unused_before(key, out)? else {
            return Ok(Some(Start::End(Ending::TurnedAway(Failure::KeyExpired).into())));
        };
        // This replica may be far behind. The vote answers for the rest, as for a resend in doubt.
        journey.sent.doubt_after = Some(journey.sent.doubt_after.map_or(time, |it| it.min(time)));
    }
    Ok(None)
}

fn start(
    run: &mut Run,
    replica: &mut Replica<impl Store>,
    view: &View,
    out: &mut Outputs,
) -> Result<Start, Halt> {
    replica.stop(view)?;
    // The parent of a split would miss the receipts that its child has made since.
    replica.check_owner(&run.invocation.call.object, out)?;
    let call = &run.invocation.call;
    if call.object.is_letter()
        && run.journey.poster.is_none()
        && let Some(poster) = replica.poster(&call.object, out)
    {
        run.journey.poster = Some(Box::new(poster));
        return Ok(Start::Requeue);
    }
    // A snapshot transaction is itself the receipt under way.
    if run.journey.cut.is_none()
        && let Some(used) = look_up_key(run, replica, view, out)?
    {
        return Ok(used);
    }
    // The vote is what keeps an old send out. This spares it one, and leaves every send half of the
    // grace, so that no client can fell a lane's batches by the date that it gives.
    let Journey { sent, transaction, cut, .. } = run.journey;
    if cut.is_none()
        && replica.may_have_forgotten(sent, 2 * transaction.began.since(sent.after), view)
    {
        return Ok(Start::End(Ending::TurnedAway(Failure::TooOld).into()));
    }
    if is_out_of_date(run, replica, view) {
        return Ok(Start::End(Ending::Stopped(Failure::OutOfDate).into()));
    }
    // It has no receipt, settled or pending. That is final once the log shuts out the older
    // versions of its program, since every Yes that they got is before that.
    match run.misfit.clone() {
        None => Ok(match check_storage_quota(run, replica, view) {
            Ok(()) => Start::Go,
            Err(failure) => Start::End(Ending::TurnedAway(failure).into()),
        }),
        Some(misfit) if replica.requires(run.journey.deployment) => {
            // It gets no vote, so its age is judged here, as a vote would.
            let age = replica.closed_timestamp().since(sent.after);
            let is_old = replica.may_have_forgotten(sent, age, view);
            let failure = if is_old { Failure::TooOld } else { Failure::Misfit(misfit) };
            Ok(Start::End(Ending::TurnedAway(failure).into()))
        }
        Some(_) => Err(Halt::Wait(Obstacle::Deployment(run.journey.deployment))),
    }
}

/// This controller's own count is later than the cluster's total, and is there as soon as it starts.
/// A letter's caller is no member: it has been promised delivery.
fn check_storage_quota(
    run: &Run,
    replica: &Replica<impl Store>,
    view: &View,
) -> Result<(), Failure> {
    let Caller { role, name } = &run.invocation.call.caller;
    if *role == Role::Member
        && run.is_new_work
        && !run.is_query
        && let Some(quota) = view.catalog().quotas(name).storage_bytes
        && let stored = view.directory().stored.of(name).max(replica.stored().of(name))
        && stored >= quota
    {
        return Err(Failure::OverStorageQuota { stored, quota });
    }
    Ok(())
}

/// Whether its version may have been replaced. A vote would find that out too, but only at a
/// controller that has heard of the deployment.
fn is_out_of_date(run: &Run, replica: &Replica<impl Store>, view: &View) -> bool {
    let deployment = run.journey.deployment;
    let is_old = |(launched, passed): (Time, Time)| passed.since(launched) >= LAUNCH_LASTS;
    replica.shuts_out(deployment)
        || deployment < view.deployment_in_force()
        || run.launched.zip(view.passed_time()).is_some_and(is_old)
}

/// `first` owns the object that the program needs now, if it needs one.
fn execute(
    mut run: Box<Run>,
    first: Option<ControllerId>,
    fuel_allowed: Option<u64>,
    replicas: &impl Replicas,
    machine: &mut Machine,
    view: &View,
    out: &mut Outputs,
) -> u64 {
    set_now(&mut run, view);
    let (suspended, interrupted) = (run.suspended.take(), run.stay.interrupted.take());
    let is_restart = interrupted.is_some();
    let has_begun = is_restart || suspended.is_some();
    out.count(if has_begun { Counter::ProgramResumed } else { Counter::ProgramStarted });
    let pass = run.pass();
    let Run { invocation, journey, stay, .. } = &mut *run;
    let visits = Visits::new(journey, stay, pass, view, out);
    let leased = &view.leases.load();
    let refusal = Refusal::Elsewhere;
    let mut reader = Reader { replicas, invocation, leased, visits, fuel_allowed, refusal };
    let revision = view.draw_revision(invocation.time);
    let step = match (suspended, interrupted) {
        (None, None) => Ok(machine.start(invocation, revision, &mut reader)),
        (None, Some(it)) => Ok(machine.restart(invocation, *it, revision, &mut reader)),
        (Some((_, program)), _) => machine.resume(invocation, program, revision, &mut reader),
    };
    let refusal = reader.into_refusal();
    let for_data = step.as_ref().map_or(0, |step| fuel::for_data(&invocation.call, step));
    let burnt = machine.take_fuel_burnt();
    out.note_burnt(burnt);
    journey.fuel = if is_restart { burnt } else { journey.fuel.saturating_add(burnt) };
    journey.cost = journey.cost.saturating_add(burnt + for_data);
    match step {
        Ok(Step::Suspended { need, mut continuation }) => {
            if journey.hops() >= HOPS_BEFORE_READING_AHEAD {
                continuation.read_ahead(invocation);
            }
            if Some(view.placement().owner(&need.object)) != first {
                (run.detours, run.redirections, run.stay.began) = (0, 0, Some(view.now));
            }
            run.suspended = Some((need, continuation));
            match refusal {
                Refusal::Elsewhere | Refusal::Busy | Refusal::Halt(_)
                    if gather::is_worthwhile(&run) =>
                {
                    out.tell(Local::Gather(run))
                }
                Refusal::Elsewhere if has_scouted_enough(&run, view) => bring_reads_home(*run, out),
                Refusal::BetweenLeases => out.tell(Local::AwaitLease(run)),
                refusal => obey(run, refusal, view, out),
            }
        }
        Ok(Step::Finished(finished)) => finish(*run, finished, view, out),
        Ok(Step::Interrupted(interruption)) => {
            out.count(Counter::RunInterrupted);
            run.stay.interrupted = Some(interruption.into());
            out.send(view.me, Message::Job(Job::Run(run)));
        }
        // As if it had been lost on the way: its gateway launches it again.
        Ok(Step::Failed(_)) | Err(_) => out.count(Counter::RunLost),
    }
    burnt + for_data
}

fn finish(mut run: Run, mut finished: Finished, view: &View, out: &mut Outputs) {
    foresee_conflict(&mut run.journey, &finished);
    run.journey.leasing.finish(&finished.claims);
    // Only a lane has any use for them. Its grants bring all but those at a cut.
    if run.journey.hot.is_empty() && !run.journey.is_for_a_lane() {
        finished.reads.retain(|(need, _)| need.at.is_some());
    }
    let ahead = if run.is_query {
        (finished.claims, finished.reads, finished.saw_tallies) = Default::default();
        None
    } else {
        prepare_ahead(&run, &finished, view, out)
    };
    let Run { home, invocation, journey, .. } = run;
    let result = RunResult { journey, ending: Ending::Finished { invocation, finished, ahead } };
    home.task.run_result(result).into_iter().for_each(|message| out.send(home.node, message));
}

/// For a program that could not have the object that it needs next.
fn obey(mut run: Box<Run>, refusal: Refusal, view: &View, out: &mut Outputs) {
    let object = run.next_object().clone();
    let owner = view.placement().owner(&object);
    let is_patient =
        run.stay.began.is_some_and(|began| view.now < began + view.run_patience(&run.journey));
    match refusal {
        Refusal::Elsewhere => {
            out.count(Counter::Hopped);
            let to = redirect(owner, run.redirections, view);
            run.redirections = run.redirections.saturating_add(1);
            send_on(run, to.ok_or(Failure::Unreachable(owner)), out);
        }
        Refusal::Busy => {
            out.count(Counter::FoundBusy);
            out.tell(Local::Serve(owner, run));
        }
        Refusal::BetweenLeases => unreachable!("only a running program reads under a lease"),
        Refusal::OutOfDate => go_home(*run, Ending::Stopped(Failure::OutOfDate), out),
        Refusal::TurnedAway(failure) => go_home(*run, Ending::TurnedAway(*failure), out),
        Refusal::Halt(halt @ (Halt::Detour | Halt::ArchiveFailed)) => {
            run.detours = run.detours.saturating_add(1);
            let to = detour(owner, run.detours, view);
            send_on(run, to.ok_or(halt.failure(owner)), out);
        }
        Refusal::Halt(Halt::Wait(obstacle)) if is_patient => {
            out.count(Counter::RunWaited);
            run.journey.mark((view.me, owner), Some(&object), view.now);
            out.tell(Local::Wait(owner, obstacle, Job::Run(run)));
        }
        // This replica's disk may be the only one that is slow, and a new launch would come back here.
        Refusal::Halt(Halt::Wait(Obstacle::NotReady | Obstacle::Child | Obstacle::Damage))
            if run.detours == 0 =>
        {
            obey(run, Halt::Detour.into(), view, out)
        }
        Refusal::Halt(Halt::Wait(obstacle)) => {
            let contended = obstacle.subject().map(|_| Failure::Contended(object));
            go_home(*run, Ending::Stopped(contended.unwrap_or(Failure::Unreachable(owner))), out);
        }
    }
}

/// Two nodes whose maps differ may each take the other for the nearest replica. So each time that a
/// program has been there and back, it is sent to another, until it has been sent to them all.
fn redirect(controller: ControllerId, redirections: u8, view: &View) -> Option<NodeId> {
    let Some(place) = (redirections / 2).checked_sub(1) else {
        return view.nearest_alive(controller);
    };
    view.alive_from(controller, view.placement().replicas(controller).nodes().nth(place.into())?)
}

/// The next replica of `controller` to try, unless the job has been round them all.
pub fn detour(controller: ControllerId, detours: u8, view: &View) -> Option<NodeId> {
    view.alive_after(controller, view.me).filter(|&to| to != view.me && detours <= REPLICAS)
}

fn send_on(mut run: Box<Run>, to: Result<NodeId, Failure>, out: &mut Outputs) {
    run.stay = Stay::default();
    match to {
        Ok(to) => out.send(to, Message::Job(Job::Run(run))),
        Err(failure) => go_home(*run, Ending::Stopped(failure), out),
    }
}

pub fn go_home(Run { home, journey, .. }: Run, ending: Ending, out: &mut Outputs) {
    let message = home.task.run_result(RunResult { journey, ending });
    message.into_iter().for_each(|message| out.send(home.node, message));
}

/// What follows is probably what its lane has. If not, another scout goes on from there, after another
/// run in the lane. That is dearer than a few hops, unless they cross regions.
fn has_scouted_enough(Run { journey, suspended, .. }: &Run, view: &View) -> bool {
    let next = suspended.as_ref().map(|(need, _)| need).filter(|it| journey.at_hand.contains(it));
    let is_far = |need: &Need| !view.is_near(view.nearest(view.placement().owner(&need.object)));
    next.is_some_and(|need| journey.hops() >= HOPS_WORTH_A_RUN || is_far(need))
}

fn bring_reads_home(run: Run, out: &mut Outputs) {
    let reads = run.suspended.iter().flat_map(|(_, program)| program.reads());
    let reads = reads.map(|(need, version)| (need.clone(), version.clone())).collect();
    go_home(run, Ending::Scouted(reads), out);
}

/// Moves `now()` on until the program has asked, so that the lead need cover only what follows.
fn set_now(run: &mut Run, view: &View) {
    let has_asked = run.suspended.as_ref().is_some_and(|(_, program)| program.called_now())
        || run.stay.interrupted.as_ref().is_some_and(|it| it.called_now());
    if let (false, None, Some(time)) = (has_asked, run.journey.cut, view.attempt_time()) {
        run.invocation.now = (time + run.journey.lead).max(run.invocation.time.next());
    }
}

/// A program that needs a hot object for itself would lose its vote. Others take their chance.
fn foresee_conflict(journey: &mut Journey, finished: &Finished) {
    let mut claims =
        finished.claims_with_reads().filter(|(claim, _)| journey.hot.contains(&claim.object));
    if !journey.hot.is_empty()
        && let Some((claim, _)) =
            claims.find(|(claim, read)| Reservation::of(claim).is_possessive(read))
    {
        journey.doomed_by = Some(claim.object.clone());
    }
}
