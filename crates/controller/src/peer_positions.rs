//! What a controller's disks can tell another whose disks have all forgotten its last commits.
//!
//! Invariant: **no seal or outcome is logged before the other participants' positions that it rests on.**
//! A position is of a committed entry, so it is true even in an entry that never commits here.

use hopwire_model::{AttemptId, ControllerId, EntryKind, LogEntry, LogPosition, SavedLog, Store};
use hopwire_protocol::Positions;
use hopwire_task::View;

use crate::Replica;
use crate::state::{Command, Witnessed, entries};

#[derive(Default)]
pub struct Witness {
    /// In every entry that the log has had since the start, applied or not.
    logged: Witnessed,
    /// For a leader's next entry.
    due: Witnessed,
}

impl Witness {
    pub fn of(log: &SavedLog) -> Self {
        let mut witness = Self::default();
        log.before_damage.iter().chain([&log.entries]).for_each(|it| witness.note_entries(it));
        witness
    }

    pub fn note_entries(&mut self, entries: &[LogEntry]) {
        for entry in entries.iter().filter(|it| it.kind == EntryKind::Command) {
            self.logged.raise(entries::positions_in(&entry.data).unwrap_or_default());
        }
    }

    pub fn note_due(&mut self, positions: Positions) {
        self.due.raise(positions);
    }

    pub fn preface(&mut self, mut commands: Vec<Command>) -> Vec<Command> {
        if !commands.is_empty()
            && let positions = self.due.take()
            && !positions.is_empty()
        {
            commands.insert(0, Command::Witness(positions));
        }
        commands
    }
}

impl<S: Store> Replica<S> {
    /// The latest commits of `other` that this replica knows of, in its last two terms.
    pub fn witnessed(&self, other: ControllerId) -> impl Iterator<Item = LogPosition> {
        self.witness.logged.all_of(other).chain(self.state.witnessed().all_of(other))
    }

    /// For an outcome that it has from no coordinator.
    pub(crate) fn positions(&self, attempt: AttemptId, view: &View) -> Positions {
        let pending = self.state.pending().get(&attempt);
        let participants = pending.map_or(&[][..], |it| &it.vote.participants);
        let known = |(of, at): (_, LogPosition)| {
            (of, self.witnessed(of).fold(at.max(self.witness.due.of(of)), LogPosition::max))
        };
        view.peers
            .reported
            .positions(participants, self.controller)
            .into_iter()
            .map(known)
            .collect()
    }
}
