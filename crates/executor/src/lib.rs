//! Runs programs against the replicas of one node, and sends them on to others.
//!
//! Any replica will do, so with a replica of each controller in every region a program never leaves
//! its client's region. What it reads is then one replication delay old, however far it travels.
//! It takes no holds, and may see a stale or torn state. The vote finds that out.
//!
//! Jobs wait in a fair [`Queue`], and any number of threads [`execute`] them. A program is inside a
//! replica only for the length of one read, so it never holds up a vote or a heartbeat. Nor does a
//! replica's turn hold up a thread: a program that finds it busy reads through its [`Window`]. If that has
//! no answer it is suspended, and the replica makes that read for it, by [`serve_in_turn`].

mod fetch;
mod gather;
mod hop;
mod lease_keeper;
mod leased;
mod queue;
mod reader;

use hopwire_controller::{Replica, Window};
use hopwire_model::{ControllerId, Store};
use hopwire_protocol::{Ending, Failure, Job};
use hopwire_task::{Outputs, View, fuel};
use hopwire_vm::Machine;

pub use self::gather::Gatherer;
pub use self::hop::{divert, serve_in_turn};
pub use self::lease_keeper::LeaseKeeper;
pub use self::queue::{Queue, Slot, Turn};

pub struct Busy;

/// The replicas of one node.
pub trait Replicas {
    type Store: Store;

    /// Calls `visit` between two turns of that replica. `None` if none is running here.
    fn visit<T>(
        &self,
        controller: ControllerId,
        visit: impl FnOnce(&mut Replica<Self::Store>) -> T,
    ) -> Option<T>;

    /// The same, unless that would mean waiting for a turn to end.
    fn try_visit<T>(
        &self,
        controller: ControllerId,
        visit: impl FnOnce(&mut Replica<Self::Store>) -> T,
    ) -> Result<Option<T>, Busy>;

    /// For a replica that is busy. `None` if it has no window.
    fn look<T>(
        &self,
        controller: ControllerId,
        look: impl FnOnce(&Window) -> Option<T>,
    ) -> Option<T>;
}

/// Takes a job as far as it can go on this node. Returns what that cost, in fuel.
pub fn execute(
    turn: Turn,
    replicas: &impl Replicas,
    machine: &mut Machine,
    view: &View,
    out: &mut Outputs,
) -> u64 {
    let Turn { mut job, queued_at, seconds_over_quota, may_be_long } = turn;
    job.stay().portion = None;
    // Its gateway has launched another by now. Its age is no guide: in a slow cluster all are old.
    let is_stale = view.now >= queued_at + view.timing.relaunch_after;
    match job {
        Job::Run(run) if !run.is_well_formed(view.placement()) => 0,
        // A run changes nothing, so it may end anywhere. A delivery goes home all the same, for its
        // dispatcher to count what it has cost.
        Job::Run(run) if Some(run.journey.deadline) < view.passed_time() => {
            if run.journey.poster.is_some() {
                hop::go_home(*run, Ending::Stopped(Failure::Unknown), out);
            }
            0
        }
        Job::Run(run) if is_stale => {
            let failure = Failure::Overloaded(Some(view.placement().owner(run.next_object())));
            hop::go_home(*run, Ending::Stopped(failure), out);
            0
        }
        Job::Run(run) if run.stay.interrupted.is_some() => {
            hop::restart(run, replicas, machine, view, out)
        }
        Job::Run(run) => {
            let fuel_allowed = view.limits.unbroken_fuel.or((!may_be_long).then_some(fuel::LONG));
            hop::host(run, seconds_over_quota, fuel_allowed, replicas, machine, view, out)
        }
        Job::Fetch(_) if is_stale => 0,
        Job::Fetch(fetch) => fetch::serve(fetch, replicas, view, out),
    }
}
