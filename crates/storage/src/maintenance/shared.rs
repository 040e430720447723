//! What lies between a replica's store and its jobs: tasks going one way, and news the other.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};

use hopwire_model::{Birth, Damage, Health, Part, Piece, Repair, StoreError, StoreResult};
use tracing::{error, info, warn};

use super::{Maintainer, Task};
use crate::files::catalog::Catalog;
use crate::files::folder::Folder;
use crate::files::manifest::Snapshot;
use crate::node::jobs::Pool;
use crate::node::lock;

/// Beyond this, whoever adds to the maintainer's work does it too. That bounds memory on a slow disk.
const BACKLOG_BYTES_MAX: usize = 64 << 20;

pub struct Shared {
    pub folder: Arc<Folder>,
    /// What the store's heads take, for the budget.
    pub heads_bytes: AtomicUsize,
    /// How many of its reads wait for the archive.
    pub fetching: Mutex<Vec<Option<crate::node::jobs::Asker>>>,
    /// It has put something off, for lack of room or because the archive failed.
    pub wants_tick: AtomicBool,
    /// Why the last check before a drop failed.
    pub drop_failure: Mutex<Option<String>>,
    wake: Box<dyn Fn() + Send + Sync>,
    inbox: Mutex<Inbox>,
    /// `None` once the store has failed or been dropped.
    maintainer: Mutex<Option<Maintainer>>,
    is_stopped: AtomicBool,
    news: Mutex<News>,
    has_news: AtomicBool,
    health: Mutex<Health>,
    births: Mutex<VecDeque<Birth>>,
}

#[derive(Default)]
struct Inbox {
    tasks: VecDeque<Task>,
    bytes: usize,
    has_job: bool,
}

impl Inbox {
    /// Copies join those from their source that still wait. Peers are asked again at a fixed pace, so
    /// with a task for each answer a slow maintainer would fall ever further behind.
    fn add(&mut self, mut task: Task) {
        if let Task::Copies(source, copies) = &mut task {
            for waiting in &mut self.tasks {
                if let Task::Copies(same, earlier) = waiting
                    && same == source
                {
                    return earlier.append(copies);
                }
            }
        }
        self.tasks.push_back(task);
    }
}

#[derive(Default)]
struct News {
    files: Option<(Catalog, Arc<Snapshot>)>,
    failure: Option<StoreError>,
}

impl Shared {
    pub fn new(maintainer: Maintainer, wake: Box<dyn Fn() + Send + Sync>) -> Arc<Self> {
        Arc::new(Self {
            folder: maintainer.folder.clone(),
            heads_bytes: AtomicUsize::new(0),
            fetching: Mutex::default(),
            wants_tick: AtomicBool::new(false),
            drop_failure: Mutex::default(),
            wake,
            inbox: Mutex::default(),
            maintainer: Mutex::new(Some(maintainer)),
            is_stopped: AtomicBool::new(false),
            news: Mutex::default(),
            has_news: AtomicBool::new(false),
            health: Mutex::default(),
            births: Mutex::default(),
        })
    }

    pub fn wake(&self) {
        if !self.is_stopped() {
            (self.wake)();
        }
    }

    pub fn post(self: &Arc<Self>, task: Task) {
        if self.is_stopped() {
            return;
        }
        let mut inbox = lock(&self.inbox);
        inbox.bytes += task.bytes();
        inbox.add(task);
        if !std::mem::replace(&mut inbox.has_job, true) {
            self.add_job();
        }
    }

    /// For tasks that carry bytes.
    pub fn post_or_help(self: &Arc<Self>, task: Task) {
        self.post(task);
        while self.is_backlogged() && !self.would_wait_for_room(0) && self.step().is_some() {}
    }

    pub fn is_backlogged(&self) -> bool {
        lock(&self.inbox).bytes > BACKLOG_BYTES_MAX
    }

    /// Whether the maintainer would, to do its tasks and write `more_bytes`. A replica must then neither help
    /// it nor wait for it, since its thread serves the whole node. It is woken when there may be room.
    pub fn would_wait_for_room(&self, more_bytes: u64) -> bool {
        let (room, backlog) = (&self.folder.node.options.room, lock(&self.inbox).bytes as u64);
        let would_wait = room.is_patient()
            && (room.is_awaited() || self.folder.spare_bytes(backlog) <= more_bytes);
        self.wants_tick.fetch_or(would_wait, Relaxed);
        would_wait
    }

    /// Does all that has been posted, on this thread. Only its store posts much, so this ends.
    pub fn finish_tasks(self: &Arc<Self>) {
        while self.step().is_some() && !lock(&self.inbox).tasks.is_empty() {}
        // The last may have been taken by a job, which has the maintainer until it is done.
        self.with_keeper(|_| Ok(()));
    }

    fn add_job(self: &Arc<Self>) {
        let shared = self.clone();
        self.folder.node.jobs.add_urgent(Pool::Disk, move || {
            // One more thread that waited for room would be one fewer for reads.
            if shared.folder.node.options.room.is_awaited() {
                shared.wants_tick.store(true, Relaxed);
                lock(&shared.inbox).has_job = false;
                return;
            }
            let has_more = shared.step();
            let mut inbox = lock(&shared.inbox);
            inbox.has_job = has_more.is_some_and(|has_more| has_more || !inbox.tasks.is_empty());
            if inbox.has_job {
                shared.add_job();
            }
        });
    }

