//! Reads the heads into memory in the order of their keys, after a start or a peer's checkpoint.
//!
//! Otherwise each is a read of one page in the replica's turn. With millions of objects that goes on
//! for many minutes, and a busy replica cannot keep up meanwhile.
//!
//! A job reads and decodes each batch. So a turn waits for no disk, and only gives the heads their slots.

use std::sync::{Arc, Mutex};

use hopwire_model::{Entry, KeyRange, ObjectId, StoreResult};

use super::FileStore;
use crate::files::stored::Stored;
use crate::files::table::Cursor;
use crate::format::index::{Head, HeadRow};
use crate::format::row;
use crate::node::jobs::Pool;
use crate::node::lock;

/// So many rows take a job a few milliseconds, and a turn less than one.
const ROWS_AT_ONCE: usize = 2048;

/// The job that is under way.
pub struct Warming {
    source: Source,
    batch: Arc<Mutex<Option<StoreResult<Batch>>>>,
}

#[derive(Clone)]
struct Source {
    runs: Vec<Arc<Stored>>,
    keys: KeyRange,
    after: Vec<u8>,
}

struct Batch {
    heads: Vec<(ObjectId, Entry)>,
    /// The last key that was read, unless no rows are left.
    through: Option<Vec<u8>>,
}

impl FileStore {
    pub(super) fn begin_warming(&mut self) {
        let rows: u64 = self.catalog.heads().map(|run| run.description.keys).sum();
        let is_worthwhile = self.options().warm_from_rows.is_some_and(|least| rows >= least);
        self.warming = is_worthwhile.then(|| self.read_ahead(Vec::new()));
    }

    /// It only fills a cache, so it gives up at an error. A read that needs the page will report that.
    pub(super) fn warm_some(&mut self) {
        let Some(batch) = self.warming.as_ref().and_then(|it| lock(&it.batch).take()) else {
            return;
        };
        let Warming { source, .. } = self.warming.take().expect("it had a batch");
        // The newest row of an object that has no slot is its head, but only by the present catalog.
        let is_current = source.keys == self.catalog.progress.keys
            && source.runs.iter().map(Arc::as_ptr).eq(self.catalog.heads().map(Arc::as_ptr));
        if !is_current {
            self.warming = Some(self.read_ahead(source.after));
        } else if let Ok(Batch { heads, through }) = batch {
            let next = through.map(|key| self.read_ahead(key));
            let has_room = self.heads.fill(heads);
            self.warming = next.filter(|_| has_room);
        }
    }

    fn read_ahead(&self, after: Vec<u8>) -> Warming {
        let runs = self.catalog.heads().cloned().collect();
        let source = Source { runs, keys: self.catalog.progress.keys, after };
        let warming = Warming { source: source.clone(), batch: Arc::default() };
        let (batch, shared) = (warming.batch.clone(), self.shared.clone());
        // Small steps go with small pages, so that tests take many.
        let rows = ROWS_AT_ONCE.min(self.options().step_bytes as usize / 256).max(1);
        self.shared.folder.node.jobs.add(Pool::Disk, move || {
            if !shared.is_stopped() {
                let read = source.read(rows);
                *lock(&batch) = Some(read);
                shared.wake();
            }
        });
        warming
    }
}

impl Source {
    fn read(self, rows: usize) -> StoreResult<Batch> {
        let Self { runs, keys, after: mut key } = self;
        let cursors = runs.into_iter().map(|run| Cursor::new(run, &key));
        let mut cursors = cursors.collect::<StoreResult<Vec<_>>>()?;
        let mut heads = Vec::with_capacity(rows);
        for _ in 0..rows {
            // Of equal keys this is the first, which is the newest.
            let least = cursors.iter().filter_map(|it| Some((it.key()?, it))).min_by_key(|it| it.0);
            let Some((least, newest)) = least else { return Ok(Batch { heads, through: None }) };
            least.clone_into(&mut key);
            if let Head::Living(body) = HeadRow::decode(newest.value())?.head
                && let object = row::object_id(&key)?
                && (keys == KeyRange::ALL || keys.contains(object.key()))
            {
                heads.push((object, row::decode_entry(body)?));
            }
            cursors.iter_mut().filter(|it| it.key() == Some(&key)).try_for_each(Cursor::advance)?;
        }
        Ok(Batch { heads, through: Some(key) })
    }
}
