//! The record in identifier order, as audits, exports and the change feed read it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::{Malformed, decode_prefix, encode_into};
use crate::{Entry, HistoryId, ObjectId, Record};

/// One thing that a transaction left on one controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Entry(ObjectId, Entry),
    Record(HistoryId, Record),
}

/// What the encoding of an [`Item`] starts with.
#[derive(Deserialize)]
enum Sort {
    Entry,
    Record,
}

impl Item {
    pub fn history_id(&self) -> HistoryId {
        match self {
            Self::Entry(_, entry) => entry.history_id,
            Self::Record(id, _) => *id,
        }
    }

    /// The object whose controller keeps it.
    pub fn object(&self) -> &ObjectId {
        match self {
            Self::Entry(object, _) => object,
            Self::Record(_, record) => &record.call.object,
        }
    }
}

/// All that carries one identifier, from every controller. It says what was found, sound or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Transaction {
    pub id: HistoryId,
    /// Exactly one, unless the record has been tampered with.
    pub records: Vec<Record>,
    /// In order of object.
    pub entries: Vec<(ObjectId, Entry)>,
}

impl Transaction {
    pub fn of(id: HistoryId, items: impl IntoIterator<Item = Item>) -> Self {
        let (mut records, mut entries) = (Vec::with_capacity(1), Vec::new());
        for item in items {
            match item {
                Item::Entry(object, entry) => entries.push((object, entry)),
                Item::Record(_, record) => records.push(record),
            }
        }
        entries.sort_by(|(a, _), (b, _)| a.cmp(b));
        Self { id, records, entries }
    }
}

/// Everything on one controller after some identifier, up to and including `through`. Items stay
/// encoded, so that a replica does little more than copy them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub through: HistoryId,
    rows: Bytes,
}

impl Stretch {
    /// Each [`Item`]'s identifier and encoding, in identifier order.
    pub fn rows(&self) -> Result<Vec<(HistoryId, &[u8])>, Malformed> {
        let (mut rows, mut rest) = (Vec::new(), &self.rows[..]);
        while !rest.is_empty() {
            let row;
            (row, rest) = decode_prefix(rest)?;
            rows.push(row);
        }
        Ok(rows)
    }

    /// The same stretch with only its entries, which are about half of it.
    pub fn without_records(&self) -> Result<Self, Malformed> {
        let (mut kept, mut rest) = (Vec::with_capacity(self.rows.len()), &self.rows[..]);
        while !rest.is_empty() {
            let ((_, item), next) = decode_prefix::<(HistoryId, &[u8])>(rest)?;
            if let (Sort::Entry, _) = decode_prefix(item)? {
                kept.extend_from_slice(&rest[..rest.len() - next.len()]);
            }
            rest = next;
        }
        Ok(Self { through: self.through, rows: kept.into() })
    }
}

/// Makes a [`Stretch`] from items in any order. When they are too many it ends the stretch
/// earlier, but never inside a transaction, and never before the first.
pub struct Gathering {
    after: HistoryId,
    through: HistoryId,
    bytes_max: usize,
    data: Vec<u8>,
    rows: Vec<(HistoryId, Range<usize>)>,
}

impl Gathering {
    pub fn new(after: HistoryId, through: HistoryId, bytes_max: usize) -> Self {
        Self { after, through, bytes_max, data: Vec::new(), rows: Vec::new() }
    }

    /// Whether any identifier from `lowest` to `highest` still belongs in the stretch.
    pub fn wants(&self, lowest: HistoryId, highest: HistoryId) -> bool {
        highest > self.after && lowest <= self.through
    }

    /// Offers an item, whose encoding is `parts` end to end.
    pub fn offer(&mut self, id: HistoryId, parts: &[&[u8]]) {
        if self.wants(id, id) {
            let start = self.data.len();
            let length: usize = parts.iter().map(|part| part.len()).sum();
            encode_into(&(id, length), &mut self.data);
            parts.iter().for_each(|part| self.data.extend_from_slice(part));
            self.rows.push((id, start..self.data.len()));
        }
    }

    /// Lowers the stretch's end until it fits, so that less is wanted from now on.
    pub fn trim(&mut self) {
        self.rows.sort_by_key(|(id, _)| *id);
        let mut bytes = 0;
        let last = self.rows.iter().find(|(_, row)| {
            bytes += row.len();
            bytes >= self.bytes_max
        });
        if let Some(&(last, _)) = last {
            self.through = last;
            self.rows.truncate(self.rows.partition_point(|(id, _)| *id <= last));
        }
    }

    pub fn finish(mut self) -> Stretch {
        self.trim();
        let rows: Vec<_> = self.rows.into_iter().map(|(_, row)| &self.data[row]).collect();
        Stretch { through: self.through, rows: rows.concat().into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Time;

    fn gather(times: &[u64], bytes_max: usize) -> (u64, Vec<u64>) {
        let id = |time| HistoryId::cut_at(Time(time));
        let mut gathering = Gathering::new(id(1), id(9), bytes_max);
        times.iter().for_each(|&time| gathering.offer(id(time), &[&[7; 40], &[8; 43]]));
        let stretch = gathering.finish();
        (stretch.through.time.0, stretch.rows().unwrap().iter().map(|row| row.0.time.0).collect())
    }

    #[test]
    fn a_stretch_ends_early_but_never_inside_a_transaction() {
        let times = [5, 10, 3, 1, 5, 2, 7, 2];
        assert_eq!(gather(&times, 10_000), (9, vec![2, 2, 3, 5, 5, 7]));
        assert_eq!(gather(&times, 400), (5, vec![2, 2, 3, 5, 5]));
        assert_eq!(gather(&times, 0), (2, vec![2, 2]));
    }
}
