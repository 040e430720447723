//! Counting votes and seals, and withdrawing.

use super::participant::{Count, Outcome, Status, Time};
use super::{Begun, Commit, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Coordinator {
    count: Count,
    pub has_withdrawn: bool,
    /// It has every Yes, and asks for seals with this identifier.
    pub sealing: Option<Time>,
    /// For one that was begun with a guess, which this has not ruled out.
    pub date: Option<Time>,
    /// Announced to the participants, and told to the client.
    pub outcome: Option<Outcome>,
    /// The cut at which a snapshot transaction's program runs. Its owner may then be asked to close it.
    pub cut: Option<Time>,
    /// A program that sent prepares ahead has come home in time.
    pub has_taken_up: bool,
    /// It has not, or its guess was wrong, and the client was told `aborted`. No outcome is announced.
    pub has_given_up: bool,
}

impl Commit {
    /// What the participants are told. A snapshot transaction's owner is told no outcome, since none has the
    /// record.
    pub(super) fn announced(&self, me: &Coordinator) -> Option<Outcome> {
        match self.begun {
            Begun::AsASnapshot if self.keeps(Rule::SnapshotIsNeverAnnounced) => None,
            _ => me.cut.map(Outcome::Committed).or(me.outcome),
        }
    }

    pub(super) fn count(&self, me: &mut Coordinator, from: usize, status: Status) {
        me.outcome = match status {
            // The code ignores a seal too, once it has withdrawn. That only leaves steps out.
            Status::Yes(_) if me.has_withdrawn && self.keeps(Rule::WithdrawerIgnoresYes) => None,
            Status::Yes(_) if me.sealing.is_some() => None,
            Status::Doubting(_) => None,
            Status::Sealed(_) if me.sealing.is_some() => {
                let has_all = me.count.add(from, 0, self.participants).is_some();
                let is_enough = has_all || !self.keeps(Rule::AnswerAwaitsEverySeal);
                me.sealing.filter(|_| is_enough).map(Outcome::Committed)
            }
            Status::Yes(proposal) | Status::Sealed(proposal) => {
                self.count_yes(me, from, proposal).map(Outcome::Committed)
            }
            Status::Committed(id) => Some(Outcome::Committed(id)),
            Status::Forgotten if self.keeps(Rule::ForgottenIsNothingToACoordinator) => None,
            Status::Aborted | Status::Forgotten => Some(Outcome::Aborted),
        };
        if me.outcome.is_some() {
            me.count = Count::default();
        }
    }

    fn count_yes(&self, me: &mut Coordinator, from: usize, proposal: Time) -> Option<Time> {
        let highest = me.count.add(from, proposal, self.participants)?;
        if self.participants > 1 && self.keeps(Rule::AnswerAwaitsSeals) {
            if self.is_guessing(me) && self.keeps(Rule::ASealAwaitsTheDate) {
                return None;
            }
            let date = me.date.filter(|_| self.keeps(Rule::AnIdentifierIsAboveItsDate));
            let highest = highest.max(date.map_or(0, |date| date + 1));
            let id =
                if self.keeps(Rule::ASealBearsTheHighestProposal) { highest } else { proposal };
            (me.sealing, me.count) = (Some(id), Count::default());
            return None;
        }
        if self.begun != Begun::AsASnapshot {
            return Some(highest);
        }
        me.cut = Some(highest);
        me.cut.filter(|_| !self.keeps(Rule::SnapshotAwaitsItsCommit))
    }

    pub(super) fn withdraw(&self, me: &mut Coordinator) {
        if me.has_withdrawn || (me.sealing.is_some() && self.keeps(Rule::NoWithdrawalOnceSealing)) {
            return;
        }
        (me.has_withdrawn, me.count) = (true, Count::default());
        if !self.keeps(Rule::WithdrawerWaitsForANo) {
            me.outcome = Some(Outcome::Aborted);
        }
    }
}
