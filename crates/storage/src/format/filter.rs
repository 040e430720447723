//! A blocked Bloom filter: a key sets one bit in each word of one cache line.
//!
//! A day's receipts lie in some thirty runs, and a look for an absent one asks each run's filter.
//! One line each lets the processor wait for several of them at once.

use xxhash_rust::xxh3::xxh3_64;

/// Sixteen bits a key, which let about one absent key in a thousand pass.
const KEYS_PER_LINE: usize = 32;
const LINE_BYTES: usize = size_of::<Line>();
const LINES_PER_BLOCK: usize = 1024;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Line([u64; 8]);

#[derive(Default)]
pub struct Filter(Vec<Line>);

/// A key, hashed once for all filters.
#[derive(Clone, Copy)]
pub struct Probe(u64);

impl Probe {
    pub fn of(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    fn line(self, lines: usize) -> usize {
        ((u128::from(self.0) * lines as u128) >> 64) as usize
    }

    fn bit(self, word: usize) -> u64 {
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        1 << ((mixed >> (6 * word)) & 63)
    }
}

impl Filter {
    pub fn of(keys: &[Probe]) -> Self {
        let mut lines = vec![Line([0; 8]); keys.len().div_ceil(KEYS_PER_LINE)];
        let count = lines.len();
        for key in keys {
            let Line(words) = &mut lines[key.line(count)];
            (0..8).for_each(|word| words[word] |= key.bit(word));
        }
        Self(lines)
    }

    pub fn may_hold(&self, key: Probe) -> bool {
        self.0.get(key.line(self.0.len())).is_some_and(|Line(words)| {
            (0..8).fold(0, |lacking, word| lacking | (key.bit(word) & !words[word])) == 0
        })
    }

    pub fn prefetch(&self, key: Probe) {
        self.0.get(key.line(self.0.len())).into_iter().for_each(hopwire_slots::prefetch);
    }

    pub fn blocks(&self) -> impl Iterator<Item = Vec<u8>> {
        let bytes =
            |lines: &[Line]| lines.iter().flat_map(|it| it.0).flat_map(u64::to_le_bytes).collect();
        self.0.chunks(LINES_PER_BLOCK).map(bytes)
    }

    pub fn with_room_for(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes / LINE_BYTES))
    }

    pub fn push_block(&mut self, block: &[u8]) {
        self.0.extend(block.as_chunks::<LINE_BYTES>().0.iter().map(|line| {
            Line(std::array::from_fn(|word| u64::from_le_bytes(line.as_chunks().0[word])))
        }));
    }

    /// In place of a block that is damaged: its keys all pass, so no answer changes.
    pub fn push_lost_block(&mut self, bytes: usize) {
        self.0.resize(self.0.len() + bytes / LINE_BYTES, Line([u64::MAX; 8]));
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.len() * LINE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_passes_and_about_one_other_in_a_thousand() {
        let probes = |keys: std::ops::Range<u64>| keys.map(|key| Probe::of(&key.to_le_bytes()));
        let mut filter = Filter::default();
        Filter::of(&Vec::from_iter(probes(0..100_000)))
            .blocks()
            .for_each(|it| filter.push_block(&it));
        assert!(probes(0..100_000).all(|key| filter.may_hold(key)));
        let passed = probes(100_000..1_100_000).filter(|&key| filter.may_hold(key)).count();
        assert!(passed < 1_500, "{passed} of a million passed");
    }
}
