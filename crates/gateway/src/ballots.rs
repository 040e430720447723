//! Which transaction each attempt is of, and the reports that it has not been shown yet.
//!
//! A transaction is long out of the processor's cache when a report comes, and can do nothing with a
//! Yes or a seal until it has them all. So all but the last of a round are kept here, and it gets them
//! before whatever it is next given. To the protocol, those reports merely took longer on their way.

use hopwire_model::{AttemptId, ControllerId, Time};
use hopwire_protocol::{AttemptStatus, Report};
use hopwire_slots::{Hash, Table};
use smallvec::SmallVec;

use crate::coordinator::Round;

#[derive(Default)]
pub struct Ballots(Table<AttemptId, Ballot>);

struct Ballot {
    transaction: u64,
    /// Less those that are `kept`.
    round: Round,
    kept: SmallVec<[(ControllerId, Time); 4]>,
}

impl Ballots {
    /// After each step of a transaction that is being voted on.
    pub fn expect(&mut self, attempt: AttemptId, transaction: u64, round: Round) {
        self.0.insert(attempt, Ballot { transaction, round, kept: SmallVec::new() });
    }

    pub fn close(&mut self, attempt: AttemptId) {
        self.0.remove(&attempt);
        self.0.shrink();
    }

    pub fn transaction(&self, attempt: AttemptId) -> Option<u64> {
        self.0.get(&attempt).map(|ballot| ballot.transaction)
    }

    /// Returns false if its transaction must be shown it now. No later report is then kept ahead of it.
    pub fn keep(&mut self, Report { from, attempt, status, .. }: &Report) -> bool {
        let Some(Ballot { round, kept, .. }) = self.0.get_mut(attempt) else { return false };
        match (status, round.is_of_seals, round.missing) {
            (&AttemptStatus::Yes(time), false, 2..) | (&AttemptStatus::Sealed(time), true, 2..) => {
                kept.push((*from, time));
                round.missing -= 1;
            }
            _ => round.missing = 0,
        }
        round.missing > 0
    }

    pub fn take_kept(
        &mut self,
        attempt: AttemptId,
    ) -> impl Iterator<Item = (ControllerId, AttemptStatus)> {
        let Ballot { round, kept, .. } = self.0.get_mut(&attempt).expect("it is being voted on");
        let status = if round.is_of_seals { AttemptStatus::Sealed } else { AttemptStatus::Yes };
        kept.drain(..).map(move |(from, time)| (from, status(time)))
    }

    pub fn prefetch_cell(&self, attempt: AttemptId) {
        self.0.prefetch_cell(Hash::of(&attempt));
    }

    pub fn prefetch_row(&self, attempt: AttemptId) {
        self.0.prefetch_row(Hash::of(&attempt));
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YES: AttemptStatus = AttemptStatus::Yes(Time(7));
    const SEALED: AttemptStatus = AttemptStatus::Sealed(Time(7));

    /// Which of a round's three reports are kept. It gives those back as they came.
    fn kept(is_of_seals: bool, statuses: [AttemptStatus; 3]) -> Vec<u16> {
        let (mut ballots, attempt) = (Ballots::default(), AttemptId::default());
        ballots.expect(attempt, 1, Round { is_of_seals, missing: 3 });
        let mut reports = Vec::from_iter((0..).map(ControllerId).zip(statuses));
        reports.retain(|(from, it)| {
            ballots.keep(&Report {
                from: *from,
                attempt,
                status: it.clone(),
                applied: Default::default(),
            })
        });
        let given_back = Vec::from_iter(ballots.take_kept(attempt));
        assert_eq!(format!("{given_back:?}"), format!("{reports:?}"));
        reports.iter().map(|(from, _)| from.0).collect()
    }

    #[test]
    fn no_report_is_kept_that_could_end_a_round_or_that_follows_one() {
        assert_eq!(kept(false, [YES; 3]), [0, 1]);
        assert_eq!(kept(true, [SEALED; 3]), [0, 1]);
        assert_eq!(kept(false, [YES, AttemptStatus::Aborted(Vec::new()), YES]), [0]);
    }

    #[test]
    fn a_repeated_yes_does_not_pass_for_a_seal() {
        assert_eq!(kept(true, [SEALED, YES, SEALED]), [0]);
    }
}
