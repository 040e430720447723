//! A map whose rows stay where they are.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, Index, prefetch, prefetch_spare};

/// A table that has emptied keeps room for no more rows than this.
const KEPT_ROWS_MAX: usize = 4_096;

/// Where a row is, until it is removed.
///
/// Slots are ordered, and a table is walked, by the history of its insertions and removals alone. So
/// neither depends on the process's hashes, and a simulation repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    row: u32,
    hash: Hash,
}

/// It is encoded as a map, in order of key.
#[derive(Clone)]
pub struct Table<K, V> {
    rows: Vec<Option<(K, V)>>,
    /// The row that was vacated last is filled first, while it is still in the cache.
    vacant: Vec<u32>,
    index: Index,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: Vec::new(), vacant: Vec::new(), index: Index::default() }
    }
}

impl<K, V> Table<K, V> {
    pub fn with_capacity(rows: usize) -> Self {
        Self {
            rows: Vec::with_capacity(rows),
            vacant: Vec::new(),
            index: Index::with_capacity(rows),
        }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// Not counting what keys and values point to.
    pub fn memory_bytes(&self) -> usize {
        self.rows.capacity() * (size_of::<Option<(K, V)>>() + 2 * Index::CELL_BYTES)
    }

    /// For a slot that may have outlived its row. What is there now may be another key's.
    pub fn peek(&self, slot: Slot) -> Option<&V> {
        self.rows.get(slot.row as usize)?.as_ref().map(|(_, value)| value)
    }

    pub fn key(&self, slot: Slot) -> &K {
        &self.row(slot.row).0
    }

    #[inline]
    pub fn key_and_value(&mut self, slot: Slot) -> (&K, &mut V) {
        let (key, value) =
            self.rows[slot.row as usize].as_mut().expect("a slot is not kept beyond its row");
        (key, value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.rows.iter().flatten().map(|(key, value)| (key, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.rows.iter_mut().flatten().map(|(_, value)| value)
    }

    #[inline]
    pub fn vacate(&mut self, Slot { row, hash }: Slot) -> V {
        self.index.remove(hash, row);
        self.vacant.push(row);
        self.rows[row as usize].take().expect("a slot is not kept beyond its row").1
    }

    /// Gives back the memory of a burst, once it is empty.
    pub fn shrink(&mut self) {
        if self.is_empty() && self.rows.len() > KEPT_ROWS_MAX {
            *self = Self::default();
        }
    }

    /// The first of a look-up's two loads.
    #[inline]
    pub fn prefetch_cell(&self, hash: Hash) {
        self.index.prefetch(hash);
    }

    /// The second, which waits for the first. Returns the slot that most likely has the key.
    #[inline]
    pub fn prefetch_row(&self, hash: Hash) -> Option<Slot> {
        let row = self.index.find(hash, |_| true)?;
        prefetch(&self.rows[row as usize]);
        Some(Slot { row, hash })
    }

    /// All that it takes to read and vacate it.
    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        self.index.prefetch(slot.hash);
        prefetch(&self.rows[slot.row as usize]);
    }

    /// The rows that so many insertions would fill.
    pub fn prefetch_vacant(&self, count: usize) {
        self.vacant.iter().rev().take(count).for_each(|&row| prefetch(&self.rows[row as usize]));
        prefetch_spare(&self.rows, count.saturating_sub(self.vacant.len()));
    }

    #[inline]
    fn row(&self, row: u32) -> &(K, V) {
        self.rows[row as usize].as_ref().expect("a slot is not kept beyond its row")
    }

    #[inline]
    fn fill(&mut self, hash: Hash, key: K, value: V) -> Slot {
        let row = self.vacant.pop().unwrap_or_else(|| {
            self.rows.push(None);
            self.rows.len() as u32 - 1
        });
        self.index.insert(hash, row);
        self.rows[row as usize] = Some((key, value));
        Slot { row, hash }
    }
}

impl<K: std::hash::Hash + Eq, V> Table<K, V> {
    #[inline]
    pub fn find<Q: std::hash::Hash + Eq + ?Sized>(&self, key: &Q) -> Option<Slot>
    where
        K: Borrow<Q>,
    {
        if self.is_empty() { None } else { self.find_hashed(Hash::of(key), key) }
    }

    /// For a key that is at hand in another form.
    #[inline]
    pub fn find_by(&self, hash: Hash, is_it: impl Fn(&K) -> bool) -> Option<Slot> {
        self.index.find(hash, |row| is_it(&self.row(row).0)).map(|row| Slot { row, hash })
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).map(|slot| &self[slot])
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).map(|slot| &mut self[slot])
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).is_some()
    }

    #[inline]
    pub fn find_or_insert(&mut self, key: &K, value: impl FnOnce() -> V) -> Slot
    where
        K: Clone,
    {
        self.find_or_insert_by(Hash::of(key), |it| it == key, || (key.clone(), value()))
    }

