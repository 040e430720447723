//! Counting votes, referring and withdrawing.

use super::participant::{Commitment, Count, Outcome, Standing, Time};
use super::{Commit, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Coordinator {
    count: Count,
    pub has_withdrawn: bool,
    /// Sent to the decider, with the highest proposal.
    pub referral: Option<Time>,
    /// Announced to the participants, and told to the client.
    pub outcome: Option<Outcome>,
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
