//! The time of a batch: `now()` is true, and the order of identifiers follows real time.
//!
//! Stands for the lane's `lane/{voting,running,speculating}.rs`, and the controller's
//! `owner/desk/dating.rs` and `gateway/answers.rs`.
//!
//! The lane's clock may say anything, as a frozen one would, and the floors may be anywhere. Only a
//! request's own time is trusted: it is at or above all that had passed when the request came. The
//! requests share no object, so nothing but time orders them.

use stateright::{Model, Property};

pub const TRUE_NOW: &str = "now() is the millisecond of the identifier";
pub const REAL_TIME: &str = "a request is ordered after all that was answered before it came";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ABatchIsDatedAboveItsRequests,
    NowIsAboveTheCallersRequest,
    NowIsAboveEarlierRequests,
    ALaterRequestTakesTheNextBatch,
    ABatchHasOneNow,
    ARunThatCalledNowIsNotReused,
    EveryParticipantChecksNow,
    AnAnswerWaitsForItsTime,
}

#[derive(Clone, Copy, Debug)]
pub struct Dating {
    /// When the clock stops.
    pub end: Time,
    pub without: Option<Rule>,
}

type Time = u8;

const REQUESTS: usize = 3;
const TICKS_PER_MILLISECOND: Time = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Waiting,
    Open,
    Voting,
    Committed(Time),
    Answered(Time),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Request {
    time: Time,
    /// The highest identifier that had been answered when it came.
    follows: Option<Time>,
    stage: Stage,
    /// The millisecond that `now()` gave its last run.
    told: Option<Time>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    passed: Time,
    requests: Vec<Request>,
    /// Of the open batch, once a program has asked.
    now: Option<Time>,
    /// The date of the batch in the vote, and whether that is its `now()`.
    voting: Option<(Time, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    Arrive,
    Run(usize),
    /// With what the lane's clock says.
    RunCallingNow(usize, Time),
    /// An earlier run, whose claims are still true, joins the batch.
    Reuse(usize),
    Close(Time),
    /// With how far each of two participants must propose above the date.
    Vote([Time; 2]),
    Fall,
    Answer(usize),
}

impl State {
    fn at(&self, stage: Stage) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(move |request| request.stage == stage)
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        self.requests.iter_mut().filter(|r| r.stage == from).for_each(|r| r.stage = to);
    }

    fn above_open_requests(&self) -> Time {
        self.at(Stage::Open).map(|request| request.time + 1).max().unwrap_or(0)
    }

    fn committed(&self) -> impl Iterator<Item = (&Request, Time)> {
        self.requests.iter().filter_map(|request| match request.stage {
            Stage::Committed(id) | Stage::Answered(id) => Some((request, id)),
            _ => None,
        })
    }
}

impl Dating {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn bound(&self, rule: Rule, time: Time) -> Time {
        if self.keeps(rule) { time } else { 0 }
    }

    fn tell_time(&self, state: &mut State, me: usize, clock: Time) -> Time {
        let now = clock
            .max(self.bound(Rule::NowIsAboveTheCallersRequest, state.requests[me].time + 1))
            .max(self.bound(Rule::NowIsAboveEarlierRequests, state.above_open_requests()));
        let fixed = state.now.filter(|_| self.keeps(Rule::ABatchHasOneNow));
        *state.now.insert(fixed.unwrap_or(now))
    }

