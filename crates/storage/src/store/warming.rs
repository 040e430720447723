//! Reads the heads into memory in the order of their keys, after a start or a peer's checkpoint.
//!
//! Otherwise each is a read of one page in the replica's turn. With millions of objects that goes on
//! for many minutes, and a busy replica cannot keep up meanwhile.
//!
//! A job reads and decodes each batch. So a turn waits for no disk, and only gives the heads their slots.

use std::sync::{Arc, Mutex};

use hopwire_model::{Entry, KeyRange, ObjectId, StoreResult};

use super::FileStore;
use crate::files::stored::{Reach, Stored};
use crate::files::table::Cursor;
use crate::format::index::{Head, HeadRow};
use crate::format::{page, row};
use crate::node::jobs::Pool;
use crate::node::lock;

/// So many rows take a job a few milliseconds, and a turn less than one.
const ROWS_AT_ONCE: usize = 2048;
/// Reading one head when it is wanted costs about as much as passing over so many rows.
const ROWS_PER_READ: usize = 32;
const PAGES_SAMPLED: usize = 32;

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
    /// A part of a controller has its whole's files. If it is a slice of one busy firm, nearly all of their
    /// rows are others', and passing over those would take a core just when its node has none to spare.
    fn has_few_rows_of_its_own(&self) -> StoreResult<bool> {
        let largest = self.runs.iter().max_by_key(|run| run.description.keys);
        let Some(run) = largest.filter(|_| self.keys != KeyRange::ALL) else { return Ok(false) };
        let contents = run.contents(Reach::Archive)?;
        let (pages, mut rows, mut own) = (contents.guide.fences.pages(), 0, 0);
        for number in (0..pages).step_by(pages.div_ceil(PAGES_SAMPLED).max(1)) {
            let blocks = run.read_blocks(&contents, number..number + 1)?;
            let mut rest = &blocks[0][..];
            while !rest.is_empty() {
                let (key, _) = page::pop(&mut rest)?;
                rows += 1;
                own += usize::from(self.keys.contains(row::object_id(key)?.key()));
            }
        }
        Ok(own * ROWS_PER_READ < rows)
    }

    fn read(self, rows: usize) -> StoreResult<Batch> {
        if self.after.is_empty() && self.has_few_rows_of_its_own()? {
            return Ok(Batch { heads: Vec::new(), through: None });
        }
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
