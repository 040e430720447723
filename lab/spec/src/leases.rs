//! Lanes against read leases: whoever reads an object sees just the appends below its identifier.
//!
//! Stands for the controller's `locks/{leases,dating,reservations}.rs` and `state/leases.rs`, the
//! executor's `leased.rs`, and the lane's `lane/voting.rs`.
//!
//! One object is added to and read by a lane's batches, by ordinary writers, and by readers under a
//! lease. There is no clock: any attempt may bear any time, and another participant may raise it.
//! The lane's copy may be of any age, and its reservation may be granted or lapse at any moment.

use stateright::{Model, Property};

pub const SERIAL: &str = "a read sees just the appends below its identifier";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ALaneNeverReadsUnderALease,
    AReservationExcusesNoAppend,
    EveryTransactionOfABatchIsChecked,
    AnAppendIsAboveTheEnd,
    AnAppendRecallsFirst,
    NoLeaseOverAPendingBatch,
    NoLeaseOverAPendingWriter,
    AReleaseClosesTheTimestamp,
    AReaderIsAboveItsVersion,
    TheOtherVoterChecksTheEnd,
}

#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// The latest time that anything bears.
    pub end: Time,
    /// That the owner commits, batches and ordinary writers together.
    pub commits: u8,
    pub without: Option<Rule>,
}

type Time = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Transaction {
    /// Of the exact value.
    Read,
    Add,
}
use Transaction::*;

