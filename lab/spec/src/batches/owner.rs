//! How a controller judges its share of a batch, and applies it.

use super::programs::{Content, LETTER, Object, Run, UNBORN, Version};
use super::{Batch, Batches, Id, Rule, Share, State, Time};

impl Batches {
    pub(super) fn latest(&self, state: &State, object: Object) -> Version {
        let last = state.histories[object].last();
        last.map_or(self.opening(object), |(_, version)| *version)
    }

    pub(super) fn takes_part(&self, state: &State, batch: &Batch, me: Object) -> bool {
        state.runs_of(batch).any(|run| {
            let is_read = run.read[me].is_some() && self.keeps(Rule::OwnersOfReadsTakePart);
            is_read || run.written[me].is_some() || self.home(run) == me
        })
    }

    /// Reservations can only turn a Yes into a No, and any vote may be No, so they are not here.
    pub(super) fn admits(&self, state: &State, batch: &Batch, me: Object) -> bool {
        let has_voted = |it: &Batch| state.attempts[it][me] != Share::Unvoted;
        state.ahead_of(batch).all(|it| has_voted(it) || !self.takes_part(state, it, me))
            && self.is_valid(state, batch, me)
            && self.may_hold(state, batch, me)
            && self.has_free_keys(state, batch, me)
    }

    pub(super) fn is_next(&self, state: &State, batch: &Batch, me: Object) -> bool {
        pending_ahead(state, batch, me).next().is_none()
            || !self.keeps(Rule::AFollowerIsAppliedAfter)
    }

    fn is_valid(&self, state: &State, batch: &Batch, me: Object) -> bool {
        let left = pending_ahead(state, batch, me)
            .find_map(|ahead| state.runs_of(ahead).filter_map(|run| run.written[me]).last())
            .filter(|_| self.keeps(Rule::AFollowerIsValidatedOnTop));
        let stored = left.unwrap_or(self.latest(state, me));
        let mut version = stored;
        let mut claims = state.runs_of(batch).filter_map(|run| Some((run, run.read[me]?)));
        claims.all(|(run, read)| {
            let is_trusted = (version != stored && !self.keeps(Rule::LaterClaimsAreValidated))
                || (run.is_refusal() && !self.keeps(Rule::RefusalsAreValidated))
                || (read.content == Content::Unborn && !self.keeps(Rule::AbsenceIsValidated));
            let is_true = read.revision == version.revision;
            version = run.written[me].unwrap_or(version);
            is_true || is_trusted
        })
    }

    fn may_hold(&self, state: &State, batch: &Batch, me: Object) -> bool {
        let is_exclusive = |batch| {
            let claims = state.runs_of(batch).filter(|run| run.read[me].is_some());
            let heeded = if self.keeps(Rule::AnyWriteHoldsExclusively) { usize::MAX } else { 1 };
            claims.take(heeded).any(|run| run.written[me].is_some())
        };
        let mut holders = state.attempts.iter().filter(|(other, shares)| {
            let is_passed = match self.keeps(Rule::AFollowerPassesOnlyThoseAhead) {
                true => state.ahead_of(batch).any(|ahead| ahead == *other),
                false => state.follows.contains_key(batch),
            };
            matches!(shares[me], Share::Yes(_))
                && !is_passed
                && (is_exclusive(other) || self.keeps(Rule::ReadsAreHeld))
        });
        holders.all(|(other, _)| !is_exclusive(other) && !is_exclusive(batch))
    }

    fn has_free_keys(&self, state: &State, batch: &Batch, me: Object) -> bool {
        let keys = |batch| {
            let own = state.runs_of(batch).filter(|run| self.home(run) == me);
            own.map(|run| run.request)
        };
        let voted = state.attempts.iter().filter(|(_, shares)| shares[me] != Share::Unvoted);
        let mut taken = Vec::from_iter(voted.flat_map(|(other, _)| keys(other)));
        keys(batch).all(|key| {
            let is_free = !taken.contains(&key);
            taken.extend(self.keeps(Rule::KeysDifferWithinABatch).then_some(key));
            is_free
        })
    }

    pub(super) fn apply(&self, state: &mut State, batch: &Batch, me: Object, time: Time) {
        if self.keeps(Rule::AReadRaisesTheFloor) || writes(state, batch, me, time).next().is_some()
        {
            state.floors[me] = state.floors[me].max(time);
        }
        let writes = Vec::from_iter(writes(state, batch, me, time));
        for (number, &(id, mut version)) in writes.iter().enumerate() {
            if version.content == Content::Destroyed && !self.keeps(Rule::DestructionHasARevision) {
                version.revision = UNBORN;
            }
            if number + 1 == writes.len() || self.keeps(Rule::EachTransactionAppends) {
                state.histories[me].push((id, version));
            }
            if me == LETTER && (number == 0 || self.keeps(Rule::TheMailbagSeesEveryWrite)) {
                state.is_in_mailbag = matches!(version.content, Content::Alive(_));
            }
        }
    }

    fn home(&self, run: &Run) -> Object {
        self.requests[run.request].reads()[0]
    }
}

/// Latest first.
fn pending_ahead<'a>(
    state: &'a State,
    batch: &Batch,
    me: Object,
) -> impl Iterator<Item = &'a Batch> {
    let ahead = std::iter::successors(state.follows.get(batch), |&it| state.follows.get(it));
    ahead.filter(move |&it| matches!(state.attempts[it][me], Share::Yes(_)))
}

fn writes(
    state: &State,
    batch: &Batch,
    object: Object,
    time: Time,
) -> impl Iterator<Item = (Id, Version)> {
    state.identified(batch, time).filter_map(move |(id, run)| Some((id, run.written[object]?)))
}
