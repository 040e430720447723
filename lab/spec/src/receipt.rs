//! One request, sent twice and attempted three times: exactly once, through its receipt.
//!
//! Stands for the controller's `gateway/transaction.rs`, `admits_request` in `owner/desk/mod.rs`,
//! and the client's `send_with_key`.
//!
//! Only the controller that owns the receipt is spelled out. For the others this leans on what the
//! `commit` model shows: an attempt has one fate, and a commit needs this controller's durable Yes.
//! A program looks for the receipt on any replica, so it may miss one that exists.

use stateright::{Model, Property};

pub const AT_MOST_ONCE: &str = "at most one attempt commits";
pub const SAME_ANSWER: &str = "every answer of committed names the attempt that committed";
pub const TRUE_ABORT: &str = "a send that is answered aborted applies nothing";
pub const TRUE_FAILURE: &str = "a client that reports aborted applied nothing on any send";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AReceiptBarsAVote,
    APendingReceiptBarsAVote,
    AnUncommittedReceiptBarsAVote,
    ANewLeaderInheritsPendingReceipts,
    TheReceiptIsWrittenAtCommit,
    ForgottenLeavesDoubt,
    ADeadlineLeavesDoubt,
    TheClientRemembersDoubt,
}

#[derive(Debug)]
pub struct Receipt {
    pub without: Option<Rule>,
}

const ATTEMPTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fate {
    Open,
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ruling {
    Yes,
    Commit,
    Abort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    send: usize,
    fate: Fate,
    /// The last ruling on it in the owner's committed log.
    in_ledger: Option<Ruling>,
    /// Its Yes was cast by an earlier leader.
    is_inherited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Committed(usize),
    Aborted,
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    voting: Option<usize>,
    may_have_committed: bool,
    answer: Option<Answer>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The client may send again while the first gateway is still at work.
    sends: [Gateway; 2],
    attempts: Vec<Attempt>,
    uncommitted: Vec<(usize, Ruling)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    // These name a send.
    Prepare(usize),
    FindReceipt(usize),
    HearFate(usize),
    HearForgotten(usize),
    GiveUp(usize),
    // These name an attempt.
    Vote(usize),
    OthersAgree(usize),
    OthersAbort(usize),
    HearOutcome(usize),
    CommitRuling,
    LoseLeader,
}

impl State {
    fn on_desk(&self, attempt: usize) -> Option<Ruling> {
        let latest = self.uncommitted.iter().rfind(|(other, _)| *other == attempt);
        latest.map(|(_, ruling)| *ruling).or(self.attempts[attempt].in_ledger)
    }

    fn commits(&self) -> impl Iterator<Item = (usize, &Attempt)> {
        self.attempts.iter().enumerate().filter(|(_, attempt)| attempt.fate == Fate::Committed)
    }
}

impl Receipt {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_repeat(&self, state: &State) -> bool {
        state.attempts.iter().enumerate().any(|(number, attempt)| match state.on_desk(number) {
            Some(Ruling::Commit) if attempt.in_ledger == Some(Ruling::Commit) => {
                self.keeps(Rule::AReceiptBarsAVote)
            }
            Some(Ruling::Commit) => self.keeps(Rule::AnUncommittedReceiptBarsAVote),
            Some(Ruling::Yes) if attempt.is_inherited => {
                self.keeps(Rule::ANewLeaderInheritsPendingReceipts)
            }
            Some(Ruling::Yes) => self.keeps(Rule::APendingReceiptBarsAVote),
            Some(Ruling::Abort) | None => false,
        })
    }

    fn vote(&self, state: &mut State, attempt: usize) {
        let ruling = if self.is_repeat(state) { Ruling::Abort } else { Ruling::Yes };
        state.uncommitted.push((attempt, ruling));
    }

    fn receipt(&self, state: &State) -> Option<usize> {
        let is_early = !self.keeps(Rule::TheReceiptIsWrittenAtCommit);
        state.attempts.iter().position(|attempt| {
            attempt.in_ledger == Some(Ruling::Commit)
                || (is_early && attempt.in_ledger == Some(Ruling::Yes))
        })
    }

    fn give_up(&self, gateway: &mut Gateway) {
        let is_voting = gateway.voting.take().is_some() && self.keeps(Rule::ADeadlineLeavesDoubt);
        let is_unsure = is_voting || gateway.may_have_committed;
        gateway.answer = Some(if is_unsure { Answer::Unknown } else { Answer::Aborted });
    }

    /// To the client, a send that has not been answered is as unknown as one that said so.
    fn client_reports_aborted(&self, state: &State) -> bool {
        let [first, last] = state.sends.map(|send| send.answer == Some(Answer::Aborted));
        last && (first || !self.keeps(Rule::TheClientRemembersDoubt))
    }
}

impl Model for Receipt {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for (send, gateway) in state.sends.iter().enumerate().filter(|(_, g)| g.answer.is_none()) {
            steps.push(GiveUp(send));
            if gateway.voting.is_some() {
                steps.extend([HearFate(send), HearForgotten(send)]);
            } else {
                steps.push(FindReceipt(send));
                steps.extend((state.attempts.len() < ATTEMPTS).then_some(Prepare(send)));
            }
        }
        for (number, attempt) in state.attempts.iter().enumerate() {
            match (state.on_desk(number), attempt.fate) {
                (None, Fate::Open) => steps.extend([Vote(number), OthersAbort(number)]),
                (None, _) => steps.push(Vote(number)),
                (Some(Ruling::Yes), Fate::Open) => {
                    steps.push(OthersAbort(number));
                    steps.extend(attempt.in_ledger.map(|_| OthersAgree(number)));
                }
                (Some(Ruling::Yes), _) => steps.push(HearOutcome(number)),
                (Some(Ruling::Commit | Ruling::Abort), _) => {}
            }
        }
        steps.extend(state.uncommitted.first().map(|_| CommitRuling));
        steps.push(LoseLeader);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Prepare(send) => {
                state.sends[send].voting = Some(state.attempts.len());
                let attempt =
                    Attempt { send, fate: Fate::Open, in_ledger: None, is_inherited: false };
                state.attempts.push(attempt);
            }
            Step::FindReceipt(send) => {
                state.sends[send].answer = Some(Answer::Committed(self.receipt(&state)?));
            }
            Step::HearFate(send) => {
                let attempt = state.sends[send].voting.take()?;
                state.sends[send].answer = match state.attempts[attempt].fate {
                    Fate::Open => return None,
                    Fate::Committed => Some(Answer::Committed(attempt)),
                    Fate::Aborted => None,
                };
            }
            Step::HearForgotten(send) => {
                state.sends[send].voting = None;
                state.sends[send].may_have_committed = self.keeps(Rule::ForgottenLeavesDoubt);
            }
            Step::GiveUp(send) => self.give_up(&mut state.sends[send]),
            Step::Vote(attempt) => self.vote(&mut state, attempt),
            Step::OthersAgree(attempt) => state.attempts[attempt].fate = Fate::Committed,
            Step::OthersAbort(attempt) => state.attempts[attempt].fate = Fate::Aborted,
            Step::HearOutcome(attempt) => {
                let is_committed = state.attempts[attempt].fate == Fate::Committed;
                let ruling = if is_committed { Ruling::Commit } else { Ruling::Abort };
                state.uncommitted.push((attempt, ruling));
            }
            Step::CommitRuling => {
                let (number, ruling) = state.uncommitted.remove(0);
                let attempt = &mut state.attempts[number];
                (attempt.in_ledger, attempt.is_inherited) = (Some(ruling), false);
                attempt.fate = match ruling {
                    Ruling::Yes => attempt.fate,
                    Ruling::Commit => Fate::Committed,
                    Ruling::Abort => Fate::Aborted,
                };
            }
            Step::LoseLeader => {
                state.uncommitted.clear();
                for attempt in &mut state.attempts {
                    attempt.is_inherited = attempt.in_ledger == Some(Ruling::Yes);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, state: &State| state.commits().count() <= 1),
            Property::always(SAME_ANSWER, |_, state: &State| {
                state.sends.iter().all(|send| match send.answer {
                    Some(Answer::Committed(named)) => state.attempts[named].fate == Fate::Committed,
                    _ => true,
                })
            }),
            Property::always(TRUE_ABORT, |_, state: &State| {
                state
                    .commits()
                    .all(|(_, won)| state.sends[won.send].answer != Some(Answer::Aborted))
            }),
            Property::always(TRUE_FAILURE, |model: &Self, state: &State| {
                !model.client_reports_aborted(state) || state.commits().next().is_none()
            }),
            Property::sometimes("both sends hear of the third attempt", |_, state: &State| {
                state.sends.iter().all(|send| send.answer == Some(Answer::Committed(2)))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn a_request_applies_once_and_every_answer_is_true() {
        assert_sound(Receipt { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::AReceiptBarsAVote, AT_MOST_ONCE),
            (Rule::APendingReceiptBarsAVote, AT_MOST_ONCE),
            (Rule::AnUncommittedReceiptBarsAVote, AT_MOST_ONCE),
            (Rule::ANewLeaderInheritsPendingReceipts, AT_MOST_ONCE),
            (Rule::TheReceiptIsWrittenAtCommit, SAME_ANSWER),
            (Rule::ForgottenLeavesDoubt, TRUE_ABORT),
            (Rule::ADeadlineLeavesDoubt, TRUE_ABORT),
            (Rule::TheClientRemembersDoubt, TRUE_FAILURE),
        ] {
            assert_breaks(Receipt { without: Some(rule) }, promise);
        }
    }
}
