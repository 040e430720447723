//! Settles the votes that were pending when the cluster stopped, from all controllers' logs at once.
//!
//! A controller is *whole* if it has every entry that it ever applied. All of its log then counts,
//! as if it had been elected. Otherwise it is *short*: only its commits count, and its lack of a vote
//! proves nothing. The directory's decisions are never needed, since nobody has acted on one that no
//! participant has logged.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopwire_backup::{Id, Row};

use crate::history::History;
use crate::item::{Stamp, Time};
use crate::state_machine::{Attempt, Commit, Decided, Origin, Stance, StateMachine, Vote};
use crate::{Controller, Doubt, Pages};

/// One controller's entries and records, once its votes are settled.
pub struct Range {
    /// It has everything at or below this. [`Id::MAX`] if it has lost nothing, and has no doubts.
    pub complete_through: Id,
    /// It has used no later time, in nanoseconds.
    pub newest_time: u64,
    pub doubts: Vec<Doubt>,
    history: Arc<History>,
    tail: Vec<Row>,
}

impl Range {
    /// Those above `complete_through` may be wrong in their sequence numbers, tallies and hashes.
    pub fn pages(&self, after: Id) -> Pages {
        Pages::new(self.history.clone(), &self.tail, after)
    }

    /// About how much those pages hold.
    pub fn bytes(&self, after: Id) -> u64 {
        let tail = self.tail.iter().filter(|row| row.id > after);
        self.history.bytes_above(after) + tail.map(|row| row.item.len() as u64).sum::<u64>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Commit(Stamp),
    Abort,
    Unknown,
}

/// Where an attempt stands at one participant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Pending(Stance),
    Committed(Stamp),
    Aborted,
    NoVote,
}

/// The controllers by number, with `None` for one that has no disk.
pub struct Participants<'a> {
    pub controllers: &'a [Option<Controller>],
    pub short: &'a BTreeSet<u16>,
}

impl Participants<'_> {
    pub fn settle(&self, number: u16) -> Option<Range> {
        let (controller, state) = (self.controller(number)?, self.state(number)?);
        let (mut settled, mut open) = (Vec::new(), Vec::new());
        for (vote, _) in state.pending.values() {
            match self.outcome(vote) {
                Outcome::Commit(id) => {
                    settled.push(Commit { vote: vote.clone(), id, closing: None })
                }
                Outcome::Abort => {}
                Outcome::Unknown => open.push(vote),
            }
        }
        // These commits do not raise the closed timestamp, since a lost vote may be below them.
        let end = if self.is_whole(number) { Id::MAX } else { state.closed_timestamp.cut() };
        let times = settled.iter().map(|commit| commit.id.time);
        let is_only_in_tail = |vote: &&Arc<Vote>| standing(state, vote.attempt) == Standing::NoVote;
        let unsure = controller.logged.votes().filter(is_only_in_tail);
        let unsure = unsure.filter(|vote| self.outcome(vote) != Outcome::Abort);
        let records = open.iter().copied().chain(unsure).flat_map(|it| it.records(it.least_id()));
        Some(Range {
            complete_through: StateMachine::complete_through(end, open.iter().copied()),
            newest_time: times.fold(controller.logged.closed_timestamp, Time::max).0,
            doubts: records.map(|(id, it)| Doubt { id: id.into(), record: it.clone() }).collect(),
            history: controller.history.clone(),
            tail: state.rows(&settled, &controller.heads),
        })
    }

    /// The controllers that pass for whole, and yet lack a vote that another has seen them give.
    /// Attempts up to `excused` are passed over, since an operator has accepted the loss of those.
    pub fn lacking_votes(&self, excused: Time) -> BTreeSet<u16> {
        let mut lacking = BTreeSet::new();
        let numbers = 0..self.controllers.len() as u16;
        for state in numbers.filter_map(|number| self.state(number)) {
            let sealed = state.pending.values().filter(|(_, it)| matches!(it, Stance::Sealed(_)));
            let sealed = sealed.map(|(vote, _)| (vote.attempt, &vote.participants));
            let committed = state.decided.iter().filter_map(|(attempt, decided)| match decided {
                Decided::Committed(_, participants) => Some((*attempt, participants)),
                Decided::Aborted => None,
            });
            for (attempt, participants) in sealed.chain(committed).filter(|it| it.0.time > excused)
            {
                let lacks_it = |state: &StateMachine| {
                    attempt.time >= state.forgets_before
                        && standing(state, attempt) == Standing::NoVote
                };
                let whole = participants.iter().filter(|&&number| self.is_whole(number));
                lacking.extend(whole.filter(|&&number| self.state(number).is_some_and(lacks_it)));
            }
        }
        lacking
    }

    fn outcome(&self, vote: &Vote) -> Outcome {
        let standings = vote.participants.iter().map(|&number| {
            self.state(number).map_or(Standing::NoVote, |state| standing(state, vote.attempt))
        });
        let are_whole = vote.participants.iter().all(|&number| self.is_whole(number));
        decide(vote, &Vec::from_iter(standings), are_whole)
    }

    fn controller(&self, number: u16) -> Option<&Controller> {
        self.controllers.get(usize::from(number))?.as_ref()
    }

    fn is_whole(&self, number: u16) -> bool {
        self.controller(number).is_some() && !self.short.contains(&number)
    }

    fn state(&self, number: u16) -> Option<&StateMachine> {
        let controller = self.controller(number)?;
        Some(if self.is_whole(number) { &controller.logged } else { &controller.committed })
    }
}

