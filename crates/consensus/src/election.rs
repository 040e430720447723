//! When to stand for election, and when to stay loyal.
//!
//! The library's own timer counts ticks and draws from ambient randomness, so it is never ticked.
//! Deadlines replay exactly from a seed, and a long pause passes one just once.

use std::time::Duration;

use hopwire_model::Moment;
use rand::Rng;

use crate::{SEATS, Settings};

/// The most that chance adds to a wait, in election timeouts.
const TIMEOUTS_OF_CHANCE_MAX: u32 = 3;

pub(crate) struct ElectionTimer {
    settings: Settings,
    deadline: Moment,
    last_leader: Option<u8>,
    /// When the last leader was heard, unless there is reason to think it gone.
    heard_at: Option<Moment>,
    /// How often it has stood since it last knew of a leader.
    candidacies: u32,
}

impl ElectionTimer {
    pub fn new(settings: Settings) -> Self {
        Self { settings, deadline: Moment::MAX, last_leader: None, heard_at: None, candidacies: 0 }
    }

    pub fn deadline(&self) -> Moment {
        self.deadline
    }

    /// The preferred leader stands at once: if there is a leader already, a trial harms nobody.
    pub fn start(&mut self, now: Moment, random: &mut impl Rng) {
        self.restart(now, random);
        if self.settings.replica == self.settings.preferred_leader {
            self.deadline = now;
        }
    }

    pub fn restart(&mut self, now: Moment, random: &mut impl Rng) {
        self.deadline = now + self.settings.tuning.election_timeout + self.turn(random);
    }

    /// If it has to stand again, the vote may have been split, and must not be split in the same way.
    pub fn note_candidacy(&mut self, now: Moment, random: &mut impl Rng) {
        // A rival that has started again does not know who led, so both count their turns without.
        self.last_leader = None;
        self.restart(now, random);
        // Turns may be too close for a long link. Then chance decides, as in plain Raft.
        let most = self.settings.tuning.election_timeout * self.candidacies;
        if !most.is_zero() {
            self.deadline = self.deadline + random.random_range(Duration::ZERO..=most);
        }
        self.candidacies = TIMEOUTS_OF_CHANCE_MAX.min(self.candidacies + 1);
    }

    /// A trial is cheap, and is often ignored only because a peer's loyalty has yet to run out.
    pub fn retry_soon(&mut self, now: Moment, random: &mut impl Rng) {
        self.deadline = now + self.settings.tuning.heartbeat + self.jitter(random);
    }

    pub fn hear_leader(&mut self, leader: u8, now: Moment, random: &mut impl Rng) {
        self.last_leader = Some(leader);
        (self.heard_at, self.candidacies) = (Some(now), 0);
        self.restart(now, random);
    }

    pub fn forget_leader(&mut self) {
        self.heard_at = None;
    }

    /// If the leader was killed, both followers lose their links and need not wait out its
    /// silence. If only this link broke, the other follower stays loyal and nothing happens.
    pub fn handle_link_down(&mut self, peer: u8, now: Moment, random: &mut impl Rng) {
        if self.last_leader == Some(peer) && self.heard_at.take().is_some() {
            self.deadline = self.deadline.min(now + self.turn(random));
        }
    }

    pub fn leader(&self, now: Moment) -> Option<u8> {
        self.last_leader.filter(|_| self.heard_within(self.settings.tuning.election_timeout, now))
    }

    /// Loyalty ends a little before the timeout, as the other follower may have heard less.
    pub fn is_loyal(&self, now: Moment) -> bool {
        let tuning = &self.settings.tuning;
        self.heard_within(tuning.election_timeout.saturating_sub(tuning.heartbeat), now)
    }

    fn heard_within(&self, span: Duration, now: Moment) -> bool {
        self.heard_at.is_some_and(|heard_at| now.since(heard_at) < span)
    }

    /// Seats take turns, from the preferred one on, and the lost leader goes last.
    fn turn(&self, random: &mut impl Rng) -> Duration {
        let place = (0..SEATS as u8)
            .map(|step| (self.settings.preferred_leader + step) % SEATS as u8)
            .filter(|seat| Some(*seat) != self.last_leader)
            .take_while(|seat| *seat != self.settings.replica)
            .count();
        self.settings.tuning.election_stagger * place as u32 + self.jitter(random)
    }

    fn jitter(&self, random: &mut impl Rng) -> Duration {
        random.random_range(Duration::ZERO..=self.settings.tuning.election_stagger / 3)
    }
}
