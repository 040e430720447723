//! Settles the votes that were pending when the cluster stopped, from all controllers' logs at once.
//!
//! A controller is *whole* if it has every entry that it ever applied. All of its log then counts,
//! as if it had been elected. Otherwise only its commits count, and its lack of a vote proves nothing.
//! The arbiter is never needed, since nobody has acted on a decision that no participant has logged.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_backup::{Id, KeyRange};
use hopwire_controller::{Command, Stance, StateMachine, Vote};
use hopwire_machine::StoppedDir;
use hopwire_model::{AttemptId, ControllerId, HistoryId, StoreResult, Time};
use hopwire_protocol::{AttemptStatus, Origin};

use super::controller::{Controller, Replayed, complete_through, least_id};
use crate::disks::{Settled, Votes};
use crate::terms::{hashed_keys, id_of};
use crate::{Error, Result};

pub struct Controllers {
    pub by_id: BTreeMap<ControllerId, Controller>,
    /// Children that have no disk, and have surely never voted.
    pub unborn: Vec<ControllerId>,
    /// By share.
    pub sources: Vec<Option<Source>>,
    pub _locks: Vec<StoppedDir>,
}

/// Where a share's history is read from.
#[derive(Clone, Copy)]
pub struct Source {
    pub controller: ControllerId,
    pub keys: KeyRange,
    /// If it gave these keys away, to a child that may have gone on from here.
    pub gave_at: Option<Id>,
    /// In a salvage, where damage ends the part of its history that the restore needs. Else [`Id::MAX`].
    pub readable_through: Id,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Commit(HistoryId),
    Abort,
    Unknown,
}

/// Where an attempt stands at one participant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Pending(Stance),
    Ended(Outcome),
    NoVote,
}

struct Judging<'a> {
    all: &'a Controllers,
    whole: BTreeSet<ControllerId>,
    /// The batches that seem to commit, but follow one that does not, each with its outcome.
    held_back: BTreeMap<AttemptId, Outcome>,
}

impl Votes for Controllers {
    fn lacking(&self, short: &BTreeSet<usize>) -> BTreeSet<usize> {
        let (judging, mut lacking) = (self.judging(short), BTreeSet::new());
        for state in self.by_id.keys().filter_map(|&id| judging.state(id)) {
            let sealed =
                state.pending().values().filter(|it| matches!(it.stance, Stance::Sealed(_)));
            let sealed = sealed.map(|it| (it.vote.attempt, &it.vote.participants[..]));
            for (attempt, participants) in sealed.chain(state.commits()) {
                let lacks_it = |id: &&ControllerId| {
                    judging.whole.contains(id)
                        && judging.state(**id).is_some_and(|it| it.status(attempt).is_none())
                };
                lacking.extend(participants.iter().filter(lacks_it).copied());
            }
        }
        self.owned().filter(|(_, id)| lacking.contains(id)).map(|(share, _)| share).collect()
    }

    fn settle(&self, short: &BTreeSet<usize>) -> Result<Vec<Option<Settled>>> {
        let (judging, mut settled) =
            (self.judging(short), Vec::from_iter(self.sources.iter().map(|_| None)));
        for (&id, controller) in &self.by_id {
            let (ended, end, open) = judging.end(id).map_err(Error::reading(&controller.path))?;
            let newest_time =
                ended.state.closed_timestamp().max(controller.logged.state.closed_timestamp()).0;
            let sources = self.sources.iter().zip(&mut settled);
            for (source, settled) in sources.filter_map(|(it, settled)| Some(((*it)?, settled))) {
                if source.controller == id {
                    let keys = hashed_keys(source.keys);
                    let doubts = records(&open, keys).map_err(Error::reading(&controller.path))?;
                    *settled = Some(Settled {
                        complete_through: end
                            .min(source.gave_at.unwrap_or(Id::MAX))
                            .min(source.readable_through),
                        newest_time,
                        doubts,
                        history: Box::new(ended.history.part(keys, source.readable_through)),
                    });
                }
            }
        }
        Ok(settled)
    }
}

impl Controllers {
    /// Each share whose controller still owned it.
    fn owned(&self) -> impl Iterator<Item = (usize, ControllerId)> {
        let sources = self.sources.iter().enumerate();
        sources.filter_map(|(share, it)| {
            Some((share, it.filter(|it| it.gave_at.is_none())?.controller))
        })
    }

