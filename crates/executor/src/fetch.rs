//! Answering a node that [gathers](crate::gather) objects for a program.

use hopwire_controller::{Halt, Replica};
use hopwire_model::{Store, Subject};
use hopwire_protocol::{Failure, Fetch, Fetched, Job, Message, ObjectCopy, Stay, Stop};
use hopwire_task::{Local, Outputs, View, fuel};
use hopwire_vm::Need;

use crate::{Replicas, hop};

/// How many are read in one visit, for which the replica's own turn waits.
const OBJECTS_PER_VISIT: usize = 64;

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
    let mut copies = Vec::new();
    let is_shut_out = |deployment| replicas.visit(controller, |it| it.shuts_out(deployment));
    let answer = match copy_all(&fetch, &mut copies, replicas, view, out) {
        Ok(_) if fetch.unvoted_under.is_some_and(|it| is_shut_out(it) != Some(false)) => {
            Err(Failure::OutOfDate)
        }
        Ok(Some(stop)) => Ok(stop),
        Ok(None) => Err(Failure::DiskFull(Some(controller))),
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
    let fetched = Fetched { id: fetch.id, answer: answer.map(|stop| (stop, copies)) };
    out.send(fetch.asker, Message::Fetched(Box::new(fetched)));
    cost
}

/// `None` if a disk is full: the program may write to what it is given, without ever coming here.
fn copy_all(
    fetch: &Fetch,
    copies: &mut Vec<ObjectCopy>,
    replicas: &impl Replicas,
    view: &View,
    out: &mut Outputs,
) -> Result<Option<Stop>, Halt> {
    let stop = replicas.visit(fetch.controller, |it| it.stop(view)).ok_or(Halt::Detour)??;
    if fetch.is_new_work && view.has_full_disk(fetch.controller) {
        return Ok(None);
    }
    let mut room = Some(fetch.room as usize);
    for needs in fetch.needs.chunks(OBJECTS_PER_VISIT) {
        let Some(left) = room else { break };
        let visit = |replica: &mut _| copy(replica, needs, (left, fetch.may_wait), copies, out);
        room = replicas.visit(fetch.controller, visit).ok_or(Halt::Detour)??;
    }
    Ok(Some(stop))
}

/// Returns the room that is left, if any.
fn copy(
    replica: &mut Replica<impl Store>,
    needs: &[Need],
    (mut room, may_wait): (usize, bool),
    copies: &mut Vec<ObjectCopy>,
    out: &mut Outputs,
) -> Result<Option<usize>, Halt> {
    replica.store().anticipate(&Vec::from_iter(needs.iter().map(|need| &need.object)));
    for need in needs {
        let copy = replica.copy(&need.object, need.at, may_wait, out)?;
        room = room.saturating_sub(copy.version.state.as_ref().map_or(0, |it| it.plain.len()));
        copies.push(copy);
        if room == 0 {
            return Ok(None);
        }
    }
    Ok(Some(room))
}
