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
    /// Of each row. They are apart from the rest, since a part of a split looks at little else.
    keys: Vec<Key>,
    /// Where each row begins, and then where the last ends.
    offsets: Vec<u32>,
    highest: HistoryId,
}

impl KeyedBlock {
    pub fn of(block: Bytes) -> StoreResult<Self> {
        let (mut keys, mut offsets, mut highest) = (Vec::new(), vec![0], HistoryId::default());
        let mut rest = &block[..];
        while !rest.is_empty() {
            let (object, body) = page::pop(&mut rest)?;
            let row = Row { object, body };
            keys.push(row.key()?);
            offsets.push((block.len() - rest.len()) as u32);
            highest = highest.max(row.id()?);
        }
        keys.shrink_to_fit();
        offsets.shrink_to_fit();
        Ok(Self { block, keys, offsets, highest })
    }

    pub fn memory_bytes(&self) -> usize {
        self.block.len() + size_of_val(&self.keys[..]) + size_of_val(&self.offsets[..])
    }

    pub fn offer_to(&self, gathering: &mut Gathering) -> StoreResult<()> {
        let (mut encoded, mut bytes_passed) = (Vec::new(), self.block.len());
        for (place, &key) in self.keys.iter().enumerate() {
            if !gathering.wants_key(key) {
                continue;
            }
            let row = Row::at(&self.block, self.offsets[place])?;
            if !gathering.wants_kind_of(row.object) {
                continue;
            }
            bytes_passed -= (self.offsets[place + 1] - self.offsets[place]) as usize;
            let id = row.id()?;
            if gathering.wants(id, id) {
                encoded.clear();
                row.encode_as_item(&mut encoded)?;
                gathering.offer(id, &encoded);
            }
        }
        if bytes_passed > 0 {
            gathering.pass_over(self.highest, bytes_passed);
        }
        gathering.trim();
        Ok(())
    }
}
