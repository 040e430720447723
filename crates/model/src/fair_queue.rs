//! The one rule for taking turns: the payer that has been charged least goes next.
//!
//! This is start-time fair queueing. It shares out a node's threads, a lane's time and a replica's turns.

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;

use foldhash::HashMap;

pub struct FairQueue<P, T> {
    lines: HashMap<P, Line<T>>,
    /// The payers that have something waiting, by their tags.
    order: BTreeSet<(u64, P)>,
    /// The tag at which the last turn began. No payer can save up credit from before it.
    virtual_time: u64,
    len: usize,
}

struct Line<T> {
    items: VecDeque<T>,
    /// The virtual time at which its last turn ended.
    tag: u64,
}

impl<P, T> Default for FairQueue<P, T> {
    fn default() -> Self {
        Self { lines: HashMap::default(), order: BTreeSet::new(), virtual_time: 0, len: 0 }
    }
}

impl<P: Clone + Ord + Hash, T> FairQueue<P, T> {
    pub fn push(&mut self, payer: &P, item: T) {
        self.insert(payer, usize::MAX, item);
    }

    /// Behind at most so many of its payer's others.
    pub fn insert(&mut self, payer: &P, behind: usize, item: T) {
        let empty = || Line { items: VecDeque::new(), tag: 0 };
        let line = self.lines.entry(payer.clone()).or_insert_with(empty);
        if line.items.is_empty() {
            line.tag = line.tag.max(self.virtual_time);
            self.order.insert((line.tag, payer.clone()));
        }
        line.items.insert(behind.min(line.items.len()), item);
        self.len += 1;
    }

    /// Those that have something waiting, in the order of their turns.
    pub fn payers(&self) -> impl Iterator<Item = &P> {
        self.order.iter().map(|(_, payer)| payer)
    }

    pub fn front(&self, payer: &P) -> Option<&T> {
        self.lines.get(payer)?.items.front()
    }

    /// Begins a turn of `payer`, which should then be charged for it.
    pub fn pop(&mut self, payer: &P) -> Option<T> {
        let (item, tag) = self.take_front(payer)?;
        self.virtual_time = self.virtual_time.max(tag);
        Some(item)
    }

    /// Drops the first items of each line for as long as they are `stale`. That is no turn.
    pub fn drop_fronts(&mut self, is_stale: impl Fn(&T) -> bool) {
        let has_stale = |payer: &&P| self.front(payer).is_some_and(&is_stale);
        for payer in Vec::from_iter(self.payers().filter(has_stale).cloned()) {
            while self.front(&payer).is_some_and(&is_stale) {
                self.take_front(&payer);
            }
        }
    }

    pub fn charge(&mut self, payer: &P, cost: u64) {
        let Some(line) = self.lines.get_mut(payer) else { return };
        let tag = line.tag.saturating_add(cost);
        if !line.items.is_empty() {
            self.order.remove(&(line.tag, payer.clone()));
            self.order.insert((tag, payer.clone()));
        }
        line.tag = tag;
    }

    /// Forgets the payers that have nothing waiting and owe nothing, or all if nothing waits.
    pub fn forget_idle(&mut self) {
        let (is_over, now) = (self.is_empty(), self.virtual_time);
        self.lines.retain(|_, line| !is_over && (!line.items.is_empty() || line.tag > now));
    }

    /// Forgets what `payer` owes, unless it has something waiting.
    pub fn forget(&mut self, payer: &P) {
        if self.len_of(payer) == 0 {
            self.lines.remove(payer);
        }
    }

    pub fn len_of(&self, payer: &P) -> usize {
        self.lines.get(payer).map_or(0, |line| line.items.len())
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn take_front(&mut self, payer: &P) -> Option<(T, u64)> {
        let line = self.lines.get_mut(payer)?;
        let item = line.items.pop_front()?;
        if line.items.is_empty() {
            self.order.remove(&(line.tag, payer.clone()));
        }
        self.len -= 1;
        Some((item, line.tag))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item is its own cost.
    fn turns(queue: &mut FairQueue<char, u64>, count: usize) -> String {
        let turn = |_| {
            let payer = *queue.payers().next()?;
            let cost = queue.pop(&payer)?;
            queue.charge(&payer, cost);
            Some(payer)
        };
        (0..count).map_while(turn).collect()
    }

    #[test]
    fn light_work_gets_more_turns_but_a_latecomer_has_saved_none_up() {
        let mut queue = FairQueue::default();
        for _ in 0..20 {
            queue.push(&'h', 3);
            queue.push(&'l', 1);
        }
        assert_eq!(turns(&mut queue, 8), "hlllhlll");
        (0..20).for_each(|_| queue.push(&'n', 1));
        assert_eq!(turns(&mut queue, 6), "nhlnln");
    }
}
