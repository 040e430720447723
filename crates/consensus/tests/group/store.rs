//! Checkpoints in memory. It insists on every condition that the trait sets for its caller.

use bytes::Bytes;
use hopwire_model::{Checkpoint, Checkpoints, Chunk, LogPosition, StoreResult};

#[derive(Default)]
pub struct MemoryStore {
    pub durable: Checkpoint,
    pub saving: Option<Checkpoint>,
    /// How much of the archive the last snapshot that it took left out.
    pub left_out: u64,
    /// How much of it transfers have brought that were cut short.
    pub brought: u64,
    /// What they had brought, when a shorter checkpoint came.
    given_up: Option<u64>,
    /// Whatever it is sent lacks an entry that its sender has lost.
    pub is_sent_holes: bool,
    /// Unless it is zero, a snapshot has one more chunk for so many entries that it does not leave out.
    pub entries_per_chunk: u64,
    /// Stands in for the bulk of an archive.
    padding_chunks: usize,
    exports: [Vec<Chunk>; 3],
    imported: Vec<Chunk>,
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

    fn last_chunk(&self, left_out: u64, of: &Checkpoint) -> usize {
        let entries = of.position.index.saturating_sub(left_out);
        self.padding_chunks + entries.checked_div(self.entries_per_chunk).unwrap_or(0) as usize
    }

    pub fn is_exporting(&self) -> bool {
        self.exports.iter().any(|chunks| !chunks.is_empty())
    }
}

impl Checkpoints for MemoryStore {
    fn begin_checkpoint(&mut self, checkpoint: Checkpoint) -> StoreResult<()> {
        assert!(checkpoint.position > self.durable.position);
        assert!(self.saving.replace(checkpoint).is_none(), "two checkpoints at once");
        Ok(())
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        Ok(self.durable.position)
    }

    fn archived(&self) -> u64 {
        self.durable.position.index
    }

    fn received(&self) -> u64 {
        self.archived().max(self.brought)
    }

    /// An entry weighs 72 bytes.
    fn checkpoint_bytes(&self) -> u64 {
        self.padding_chunks as u64 * self.entries_per_chunk * 72
    }

    fn begin_export(&mut self, peer: u8, archived: u64) -> StoreResult<LogPosition> {
        let data = Bytes::from(postcard::to_stdvec(&(archived, &self.durable)).unwrap());
        let last = self.last_chunk(archived, &self.durable);
        let chunk = |number| Chunk { data: data.clone(), is_last: number == last };
        self.exports[usize::from(peer)] = (0..=last).map(chunk).collect();
        Ok(self.durable.position)
    }

    fn export(&mut self, peer: u8, number: u64) -> StoreResult<Option<Chunk>> {
        Ok(self.exports[usize::from(peer)].get(number as usize).cloned())
    }

    fn end_export(&mut self, peer: u8) {
        self.exports[usize::from(peer)].clear();
    }

    fn may_import(&mut self, _: u64, chunk: &Chunk, has_unapplied_log: bool) -> bool {
        let (left_out, checkpoint): (u64, Checkpoint) = postcard::from_bytes(&chunk.data).unwrap();
        if checkpoint.position.index < self.brought {
            self.given_up = Some(std::mem::take(&mut self.brought));
        }
        let follows_nothing = self.given_up == Some(left_out) && left_out > self.received();
        !(follows_nothing || (self.is_sent_holes && has_unapplied_log))
    }

    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<()> {
        if number == 0 {
            self.imported.clear();
        }
        assert_eq!(number, self.imported.len() as u64, "chunks out of order");
        self.imported.push(chunk.clone());
        Ok(())
    }

    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        let chunks = std::mem::take(&mut self.imported);
        assert!(chunks.iter().all(|chunk| chunk.data == chunks[0].data), "two transfers mixed");
        self.saving = None;
        let (left_out, checkpoint): (u64, _) = postcard::from_bytes(&chunks[0].data).unwrap();
        assert_eq!(chunks.len(), self.last_chunk(left_out, &checkpoint) + 1);
        assert!(left_out <= self.received(), "a snapshot left out what this replica lacks");
        (self.left_out, self.durable) = (left_out, checkpoint);
        assert!(self.brought <= self.archived(), "its indexes are ahead of its checkpoint");
        Ok(self.durable.clone())
    }
}
