//! A follower reports a commit before its leader knows of it, and a replica returns on an old disk.
//!
//! Stands for a directory of three: the consensus crate's `group/quorum`, `fence.rs` and `outbox.rs`.
//!
//! With three seats a follower always knows of a commit first, so the leader's count of
//! acknowledgements adds nothing and is left out. So is the handshake by which incarnations are
//! admitted: asking a peer simply shuts out the asker's earlier incarnations. One append at a time
//! may be delayed, for any length of time. Other messages arrive at once or never.

use stateright::{Model, Property};

pub const DURABLE: &str = "every later leader has what a follower reported";
pub const ONE_LEADER: &str = "a term has one leader";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    LeaderSyncsBeforeSending,
    CommitOnlyInTheEntrysTerm,
    AskBothPeers,
    AdoptTheHighestTerm,
    ItsVoteIsSpent,
    ElectOnlyAtTheBar,
    ReportUnsyncedEntries,
    FenceEarlierLives,
}

#[derive(Clone, Copy, Debug)]
pub struct Rejoin {
    pub terms: Term,
    /// Restarts that lose only what was not synced.
    pub crashes: u8,
    /// Restarts that may lose the term, the vote and any tail of the log.
    pub old_disks: u8,
    pub without: Option<Rule>,
}

type Term = u8;
/// A term and an index.
type Position = (Term, u32);

/// Each leader writes one entry, so a log is a set of terms, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(u8);

impl Log {
    fn last(self) -> Position {
        (self.0.checked_ilog2().unwrap_or(0) as Term, self.0.count_ones())
    }

    fn up_to(self, term: Term) -> Self {
        Self(self.0 & ((2 << term) - 1))
    }

    fn starts_with(self, prefix: Self) -> bool {
        self.up_to(prefix.last().0) == prefix
    }

    fn prefixes(self) -> impl Iterator<Item = Self> {
        (0..7).filter(move |term| (self.0 | 1) >> term & 1 == 1).map(move |term| self.up_to(term))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    Asking,
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    role: Role,
    term: Term,
    has_voted: bool,
    log: Log,
    synced: Log,
    /// Each peer's term and last position. Dropped once its own log has reached the bar.
    reports: [Option<(Term, Position)>; 3],
}

impl Replica {
    fn bar(&self) -> Position {
        self.reports.iter().flatten().map(|(_, last)| *last).max().unwrap_or_default()
    }

