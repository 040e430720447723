//! A segment's rows: entries and records, in the order in which they were applied.
//!
//! A row has no link and no checksum of its own. It begins with what the indexes need, so that they
//! are made without decoding the rest.

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_model::{
    Call, Change, EncodedRecord, Entry, HistoryId, Key, ObjectId, ReceiptKey, Record, Revision,
    SendId, Seq, State, StoreResult, Time, Version,
};
use serde::{Deserialize, Serialize};

use super::{page, take, undecodable};

/// How the two sorts of item begin.
const ITEM_ENTRY: u8 = 0;
const ITEM_RECORD: u8 = 1;

/// Which block of which segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    pub segment: u32,
    pub block: u32,
}

/// How an entry's body begins.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lead {
    pub id: HistoryId,
    pub seq: Seq,
    pub change: Change,
    pub revision: Revision,
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// Empty for a record.
    pub object: &'a [u8],
    pub body: &'a [u8],
}

pub fn encode_entry(entry: &Entry, body: &mut Vec<u8>) {
    let Entry { seq, history_id: id, request, change, version, hash } = entry;
    let Version { revision, state } = version;
    let lead = Lead { id: *id, seq: *seq, change: *change, revision: *revision };
    encode_into(&(lead, request, state), body);
    body.extend_from_slice(&hash.0);
}

pub fn decode_entry(mut body: &[u8]) -> StoreResult<Entry> {
    let (Lead { id, seq, change, revision }, request, state, hash) =
        take::<(_, _, Option<State>, _)>(&mut body)?;
    Ok(Entry { seq, history_id: id, request, change, version: Version { revision, state }, hash })
}

pub fn encode_record(id: HistoryId, record: EncodedRecord, body: &mut Vec<u8>) {
    // `Row::receipt` counts on the call and the send being a record's first fields.
    encode_into(&id, body);
    body.extend_from_slice(record.bytes);
}

/// The receipt of a send with no date never expires, since a copy of that send may come at any time.
pub fn receipt_time(id: HistoryId, is_undated: bool) -> Time {
    if is_undated { Time::MAX } else { id.time }
}

/// It ends at the first that does not decode.
pub fn rows(mut block: &[u8]) -> impl Iterator<Item = StoreResult<Row<'_>>> {
    std::iter::from_fn(move || {
        let row =
            (!block.is_empty()).then(|| page::pop(&mut block).inspect_err(|_| block = &[]))?;
        Some(row.map(|(object, body)| Row { object, body }))
    })
}

/// The entries of one object in a block.
pub fn entries_of<'a>(block: &'a Bytes, object: &ObjectId) -> StoreResult<Vec<(Lead, &'a [u8])>> {
    let mut entries = Vec::new();
    for row in rows(block) {
        let row = row?;
        if row.object == object.as_str().as_bytes() {
            entries.push((row.lead()?, row.body));
        }
    }
    Ok(entries)
}

pub fn object_id(key: &[u8]) -> StoreResult<ObjectId> {
    // Not parsed, since an auditor stores whatever ids it is given.
    let mut encoded = Vec::with_capacity(key.len() + 2);
    page::push_bytes(key, &mut encoded);
    take(&mut &encoded[..])
}

impl<'a> Row<'a> {
    pub fn at(block: &'a [u8], offset: u32) -> StoreResult<Self> {
        let (object, body) = page::pop(&mut &block[offset as usize..])?;
        Ok(Self { object, body })
    }

    pub fn push_to(self, block: &mut Vec<u8>) {
        page::push(self.object, self.body, block);
    }

    pub fn is_record(self) -> bool {
        self.object.is_empty()
    }

    pub fn id(mut self) -> StoreResult<HistoryId> {
        take(&mut self.body)
    }

    pub fn lead(mut self) -> StoreResult<Lead> {
        take(&mut self.body)
    }

    pub fn record(mut self) -> StoreResult<(HistoryId, Record)> {
        take(&mut self.body)
    }

    /// A record's key, which is a hash and so is not stored, and the time of its receipt.
    pub fn receipt(mut self) -> StoreResult<(ReceiptKey, Time)> {
        let (id, call, send): (_, Call, SendId) = take(&mut self.body)?;
        Ok((call.receipt_key(), receipt_time(id, send.is_undated)))
    }

    /// Of the object whose controller it belongs to.
    pub fn key(mut self) -> StoreResult<Key> {
        let object = match self.is_record() {
            true => take::<(HistoryId, &str)>(&mut self.body)?.1,
            false => str::from_utf8(self.object).map_err(|_| undecodable())?,
        };
        Ok(ObjectId::key_of(object))
    }

    /// Appends the encoding of its [`hopwire_model::Item`]. That has the same parts in another order, so
    /// a state or a record is copied and not decoded.
    pub fn encode_as_item(mut self, to: &mut Vec<u8>) -> StoreResult<()> {
        if self.is_record() {
            to.push(ITEM_RECORD);
        } else {
            let (Lead { id, seq, change, revision }, request): (_, &[u8]) = take(&mut self.body)?;
            to.push(ITEM_ENTRY);
            page::push_bytes(self.object, to);
            encode_into(&(seq, id), to);
            page::push_bytes(request, to);
            encode_into(&(change, revision), to);
        }
        to.extend_from_slice(self.body);
        Ok(())
    }
}
