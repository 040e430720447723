//! The values of the sorted files.

use hopwire_model::encoding::encode_into;
use hopwire_model::{FileKind, ObjectId, ReceiptKey, Revision, Seq, StoreResult, Time};
use serde::{Deserialize, Serialize};

use super::row::Address;
use super::{page, take};

/// In a run of receipts, under the call's key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    /// It expires once the retention has passed since this: see [`super::row::Row::receipt`].
    pub time: Time,
    pub address: Address,
}

/// All that a run of used keys has of one.
pub fn short_hash(key: &ReceiptKey) -> &[u8] {
    &key.0[..8]
}

impl Receipt {
    pub fn run(&self) -> FileKind {
        if self.time == Time::MAX { FileKind::LastingReceipts } else { FileKind::Receipts }
    }
}

/// In a run of tombstones, under the object's id: enough of its last entry to vote by.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tombstone {
    pub revision: Revision,
    pub seq: Seq,
    pub millisecond: u64,
    pub address: Address,
}

impl Tombstone {
    pub fn run_for(object: &ObjectId) -> FileKind {
        object.date().map_or(FileKind::Tombstones, |_| FileKind::DatedTombstones)
    }
}

/// An object's first entry in one block.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub seq: Seq,
    pub millisecond: u64,
    pub address: Address,
}

#[derive(Clone, Copy)]
pub enum Head<'a> {
    /// The body of its last entry, so that no vote needs a segment.
    Living(&'a [u8]),
    Destroyed {
        millisecond: u64,
    },
}

/// In the open index and the closed ones, under the object's id.
pub struct HeadRow<'a> {
    pub head: Head<'a>,
    places: &'a [u8],
}

impl<'a> HeadRow<'a> {
    pub fn decode(mut value: &'a [u8]) -> StoreResult<Self> {
        let head = match page::pop_bytes(&mut value)? {
            [] => Head::Destroyed { millisecond: take(&mut value)? },
            body => Head::Living(body),
        };
        Ok(Self { head, places: value })
    }

    /// Adds its places to `places`, oldest first. There is at least one, and no gap between them.
    pub fn read_places(&self, places: &mut Vec<Place>) -> StoreResult<()> {
        let (mut rest, mut place) = (self.places, Place::default());
        while !rest.is_empty() {
            let (seq, millisecond, segment, block): (u64, u64, u32, u32) = take(&mut rest)?;
            place = Place {
                seq: Seq(place.seq.0.wrapping_add(seq)),
                millisecond: place.millisecond.wrapping_add(millisecond),
                address: Address { segment: place.address.segment.wrapping_add(segment), block },
            };
            places.push(place);
        }
        Ok(())
    }

    /// Each place is a step from the last, which takes about six bytes.
    pub fn encode(head: Head, places: &[Place], value: &mut Vec<u8>) {
        match head {
            Head::Living(body) => page::push_bytes(body, value),
            Head::Destroyed { millisecond } => encode_into(&(0_usize, millisecond), value),
        }
        let mut last = Place::default();
        for &place in places {
            let step = (
                place.seq.0.wrapping_sub(last.seq.0),
                place.millisecond.wrapping_sub(last.millisecond),
                place.address.segment.wrapping_sub(last.address.segment),
                place.address.block,
            );
            encode_into(&step, value);
            last = place;
        }
    }
}
