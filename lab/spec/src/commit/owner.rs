//! What a participant's leader rules, and what any of its replicas may forget.

use super::participant::{Count, Outcome, Participant, Ruling, Standing};
use super::{Begun, Commit, Rule};

impl Commit {
    pub(super) fn vote(&self, me: &mut Participant, vote: Ruling) {
        let known = if self.keeps(Rule::JudgeByTheWholeLog) { me.desk() } else { me.ledger };
        let is_closed = known.is_closed && self.keeps(Rule::ClosedAttemptGetsNoVote);
        if known.remembered.is_none() && !is_closed {
            me.rule(vote);
        }
    }

    pub(super) fn hear_withdrawal(&self, me: &mut Participant) {
        match me.desk().standing() {
            None | Some(Standing::Yes(_)) => me.rule(Ruling::Abort),
            Some(Standing::Sealed(_)) if !self.keeps(Rule::WithdrawalSparesASeal) => {
                me.rule(Ruling::Abort);
            }
            _ => {}
        }
    }

    pub(super) fn hear_inquiry(&self, me: &mut Participant) {
        let aborts = self.begun == Begun::AsABookmark && self.keeps(Rule::InquiryAbortsABookmark);
        match me.desk().standing() {
            Some(Standing::Yes(_)) if aborts => me.rule(Ruling::Abort),
            Some(Standing::Yes(_)) => me.rule(Ruling::Seal),
            None if self.keeps(Rule::InquiryFencesDurably) => me.rule(Ruling::Abort),
            None => me.report(Some(Standing::Aborted)),
            _ => {}
        }
    }

    pub(super) fn hear_outcome(&self, me: &mut Participant, outcome: Outcome) {
        match (outcome, me.desk().pending()) {
            (Outcome::Aborted, Some(_)) => me.rule(Ruling::Abort),
            (Outcome::Aborted, None) => self.vote(me, Ruling::Abort),
            (Outcome::Committed(id), Some(_)) => me.rule(Ruling::Commit(id)),
            (Outcome::Committed(_), None) => {}
        }
    }

    pub(super) fn hear_closing(&self, me: &mut Participant) {
        if me.desk().pending().is_some() || !self.keeps(Rule::OnlyAPendingBookmarkIsClosed) {
            me.rule(Ruling::CloseBookmark);
        }
    }

    pub(super) fn recover(&self, me: &mut Participant, from: usize, standing: Standing) {
        let Some(own) = me.ledger.pending() else { return };
        let outcome = match standing {
            Standing::Yes(_) if self.keeps(Rule::RecoveryCountsOnlySeals) => return,
            Standing::Yes(proposal) | Standing::Sealed(proposal) => {
                let Some(highest) = me.inquiry.add(from, proposal, self.participants) else {
                    return;
                };
                let takes_highest = self.keeps(Rule::RecoveryTakesTheHighestProposal);
                Outcome::Committed(if takes_highest { highest } else { own })
            }
            Standing::Committed(id) => Outcome::Committed(id),
            Standing::Forgotten if !self.keeps(Rule::ForgottenIsNoToAParticipant) => return,
            Standing::Aborted | Standing::Forgotten => Outcome::Aborted,
        };
        me.inquiry = Count::default();
        self.hear_outcome(me, outcome);
    }

    pub(super) fn forget(&self, all: &mut [Participant], me: usize) {
        let is_settled = |other: &Participant| {
            other.ledger.is_closed
                && (other.ledger.pending().is_none() || !self.keeps(Rule::NotSettledWhileInDoubt))
        };
        let all_are_settled = all.iter().all(is_settled);
        let holds_nothing = self.is_lanes_own(me);
        let me = &mut all[me];
        let is_unneeded = match me.ledger.remembered {
            Some(Standing::Aborted) => true,
            Some(Standing::Committed(_)) => {
                all_are_settled || !self.keeps(Rule::KeepACommitUntilAllAreSettled)
            }
            Some(Standing::Yes(_)) => holds_nothing && !self.keeps(Rule::AnEmptyYesIsKept),
            _ => false,
        };
        if is_unneeded && (me.ledger.is_closed || !self.keeps(Rule::ForgetOnlyWhatIsClosed)) {
            me.ledger.remembered = None;
            me.report(me.ledger.standing());
        }
    }
}
