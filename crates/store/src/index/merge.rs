//! Merges neighbouring runs into one, a little at a time, so that checkpoints need not wait.

use std::sync::Arc;

use hopwire_model::StoreResult;
use lsm_tree::InternalValue;
use lsm_tree::table::Scanner;

use super::run::{Label, Run, RunWriter, Shelf};
use super::{RunNumbers, wholes};
use crate::fault::{At, Within, damaged};
use crate::room::Promise;

const KEYS_PER_STEP: usize = 8192;

pub(super) struct Merge {
    /// Oldest first.
    sources: Vec<Source>,
    label: Label,
    keys_at_most: u64,
    /// The pieces that are finished, and the next, once it has a key.
    pieces: Vec<Arc<Run>>,
    output: Option<RunWriter>,
    _room: Promise,
}

/// The pieces of one run, which are read in turn.
struct Source {
    pieces: Vec<Arc<Run>>,
    place: usize,
    scanner: Scanner,
    next: Option<InternalValue>,
    /// Of this piece.
    keys_read: u64,
}

impl Merge {
    pub fn new(shelf: &Shelf, inputs: &[Arc<Run>], number: u64) -> StoreResult<Self> {
        let label = inputs.iter().map(|run| run.label()).fold(
            Label { number, whole: number, tier: inputs[0].label().tier + 1, ..inputs[0].label() },
            |merged, input| Label {
                tier: merged.tier.max(input.tier),
                last_saved: merged.last_saved.max(input.last_saved),
                ..merged
            },
        );
        Ok(Self {
            sources: wholes(inputs).map(Source::new).collect::<StoreResult<_>>()?,
            label,
            keys_at_most: inputs.iter().map(|run| run.description.keys).sum(),
            pieces: Vec::new(),
            output: None,
            _room: shelf.room.promise(Self::bytes(inputs)),
        })
    }

    /// About the most that a merge of `inputs` writes.
    pub fn bytes(inputs: &[Arc<Run>]) -> u64 {
        inputs.iter().map(|run| run.bytes()).sum()
    }

    /// The highest tier among its inputs, which says how long it will take.
    pub fn tier(&self) -> u8 {
        self.inputs().map(|run| run.label().tier).fold(0, u8::max)
    }

    pub fn reads(&self, run: &Arc<Run>) -> bool {
        self.inputs().any(|input| Arc::ptr_eq(input, run))
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.sources.iter().flat_map(|source| &source.pieces)
    }

    /// Returns whether every key has been copied, and every piece is finished.
    pub fn step(&mut self, shelf: &Shelf, numbers: &mut RunNumbers) -> StoreResult<bool> {
        for _ in 0..KEYS_PER_STEP {
            // The first of equals is chosen, and the newest run's value is the one that counts.
            let unfinished = self.sources.iter_mut().rev().filter(|source| source.next.is_some());
            let Some(least) = unfinished.min_by(|a, b| a.key().cmp(&b.key())) else {
                return self.end_piece(shelf).map(|()| true);
            };
            let item = least.advance()?.expect("it was unfinished");
            for source in &mut self.sources {
                if source.key() == Some(&item.key.user_key) {
                    source.advance()?;
                }
            }
            let output = match &mut self.output {
                Some(output) => output,
                None => self.begin_piece(shelf, numbers)?,
            };
            output.copy(item)?;
            if output.keys() >= shelf.keys_per_piece {
                self.end_piece(shelf)?;
            }
        }
        Ok(false)
    }

    pub fn finish(self) -> Vec<Arc<Run>> {
        self.pieces
    }

    pub fn abandon(self) -> StoreResult<()> {
        self.pieces.iter().try_for_each(|piece| piece.delete())?;
        self.output.map_or(Ok(()), RunWriter::abandon)
    }

    /// A piece is made again as the whole would be, so it covers as much.
    fn begin_piece(
        &mut self,
        shelf: &Shelf,
        numbers: &mut RunNumbers,
    ) -> StoreResult<&mut RunWriter> {
        let number = if self.pieces.is_empty() { self.label.number } else { numbers.take() };
        let label = Label { number, ..self.label };
        let mut output =
            shelf.tidily(number, || RunWriter::new(shelf, label, self.keys_at_most))?;
        self.inputs().for_each(|run| output.cover(&run.description.covers));
        Ok(self.output.insert(output))
    }

    fn end_piece(&mut self, shelf: &Shelf) -> StoreResult<()> {
        if let Some(output) = self.output.take() {
            self.pieces.push(shelf.tidily(output.number(), || output.finish(shelf))?);
        }
        Ok(())
    }
}

impl Source {
    fn new(pieces: &[Arc<Run>]) -> StoreResult<Self> {
        let scanner = pieces[0].scan()?;
        let mut source =
            Self { pieces: pieces.into(), place: 0, scanner, next: None, keys_read: 0 };
        source.advance()?;
        Ok(source)
    }

    fn key(&self) -> Option<&[u8]> {
        self.next.as_ref().map(|item| &*item.key.user_key)
    }

    /// Moves on, and returns the item that was next.
    fn advance(&mut self) -> StoreResult<Option<InternalValue>> {
        let run = &self.pieces[self.place];
        let next = self.scanner.next().transpose().read_from(&run.path).within(run.part())?;
        match next {
            Some(_) => self.keys_read += 1,
            None if self.keys_read != run.description.keys => {
                return Err(damaged(&run.path, "keys are missing from it")).within(run.part());
            }
            None if self.place + 1 < self.pieces.len() => {
                self.scanner = self.pieces[self.place + 1].scan()?;
                (self.place, self.keys_read) = (self.place + 1, 0);
                return self.advance();
            }
            None => {}
        }
        Ok(std::mem::replace(&mut self.next, next))
    }
}
