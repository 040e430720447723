//! A pool that runs closures.

use std::collections::{HashSet, VecDeque};
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::sync::mpsc;

use super::*;
use crate::batching::Deadline;

const PATIENCE: Duration = Duration::from_secs(30);

pub type Turn = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Turns {
    waiting: Mutex<VecDeque<Turn>>,
    /// These become runnable when the timer fires.
    timed: Mutex<Vec<Turn>>,
    timer_due: Deadline,
    batch_due: Deadline,
    on_flush: Mutex<Option<Turn>>,
    on_read: Mutex<Option<Turn>>,
}

impl Job for Turns {
    type Worker = ();

    fn worker(&self) {}

    fn read(&self, (): &mut (), _: SocketId) {
        self.on_read.lock().take().into_iter().for_each(|read| read());
    }

    fn fire_timers(&self, now: Moment) {
        if self.timer_due.take_if_due(now) {
            self.waiting.lock().extend(self.timed.lock().drain(..));
        }
    }

    fn work(&self, (): &mut ()) -> bool {
        self.fire_timers(clock::now());
        let turn = self.waiting.lock().pop_front();
        turn.map(|turn| turn()).is_some()
    }

    fn runnable(&self) -> usize {
        self.waiting.lock().len()
    }

    fn flush(&self, now: Moment) {
        if self.batch_due.take_if_due(now) {
            self.on_flush.lock().take().into_iter().for_each(|flush| flush());
        }
    }

    fn next_due(&self) -> Moment {
        self.batch_due.get().min(self.timer_due.get())
    }
}

pub struct Running {
    pub pool: Arc<Pool>,
    turns: Arc<Turns>,
}

impl Running {
    pub fn with_threads(threads: usize) -> Self {
        Self::at(Cadence::default(), threads)
    }

    fn at(cadence: Cadence, threads: usize) -> Self {
        let poller = Poller::new().unwrap().into();
        let pool = Pool::new(poller, cadence.into(), threads, 0, Counter::default());
        let running = Self { pool, turns: Arc::default() };
        running.pool.start(&running.turns).unwrap();
        running.await_sleep();
        running
    }

    fn await_sleep(&self) {
        while self.pool.awake.load(SeqCst) > 0 {
            thread::sleep(SLICE);
        }
    }

    /// They become runnable together, and are announced once.
    pub fn run(&self, turns: impl IntoIterator<Item = Turn>) {
        self.turns.waiting.lock().extend(turns);
        self.pool.announce(clock::now());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.pool.stop();
    }
}

/// A turn that lasts until the sender is dropped.
pub fn endless() -> (Turn, mpsc::Sender<()>) {
    let (end, ended) = mpsc::channel();
    (Box::new(move || while ended.recv().is_ok() {}), end)
}

/// A turn that says which thread ran it.
fn noticed() -> (Turn, mpsc::Receiver<thread::ThreadId>) {
    let (tell, told) = mpsc::channel();
    (Box::new(move || tell.send(thread::current().id()).unwrap()), told)
}

#[test]
fn no_announcement_is_lost_however_it_races_with_a_worker_going_to_sleep() {
    let running = Running::with_threads(2);
    for _ in 0..5_000 {
        let (turn, ran) = noticed();
        running.run([turn]);
        ran.recv_timeout(PATIENCE).unwrap();
    }
}

#[test]
fn a_long_turn_delays_neither_those_behind_it_nor_those_that_come_later() {
    let running = Running::with_threads(2);
    let ((long, _end), (behind, behind_ran), (later, later_ran)) =
        (endless(), noticed(), noticed());
    running.run([long, behind]);
    behind_ran.recv_timeout(PATIENCE).unwrap();
    running.run([later]);
    later_ran.recv_timeout(PATIENCE).unwrap();
}

#[test]
fn nor_does_one_that_a_timer_began() {
    let running = Running::with_threads(2);
    let ((long, _end), (behind, behind_ran)) = (endless(), noticed());
    running.turns.timed.lock().extend([long, behind]);
    running.turns.timer_due.lower_to(clock::now() + Duration::from_millis(100));
    running.run([]);
    behind_ran.recv_timeout(PATIENCE).unwrap();
}

#[test]
fn a_long_turn_does_not_hold_back_a_batch() {
    let running = Running::with_threads(2);
    let ((long, _end), (flush, flushed)) = (endless(), noticed());
    *running.turns.on_flush.lock() = Some(flush);
    running.turns.batch_due.lower_to(clock::now());
    running.run([long]);
    flushed.recv_timeout(PATIENCE).unwrap();
}

/// It is busy until the clock has caught up with its last review.
fn busy_for_an_hour() -> Cadence {
    let (cadence, mut now) = (Cadence::default(), clock::now() + Duration::from_secs(3600));
    while !cadence.is_busy() {
        cadence.note_work(1, now, now + SLICE);
        now = now + SLICE;
    }
    cadence
}

#[test]
fn a_busy_node_reads_its_sockets_during_a_long_turn_and_while_all_sleep() {
    let running = Running::at(busy_for_an_hour(), 2);
    let ((mut far, near), poller) = (UnixStream::pair().unwrap(), &running.pool.poller);
    let id = poller.new_socket_id();
    far.write_all(b"never taken").unwrap();
    let await_read = |watch: &dyn Fn() -> io::Result<()>| {
        let (read, was_read) = noticed();
        *running.turns.on_read.lock() = Some(read);
        watch().unwrap();
        was_read.recv_timeout(PATIENCE).unwrap();
    };
    await_read(&|| poller.watch(&near, id));
    for _ in 0..100 {
        let ((begin, began), (long, end)) = (noticed(), endless());
        running.run([Box::new(move || (begin(), long()).1) as Turn]);
        began.recv_timeout(PATIENCE).unwrap();
        (0..3).for_each(|_| await_read(&|| poller.watch_again(&near, id)));
        assert!(!poller.is_listening());
        drop(end);
        running.await_sleep();
        await_read(&|| poller.watch_again(&near, id));
    }
}

#[test]
fn a_backlog_draws_in_every_thread_and_a_trickle_does_not() {
    let running = Running::with_threads(8);
    let threads_used = |turns: Vec<mpsc::Receiver<_>>| {
        turns.iter().map(|ran| ran.recv_timeout(PATIENCE).unwrap()).collect::<HashSet<_>>().len()
    };
    let trickle = (0..8).map(|_| {
        thread::sleep(20 * SLICE);
        let (turn, ran) = noticed();
        running.run([turn]);
        ran
    });
    assert!(threads_used(trickle.collect()) <= 4);

    let (backlog, ran): (Vec<_>, Vec<_>) = (0..400).map(|_| noticed()).unzip();
    running.run(backlog.into_iter().map(|turn| -> Turn {
        Box::new(move || {
            thread::sleep(10 * SLICE);
            turn();
        })
    }));
    assert_eq!(threads_used(ran), 8);
}

#[test]
fn an_idle_pool_is_never_woken() {
    let running = Running::with_threads(4);
    thread::sleep(Duration::from_millis(200));
    assert_eq!(running.pool.wakeups.get(), 0);
}
