//! What the indexes must learn at a checkpoint.

use foldhash::HashMap;
use hopwire_model::encoding::decode_prefix;
use hopwire_model::{Call, HistoryId, ObjectId, ReceiptKey, Time};

use crate::appended::Appended;
use crate::block::Block;
use crate::frame;
use crate::history::Kind;
use crate::index::KEY_BYTES;
use crate::lost_keys::LostKeys;

#[derive(Default)]
pub(crate) struct Changes {
    pub appended: Appended,
    pub receipts: HashMap<ReceiptKey, u64>,
    pub newest_record: Time,
    pub expired_before: Time,
}

impl Changes {
    pub fn note_record(&mut self, key: ReceiptKey, id: HistoryId, offset: u64) {
        self.receipts.insert(key, offset);
        self.newest_record = self.newest_record.max(id.time);
    }

    pub fn sorted_receipts(&self) -> Vec<([u8; 16], u64)> {
        let mut receipts: Vec<_> = self.receipts.iter().map(|(key, at)| (key.0, *at)).collect();
        receipts.sort_unstable_by_key(|&(key, _)| u128::from_be_bytes(key));
        receipts
    }

    /// The error is the offset of a frame that cannot be indexed.
    pub fn note_block(&mut self, block: &Block) -> Result<(), u64> {
        frame::for_each(block.start(), &block.data, |offset, body| note(self, offset, body))
    }

    /// In place of [`Self::note_block`]. No record of that block is later than `highest`.
    pub fn note_lost(&mut self, keys: &LostKeys, highest: HistoryId) {
        for (object, offset) in &keys.heads {
            self.appended.push(object, *offset);
        }
        for &(key, offset) in &keys.receipts {
            let newest = self.receipts.get(&ReceiptKey(key)).map_or(offset, |&it| it.max(offset));
            self.note_record(ReceiptKey(key), highest, newest);
        }
    }

    /// Starts the next interval. It will be much like this one, and growing a table is a stall.
    pub fn take(&mut self) -> Self {
        let next = Self {
            appended: self.appended.with_room_for_as_many(),
            receipts: HashMap::with_capacity_and_hasher(self.receipts.len(), Default::default()),
            newest_record: self.newest_record,
            expired_before: self.expired_before,
        };
        std::mem::replace(self, next)
    }
}

/// `None` if `body` is neither an entry nor a record that can be indexed.
fn note(changes: &mut Changes, offset: u64, body: &[u8]) -> Option<()> {
    match decode_prefix(body).ok()? {
        (Kind::Entry, rest) => {
            let (object, _) = decode_prefix::<ObjectId>(rest).ok()?;
            KEY_BYTES
                .contains(&object.as_str().len())
                .then(|| changes.appended.push(&object, offset))?;
        }
        (Kind::Record, rest) => {
            let ((id, call), _) = decode_prefix::<(HistoryId, Call)>(rest).ok()?;
            changes.note_record(call.receipt_key(), id, offset);
        }
    }
    Some(())
}
