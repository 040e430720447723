//! The queue in front of admission, where a request waits before it has cost the cluster anything.
//!
//! The node sets a threshold, and a request's priority worsens with each that its caller has open.
//! One that does not pass waits behind its caller's others, for a limited time. So a burst or a
//! failover costs time and no refusals. It waits here because here no timeout is running: inside
//! the node, a long wait makes work be repeated.
//!
//! A threshold for only a few controllers holds back only the requests that the node has sent back
//! for meeting one. Were they let in again before they pass, each would run its program many times.
//!
//! [`CallerRecord`] has the rules for priorities, for how long a request waits, and for closing a queue.
//! A node that has stepped aside keeps no queue, since its clients can turn to another.

mod share;
mod slow_start;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::Caller;
use hopwire_node::{CallerRecord, Priority, Threshold};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use self::share::Share;
pub use self::slow_start::SlowStart;
use crate::api::problem::{Code, Problem};

const PATIENCE: Duration = CallerRecord::PATIENCE;
/// For a request that the node sent back, so that whatever was full can drain.
const PAUSE_AFTER_RETURN: Duration = Duration::from_millis(20);

pub struct AdmissionQueue {
    threshold: Box<dyn Fn() -> Option<Threshold> + Send + Sync>,
    slow_start: Arc<SlowStart>,
    /// Entries stay: there are no more of them than tokens.
    shares: RwLock<HashMap<Caller, Arc<Share>>>,
}

/// One request's efforts to be admitted.
pub struct Applicant<'a> {
    queue: &'a AdmissionQueue,
    share: Arc<Share>,
    open: Option<OpenRequest>,
    deadline: Instant,
    timeout: Duration,
    /// In the queue. Time inside the node does not count, for a failover says nothing of the load.
    waited: Duration,
    was_sent_back: bool,
}

/// An admitted request counts as open until the last clone of this is dropped.
#[derive(Clone)]
pub struct OpenRequest {
    _counted: Arc<Counted>,
}

struct Counted {
    share: Arc<Share>,
    slow_start: Arc<SlowStart>,
}

/// The terms on which a request goes to the node.
#[derive(Clone, Copy)]
pub struct Admitted {
    pub priority: Priority,
    /// What is left of the caller's.
    pub timeout: Duration,
}

impl AdmissionQueue {
    pub fn new(
        slow_start: SlowStart,
        threshold: impl Fn() -> Option<Threshold> + Send + Sync + 'static,
    ) -> Self {
        let (threshold, slow_start) = (Box::new(threshold), Arc::new(slow_start));
        Self { threshold, slow_start, shares: RwLock::default() }
    }

    pub fn apply(&self, caller: &Caller, timeout: Duration) -> Applicant<'_> {
        let known = self.shares.read().get(caller).cloned();
        let share =
            known.unwrap_or_else(|| self.shares.write().entry(caller.clone()).or_default().clone());
        let (deadline, waited) = (Instant::now() + timeout, Duration::ZERO);
        Applicant {
            queue: self,
            share,
            open: None,
            deadline,
            timeout,
            waited,
            was_sent_back: false,
        }
    }
}

impl Applicant<'_> {
    pub async fn admit(&mut self) -> Result<Admitted, Problem> {
        let (priority, threshold) = (self.share.next_priority(), (self.queue.threshold)());
        // It takes no room from those that wait.
        let behind = threshold.filter(|_| self.share.has_a_queue());
        let priority = behind.map_or(priority, |it| priority.max(it.priority));
        if self.passes(priority, threshold) && self.queue.slow_start.has_room(self.share.open_now())
        {
            return Ok(self.open(priority));
        }
        self.wait(Duration::ZERO).await
    }

    pub fn open_request(&self) -> OpenRequest {
        self.open.clone().expect("it has been admitted")
    }

    /// After the node has refused it all the same.
    pub async fn admit_again(&mut self) -> Result<Admitted, Problem> {
        (self.open, self.was_sent_back) = (None, true);
        self.wait(PAUSE_AFTER_RETURN).await
    }

    async fn wait(&mut self, pause: Duration) -> Result<Admitted, Problem> {
        if (self.queue.threshold)().is_some_and(|it| it.is_aside && it.is_for_all) {
            let why =
                "this node has stepped aside, and has all the work that it can do; ask another";
            return Err(Code::NotReady.because(why));
        }
        // Boxed, so that the future of every request does not carry room for it.
        if !self.share.is_closed()
            && let Some(priority) = Box::pin(self.await_turn(pause)).await
        {
            return Ok(self.open(priority));
        }
        let seconds = self.share.note_refusal(self.waited);
        let why = "the cluster has more work than it can finish in time; send again later";
        Err(Code::Overloaded.because(why).retry_after(seconds))
    }

    async fn await_turn(&mut self, pause: Duration) -> Option<Priority> {
        let (joined, halfway) = (Instant::now(), self.deadline - self.timeout / 2);
        let until = halfway.min(joined + PATIENCE.saturating_sub(self.waited));
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let (queue, share) = (self.queue, &self.share);
        let try_priority = || {
            let priority = share.next_priority();
            (self.passes(priority, (queue.threshold)())
                && queue.slow_start.has_room(share.open_now()))
            .then_some(priority)
        };
        let priority = share.wait(try_priority, until).await;
        self.waited += joined.elapsed();
        priority
    }

    fn passes(&self, priority: Priority, threshold: Option<Threshold>) -> bool {
        let binding = threshold.filter(|it| it.is_for_all || self.was_sent_back);
        priority.passes(binding.map(|it| it.priority))
    }

    fn open(&mut self, priority: Priority) -> Admitted {
        let (share, slow_start) = (self.share.clone(), self.queue.slow_start.clone());
        share.open();
        slow_start.open();
        self.open = Some(OpenRequest { _counted: Arc::new(Counted { share, slow_start }) });
        Admitted { priority, timeout: self.deadline - Instant::now() }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.share.close();
        self.slow_start.close();
    }
}