fn standing(state: &StateMachine, attempt: Attempt) -> Standing {
    match (state.pending.get(&attempt), state.decided.get(&attempt)) {
        (Some((_, stance)), _) => Standing::Pending(*stance),
        (None, Some(Decided::Committed(id, _))) => Standing::Committed(*id),
        (None, Some(Decided::Aborted)) => Standing::Aborted,
        (None, None) => Standing::NoVote,
    }
}

/// Every participant gets the same outcome, since it follows from the standings of them all.
fn decide(vote: &Vote, standings: &[Standing], are_whole: bool) -> Outcome {
    let seal_of = |standing: &Standing| match standing {
        Standing::Pending(Stance::Sealed(id)) => Some(*id),
        _ => None,
    };
    let commit_of = |standing: &Standing| match standing {
        Standing::Committed(id) => Some(*id),
        _ => None,
    };
    let seal = standings.iter().find_map(seal_of);
    let are_all_sealed = standings.iter().all(|standing| seal_of(standing).is_some());
    if let Some(id) = standings.iter().find_map(commit_of).or(seal.filter(|_| are_all_sealed)) {
        Outcome::Commit(id)
    } else if standings.contains(&Standing::Aborted) {
        Outcome::Abort
    } else if !are_whole {
        Outcome::Unknown
    } else if standings.contains(&Standing::NoVote) || matches!(vote.origin, Origin::Snapshot(_)) {
        // A commit is remembered until every participant has it. And only its coordinator had the
        // record of a snapshot transaction.
        Outcome::Abort
    } else if standings == [Standing::Pending(Stance::Open)] {
        // A sole participant's Yes is all that its client may have waited for.
        Outcome::Commit(vote.least_id())
    } else {
        seal.map_or(Outcome::Abort, Outcome::Commit)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::Outcome::{Abort, Commit, Unknown};
    use super::Standing::{Aborted, Committed, NoVote, Pending};
    use super::*;
    use crate::encoding::{decode, encode};

    const ID: Stamp = Stamp { time: Time(9), serial: 2 };
    const OPEN: Standing = Pending(Stance::Open);
    const SEALED: Standing = Pending(Stance::Sealed(ID));
    const DOUBTING: Standing = Pending(Stance::Doubting);

    /// With the proposal 7, and no parts.
    fn vote(origin: Origin) -> Vote {
        let (attempt, none) = (Stamp { time: Time(5), serial: 2 }, 0_u8);
        let vote = (attempt, (0_u16, none), none, none, none, none, Time(7));
        let mut vote: Vote = decode(&encode(&vote)).unwrap();
        vote.origin = origin;
        vote
    }

    #[test]
    fn a_vote_ends_as_its_client_may_have_been_told_and_a_short_log_proves_no_absence() {
        let proposed = Commit(Stamp { time: Time(7), serial: 2 });
        for (standings, if_whole, if_short) in [
            (&[OPEN, Committed(ID)][..], Commit(ID), Commit(ID)),
            (&[DOUBTING, Committed(ID), NoVote], Commit(ID), Commit(ID)),
            (&[SEALED, SEALED], Commit(ID), Commit(ID)),
            (&[SEALED, Aborted], Abort, Abort),
            (&[OPEN, SEALED], Commit(ID), Unknown),
            (&[DOUBTING, SEALED], Commit(ID), Unknown),
            (&[SEALED, NoVote], Abort, Unknown),
            (&[OPEN, OPEN], Abort, Unknown),
            (&[OPEN, DOUBTING], Abort, Unknown),
            (&[OPEN], proposed, Unknown),
        ] {
            let outcomes =
                [true, false].map(|whole| decide(&vote(Origin::Gateway), standings, whole));
            assert_eq!(outcomes, [if_whole, if_short], "{standings:?}");
        }
    }

    #[test]
    fn a_snapshot_transaction_is_never_committed_without_its_record() {
        assert_eq!(decide(&vote(Origin::Snapshot(Duration::ZERO)), &[OPEN], true), Abort);
    }
}