    #[inline]
    pub fn find_or_insert_by(
        &mut self,
        hash: Hash,
        is_it: impl Fn(&K) -> bool,
        row: impl FnOnce() -> (K, V),
    ) -> Slot {
        self.find_by(hash, is_it).unwrap_or_else(|| {
            let (key, value) = row();
            self.fill(hash, key, value)
        })
    }

    /// Returns whether the key is new.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> bool {
        let hash = Hash::of(&key);
        let known = self.find_hashed(hash, &key);
        match known {
            Some(slot) => self[slot] = value,
            None => _ = self.fill(hash, key, value),
        }
        known.is_none()
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.find(key).map(|slot| self.vacate(slot))
    }

    pub fn remove_if(&mut self, is_unneeded: impl Fn(&K, &V) -> bool) {
        const ROWS_AT_ONCE: usize = 64;
        let mut doomed = Vec::new();
        for first in (0..self.rows.len()).step_by(ROWS_AT_ONCE) {
            let rows = (first as u32..).zip(&self.rows[first..]).take(ROWS_AT_ONCE);
            doomed.extend(rows.filter_map(|(row, it)| {
                let (key, _) = it.as_ref().filter(|(key, value)| is_unneeded(key, value))?;
                Some(Slot { row, hash: Hash::of(key) })
            }));
            doomed.iter().for_each(|slot| self.prefetch_cell(slot.hash));
            doomed.drain(..).for_each(|slot| drop(self.vacate(slot)));
        }
    }

    /// Gives memory back, if it is mostly empty. No slot may be kept beyond this.
    pub fn compact(&mut self) {
        if 4 * self.len() < self.rows.capacity() {
            *self = std::mem::take(self).rows.into_iter().flatten().collect();
        }
    }

    pub fn in_order(&self) -> Vec<(&K, &V)>
    where
        K: Ord,
    {
        let mut rows = Vec::from_iter(self.iter());
        rows.sort_unstable_by_key(|&(key, _)| key);
        rows
    }

    #[inline]
    fn find_hashed<Q: Eq + ?Sized>(&self, hash: Hash, key: &Q) -> Option<Slot>
    where
        K: Borrow<Q>,
    {
        self.find_by(hash, |it| it.borrow() == key)
    }
}

impl<K: std::hash::Hash + Eq, V> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut table = Self::default();
        rows.into_iter().for_each(|(key, value)| _ = table.insert(key, value));
        table
    }
}

impl<K, V> ops::Index<Slot> for Table<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, slot: Slot) -> &V {
        &self.row(slot.row).1
    }
}

impl<K, V> ops::IndexMut<Slot> for Table<K, V> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut V {
        self.key_and_value(slot).1
    }
}

impl<K: std::hash::Hash + Ord + Serialize, V: Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.in_order())
    }
}

impl<'de, K, V> Deserialize<'de> for Table<K, V>
where
    K: std::hash::Hash + Ord + Deserialize<'de>,
    V: Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::<K, V>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_answers_as_a_map_does_and_no_row_moves(
            steps in prop::collection::vec((0..40_u8, 0..200_u16, any::<u32>()), 0..600),
        ) {
            let (mut table, mut map) = (Table::default(), BTreeMap::<u16, (u32, Slot)>::new());
            for (action, key, value) in steps {
                match action {
                    0 => {
                        table.remove_if(|other, _| *other < key);
                        map.retain(|other, _| *other >= key);
                    }
                    1..15 => assert_eq!(table.remove(&key), map.remove(&key).map(|it| it.0)),
                    15..30 => {
                        let slot = table.find_or_insert(&key, || value);
                        map.entry(key).or_insert((value, slot));
                    }
                    _ => {
                        assert_eq!(table.insert(key, value), !map.contains_key(&key));
                        map.entry(key).or_insert((value, table.find(&key).unwrap())).0 = value;
                    }
                }
                assert_eq!(table.len(), map.len());
                assert!(table.in_order().into_iter().eq(map.iter().map(|(key, it)| (key, &it.0))));
                assert!(map.iter().all(|(key, &(_, slot))| table.find(key) == Some(slot)));
            }
        }
    }

    #[test]
    fn keys_with_one_hash_keep_their_own_values() {
        #[derive(PartialEq, Eq)]
        struct Colliding(u8);
        impl std::hash::Hash for Colliding {
            fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
        }
        let mut table = Table::default();
        (0..20).for_each(|key| assert!(table.insert(Colliding(key), key)));
        table.remove_if(|_, value| value % 3 == 0);
        for key in 0..20 {
            assert_eq!(table.get(&Colliding(key)), Some(&key).filter(|&key| key % 3 != 0));
        }
    }
}
