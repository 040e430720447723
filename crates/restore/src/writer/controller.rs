//! Fills one new controller, on a thread of its own, and checks each history's chain of hashes.

use std::mem;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use hopwire_backup::Expiry;
use hopwire_controller::RestoredLedger;
use hopwire_model::{Archive, Caller, ControllerId, Item, Time, decode_stored};

use super::group::GroupWriter;
use super::{Destination, broken_chain};
use crate::{Error, Result};

const BATCH_BYTES: usize = 256 << 10;
const BATCHES_AHEAD: usize = 4;
/// Until a checkpoint, the store keeps in memory where each entry and receipt went.
const CHECKPOINT_EVERY_BYTES: usize = 64 << 20;

/// Each encoded item comes with the member who pays for its bytes, if any.
type Batch = Vec<(Bytes, Option<Caller>)>;

enum Job {
    Write(Batch),
    EndAt(Time),
}

/// Dropping it stops its thread.
pub struct ControllerWriter {
    batch: Batch,
    batch_bytes: usize,
    jobs: Option<SyncSender<Job>>,
    thread: Option<JoinHandle<Result<u64>>>,
}

impl ControllerWriter {
    pub fn start(destination: Destination, id: ControllerId, expiry: Expiry) -> Self {
        let (jobs, theirs) = mpsc::sync_channel(BATCHES_AHEAD);
        let thread = thread::spawn(move || write(&destination, id, expiry, &theirs));
        Self { batch: Vec::new(), batch_bytes: 0, jobs: Some(jobs), thread: Some(thread) }
    }

    pub fn put(&mut self, item: Bytes, member: Option<Caller>) -> Result<()> {
        self.batch_bytes += item.len();
        self.batch.push((item, member));
        if self.batch_bytes < BATCH_BYTES { Ok(()) } else { self.send_batch() }
    }

    pub fn end_at(&mut self, time: Time) -> Result<()> {
        self.send_batch()?;
        self.send(Job::EndAt(time))
    }

    /// How many letters wait on it.
    pub fn wait(&mut self) -> Result<u64> {
        self.jobs = None;
        let thread = self.thread.take().ok_or(Error::Interrupted)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn send_batch(&mut self) -> Result<()> {
        let room = Vec::with_capacity(self.batch.len());
        let batch = mem::replace(&mut self.batch, room);
        self.batch_bytes = 0;
        self.send(Job::Write(batch))
    }

    /// A thread that takes no more has failed, and says why.
    fn send(&mut self, job: Job) -> Result<()> {
        match self.jobs.as_ref().is_some_and(|jobs| jobs.send(job).is_ok()) {
            true => Ok(()),
            false => self.wait().map(drop),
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
    destination: &Destination,
    id: ControllerId,
    expiry: Expiry,
    jobs: &Receiver<Job>,
) -> Result<u64> {
    let mut group = GroupWriter::open(destination, Some(id))?;
    let (mut ledger, mut unindexed) = (RestoredLedger::default(), 0);
    let expired_before = Time(expiry.expired_before);
    group.store().expire_receipts(expired_before);
    for job in jobs {
        match job {
            Job::Write(batch) => {
                for (item, member) in batch {
                    unindexed += item.len();
                    add(
                        decode_stored(&item, "a row")?,
                        member.as_ref(),
                        group.store(),
                        &mut ledger,
                    )?;
                }
                if unindexed >= CHECKPOINT_EVERY_BYTES {
                    unindexed = group.begin_checkpoint(Bytes::new()).map(|_| 0)?;
                }
            }
            Job::EndAt(time) => {
                let letters = ledger.letters() as u64;
                group.finish(ledger.finish(time, expired_before, expiry.expired_under))?;
                return Ok(letters);
            }
        }
    }
    Err(Error::Interrupted)
}

fn add(
    item: Item,
    member: Option<&Caller>,
    archive: &mut impl Archive,
    ledger: &mut RestoredLedger,
) -> Result<()> {
    match item {
        Item::Entry(object, entry) => {
            let head = archive.head(&object)?;
            if entry.seq.0 != head.as_ref().map_or(0, |head| head.seq.0) + 1
                || entry.hash != entry.chained_hash(&object, head.map(|head| head.hash))
            {
                return Err(broken_chain(&object, entry.history_id));
            }
            ledger.note_entry(&object, &entry, member);
            Ok(archive.append(&object, entry)?)
        }
        Item::Record(id, record) => {
            ledger.note_record(&record, member);
            Ok(archive.record(record.call.receipt_key(), id, &record)?)
        }
    }
}
