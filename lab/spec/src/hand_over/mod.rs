//! One request, handed over twice: `aborted` stays true, and it commits at most once.
//!
//! Stands for the lane's `intake.rs` and `lane/{mod,voting}.rs`, and the controller's
//! `gateway/{transaction,hand_over}.rs` and `owner/lanes.rs`.
//!
//! Nothing ever leaves the network, so a hand-over or a reply may come late, often or never. A node
//! may lead or not at any step, so both may have lanes. A clock may be frozen: it can give any time
//! since its process started. That a batch has one fate is taken from [`crate::commit`]. So is that nothing
//! is sealed without a date, which for a guess the lane gets as a gateway would.

mod node;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use self::node::{Node, Stage, may_commit};

pub const TRUE_ABORT: &str = "a request that is answered aborted never commits";
pub const AT_MOST_ONCE: &str = "it commits at most once, though its receipt expires";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    SilenceLeavesDoubt,
    UnknownLeavesDoubt,
    /// The lane dates a guess by itself, and may yet commit it.
    AWrongGuessStillAwaitsItsReply,
    AReplyNamesItsHandOver,
    SentIsATimeThatHasPassed,
    IgnoreWhatWasSeen,
    IgnoreWhatWasSentBeforeTheStart,
    IgnoreWhatMayBeForgotten,
    WhatIsIgnoredGetsNoReply,
    WhatIsTurnedAwayIsRemembered,
    TheIntakeOutlivesTheLane,
    WhatIsInAVoteIsNeverReturned,
    DatedByTheDeadline,
    /// It is never forwarded. That a node has one process at a time is assumed.
    OnlyOneProcessHearsIt,
    /// Assumed: a new process learns the time afresh, and not from a frozen clock.
    NoClockOutlivesItsProcess,
}

#[derive(Clone, Copy, Debug)]
pub struct HandOvers {
    pub restarts: u8,
    pub without: Option<Rule>,
}

type Time = u8;

const NODES: usize = 2;
const HAND_OVERS: usize = 2;
/// The gateway hands over until this time.
const GIVE_UP: Time = 2;
const TIMEOUT: Time = 1;
/// Of the receipt, and after every deadline. The clock stops here.
const EXPIRY: Time = GIVE_UP + TIMEOUT + 1;

/// A reply of `Committed` ends the request truly, and is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reply {
    Returned,
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct HandOver {
    node: usize,
    sent: Time,
    deadline: Time,
    /// Whether each reply has been sent.
    replies: [bool; 2],
    /// The date of a batch that has it, and has lost its lane.
    orphan: Option<Time>,
}

