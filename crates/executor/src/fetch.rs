//! Answering a node that [gathers](crate::gather) objects for a program.

use hopwire_controller::{Halt, Replica};
use hopwire_model::{Store, Subject};
use hopwire_protocol::{Failure, Fetch, Fetched, Job, Message, ObjectCopy, Stay, Stop};
use hopwire_task::{Local, Obstacle, Outputs, View, fuel};
use hopwire_vm::Need;

use crate::{Replicas, hop};

/// How many are read in one visit, for which the replica's own turn waits.
const OBJECTS_PER_VISIT: usize = 64;
/// How many reads of history one request has under way. They share the disk and the archive with everybody's.
const COLD_READS_MAX: usize = 8;

#[derive(Default)]
struct Copies {
    /// Of the first needs, in order.
    made: Vec<Option<ObjectCopy>>,
    /// How many of those are left out because they are still being read.
    cold: usize,
}

/// Returns what it cost.
pub fn serve(
    mut fetch: Box<Fetch>,
    replicas: &impl Replicas,
    view: &View,
    out: &mut Outputs,
) -> u64 {
    // The asker's map may be from the other side of a split. It asks again for what is left out.
    let owner = |need: &Need| view.placement().owner(&need.object);
    let Some(controller) = fetch.needs.first().map(owner) else { return 0 };
    let owned = fetch.needs.iter().take_while(|need| owner(need) == controller).count();
    fetch.needs.truncate(owned);
    fetch.controller = controller;
    let began = *fetch.stay.began.get_or_insert(view.now);
    let mut copies = Copies::default();
    let is_shut_out = |deployment| replicas.visit(controller, |it| it.shuts_out(deployment));
    let (copied, copies) = (copy_all(&fetch, &mut copies, replicas, view, out), copies.made);
    let answer = match copied {
        Ok(_) if fetch.unvoted_under.is_some_and(|it| is_shut_out(it) != Some(false)) => {
            Err(Failure::OutOfDate)
        }
        Ok(answer) => answer,
        Err(Halt::Wait(obstacle)) if view.now < began + view.timing.run_patience => {
            let cost = fuel::for_copies(copies.len(), &copies);
            fetch.may_wait = false;
            out.tell(Local::Wait(controller, obstacle, Job::Fetch(fetch)));
            return cost;
        }
        Err(Halt::Wait(obstacle)) => Err(match obstacle.subject() {
            Some(Subject::Object(object)) => Failure::Contended(object),
            _ => Failure::Unreachable(controller),
        }),
        Err(halt @ (Halt::Detour | Halt::ArchiveFailed)) => {
            (fetch.detours, fetch.stay) = (fetch.detours.saturating_add(1), Stay::default());
            if let Some(to) = hop::detour(controller, fetch.detours, view) {
                out.send(to, Message::Job(Job::Fetch(fetch)));
                return 0;
            }
            Err(halt.failure(controller))
        }
    };
    let cost = fuel::for_copies(fetch.needs.len(), &copies);
    let payer = Some(fetch.pass.payer.caller);
    let fetched = Fetched { id: fetch.id, answer: answer.map(|stop| (stop, copies)), payer };
    out.send(fetch.asker, Message::Fetched(Box::new(fetched)));
    cost
}

/// It is turned away if the program would be, which may write to what it is given without ever coming here.
fn copy_all(
    fetch: &Fetch,
    copies: &mut Copies,
    replicas: &impl Replicas,
    view: &View,
    out: &mut Outputs,
) -> Result<Result<Stop, Failure>, Halt> {
    let stop = replicas.visit(fetch.controller, |it| it.stop(view)).ok_or(Halt::Detour)??;
    if let Err(failure) = view.check_pass(fetch.controller, &fetch.pass) {
        return Ok(Err(failure));
    }
    let mut room = Some(fetch.room as usize);
    for needs in fetch.needs.chunks(OBJECTS_PER_VISIT) {
        let Some(left) = room else { break };
        let visit = |replica: &mut _| copy(replica, needs, (left, fetch), copies, out);
        room = replicas.visit(fetch.controller, visit).ok_or(Halt::Detour)??;
    }
    // What is ready goes before the asker turns to another replica. It will ask again for the rest.
    let is_early = fetch.stay.began.is_some_and(|it| view.now < it + view.timing.resend_after / 2);
    if copies.cold > 0 && (is_early || fetch.is_awaited && copies.made[0].is_none()) {
        return Err(Halt::Wait(Obstacle::NotReady));
    }
    Ok(Ok(stop))
}

/// Returns the room that is left, if it may go on.
fn copy(
    replica: &mut Replica<impl Store>,
    needs: &[Need],
    (mut room, fetch): (usize, &Fetch),
    copies: &mut Copies,
    out: &mut Outputs,
) -> Result<Option<usize>, Halt> {
    replica.store().anticipate(&Vec::from_iter(needs.iter().map(|need| &need.object)));
    for need in needs {
        let is_hint = !(fetch.is_awaited && copies.made.is_empty());
        let copy = match replica.copy(&need.object, need.at, fetch.may_wait, &fetch.pass, out) {
            Err(Halt::Wait(Obstacle::Pending(..) | Obstacle::Damage) | Halt::ArchiveFailed)
                if is_hint =>
            {
                copies.made.push(None);
                continue;
            }
            Err(Halt::Wait(Obstacle::NotReady | Obstacle::Child)) if need.at.is_some() => {
                copies.made.push(None);
                copies.cold += 1;
                if copies.cold == COLD_READS_MAX {
                    return Ok(None);
                }
                continue;
            }
            copy => copy?,
        };
        room = room.saturating_sub(copy.version.state.as_ref().map_or(0, |it| it.plain.len()));
        copies.made.push(Some(copy));
        if room == 0 {
            return Ok(None);
        }
    }
    Ok(Some(room))
}
