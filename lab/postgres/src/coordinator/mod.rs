//! The application server that stands in the client's region, and settles a trade in three steps.
//!
//! 1. **Quote.** It reads the two parties' rates, and the order, from its own region's replicas.
//! 2. **Prepare.** It sends each primary `BEGIN`, that shard's calls and `PREPARE TRANSACTION` in
//!    one flight, to all at once. The calls check the quote again under locks.
//! 3. **Finish.** A trade is committed once every shard has prepared it on a quorum, so the client
//!    is answered then, and `COMMIT PREPARED` follows. There is no record of the decision: a
//!    prepared transaction's name lists the shards, so recovery could ask them.
//!
//! No step is ever abandoned once it is sent, so each trade's outcome is known.

mod attempt;
mod legs;
mod pools;
mod quote;
mod session;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use hopwire_bench::job::{FirmNo, Object, Population};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::cluster::Cluster;
use attempt::Attempt;
pub use legs::Request;
pub use pools::Pools;
pub use session::Failure;

/// How many of one region's trades may be at a hot row together. It is enough that one is always
/// waiting there. The rest wait here, where they hold no connection and no other lock.
const TURNS_PER_HOT_ROW: usize = 3;

/// How a shard that is only read takes part. Its vote must be in before the trade is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Readers {
    /// It locks before the others are asked, and writes nothing: less CPU
    Hold,
    /// It prepares along with the others: one round trip less
    Prepare,
}

pub struct Coordinator {
    population: Arc<Population>,
    shards: Vec<Pools>,
    readers: Readers,
    turns: Mutex<BTreeMap<(u8, Object), Arc<Semaphore>>>,
    breakage: OnceLock<String>,
}

impl Coordinator {
    pub async fn connect(
        cluster: &Cluster,
        population: Arc<Population>,
        connections: usize,
        readers: Readers,
    ) -> Result<Self> {
        let open = |shard| Pools::open(shard, connections, readers == Readers::Hold);
        let shards = try_join_all(cluster.shards.iter().map(open)).await?;
        Ok(Self { population, shards, readers, turns: Mutex::default(), breakage: OnceLock::new() })
    }

    /// Calls `answer` with the outcome and the number of attempts as soon as it is safe to.
    /// Returns when the shards have been told too.
    pub async fn settle(
        &self,
        request: &Request,
        give_up: Instant,
        answer: impl FnOnce(Result<(), Failure>, u8),
    ) {
        for number in 1..=u8::MAX {
            let mut attempt = Attempt::new(self, request, number, give_up);
            let outcome = attempt.decide().await;
            let may_retry = Instant::now() < give_up && number < u8::MAX;
            if may_retry && matches!(outcome, Err(Failure::Contended)) {
                attempt.finish(false).await;
                continue;
            }
            let committed = outcome.is_ok();
            self.note_breakage(&outcome);
            answer(outcome, number);
            return attempt.finish(committed).await;
        }
    }

    /// Fails if any server or connection ever did.
    pub fn require_unbroken(&self) -> Result<()> {
        match self.breakage.get() {
            Some(cause) => bail!("PostgreSQL failed during the run: {cause}"),
            None => Ok(()),
        }
    }

    fn note_breakage(&self, outcome: &Result<(), Failure>) {
        if let Err(Failure::Broken(cause)) = outcome {
            self.breakage.get_or_init(|| cause.clone());
        }
    }

    fn turns(&self, region: u8, hot_row: Object) -> Arc<Semaphore> {
        let mut turns = self.turns.lock().expect("nothing panics with it held");
        let fresh = || Arc::new(Semaphore::new(TURNS_PER_HOT_ROW));
        turns.entry((region, hot_row)).or_insert_with(fresh).clone()
    }

    fn pools(&self, firm: FirmNo) -> &Pools {
        &self.shards[usize::from(self.population.controller(firm))]
    }
}
