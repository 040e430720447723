//! Which of the configurations in a replica's log is in force.
//!
//! One is in force as soon as the replica knows it to be committed, whether or not its owner has
//! applied that far: a suspended replica applies nothing, and still votes.
//!
//! Raft is safe only while a replica is at most one change behind its own log, restarts included.
//! That is not left to a commit index. A leader proposes a change only once the last has committed,
//! so a log that holds a change is itself proof of all those before.

use hopwire_model::LogPosition;

use crate::configuration::Logged;
use crate::disk::FOUNDING;

pub(crate) struct Membership {
    in_force: Logged,
    /// The log's last change, unless it is known to be committed.
    pending: Option<Logged>,
    /// The newest known to be committed. The log may not have it, if a peer told of it.
    newest: Logged,
}

impl Membership {
    /// `saved` is [`Self::newest`] as it was at the last write.
    pub fn new(applied: Logged, saved: Logged) -> Self {
        let mut membership = Self { in_force: applied, pending: None, newest: saved };
        membership.note_committed(applied);
        membership
    }

    pub fn in_force(&self) -> &Logged {
        &self.in_force
    }

    pub fn pending(&self) -> Option<&Logged> {
        self.pending.as_ref()
    }

    pub fn newest(&self) -> &Logged {
        &self.newest
    }

    /// The log holds `change`. Changes are noted in the log's order.
    pub fn note_logged(&mut self, change: Logged) {
        if change.position <= self.pending.unwrap_or(self.in_force).position {
            return;
        }
        self.commit_pending();
        self.pending = Some(change);
        // The first entry founds the group, and so is in every log.
        if change.position == FOUNDING || change.position == self.newest.position {
            self.commit_pending();
        }
    }

    /// A later leader has overwritten it.
    pub fn drop_pending(&mut self) {
        self.pending = None;
    }

    /// This very entry is committed.
    pub fn note_commit_of(&mut self, position: LogPosition) {
        if self.pending.is_some_and(|it| it.position == position) {
            self.commit_pending();
        }
    }

    /// The log is committed up to `index`.
    pub fn note_commit_index(&mut self, index: u64) {
        if self.pending.as_ref().is_some_and(|it| it.position.index <= index) {
            self.commit_pending();
        }
    }

    /// `change` is committed, whether or not the log holds it.
    pub fn note_committed(&mut self, change: Logged) {
        self.note_commit_of(change.position);
        if change.position > self.newest.position {
            self.newest = change;
        }
    }

    fn commit_pending(&mut self) {
        if let Some(change) = self.pending.take() {
            self.in_force = change;
            self.note_committed(change);
        }
    }
}
