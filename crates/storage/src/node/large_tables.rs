//! The tables of contents of old closed indexes that are too large for the block cache.
//!
//! Such a table grows with its controller, and every read at an old cut needs one. So the few that were
//! used last are kept whatever their size, at the cost of the heads, until they have been idle for a while.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use hopwire_model::{Moment, StoreResult};

use super::budget::{Budget, Charge, Use};
use super::cache::Key;
use super::lock;
use crate::format::contents::Contents;

/// A read may need two indexes. More are kept if together they are no larger than the block cache.
const ALWAYS_KEPT: usize = 2;
const KEPT_IDLE_FOR: Duration = Duration::from_secs(30);

/// The one that was used last is first.
#[derive(Default)]
pub struct LargeTables(Mutex<VecDeque<Kept>>);

struct Kept {
    key: Key,
    table: Arc<Table>,
    /// The first tick since it was used.
    idle_since: Option<Moment>,
}

#[derive(Default)]
struct Table {
    loaded: OnceLock<(Arc<Contents>, Charge)>,
    loading: Mutex<()>,
}

impl LargeTables {
    /// It never waits for a load.
    pub fn get(&self, key: Key) -> Option<Arc<Contents>> {
        touch(&mut lock(&self.0), key)?.contents()
    }

    /// Readers that want the same table wait for the one that came first.
    pub fn get_or_load(
        &self,
        key: Key,
        budget: &Arc<Budget>,
        load: impl FnOnce() -> StoreResult<Contents>,
    ) -> StoreResult<Arc<Contents>> {
        let table = {
            let mut all = lock(&self.0);
            touch(&mut all, key).unwrap_or_else(|| {
                all.push_front(Kept { key, table: Arc::default(), idle_since: None });
                all[0].table.clone()
            })
        };
        let _loading = lock(&table.loading);
        if let Some(contents) = table.contents() {
            return Ok(contents);
        }
        let contents = Arc::new(load()?);
        let charge = Charge::new(budget, Use::Filters, contents.memory_bytes());
        table.loaded.get_or_init(|| (contents.clone(), charge));
        self.shrink_to(budget.cache_bytes());
        Ok(contents)
    }

    fn shrink_to(&self, bytes_max: usize) {
        let (mut count, mut bytes) = (0, 0);
        lock(&self.0).retain(|kept| {
            let Some(contents) = kept.table.contents() else { return true };
            (count, bytes) = (count + 1, bytes + contents.memory_bytes());
            count <= ALWAYS_KEPT || bytes <= bytes_max
        });
    }

    pub fn forget_idle(&self, now: Moment) {
        lock(&self.0).retain_mut(|it| now.since(*it.idle_since.get_or_insert(now)) < KEPT_IDLE_FOR);
    }
}

impl Table {
    fn contents(&self) -> Option<Arc<Contents>> {
        self.loaded.get().map(|(contents, _)| contents.clone())
    }
}

fn touch(all: &mut VecDeque<Kept>, key: Key) -> Option<Arc<Table>> {
    let kept = all.remove(all.iter().position(|it| it.key == key)?)?;
    all.push_front(Kept { idle_since: None, ..kept });
    Some(all[0].table.clone())
}