    fn vote(&self, state: &mut State, raised: [Time; 2]) -> Option<()> {
        let (date, is_now) = state.voting.take()?;
        let proposals = raised.map(|by| date + by);
        let checkers = if self.keeps(Rule::EveryParticipantChecksNow) { 2 } else { 1 };
        if is_now && proposals[..checkers].iter().any(|&at| millisecond(at) != millisecond(date)) {
            return None;
        }
        state.advance(Stage::Voting, Stage::Committed(proposals[0].max(proposals[1])));
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Tick => state.passed += 1,
            Step::Arrive => {
                let answered = state.committed().filter(|(r, id)| r.stage == Stage::Answered(*id));
                let follows = answered.map(|(_, id)| id).max();
                state.requests.push(Request { time: state.passed, follows, ..Request::default() });
            }
            Step::Run(me) => {
                (state.requests[me].stage, state.requests[me].told) = (Stage::Open, None)
            }
            Step::RunCallingNow(me, clock) => {
                let told = Some(millisecond(self.tell_time(state, me, clock)));
                (state.requests[me].stage, state.requests[me].told) = (Stage::Open, told);
            }
            Step::Reuse(me) => {
                self.tell_time(state, me, state.passed);
                state.requests[me].stage = Stage::Open;
            }
            Step::Close(clock) => {
                let lowest =
                    self.bound(Rule::ABatchIsDatedAboveItsRequests, state.above_open_requests());
                let now = state.now.take();
                state.voting = Some((now.unwrap_or(clock.max(lowest)), now.is_some()));
                state.advance(Stage::Open, Stage::Voting);
            }
            Step::Vote(raised) => self.vote(state, raised)?,
            Step::Fall => {
                (state.voting, state.now) = (None, None);
                state.advance(Stage::Voting, Stage::Waiting);
                state.advance(Stage::Open, Stage::Waiting);
            }
            Step::Answer(me) => {
                let Stage::Committed(id) = state.requests[me].stage else { return None };
                (state.passed >= self.bound(Rule::AnAnswerWaitsForItsTime, id)).then_some(())?;
                state.requests[me].stage = Stage::Answered(id);
            }
        }
        Some(())
    }
}

fn millisecond(time: Time) -> Time {
    time / TICKS_PER_MILLISECOND
}

impl Model for Dating {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let clocks = || 0..=self.end;
        steps.extend((state.passed < self.end).then_some(Tick));
        steps.extend((state.requests.len() < REQUESTS).then_some(Arrive));
        for (me, request) in state.requests.iter().enumerate() {
            let is_late = state.now.is_some_and(|now| now <= request.time)
                && self.keeps(Rule::ALaterRequestTakesTheNextBatch);
            if request.stage == Stage::Waiting && !is_late {
                steps.push(Run(me));
                steps.extend(clocks().map(|clock| RunCallingNow(me, clock)));
                let may_reuse = !self.keeps(Rule::ARunThatCalledNowIsNotReused);
                steps.extend(request.told.filter(|_| may_reuse).map(|_| Reuse(me)));
            }
            steps.push(Answer(me));
        }
        if state.voting.is_some() {
            steps.extend([[0, 0], [1, 0], [0, 1], [0, 2]].map(Vote));
        } else if state.at(Stage::Open).next().is_some() {
            steps.extend(clocks().map(Close));
        }
        steps.push(Fall);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_NOW, |_, state: &State| {
                state.committed().all(|(r, id)| r.told.is_none_or(|told| told == millisecond(id)))
            }),
            Property::always(REAL_TIME, |_, state: &State| {
                state.committed().all(|(request, id)| request.follows < Some(id))
            }),
            Property::sometimes("a batch is voted on after its now()", |_, state: &State| {
                state.voting.is_some_and(|(date, is_now)| is_now && date < state.passed)
                    && state.at(Stage::Voting).any(|request| request.follows.is_some())
            }),
            Property::sometimes("both batches have called now()", |_, state: &State| {
                state.now.is_some() && matches!(state.voting, Some((_, true)))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const SHORT: Dating = Dating { end: 3, without: None };

    #[test]
    fn a_batch_needs_only_to_be_dated_above_its_requests() {
        assert_sound(SHORT);
    }

    #[test]
    #[ignore = "larger bounds"]
    fn so_it_does_over_a_longer_time() {
        assert_sound(Dating { end: 6, ..SHORT });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::ABatchIsDatedAboveItsRequests, REAL_TIME),
            (Rule::NowIsAboveTheCallersRequest, REAL_TIME),
            (Rule::NowIsAboveEarlierRequests, REAL_TIME),
            (Rule::ALaterRequestTakesTheNextBatch, REAL_TIME),
            (Rule::AnAnswerWaitsForItsTime, REAL_TIME),
            (Rule::ABatchHasOneNow, TRUE_NOW),
            (Rule::ARunThatCalledNowIsNotReused, TRUE_NOW),
            (Rule::EveryParticipantChecksNow, TRUE_NOW),
        ] {
            assert_breaks(Dating { without: Some(rule), ..SHORT }, promise);
        }
    }
}
