//! What a controller's disks can tell another whose disks have all forgotten its last commits.
//!
//! Invariant: **no seal or outcome is logged before the other participants' positions that it rests on.**
//! A position is of a committed entry, so it is true even in an entry that never commits here.

use hopwire_model::{AttemptId, ControllerId, EntryKind, LogEntry, LogPosition, SavedLog, Store};
use hopwire_protocol::Positions;
use hopwire_slots::{Published, Viewer};
use hopwire_task::View;

use crate::Replica;
use crate::state::{Command, Witnessed, entries};

#[derive(Default)]
pub struct Witness {
    /// In every entry that the log has had since the start, applied or not.
    logged: Published<Witnessed>,
    /// For a leader's next entry.
    due: Witnessed,
}

/// What a replica has witnessed, for other threads. They need not wait for its turn to end.
pub struct SharedWitness {
    logged: Viewer<Witnessed>,
    applied: Viewer<Witnessed>,
}

impl SharedWitness {
    /// The latest commits of `other`, in its last two terms. `None` during a change, and once the replica or its state has gone.
    pub fn of(&self, other: ControllerId) -> Option<Vec<LogPosition>> {
        let mut known = Vec::new();
        for part in [&self.logged, &self.applied] {
            part.read(|it| known.extend(it.all_of(other)))?;
        }
        Some(known)
    }

    pub fn is_of<S>(&self, replica: &Replica<S>) -> bool {
        self.applied.is_of(replica.state.witnessed())
    }
}

impl Witness {
    pub fn of(log: &SavedLog) -> Self {
        let mut witness = Self::default();
        log.before_damage.iter().chain([&log.entries]).for_each(|it| witness.note_entries(it));
        witness
    }

    pub fn note_entries(&mut self, entries: &[LogEntry]) {
        for entry in entries.iter().filter(|it| it.kind == EntryKind::Command) {
            let positions = entries::positions_in(&entry.data).unwrap_or_default();
            self.logged.change().raise(positions);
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
    fn witnessed(&self, other: ControllerId) -> impl Iterator<Item = LogPosition> {
        self.witness.logged.all_of(other).chain(self.state.witnessed().all_of(other))
    }

    pub fn shared_witness(&self) -> SharedWitness {
        SharedWitness {
            logged: self.witness.logged.viewer(),
            applied: self.state.witnessed().viewer(),
        }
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
