//! What a lane knows of one object or key, what it holds of it, and who needs it.

use std::time::Duration;

use hopwire_model::{ControllerId, Moment, Time, Version};

use super::timeline::Timeline;
use super::users::Users;
use super::versions::Versions;
use crate::Reservation;
use crate::lane::Ticket;

pub struct Slot {
    pub owner: ControllerId,
    pub versions: Option<Versions>,
    /// Only once a transaction has read its recent past.
    pub timeline: Option<Box<Timeline>>,
    pub held: Option<Reservation>,
    asked: Option<Asked>,
    /// The number of the last message that gave something up. A grant made before the leader heard
    /// that is void.
    lowered_in: u64,
    pub users: Users,
    /// How many of them are in a vote for which no client waits any more.
    pub abandoned: usize,
    /// Those of them that wait for a grant of it.
    pub waiters: Vec<Ticket>,
    /// One of them, or of those since it last had none, has needed it for itself.
    pub is_possessed: bool,
    /// Some user has found `held` too weak.
    pub is_short: bool,
    pub is_changed: bool,
    /// When it is to be renewed or, if nobody needs it, forgotten.
    pub due: Moment,
    /// The number of the alarm that was set for then.
    pub alarm: u64,
    /// Until then a replica's copy is probably older than what is here.
    pub trusted_until: Moment,
    /// As far as the lane has asked for that.
    pub marked_until: Moment,
    /// How many users it has had, and since when it has had none.
    uses: u32,
    idle_since: Option<Moment>,
    newest_user: Ticket,
    has_skipped_renewal: bool,
}

struct Asked {
    wanted: Reservation,
    number: u64,
    is_answered: bool,
}

/// What a grant says of an object, in the light of how the lane's batches have fared since.
pub enum Basis {
    Committed(Version),
    /// The version that the batch of this date will leave, and the one that the leader had committed.
    Voting(Time, Version, Version),
    /// The leader may have lacked the outcomes of batches that have committed.
    Lagging(Version),
}

/// What the leader must be told.
pub enum News {
    Ask { wanted: Reservation, is_renewal: bool },
    Release,
}

impl Slot {
    pub fn new(owner: ControllerId) -> Self {
        Self {
            owner,
            versions: None,
            timeline: None,
            held: None,
            asked: None,
            lowered_in: 0,
            users: Users::default(),
            abandoned: 0,
            waiters: Vec::new(),
            is_possessed: false,
            is_short: false,
            is_changed: false,
            due: Moment::default(),
            alarm: 0,
            trusted_until: Moment::default(),
            marked_until: Moment::default(),
            uses: 0,
            idle_since: None,
            newest_user: 0,
            has_skipped_renewal: false,
        }
    }

    pub fn covers(&self, need: &Reservation) -> bool {
        self.held.as_ref().is_some_and(|held| held.covers(need))
    }

    pub fn is_unused(&self) -> bool {
        self.users.count() == 0 && self.held.is_none() && self.asked.is_none()
    }

    pub fn note_new_user(&mut self, ticket: Ticket) {
        (self.uses, self.idle_since) = (self.uses.saturating_add(1), None);
        self.newest_user = self.newest_user.max(ticket);
    }

    /// What only batches in the vote need is held for them, and will most likely be released before
    /// its reservation lapses. So it does without one renewal. Those from `unvoted` on may be in no vote.
    pub fn skips_renewal(&mut self, unvoted: Ticket) -> bool {
        let is_voting = self.users.count() > 0 && self.newest_user < unvoted;
        self.has_skipped_renewal = is_voting && self.held.is_some() && !self.has_skipped_renewal;
        self.has_skipped_renewal
    }

    pub fn is_possessive(&self, need: &Reservation) -> bool {
        let is_possessive = |versions: &Versions| need.is_possessive(&versions.latest);
        self.versions.as_ref().map_or(*need == Reservation::Exclusive, is_possessive)
    }

