//! The tail of the log, in memory. The disk has a copy, which is read only at a start.

use std::collections::VecDeque;

use bytes::Bytes;
use hopwire_model::{LogEntry, LogPosition};

/// What an entry counts for against limits in bytes: its data, and its upkeep.
pub(crate) fn weight(data: &Bytes) -> u64 {
    data.len() as u64 + 64
}

pub(crate) fn follows(earlier: LogPosition, later: LogPosition) -> bool {
    earlier.index.checked_add(1) == Some(later.index) && later.term >= earlier.term
}

pub(crate) struct Log {
    /// The position just before the first entry. A durable checkpoint covers it.
    base: LogPosition,
    base_offset: u64,
    /// The entry at `base`. The disk keeps it, since nothing else there tells its term, without
    /// which the next could not be sent to a follower after a restart.
    base_entry: Option<LogEntry>,
    slots: VecDeque<Slot>,
}

struct Slot {
    entry: LogEntry,
    /// The running total of weights, up to and including this entry.
    offset: u64,
}

impl Log {
    pub fn after(base: LogPosition) -> Self {
        Self { base, base_offset: 0, base_entry: None, slots: VecDeque::new() }
    }

    /// Keeps as much of a saved log as continues from `checkpoint`. The log may end below it, or
    /// contradict it (a crash between importing a snapshot and clearing the log). One that
    /// begins above it or has a hole is first made whole by `gap`.
    pub fn reconcile(saved: &[LogEntry], checkpoint: LogPosition) -> Self {
        let mut log = match saved.first() {
            Some(first) if first.position.index == 1 => Self::after(LogPosition::default()),
            Some(first) if first.position.index <= checkpoint.index => {
                Self { base_entry: Some(first.clone()), ..Self::after(first.position) }
            }
            _ => Self::after(checkpoint),
        };
        let base = log.base;
        for entry in saved.iter().skip_while(|entry| entry.position == base) {
            if !follows(log.last(), entry.position) {
                break;
            }
            log.push(entry.clone());
        }
        let fits = log.position(checkpoint.index) == Some(checkpoint);
        if fits { log } else { Self::after(checkpoint) }
    }

    /// Whether reconciling dropped nothing. What it dropped must go from the disk too, or it would
    /// spoil the entries written after it at the next start.
    pub fn is_all_of(&self, saved: &[LogEntry]) -> bool {
        let has_base = saved.first().is_some_and(|first| first.position == self.base);
        saved.len() == self.slots.len() + usize::from(has_base)
    }

    /// What the disk should hold.
    pub fn to_saved(&self) -> Vec<LogEntry> {
        self.base_entry.iter().chain(self.entries_after(0)).cloned().collect()
    }

    pub fn base(&self) -> LogPosition {
        self.base
    }

    pub fn last(&self) -> LogPosition {
        self.slots.back().map_or(self.base, |slot| slot.entry.position)
    }

    pub fn position(&self, index: u64) -> Option<LogPosition> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.entry(index).map(|entry| entry.position)
    }

    pub fn entry(&self, index: u64) -> Option<&LogEntry> {
        let place = index.checked_sub(self.base.index + 1)?;
        self.slots.get(place as usize).map(|slot| &slot.entry)
    }

    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = &LogEntry> {
        self.slots.range(self.count_through(index)..).map(|slot| &slot.entry)
    }

    /// Adds an entry, in place of any at or above its index.
    pub fn push(&mut self, entry: LogEntry) {
        self.slots.truncate(self.count_through(entry.position.index - 1));
        assert_eq!(entry.position.index, self.last().index + 1, "the log has no holes");
        assert!(entry.position.term >= self.last().term, "terms never fall along the log");
        let offset = self.offset_of(u64::MAX) + weight(&entry.data);
        self.slots.push_back(Slot { entry, offset });
    }

    pub fn trim_through(&mut self, index: u64) {
        if let Some(last) = self.slots.drain(..self.count_through(index)).next_back() {
            (self.base, self.base_offset) = (last.entry.position, last.offset);
            self.base_entry = Some(last.entry);
        }
    }

    pub fn bytes_after(&self, index: u64) -> u64 {
        self.offset_of(u64::MAX) - self.offset_of(index)
    }

    /// The highest index that can be trimmed while at least `bytes` remain.
    pub fn index_leaving(&self, bytes: u64) -> u64 {
        let offset = self.offset_of(u64::MAX).saturating_sub(bytes);
        self.base.index + self.slots.partition_point(|slot| slot.offset <= offset) as u64
    }

    fn count_through(&self, index: u64) -> usize {
        index.saturating_sub(self.base.index).min(self.slots.len() as u64) as usize
    }

    fn offset_of(&self, index: u64) -> u64 {
        let place = self.count_through(index).checked_sub(1);
        place.map_or(self.base_offset, |place| self.slots[place].offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes and gives positions as (term, index): the reconciled log's base and last.
    fn reconciled(saved: &[(u64, u64)], checkpoint: (u64, u64)) -> [(u64, u64); 2] {
        let at = |(term, index)| LogPosition { term, index };
        let entry = |&position| LogEntry::command(at(position), Bytes::new());
        let log = Log::reconcile(&saved.iter().map(entry).collect::<Vec<_>>(), at(checkpoint));
        [log.base(), log.last()].map(|position| (position.term, position.index))
    }

    #[test]
    fn a_log_that_continues_the_checkpoint_is_kept() {
        assert_eq!(reconciled(&[(1, 1), (2, 2)], (0, 0)), [(0, 0), (2, 2)]);
        assert_eq!(reconciled(&[(2, 4), (2, 5), (3, 6)], (2, 5)), [(2, 4), (3, 6)]);
        assert_eq!(reconciled(&[(2, 6), (3, 7)], (2, 5)), [(2, 5), (3, 7)]);
    }

    #[test]
    fn a_log_behind_beyond_or_against_the_checkpoint_is_dropped() {
        assert_eq!(reconciled(&[(2, 3), (2, 4)], (2, 5)), [(2, 5); 2]);
        assert_eq!(reconciled(&[(2, 7), (2, 8)], (2, 5)), [(2, 5); 2]);
        assert_eq!(reconciled(&[(1, 4), (1, 5), (1, 6)], (2, 5)), [(2, 5); 2]);
    }

    #[test]
    fn a_log_with_a_hole_is_kept_up_to_the_hole() {
        assert_eq!(reconciled(&[(2, 6), (2, 8)], (2, 5)), [(2, 5), (2, 6)]);
    }
}
