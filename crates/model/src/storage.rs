//! What a replica needs of its disk, besides the log. The node supplies files; the simulator
//! supplies memory that it can crash.
//!
//! Nothing here is durable until a checkpoint covers it. After a crash a store is exactly as it
//! was at its last durable checkpoint, and the log brings it forward again.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::encoding::decode_prefix;
use crate::{
    Damage, Entry, Gathering, HistoryId, LogPosition, ObjectId, ReceiptKey, Record, Repairs, Seq,
    Stretch, Time, Version,
};

/// A store that has returned an error is not used again, unless a mere read met damage.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk failed ({0}); free space or replace it, then start the node again")]
    Failed(String),
    /// A write was refused. A sync that fails, for whatever reason, is `Failed`.
    #[error("the disk is full ({0}); free space")]
    Full(String),
    #[error("stored data is damaged ({0})")]
    Damaged(Damage),
    /// Unlike damage, this befalls every replica at once, so none may try to repair it.
    #[error(
        "this data was written by another version of Hopwire ({0}); it has been left as it is, \
         so start the node with the version that wrote it, or stop every node and make a new cluster from their folders with `hopwire restore --disks`"
    )]
    OtherVersion(String),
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

/// The histories and records of one controller.
pub trait Archive {
    /// The last entry of an object's history.
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>>;

    /// The object as its last entry left it. Every read and every vote asks this.
    fn version(&mut self, object: &ObjectId) -> StoreResult<Version> {
        Ok(self.head(object)?.map(|head| head.version).unwrap_or_default())
    }

    /// Says which heads are about to be asked for. It changes no answer, but a store can then wait
    /// for memory once, and not once for each.
    fn anticipate(&self, _objects: &[&ObjectId]) {}

    /// How much it has ever read of entries and records, also of those that only showed the way to
    /// others. It changes no answer, but says what one has cost.
    fn bytes_loaded(&self) -> u64 {
        0
    }

    /// The last entry at or below `cut`.
    fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>>;

    /// Up to `limit` entries that follow `after`, oldest first.
    fn entries(&mut self, object: &ObjectId, after: Seq, limit: usize) -> StoreResult<Vec<Entry>>;

    /// Adds the entry that follows the object's head.
    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()>;

    /// The newest record with this key, unless it has expired.
    fn receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>>;

    /// Adds a transaction's record under its call's key. They come only roughly in identifier order.
    fn record(&mut self, key: ReceiptKey, id: HistoryId, record: &Record) -> StoreResult<()>;

    /// Expires the receipts whose identifiers are from before `time`, which only rises. Their
    /// records stay. No checkpoint keeps this, so say it again after a start and after an import.
    fn expire_receipts(&mut self, time: Time);

    /// Starts offering `gathering` the entries and records that are here now. That takes
    /// milliseconds, so it goes on in the background.
    fn begin_stretch(&mut self, gathering: Gathering) -> StoreResult<()>;

    /// The next stretch, in the order begun, if it is ready.
    fn poll_stretch(&mut self) -> StoreResult<Option<Stretch>>;

    /// The first `limit` ids above `after` that have a history, in order.
    fn objects(&mut self, after: &str, limit: usize) -> StoreResult<Vec<ObjectId>>;
}

/// A replica's state after applying its log up to `position`: the archive as it then was, and
/// whatever the replica keeps in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: LogPosition,
    pub memory: Bytes,
    /// Where each term of the log began, in an encoding of consensus's own.
    pub lineage: Bytes,
}

/// A piece of a checkpoint on its way to a peer. Only the store knows what is in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub data: Bytes,
    pub is_last: bool,
}

/// Makes checkpoints durable, and moves them between replicas.
pub trait Checkpoints {
    /// Starts saving `checkpoint` with the archive as it is now. Appends may go on meanwhile.
    /// Not called again until [`Self::checkpointed`] has reached it, or an import has passed it.
    fn begin_checkpoint(&mut self, checkpoint: Checkpoint) -> StoreResult<()>;

    /// The position of the newest durable checkpoint; the default if there is none.
    fn checkpointed(&mut self) -> StoreResult<LogPosition>;

    /// How long the archive of the newest durable checkpoint is. Replicas add the same things in
    /// the same order, so this tells a peer which part of its own archive is not needed here.
    fn archived(&self) -> u64;

    /// The same, or further if imports that were cut short have brought more. That is not durable,
    /// but need not be sent again in this life.
    fn received(&self) -> u64 {
        self.archived()
    }

    /// What every export of the newest durable checkpoint holds, besides history.
    fn checkpoint_bytes(&self) -> u64 {
        0
    }

    /// Keeps the newest durable checkpoint readable for `peer`, in place of any kept for it
    /// before, and says which it is. The peer has `archived`, or received, that much.
    fn begin_export(&mut self, peer: u8, archived: u64) -> StoreResult<LogPosition>;

    /// Chunk `number`, from zero, of the checkpoint kept for `peer`. Any may be asked for again.
    /// `None` if no checkpoint is kept, or it has no such chunk, or the chunk awaits a repair.
    fn export(&mut self, peer: u8, number: u64) -> StoreResult<Option<Chunk>>;

    fn end_export(&mut self, peer: u8);

    /// False if the next chunk must wait, or its transfer be given up. A chunk may lack history that
    /// its sender has lost, which will not do if this replica `has_unapplied_log` that may make it again.
    fn may_import(&mut self, _number: u64, _chunk: &Chunk, _has_unapplied_log: bool) -> bool {
        true
    }

    /// Takes a peer's chunks, each once and in order; chunk zero begins a transfer. The store is
    /// unchanged until [`Self::finish_import`].
    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<()>;

    /// After the last chunk: becomes the peer's checkpoint, atomically and durably.
    fn finish_import(&mut self) -> StoreResult<Checkpoint>;
}

pub trait Store: Archive + Checkpoints + Repairs {}

impl<T: Archive + Checkpoints + Repairs> Store for T {}