const BATCHES: [&[Transaction]; 4] = [&[Read], &[Add], &[Read, Add], &[Add, Read]];
const LANE: usize = 0;
const WRITER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    /// How many appends its version has had, and the time of the last.
    appends: usize,
    since: Time,
    end: Time,
    is_recalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Yes {
    transactions: &'static [Transaction],
    proposal: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    closed_timestamp: Time,
    lease: Option<Lease>,
    /// The lane's, and an ordinary writer's.
    pending: [Option<Yes>; 2],
    is_reserved: bool,
    /// What some node has kept. No recall reaches it.
    kept: Option<Lease>,
    /// The appends that the lane's copy has had.
    copy: usize,
    commits: u8,
    /// Their times, in order.
    appends: Vec<Time>,
    /// Each with the appends that it saw, and the time of its identifier. The flag is for one that
    /// follows an append of its own batch, and is `None` if its batch has none.
    reads: Vec<(usize, Time, Option<bool>)>,
    has_read_under_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Also how a lease is resumed after a write.
    Grant,
    Renew(Time),
    Recall,
    Release,
    Keep,
    /// With the attempt's time, and how far its voter must propose above that.
    ReadUnderLease(Time, Time),
    /// The grant brings the value.
    Reserve,
    Lapse,
    /// A hand-over brings the copy that its first run had under a lease.
    OfferCopy,
    Batch(&'static [Transaction], Time),
    Write(Time),
    /// With how far another participant has proposed above the owner.
    Commit(usize, Time),
    Abort(usize),
}

impl State {
    fn has_pending(&self, transaction: Transaction, of: usize) -> bool {
        self.pending[of].is_some_and(|yes| yes.transactions.contains(&transaction))
    }
}

impl Leases {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn grant(&self, state: &mut State) -> Option<()> {
        let is_barred = |of, rule| state.has_pending(Add, of) && self.keeps(rule);
        (!is_barred(LANE, Rule::NoLeaseOverAPendingBatch)).then_some(())?;
        (!is_barred(WRITER, Rule::NoLeaseOverAPendingWriter)).then_some(())?;
        let (appends, since) = (state.appends.len(), state.appends.last().copied().unwrap_or(0));
        let end = state.lease.map_or(0, |lease| lease.end);
        state.lease = Some(Lease { appends, since, end, is_recalled: false });
        Some(())
    }

    fn read_under_lease(&self, state: &mut State, time: Time, raised: Time) -> Option<()> {
        let lease = state.kept.filter(|_| !state.has_read_under_lease)?;
        let least = if self.keeps(Rule::AReaderIsAboveItsVersion) { lease.since + 1 } else { 0 };
        let (time, proposal) = (time.max(least), time.max(least) + raised);
        let checked = if self.keeps(Rule::TheOtherVoterChecksTheEnd) { proposal } else { time };
        (checked <= lease.end).then_some(())?;
        state.reads.push((lease.appends, proposal, None));
        state.has_read_under_lease = true;
        Some(())
    }

    /// A No changes nothing but for its recall, which is a step of its own.
    fn vote(
        &self,
        state: &mut State,
        of: usize,
        transactions: &'static [Transaction],
        time: Time,
    ) -> Option<()> {
        let has_read = transactions.contains(&Read);
        if transactions == [Read] && state.kept.is_some_and(|lease| lease.appends == state.copy) {
            // A batch has no end, since it is dated when it closes.
            if !self.keeps(Rule::ALaneNeverReadsUnderALease) {
                state.commits += 1;
                state.reads.push((state.copy, time, None));
                return Some(());
            }
        }
        let is_in_conflict = (has_read && state.has_pending(Add, WRITER))
            || (of == WRITER && (state.has_pending(Read, LANE) || state.is_reserved));
        let is_stale = has_read && state.copy != state.appends.len();
        (state.pending[of].is_none() && !is_in_conflict && !is_stale).then_some(())?;
        let proposal = time.max(state.closed_timestamp + 1);
        let checked = match self.keeps(Rule::EveryTransactionOfABatchIsChecked) {
            _ if state.is_reserved && !self.keeps(Rule::AReservationExcusesNoAppend) => &[],
            true => transactions,
            false => &transactions[..1],
        };
        if let Some(lease) = state.lease.as_mut().filter(|_| checked.contains(&Add)) {
            (proposal > lease.end || !self.keeps(Rule::AnAppendIsAboveTheEnd)).then_some(())?;
            lease.is_recalled |= self.keeps(Rule::AnAppendRecallsFirst);
        }
        state.pending[of] = Some(Yes { transactions, proposal });
        state.commits += 1;
        Some(())
    }

    fn commit(&self, state: &mut State, of: usize, raised: Time) -> Option<()> {
        let Yes { transactions, proposal } = state.pending[of].take()?;
        let (time, has_add) = (proposal + raised, transactions.contains(&Add));
        state.closed_timestamp = state.closed_timestamp.max(time);
        for (place, transaction) in transactions.iter().enumerate() {
            match transaction {
                Read => state.reads.push((state.appends.len(), time, has_add.then_some(place > 0))),
                Add => state.appends.push(time),
            }
        }
        state.appends.sort_unstable();
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Grant => self.grant(state)?,
            Step::Renew(end) => {
                state.lease.as_mut().filter(|it| !it.is_recalled && it.end < end)?.end = end
            }
            Step::Recall => state.lease.as_mut()?.is_recalled = true,
            Step::Release => {
                let lease = state.lease.take().filter(|lease| lease.is_recalled)?;
                if self.keeps(Rule::AReleaseClosesTheTimestamp) {
                    state.closed_timestamp = state.closed_timestamp.max(lease.end);
                }
            }
            Step::Keep => state.kept = Some(Lease { is_recalled: false, ..state.lease? }),
            Step::ReadUnderLease(time, raised) => self.read_under_lease(state, time, raised)?,
            Step::Reserve if state.pending[WRITER].is_some() => return None,
            Step::Reserve => (state.is_reserved, state.copy) = (true, state.appends.len()),
            Step::Lapse => state.is_reserved = false,
            Step::OfferCopy => state.copy = state.kept?.appends,
            Step::Batch(transactions, time) => self.vote(state, LANE, transactions, time)?,
            Step::Write(time) => self.vote(state, WRITER, &[Add], time)?,
            Step::Commit(of, raised) => self.commit(state, of, raised)?,
            Step::Abort(of) => {
                state.pending[of].take()?;
                state.commits -= 1;
            }
        }
        state.reads.sort_unstable();
        Some(())
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Grant, Recall, Release, Keep, Reserve, Lapse, OfferCopy]);
        for of in [LANE, WRITER] {
            steps.extend([Commit(of, 0), Commit(of, 1), Abort(of)]);
        }
        for time in 1..=self.end {
            steps.extend([Renew(time), ReadUnderLease(time, 0), ReadUnderLease(time, 1)]);
            if state.commits < self.commits {
                steps.extend(BATCHES.map(|batch| Batch(batch, time)));
                steps.push(Write(time));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Serials are arbitrary, so only a batch's own append may share a read's time.
            Property::always(SERIAL, |_, state: &State| {
                state.reads.iter().all(|&(seen, time, follows_own)| {
                    let below = state.appends.iter().filter(|&&at| at < time).count();
                    let beside = state.appends.iter().filter(|&&at| at == time).count();
                    beside == usize::from(follows_own.is_some())
                        && seen == below + usize::from(follows_own == Some(true))
                })
            }),
            Property::sometimes(
                "a batch appends after a read under a lease",
                |_, state: &State| {
                    let is_leased =
                        |&(seen, _, own): &(_, _, Option<_>)| seen == 0 && own.is_none();
                    state.has_read_under_lease
                        && state.reads.iter().any(is_leased)
                        && state.reads.iter().any(|read| read.2.is_some())
                },
            ),
            Property::sometimes("a lease is resumed under a reservation", |_, state: &State| {
                state.is_reserved
                    && state.kept.is_some_and(|it| it.appends > 0 && it.end > it.since)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const SHORT: Leases = Leases { end: 4, commits: 2, without: None };

    #[test]
    fn a_batch_needs_only_the_checks_of_any_attempt() {
        assert_sound(SHORT);
    }

    #[test]
    #[ignore = "larger bounds"]
    fn so_it_does_with_more_commits_over_a_longer_time() {
        assert_sound(Leases { end: 5, commits: 3, ..SHORT });
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::ALaneNeverReadsUnderALease,
            Rule::AReservationExcusesNoAppend,
            Rule::EveryTransactionOfABatchIsChecked,
            Rule::AnAppendIsAboveTheEnd,
            Rule::AnAppendRecallsFirst,
            Rule::NoLeaseOverAPendingBatch,
            Rule::NoLeaseOverAPendingWriter,
            Rule::AReleaseClosesTheTimestamp,
            Rule::AReaderIsAboveItsVersion,
            Rule::TheOtherVoterChecksTheEnd,
        ] {
            assert_breaks(Leases { without: Some(rule), ..SHORT }, SERIAL);
        }
    }
}
