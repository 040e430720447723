//! A map on disk from keys to offsets in the history file.
//!
//! Each checkpoint adds one sorted run, and four runs of one tier are merged into one of the next.
//! `lsm-tree` supplies the runs: their format, filters and cache. Which runs count is the
//! manifest's business and not the library's, so an index is never ahead of its checkpoint.

mod merge;
mod pair;
mod run;

use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{StoreResult, Time};

use self::merge::Merge;
pub(crate) use self::pair::Indexes;
pub(crate) use self::run::{Description, Run, Shelf};
use self::run::{Label, Probe, RunWriter};

const RUNS_PER_MERGE: usize = 4;

/// Oldest first.
#[derive(Clone, Default)]
pub(crate) struct Index(pub Vec<Arc<Run>>);

impl Index {
    pub fn open(shelf: &Shelf, runs: &[Description]) -> StoreResult<Self> {
        runs.iter().map(|run| Run::open(shelf, run.clone())).collect::<StoreResult<_>>().map(Self)
    }

    pub fn get(&self, key: &[u8]) -> StoreResult<Option<u64>> {
        let probe = Probe::new(key);
        self.0.iter().rev().find_map(|run| run.get(&probe).transpose()).transpose()
    }

    pub fn describe(&self) -> Vec<Description> {
        self.0.iter().map(|run| run.description.clone()).collect()
    }
}

/// Hands out the numbers that name an archive's runs.
pub(crate) struct RunNumbers(pub u64);

impl RunNumbers {
    fn take(&mut self) -> u64 {
        self.0 += 1;
        self.0 - 1
    }
}

/// An index as the next checkpoint will have it, and the merges under way in it.
pub(crate) struct IndexWriter {
    pub index: Index,
    shelf: Shelf,
    /// How long keys are kept, if not for ever.
    retention: Option<Duration>,
    merges: Vec<Merge>,
    /// Runs that have left the index. The last checkpoint may still need their files.
    retired: Vec<Arc<Run>>,
}

impl IndexWriter {
    fn new(index: Index, shelf: Shelf, retention: Option<Duration>) -> Self {
        Self { index, shelf, retention, merges: Vec::new(), retired: Vec::new() }
    }

    /// Adds a run of `items`, which are sorted and distinct. `now` is the newest record's time.
    fn add<'a>(
        &mut self,
        items: impl ExactSizeIterator<Item = (&'a [u8], u64)>,
        now: Time,
        numbers: &mut RunNumbers,
    ) -> StoreResult<()> {
        if items.len() > 0 {
            let number = numbers.take();
            let label = Label { number, tier: 0, first_saved: now, last_saved: now };
            let mut writer = RunWriter::new(&self.shelf, label, items.len() as u64)?;
            for (key, offset) in items {
                writer.put(key, offset)?;
            }
            self.index.0.push(writer.finish(&self.shelf)?);
        }
        if let Some(retention) = self.retention {
            let has_expired = |run: &Arc<Run>| run.label().last_saved < now - retention;
            let can_go = |run: &&Arc<Run>| has_expired(run) && !self.is_being_merged(run);
            let expired = self.index.0.iter().take_while(can_go).count();
            self.retired.extend(self.index.0.drain(..expired));
        }
        Ok(())
    }

    /// Puts the runs of `newer` on top of these. Its merges will be begun again.
    fn adopt(&mut self, mut newer: Self) -> StoreResult<()> {
        self.index.0.append(&mut newer.index.0);
        newer.discard()
    }

    fn discard(self) -> StoreResult<()> {
        self.merges.into_iter().try_for_each(Merge::abandon)?;
        self.retired.iter().chain(&self.index.0).try_for_each(|run| run.delete())
    }

    /// For when a manifest that lists `self.index` is durable.
    fn delete_retired(&mut self) -> StoreResult<()> {
        self.retired.drain(..).try_for_each(|run| run.delete())
    }

    /// Does a few milliseconds of merging. Returns whether there was any to do.
    fn merge_a_little(&mut self, numbers: &mut RunNumbers) -> StoreResult<bool> {
        if let Some(inputs) = self.index.0.windows(RUNS_PER_MERGE).find(|w| self.should_merge(w)) {
            self.merges.push(Merge::new(&self.shelf, inputs, numbers.take())?);
            self.merges.sort_by_key(Merge::tier);
        }
        // Small merges go first: they are the ones that keep the runs few.
        let Some(merge) = self.merges.first_mut() else { return Ok(false) };
        if merge.step()? {
            let merge = self.merges.remove(0);
            let start = self.index.0.iter().position(|run| merge.reads(run));
            let start = start.expect("runs stay in the index while they are merged");
            let merged = merge.finish(&self.shelf)?;
            self.retired.extend(self.index.0.splice(start..start + RUNS_PER_MERGE, [merged]));
        }
        Ok(true)
    }

    fn is_being_merged(&self, run: &Arc<Run>) -> bool {
        self.merges.iter().any(|merge| merge.reads(run))
    }

    fn should_merge(&self, runs: &[Arc<Run>]) -> bool {
        let (first, last) = (runs[0].label(), runs[RUNS_PER_MERGE - 1].label());
        // Runs expire whole, so none may span much of the time for which keys are kept.
        let span = last.last_saved.since(first.first_saved);
        // Newer runs have lower tiers, except where an import put large runs on small ones, which would
        // wait for ever for more of their own kind.
        runs.iter().all(|run| run.label().tier >= first.tier && !self.is_being_merged(run))
            && self.merges.iter().all(|merge| merge.tier() != first.tier)
            && self.retention.is_none_or(|retention| span <= retention / 2)
    }
}