impl HandOver {
    fn reply(&mut self, reply: Reply) {
        self.replies[reply as usize] = true;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: Time,
    hand_overs: Vec<HandOver>,
    is_in_lane: bool,
    may_have_committed: bool,
    is_answered_aborted: bool,
    nodes: [Node; NODES],
    restarts: u8,
    commits: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    /// To a node, with what the gateway's clock says has passed.
    HandOver(usize, Time),
    /// The gateway hears a reply to this hand-over.
    Hear(usize, Reply),
    TimeOut,
    /// The gateway's own date does not bear out the guess on which it handed over.
    DropGuess,
    AnswerAborted,
    /// Recovery commits the batch that has this hand-over.
    Recover(usize),
    // These name a node first.
    TellTime(usize, Time),
    Take(usize, usize),
    TurnAway(usize, usize),
    CloseBatch(usize),
    Commit(usize),
    Fall(usize),
    Dismiss(usize),
    LoseLead(usize),
    Restart(usize),
}

impl HandOvers {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn gateway_steps(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_in_lane {
            steps.extend([Step::TimeOut, Step::DropGuess]);
            let last = state.hand_overs.len() - 1;
            let first = if self.keeps(Rule::AReplyNamesItsHandOver) { last } else { 0 };
            for (number, it) in state.hand_overs.iter().enumerate().skip(first) {
                let sent = [Reply::Returned, Reply::Unknown].into_iter().zip(it.replies);
                steps
                    .extend(sent.filter(|sent| sent.1).map(|(reply, _)| Step::Hear(number, reply)));
            }
        } else if !state.is_answered_aborted {
            steps.extend((!state.may_have_committed).then_some(Step::AnswerAborted));
            if state.hand_overs.len() < HAND_OVERS && state.now <= GIVE_UP {
                let latest = state.now + Time::from(!self.keeps(Rule::SentIsATimeThatHasPassed));
                // The nodes are alike, so the first hand-over need only go to one.
                for node in 0..=state.hand_overs.len() {
                    steps.extend((1..=latest).map(|sent| Step::HandOver(node, sent)));
                }
            }
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let State { now, hand_overs: all, nodes, commits, .. } = state;
        match step {
            Step::Tick => *now += 1,
            Step::HandOver(node, sent) => {
                all.push(HandOver { node, sent, deadline: *now + TIMEOUT, ..HandOver::default() });
                state.is_in_lane = true;
            }
            Step::Hear(_, reply) => {
                state.may_have_committed |=
                    reply == Reply::Unknown && self.keeps(Rule::UnknownLeavesDoubt);
                state.is_in_lane = false;
            }
            Step::TimeOut => {
                state.may_have_committed |= self.keeps(Rule::SilenceLeavesDoubt);
                state.is_in_lane = false;
            }
            Step::DropGuess => state.is_in_lane = self.keeps(Rule::AWrongGuessStillAwaitsItsReply),
            Step::AnswerAborted => state.is_answered_aborted = true,
            Step::Recover(it) => {
                all[it].orphan.take().filter(|&date| may_commit(date, *now, *commits))?;
                *commits += 1;
            }
            Step::TellTime(me, time) => self.tell_time(&mut nodes[me], time, all),
            Step::Take(me, it) => self.receive(&mut nodes[me], it, &mut all[it], true),
            Step::TurnAway(me, it) => self.receive(&mut nodes[me], it, &mut all[it], false),
            Step::CloseBatch(me) => self.close_batch(&mut nodes[me], all, *now)?,
            Step::Commit(me) => {
                let (it, Stage::Voting(date)) = nodes[me].member? else { return None };
                may_commit(date, *now, *commits).then(|| *commits += 1)?;
                nodes[me].member = Some((it, Stage::Committed));
            }
            Step::Fall(me) => {
                let (it, Stage::Voting(_)) = nodes[me].member? else { return None };
                nodes[me].member = Some((it, Stage::Waiting));
            }
            Step::Dismiss(me) => self.dismiss(&mut nodes[me], all)?,
            Step::LoseLead(me) => {
                self.dismiss(&mut nodes[me], all);
                if !self.keeps(Rule::TheIntakeOutlivesTheLane) {
                    nodes[me].seen = 0;
                }
            }
            Step::Restart(me) => {
                nodes[me].abandon(all);
                let is_fresh = self.keeps(Rule::NoClockOutlivesItsProcess);
                nodes[me] = Node { born: if is_fresh { *now } else { 0 }, ..Node::default() };
                state.restarts += 1;
            }
        }
        Some(())
    }
}

impl Model for HandOvers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let nodes = [Node { clock: Some((0, 0)), ..Node::default() }; NODES];
        vec![State { now: 1, nodes, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend((state.now < EXPIRY).then_some(Tick));
        self.gateway_steps(state, steps);
        steps.extend((0..state.hand_overs.len()).map(Recover));
        for (me, node) in state.nodes.iter().enumerate() {
            steps.extend((node.born..=state.now).map(|time| TellTime(me, time)));
            for (number, it) in state.hand_overs.iter().enumerate() {
                if it.node == me || !self.keeps(Rule::OnlyOneProcessHearsIt) {
                    steps.extend([Take(me, number), TurnAway(me, number)]);
                }
            }
            steps.extend([CloseBatch(me), Commit(me), Fall(me), Dismiss(me), LoseLead(me)]);
            steps.extend((state.restarts < self.restarts).then_some(Restart(me)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_ABORT, |_, state: &State| {
                !state.is_answered_aborted || state.commits == 0
            }),
            Property::always(AT_MOST_ONCE, |_, state: &State| state.commits <= 1),
            Property::sometimes("two lanes have it in their votes", |_, state: &State| {
                state.nodes.iter().all(|node| matches!(node.member, Some((_, Stage::Voting(_)))))
            }),
            Property::sometimes("a restarted node commits it", |_, state: &State| {
                let has_committed =
                    |node: &Node| matches!(node.member, Some((_, Stage::Committed)));
                state.nodes.iter().any(|node| node.born > 0 && has_committed(node))
            }),
            Property::sometimes("it is returned twice, and aborted", |_, state: &State| {
                state.is_answered_aborted && state.hand_overs.len() == HAND_OVERS
            }),
        ]
    }
}