    fn note_own_log(&mut self) {
        if self.role != Role::Asking && self.log.last() >= self.bar() {
            self.reports = [None; 3];
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Append {
    from: usize,
    to: usize,
    term: Term,
    log: Log,
    is_from_earlier_incarnation: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    delayed: Option<Append>,
    crashes: u8,
    old_disks: u8,
    /// The longest log reported as committed, and the reporter's term.
    reported: (Log, Term),
    /// A bit for each term that has had a leader.
    led: u8,
    was_led_twice: bool,
    was_contradicted: bool,
}

/// Replicas are named by seat, the one that acts first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append(usize, usize, Log),
    AppendSlowly(usize, usize, Log),
    DeliverDelayed,
    Sync(usize),
    Stand(usize),
    VoteFor(usize, usize),
    Crash(usize),
    ReturnOnOldDisk(usize, Log),
    Ask(usize, usize),
}

impl Rejoin {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn may_elect(&self, me: &Replica, log: Log) -> bool {
        me.role != Role::Asking && (log.last() >= me.bar() || !self.keeps(Rule::ElectOnlyAtTheBar))
    }

    fn deliver(&self, state: &mut State, append: Append) {
        let me = &mut state.replicas[append.to];
        if me.role == Role::Asking || append.term < me.term {
            return;
        }
        me.has_voted &= append.term == me.term;
        (me.role, me.term) = (Role::Follower, append.term);
        if !me.log.starts_with(append.log) {
            me.log = append.log;
        }
        me.note_own_log();
    }

    fn sync(&self, state: &mut State, me: usize) {
        let me = &mut state.replicas[me];
        let is_news = std::mem::replace(&mut me.synced, me.log) != me.log;
        let is_own_term = me.log.last().0 == me.term;
        let may_commit = is_own_term || !self.keeps(Rule::CommitOnlyInTheEntrysTerm);
        if is_news && me.role == Role::Follower && may_commit {
            let (longest, _) = state.reported;
            if !longest.starts_with(me.log) {
                state.was_contradicted |= !me.log.starts_with(longest);
                state.reported = (me.log, me.term);
            }
        }
    }

    fn vote(&self, state: &mut State, me: usize, candidate: usize) -> Option<()> {
        let Replica { term, log, .. } = state.replicas[candidate];
        let voter = &mut state.replicas[me];
        let is_free = term > voter.term || (term == voter.term && !voter.has_voted);
        (is_free && log.last() >= voter.log.last() && self.may_elect(voter, log)).then_some(())?;
        (voter.role, voter.term, voter.has_voted) = (Role::Follower, term, true);
        self.sync(state, me);
        state.was_led_twice |= state.led >> term & 1 == 1;
        state.led |= 1 << term;
        let leader = &mut state.replicas[candidate];
        (leader.role, leader.log) = (Role::Leader, Log(log.0 | 1 << term));
        Some(())
    }

    fn ask(&self, state: &mut State, me: usize, peer: usize) {
        if self.keeps(Rule::FenceEarlierLives) {
            state
                .delayed
                .take_if(|a| a.is_from_earlier_incarnation && (a.from, a.to) == (me, peer));
        }
        let Replica { term, log, synced, .. } = state.replicas[peer];
        let log = if self.keeps(Rule::ReportUnsyncedEntries) { log } else { synced };
        let me = &mut state.replicas[me];
        me.reports[peer] = Some((term, log.last()));
        let needed = if self.keeps(Rule::AskBothPeers) { 2 } else { 1 };
        if me.role == Role::Asking && me.reports.iter().flatten().count() >= needed {
            if self.keeps(Rule::AdoptTheHighestTerm) {
                me.term = me.reports.iter().flatten().fold(me.term, |t, (term, _)| t.max(*term));
            }
            (me.role, me.has_voted) = (Role::Follower, self.keeps(Rule::ItsVoteIsSpent));
        }
        me.note_own_log();
    }
}

impl State {
    fn append(&self, from: usize, to: usize, log: Log) -> Append {
        Append { from, to, term: self.replicas[from].term, log, is_from_earlier_incarnation: false }
    }

    fn restart(&mut self, me: usize, term: Term, log: Log) {
        let role = Role::Asking;
        self.replicas[me] = Replica { role, term, log, synced: log, ..Replica::default() };
        // A message is addressed to one incarnation of its receiver.
        self.delayed.take_if(|append| append.to == me);
        if let Some(append) = &mut self.delayed {
            append.is_from_earlier_incarnation |= append.from == me;
        }
    }

    fn keeps_what_was_reported(&self) -> bool {
        let (log, term) = self.reported;
        let mut leaders = self.replicas.iter().filter(|r| r.role == Role::Leader && r.term >= term);
        !self.was_contradicted && leaders.all(|leader| leader.log.starts_with(log))
    }
}

impl Model for Rejoin {
    type State = State;
    type Action = Step;

    /// Seat 0 has just been elected in term 1, by seat 1.
    fn init_states(&self) -> Vec<State> {
        let voter = Replica { term: 1, has_voted: true, ..Replica::default() };
        let leader = Replica { role: Role::Leader, log: Log(1 << 1), ..voter };
        let replicas = [leader, voter, Replica::default()];
        vec![State { replicas, led: 1 << 1, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for (me, replica) in state.replicas.iter().enumerate() {
            let Replica { role, term, log, synced, .. } = *replica;
            for peer in (0..3).filter(|&peer| peer != me) {
                let sendable =
                    if self.keeps(Rule::LeaderSyncsBeforeSending) { synced } else { log };
                for log in sendable.prefixes().filter(|_| role == Role::Leader) {
                    steps.push(Append(me, peer, log));
                    steps.extend(state.delayed.is_none().then_some(AppendSlowly(me, peer, log)));
                }
                steps.extend((role == Role::Candidate).then_some(VoteFor(peer, me)));
                let has_questions = role == Role::Asking || log.last() < replica.bar();
                steps.extend(has_questions.then_some(Ask(me, peer)));
            }
            steps.extend((log != synced).then_some(Sync(me)));
            let may_stand = role != Role::Leader && self.may_elect(replica, log);
            steps.extend((may_stand && term < self.terms).then_some(Stand(me)));
            steps.extend((state.crashes < self.crashes).then_some(Crash(me)));
            if state.old_disks < self.old_disks {
                steps.extend(synced.prefixes().map(|log| ReturnOnOldDisk(me, log)));
            }
        }
        steps.extend(state.delayed.map(|_| DeliverDelayed));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Append(me, to, log) => self.deliver(&mut state, before.append(me, to, log)),
            Step::AppendSlowly(me, to, log) => state.delayed = Some(before.append(me, to, log)),
            Step::DeliverDelayed => {
                let append = state.delayed.take()?;
                self.deliver(&mut state, append);
            }
            Step::Sync(me) => self.sync(&mut state, me),
            Step::Stand(me) => {
                let me = &mut state.replicas[me];
                (me.role, me.term, me.has_voted) = (Role::Candidate, me.term + 1, true);
                me.synced = me.log;
            }
            Step::VoteFor(me, candidate) => self.vote(&mut state, me, candidate)?,
            Step::Crash(me) => {
                state.crashes += 1;
                state.restart(me, before.replicas[me].term, before.replicas[me].synced);
            }
            Step::ReturnOnOldDisk(me, log) => {
                state.old_disks += 1;
                state.restart(me, log.last().0, log);
            }
            Step::Ask(me, peer) => self.ask(&mut state, me, peer),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| state.keeps_what_was_reported()),
            Property::always(ONE_LEADER, |_, state: &State| !state.was_led_twice),
            Property::sometimes("the last term commits", |model: &Self, state: &State| {
                state.reported.1 == model.terms && state.old_disks == model.old_disks
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const MANY_ELECTIONS: Rejoin = Rejoin { terms: 4, crashes: 0, old_disks: 0, without: None };
    const OLD_DISK: Rejoin = Rejoin { terms: 3, crashes: 0, old_disks: 1, without: None };
    const CRASH_TOO: Rejoin = Rejoin { terms: 2, crashes: 1, old_disks: 1, without: None };

    #[test]
    fn a_followers_report_outlives_elections_crashes_and_an_old_disk() {
        [MANY_ELECTIONS, OLD_DISK, CRASH_TOO].into_iter().for_each(assert_sound);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn it_outlives_all_of_them_together() {
        assert_sound(Rejoin { terms: 3, crashes: 1, old_disks: 1, without: None });
    }

    /// The limit of the promise: an entry may be on just two disks.
    #[test]
    fn two_old_disks_can_lose_a_commit() {
        assert_breaks(Rejoin { terms: 2, crashes: 0, old_disks: 2, without: None }, DURABLE);
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, bounds, promise) in [
            (Rule::LeaderSyncsBeforeSending, CRASH_TOO, DURABLE),
            (Rule::CommitOnlyInTheEntrysTerm, MANY_ELECTIONS, DURABLE),
            (Rule::AskBothPeers, OLD_DISK, DURABLE),
            (Rule::AdoptTheHighestTerm, OLD_DISK, ONE_LEADER),
            (Rule::ItsVoteIsSpent, OLD_DISK, ONE_LEADER),
            (Rule::ElectOnlyAtTheBar, OLD_DISK, DURABLE),
            (Rule::ReportUnsyncedEntries, OLD_DISK, DURABLE),
            (Rule::FenceEarlierLives, OLD_DISK, DURABLE),
        ] {
            assert_breaks(Rejoin { without: Some(rule), ..bounds }, promise);
        }
    }
}
