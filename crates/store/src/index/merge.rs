//! Merges neighbouring runs into one, a little at a time, so that checkpoints need not wait.

use std::sync::Arc;

use hopwire_model::StoreResult;
use lsm_tree::InternalValue;
use lsm_tree::table::Scanner;

use super::run::{Label, Run, RunWriter, Shelf};
use crate::fault::{At, Within, damaged};
use crate::room::Promise;

const KEYS_PER_STEP: usize = 8192;

pub(super) struct Merge {
    /// Oldest first.
    sources: Vec<Source>,
    output: RunWriter,
    _room: Promise,
}

struct Source {
    run: Arc<Run>,
    scanner: Scanner,
    next: Option<InternalValue>,
    keys_read: u64,
}

impl Merge {
    pub fn new(shelf: &Shelf, inputs: &[Arc<Run>], number: u64) -> StoreResult<Self> {
        let label = inputs.iter().map(|run| run.label()).fold(
            Label { number, tier: inputs[0].label().tier + 1, ..inputs[0].label() },
            |merged, input| Label {
                tier: merged.tier.max(input.tier),
                last_saved: merged.last_saved.max(input.last_saved),
                ..merged
            },
        );
        let keys = inputs.iter().map(|run| run.description.keys).sum();
        let sources = inputs.iter().map(Source::new).collect::<StoreResult<_>>()?;
        let mut output = shelf.tidily(number, || RunWriter::new(shelf, label, keys))?;
        inputs.iter().for_each(|run| output.cover(&run.description.covers));
        Ok(Self { sources, output, _room: shelf.room.promise(Self::bytes(inputs)) })
    }

    /// About the most that a merge of `inputs` writes.
    pub fn bytes(inputs: &[Arc<Run>]) -> u64 {
        inputs.iter().map(|run| run.bytes()).sum()
    }

    /// The highest tier among its inputs, which says how long it will take.
    pub fn tier(&self) -> u8 {
        self.sources.iter().map(|source| source.run.label().tier).fold(0, u8::max)
    }

    pub fn reads(&self, run: &Arc<Run>) -> bool {
        self.sources.iter().any(|source| Arc::ptr_eq(&source.run, run))
    }

    /// Returns whether every key has been copied.
    pub fn step(&mut self) -> StoreResult<bool> {
        for _ in 0..KEYS_PER_STEP {
            // The first of equals is chosen, and the newest run's value is the one that counts.
            let unfinished = self.sources.iter_mut().rev().filter(|source| source.next.is_some());
            let Some(least) = unfinished.min_by(|a, b| a.key().cmp(&b.key())) else {
                return Ok(true);
            };
            let item = least.advance()?.expect("it was unfinished");
            for source in &mut self.sources {
                if source.key() == Some(&item.key.user_key) {
                    source.advance()?;
                }
            }
            self.output.copy(item)?;
        }
        Ok(false)
    }

    pub fn finish(self, shelf: &Shelf) -> StoreResult<Arc<Run>> {
        shelf.tidily(self.output.number(), || self.output.finish(shelf))
    }

    pub fn abandon(self) -> StoreResult<()> {
        self.output.abandon()
    }
}

impl Source {
    fn new(run: &Arc<Run>) -> StoreResult<Self> {
        let mut source = Self { run: run.clone(), scanner: run.scan()?, next: None, keys_read: 0 };
        source.advance()?;
        Ok(source)
    }

    fn key(&self) -> Option<&[u8]> {
        self.next.as_ref().map(|item| &*item.key.user_key)
    }

    /// Moves on, and returns the item that was next.
    fn advance(&mut self) -> StoreResult<Option<InternalValue>> {
        let next =
            self.scanner.next().transpose().read_from(&self.run.path).within(self.run.part())?;
        match next {
            Some(_) => self.keys_read += 1,
            None if self.keys_read == self.run.description.keys => {}
            None => {
                return Err(damaged(&self.run.path, "keys are missing from it"))
                    .within(self.run.part());
            }
        }
        Ok(std::mem::replace(&mut self.next, next))
    }
}