    fn step(self: &Arc<Self>) -> Option<bool> {
        self.with_keeper(|maintainer| maintainer.step(self.next_task(), self))
    }

    pub(super) fn next_task(&self) -> Option<Task> {
        let mut inbox = lock(&self.inbox);
        inbox.tasks.pop_front().inspect(|task| inbox.bytes -= task.bytes())
    }

    /// Waits for the maintainer's step to end. `None` if it has stopped, or if `work` fails, which
    /// stops it: after a failed write or sync, nothing says what is on the disk.
    pub fn with_keeper<T>(
        &self,
        work: impl FnOnce(&mut Maintainer) -> StoreResult<T>,
    ) -> Option<T> {
        let mut maintainer = lock(&self.maintainer);
        let result = work(maintainer.as_mut()?);
        result
            .map_err(|error| {
                self.folder.close();
                *maintainer = None;
                lock(&self.news).failure = Some(error);
                self.has_news.store(true, Release);
                self.wake();
                self.is_stopped.store(true, Relaxed);
            })
            .ok()
    }

    /// Afterwards no job changes the manifest or deletes a file, so the store can be opened again.
    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
        self.folder.close();
        *lock(&self.maintainer) = None;
        lock(&self.inbox).tasks.clear();
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    pub(super) fn publish(&self, catalog: &Catalog, durable: &Option<Arc<Snapshot>>) {
        lock(&self.news).files = Some((catalog.clone(), durable.clone().unwrap_or_default()));
        self.has_news.store(true, Release);
    }

    /// The catalog and the last checkpoint, if they may have changed. A failure is given for ever.
    pub fn take_news(&self) -> StoreResult<Option<(Catalog, Arc<Snapshot>)>> {
        if !self.has_news.load(Acquire) {
            return Ok(None);
        }
        let mut news = lock(&self.news);
        if let Some(failure) = &news.failure {
            return Err(failure.clone());
        }
        self.has_news.store(false, Relaxed);
        Ok(news.files.take())
    }

    pub(super) fn note_birth(&self, birth: Birth) {
        lock(&self.births).push_back(birth);
    }

    pub fn take_birth(&self) -> Option<Birth> {
        lock(&self.births).pop_front()
    }

    pub fn health(&self) -> Health {
        lock(&self.health).clone()
    }

    pub fn is_damaged(&self, part: Part) -> bool {
        lock(&self.health).is_damaged(part)
    }

    pub fn is_stuck(&self, part: Part) -> bool {
        lock(&self.health).repairs.iter().any(|it| it.damage.part == part && it.is_stuck)
    }

    pub fn has_repairs(&self) -> bool {
        !lock(&self.health).repairs.is_empty()
    }

    pub fn report(self: &Arc<Self>, damage: Damage) {
        let (mut health, part) = (lock(&self.health), damage.part);
        if !health.is_damaged(part) {
            warn!(%damage, "stored data is damaged, and is being repaired");
            health.found += 1;
            health.repairs.push(Repair { damage, wanted: Vec::new(), is_stuck: false });
            drop(health);
            self.post(Task::Mend(part));
        }
    }

    /// Begins to repair the damage that `result` met, if any.
    pub fn reporting<T>(self: &Arc<Self>, result: StoreResult<T>) -> StoreResult<T> {
        if let Err(StoreError::Damaged(damage)) = &result {
            self.report(damage.clone());
        }
        result
    }

    pub(super) fn note_wanted(&self, part: Part, wanted: Vec<Piece>, is_stuck: bool) {
        let mut health = lock(&self.health);
        let Some(repair) = health.repairs.iter_mut().find(|it| it.damage.part == part) else {
            return;
        };
        if is_stuck && !repair.is_stuck {
            error!(damage = %repair.damage, "no peer has a sound copy; restore the file from a backup");
        }
        (repair.wanted, repair.is_stuck) = (wanted, is_stuck);
    }

    pub(super) fn note_repaired(&self, part: Part) {
        let mut health = lock(&self.health);
        if let Some(place) = health.repairs.iter().position(|it| it.damage.part == part) {
            let Repair { damage, .. } = health.repairs.remove(place);
            info!(%damage, "repaired");
            health.repaired += 1;
        }
    }

    pub(super) fn note_scrubbed(&self) {
        lock(&self.health).scrubs += 1;
    }

    pub(super) fn note_divergence(&self, segment: u32) {
        lock(&self.health).diverged_at.get_or_insert_with(|| {
            error!(
                dir = %self.folder.path.display(), segment,
                "this replica's history differs from a peer's; run the audit against each, and \
                 replace the one that fails"
            );
            segment
        });
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Extent, FileId};

    use super::*;

    #[test]
    fn however_many_copies_come_only_one_task_for_each_source_is_ahead_of_the_next() {
        let piece = Piece { file: FileId::segment(0), block: None, extent: Extent::default() };
        let mut inbox = Inbox::default();
        for source in [0, 1].repeat(100) {
            inbox.add(Task::Copies(source, vec![(piece, Default::default())]));
        }
        inbox.add(Task::Tick);
        let copies = inbox.tasks.iter().map(|task| match task {
            Task::Copies(source, copies) => Some((*source, copies.len())),
            _ => None,
        });
        assert_eq!(Vec::from_iter(copies), [Some((0, 100)), Some((1, 100)), None]);
    }
}
