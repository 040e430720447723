//! Collects one part for every key, from whichever replicas give them first.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{ControllerId, Key, KeyRange, Moment, NodeId, Placement};

use crate::{Part, Refusal};

/// How long a node may be silent before another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(400);
/// How long a node that has refused is left alone.
const REST: Duration = Duration::from_millis(50);

pub struct Cover {
    wanted: KeyRange,
    /// No two overlap.
    parts: Vec<(KeyRange, Part)>,
    /// By the two ends of a range, which a split changes.
    tries: BTreeMap<(Key, Key, NodeId), Try>,
}

#[derive(Clone, Copy)]
struct Try {
    /// When it was asked, or else when it refused.
    at: Moment,
    is_open: bool,
    last_refusal: Option<Refusal>,
}

impl Cover {
    pub fn new(wanted: KeyRange) -> Self {
        Self { wanted, parts: Vec::new(), tries: BTreeMap::new() }
    }

    /// The controllers for which it still lacks a part.
    pub fn lacking(&self, placement: &Placement) -> Vec<(ControllerId, KeyRange)> {
        let lacks = |range| overlap(range, self.wanted) && !self.has_any_of(range);
        let ranges = placement.controllers().map(|it| (it, placement.range(it)));
        ranges.filter(|&(_, range)| lacks(range)).collect()
    }

    /// Ranges only ever split, so a part that has any key of a current range has all of them.
    fn has_any_of(&self, range: KeyRange) -> bool {
        self.parts.iter().any(|&(covered, _)| overlap(covered, range))
    }

    /// Which of `nodes`, the best first, to ask for `range` now. It then counts as asked.
    pub fn choose(&mut self, range: KeyRange, nodes: &[NodeId], now: Moment) -> Option<NodeId> {
        let last = |node| self.tries.get(&(range.first, range.last, node));
        let is_awaited = |it: &Try| it.is_open && now < it.at + HEDGE_AFTER;
        if nodes.iter().filter_map(|&node| last(node)).any(is_awaited) {
            return None;
        }
        let has_rested = |it: &Try| !it.is_open && now >= it.at + REST;
        let free = nodes.iter().copied().filter(|&node| last(node).is_none_or(has_rested));
        let node = free.min_by_key(|&node| last(node).map(|it| it.at))?;
        let last_refusal = last(node).and_then(|it| it.last_refusal);
        let asked = Try { at: now, is_open: true, last_refusal };
        self.tries.insert((range.first, range.last, node), asked);
        Some(node)
    }

    pub fn take(
        &mut self,
        (range, node): (KeyRange, NodeId),
        part: Result<Part, Refusal>,
        now: Moment,
    ) {
        let ended = Try { at: now, is_open: false, last_refusal: part.as_ref().err().copied() };
        self.tries.insert((range.first, range.last, node), ended);
        if let Ok(part) = part
            && !self.has_any_of(range)
        {
            self.parts.push((range, part));
        }
    }

    /// Why `nodes` have given no part for `range`, and whether each has refused for good.
    pub fn refusal(&self, range: KeyRange, nodes: &[NodeId]) -> (Refusal, bool) {
        let last = |&node| self.tries.get(&(range.first, range.last, node))?.last_refusal;
        let first = nodes.iter().filter_map(last).min();
        let all_last = nodes.iter().map(last).all(|it| it.is_some_and(Refusal::lasts));
        (first.unwrap_or(Refusal::Behind), first.is_some() && all_last)
    }

    pub fn into_parts(self) -> Vec<Part> {
        self.parts.into_iter().map(|(_, part)| part).collect()
    }
}

fn overlap(one: KeyRange, other: KeyRange) -> bool {
    one.first <= other.last && other.first <= one.last
}
