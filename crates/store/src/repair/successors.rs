//! Finds the keys of a damaged block from the history alone, for when no index has them.
//!
//! An entry links to the one before it, and its hash covers that one's. So a successor says whose a
//! damaged entry was. If the damaged frame ends with that hash where its header says, the successor
//! also proves that it ends there: no other frame hides in it, and what follows is no program's data.
//! Nothing says so much of a record, or of an object's last entry.

use std::collections::BTreeMap;

use hopwire_model::encoding::{decode, decode_prefix};
use hopwire_model::{Call, Digest, Entry, HistoryId, ObjectId, StoreError, StoreResult};

use crate::block::{Block, BlockFiles, Extent};
use crate::chain::Links;
use crate::history::Kind;
use crate::lost_keys::LostKeys;
use crate::{frame, item};

pub(crate) struct SuccessorSearch {
    block: Block,
    found: LostKeys,
    /// Where each damaged frame begins that has no successor yet, and what it has for a hash.
    unproven: BTreeMap<u64, Digest>,
    /// The first byte that is still to be read. `None` if the block cannot be cut into frames.
    next: Option<u64>,
}

impl SuccessorSearch {
    pub fn of(block: Block, files: &BlockFiles) -> Self {
        let (found, unproven) = Default::default();
        let mut search = Self { block: block.clone(), found, unproven, next: None };
        let mut is_damaged = false;
        let walked = frame::for_each(block.start(), &block.data, |offset, body| {
            let at = (offset - block.start()) as usize;
            if frame::body(&block.data[at..], offset).is_some() {
                item::has_its_seal(body, offset, files.group).then_some(())?;
                search.note_successor(offset, body);
                return search.note_key(offset, body);
            }
            is_damaged = true;
            search.unproven.insert(offset, Digest(*item::without_seal(body)?.last_chunk()?));
            Some(())
        });
        // Sound frames that fail their summary are another history's.
        search.next = (walked.is_ok() && is_damaged).then_some(block.end());
        search
    }

    pub fn is_of(&self, block: &Block) -> bool {
        (self.block.start(), &self.block.data) == (block.start(), &block.data)
    }

    pub fn has_more_to_read(&self, extent: Extent) -> bool {
        !self.unproven.is_empty() && self.next.is_some_and(|next| next < extent.end.bytes)
    }

    /// Once they are all known.
    pub fn keys(&self) -> Option<LostKeys> {
        (self.next.is_some() && self.unproven.is_empty()).then(|| self.found.clone())
    }

    /// Reads one later block.
    pub fn step(&mut self, files: &BlockFiles, extent: Extent) -> StoreResult<()> {
        if let Some(next) = self.next.filter(|_| self.has_more_to_read(extent)) {
            let summary = files.summary_holding(next, extent)?;
            match files.block(summary) {
                Ok(block) => drop(frame::for_each(block.start(), &block.data, |offset, body| {
                    self.note_successor(offset, body);
                    Some(())
                })),
                Err(StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
            self.next = Some(summary.end().bytes);
        }
        Ok(())
    }

    fn note_key(&mut self, offset: u64, body: &[u8]) -> Option<()> {
        match decode_prefix(body).ok()? {
            (Kind::Entry, rest) => self.found.heads.push((decode(rest).ok()?, offset)),
            (Kind::Record, rest) => {
                let (_, call): (HistoryId, Call) = decode(rest).ok()?;
                self.found.receipts.push((call.receipt_key().0, offset));
            }
        }
        Some(())
    }

    fn note_successor(&mut self, offset: u64, body: &[u8]) -> Option<()> {
        let (Kind::Entry, rest) = decode_prefix(body).ok()? else { return None };
        let ((object, links), rest) = decode_prefix::<(ObjectId, Links)>(rest).ok()?;
        let before = offset.checked_sub(*links.first()?)?;
        let hash = *self.unproven.get(&before)?;
        let entry: Entry = decode(rest).ok()?;
        (entry.chained_hash(&object, Some(hash)) == entry.hash).then(|| {
            self.unproven.remove(&before);
            self.found.heads.push((object, before));
        })
    }
}
