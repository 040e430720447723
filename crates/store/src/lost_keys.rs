//! What an index must know of a block of history that cannot be read whole.
//!
//! Indexes are made from the frames. To skip a lost one would bring back an old balance, or forget a
//! receipt. And what looks like a frame beyond it may be a program's data. So the keys for all of
//! such a block are taken from an index that was made while it could be read.

use std::ops::Range;
use std::sync::Arc;

use hopwire_model::encoding::decode_prefix;
use hopwire_model::{ObjectId, StoreError, StoreResult};
use serde::{Deserialize, Serialize};

use crate::block::{BlockFiles, Extent, Prefix};
use crate::chain::Links;
use crate::frame;
use crate::history::Kind;
use crate::index::{Indexes, Run};

const KEYS_PER_STEP: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Question {
    pub block: Range<u64>,
    /// The asker knows the history up to here, and so whatever replaces a key before that.
    pub known: Prefix,
}

/// Each with its offset in the block. Some may have been replaced since.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LostKeys {
    pub heads: Vec<(ObjectId, u64)>,
    /// Without any that have expired.
    pub receipts: Vec<([u8; 16], u64)>,
}

/// Reads every run that reaches into the block, and then the history that the asker lacks: an entry
/// there may have replaced a key in these runs, and links to the one that it follows.
pub(crate) struct KeySearch {
    pub question: Question,
    pub found: LostKeys,
    /// Each with whether it is of heads.
    runs: Vec<(Arc<Run>, bool)>,
    last_key: Option<Vec<u8>>,
    unread: Range<u64>,
}

impl KeySearch {
    /// `indexes` are of `saved`. `None` if they do not reach so far, or the block is sound here: a
    /// copy of it is then the better answer.
    pub fn of(
        question: Question,
        indexes: &Indexes,
        files: &BlockFiles,
        saved: Extent,
    ) -> Option<Self> {
        let block = &question.block;
        let is_sound = || {
            let summaries = files.summaries_over(block, saved.blocks);
            let sound = summaries.into_iter().filter(|&summary| files.block(summary).is_ok());
            let spans = sound.map(|summary| summary.start.bytes..summary.end().bytes);
            spans.fold(block.start, |at, it| if it.contains(&at) { it.end } else { at })
                >= block.end
        };
        if block.end > saved.end.bytes || is_sound() {
            return None;
        }
        let heads = indexes.heads.index.0.iter().map(|run| (run.clone(), true));
        let receipts = indexes.receipts.index.0.iter().map(|run| (run.clone(), false));
        let runs = heads.chain(receipts).filter(|(run, _)| {
            let covers = &run.description.covers;
            *covers.start() < block.end && block.start <= *covers.end()
        });
        let (runs, unread) = (runs.collect(), question.known.bytes..saved.end.bytes);
        Some(Self { question, found: LostKeys::default(), runs, last_key: None, unread })
    }

    /// Returns whether it is done.
    pub fn step(&mut self, files: &BlockFiles, extent: Extent) -> StoreResult<bool> {
        if !self.runs.is_empty() {
            self.read_keys()?;
        } else if !self.unread.is_empty() {
            self.read_links(files, extent)?;
        }
        Ok(self.runs.is_empty() && self.unread.is_empty())
    }

    fn read_keys(&mut self) -> StoreResult<()> {
        let (run, is_of_heads) = &self.runs[0];
        let keys = run.keys(self.last_key.as_deref(), KEYS_PER_STEP)?;
        let bad_key = || StoreError::damaged(run.part(), "an index has a bad key");
        for (key, offset) in keys.iter().filter(|(_, at)| self.question.block.contains(at)) {
            if *is_of_heads {
                let object = str::from_utf8(key).ok().and_then(|id| id.parse().ok());
                self.found.heads.push((object.ok_or_else(bad_key)?, *offset));
            } else {
                self.found.receipts.push((key[..].try_into().map_err(|_| bad_key())?, *offset));
            }
        }
        self.last_key = keys.last().map(|(key, _)| key.clone());
        if self.last_key.is_none() {
            self.runs.remove(0);
        }
        Ok(())
    }

    fn read_links(&mut self, files: &BlockFiles, extent: Extent) -> StoreResult<()> {
        let (summary, known) =
            (files.summary_holding(self.unread.start, extent)?, self.question.known);
        let block = match files.block(summary) {
            // The hole may lie in what the asker knows. Its checksum then vouches for the rest.
            Err(error) if summary.start.bytes < known.bytes => {
                files.block(summary.part_after(known)).map_err(|_| error)?
            }
            block => block?,
        };
        let note = |offset: u64, body: &[u8]| {
            if let (Kind::Entry, rest) = decode_prefix(body).ok()? {
                let ((object, links), _) = decode_prefix::<(ObjectId, Links)>(rest).ok()?;
                let before = links.first().and_then(|&back| offset.checked_sub(back));
                let before = before.filter(|at| self.question.block.contains(at));
                self.found.heads.extend(before.map(|at| (object, at)));
            }
            Some(())
        };
        frame::for_each(block.start(), &block.data, note).map_err(|at| files.bad_frame(at))?;
        self.unread.start = block.end();
        Ok(())
    }
}
