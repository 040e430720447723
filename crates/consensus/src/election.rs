//! When to stand for election, and when to stay loyal.
//!
//! The library's own timer counts ticks and draws from ambient randomness, so it is never ticked.
//! Deadlines replay exactly from a seed, and a long pause passes one just once.

use std::time::Duration;

use hopwire_model::{Moment, ReplicaId};
use rand::Rng;

use crate::Tuning;
use crate::group::Peers;

/// The most that chance adds to a wait, in election timeouts.
const TIMEOUTS_OF_CHANCE_MAX: u32 = 3;

pub(crate) struct ElectionTimer {
    me: ReplicaId,
    tuning: Tuning,
    /// The order in which voters stand.
    succession: Peers,
    deadline: Moment,
    last_leader: Option<ReplicaId>,
    /// When the last leader was heard, unless there is reason to think it gone.
    heard_at: Option<Moment>,
    state: State,
    /// How many terms it has entered since it last knew of a leader.
    leaderless_terms: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    /// The next trial has been put off.
    BackedOff,
    Asleep,
    /// The leader was last heard in truth at `slept_at`. Since then it is only presumed alive.
    Woken {
        slept_at: Moment,
    },
}

impl ElectionTimer {
    pub fn new(me: ReplicaId, tuning: Tuning) -> Self {
        Self {
            me,
            tuning,
            succession: Peers::new(),
            deadline: Moment::MAX,
            last_leader: None,
            heard_at: None,
            state: State::Running,
            leaderless_terms: 0,
        }
    }

    pub fn set_succession(&mut self, succession: Peers) {
        self.succession = succession;
    }

    pub fn deadline(&self) -> Moment {
        self.deadline
    }

    /// The preferred leader stands at once: if there is a leader already, a trial harms nobody.
    pub fn start(&mut self, now: Moment, random: &mut impl Rng) {
        self.restart(now, random);
        if self.succession.first() == Some(&self.me) {
            self.deadline = now;
        }
    }

    /// Taking turns fails where links are longer than the stagger allows for, and then the vote would
    /// be split every time. So from the second try on, chance decides, as in plain Raft. That goes
    /// for those that only voted too, or they would be the next to split it.
    pub fn restart(&mut self, now: Moment, random: &mut impl Rng) {
        let timeout = self.tuning.election_timeout;
        self.state = State::Running;
        self.deadline = now + timeout + self.turn(random);
        if self.leaderless_terms > 1 {
            let most = timeout * (self.leaderless_terms - 1).min(TIMEOUTS_OF_CHANCE_MAX);
            self.deadline = self.deadline + random.random_range(Duration::ZERO..=most);
        }
    }

    pub fn note_new_term(&mut self) {
        self.leaderless_terms = self.leaderless_terms.saturating_add(1);
    }

    pub fn note_candidacy(&mut self, now: Moment, random: &mut impl Rng) {
        // A rival that has started again does not know who led, so both must count turns without.
        self.last_leader = None;
        self.restart(now, random);
    }

    /// A trial is cheap, and is often ignored only because a peer's loyalty has yet to run out.
    pub fn retry(&mut self, backoff: Option<Duration>, now: Moment, random: &mut impl Rng) {
        self.state = if backoff.is_some() { State::BackedOff } else { State::Running };
        self.deadline = now + backoff.unwrap_or(self.tuning.heartbeat) + self.jitter(random);
    }

    /// Both followers may learn the news at once, so they take turns here too.
    pub fn end_backoff(&mut self, now: Moment, random: &mut impl Rng) {
        if self.state == State::BackedOff {
            (self.state, self.deadline) = (State::Running, now + self.turn(random));
        }
    }

    pub fn hear_leader(&mut self, leader: ReplicaId, now: Moment, random: &mut impl Rng) {
        self.last_leader = Some(leader);
        self.leaderless_terms = 0;
        self.heard_at = Some(now);
        self.restart(now, random);
    }

    pub fn forget_leader(&mut self) {
        self.heard_at = None;
    }

    /// The leader, if nothing but silence has said otherwise.
    pub fn followed(&self) -> Option<ReplicaId> {
        self.last_leader.filter(|_| self.heard_at.is_some())
    }

    /// If the leader was killed, both followers lose their links and need not wait out its
    /// silence. If only this link broke, the other follower stays loyal and nothing happens.
    pub fn lose_leader(&mut self, now: Moment, random: &mut impl Rng) {
        self.heard_at = None;
        self.deadline = self.deadline.min(now + self.turn(random));
    }

    pub fn is_asleep(&self) -> bool {
        self.state == State::Asleep
    }

    /// The leader counts as heard from now on, until this replica wakes.
    pub fn sleep(&mut self) {
        (self.state, self.deadline) = (State::Asleep, Moment::MAX);
    }

    /// Returns the leader, if it was asleep.
    pub fn wake(&mut self, now: Moment, random: &mut impl Rng) -> Option<ReplicaId> {
        let slept_at = self.heard_at.filter(|_| self.is_asleep())?;
        self.restart(now, random);
        (self.state, self.heard_at) = (State::Woken { slept_at }, Some(now));
        self.last_leader
    }

    /// Takes back what waking presumed, so that the election comes when it would have without
    /// sleep.
    pub fn backdate(&mut self, silent_since: Moment) {
        if let (State::Woken { slept_at }, Some(presumed)) = (self.state, self.heard_at) {
            let heard_at = silent_since.clamp(slept_at, presumed);
            self.deadline = Moment(self.deadline.0 - (presumed.0 - heard_at.0));
            self.heard_at = Some(heard_at);
        }
    }

    pub fn leader(&self, now: Moment) -> Option<ReplicaId> {
        self.last_leader.filter(|_| self.heard_within(self.tuning.election_timeout, now))
    }

    /// Loyalty ends a little before the timeout, as the other follower may have heard less.
    pub fn is_loyal(&self, now: Moment) -> bool {
        let tuning = &self.tuning;
        self.heard_within(tuning.election_timeout.saturating_sub(tuning.heartbeat), now)
    }

    fn heard_within(&self, span: Duration, now: Moment) -> bool {
        self.heard_at.is_some_and(|heard_at| self.is_asleep() || now.since(heard_at) < span)
    }

    /// Voters take turns, from the preferred one on, and the lost leader goes last.
    fn turn(&self, random: &mut impl Rng) -> Duration {
        let place = (self.succession.iter())
            .filter(|&&voter| Some(voter) != self.last_leader)
            .take_while(|&&voter| voter != self.me)
            .count();
        self.tuning.election_stagger * place as u32 + self.jitter(random)
    }

    fn jitter(&self, random: &mut impl Rng) -> Duration {
        random.random_range(Duration::ZERO..=self.tuning.election_stagger / 3)
    }
}
