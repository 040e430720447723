//! Checkpoints in memory. It insists on every condition that the trait sets for its caller.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopwire_model::{
    Checkpoint, Checkpoints, Chunk, Compress, LogEntry, LogPosition, ReplicaId, StoreResult,
};

#[derive(Default)]
pub struct MemoryStore {
    pub durable: Checkpoint,
    pub saving: Option<Checkpoint>,
    /// Where its own checkpoint was, if the last snapshot that it took left that out.
    pub left_out: u64,
    /// Whatever it is sent lacks an entry that its sender has lost.
    pub is_sent_holes: bool,
    pub kept: Vec<LogPosition>,
    /// No chunk of any export is ready meanwhile.
    pub is_reading: bool,
    /// The checkpoint that cannot be sent.
    pub spoiled: Option<LogPosition>,
    /// The next import finds at its end that some of it has been deleted.
    pub loses_import: bool,
    /// Stands in for the bulk of an archive.
    padding_chunks: usize,
    exports: BTreeMap<ReplicaId, Vec<Chunk>>,
    imported: Vec<Chunk>,
    skipped: usize,
}

impl MemoryStore {
    pub fn open(durable: Checkpoint, padding_chunks: usize) -> Self {
        Self { durable, padding_chunks, ..Self::default() }
    }

    pub fn finish_saving(&mut self) {
        if let Some(checkpoint) = self.saving.take() {
            self.durable = checkpoint;
        }
    }

    pub fn is_exporting(&self) -> bool {
        !self.exports.is_empty()
    }
}

impl Checkpoints for MemoryStore {
    fn begin_checkpoint_with(&mut self, checkpoint: Checkpoint, _: Compress) -> StoreResult<()> {
        assert!(checkpoint.position > self.durable.position);
        assert!(self.saving.replace(checkpoint).is_none(), "two checkpoints at once");
        Ok(())
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        Ok(self.durable.position)
    }

    fn begin_export(&mut self, peer: ReplicaId) -> StoreResult<LogPosition> {
        let data = Bytes::from(postcard::to_stdvec(&self.durable).unwrap());
        let last = self.padding_chunks;
        let chunk = |number| Chunk { data: data.clone(), is_last: number == last };
        self.exports.insert(peer, (0..=last).map(chunk).collect());
        Ok(self.durable.position)
    }

    fn export(&mut self, peer: ReplicaId, number: u64) -> StoreResult<Option<Chunk>> {
        let chunks =
            self.exports.get(&peer).filter(|_| !self.is_reading && !self.is_export_spoiled(peer));
        Ok(chunks.and_then(|chunks| chunks.get(number as usize)).cloned())
    }

    fn is_export_spoiled(&self, peer: ReplicaId) -> bool {
        let position = |it: &Chunk| postcard::from_bytes::<Checkpoint>(&it.data).unwrap().position;
        self.spoiled
            .zip(self.exports.get(&peer))
            .is_some_and(|(it, chunks)| position(&chunks[0]) == it)
    }

    fn end_export(&mut self, peer: ReplicaId) {
        self.exports.remove(&peer);
    }

    fn has_hole_ahead(&self, _: u64, _: &Chunk) -> bool {
        self.is_sent_holes
    }

    fn keep_entries(&mut self, entries: &[&LogEntry]) -> StoreResult<()> {
        self.kept.extend(entries.iter().map(|entry| entry.position));
        Ok(())
    }

    /// A store with a checkpoint of its own has half of the padding.
    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<u64> {
        if number == 0 {
            self.imported.clear();
            self.skipped =
                if self.durable.position.index > 0 { self.padding_chunks / 2 } else { 0 };
        } else {
            assert_eq!(number as usize, self.imported.len() + self.skipped, "chunks out of order");
        }
        self.imported.push(chunk.clone());
        if chunk.is_last && std::mem::take(&mut self.loses_import) {
            self.imported.clear();
            return Ok(0);
        }
        Ok((self.imported.len() + self.skipped) as u64)
    }

    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        let chunks = std::mem::take(&mut self.imported);
        assert_eq!(chunks.len() + self.skipped, self.padding_chunks + 1);
        assert!(chunks.iter().all(|chunk| chunk.data == chunks[0].data), "two transfers mixed");
        self.saving = None;
        self.left_out = if self.skipped > 0 { self.durable.position.index } else { 0 };
        self.durable = postcard::from_bytes(&chunks[0].data).unwrap();
        Ok(self.durable.clone())
    }
}
