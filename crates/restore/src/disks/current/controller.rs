//! One controller, as its best disk has it.

use std::path::PathBuf;

use hopwire_backup::{Expiry, Id};
use hopwire_consensus::Landmark;
use hopwire_controller::{Command, StateMachine, Vote, unpack};
use hopwire_directory::Unconfirmed;
use hopwire_model::{
    ControllerId, EntryKind, HistoryId, KeyRange, LogEntry, LogPosition, Moment, StoreResult,
};

use super::copies::Group;
use super::history::Extended;
use crate::disks::Holding;
use crate::terms::id_of;
use crate::{Error, Result};

pub struct Controller {
    pub path: PathBuf,
    pub seems_whole: bool,
    /// Damage hides the heads of its objects, so no command can be applied to its checkpoint.
    pub is_stuck: bool,
    /// After the part of the log that is known to be committed. A deposed leader's tail may be false.
    pub committed: Replayed,
    /// After all of the log.
    pub logged: Replayed,
}

pub struct Replayed {
    pub state: StateMachine,
    pub history: Extended,
    /// The splits among the entries, whose children may have no disk yet.
    pub splits: Vec<Given>,
    /// Its closed timestamp, as far as that is evidence. Old disks raise it once they have been started.
    pub closed: Id,
    closures: Vec<Unconfirmed>,
}

#[derive(Clone, Copy)]
pub struct Given {
    pub child: ControllerId,
    pub keys: KeyRange,
    /// The parent has everything of those keys up to here.
    pub through: Id,
}

impl Controller {
    /// `landmark` is the directory's for this group, and `keys` are those that it was founded with.
    /// `closures` are those that the disks show, and that nobody has confirmed.
    pub fn read(
        group: &Group,
        keys: Option<KeyRange>,
        landmark: Option<&Landmark>,
        has_whole_directory: bool,
        closures: &[Unconfirmed],
    ) -> Result<Self> {
        let commits = group.known_commits.iter().copied().chain(landmark.map(|it| it.position));
        let commits = commits.chain(group.last_on_every_disk());
        let commits = Vec::from_iter(commits);
        let replay = |entries| {
            replay(group, keys, (entries, &commits), closures).map_err(Error::reading(&group.path))
        };
        let replayed = replay(&group.log.entries);
        let is_stuck =
            !group.store.has_its_heads() || replayed.as_ref().is_err_and(Error::is_damage);
        let (committed, logged) = if is_stuck { replay(&[]) } else { replayed }?;
        // Under short members no commit is beyond the landmark, and under full ones each is on every
        // member's disk. Failing the landmark, each is on two.
        let has_enough_disks = match landmark.filter(|_| has_whole_directory) {
            Some(Landmark { members, .. }) => {
                !members.is_full() || group.survivors(members.replicas) > 0
            }
            None => group.survivors(group.log.members) + 1 >= group.log.members.len(),
        };
        let seems_whole = has_enough_disks
            && !is_stuck
            && group.has_all_known_commits()
            && landmark.is_none_or(|it| group.log.holds(it.position));
        Ok(Self { path: group.path.clone(), seems_whole, is_stuck, committed, logged })
    }

    pub fn holding(&self) -> Holding {
        let [sure, at_most] =
            [&self.committed, &self.logged].map(|Replayed { state, closed, .. }| {
                complete_through(*closed, state.pending().values().map(|it| &it.vote))
            });
        let retention = self.committed.state.retention();
        Holding {
            path: self.path.clone(),
            seems_whole: self.seems_whole,
            surely_complete_through: sure,
            at_most_complete_through: at_most.max(sure),
            retentions: self.logged.state.retention().used().clone(),
            expiry: Expiry {
                as_of: 0,
                expired_before: retention.expired_before().0,
                expired_under: retention.expired_under(),
            },
        }
    }
}

fn replay(
    group: &Group,
    keys: Option<KeyRange>,
    (entries, commits): (&[LogEntry], &[LogPosition]),
    closures: &[Unconfirmed],
) -> StoreResult<(Replayed, Replayed)> {
    let state = match &group.store.checkpoint.memory[..] {
        [] => StateMachine::new(keys),
        memory => StateMachine::restore(memory, Moment::default())?,
    };
    // Two logs that share a term are alike as far as both have it.
    let is_committed = |LogEntry { position, .. }: &LogEntry| {
        commits.iter().any(|it| it.term == position.term && it.index >= position.index)
    };
    let (sure, unsure) =
        entries.split_at(entries.iter().rposition(is_committed).map_or(0, |it| it + 1));
    // A checkpoint from within a closure does not say how far the controller had come before.
    let within = closures.iter().filter(|it| !precedes(&state, it));
    let closed = within.map(|it| id_of(it.last_sure_cut())).fold(closed(&state), Id::min);
    let (history, closures) = (Extended::new(group.store.clone()), closures.into());
    let mut committed = Replayed { state, history, splits: Vec::new(), closed, closures };
    committed.apply_entries(sure)?;
    let mut logged = committed.duplicate()?;
    logged.apply_entries(unsure).map(|()| (committed, logged))
}

impl Replayed {
    pub fn duplicate(&self) -> StoreResult<Self> {
        let state = StateMachine::restore(&self.state.save(), Moment::default())?;
        let (history, splits) = (self.history.clone(), self.splits.clone());
        Ok(Self { state, history, splits, closed: self.closed, closures: self.closures.clone() })
    }

    pub fn apply(&mut self, command: &Command) -> StoreResult<()> {
        self.state.apply(command, &mut self.history, Moment::default())?;
        self.state.take_letter_news();
        if self.closures.iter().all(|it| precedes(&self.state, it)) {
            self.closed = closed(&self.state);
        }
        let keys = self.state.take_child().and_then(|child| child.lineage().keys);
        if let Some((keys, split)) = keys.zip(self.state.lineage().last_split) {
            self.splits.push(Given { child: split.child, keys, through: self.closed });
        }
        Ok(())
    }

    fn apply_entries(&mut self, entries: &[LogEntry]) -> StoreResult<()> {
        for entry in
            entries.iter().filter(|it| it.kind == EntryKind::Command && !it.data.is_empty())
        {
            unpack(&entry.data)?.iter().try_for_each(|command| self.apply(command))?;
        }
        Ok(())
    }
}

fn precedes(state: &StateMachine, closure: &Unconfirmed) -> bool {
    closure.is_preceded_by(state.closed_timestamp(), state.deployment())
}

fn closed(state: &StateMachine) -> Id {
    id_of(HistoryId::cut_at(state.closed_timestamp()))
}

/// Up to `end`, or to just before the first thing that an `open` vote could add.
pub fn complete_through<'a>(end: Id, open: impl Iterator<Item = &'a Vote>) -> Id {
    let changing = open.filter(|vote| vote.changed().next().is_some());
    changing.map(|vote| id_of(least_id(vote).previous())).fold(end, Id::min)
}

pub fn least_id(vote: &Vote) -> HistoryId {
    vote.attempt.committed_at(vote.proposal)
}
