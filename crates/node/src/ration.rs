//! Keeps a leader's turns short, however many requests wait for it, and spends them on what ends a backlog.
//!
//! A vote takes about five of its leader's turns: to be judged, proposed, synced, acknowledged and applied.
//! If each turn took all that had arrived, a queue would be waited through five times. Leases would lapse,
//! gateways would ask again, and at last the followers would elect another. So a turn takes only a ration
//! of the requests, and all its other inputs. See journal/a-leaders-ration.md.
//!
//! The rule for the ration is that **a leader finishes attempts before it begins any, and begins those that
//! can still be finished.** In order of arrival it would vote on each prepare just as its gateway gave it
//! up, and every vote would bring a retry. See journal/a-backlog-that-drains.md.
//!
//! Invariant: a request is only delayed or dropped here, as it may be on any link. In particular a stale
//! prepare is not voted down, since it may be the copy of one that has its Yes.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{AttemptId, GroupId, Moment, NodeId, Time};
use hopwire_protocol::{Address, LeaderRequest, Message, Prepare, ToReplica};
use hopwire_task::View;

use crate::tasks::Input;

/// What one turn may take, and leave.
#[derive(Clone, Copy)]
pub struct Ration {
    now: Moment,
    requests: usize,
    /// For each of the two queues.
    room: usize,
    /// See [`View::doubtful_before`].
    doubtful_before: Time,
    /// An attempt from before this has been withdrawn by now.
    given_up_before: Time,
}

/// The requests that turns have had no room for.
#[derive(Default)]
pub struct Surplus {
    /// All but the `prepares`, in their order, each with when it was put off.
    first: VecDeque<(Moment, Input)>,
    requests_in_first: usize,
    /// Those that [can wait](Prepare::can_wait), oldest attempt first. One that is sent again keeps its place.
    prepares: BTreeMap<AttemptId, PutOff>,
}

struct PutOff {
    since: Moment,
    from: NodeId,
    group: GroupId,
    sender: Address,
    prepare: Arc<Prepare>,
}

impl Ration {
    /// Without the time, no attempt counts as old.
    pub fn of(view: &View) -> Self {
        Self {
            now: view.now,
            requests: view.limits.requests_per_turn,
            room: view.limits.surplus_requests,
            doubtful_before: view.doubtful_before(),
            given_up_before: view.passed_time().unwrap_or_default() - view.vote_patience(),
        }
    }
}

impl Surplus {
    /// Leaves in `inputs` what this turn is to take.
    pub fn ration(&mut self, inputs: &mut Vec<Input>, ration: Ration) {
        let arrived: usize = inputs.iter().map(|input| input.requests().len()).sum();
        if arrived <= ration.requests && self.len() == 0 {
            return;
        }
        for input in inputs.extract_if(.., |input| !input.requests().is_empty()) {
            self.put_off(input, ration.now);
        }
        self.shed(ration);
        let mut taken = 0;
        let next = std::iter::from_fn(|| {
            let input = (taken < ration.requests).then(|| self.pop(ration))??;
            taken += input.requests().len();
            Some(input)
        });
        inputs.splice(..0, next);
    }

    /// How long the oldest has waited, if there is any.
    pub fn wait(&self, now: Moment) -> Option<Duration> {
        let prepare = self.prepares.values().next().map(|it| it.since);
        let first = self.first.front().map(|&(since, _)| since);
        first.into_iter().chain(prepare).min().map(|since| now.since(since))
    }

    pub fn len(&self) -> usize {
        self.requests_in_first + self.prepares.len()
    }

    /// A bundle's positions stay with its seals and outcomes.
    fn put_off(&mut self, mut input: Input, now: Moment) {
        let Input::Message(from, Message::Replica(group, message)) = &mut input else {
            unreachable!("it has requests")
        };
        let (from, group, prepares) = (*from, *group, &mut self.prepares);
        let mut goes_first = |sender: Address, request: &LeaderRequest| match request {
            LeaderRequest::Prepare(prepare) if prepare.can_wait() => {
                let put_off =
                    || PutOff { since: now, from, group, sender, prepare: prepare.clone() };
                prepares.entry(prepare.attempt).or_insert_with(put_off);
                false
            }
            // Whoever sends anything else about an attempt no longer waits for the vote on it.
            _ => {
                request.attempt().inspect(|attempt| _ = prepares.remove(attempt));
                true
            }
        };
        let requests = match message {
            ToReplica::ForLeader { sender, request } => goes_first(*sender, request).into(),
            ToReplica::Requests(bundle) => {
                bundle.requests.retain(|request| goes_first(bundle.sender, request));
                bundle.requests.len()
            }
            _ => unreachable!("it has requests"),
        };
        if requests > 0 {
            self.requests_in_first += requests;
            self.first.push_back((now, input));
        }
    }

    fn shed(&mut self, ration: Ration) {
        let is_given_up = |attempt: &AttemptId| attempt.time < ration.given_up_before;
        while self.prepares.len() > ration.room
            || self.prepares.keys().next().is_some_and(is_given_up)
        {
            self.prepares.pop_first();
        }
        while self.requests_in_first > ration.room && self.first.len() > 1 {
            self.pop_first();
        }
    }

    /// The doubtful prepares come last, and of those the youngest first.
    fn pop(&mut self, ration: Ration) -> Option<Input> {
        self.pop_first().or_else(|| {
            let in_time = AttemptId { time: ration.doubtful_before, serial: 0 }..;
            let oldest_in_time = self.prepares.extract_if(in_time, |_, _| true).next();
            let (_, PutOff { from, group, sender, prepare, .. }) =
                oldest_in_time.or_else(|| self.prepares.pop_last())?;
            let request = LeaderRequest::Prepare(prepare);
            let message = ToReplica::ForLeader { sender, request };
            Some(Input::Message(from, Message::Replica(group, message)))
        })
    }

    fn pop_first(&mut self) -> Option<Input> {
        let (_, input) = self.first.pop_front()?;
        self.requests_in_first -= input.requests().len();
        Some(input)
    }
}
