//! A node's storage: it hands out the replicas' stores, and holds what they share.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use hopwire_model::{Checkpoint, Moment, StoreResult};
use serde::Serialize;

use crate::fault::At;
use crate::files::folder::Folder;
use crate::files::leftovers::folder_beside;
use crate::files::manifest::{Manifest, Snapshot};
use crate::fs::FileSystem;
use crate::maintenance::shared::Shared;
use crate::maintenance::{Maintainer, Task};
use crate::node::budget::{Budget, Use};
use crate::node::descriptors::Descriptors;
use crate::node::jobs::{Job, Pool};
use crate::node::options::Options;
use crate::node::{Resources, cache, lock};
use crate::scrubber::Scrubber;
use crate::store::FileStore;
use crate::store::cold::Answers;

/// A clone is the same storage.
#[derive(Clone)]
pub struct Storage(Arc<Inner>);

type Opened = (Weak<Shared>, Weak<Mutex<Answers>>);

struct Inner {
    node: Arc<Resources>,
    stores: Mutex<Vec<Opened>>,
    scrubber: Arc<Scrubber>,
}

/// Of all the node's stores. Counts are since it started.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub heads_bytes: u64,
    pub filters_bytes: u64,
    pub unsealed_bytes: u64,
    /// Blocks, and the answers to cold reads.
    pub cache_bytes: u64,
    pub open_files: u64,
    pub disk_jobs_waiting: u64,
    pub archive_jobs_waiting: u64,
    pub written_bytes: u64,
    pub cold_reads: u64,
    pub archive_gets: u64,
    /// Requests that failed, or that returned wrong bytes.
    pub archive_failures: u64,
}

impl Storage {
    pub fn new(fs: Arc<dyn FileSystem>, options: Options) -> Self {
        let budget = Arc::new(Budget::new(options.memory_bytes));
        let node = Arc::new(Resources {
            fs,
            descriptors: Descriptors::new(options.open_files),
            options,
            cache: cache::new(budget.cache_bytes()),
            large_tables: Default::default(),
            residents: Default::default(),
            budget,
            jobs: Arc::default(),
            next_serial: AtomicU64::new(0),
            counters: Default::default(),
            opened: Mutex::default(),
            twins: Default::default(),
        });
        Self(Arc::new(Inner { node, stores: Mutex::default(), scrubber: Arc::default() }))
    }

