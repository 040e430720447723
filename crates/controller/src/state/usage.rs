//! How many bytes each member has added here. Nearly every commit raises a count.

use compact_str::CompactString;
use hopwire_model::StoredBytes;
use hopwire_slots::Table;
use serde::{Deserialize, Serialize};

use super::fields::Text;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BytesByMember(pub(super) Table<CompactString, u64>);

impl BytesByMember {
    pub fn of(&self, member: &str) -> u64 {
        self.0.find(member).map_or(0, |slot| self.0[slot])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(member, &bytes)| (member.as_str(), bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn in_order(&self) -> StoredBytes {
        let mut sorted = StoredBytes::default();
        self.iter().for_each(|(member, bytes)| _ = sorted.add(member, bytes));
        sorted
    }

    pub(super) fn add(&mut self, member: Text, bytes: u64) {
        match member.find_in(&self.0) {
            Some(slot) => self.0[slot] = self.0[slot].saturating_add(bytes),
            None => _ = self.0.insert(member.as_str().into(), bytes),
        }
    }

    pub(super) fn split_off_half(&mut self) -> Self {
        self.0.values_mut().for_each(|bytes| *bytes /= 2);
        self.clone()
    }
}
