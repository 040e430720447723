//! Counting votes, referring and withdrawing.

use super::participant::{Commitment, Count, Outcome, Standing, Time};
use super::{Begun, Commit, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Coordinator {
    count: Count,
    pub has_withdrawn: bool,
    /// Sent to the decider, with the highest proposal.
    pub referral: Option<Time>,
    /// Announced to the participants, and told to the client.
    pub outcome: Option<Outcome>,
    /// A bookmark's commit, which its owner has been asked for.
    pub closing: Option<Commitment>,
    /// A program that sent prepares ahead has come home in time.
    pub has_taken_up: bool,
    /// It has not, and the client was told `aborted`. No participant is told anything.
    pub has_given_up: bool,
}

impl Coordinator {
    pub fn announced(&self) -> Option<Outcome> {
        self.closing.map(Outcome::Committed).or(self.outcome)
    }
}

impl Commit {
    pub(super) fn count(&self, me: &mut Coordinator, from: usize, standing: Standing) {
        me.outcome = match standing {
            Standing::Yes(_) if me.has_withdrawn && self.keeps(Rule::WithdrawerIgnoresYes) => None,
            Standing::Yes(proposal) | Standing::Sealed(proposal) => {
                self.count_yes(me, from, proposal).map(Outcome::Committed)
            }
            Standing::Committed(commitment) => Some(Outcome::Committed(commitment)),
            Standing::Forgotten if self.keeps(Rule::ForgottenIsNothingToACoordinator) => None,
            Standing::Aborted | Standing::Forgotten => Some(Outcome::Aborted),
        };
        if me.outcome.is_some() {
            me.count = Count::default();
        }
    }

    fn count_yes(&self, me: &mut Coordinator, from: usize, proposal: Time) -> Option<Commitment> {
        let needed = if self.keeps(Rule::ReferOnlyWithEveryYes) { self.voters } else { 1 };
        let highest = me.count.add(from, proposal, needed)?;
        if self.begun == Begun::AsABookmark {
            me.closing = Some(Commitment { id: highest, is_amended: true });
            return me.closing.filter(|_| !self.keeps(Rule::BookmarkAwaitsItsCommit));
        }
        if !self.has_decider {
            return Some(Commitment::as_voted(highest));
        }
        if !me.has_withdrawn {
            me.referral.get_or_insert(highest);
        }
        None
    }

    pub(super) fn withdraw(&self, me: &mut Coordinator) {
        if me.has_withdrawn
            || me.closing.is_some()
            || (me.referral.is_some() && self.keeps(Rule::NoWithdrawalAfterReferral))
        {
            return;
        }
        me.has_withdrawn = true;
        if self.keeps(Rule::WithdrawerDropsItsCount) {
            me.count = Count::default();
        }
        if !self.keeps(Rule::WithdrawerWaitsForANo) {
            me.outcome = Some(Outcome::Aborted);
        }
    }
}