    /// Opens the store in `dir`, as it was at its last checkpoint. A missing directory is an empty
    /// store. Damage is listed in its health, and all that is sound is kept. Whatever was opened
    /// there before must have been dropped.
    ///
    /// Jobs call `wake`, from their own threads, when the replica has reason to look at its store.
    pub fn open(
        &self,
        dir: &Path,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> StoreResult<(FileStore, Option<Checkpoint>)> {
        lock(&self.0.node.opened).insert(dir.into());
        let (folder, mut found) = (Folder::new(self.0.node.clone(), dir.into()), Vec::new());
        let snapshot = Snapshot::open(&folder, &mut found)?.map(Arc::new);
        let shared = Shared::new(Maintainer::new(folder, snapshot.clone()), Box::new(wake));
        found.into_iter().for_each(|damage| shared.report(damage));
        let snapshot = snapshot.unwrap_or_default();
        let answers = Arc::new(Mutex::new(Answers::new(&self.0.node.budget)));
        lock(&self.0.stores).push((Arc::downgrade(&shared), Arc::downgrade(&answers)));
        let store = FileStore::new(shared.clone(), snapshot.clone(), answers)?;
        if snapshot.catalog.progress.sealed > 0 {
            shared.post(Task::Tick);
        }
        Ok((store, snapshot.checkpoint.clone()))
    }

    /// That the store in `dir` is not another version's or another owner's. It changes nothing.
    pub fn check_origin(&self, dir: &Path) -> StoreResult<()> {
        Manifest::check_origin(&Folder::new(self.0.node.clone(), dir.into()))
    }

    /// The index of the last checkpoint of the store in `dir`, which must have been dropped.
    pub fn checkpoint_index(&self, dir: &Path) -> StoreResult<Option<u64>> {
        let manifest = Manifest::read(&Folder::new(self.0.node.clone(), dir.into()))?;
        Ok(manifest.and_then(|it| Some(it.checkpoint?.position.index)))
    }

    /// Moves the store in `dir`, which must have been dropped, into the folder `to`, under the same name.
    pub fn move_into(&self, dir: &Path, to: &Path) -> StoreResult<()> {
        let Resources { fs, options, .. } = &*self.0.node;
        for from in [folder_beside(dir), dir.into()] {
            if let Some(name) = from.file_name().filter(|_| fs.exists(&from).unwrap_or(true)) {
                options.room.wait_for(|| fs.rename(&from, &to.join(name))).at(&from)?;
            }
        }
        dir.file_name().into_iter().for_each(|name| self.note_set_aside(&to.join(name)));
        [to].into_iter().chain(dir.parent()).try_for_each(|it| fs.sync_dir(it).synced(it))
    }

    /// The store in `dir` no longer runs. Another that is sent one of its files will keep no second copy.
    pub fn note_set_aside(&self, dir: &Path) {
        self.0.node.twins.note_set_aside(dir);
    }

    /// Deletes the store in `dir`, which must have been dropped. A crash leaves it whole, or gone.
    pub fn delete(&self, dir: &Path) -> StoreResult<()> {
        let (fs, doomed) = (&self.0.node.fs, dir.with_extension("deleted"));
        let remove = |path: &Path| if fs.exists(path)? { fs.remove(path) } else { Ok(()) };
        remove(&folder_beside(dir)).at(dir)?;
        remove(&doomed).at(&doomed)?;
        if fs.exists(dir).at(dir)? {
            fs.rename(dir, &doomed).at(dir)?;
            dir.parent().map_or(Ok(()), |parent| fs.sync_dir(parent)).synced(dir)?;
        }
        remove(&doomed).at(&doomed)
    }

    /// Call it a few times a second. It shares out memory, scrubs, and tries again what has failed.
    /// It does no I/O, and wakes no idle replica.
    pub fn tick(&self, now: Moment) {
        let mut stores = Vec::new();
        lock(&self.0.stores).retain(|(shared, answers)| {
            let store = shared.upgrade().filter(|it| !it.is_stopped()).zip(answers.upgrade());
            store.map(|store| stores.push(store)).is_some()
        });
        let Resources { budget, options, large_tables, .. } = &*self.0.node;
        large_tables.forget_idle(now);
        let has_room = !options.room.is_awaited();
        budget.divide(stores.iter().map(|(shared, _)| shared.heads_bytes.load(Relaxed)).collect());
        for (shared, answers) in &stores {
            lock(answers).forget_old(now);
            if shared.heads_bytes.load(Relaxed) > budget.share() {
                shared.wake();
            }
            let has_work = shared.has_repairs() || shared.folder.has_unwanted();
            if has_room && (shared.wants_tick.swap(false, Relaxed) || has_work) {
                shared.post(Task::Tick);
            }
        }
        if let Some(rate) = options.scrub_bytes_per_second.filter(|_| has_room) {
            self.0.scrubber.resume(
                stores.into_iter().map(|(shared, _)| shared).collect(),
                rate.get(),
                options.seed,
                now,
            );
        }
    }

    /// Blocks until there is a job. `None` once storage is closed.
    pub fn wait_for_job(&self, pool: Pool) -> Option<Job> {
        self.0.node.jobs.wait_for(pool)
    }

    /// If any jobs are waiting, `choose` is told how many, and picks one. Zero is the most urgent.
    pub fn take_job(&self, pool: Pool, choose: impl FnOnce(usize) -> usize) -> Option<Job> {
        self.0.node.jobs.take(pool, choose)
    }

    /// Runs jobs on this thread until none is waiting.
    pub fn run_jobs(&self) {
        let next =
            || [Pool::Disk, Pool::Archive].into_iter().find_map(|it| self.take_job(it, |_| 0));
        std::iter::from_fn(next).for_each(Job::run);
    }

    /// Drops the jobs that are waiting, and takes no more. That loses nothing that is durable.
    pub fn close(&self) {
        self.0.node.jobs.close();
    }

    pub fn options(&self) -> &Options {
        &self.0.node.options
    }

    pub fn usage(&self) -> Usage {
        let Resources { budget, cache, descriptors, jobs, counters, .. } = &*self.0.node;
        Usage {
            heads_bytes: budget.used(Use::Heads) as u64,
            filters_bytes: budget.used(Use::Filters) as u64,
            unsealed_bytes: budget.used(Use::Unsealed) as u64,
            cache_bytes: cache.weight() + budget.used(Use::Answers) as u64,
            open_files: descriptors.held() as u64,
            disk_jobs_waiting: jobs.waiting(Pool::Disk) as u64,
            archive_jobs_waiting: jobs.waiting(Pool::Archive) as u64,
            written_bytes: counters.written_bytes.load(Relaxed),
            cold_reads: counters.cold_reads.load(Relaxed),
            archive_gets: counters.archive_gets.load(Relaxed),
            archive_failures: counters.archive_failures.load(Relaxed),
        }
    }
}

/// Jobs refer to the resources that hold them.
impl Drop for Inner {
    fn drop(&mut self) {
        self.node.jobs.close();
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{FileId, FileKind, HistoryId};

    use super::*;
    use crate::files::stored::Reach;
    use crate::files::table::Writer;
    use crate::format::contents::{Description, Span};
    use crate::fs::OsFileSystem;

    #[test]
    fn a_copy_of_a_file_is_not_read_by_the_cached_contents_of_one_that_lies_differently() {
        let dir = tempfile::tempdir().unwrap();
        let storage = Storage::new(Arc::new(OsFileSystem), Options::default());
        let folder = Folder::new(storage.0.node.clone(), dir.path().into());
        let id = FileId { kind: FileKind::Index, first: 0, end: 1 };
        for value in [&b"short"[..], b"somewhat longer"] {
            let description = Description::new(id, Span::of(HistoryId::default()));
            let mut writer = Writer::new(description, &folder).unwrap();
            writer.push(b"key", value).unwrap();
            let file = writer.finish().unwrap().released();
            assert_eq!(file.find(b"key", Reach::Disk).unwrap().unwrap(), value);
        }
    }
}
