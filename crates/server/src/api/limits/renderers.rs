//! Keeps the work on large answers off the threads that serve clients.
//!
//! A caller has one piece of it under way at a time, so callers take turns at the few threads.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use hopwire_model::Caller;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::api::problem::{Code, Problem};

const THREADS_MIN: usize = 2;
/// It takes no longer to render than to hand over.
const SMALL_BYTES: usize = 8 << 10;

pub struct Renderers {
    threads: Arc<Semaphore>,
    /// Entries stay: there are no more of them than tokens.
    lines: Mutex<HashMap<Caller, Arc<Semaphore>>>,
}

impl Renderers {
    pub fn new(node_threads: usize) -> Self {
        let threads = Arc::new(Semaphore::new(THREADS_MIN.max(node_threads / 4)));
        Self { threads, lines: Mutex::default() }
    }

    /// `held` is kept until `work` has ended, even if nobody waits for it any more.
    pub async fn run<T: Send + 'static>(
        &self,
        caller: &Caller,
        bytes: usize,
        deadline: Instant,
        held: impl Send + 'static,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        if bytes <= SMALL_BYTES {
            return Ok(work());
        }
        let new_line = || Arc::new(Semaphore::new(1));
        let line = self.lines.lock().entry(caller.clone()).or_insert_with(new_line).clone();
        let turn =
            async { (line.acquire_owned().await, self.threads.clone().acquire_owned().await) };
        let turn = timeout_at(deadline, turn).await.map_err(|_| {
            Code::Overloaded
                .because("this node has more large answers to write than it can in time; ask for fewer at once")
        })?;
        let done = tokio::task::spawn_blocking(move || {
            let _kept = (turn, held);
            work()
        });
        done.await.map_err(|_| Code::NotReady.because("this node is stopping; try another"))
    }
}
