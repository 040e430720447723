//! A segment's block with the key of each row worked out, as a scan needs it.
//!
//! The parts of a split all keep their parent's segments. With this in the node's cache, one part
//! decompresses a block, and each of the others only picks out its own rows.

use bytes::Bytes;
use hopwire_model::{Gathering, HistoryId, Key, StoreResult};

use super::page;
use super::row::Row;

pub struct KeyedBlock {
    block: Bytes,
    rows: Vec<KeyedRow>,
}

struct KeyedRow {
    key: Key,
    id: HistoryId,
    offset: u32,
    length: u32,
}

impl KeyedBlock {
    pub fn of(block: Bytes) -> StoreResult<Self> {
        let (mut rows, mut rest) = (Vec::new(), &block[..]);
        while !rest.is_empty() {
            let offset = (block.len() - rest.len()) as u32;
            let (object, body) = page::pop(&mut rest)?;
            let (row, length) = (Row { object, body }, (object.len() + body.len()) as u32);
            rows.push(KeyedRow { key: row.key()?, id: row.id()?, offset, length });
        }
        rows.shrink_to_fit();
        Ok(Self { block, rows })
    }

    pub fn memory_bytes(&self) -> usize {
        self.block.len() + size_of_val(&self.rows[..])
    }

    pub fn offer_to(&self, gathering: &mut Gathering) -> StoreResult<()> {
        let (mut encoded, mut last_passed, mut bytes_passed) = (Vec::new(), None, 0);
        for &KeyedRow { key, id, offset, length } in &self.rows {
            if !gathering.wants(id, id) {
                continue;
            }
            if gathering.wants_key(key)
                && let row = Row::at(&self.block, offset)?
                && gathering.wants_kind_of(row.object)
            {
                encoded.clear();
                row.encode_as_item(&mut encoded)?;
                gathering.offer(id, &encoded);
            } else {
                last_passed = last_passed.max(Some(id));
                bytes_passed += length as usize;
            }
        }
        last_passed.into_iter().for_each(|id| gathering.pass_over(id, bytes_passed));
        gathering.trim();
        Ok(())
    }
}
