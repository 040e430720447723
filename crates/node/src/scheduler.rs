//! Mailboxes, timers, and the queue of tasks that want a thread.
//!
//! A task is in that queue or in its turn at most once, so its turns never overlap. Whatever arrives
//! meanwhile waits for the next, which is how batches grow with the load.

use std::collections::{BTreeSet, VecDeque};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use hopwire_model::Moment;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId(pub usize);

impl TaskId {
    /// It goes ahead of the others, so that a node with long queues still says so, and answers pings.
    pub const URGENT: Self = Self(0);
}

pub struct Scheduler<I> {
    /// Each is made when it is first needed.
    mailboxes: Box<[OnceLock<Box<Mailbox<I>>>]>,
    agenda: CachePadded<Mutex<Agenda>>,
    /// Copies of what the agenda says, which every thread asks after every turn.
    ready: CachePadded<AtomicUsize>,
    next_timer: CachePadded<AtomicU64>,
}

#[repr(align(128))]
struct Mailbox<I> {
    inner: Mutex<Inbox<I>>,
    /// Since when it has wanted a turn, or `u64::MAX`.
    waiting_since: AtomicU64,
    /// How long it waited for the turn that it is in, or for the last if it wants another.
    last_wait_nanos: AtomicU64,
}

struct Inbox<I> {
    inputs: Vec<I>,
    /// It is in the queue or in its turn.
    is_active: bool,
    wants_a_turn: bool,
}

struct Agenda {
    ready: VecDeque<TaskId>,
    timers: BTreeSet<(Moment, TaskId)>,
    /// By task. `Moment::MAX` for none.
    armed: Vec<Moment>,
}

impl<I> Scheduler<I> {
    pub fn new(tasks: usize) -> Self {
        let agenda = Agenda { ready: VecDeque::new(), timers: BTreeSet::new(), armed: Vec::new() };
        Self {
            mailboxes: (0..tasks).map(|_| OnceLock::new()).collect(),
            agenda: Mutex::new(agenda).into(),
            ready: CachePadded::default(),
            next_timer: AtomicU64::new(u64::MAX).into(),
        }
    }

    /// Without an input, it only gets the task a turn.
    pub fn post(&self, task: TaskId, inputs: impl IntoIterator<Item = I>, now: Moment) {
        if self.deposit(task, inputs, now) {
            self.make_ready(&[task]);
        }
    }

    /// The first half of [`Self::post`]. If it returns true, [`Self::make_ready`] must follow.
    #[must_use]
    pub fn deposit(&self, task: TaskId, inputs: impl IntoIterator<Item = I>, now: Moment) -> bool {
        let mailbox = self.mailbox(task);
        let mut inbox = mailbox.inner.lock();
        inbox.inputs.extend(inputs);
        if !std::mem::replace(&mut inbox.wants_a_turn, true) {
            mailbox.waiting_since.store(now.0, Relaxed);
        }
        !std::mem::replace(&mut inbox.is_active, true)
    }

    pub fn make_ready(&self, tasks: &[TaskId]) {
        if !tasks.is_empty() {
            self.change_agenda(|Agenda { ready, .. }| {
                for &task in tasks {
                    if task == TaskId::URGENT { ready.push_front(task) } else { ready.push_back(task) }
                }
            });
        }
    }

    pub fn fire_timers(&self, now: Moment) {
        while now >= self.next_timer() {
            let fired = self.change_agenda(|agenda| {
                let (due, task) = agenda.timers.first().copied().filter(|&(due, _)| due <= now)?;
                agenda.arm(task, Moment::MAX);
                Some((due, task))
            });
            fired.into_iter().for_each(|(due, task)| self.post(task, None, due));
        }
    }

    /// `choose` picks one of so many that are ready. Follow with [`Self::take_inputs`] and
    /// [`Self::end_turn`].
    pub fn begin_turn(&self, choose: impl FnOnce(usize) -> usize) -> Option<TaskId> {
        if self.ready() == 0 {
            return None;
        }
        self.change_agenda(|Agenda { ready, .. }| match ready.len() {
            0 => None,
            count => ready.remove(choose(count)),
        })
    }

    /// `inputs` must be empty, and its allocation is used again.
    pub fn take_inputs(&self, task: TaskId, inputs: &mut Vec<I>, now: Moment) {
        let mailbox = self.mailbox(task);
        let mut inbox = mailbox.inner.lock();
        std::mem::swap(&mut inbox.inputs, inputs);
        inbox.wants_a_turn = false;
        let since = mailbox.waiting_since.swap(u64::MAX, Relaxed);
        mailbox.last_wait_nanos.store(now.0.saturating_sub(since), Relaxed);
    }

