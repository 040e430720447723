//! A replica's Raft log, as it passes between consensus and the disk.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Ordered as Raft orders logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    pub kind: EntryKind,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// For the state machine.
    Command,
    /// The group's members, in an encoding of consensus's own.
    Configuration,
}

impl LogEntry {
    pub fn command(position: LogPosition, data: Bytes) -> Self {
        Self { position, kind: EntryKind::Command, data }
    }
}

/// Counts one process's log writes, so that it can be told how many are durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(pub u64);

/// One change to the log. After a crash it is there whole or not at all, and only if every
/// earlier one is there too. Its parts take effect in the order of the fields.
#[derive(Clone, Debug, Default)]
pub struct LogWrite {
    pub number: WriteNumber,
    /// Drop every entry: a checkpoint from a peer has taken their place.
    pub clear: bool,
    /// Entries below this index are no longer needed.
    pub trim_below: Option<u64>,
    /// Consecutive entries. They replace every saved entry at or above the first one's index.
    pub entries: Vec<LogEntry>,
    /// Replaces the saved term, vote, commit index and configuration, in an encoding of consensus's own.
    pub term_and_vote: Option<Bytes>,
}

/// What a replica finds in its log when it starts. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedLog {
    /// The entries as they stood at each place where writes were lost to damage, oldest first.
    /// Those writes may have replaced some, so they cannot simply be joined to what follows.
    pub before_damage: Vec<Vec<LogEntry>>,
    /// Only for the directory, and only if its end is lost: its last entry, if that is known.
    pub reach: Option<LogPosition>,
    pub entries: Vec<LogEntry>,
    pub term_and_vote: Option<Bytes>,
}

impl SavedLog {
    /// Whether no write is known to be lost after its last entry's. If so, its end, term and vote are
    /// as they were written, whatever is missing before.
    pub fn has_its_end(&self) -> bool {
        self.before_damage.is_empty() || !self.entries.is_empty()
    }

    /// In place of one or more writes that cannot be read.
    pub fn note_lost_writes(&mut self) {
        self.before_damage.push(std::mem::take(&mut self.entries));
    }

    /// The meaning of a write, which every real log must match.
    pub fn apply(&mut self, write: &LogWrite) {
        if write.clear || !write.entries.is_empty() {
            self.reach = None;
        }
        if write.clear {
            self.before_damage.clear();
            self.entries.clear();
        }
        if let Some(index) = write.trim_below {
            for entries in self.before_damage.iter_mut().chain([&mut self.entries]) {
                entries.retain(|entry| entry.position.index >= index);
            }
        }
        if let Some(first) = write.entries.first() {
            let kept = self.entries.partition_point(|e| e.position.index < first.position.index);
            self.entries.truncate(kept);
            self.entries.extend_from_slice(&write.entries);
        }
        if let Some(term_and_vote) = &write.term_and_vote {
            self.term_and_vote = Some(term_and_vote.clone());
        }
    }
}
