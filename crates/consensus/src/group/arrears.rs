//! Whether a follower is far behind its leader, as one is that has been cut off. None of this bears on
//! safety.
//!
//! Catching up takes all the time that a replica has. Until it is done nothing should wait for it, and
//! its long turns are no sign that the cluster is overloaded.

use std::time::Duration;

use hopwire_model::Moment;

use super::Group;

/// Admission has this long to help a follower that merely has too much to do.
const FAR_BEHIND_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Arrears {
    level_at: Moment,
    is_far_behind: bool,
    is_warming: bool,
}

impl Arrears {
    pub fn none(now: Moment) -> Self {
        Self { level_at: now, is_far_behind: false, is_warming: false }
    }

    pub fn note_checkpoint_taken(&mut self) {
        self.is_far_behind = true;
    }
}

impl Group {
    /// Says whether the owner is still filling its caches. One that is far behind stays so meanwhile.
    pub fn set_warming(&mut self, is_warming: bool) {
        self.arrears.is_warming = is_warming;
    }

    pub fn is_warming(&self) -> bool {
        self.arrears.is_warming
    }

    /// A stranded follower is left out, since no effort of its own would help.
    pub fn is_far_behind(&self) -> bool {
        self.arrears.is_far_behind
            && (self.arrears.is_warming || !self.is_level())
            && self.leadership.is_none()
            && !self.is_stranded
    }

    /// Whether it has what the last heartbeat called committed, and has applied what the one before did.
    pub(super) fn is_level(&self) -> bool {
        self.applied.index >= self.commits_heard[0]
            && self.raft.raft_log.last_index() >= self.commits_heard[1]
    }

    /// Called at every heartbeat from the leader.
    pub(super) fn review_arrears(&mut self) {
        if self.is_level() {
            self.arrears.level_at = self.now;
            self.arrears.is_far_behind &= self.arrears.is_warming;
        } else if self.now.since(self.arrears.level_at) >= FAR_BEHIND_AFTER {
            self.arrears.is_far_behind = true;
        }
    }
}