    fn judging(&self, short: &BTreeSet<usize>) -> Judging<'_> {
        let seeming = self.by_id.iter().filter(|(_, controller)| controller.seems_whole);
        let mut whole = BTreeSet::from_iter(seeming.map(|(id, _)| id).chain(&self.unborn).copied());
        for (_, id) in self.owned().filter(|(share, _)| short.contains(share)) {
            whole.remove(&id);
        }
        let mut judging = Judging { all: self, whole, held_back: BTreeMap::new() };
        judging.hold_back_followers();
        judging
    }
}

impl<'a> Judging<'a> {
    /// The controller with nothing pending, how far it is complete, and the votes that stay in doubt.
    fn end(&self, id: ControllerId) -> StoreResult<(Replayed, Id, Vec<&'a Vote>)> {
        let before = self.replayed(id).expect("it has a disk");
        let (mut ended, mut open) = (before.duplicate()?, Vec::new());
        for (&attempt, pending) in before.state.pending().in_order() {
            if self.all.by_id[&id].is_stuck {
                open.push(&pending.vote);
                continue;
            }
            let outcome = self.outcome(&pending.vote);
            open.extend((outcome == Outcome::Unknown).then_some(&pending.vote));
            // One in doubt is aborted too, so that the commits that waited for it can be listed.
            ended.apply(&match outcome {
                Outcome::Commit(id) => Command::Commit { attempt, id, closing: None },
                _ => Command::Abort { attempt, asker: None, objections: Vec::new() },
            })?;
        }
        // Those commits do not raise this, since a lost vote may be below them.
        let end = if self.whole.contains(&id) { Id::MAX } else { before.closed };
        let end = complete_through(end, open.iter().copied());
        let tail = self.all.by_id[&id].logged.state.pending().values().map(|it| &it.vote);
        let unsure = tail.filter(|vote| standing(&before.state, vote.attempt) == Standing::NoVote);
        open.extend(unsure.filter(|vote| self.outcome(vote) != Outcome::Abort));
        Ok((ended, end, open))
    }

    /// A lane's batch commits only after those that it follows, which are earlier attempts.
    fn hold_back_followers(&mut self) {
        let mut pairs = Vec::new();
        for pending in self.all.by_id.keys().filter_map(|&id| self.state(id)).map(|it| it.pending())
        {
            let with_ahead =
                |vote: &'a Vote| Some((vote, &pending.get(&vote.origin.ahead()?)?.vote));
            pairs.extend(pending.values().filter_map(|it| with_ahead(&it.vote)));
        }
        pairs.sort_by_key(|(follower, _)| follower.attempt);
        for (follower, ahead) in pairs {
            if let Some(outcome) = held_back(self.outcome(follower), self.outcome(ahead)) {
                self.held_back.insert(follower.attempt, outcome);
            }
        }
    }

    fn outcome(&self, vote: &Vote) -> Outcome {
        if let Some(&outcome) = self.held_back.get(&vote.attempt) {
            return outcome;
        }
        let standings = vote.participants.iter().map(|&id| {
            self.state(id).map_or(Standing::NoVote, |state| standing(state, vote.attempt))
        });
        let are_whole = vote.participants.iter().all(|id| self.whole.contains(id));
        let is_snapshot = matches!(vote.origin, Origin::Snapshot(_));
        decide(least_id(vote), is_snapshot, &Vec::from_iter(standings), are_whole)
    }

    fn replayed(&self, id: ControllerId) -> Option<&'a Replayed> {
        let controller = self.all.by_id.get(&id)?;
        Some(if self.whole.contains(&id) { &controller.logged } else { &controller.committed })
    }

    fn state(&self, id: ControllerId) -> Option<&'a StateMachine> {
        self.replayed(id).map(|replayed| &replayed.state)
    }
}

fn records(
    votes: &[&Vote],
    keys: hopwire_model::KeyRange,
) -> StoreResult<Vec<(Id, hopwire_model::Record)>> {
    let mut records = Vec::new();
    for vote in votes {
        for part in vote.parts() {
            if let Some(receipt) = part.receipt.filter(|it| keys.contains(it.addressed().key())) {
                let id = id_of(least_id(vote).of_place(part.place));
                records.push((id, receipt.record().decode()?));
            }
        }
    }
    Ok(records)
}

