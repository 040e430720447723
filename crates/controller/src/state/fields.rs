//! Reads the fields of a vote's body, as the encoding lays them out.
//!
//! A body is walked several times on each replica. Serde would check its text at every walk, and make a
//! call for each field.

use std::borrow::Borrow;
use std::hash::Hasher;

use hopwire_slots::{Hash, Slot, Table};
use serde::{Serialize, Serializer};

use super::effects::take;

/// What is left to read.
pub struct Fields<'a>(pub &'a [u8]);

/// Text that was checked when its vote was read.
#[derive(Clone, Copy)]
pub struct Text<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let number = match *self.0 {
            [only @ ..0x80, ref rest @ ..] => {
                self.0 = rest;
                only.into()
            }
            [low, high @ ..0x80, ref rest @ ..] => {
                self.0 = rest;
                u64::from(high) << 7 | u64::from(low & 0x7f)
            }
            _ => take(&mut self.0)?,
        };
        number.try_into().ok()
    }

    #[inline(always)]
    pub fn flag(&mut self) -> Option<bool> {
        self.0.split_off_first().filter(|&&byte| byte <= 1).map(|&byte| byte == 1)
    }

    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length: usize = self.number()?;
        self.0.split_off(..length)
    }

    #[inline(always)]
    pub fn text(&mut self) -> Option<Text<'a>> {
        self.bytes().map(Text)
    }

    #[inline(always)]
    pub fn optional<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.flag()? { read(self).map(Some) } else { Some(None) }
    }
}

impl<'a> Text<'a> {
    pub(super) fn new(text: &'a str) -> Self {
        Self(text.as_bytes())
    }

    #[inline]
    pub(super) fn check(self) -> Option<()> {
        (self.0.is_ascii() || str::from_utf8(self.0).is_ok()).then_some(())
    }

    pub fn as_str(self) -> &'a str {
        str::from_utf8(self.0).expect("a vote is checked when it is read")
    }

    /// The row that has it as its key.
    #[inline]
    pub fn find_in<K: std::hash::Hash + Eq + Borrow<str>, V>(
        self,
        table: &Table<K, V>,
    ) -> Option<Slot> {
        table.find_by(Hash::of(&self), |key| key.borrow().as_bytes() == self.0)
    }

    /// The same, and if there is none, the `row` that must have it as its key.
    #[inline]
    pub fn find_or_insert_in<K: std::hash::Hash + Eq + Borrow<str>, V>(
        self,
        table: &mut Table<K, V>,
        row: impl FnOnce() -> (K, V),
    ) -> Slot {
        table.find_or_insert_by(Hash::of(&self), |key| key.borrow().as_bytes() == self.0, row)
    }
}

/// As `str` does.
impl std::hash::Hash for Text<'_> {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(self.0);
        hasher.write_u8(0xff);
    }
}

impl Serialize for Text<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::encode;

    use super::*;

    #[test]
    fn text_is_found_among_strings() {
        let (mut table, names) = (Table::default(), (0..70).map(|length| "é".repeat(length)));
        for name in names {
            let slot = table.find_or_insert(&name, || ());
            assert_eq!(Text::new(&name).find_in(&table), Some(slot));
        }
    }

    #[test]
    fn numbers_of_any_length_are_read_as_they_were_encoded() {
        for number in (0..64).flat_map(|bits| [1_u64 << bits, u64::MAX >> bits]) {
            let bytes = encode(&(number, true));
            let fields = &mut Fields(&bytes);
            assert_eq!((fields.number(), fields.flag()), (Some(number), Some(true)));
        }
    }
}
