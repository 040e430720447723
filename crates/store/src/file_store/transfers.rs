//! What the replica's thread keeps track of while checkpoints come and go.

use hopwire_model::{Checkpoints, Chunk, Part, StoreError, StoreResult};

use super::FileStore;
use crate::block::Prefix;
use crate::export::{Carried, Piece};
use crate::saver::Job;

/// What the saver's import has had, from any number of transfers.
#[derive(Default)]
pub(super) struct Received {
    /// Of its blocks.
    pub end: Prefix,
    /// The histories from which the keys of damaged blocks came. Those leave out any head that was
    /// replaced there, and so will do only for a checkpoint that has all of that history.
    keyed: Vec<Prefix>,
}

impl Received {
    /// As far as this block of a checkpoint shows, that has all that the import relies on.
    fn is_covered_by(&self, carried: &Carried) -> bool {
        let mut needed = self.keyed.iter().chain([&self.end]);
        needed.all(|&it| it.bytes <= carried.history.bytes && carried.agrees_with(it))
    }
}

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

    /// If not, its transfer is given up, and the next is asked to bring everything again.
    pub(super) fn can_place(&mut self, number: u64, carried: &Carried) -> bool {
        let can = match number {
            0 => carried.block.start() <= self.archived() || self.continues(carried),
            // The peer may have made its summaries again since the last, with other ends.
            _ if carried.block.start() > self.received.end.bytes => false,
            _ => self.next_chunk.is_some() && self.received.is_covered_by(carried),
        };
        if !can {
            (self.received, self.next_chunk) = Default::default();
        }
        can
    }

    /// Whether a transfer that begins with `first` goes on from the blocks of earlier ones. If its
    /// history is shorter than those, their indexes would be ahead of its checkpoint.
    fn continues(&self, first: &Carried) -> bool {
        let end = self.received.end.bytes;
        end > self.archived() && first.block.start() <= end && self.received.is_covered_by(first)
    }

    pub(super) fn pass_on(&mut self, number: u64, piece: Piece) -> StoreResult<()> {
        if number == 0 && matches!(&piece, Piece::Block(first) if self.continues(first)) {
            self.saver.send(Job::ContinueImport)?;
        } else if number == 0 {
            self.received = Received::default();
            self.saver.send(Job::StartImport)?;
        }
        if let Piece::Block(Carried { block, lost, history }) = &piece {
            if block.end() > self.received.end.bytes {
                self.received.end = block.summary.end();
            }
            if lost.is_some() {
                self.received.keyed.push(*history);
                self.received.keyed.dedup();
                // What is still in memory may be the one sound copy.
                self.write_block()?;
            }
        }
        self.saver.send(Job::Import(piece))
    }
}