/// What becomes of a batch that by itself would have the outcome `own`, unless that stands.
fn held_back(own: Outcome, ahead: Outcome) -> Option<Outcome> {
    match (own, ahead) {
        (Outcome::Abort, _) | (_, Outcome::Commit(_)) => None,
        (_, ahead) => Some(ahead),
    }
}

fn standing(state: &StateMachine, attempt: AttemptId) -> Standing {
    match (state.pending().get(&attempt), state.status(attempt)) {
        (Some(pending), _) => Standing::Pending(pending.stance),
        (None, Some(AttemptStatus::Committed(id))) => Standing::Ended(Outcome::Commit(id)),
        (None, Some(AttemptStatus::Aborted(_))) => Standing::Ended(Outcome::Abort),
        (None, _) => Standing::NoVote,
    }
}

/// Every participant gets the same outcome, since it follows from the standings of them all. `least`
/// is the identifier that this one proposed.
fn decide(least: HistoryId, is_snapshot: bool, standings: &[Standing], are_whole: bool) -> Outcome {
    let seal_of = |standing: &Standing| match *standing {
        Standing::Pending(Stance::Sealed(time)) => Some(time),
        _ => None,
    };
    let commit_at = |time: Time| Outcome::Commit(HistoryId { time, ..least });
    let logged = standings.iter().find_map(|standing| match *standing {
        Standing::Ended(outcome) => Some(outcome),
        _ => None,
    });
    let seal = standings.iter().find_map(seal_of).map(commit_at);
    let are_all_sealed = standings.iter().all(|standing| seal_of(standing).is_some());
    match logged.or(seal.filter(|_| are_all_sealed)) {
        Some(outcome) => outcome,
        None if !are_whole => Outcome::Unknown,
        // A commit is remembered until every participant has it. And only its coordinator had the
        // record of a snapshot transaction.
        None if standings.contains(&Standing::NoVote) || is_snapshot => Outcome::Abort,
        // A sole participant's Yes is all that its client may have waited for.
        None if standings == [Standing::Pending(Stance::Open)] => Outcome::Commit(least),
        None => seal.unwrap_or(Outcome::Abort),
    }
}

#[cfg(test)]
mod tests {
    use super::Outcome::{Abort, Commit, Unknown};
    use super::Standing::{Ended, NoVote, Pending};
    use super::*;

    const LEAST: HistoryId = HistoryId { time: Time(7), serial: 2 };
    const DONE: Outcome = Commit(HistoryId { time: Time(9), serial: 2 });
    const OPEN: Standing = Pending(Stance::Open);
    const SEALED: Standing = Pending(Stance::Sealed(Time(9)));
    const DOUBTING: Standing = Pending(Stance::Doubting);

    #[test]
    fn a_pending_vote_ends_as_its_client_may_have_been_told() {
        for (standings, outcomes) in [
            (&[DOUBTING, Ended(DONE), NoVote][..], [DONE, DONE]),
            (&[SEALED, SEALED], [DONE, DONE]),
            (&[SEALED, Ended(Abort)], [Abort, Abort]),
            (&[OPEN, SEALED], [DONE, Unknown]),
            (&[DOUBTING, SEALED], [DONE, Unknown]),
            (&[SEALED, NoVote], [Abort, Unknown]),
            (&[OPEN, OPEN], [Abort, Unknown]),
            (&[OPEN], [Commit(LEAST), Unknown]),
        ] {
            let decided = [true, false].map(|are_whole| decide(LEAST, false, standings, are_whole));
            assert_eq!(decided, outcomes, "{standings:?}");
        }
        assert_eq!(decide(LEAST, true, &[OPEN], true), Abort, "a snapshot has no record yet");
    }

    #[test]
    fn a_sealed_batch_commits_only_behind_a_commit() {
        let outcomes = [DONE, Abort, Unknown].map(|ahead| held_back(DONE, ahead));
        assert_eq!(outcomes, [None, Some(Abort), Some(Unknown)]);
        assert_eq!(held_back(Abort, Unknown), None);
    }
}
