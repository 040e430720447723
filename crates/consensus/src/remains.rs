//! A stopped replica's log as a restore reads it, and a new one as a restore writes it.

use hopwire_model::{
    Checkpoint, LogEntry, LogPosition, LogWrite, ReplicaId, ReplicaSet, SavedLog, StoreResult,
};

use crate::change::Roster;
use crate::disk::{FOUNDING, HardState};
use crate::gap::Fragments;
use crate::summary::{Summary, contradicts};
use crate::{Aim, Founding, founding_log};

/// As much of a log as continues from a checkpoint.
pub struct Remains {
    /// Those after the checkpoint.
    pub entries: Vec<LogEntry>,
    pub last: LogPosition,
    /// The latest commit that it had heard of, which it may lack.
    pub known_commit: LogPosition,
    /// It has later entries too, which do not reach back to these.
    pub has_gap: bool,
    /// It is not known to have been emptied or cut short.
    pub is_intact: bool,
    /// `None` if it has never run.
    pub replica: Option<ReplicaId>,
    /// At its end.
    pub members: ReplicaSet,
    term_ends: Vec<LogPosition>,
}

impl Remains {
    pub fn of(saved: &SavedLog, checkpoint: &Checkpoint) -> StoreResult<Self> {
        let state = HardState::decode(saved.term_and_vote.as_deref());
        let (mut summary, start) = (Summary::of(checkpoint)?, checkpoint.position);
        let (mut fragments, mut has_gap) = (Fragments::of(saved), false);
        while fragments.close_up(start).is_some() {
            fragments.give_up_end();
            has_gap = true;
        }
        let log = fragments.take_log(start);
        let entries = Vec::from_iter(log.entries_after(start.index).cloned());
        entries.iter().for_each(|entry| summary.note_applied(entry));
        let is_emptied =
            log.last().index == 0 || (saved.term_and_vote.is_none() && start > FOUNDING);
        Ok(Self {
            entries,
            last: log.last(),
            known_commit: state.committed.max(start),
            has_gap,
            is_intact: saved.has_its_end() && !(state.is_incomplete || is_emptied || has_gap),
            replica: state.tenure.map(|tenure| tenure.replica),
            members: match summary.last_change.map(|change| change.roster) {
                Some(Roster::Founders { replicas, .. }) => replicas,
                Some(Roster::Voters(configuration)) => configuration.members,
                Some(Roster::Members(members)) => members.replicas,
                None => ReplicaSet::default(),
            },
            term_ends: summary.term_ends,
        })
    }

    pub fn holds(&self, position: LogPosition) -> bool {
        self.last >= position && !self.contradicts(position)
    }

    /// Whether it has gone on to a later term without that entry.
    pub fn contradicts(&self, position: LogPosition) -> bool {
        self.last.term > position.term && contradicts(&self.term_ends, position)
    }
}

/// The first write of each disk of a restored group, and its checkpoint, less the memory. As with a
/// split's child there is no founding entry, or an empty disk would be sent that for the checkpoint.
pub fn restored_log(aim: Aim) -> (LogWrite, Checkpoint) {
    let founding = Founding { epoch: aim.epoch, replicas: aim.wanted };
    (LogWrite { entries: Vec::new(), ..founding_log(aim) }, founding.checkpoint(Default::default()))
}
