//! One budget of memory for all of a node's stores.
//!
//! The block cache has a fixed part, and answers to cold reads may take as much again. Filters and
//! unsealed segments take what they need, since nothing can drop them. Heads get the rest, shared so
//! that no store loses any while another holds more (max-min fairness).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The block cache gets one part in this many, and heads never get less.
const PARTS: usize = 8;
/// Smaller changes are not reported, so that stores on different cores seldom write the same word.
const PRECISION_BYTES: usize = 4 << 10;

#[derive(Clone, Copy)]
pub enum Use {
    /// Filters, and the contents of the files that votes read.
    Filters,
    /// Places and receipts that are in no run yet, and blocks on their way to the disk.
    Unsealed,
    /// Those of cold reads, which are kept until their askers have come back.
    Answers,
    Heads,
}

pub struct Budget {
    total: usize,
    used: [AtomicUsize; 4],
    /// The most that one store's heads may take.
    share: AtomicUsize,
}

impl Budget {
    pub fn new(total: usize) -> Self {
        Self { total, used: Default::default(), share: AtomicUsize::new(usize::MAX) }
    }

    pub fn cache_bytes(&self) -> usize {
        self.total / PARTS
    }

    pub fn used(&self, purpose: Use) -> usize {
        self.used[purpose as usize].load(Relaxed)
    }

    fn for_heads(&self) -> usize {
        let others = [Use::Filters, Use::Unsealed, Use::Answers].map(|it| self.used(it));
        let taken = self.cache_bytes() + others.iter().sum::<usize>();
        self.total.saturating_sub(taken).max(self.total / PARTS)
    }

    pub fn share(&self) -> usize {
        self.share.load(Relaxed)
    }

    /// Whether a store whose heads take `bytes` must give one up for each that it adds.
    pub fn is_full(&self, bytes: usize) -> bool {
        bytes >= self.share() || self.used(Use::Heads).max(bytes) >= self.for_heads()
    }

    /// Sets the share from what each store's heads take. It leaves a little room, into which the
    /// stores that are below it can grow.
    pub fn divide(&self, mut heads: Vec<usize>) {
        heads.sort_unstable();
        let mut left = self.for_heads() - self.for_heads() / 32;
        let mut share = left;
        for (bytes, sharers) in heads.iter().zip((1..=heads.len()).rev()) {
            share = left / sharers;
            if *bytes > share {
                break;
            }
            left -= bytes;
        }
        self.share.store(share, Relaxed);
    }
}

/// Memory that counts against the budget until this is dropped.
pub struct Charge {
    budget: Arc<Budget>,
    purpose: Use,
    bytes: usize,
}

impl Charge {
    pub fn new(budget: &Arc<Budget>, purpose: Use, bytes: usize) -> Self {
        budget.used[purpose as usize].fetch_add(bytes, Relaxed);
        Self { budget: budget.clone(), purpose, bytes }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    pub fn set(&mut self, bytes: usize) {
        if bytes.abs_diff(self.bytes) >= PRECISION_BYTES {
            let used = &self.budget.used[self.purpose as usize];
            used.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.used[self.purpose as usize].fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_stores_keep_their_heads_and_large_ones_share_the_rest_equally() {
        let budget = Arc::new(Budget::new(8000));
        let _filters = Charge::new(&budget, Use::Filters, 3800);
        budget.divide(vec![5000, 0, 100, 2000]);
        assert_eq!(budget.share(), 1500);
        budget.divide(vec![100, 1000]);
        assert_eq!(budget.share(), 3000);
    }
}