    /// Whether two users each need it for themselves.
    pub fn is_hot(&self) -> bool {
        self.users.are_rivals(self.versions.as_ref().map(|versions| &versions.latest))
    }

    fn wanted(&self) -> Option<Reservation> {
        if self.users.count() == self.abandoned {
            return None;
        }
        Some(self.users.sum(self.versions.as_ref().map(|versions| &versions.latest)))
    }

    /// An object that is read again and again stays reserved in between. A release would often cross
    /// the next gateway's request on its way, which costs that transaction half a round trip.
    fn lingering(&mut self, linger: Duration, now: Moment) -> Option<Reservation> {
        let is_recent = now < *self.idle_since.get_or_insert(now) + linger;
        self.held.clone().filter(|held| *held == Reservation::READ && self.uses > 1 && is_recent)
    }

    /// What message `number` must say of it, if anything.
    pub fn review(&mut self, number: u64, linger: Duration, now: Moment) -> Option<News> {
        let is_due = now >= self.due;
        let is_short = std::mem::take(&mut self.is_short);
        let Some(wanted) = self.wanted().or_else(|| self.lingering(linger, now)) else {
            self.timeline = None;
            let was_reserved = self.held.take().is_some() | self.asked.take().is_some();
            self.lowered_in = if was_reserved { number } else { self.lowered_in };
            return was_reserved.then_some(News::Release);
        };
        let asked = self.asked.as_mut().map(|asked| &mut asked.wanted);
        let lower = |reservation: &mut Reservation| reservation.limit_to(&wanted);
        let is_lowered = self.held.as_mut().is_some_and(lower) | asked.is_some_and(lower);
        let is_on_its_way = self
            .asked
            .as_ref()
            .is_some_and(|asked| !asked.is_answered && asked.wanted.covers(&wanted));
        if !is_lowered && !is_due && (!is_short || is_on_its_way) {
            return None;
        }
        self.lowered_in = if is_lowered { number } else { self.lowered_in };
        // An allowance gets used up, so it is granted afresh each time.
        let is_renewal = wanted.allowances().is_empty() && self.covers(&wanted);
        self.asked = Some(Asked { wanted: wanted.clone(), number, is_answered: is_renewal });
        Some(News::Ask { wanted, is_renewal })
    }

    /// Returns whether the grant counts.
    pub fn take_grant(&mut self, mut granted: Reservation, basis: Basis, heard: u64) -> bool {
        if heard < self.lowered_in {
            return false;
        }
        if let Some(asked) = &mut self.asked {
            asked.is_answered |= heard >= asked.number || granted.covers(&asked.wanted);
        }
        // If somebody else has changed it, the grant does not say when, and the timeline ends.
        match (&mut self.versions, basis) {
            (Some(versions), Basis::Committed(version)) => {
                self.timeline.take_if(|_| version != versions.committed);
                versions.rebase(version);
            }
            (Some(versions), Basis::Voting(date, left, _)) => {
                self.timeline.take_if(|_| left != *versions.through(date));
                versions.take_adds_of_others(date, &left);
            }
            (Some(_), Basis::Lagging(_)) => {}
            (None, Basis::Committed(it) | Basis::Voting(.., it) | Basis::Lagging(it)) => {
                self.versions = Some(Versions::new(it));
            }
        }
        let undecided = self.versions.iter().flat_map(Versions::undecided_adds);
        undecided.for_each(|(index, delta)| granted.spend(index, delta));
        self.held = Some(granted);
        true
    }

    pub fn move_to(&mut self, owner: ControllerId) {
        (self.owner, self.held, self.asked, self.lowered_in) = (owner, None, None, 0);
        self.is_short = true;
    }

    /// The leader does not have the reservation that the lane believed in.
    pub fn void(&mut self) {
        if self.held.take().is_some() {
            let wanted = Reservation::READ;
            self.asked = Some(Asked { wanted, number: 0, is_answered: true });
        }
    }
}
