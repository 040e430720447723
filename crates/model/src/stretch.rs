//! The record in identifier order, as audits, exports and the change feed read it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::encoding::{Malformed, decode_prefix, encode_into};
use crate::{Entry, HistoryId, Key, KeyRange, ObjectId, Record, Retentions, Time};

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

/// Which of a range's receipts have expired. A backup keeps it, since history does not show it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expired {
    pub before: Time,
    /// The retention that was set when they expired.
    pub under: Duration,
    /// The controller's closed timestamp when this was read.
    pub as_of: Time,
}

impl Expired {
    /// What is true of both ranges. To keep a receipt for longer never repeats a payment.
    pub fn join(self, other: Self) -> Self {
        Self {
            before: self.before.min(other.before),
            under: self.under.min(other.under),
            as_of: self.as_of.max(other.as_of),
        }
    }
}

/// Everything in a range of keys after some identifier, up to and including `through`. Items stay
/// encoded, so that a replica does little more than copy them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub through: HistoryId,
    /// As their controller had them, once it had all of these rows.
    pub retentions: Retentions,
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

    /// The size of its rows.
    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// Of two ranges, as far as both reach.
    pub fn join(&self, other: &Self, bytes_max: usize) -> Result<Self, Malformed> {
        let through = self.through.min(other.through);
        let mut gathering = Gathering::new(HistoryId::default(), through, bytes_max);
        let rows = self.rows()?.into_iter().chain(other.rows()?);
        rows.for_each(|(id, item)| gathering.offer(id, item));
        let mut joined = gathering.finish();
        joined.retentions.extend(self.retentions.iter().chain(other.retentions.iter()));
        Ok(joined)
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
        Ok(Self { rows: kept.into(), ..self.clone() })
    }
}

/// An item of other keys fills a stretch so many times less than one that belongs in it.
const PASSED_OVER_DISCOUNT: usize = 8;

/// Makes a [`Stretch`] from items in any order. When they are too many it ends the stretch
/// earlier, but never inside a transaction, and never before the first.
#[derive(Clone)]
pub struct Gathering {
    after: HistoryId,
    through: HistoryId,
    keys: KeyRange,
    /// If given, it wants only the entries of these kinds, and no records.
    kinds: Option<Vec<CompactString>>,
    bytes_max: usize,
    data: Vec<u8>,
    /// Each item's place in `data`, and how many bytes it counts as.
    rows: Vec<(HistoryId, Range<usize>, usize)>,
    /// What all of those count as.
    bytes: usize,
}

impl Gathering {
    pub fn new(after: HistoryId, through: HistoryId, bytes_max: usize) -> Self {
        Self {
            after,
            through,
            keys: KeyRange::ALL,
            kinds: None,
            bytes_max,
            data: Vec::new(),
            rows: Vec::new(),
            bytes: 0,
        }
    }

    /// After a split both halves hold the same past, and each must give only its own.
    pub fn within(self, keys: KeyRange) -> Self {
        Self { keys, ..self }
    }

    pub fn of_kinds(self, kinds: Vec<CompactString>) -> Self {
        Self { kinds: Some(kinds), ..self }
    }

    /// Asked before an item is decoded. `object` is an entry's id, or empty for a record.
    pub fn wants_kind_of(&self, object: &[u8]) -> bool {
        let is_of = |kind: &CompactString| {
            object.strip_prefix(kind.as_bytes()).is_some_and(|rest| rest.starts_with(b":"))
        };
        self.kinds.as_ref().is_none_or(|kinds| kinds.iter().any(is_of))
    }

    pub fn wants_item(&self, item: &Item) -> bool {
        self.wants_key(item.object().key())
    }

    pub fn wants_key(&self, key: Key) -> bool {
        self.keys.contains(key)
    }

    /// Whether any identifier from `lowest` to `highest` still belongs in the stretch.
    pub fn wants(&self, lowest: HistoryId, highest: HistoryId) -> bool {
        highest > self.after && lowest <= self.through
    }

    /// Offers an item, by its encoding.
    pub fn offer(&mut self, id: HistoryId, item: &[u8]) {
        if self.wants(id, id) {
            let start = self.data.len();
            encode_into(&(id, item.len()), &mut self.data);
            self.data.extend_from_slice(item);
            self.rows.push((id, start..self.data.len(), self.data.len() - start));
            self.bytes += self.data.len() - start;
        }
    }

    /// For items of other keys or kinds, the latest of which is `id`. They count too, or one page of a half
    /// with little past of its own would read all of the other's.
    pub fn pass_over(&mut self, id: HistoryId, bytes: usize) {
        if self.wants(id, id) {
            self.rows.push((id, 0..0, bytes.div_ceil(PASSED_OVER_DISCOUNT)));
            self.bytes += bytes.div_ceil(PASSED_OVER_DISCOUNT);
        }
    }

    /// Lowers the stretch's end until it fits, so that less is wanted from now on.
    pub fn trim(&mut self) {
        if self.bytes < self.bytes_max {
            return;
        }
        self.rows.sort_by_key(|(id, ..)| *id);
        let mut bytes = 0;
        let last = self.rows.iter().find(|(.., counts_as)| {
            bytes += counts_as;
            bytes >= self.bytes_max
        });
        if let Some(&(last, ..)) = last {
            self.through = last;
            self.rows.truncate(self.rows.partition_point(|(id, ..)| *id <= last));
            self.bytes = self.rows.iter().map(|(.., counts_as)| counts_as).sum();
        }
    }

    pub fn finish(mut self) -> Stretch {
        self.trim();
        self.rows.sort_by_key(|(id, ..)| *id);
        let rows: Vec<_> = self.rows.into_iter().map(|(_, row, _)| &self.data[row]).collect();
        Stretch {
            through: self.through,
            retentions: Retentions::default(),
            rows: rows.concat().into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Time;

    fn gather(times: &[u64], bytes_max: usize) -> (u64, Vec<u64>) {
        let id = |time| HistoryId::cut_at(Time(time));
        let mut gathering = Gathering::new(id(1), id(9), bytes_max);
        times.iter().for_each(|&time| gathering.offer(id(time), &[7; 83]));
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
