//! What a participant's leader rules, and what any of its replicas may forget.

use super::participant::{Command, Outcome, Participant, Status, Time};
use super::{Begun, Commit, Rule};

impl Commit {
    pub(super) fn vote(&self, me: &mut Participant, vote: Command) {
        let known =
            if self.keeps(Rule::JudgeByTheWholeLog) { me.whole_log() } else { me.committed };
        let is_closed = known.is_closed && self.keeps(Rule::ClosedAttemptGetsNoVote);
        if known.remembered.is_none() && !is_closed {
            me.rule(if known.has_split { Command::Abort } else { vote });
        }
    }

    pub(super) fn split(&self, me: &mut Participant) {
        let log = me.whole_log();
        let is_drained = match log.remembered {
            Some(Status::Yes(_)) => false,
            Some(Status::Sealed(_)) => !self.keeps(Rule::ASplitWaitsForASeal),
            Some(Status::Doubting(_)) => !self.keeps(Rule::ASplitWaitsForADoubt),
            _ => true,
        };
        if is_drained && !log.has_split {
            me.rule(Command::Split { forgets: !self.keeps(Rule::TheParentKeepsEveryOutcome) });
        }
    }

    pub(super) fn hear_withdrawal(&self, me: &mut Participant) {
        match me.whole_log().status() {
            None | Some(Status::Yes(_) | Status::Doubting(_)) => me.rule(Command::Abort),
            Some(Status::Sealed(_)) if !self.keeps(Rule::WithdrawalSparesASeal) => {
                me.rule(Command::Abort);
            }
            _ => {}
        }
    }

    pub(super) fn hear_seal(&self, me: &mut Participant, id: Time) {
        match me.whole_log().status() {
            Some(Status::Yes(_)) => me.rule(Command::Seal(id)),
            Some(Status::Doubting(_)) if !self.keeps(Rule::ADoubtTakesNoSeal) => {
                me.rule(Command::Seal(id));
            }
            _ => {}
        }
    }

    pub(super) fn hear_inquiry(&self, me: &mut Participant) {
        let aborts = match self.begun {
            Begun::AsASnapshot => self.keeps(Rule::InquiryAbortsASnapshot),
            _ => !self.keeps(Rule::ADoubtKeepsItsHolds),
        };
        let seals = self.participants == 1 && self.keeps(Rule::ASoleParticipantSealsItself);
        match me.whole_log().status() {
            Some(Status::Yes(_)) if aborts => me.rule(Command::Abort),
            Some(Status::Yes(proposal)) if seals => me.rule(Command::Seal(proposal)),
            Some(Status::Yes(_)) => me.rule(Command::Doubt),
            None if self.keeps(Rule::InquiryFencesDurably) => me.rule(Command::Abort),
            None => me.report(Some(Status::Aborted)),
            _ => {}
        }
    }

    pub(super) fn hear_outcome(&self, me: &mut Participant, outcome: Outcome) {
        match (outcome, me.whole_log().pending()) {
            (Outcome::Aborted, Some(_)) => me.rule(Command::Abort),
            (Outcome::Aborted, None) => self.vote(me, Command::Abort),
            (Outcome::Committed(id), Some(_)) => me.rule(Command::Commit(id)),
            (Outcome::Committed(_), None) => {}
        }
    }

    pub(super) fn hear_closing(&self, me: &mut Participant) {
        if me.whole_log().pending().is_some() || !self.keeps(Rule::OnlyAPendingSnapshotIsClosed) {
            me.rule(Command::CommitSnapshot);
        }
    }

    /// What a participant in doubt makes of a report. Any report may reach it at any time, so the
    /// last of a count is taken together with all the others.
    pub(super) fn conclude(&self, all: &[Participant], status: Status) -> Option<Outcome> {
        let needed = |rule| if self.keeps(rule) { self.participants } else { 1 };
        let reported = |sort: fn(Time) -> Status| {
            let of = move |other: &Participant| (1..=3).find(|&t| other.reports.contains(&sort(t)));
            all.iter().filter_map(of)
        };
        match status {
            Status::Yes(_) => None,
            Status::Sealed(_) => {
                let is_enough = reported(Status::Sealed).count() >= needed(Rule::OneSealIsNoCommit);
                reported(Status::Sealed).max().filter(|_| is_enough).map(Outcome::Committed)
            }
            Status::Doubting(_) => {
                let is_enough =
                    reported(Status::Doubting).count() >= needed(Rule::OneDoubtIsNoAbort);
                is_enough.then_some(Outcome::Aborted)
            }
            Status::Committed(id) => Some(Outcome::Committed(id)),
            Status::Aborted | Status::Forgotten => Some(Outcome::Aborted),
        }
    }

    pub(super) fn heed(&self, me: &mut Participant, outcome: Outcome) {
        if me.committed.pending().is_some() {
            self.hear_outcome(me, outcome);
        }
    }

    pub(super) fn is_settled(&self, me: &Participant) -> bool {
        me.committed.is_closed
            && (me.committed.pending().is_none() || !self.keeps(Rule::NotSettledWhileInDoubt))
    }

    pub(super) fn forget(&self, all: &mut [Participant], me: usize) {
        let all_are_settled = all.iter().all(|other| self.is_settled(other));
        let holds_nothing = self.is_lanes_own(me);
        let me = &mut all[me];
        let is_unneeded = match me.committed.remembered {
            Some(Status::Aborted) => true,
            Some(Status::Committed(_)) => {
                all_are_settled || !self.keeps(Rule::KeepACommitUntilAllAreSettled)
            }
            Some(Status::Yes(_) | Status::Sealed(_)) => {
                holds_nothing && !self.keeps(Rule::AnEmptyYesIsKept)
            }
            _ => false,
        };
        if is_unneeded && (me.committed.is_closed || !self.keeps(Rule::ForgetOnlyWhatIsClosed)) {
            me.committed.remembered = None;
            me.report(me.committed.status());
        }
    }
}
