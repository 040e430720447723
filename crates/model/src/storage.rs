//! What a replica needs of its disk, besides the log.
//!
//! No call waits for cold history: it answers [`StoreError::Pending`], and the store wakes its
//! replica when the answer is there. Votes and applying use only calls that never do.
//!
//! Nothing here is durable until a checkpoint covers it. After a crash a store is exactly as it
//! was at its last durable checkpoint, and the log brings it forward again.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_prefix, encode};
use crate::{
    Archiving, Caller, Claim, Damage, Entry, Gathering, HistoryId, KeyRange, LogEntry, LogPosition,
    Moment, ObjectId, ReceiptKey, Record, Repairs, ReplicaId, RequestKey, Seq, Splitting, Stretch,
    Time, Upkeep, Version,
};

/// A store that has returned an error is not used again, unless a mere read was deferred, or met
/// damage or a failing archive.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk failed ({0}); free space or replace it, then start the node again")]
    Failed(String),
    /// A write was refused, and nobody would wait for room. A sync that fails is `Failed`.
    #[error("the disk is full ({0}); free some space")]
    Full(String),
    #[error(
        "{0} belongs to another node, group or cluster; it has been left as it is, so put the \
         right files back, or start on an empty directory"
    )]
    OtherOwner(String),
    #[error("stored data is damaged ({0})")]
    Damaged(Damage),
    /// Unlike damage, this befalls every replica at once, so none may try to repair it.
    #[error(
        "this data was written by another version of Hopwire ({0}); it has been left as it is, \
         so start the node with the version that wrote it"
    )]
    OtherVersion(String),
    /// The answer lies in cold history. The store wakes its replica when it is worth asking again.
    #[error("the answer is being read from disk; ask again")]
    Pending,
    /// Only this read fails. Nothing that votes or applies needs the archive.
    #[error("this history is in the archive, which cannot be read now ({0}); try again later")]
    Unavailable(String),
}

impl StoreError {
    /// The one cause of [`Self::Unavailable`] that is its caller's fault, and not the archive's.
    pub const TOO_MANY_READS: &str = "too many reads wait for it";
}

/// Decodes `what` from bytes whose checksum was good.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8], what: &str) -> StoreResult<T> {
    let unknown = || StoreError::OtherVersion(format!("{what} is intact, but does not decode"));
    match decode_prefix(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(unknown()),
    }
}

pub type StoreResult<T> = Result<T, StoreError>;

/// A [`Record`] on its way from the log to a segment, which both encode it alike.
#[derive(Clone, Copy)]
pub struct EncodedRecord<'a> {
    pub bytes: &'a [u8],
    /// As its send says.
    pub is_undated: bool,
}

impl EncodedRecord<'_> {
    pub fn decode(self) -> StoreResult<Record> {
        decode_stored(self.bytes, "a record")
    }
}

/// A store's heads, for threads other than its replica's.
pub trait SharedHeads: Send + Sync {
    /// What [`HistoryStore::version`] would say, if that needs no disk and no waiting.
    fn version(&self, object: &ObjectId) -> Option<Version>;
}

/// The histories and records of one controller.
pub trait HistoryStore {
    /// The last entry of an object's history. Only that of an absent object may be pending.
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>>;

    /// The object as its last entry left it. Every read and every vote asks this. A dated id
    /// that was destroyed may be given as unborn, once something has committed after its window.
    fn version(&mut self, object: &ObjectId) -> StoreResult<Version> {
        Ok(self.head(object)?.map(|head| head.version).unwrap_or_default())
    }

    /// The same one at each call, until the store reads its files afresh. The old one then has no answers.
    fn shared_heads(&self) -> Option<Arc<dyn SharedHeads>> {
        None
    }

    /// Says which heads are about to be asked for. It changes no answer, but a store can then wait
    /// for memory once, and not once for each.
    fn anticipate(&self, _objects: &[&ObjectId]) {}

    /// The same, for receipts that are about to be asked for.
    fn anticipate_receipts(&self, _keys: &[ReceiptKey]) {}

    /// The same, for records that are about to be added.
    fn anticipate_records(&self, _keys: &[ReceiptKey]) {}

    /// The last entry at or below `cut`. May be pending.
    fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>>;

