//! A leader introduces its log before a follower takes anything from it.
//!
//! Within the faults that a group bears, every leader holds every commit. Beyond them, the group may
//! have gone on without some, and a disk that returns may hold the only copy. So **a replica takes
//! no entry and no checkpoint from a log that lacks a commit which it knows of.** It stays unready,
//! keeps its disk as it is, and shows the commit in its status.

use hopwire_model::{LogPosition, ReplicaId};

use super::Group;
use super::scheme::Rules;
use crate::message::Introduction;
use crate::summary::contradicts;

impl Group {
    /// `None` unless this replica leads `peer`.
    pub(super) fn introduction(&self, peer: ReplicaId) -> Option<Box<Introduction>> {
        Some(Box::new(Introduction {
            term_ends: self.leadership.as_ref()?.term_ends.clone(),
            committed: self.committed(),
            new_entry: self.follower(peer)?.new_entry,
        }))
    }

    /// From the leader of `term`, which is no earlier than this replica's.
    pub(super) fn handle_introduction(&mut self, term: u64, introduction: &Introduction) {
        let Introduction { term_ends, committed, new_entry } = introduction;
        let known = self.known_commit();
        if self.introduced_in != term && known.term < term && contradicts(term_ends, known) {
            self.contradicted_in = Some(term);
            return;
        }
        (self.introduced_in, self.contradicted_in) = (term, None);
        // The term comes first. See `commit_by_members`.
        self.enter_term(term);
        // A follower that needs a snapshot gets no append that fits its log, and so could not tell
        // how much of that is committed. Yet what it makes of its log may be the only sound copy of
        // a file that the snapshot needs.
        let ends = term_ends.iter().filter(|end| end.index <= committed.index);
        ends.chain([committed]).for_each(|&end| self.learn_commit(end));
        self.note_superseded(term_ends);
        if let Rules::Granted(granted) = &mut self.rules {
            granted.note_new_entry(LogPosition { term, index: *new_entry });
        }
    }

    /// The last entry that it has applied.
    pub fn applied(&self) -> LogPosition {
        self.applied
    }

    /// Whether the entry at `position` is among those that it has applied. `None` if it has not got
    /// that far, or no longer knows where that term ended.
    pub fn holds(&self, position: LogPosition) -> Option<bool> {
        let ends = &self.summary.term_ends;
        let is_covered = ends.first().is_some_and(|first| first.term <= position.term);
        let is_passed = self.applied >= position || self.applied.index >= position.index;
        (is_covered && is_passed).then(|| !contradicts(ends, position))
    }

    /// The latest commit that this replica has ever known of, whether or not its log has it.
    pub(super) fn known_commit(&self) -> LogPosition {
        self.commit_heard.max(self.committed())
    }
}
