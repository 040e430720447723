//! Fills one new controller, on a thread of its own, and checks each history's chain of hashes.

use std::mem;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use hopwire_model::{Entry, HistoryId, HistoryStore, Item, ObjectId, Seq};

use super::group::NewStore;
use crate::disks::head;
use crate::terms::id_of;
use crate::{Error, Result};

const BATCH_ITEMS: usize = 512;
const BATCHES_AHEAD: usize = 4;

enum Job {
    Write(Vec<Item>),
    Read(ObjectId, HistoryId, SyncSender<Option<Entry>>),
}

/// Dropping it stops its thread.
pub struct ControllerWriter {
    batch: Vec<Item>,
    jobs: Option<SyncSender<Job>>,
    thread: Option<JoinHandle<Result<NewStore>>>,
}

impl ControllerWriter {
    /// The store that `open` gives may already have history, up to `base_through`.
    pub fn start(
        open: impl FnOnce() -> Result<NewStore> + Send + 'static,
        base_through: HistoryId,
        format12_through: HistoryId,
    ) -> Self {
        let (jobs, theirs) = mpsc::sync_channel(BATCHES_AHEAD);
        let thread = thread::spawn(move || write(open()?, base_through, format12_through, &theirs));
        Self { batch: Vec::new(), jobs: Some(jobs), thread: Some(thread) }
    }

    pub fn put(&mut self, item: Item) -> Result<()> {
        self.batch.push(item);
        if self.batch.len() < BATCH_ITEMS { Ok(()) } else { self.send_batch() }
    }

    pub fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> Result<Option<Entry>> {
        if !self.batch.is_empty() {
            self.send_batch()?;
        }
        let (reply, answer) = mpsc::sync_channel(1);
        self.send(Job::Read(object.clone(), cut, reply))?;
        answer.recv().or_else(|_| self.wait().and(Err(Error::Interrupted)))
    }

    /// The store, once it has all that was put.
    pub fn finish(mut self) -> Result<NewStore> {
        self.send_batch()?;
        self.wait()
    }

    fn wait(&mut self) -> Result<NewStore> {
        self.jobs = None;
        let thread = self.thread.take().ok_or(Error::Interrupted)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn send_batch(&mut self) -> Result<()> {
        let batch = mem::replace(&mut self.batch, Vec::with_capacity(BATCH_ITEMS));
        self.send(Job::Write(batch))
    }

    /// A thread that takes no more has failed, and says why.
    fn send(&mut self, job: Job) -> Result<()> {
        match self.jobs.as_ref().is_some_and(|jobs| jobs.send(job).is_ok()) {
            true => Ok(()),
            false => self.wait().and(Err(Error::Interrupted)),
        }
    }
}

impl Drop for ControllerWriter {
    fn drop(&mut self) {
        self.jobs = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

fn write(
    mut new: NewStore,
    base_through: HistoryId,
    format12_through: HistoryId,
    jobs: &Receiver<Job>,
) -> Result<NewStore> {
    let mut last = base_through;
    for job in jobs {
        let batch = match job {
            Job::Write(batch) => batch,
            Job::Read(object, cut, reply) => {
                let store = &mut new.store;
                let entry =
                    if cut >= last { head(&object, store) } else { store.entry_at(&object, cut) };
                drop(reply.send(entry?));
                continue;
            }
        };
        for item in batch {
            last = item.history_id();
            match item {
                Item::Entry(object, entry) => {
                    append(&object, entry, format12_through, &mut new.store)?
                }
                Item::Record(id, it) => new.store.record(it.call.receipt_key(), id, &it)?,
            }
        }
        new.keep_up()?;
    }
    Ok(new)
}

fn append(
    object: &ObjectId,
    entry: Entry,
    format12_through: HistoryId,
    archive: &mut impl HistoryStore,
) -> Result<()> {
    let head = head(object, archive)?;
    let (Seq(length), previous) = head.map_or((Seq(0), None), |head| (head.seq, Some(head.hash)));
    let hash = match entry.history_id <= format12_through {
        true => hopwire_rules12::hashes::entry(previous, object, &entry),
        false => entry.chained_hash(object, previous),
    };
    if (entry.seq, entry.hash) != (Seq(length + 1), hash) {
        return Err(Error::BrokenChain { object: object.to_string(), id: id_of(entry.history_id) });
    }
    Ok(archive.append(object, entry)?)
}
