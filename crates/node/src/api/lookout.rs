//! How old a request may be when it is first read.
//!
//! It can lie in a socket for as long as the machine is paused, and the machine's clock need not
//! show that. So this thread notes what the node knows, at every tick. A note is older than a
//! request if the thread has since looked at its sockets, and found that request's empty.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hopwire_model::{Moment, Time};

use crate::clock;
use crate::inbox::ReplicaHandle;

const TICK: Duration = Duration::from_millis(100);
/// The sockets have been looked at since the last note but one.
const LISTENER_LAG: usize = 1;
/// A client's kernel may hold more for a socket that was full, and needs some round trips to send it.
const CONNECTION_LAG: usize = 10;
/// Between two ticks, in cluster time, of which the node hears four times a second.
const JUMP_MIN: Duration = Duration::from_secs(2);

/// What the node knew at one tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Note {
    /// Cluster time had reached this.
    pub time: Time,
    at: Moment,
    jumps: u64,
}

#[derive(Default)]
pub struct Lookout {
    /// The latest first.
    notes: Mutex<VecDeque<Note>>,
}

/// Keeps a note that is older than all that has yet to be read from one socket.
pub struct Watch {
    lookout: Arc<Lookout>,
    lag: usize,
    /// With whether the socket was found empty, and nothing has been read since.
    state: Mutex<(Note, bool)>,
}

impl Lookout {
    /// Call it on the thread that reads the sockets.
    pub fn start(self: &Arc<Self>, replica: ReplicaHandle) -> Watch {
        let lookout = self.clone();
        let note = move || lookout.note(replica.said(), clock::now());
        note();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(TICK).await;
                note();
            }
        });
        self.watch(LISTENER_LAG, Note::default())
    }

    fn note(&self, time: Time, at: Moment) {
        let last = self.ago(0);
        let jumps = last.jumps + u64::from(time.since(last.time) >= JUMP_MIN);
        let mut notes = lock(&self.notes);
        notes.push_front(Note { time, at, jumps });
        notes.truncate(CONNECTION_LAG + 1);
    }

    fn ago(&self, ticks: usize) -> Note {
        lock(&self.notes).get(ticks).copied().unwrap_or_default()
    }

    fn watch(self: &Arc<Self>, lag: usize, note: Note) -> Watch {
        Watch { lookout: self.clone(), lag, state: Mutex::new((note, false)) }
    }
}

impl Watch {
    pub fn note(&self) -> Note {
        lock(&self.state).0
    }

    /// For a connection that this listener has just accepted.
    pub fn of_connection(&self) -> Self {
        self.lookout.watch(CONNECTION_LAG, self.note())
    }

    /// Call it before each read. A socket that is never found empty keeps up too, unless time has
    /// jumped: otherwise a client that is always ahead of the node would be shut out.
    pub fn look(&self) {
        let (later, (note, was_empty)) = (self.lookout.ago(self.lag), &mut *lock(&self.state));
        if (std::mem::take(was_empty) || later.jumps == note.jumps) && later.at > note.at {
            *note = later;
        }
    }

    /// Call it when a read has to wait. The runtime also makes a task wait that has had its turn.
    pub fn found_empty(&self) {
        lock(&self.state).1 = tokio::task::coop::has_budget_remaining();
    }

    /// What arrives may not be read at once.
    pub fn look_away(&self) {
        lock(&self.state).1 = false;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    /// A machine whose clock shows nothing but its ticks.
    #[derive(Default)]
    struct Machine {
        lookout: Arc<Lookout>,
        time: Time,
        now: Moment,
    }

    impl Machine {
        fn run(&mut self, ticks: usize) {
            for _ in 0..ticks {
                (self.time, self.now) = (self.time + TICK, self.now + TICK);
                self.lookout.note(self.time, self.now);
            }
        }

        fn age_of_read(&self, watch: &Watch) -> Duration {
            watch.look();
            self.time.since(watch.note().time)
        }
    }

    #[test]
    fn what_lay_in_a_socket_through_a_pause_is_old_however_late_it_is_read() {
        let mut machine = Machine::default();
        let watch = machine.lookout.watch(CONNECTION_LAG, Note::default());
        machine.run(20);
        watch.found_empty();
        machine.time = machine.time + HOUR;
        for ticks in [2, 100] {
            machine.run(ticks);
            assert!(machine.age_of_read(&watch) > HOUR);
        }
        watch.found_empty();
        assert!(machine.age_of_read(&watch) <= 10 * TICK);
    }

    #[test]
    fn neither_an_idle_connection_nor_one_that_is_never_empty_grows_old() {
        let mut machine = Machine::default();
        let [idle, busy] = [(); 2].map(|()| machine.lookout.watch(CONNECTION_LAG, Note::default()));
        idle.found_empty();
        machine.run(1_000);
        assert!([idle, busy].iter().all(|watch| machine.age_of_read(watch) <= 10 * TICK));
    }
}