    pub fn end_turn(&self, task: TaskId, wakeup: Moment) {
        // Before another thread can begin the next turn, whose wakeup this must not replace.
        self.change_agenda(|agenda| agenda.arm(task, wakeup));
        let mut inbox = self.mailbox(task).inner.lock();
        inbox.is_active = inbox.wants_a_turn;
        if inbox.is_active {
            drop(inbox);
            self.change_agenda(|agenda| agenda.ready.push_back(task));
        } else {
            self.mailbox(task).last_wait_nanos.store(0, Relaxed);
        }
    }

    pub fn discard_inputs(&self, task: TaskId) {
        self.mailbox(task).inner.lock().inputs.clear();
    }

    pub fn ready(&self) -> usize {
        self.ready.load(SeqCst)
    }

    pub fn next_timer(&self) -> Moment {
        Moment(self.next_timer.load(SeqCst))
    }

    /// How long `task`'s inputs are waiting. For one that never gets a break, that is a whole turn.
    pub fn wait(&self, task: TaskId, now: Moment) -> Duration {
        let Mailbox { waiting_since, last_wait_nanos, .. } = self.mailbox(task);
        let last = Duration::from_nanos(last_wait_nanos.load(Relaxed));
        now.since(Moment(waiting_since.load(Relaxed))).max(last)
    }

    fn mailbox(&self, task: TaskId) -> &Mailbox<I> {
        self.mailboxes[task.0].get_or_init(|| {
            Box::new(Mailbox {
                inner: Inbox { inputs: Vec::new(), is_active: false, wants_a_turn: false }.into(),
                waiting_since: u64::MAX.into(),
                last_wait_nanos: 0.into(),
            })
        })
    }

    fn change_agenda<T>(&self, change: impl FnOnce(&mut Agenda) -> T) -> T {
        let mut agenda = self.agenda.lock();
        let result = change(&mut agenda);
        // A store would take the line from every core, even if it changed nothing.
        if self.ready() != agenda.ready.len() {
            self.ready.store(agenda.ready.len(), SeqCst);
        }
        let next_timer = agenda.timers.first().map_or(Moment::MAX, |&(due, _)| due);
        if self.next_timer() != next_timer {
            self.next_timer.store(next_timer.0, SeqCst);
        }
        result
    }
}

impl Agenda {
    fn arm(&mut self, task: TaskId, due: Moment) {
        self.armed.resize(self.armed.len().max(task.0 + 1), Moment::MAX);
        let before = std::mem::replace(&mut self.armed[task.0], due);
        if before != due {
            self.timers.remove(&(before, task));
            self.timers.extend((due < Moment::MAX).then_some((due, task)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    const TASK: TaskId = TaskId(0);

    #[test]
    fn a_timer_that_fires_during_a_turn_gets_the_task_another() {
        let scheduler = Scheduler::<()>::new(1);
        scheduler.post(TASK, None, Moment(0));
        for wakeup in [Moment(5), Moment::MAX] {
            assert_eq!(scheduler.begin_turn(|_| 0), Some(TASK));
            scheduler.take_inputs(TASK, &mut Vec::new(), Moment(0));
            scheduler.fire_timers(Moment(9));
            assert_eq!(scheduler.begin_turn(|_| 0), None);
            scheduler.end_turn(TASK, wakeup);
            scheduler.post(TASK, None, Moment(1));
        }
        assert_eq!((scheduler.ready(), scheduler.next_timer()), (1, Moment::MAX));
    }

    #[test]
    fn racing_threads_lose_no_input_and_never_share_a_turn() {
        let scheduler = Scheduler::new(1);
        let (is_in_turn, sum) = (AtomicBool::new(false), AtomicU64::new(0));
        let post_and_work = || {
            for input in 1..=10_000 {
                scheduler.post(TASK, Some(input), Moment(0));
                while let Some(task) = scheduler.begin_turn(|_| 0) {
                    assert!(!is_in_turn.swap(true, SeqCst));
                    let mut inputs = Vec::new();
                    scheduler.take_inputs(task, &mut inputs, Moment(0));
                    sum.fetch_add(inputs.iter().sum(), SeqCst);
                    is_in_turn.store(false, SeqCst);
                    scheduler.end_turn(task, Moment::MAX);
                }
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(post_and_work))));
        assert_eq!(sum.into_inner(), 4 * 50_005_000);
    }
}
