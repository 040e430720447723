//! Where each entry since the last checkpoint went: what the index of heads has yet to learn.
//!
//! The replica's thread only adds to the end of one buffer. Sorting is left to whoever reads it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hopwire_model::ObjectId;
use hopwire_model::encoding::{decode_prefix, encode_into};

/// Objects and offsets, encoded end to end.
#[derive(Default)]
pub(crate) struct Appended(Vec<u8>);

impl Appended {
    /// The next interval will be much like this one, and growing a large buffer is a stall.
    pub fn with_room_for_as_many(&self) -> Self {
        Self(Vec::with_capacity(self.0.len() + self.0.len() / 8))
    }

    pub fn push(&mut self, object: &ObjectId, offset: u64) {
        encode_into(&(object, offset), &mut self.0);
    }

    /// The offset of each object's last entry, in order of id.
    pub fn heads(&self) -> Vec<(&[u8], u64)> {
        let mut heads: Vec<_> = self.entries().collect();
        // An object's last entry sorts first, and so is the one that is kept.
        heads.sort_unstable_by_key(|&(object, offset)| (object, Reverse(offset)));
        heads.dedup_by_key(|&mut (object, _)| object);
        heads
    }

    /// The first `limit` ids above `after`.
    pub fn objects(&self, after: &str, limit: usize) -> impl Iterator<Item = ObjectId> {
        let mut first = BTreeSet::new();
        for (object, _) in self.entries().filter(|&(object, _)| object > after.as_bytes()) {
            if first.len() < limit || first.last().is_some_and(|&last| object < last) {
                first.insert(object);
            }
            if first.len() > limit {
                first.pop_last();
            }
        }
        first.into_iter().filter_map(|object| str::from_utf8(object).ok()?.parse().ok())
    }

    fn entries(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let entry;
            (entry, rest) = decode_prefix(rest).ok()?;
            Some(entry)
        })
    }
}
