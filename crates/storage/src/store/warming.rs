//! Reads the heads into memory in the order of their keys, after a start or a peer's checkpoint.
//!
//! Otherwise each is a read of one page in the replica's turn. With millions of objects that goes on
//! for many minutes, and a busy replica cannot keep up meanwhile.

use hopwire_model::{KeyRange, StoreResult};

use super::FileStore;
use crate::files::table::Cursor;
use crate::format::index::{Head, HeadRow};
use crate::format::row;

/// So many rows take a few milliseconds.
const ROWS_AT_ONCE: usize = 1024;

impl FileStore {
    pub(super) fn begin_warming(&mut self) {
        let rows: u64 = self.catalog.heads().map(|run| run.description.keys).sum();
        let is_worthwhile = self.options().warm_from_rows.is_some_and(|least| rows >= least);
        self.warmed_through = is_worthwhile.then(Vec::new);
    }

    /// It only fills a cache, so it gives up at an error. A read that needs the page will report that.
    pub(super) fn warm_some(&mut self) {
        if let Some(after) = self.warmed_through.take() {
            self.warmed_through = self.warm_after(after).ok().flatten();
            self.shared.wake();
        }
    }

    /// Returns the last key that it has read, unless no rows or no memory are left.
    ///
    /// The newest row of an object that has no slot is its head, but only by the present catalog. So no
    /// cursor is kept from one call to the next.
    fn warm_after(&mut self, mut key: Vec<u8>) -> StoreResult<Option<Vec<u8>>> {
        let cursors = self.catalog.heads().map(|run| Cursor::new(run.clone(), &key));
        let mut cursors = cursors.collect::<StoreResult<Vec<_>>>()?;
        let keys = self.catalog.progress.keys;
        // Small steps go with small pages, so that tests take many.
        for _ in 0..ROWS_AT_ONCE.min(self.options().step_bytes as usize / 256).max(1) {
            // Of equal keys this is the first, which is the newest.
            let least = cursors.iter().filter_map(|it| Some((it.key()?, it))).min_by_key(|it| it.0);
            let has_room = !self.shared.folder.node.budget.is_full(self.heads.bytes());
            let Some((least, newest)) = least.filter(|_| has_room) else { return Ok(None) };
            least.clone_into(&mut key);
            if let Head::Living(body) = HeadRow::decode(newest.value())?.head
                && let object = row::object_id(&key)?
                && (keys == KeyRange::ALL || keys.contains(object.key()))
                && self.heads.find(&object).is_none()
            {
                self.heads.insert(object, row::decode_entry(body)?, 0);
            }
            cursors.iter_mut().filter(|it| it.key() == Some(&key)).try_for_each(Cursor::advance)?;
        }
        Ok(Some(key))
    }
}
