//! The indexer's thread: gives each of the node's controllers a shard, and holds them to their budget.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use hopwire_directory::CatalogVersion;
use hopwire_indexer::{Plan, Question, Refusal, Shard, Share, Wanted, shares_to_drop};
use hopwire_machine::memory::INDEX_DIVISOR;
use hopwire_model::{HistoryId, KeyRange, NodeId};
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, timeout_at};
use tracing::warn;

use super::answering::answer;
use super::following::Follower;
use super::replay::Replays;
use super::source::Source;
use super::{Indexing, Questions, plan, send};
use crate::host::Host;
use hopwire_machine::clock;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// While nothing is indexed or watched. A question brings the review forward.
const IDLE_REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A share of an index that was too large may have shrunk.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(10 * 60);
const BUILDERS: usize = 4;
/// Of the indexes' memory, and on top of it: for recent changes, and for replayed ones.
const CHANGES_DIVISOR: usize = 4;
const REPLAYED_DIVISOR: usize = 8;

struct Keeper {
    source: Source,
    index_bytes_max: usize,
    /// What the deployed programs want, and the deployment as of which they do.
    declared: (Plan, CatalogVersion),
    /// The same, without the shares that are too large.
    plan: Rc<Plan>,
    too_large_until: BTreeMap<Share, Instant>,
    running: Vec<Running>,
    builders: Rc<Semaphore>,
    replays: Rc<Replays>,
}

struct Running {
    keys: KeyRange,
    follower: Rc<Follower>,
    task: JoinHandle<()>,
}

/// The thread ends when the pool stops. `index_bytes` is the budget of all indexes together.
pub fn start(
    host: Arc<Host>,
    questions: Questions,
    index_bytes: Option<u64>,
    node_bytes: u64,
) -> io::Result<()> {
    let index_bytes_max = index_bytes.unwrap_or(node_bytes / INDEX_DIVISOR) as usize;
    let runtime = Builder::new_current_thread().enable_time().build()?;
    let run = move || {
        let source = Source::new(host);
        let keeper = Keeper {
            replays: Replays::new(source.clone(), index_bytes_max / REPLAYED_DIVISOR).into(),
            source,
            index_bytes_max,
            declared: Default::default(),
            plan: Rc::default(),
            too_large_until: BTreeMap::new(),
            running: Vec::new(),
            builders: Semaphore::new(BUILDERS).into(),
        };
        LocalSet::new().block_on(&runtime, keeper.run(questions));
    };
    thread::Builder::new().name("indexer".into()).spawn(run).map(drop)
}

impl Keeper {
    async fn run(mut self, mut questions: Questions) {
        while !self.source.host.pool.is_stopping() {
            self.review();
            let is_idle = *self.plan == Plan::default();
            let next = Instant::now() + if is_idle { IDLE_REVIEW_EVERY } else { REVIEW_EVERY };
            while let Ok(Some((from, number, question))) = timeout_at(next, questions.recv()).await
            {
                if is_idle {
                    self.review();
                }
                self.begin_answer(from, number, question);
                if is_idle || Instant::now() >= next {
                    break;
                }
            }
        }
    }

    fn begin_answer(&self, from: NodeId, number: u64, Question { ranges, wanted }: Question) {
        let follower_of = |keys| match &*wanted {
            Wanted::Page { index, .. }
                if self.too_large_until.contains_key(&Share::whole(*index)) =>
            {
                Err(Refusal::TooLarge)
            }
            _ => {
                let running = self.running.iter().find(|running| running.keys == keys);
                running.map(|running| running.follower.clone()).ok_or(Refusal::NotHere)
            }
        };
        let followers = Vec::from_iter(ranges.into_iter().map(follower_of));
        let (host, replays) = (self.source.host.clone(), self.replays.clone());
        spawn_local(async move {
            if let Some(reply) = answer(&wanted, &followers, &replays).await {
                send(&host, from, Indexing::Reply(number, reply));
            }
        });
    }

    fn review(&mut self) {
        let (me, catalog) = {
            let view = self.source.host.node.view(clock::now);
            (view.me, view.catalog().clone())
        };
        if self.declared.1 != catalog.last_deployment() {
            self.declared = (plan(&catalog), catalog.last_deployment());
        }
        self.enforce_budgets();
        let plan = self.declared.0.clone().without(self.too_large_until.keys().cloned().collect());
        let placement = catalog.placement();
        let is_needed = plan != Plan::default();
        let here =
            placement.controllers().filter(|&it| is_needed && placement.replicas(it).hosts(me));
        let ranges = Vec::from_iter(here.map(|it| placement.range(it)));
        let is_new_plan = plan != *self.plan;
        if is_new_plan || !self.running.iter().map(|it| it.keys).eq(ranges.iter().copied()) {
            self.plan = plan.into();
            self.restart(&ranges);
        }
    }

    /// Every shard is followed afresh from where it is, since reads that are under way may be for
    /// other kinds or other keys.
    fn restart(&mut self, ranges: &[KeyRange]) {
        let before = std::mem::take(&mut self.running);
        before.iter().for_each(|running| running.task.abort());
        for &keys in ranges {
            let follower = match before.iter().find(|running| running.keys.includes(keys)) {
                Some(same) if same.keys == keys => same.follower.clone(),
                Some(whole) => Follower::new(whole.follower.shard.borrow().part(keys)).into(),
                None => {
                    let Some(now) = self.source.passed_time() else { continue };
                    Follower::new(Shard::new(keys, HistoryId::cut_at(now), rand::random())).into()
                }
            };
            let (source, plan) = (self.source.clone(), self.plan.clone());
            let (own, builders) = (Rc::<Follower>::clone(&follower), self.builders.clone());
            let task = spawn_local(async move { own.run(&source, &plan, &builders).await });
            self.running.push(Running { keys, follower, task });
        }
    }

    fn enforce_budgets(&mut self) {
        let shards = || self.running.iter().map(|running| running.follower.shard.borrow_mut());
        let log_bytes_max = self.index_bytes_max / CHANGES_DIVISOR / self.running.len().max(1);
        shards().for_each(|mut shard| shard.log.shrink_to(log_bytes_max));

        let bytes_of = |index| shards().map(|shard| shard.bytes_of(index)).sum::<usize>();
        let total: usize = self.plan.indexes.iter().map(|index| bytes_of(index.id)).sum();
        let declared =
            |share: &Share| self.declared.0.indexes.iter().find(|it| it.id == share.index);
        self.too_large_until
            .retain(|share, until| *until > Instant::now() && declared(share).is_some());
        if total > self.index_bytes_max {
            let borrowed = Vec::from_iter(shards());
            let shards = Vec::from_iter(borrowed.iter().map(|shard| &**shard));
            let until = Instant::now() + TRY_AGAIN_AFTER;
            for (share, bytes) in shares_to_drop(&self.plan, &shards, self.index_bytes_max) {
                warn!(
                    kind = declared(&share).map(|index| index.kind.as_str()),
                    member = share.member(),
                    bytes,
                    "indexes are over this node's budget, so it drops the largest share; raise --index-memory"
                );
                self.too_large_until.insert(share, until);
            }
        }

        let metrics = &self.source.host.metrics;
        let changes = shards().map(|shard| shard.log.bytes()).sum::<usize>() + self.replays.bytes();
        metrics.index_memory_bytes.set(total as i64);
        metrics.watch_memory_bytes.set(changes as i64);
        metrics.indexes_too_large.set(self.too_large_until.len() as i64);
    }
}