    /// The same, unless the object was destroyed by then. To tell that needs no old history.
    fn living_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        Ok(self.entry_at(object, cut)?.filter(|entry| entry.version.state.is_some()))
    }

    /// Says for whom the next reads are, so that callers take turns at the archive.
    fn read_for(&mut self, _caller: Option<&Caller>) {}

    /// Up to `limit` entries that follow `after`, oldest first. May be pending.
    fn entries(&mut self, object: &ObjectId, after: Seq, limit: usize) -> StoreResult<Vec<Entry>>;

    /// Adds the entry that follows the object's head.
    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()>;

    /// Adds the entry that `claim` makes. Returns the size of its plain fields.
    fn append_claim(
        &mut self,
        claim: &Claim,
        id: HistoryId,
        request: RequestKey,
    ) -> StoreResult<u64>;

    /// Whether [`Self::receipt`] would find one. This is never pending.
    fn has_receipt(&mut self, key: ReceiptKey) -> StoreResult<bool>;

    /// Whether any record has this key, even one whose receipt has expired. That goes by a short hash,
    /// so it may err toward true, by one chance in 2^64 for each record. May be pending.
    fn has_ever_had_receipt(&mut self, key: ReceiptKey) -> StoreResult<bool>;

    /// A command for the leader to log, if one is due. It is not offered again for a while.
    fn upkeep_due(&mut self, now: Moment) -> Option<Upkeep>;

    /// Applies a logged command. One that is repeated or out of date does nothing.
    fn upkeep(&mut self, command: &Upkeep) -> StoreResult<()>;

    /// The newest record with this key, unless it has expired. May be pending.
    fn receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>>;

    /// Adds a transaction's record under its call's key. They come only roughly in identifier order.
    fn record(&mut self, key: ReceiptKey, id: HistoryId, record: &Record) -> StoreResult<()> {
        let is_undated = record.send.is_undated;
        self.record_encoded(key, id, EncodedRecord { bytes: &encode(record), is_undated })
    }

    /// The same, for a record as it lies in the log.
    fn record_encoded(
        &mut self,
        key: ReceiptKey,
        id: HistoryId,
        record: EncodedRecord,
    ) -> StoreResult<()>;

    /// Expires the receipts whose identifiers are from before `time`, which only rises, but for those of
    /// undated sends. Their records stay. No checkpoint keeps this, so say it again after a start and after an import.
    fn expire_receipts(&mut self, time: Time);

    /// Starts offering `gathering` the entries and records that are here now. That takes
    /// milliseconds, so it goes on in the background. Returns a ticket for the result.
    fn begin_stretch(&mut self, gathering: Gathering) -> u64;

    /// Pending until it is ready. Any other answer uses the ticket up.
    fn take_stretch(&mut self, ticket: u64) -> StoreResult<Stretch>;

    /// The first `limit` ids above `after` that have a history and one of these keys, in order. A dated
    /// one may be left out unless it lived at `cut`. May be pending.
    fn objects(
        &mut self,
        keys: KeyRange,
        after: &str,
        limit: usize,
        cut: HistoryId,
    ) -> StoreResult<Vec<ObjectId>>;
}

/// A replica's state after applying its log up to `position`: the archive as it then was, and
/// whatever the replica keeps in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: LogPosition,
    /// The group's members at that position and where its terms ended, as consensus encodes them.
    pub configuration: Bytes,
    pub memory: Bytes,
}

/// A piece of a checkpoint on its way to a peer. Only the store knows what is in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub data: Bytes,
    pub is_last: bool,
}

/// Gives a shorter form of a checkpoint's memory, or `None` to leave it as it is.
pub type Compress = fn(&[u8]) -> Option<Vec<u8>>;

/// Makes checkpoints durable, and moves them between replicas.
pub trait Checkpoints {
    /// Starts saving `checkpoint` with the archive as it is now. Appends may go on meanwhile.
    /// Not called again until [`Self::checkpointed`] has reached it, or an import has passed it.
    fn begin_checkpoint(&mut self, checkpoint: Checkpoint) -> StoreResult<()> {
        self.begin_checkpoint_with(checkpoint, |_| None)
    }

    /// The same, but its memory is saved as `compress` gives it. That runs off the replica's thread.
    fn begin_checkpoint_with(
        &mut self,
        checkpoint: Checkpoint,
        compress: Compress,
    ) -> StoreResult<()>;

    /// The position of the newest durable checkpoint; the default if there is none.
    fn checkpointed(&mut self) -> StoreResult<LogPosition>;

    /// Keeps the newest durable checkpoint readable for `peer`, in place of any kept for it
    /// before, and says which it is.
    fn begin_export(&mut self, peer: ReplicaId) -> StoreResult<LogPosition>;

    /// Chunk `number`, from zero, of the checkpoint kept for `peer`. Any may be asked for again.
    /// `None` if no checkpoint is kept, or it has no such chunk, or the chunk is not ready. The
    /// store wakes its replica when it is.
    fn export(&mut self, peer: ReplicaId, number: u64) -> StoreResult<Option<Chunk>>;

    /// Whether the checkpoint kept for `peer` has a damaged file that was replaced and not mended.
    /// Only a later checkpoint can then be sent.
    fn is_export_spoiled(&self, peer: ReplicaId) -> bool;

    fn end_export(&mut self, peer: ReplicaId);

    /// Whether the chunk that is due lacks history that its sender has lost, and that this store has not
    /// reached. Entries that its replica has yet to apply may then be the last copy.
    fn has_hole_ahead(&self, number: u64, chunk: &Chunk) -> bool;

    /// Saves for the operator, durably, log entries that such a checkpoint is about to replace.
    fn keep_entries(&mut self, entries: &[&LogEntry]) -> StoreResult<()>;

    /// Takes a peer's chunk, and returns the number of the one that it needs next. That skips
    /// whatever is here already, so a transfer that was interrupted resumes. Chunk zero starts
    /// afresh, and the last is never skipped. The store is unchanged until [`Self::finish_import`].
    /// After the last it needs chunk zero again if some of what it took has been deleted. On a full disk
    /// it takes nothing, and needs the same chunk again.
    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<u64>;

    /// After the last chunk: becomes the peer's checkpoint, atomically and durably.
    fn finish_import(&mut self) -> StoreResult<Checkpoint>;
}

pub trait Store: HistoryStore + Archiving + Checkpoints + Repairs + Splitting {}

impl<T: HistoryStore + Archiving + Checkpoints + Repairs + Splitting> Store for T {}
