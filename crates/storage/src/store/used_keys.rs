//! Whether a key has been used, once its receipt may have expired.
//!
//! The runs of used keys have no filter on the disk. Each gets one in memory when the first of its receipts
//! expires, as far as the node has room, so that a new key reads nothing.

use std::sync::{Arc, Weak};

use hopwire_model::{FileKind, Part, ReceiptKey, StoreResult};

use super::FileStore;
use super::cold::Query;
use crate::files::stored::Stored;
use crate::files::table::Cursor;
use crate::format::filter::{Probe, RisingFilter};
use crate::format::index::short_hash;
use crate::maintenance::shared::Shared;
use crate::node::budget::{Charge, Use};
use crate::node::jobs::Pool;
use crate::node::key_filters::KeyFilter;

/// What a key takes in a run.
const ROW_BYTES: u64 = 10;

/// The runs in which some receipt has expired, oldest first.
pub type Expired = Vec<(Arc<Stored>, Arc<KeyFilter>)>;

/// One filter that is being built, a step at a time.
struct Building {
    run: Arc<Stored>,
    cursor: Option<Cursor>,
    filter: RisingFilter,
    charge: Charge,
    target: Weak<KeyFilter>,
    shared: Arc<Shared>,
}

impl FileStore {
    /// It reads a page of every run, since nothing bounds the age of a send with no date.
    pub(super) fn is_in_any_run(&self, key: ReceiptKey) -> StoreResult<bool> {
        let Some(end) = self.runs_with_expired_keys().last().map(|run| run.id().end) else {
            return Ok(false);
        };
        self.cold(Query::UsedKey(key, end), false, move |past| {
            let mut runs = past.catalog.within(FileKind::UsedKeys, 0..end).iter();
            let found = runs.find_map(|run| run.find(short_hash(&key), past.reach).transpose());
            Ok(found.transpose()?.is_some())
        })
    }

    /// It leaves out the runs whose filters have no room.
    pub(super) fn is_in_a_filtered_run(&self, key: ReceiptKey) -> StoreResult<bool> {
        let probe = Probe::of_hash(short_hash(&key));
        let mut answer = Ok(false);
        // All the reads begin at once.
        for (run, _) in self.expired.iter().filter(|(_, filter)| filter.calls_for_a_read(probe)) {
            let (query, run) = (Query::UsedKeyIn(key, run.id()), run.clone());
            match self.cold(query, false, move |past| {
                Ok(run.find(short_hash(&key), past.reach)?.is_some())
            }) {
                Ok(true) => return Ok(true),
                found => answer = answer.and(found),
            }
        }
        answer
    }

    pub(super) fn prefetch_key_filters(&self, key: ReceiptKey) {
        let probe = Probe::of_hash(short_hash(&key));
        self.expired.iter().for_each(|(_, filter)| filter.prefetch(probe));
    }

    /// Call it whenever the catalog or the time of expiry has changed.
    pub(super) fn note_expired_keys(&mut self) {
        let node = self.shared.folder.node.clone();
        // A tool takes no sends.
        if node.options.reads_block {
            return;
        }
        let held = self.expired.iter().map(|(run, _)| Arc::as_ptr(run));
        if !self.runs_with_expired_keys().map(Arc::as_ptr).eq(held) {
            let runs = Vec::from_iter(self.runs_with_expired_keys().cloned());
            // The inputs of a merge give up their room before its result asks for any.
            let is_like = |a: &Stored, b: &Stored| a.description.digest == b.description.digest;
            self.expired.retain(|(old, _)| runs.iter().any(|run| is_like(run, old)));
            let filter_of = |run: &Stored| node.key_filters.of(&run.description, &node.budget);
            self.expired = runs.into_iter().map(|run| (run.clone(), filter_of(&run))).collect();
        }
        self.build_key_filters();
    }

    /// A filter whose run is damaged waits for the repair.
    pub(super) fn build_key_filters(&self) {
        for (run, filter) in self.expired.iter().filter(|(_, filter)| filter.is_wanted()) {
            if !self.shared.is_damaged(Part::File(run.id())) && filter.begin_building() {
                Building::new(run, filter, &self.shared).add_job();
            }
        }
    }

    fn runs_with_expired_keys(&self) -> impl Iterator<Item = &Arc<Stored>> {
        let has_any = |run: &&Arc<Stored>| {
            run.description.keys > 0 && run.description.span.lowest.time < self.expired_before
        };
        self.catalog.of(FileKind::UsedKeys).iter().filter(has_any)
    }
}

impl Building {
    fn new(run: &Arc<Stored>, target: &Arc<KeyFilter>, shared: &Arc<Shared>) -> Self {
        Self {
            run: run.clone(),
            cursor: None,
            filter: RisingFilter::for_keys(run.description.keys as usize),
            charge: Charge::new(&shared.folder.node.budget, Use::Filters, 0),
            target: Arc::downgrade(target),
            shared: shared.clone(),
        }
    }

    fn add_job(self) {
        self.shared.folder.node.jobs.clone().add(Pool::Disk, move || self.take_step());
    }

    fn take_step(mut self) {
        let Some(target) = self.target.upgrade().filter(|it| it.is_building()) else { return };
        if self.shared.is_stopped() {
            return target.end_building(None);
        }
        match self.shared.clone().reporting(self.add_some_keys()) {
            Ok(false) => self.add_job(),
            Ok(true) => {
                let filter = self.filter.finish();
                self.charge.set(filter.memory_bytes());
                target.end_building(Some((filter, self.charge)));
            }
            Err(_) => target.end_building(None),
        }
    }

    /// Returns whether the run has ended.
    fn add_some_keys(&mut self) -> StoreResult<bool> {
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            none => none.insert(Cursor::new(self.run.clone(), &[])?),
        };
        for _ in 0..self.shared.folder.node.options.step_bytes.div_ceil(ROW_BYTES) {
            let Some(hash) = cursor.key() else { return Ok(true) };
            self.filter.add(Probe::of_hash(hash));
            cursor.advance()?;
        }
        Ok(false)
    }
}
