//! What the indexes must learn at a checkpoint.

use foldhash::HashMap;
use hopwire_model::{HistoryId, ReceiptKey, Time};

use crate::appended::Appended;

#[derive(Default)]
pub(crate) struct Changes {
    pub appended: Appended,
    pub receipts: HashMap<ReceiptKey, u64>,
    pub newest_record: Time,
}

impl Changes {
    pub fn note_record(&mut self, key: ReceiptKey, id: HistoryId, offset: u64) {
        self.receipts.insert(key, offset);
        self.newest_record = self.newest_record.max(id.time);
    }

    /// Starts the next interval. It will be much like this one, and growing a table is a stall.
    pub fn take(&mut self) -> Self {
        let next = Self {
            appended: self.appended.with_room_for_as_many(),
            receipts: HashMap::with_capacity_and_hasher(self.receipts.len(), Default::default()),
            newest_record: self.newest_record,
        };
        std::mem::replace(self, next)
    }
}
