//! From a key's hash to the numbers of the rows that may have that key.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::fast::RandomState;

use crate::prefetch;

/// The same in every table of a process, and different in the next process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hash(u32);

/// Linear probing, at most half full.
#[derive(Clone, Default)]
pub struct Index {
    cells: Vec<Cell>,
    len: usize,
}

#[derive(Clone, Copy)]
struct Cell {
    hash: Hash,
    row: u32,
}

const EMPTY: Cell = Cell { hash: Hash(0), row: u32::MAX };

impl Hash {
    #[inline]
    pub fn of(key: &(impl std::hash::Hash + ?Sized)) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        // Keys that count upward leave patterns in the hasher's low bits, which would make long probes.
        Self((HASHER.hash_one(key).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }
}

impl Index {
    pub const CELL_BYTES: usize = size_of::<Cell>();

    pub fn with_capacity(rows: usize) -> Self {
        Self { cells: vec![EMPTY; (2 * rows).max(2).next_power_of_two()], len: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn prefetch(&self, hash: Hash) {
        self.cells.get(self.home(hash)).into_iter().for_each(prefetch);
    }

    /// The first row with this hash that `is_it`.
    #[inline]
    pub fn find(&self, hash: Hash, mut is_it: impl FnMut(u32) -> bool) -> Option<u32> {
        if self.is_empty() {
            return None;
        }
        let place = self.probe(hash, |cell| cell.hash == hash && is_it(cell.row));
        Some(self.cells[place].row).filter(|&row| row != EMPTY.row)
    }

    #[inline]
    pub fn insert(&mut self, hash: Hash, row: u32) {
        if 2 * self.len >= self.cells.len() {
            self.resize();
        }
        self.len += 1;
        self.place(Cell { hash, row });
    }

    /// Moves later cells back into the hole, so that no probe ends too early.
    #[inline]
    pub fn remove(&mut self, hash: Hash, row: u32) {
        let (mut hole, mask) = (self.place_of(hash, row), self.cells.len() - 1);
        let mut next = (hole + 1) & mask;
        while self.cells[next].row != EMPTY.row {
            let from_home = next.wrapping_sub(self.home(self.cells[next].hash)) & mask;
            if from_home >= next.wrapping_sub(hole) & mask {
                (self.cells[hole], hole) = (self.cells[next], next);
            }
            next = (next + 1) & mask;
        }
        self.cells[hole] = EMPTY;
        self.len -= 1;
    }

    pub fn renumber(&mut self, hash: Hash, row: u32, to: u32) {
        let place = self.place_of(hash, row);
        self.cells[place].row = to;
    }

    /// Gives memory back, if it is mostly empty.
    pub fn shrink(&mut self) {
        if 16 * self.len <= self.cells.len() {
            self.resize();
        }
    }

    #[inline]
    fn home(&self, Hash(hash): Hash) -> usize {
        hash as usize & self.cells.len().wrapping_sub(1)
    }

    /// The first cell from the hash's own that is empty, or `is_it`.
    #[inline]
    fn probe(&self, hash: Hash, mut is_it: impl FnMut(Cell) -> bool) -> usize {
        let mut place = self.home(hash);
        while self.cells[place].row != EMPTY.row && !is_it(self.cells[place]) {
            place = (place + 1) & (self.cells.len() - 1);
        }
        place
    }

    #[inline]
    fn place_of(&self, hash: Hash, row: u32) -> usize {
        let place = self.probe(hash, |cell| cell.row == row);
        assert!(self.cells[place].row == row, "every row has a cell");
        place
    }

    #[inline]
    fn place(&mut self, cell: Cell) {
        let place = self.probe(cell.hash, |_| false);
        self.cells[place] = cell;
    }

    fn resize(&mut self) {
        let empty = vec![EMPTY; (2 * self.len + 2).next_power_of_two()];
        let cells = std::mem::replace(&mut self.cells, empty);
        cells.into_iter().filter(|cell| cell.row != EMPTY.row).for_each(|cell| self.place(cell));
    }
}
