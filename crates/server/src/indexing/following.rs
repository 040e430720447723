//! Keeps one shard up to date with its controller, and builds its new indexes.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use hopwire_indexer::{ChangeLog, Plan, Shard};
use hopwire_model::{HistoryId, Time};
use hopwire_protocol::Failure;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::source::{Batch, Source, is_unreadable};

/// How often a shard reads new entries unasked. A controller's three shards choose the same cuts, so
/// its leader closes one timestamp for them all.
const TICK: Duration = Duration::from_millis(100);
/// The same, while nothing changes and nobody watches.
const IDLE_TICK: Duration = Duration::from_secs(2);
const BUSY_FOR: Duration = Duration::from_secs(10);
/// A cut is final only when the votes below it are decided, which takes several ticks on long links.
const READS_AT_ONCE: usize = 16;
/// For each read that is under way, the next waits this long, and so serves more pages.
const SPACING: Duration = Duration::from_millis(3);
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Follower {
    pub shard: RefCell<Shard>,
    /// The latest cut that anyone waits for.
    wanted: Cell<HistoryId>,
    busy_until: Cell<Instant>,
    has_demand: Notify,
    has_advanced: Notify,
}

/// What one read has brought.
struct Step {
    batch: Batch,
    /// The readers of a destroyed object could not be read.
    has_gap_for_watchers: bool,
}

impl Follower {
    pub fn new(shard: Shard) -> Self {
        Self {
            wanted: shard.through().into(),
            shard: shard.into(),
            busy_until: Instant::now().into(),
            has_demand: Notify::new(),
            has_advanced: Notify::new(),
        }
    }

    pub fn through(&self) -> HistoryId {
        self.shard.borrow().through()
    }

    /// Has it read up to `cut` now, and not at the next tick.
    pub fn hurry_to(&self, cut: HistoryId) {
        if cut > self.wanted.get() {
            self.wanted.set(cut);
            self.has_demand.notify_one();
        }
    }

    pub fn stay_busy(&self) {
        if self.busy_until.replace(Instant::now() + BUSY_FOR) <= Instant::now() {
            self.has_demand.notify_one();
        }
    }

    pub async fn wait_until(&self, suffices: impl Fn(HistoryId) -> bool) {
        while !suffices(self.through()) {
            self.has_advanced.notified().await;
        }
    }

    /// Never ends. `builders` bounds how many of a node's shards list objects at once.
    pub async fn run(&self, source: &Source, plan: &Plan, builders: &Semaphore) {
        loop {
            self.shard.borrow_mut().adopt(plan);
            let building = async {
                self.build(source, builders).await;
                std::future::pending().await
            };
            let failure = tokio::select! {
                failure = self.follow(source, plan) => failure,
                never = building => never,
            };
            warn!(%failure, "the indexer cannot read recent entries, and begins again");
            sleep(IDLE_TICK).await;
            let now = HistoryId::cut_at(source.passed_time().unwrap_or_default());
            let (keys, after) = (self.shard.borrow().keys(), now.max(self.through()));
            self.shard.replace(Shard::new(keys, after, rand::random()));
        }
    }

    /// Returns once it has met entries that no replica can read.
    async fn follow(&self, source: &Source, plan: &Plan) -> Failure {
        let read =
            |after, until| async move { (until, self.read(source, plan, after, until).await) };
        let (mut reads, mut asked, mut asked_at) =
            (FuturesOrdered::new(), self.through(), Instant::now());
        loop {
            let mut pause = self.tick(source);
            if self.wanted.get() > asked && reads.len() < READS_AT_ONCE {
                let wait = (SPACING * reads.len() as u32).saturating_sub(asked_at.elapsed());
                if wait.is_zero() {
                    reads.push_back(read(asked, self.wanted.get()));
                    (asked, asked_at) = (self.wanted.get(), Instant::now());
                } else {
                    pause = pause.min(wait);
                }
            }
            let (until, step) = tokio::select! {
                Some(done) = reads.next() => done,
                () = self.has_demand.notified() => continue,
                () = sleep(pause) => continue,
            };
            match step {
                Ok(step) => self.apply(&step, plan),
                Err(failure) if is_unreadable(&failure) => return failure,
                Err(_) => sleep(RETRY_AFTER).await,
            }
            if self.through() < until {
                reads.push_front(read(self.through(), until));
            }
        }
    }

    /// Wants the latest cut on the grid, and says how long it is to the next.
    fn tick(&self, source: &Source) -> Duration {
        let tick = if Instant::now() < self.busy_until.get() { TICK } else { IDLE_TICK };
        let Some(Time(passed)) = source.passed_time() else { return TICK };
        let beyond = passed % tick.as_nanos() as u64;
        self.wanted.set(self.wanted.get().max(HistoryId::cut_at(Time(passed - beyond))));
        tick - Duration::from_nanos(beyond)
    }

    async fn read(
        &self,
        source: &Source,
        plan: &Plan,
        after: HistoryId,
        until: HistoryId,
    ) -> Result<Step, Failure> {
        let keys = self.shard.borrow().keys();
        let mut batch = source.changes(keys, plan.kinds(), (after, until)).await?;
        match source.add_former_states(&mut batch.changes, &plan.audiences).await {
            Err(failure) if !is_unreadable(&failure) => Err(failure),
            added => Ok(Step { batch, has_gap_for_watchers: added.is_err() }),
        }
    }

    fn apply(&self, Step { batch, has_gap_for_watchers }: &Step, plan: &Plan) {
        let mut shard = self.shard.borrow_mut();
        shard.apply(&batch.changes, batch.through);
        if *has_gap_for_watchers {
            // Watchers must then replay this span, and are told if that fails too. Indexes go on.
            shard.log = ChangeLog::new(plan.audiences.clone(), batch.through);
        }
        if !batch.changes.is_empty() {
            self.stay_busy();
        }
        self.has_advanced.notify_waiters();
    }

    async fn build(&self, source: &Source, builders: &Semaphore) {
        loop {
            let turn = builders.acquire().await;
            let Some((index, after)) = self.shard.borrow_mut().begin_listing() else { return };
            let keys = self.shard.borrow().keys();
            let listed = source.list((keys, &index.kind), after, self.through()).await;
            drop(turn);
            match listed {
                Ok((living, end)) => self.shard.borrow_mut().take_listed(index.id, &living, end),
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }
}
