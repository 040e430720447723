//! A directory replica's disk, in memory, so that it can be copied, put back and wiped.

use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Checkpoint, Checkpoints, Chunk, LogPosition, SavedLog, StoreResult};

#[derive(Clone, Default)]
pub struct Disk {
    pub log: SavedLog,
    pub checkpoint: Option<Checkpoint>,
    exports: [Option<Checkpoint>; 3],
    imported: Option<Checkpoint>,
}

impl Disk {
    pub fn founding() -> Self {
        let mut disk = Self::default();
        disk.log.apply(&hopwire_consensus::founding_log());
        disk
    }
}

impl Checkpoints for Disk {
    fn begin_checkpoint(&mut self, checkpoint: Checkpoint) -> StoreResult<()> {
        self.checkpoint = Some(checkpoint);
        Ok(())
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        Ok(self.checkpoint.as_ref().map(|checkpoint| checkpoint.position).unwrap_or_default())
    }

    fn archived(&self) -> u64 {
        0
    }

    fn begin_export(&mut self, peer: u8, _: u64) -> StoreResult<LogPosition> {
        self.exports[usize::from(peer)] = self.checkpoint.clone();
        self.checkpointed()
    }

    fn export(&mut self, peer: u8, number: u64) -> StoreResult<Option<Chunk>> {
        let kept = self.exports[usize::from(peer)].as_ref().filter(|_| number == 0);
        Ok(kept.map(|checkpoint| Chunk { data: encode(checkpoint).into(), is_last: true }))
    }

    fn end_export(&mut self, peer: u8) {
        self.exports[usize::from(peer)] = None;
    }

    fn import(&mut self, _: u64, chunk: &Chunk) -> StoreResult<()> {
        self.imported = Some(decode(&chunk.data).unwrap());
        Ok(())
    }

    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        Ok(self.checkpoint.insert(self.imported.take().unwrap()).clone())
    }
}
