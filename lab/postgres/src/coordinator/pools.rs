//! The connections to one shard. All are opened before anything is measured.

use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::REGIONS;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::session::{Failure, Session};
use crate::cluster::Shard;

const QUOTING_SESSIONS: usize = 8;
const FINISHING_SESSIONS: usize = 16;
/// A far connection is busy for twice as long as a near one, and two regions share the pool.
const FAR_FACTOR: usize = 3;
/// Within a listener's backlog.
const OPENINGS_AT_ONCE: usize = 32;

pub struct Pools {
    home: u8,
    near: Route,
    far: Option<Route>,
    /// To each region's own server.
    nearest: Vec<Shared>,
}

/// One way to the primary. Each use has its own connections, so none can starve the next.
pub struct Route {
    pub reading: Exclusive,
    pub writing: Exclusive,
    pub finishing: Shared,
}

impl Pools {
    /// The `max_connections` that a server needs, with some to spare.
    pub fn connections_max(size: usize) -> usize {
        2 * size * (1 + FAR_FACTOR) + 4 * FINISHING_SESSIONS
    }

    pub async fn open(shard: &Shard, size: usize, readers_hold: bool) -> Result<Self> {
        let near = Route::open(shard.nearest(shard.home), size, readers_hold).await?;
        let far = match shard.primary_from_afar() {
            Some(port) => Some(Route::open(port, size * FAR_FACTOR, readers_hold).await?),
            None => None,
        };
        let mut nearest = Vec::new();
        for region in 0..REGIONS {
            nearest.push(Shared::open(shard.nearest(region), QUOTING_SESSIONS, "").await?);
        }
        Ok(Self { home: shard.home, near, far, nearest })
    }

    pub fn primary(&self, region: u8) -> &Route {
        self.far.as_ref().filter(|_| region != self.home).unwrap_or(&self.near)
    }

    pub fn nearest(&self, region: u8) -> Arc<Session> {
        self.nearest[usize::from(region)].least_busy()
    }
}

impl Route {
    async fn open(port: u16, size: usize, readers_hold: bool) -> Result<Self> {
        // Once all have prepared the outcome is fixed. A standby that takes over without the
        // COMMIT PREPARED can be told again, so locks need not be held for a second quorum.
        let local = "-c synchronous_commit=local";
        Ok(Self {
            reading: Exclusive::open(port, if readers_hold { size } else { 0 }).await?,
            writing: Exclusive::open(port, size).await?,
            finishing: Shared::open(port, FINISHING_SESSIONS, local).await?,
        })
    }
}

/// For single statements, which many trades pipeline on one connection.
pub struct Shared(Vec<Arc<Session>>);

impl Shared {
    async fn open(port: u16, size: usize, options: &str) -> Result<Self> {
        Ok(Self(open_sessions(port, size, options).await?.into_iter().map(Arc::new).collect()))
    }

    pub fn least_busy(&self) -> Arc<Session> {
        self.0.iter().min_by_key(|session| Arc::strong_count(session)).expect("not empty").clone()
    }
}

/// For transactions. The last to be returned is the next to be lent, while its caches are warm.
pub struct Exclusive {
    idle: Mutex<Vec<Session>>,
    permits: Semaphore,
}

pub struct Loan<'a> {
    session: Option<Session>,
    pool: &'a Exclusive,
    _permit: SemaphorePermit<'a>,
}

impl Exclusive {
    async fn open(port: u16, size: usize) -> Result<Self> {
        let idle = Mutex::new(open_sessions(port, size, "").await?);
        Ok(Self { idle, permits: Semaphore::new(size) })
    }

    pub async fn borrow(&self, give_up: Instant) -> Result<Loan<'_>, Failure> {
        let permit = timeout_at(give_up, self.permits.acquire()).await?.expect("never closed");
        Ok(Loan { session: self.idle().pop(), pool: self, _permit: permit })
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Session>> {
        self.idle.lock().expect("nothing panics with it held")
    }
}

impl Deref for Loan<'_> {
    type Target = Session;

    fn deref(&self) -> &Session {
        self.session.as_ref().expect("there is a session for each permit")
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.pool.idle().extend(self.session.take());
    }
}

async fn open_sessions(port: u16, count: usize, options: &str) -> Result<Vec<Session>> {
    let openings = stream::iter(0..count).map(|_| Session::open(port, options));
    openings.buffer_unordered(OPENINGS_AT_ONCE).try_collect().await
}
