//! The directory as the arbiter of an attempt. Its log is taken for granted.

use super::participant::{Outcome, Participant};
use super::{Commit, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Directory {
    /// All that has ever been referred to it, and may arrive at any time.
    pub referrals: Vec<Outcome>,
    upheld: Option<Outcome>,
    /// All that it has ever answered.
    pub decisions: Vec<Outcome>,
}

impl Commit {
    pub(super) fn refer(&self, me: &Participant, directory: &mut Directory) -> Option<Outcome> {
        let known =
            if self.keeps(Rule::ReferOnlyWhatIsCommitted) { me.committed } else { me.whole_log() };
        let outcome = known.referral().filter(|_| self.keeps(Rule::ADoubtIsReferred))?;
        insert(&mut directory.referrals, outcome);
        Some(outcome)
    }

    pub(super) fn decide(&self, directory: &mut Directory, referral: Outcome) -> Outcome {
        let earlier = directory.upheld.filter(|_| self.keeps(Rule::TheFirstReferralStands));
        let decision = *directory.upheld.insert(earlier.unwrap_or(referral));
        insert(&mut directory.decisions, decision);
        decision
    }

    pub(super) fn forget_decision(&self, all: &[Participant], directory: &mut Directory) {
        // A young controller, such as a split's child, has told no mark until its first cutoff.
        let is_skipped =
            |me: &Participant| !me.committed.is_closed && !self.keeps(Rule::NoMarkIsUnsettled);
        let settled = all.iter().filter(|me| self.is_settled(me) || is_skipped(me)).count();
        if settled >= if self.keeps(Rule::KeepADecisionUntilAllAreSettled) { all.len() } else { 1 }
        {
            directory.upheld = None;
        }
    }
}

fn insert(outcomes: &mut Vec<Outcome>, outcome: Outcome) {
    if let Err(place) = outcomes.binary_search(&outcome) {
        outcomes.insert(place, outcome);
    }
}
