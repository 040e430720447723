//! What the replica's thread keeps track of while checkpoints come and go.

use hopwire_model::{Checkpoints, Chunk, Part, StoreError, StoreResult};

use super::FileStore;
use crate::export::{Carried, Piece};
use crate::saver::Job;

impl FileStore {
    /// A block that no replica can repair goes as it is, or no empty disk could ever be filled.
    pub(super) fn next_of_export(&mut self, peer: u8, number: u64) -> StoreResult<Option<Chunk>> {
        let Some(export) = self.exports.get(&peer) else { return Ok(None) };
        let awaited = export.awaits.filter(|&(_, part)| self.findings.is_damaged(part));
        if let Some((damaged, part)) = awaited.filter(|&(damaged, _)| damaged <= number) {
            let is_lost = matches!(part, Part::History(_)) && self.findings.is_stuck(part);
            let question = export.question(damaged).ok().filter(|_| is_lost);
            let keys = question.map(|question| self.keys_for(question)).transpose()?.flatten();
            let Some(keys) = keys else { return Ok(None) };
            self.exports.entry(peer).and_modify(|export| export.give_up_on(damaged, keys));
        }
        let export = self.exports.get_mut(&peer).expect("it was just there");
        match export.chunk(number) {
            Err(StoreError::Damaged(damage)) => {
                export.awaits = Some((number, damage.part));
                hopwire_model::Repairs::repair(self, damage).map(|()| None)
            }
            chunk => chunk,
        }
    }

    /// Whether a transfer that begins with `first` goes on from the blocks of earlier ones. If its
    /// history is shorter than those, their indexes would be ahead of its checkpoint.
    pub(super) fn continues(&self, first: &Piece) -> bool {
        let Piece::Block(Carried { block, history_bytes, .. }) = first else { return false };
        self.received > self.archived() && (block.start()..=*history_bytes).contains(&self.received)
    }

    pub(super) fn pass_on(&mut self, number: u64, piece: Piece) -> StoreResult<()> {
        if number == 0 && self.continues(&piece) {
            self.saver.send(Job::ContinueImport)?;
        } else if number == 0 {
            self.received = 0;
            self.saver.send(Job::StartImport)?;
        }
        if let Piece::Block(Carried { block, lost, .. }) = &piece {
            self.received = self.received.max(block.end());
            if lost.is_some() {
                // What is still in memory may be the one sound copy.
                self.write_block()?;
            }
        }
        self.saver.send(Job::Import(piece))
    }
}
