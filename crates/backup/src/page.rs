//! A run of one range's history, as a node hands it over and as a reader finds it.

use bytes::Bytes;

use crate::{Hash, Id, KeyRange};

/// One entry or record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Of its transaction.
    pub id: Id,
    /// As [`crate::Identity::item_encoding`] says.
    pub item: Bytes,
}

/// Every row of `keys` above `after`, up to and including `through`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub keys: KeyRange,
    pub after: Id,
    pub through: Id,
    /// Each row is its identifier, the item's length in four bytes with the lowest first, and the item.
    pub(crate) rows: Bytes,
}

impl Page {
    /// `rows` are in identifier order.
    pub fn new<'a>(
        keys: KeyRange,
        (after, through): (Id, Id),
        rows: impl IntoIterator<Item = (Id, &'a [u8])>,
    ) -> Self {
        let mut bytes = Vec::new();
        for (id, item) in rows {
            let length = u32::try_from(item.len()).expect("the VM limits an item to megabytes");
            bytes.extend_from_slice(&id.0);
            bytes.extend_from_slice(&length.to_le_bytes());
            bytes.extend_from_slice(item);
        }
        Self { keys, after, through, rows: bytes.into() }
    }

    /// Of `parts` that begin at `after` and cover `keys` between them, as far as all reach.
    pub fn join(keys: KeyRange, after: Id, parts: &[Self]) -> Self {
        let through = parts.iter().map(|it| it.through).min().unwrap_or(after);
        let mut rows =
            Vec::from_iter(parts.iter().flat_map(Self::rows).filter(|it| it.id <= through));
        rows.sort_by_key(|row| row.id);
        Self::new(keys, (after, through), rows.iter().map(|row| (row.id, &row.item[..])))
    }

    /// In identifier order.
    pub fn rows(&self) -> impl Iterator<Item = Row> + use<> {
        let mut rest = self.rows.clone();
        std::iter::from_fn(move || {
            let (id, item, tail) = split_row(&rest)?;
            let row = Row { id, item: rest.slice_ref(item) };
            rest = rest.slice_ref(tail);
            Some(row)
        })
    }

    /// The size of its rows.
    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// Whether its rows are whole, in order, and within its span.
    pub(crate) fn is_sound(&self) -> bool {
        let (mut rest, mut last) = (&self.rows[..], self.after);
        while let Some((id, _, tail)) = split_row(rest) {
            if id <= self.after || id < last {
                return false;
            }
            (rest, last) = (tail, id);
        }
        rest.is_empty() && last <= self.through && self.keys.first <= self.keys.last
    }

    /// The rows up to and including `cut`, and the rest.
    pub(crate) fn split_at(&self, cut: Id) -> (Self, Self) {
        let mut rest = &self.rows[..];
        while let Some((_, _, tail)) = split_row(rest).filter(|(id, ..)| *id <= cut) {
            rest = tail;
        }
        let middle = self.rows.len() - rest.len();
        (
            Self { through: cut, rows: self.rows.slice(..middle), ..*self },
            Self { after: cut, rows: self.rows.slice(middle..), ..*self },
        )
    }

    /// Its last transaction, and a hash of that one's rows, in whatever order a replica gave them.
    pub(crate) fn last_transaction(&self) -> Option<(Id, Hash)> {
        let (mut rest, mut last, mut items) = (&self.rows[..], None, Vec::new());
        while let Some((id, item, tail)) = split_row(rest) {
            if last.replace(id) != Some(id) {
                items.clear();
            }
            items.push(item);
            rest = tail;
        }
        items.sort_unstable();
        let hashes = Vec::from_iter(items.into_iter().flat_map(|item| Hash::of(item).0));
        Some((last?, Hash::of(&hashes)))
    }
}

fn split_row(bytes: &[u8]) -> Option<(Id, &[u8], &[u8])> {
    let (id, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (item, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((Id(*id), item, rest))
}
