//! Prefetching what a batch of steps will need. A wrong guess costs only time.
//!
//! A transaction's steps are a round trip apart, and its messages were written on other cores. So a step
//! is mostly a chain of loads that wait for each other. Here each link is started for the whole batch
//! before the next is followed.

use std::ops::Range;

use hopwire_protocol::{Ending, RunResult, ToGateway};
use hopwire_slots::prefetch;
use smallvec::SmallVec;

use super::Transactions;
use crate::commit::Commit;
use crate::transaction::Transaction;

const AT_ONCE: usize = 32;

impl Transactions {
    /// Enough to read them, and to find their transactions.
    pub fn anticipate_messages(&self, messages: &[ToGateway]) {
        for message in messages {
            match message {
                ToGateway::Report(report) => self.ballots.prefetch_cell(report.attempt),
                ToGateway::RunResult(result) => {
                    prefetch(&result.journey);
                    prefetch(&result.ending);
                }
                _ => {}
            }
        }
        for message in messages {
            match message {
                ToGateway::Report(report) => self.ballots.prefetch_row(report.attempt),
                ToGateway::RunResult(result) => prefetch_claims(result),
                _ => {}
            }
        }
    }

    pub fn anticipate_steps(&self, messages: &[ToGateway]) {
        let serials = messages.iter().filter_map(|message| match message {
            ToGateway::Report(report) => self.ballots.transaction(report.attempt),
            ToGateway::RunResult(result) => Some(result.journey.transaction.serial),
            _ => None,
        });
        let commits = anticipate(serials.filter_map(|it| self.open.get(&it)).map(|(_, it)| &**it));
        commits.iter().for_each(|commit| commit.prefetch_prepares());
        let ending = commits.iter().filter(|commit| commit.round().is_of_seals);
        ending.for_each(|commit| commit.prefetch_remains());
    }

    pub(super) fn anticipate_dates(&self, serials: Range<u64>) {
        let mut dated = self.open.range(serials).map(|(_, (_, it))| &**it).peekable();
        while dated.peek().is_some() {
            let commits = anticipate(dated.by_ref().take(AT_ONCE));
            commits.iter().for_each(|commit| self.ballots.prefetch_cell(commit.attempt()));
            commits.iter().for_each(|commit| self.ballots.prefetch_row(commit.attempt()));
        }
    }
}

/// Returns the commits of those that are being voted on.
fn anticipate<'a>(
    transactions: impl Iterator<Item = &'a Transaction>,
) -> SmallVec<[&'a Commit; AT_ONCE]> {
    let all: SmallVec<[_; AT_ONCE]> = transactions.inspect(|it| it.prefetch()).collect();
    all.into_iter().filter_map(Transaction::commit).inspect(|it| it.prefetch()).collect()
}

fn prefetch_claims(RunResult { journey, ending }: &RunResult) {
    prefetch(&journey.leasing.reads[..]);
    if let Ending::Finished { finished, .. } = ending {
        finished.claims.iter().take(AT_ONCE).for_each(prefetch);
    }
}
