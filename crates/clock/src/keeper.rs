//! A directory replica's part in cluster time: a [`Witness`] for each seat that it keeps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopwire_model::{Moment, NodeId, ReplicaId, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::walls::Walls;
use crate::witness::{Surroundings, Witness};
use crate::{Census, Motion, POLL_INTERVAL, PollId, Reading, Roster, SEATS, Testimony, WallOffset};

/// A keeper that has a seat waits this long before it asks for another, so that one with none is first.
const COURTESY: Duration = Duration::from_secs(1);
/// By then the seats of dead keepers count as silent, if time goes on at all.
const SILENCE_SHOWS_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub enum KeeperEvent {
    /// Ask the other [`Roster::keepers`] for their readings.
    Poll(PollId),
    /// Put this in the directory's log. It is asked for again if it gets lost.
    Propose(Motion),
}

#[derive(Debug)]
pub struct Keeper {
    me: ReplicaId,
    witnesses: BTreeMap<u8, Witness>,
    /// All its seats have shown a time together, since it was last a member with no seat.
    has_spoken: bool,
    walls: Walls,
    trusts_walls: bool,
    /// How many moves it has followed, and the seats that it may answer for since.
    moves: u64,
    keeps: [bool; SEATS],
    /// The highest that it has testified to, in case its monotonic clock should ever go back.
    shown: [Time; SEATS],
    next_acknowledgement: Moment,
    gone: BTreeSet<NodeId>,
    /// `None` while no seat is open to it.
    claim: Option<Claim>,
    random: ChaCha8Rng,
    events: VecDeque<KeeperEvent>,
}

/// A seat has been open to this keeper since that moment, and that count of grants.
#[derive(Debug)]
struct Claim {
    since: Moment,
    grants: u64,
    next_at: Moment,
}

impl Keeper {
    /// `seed` must differ each time a process starts. `trusts_walls` is the operator's word that a cold
    /// start may follow the wall clocks over a long outage.
    pub fn new(me: ReplicaId, seed: u64, trusts_walls: bool) -> Self {
        let (witnesses, walls, claim, events) = Default::default();
        let (moves, keeps, shown, next_acknowledgement, gone) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            me,
            witnesses,
            has_spoken: false,
            walls,
            trusts_walls,
            moves,
            keeps,
            shown,
            next_acknowledgement,
            gone,
            claim,
            random,
            events,
        }
    }

    /// The answer to a poll. A seat that is silent has none.
    pub fn readings(&self, now: Moment) -> Vec<Reading> {
        self.witnesses.values().filter_map(|witness| witness.reading(now)).collect()
    }

    /// A lease lets a witness tell the time for seconds without its log. It dates nothing for most
    /// of those, so that no work runs beyond [`Roster::dated_through`].
    pub fn testify(&mut self, now: Moment) -> Testimony {
        let mut shown = [None; SEATS];
        for reading in self.witnesses.values().filter_map(|witness| witness.dating_reading(now)) {
            let highest = &mut self.shown[usize::from(reading.seat)];
            *highest = reading.shown.max(*highest);
            shown[usize::from(reading.seat)] = Some(*highest);
        }
        Testimony { moves: self.moves, keeps: self.keeps, shown }
    }

    /// Whether it has spoken, and each seat that has shown a time still does, and will go on doing so.
    pub fn is_dependable(&self, now: Moment) -> bool {
        self.has_spoken && self.witnesses.values().all(|witness| !witness.has_faltered(now))
    }

    /// Whether it keeps a seat, and each that it keeps shows a time.
    pub fn is_speaking(&self, now: Moment) -> bool {
        !self.witnesses.is_empty() && self.witnesses.values().all(|it| it.reading(now).is_some())
    }

    /// What it would show if it had made the leap that it is about to make, if any.
    pub fn outlook(&self, roster: &Roster, now: Moment) -> Option<Time> {
        self.witnesses.values().filter_map(|witness| witness.outlook(roster, now)).max()
    }

    /// `None` unless most wall clocks agree, and it is in step with most witnesses.
    pub fn wall_offset(&self) -> Option<WallOffset> {
        self.witnesses.values().find_map(Witness::wall_offset)
    }

    pub fn handle_readings(&mut self, poll: PollId, readings: &[Reading], now: Moment) {
        self.witnesses.values_mut().for_each(|it| it.handle_readings(poll, readings, now));
    }

    pub fn handle_wall(&mut self, node: NodeId, wall: Time, now: Moment) {
        self.walls.record(node, wall, now);
    }

    /// The operator's word that a machine will never run again, so this keeper may acknowledge moves
    /// in its name. A revocation is not enough: a revoked machine may only be paused.
    pub fn note_gone(&mut self, node: NodeId) {
        self.gone.insert(node);
    }

    /// `roster` holds committed motions only, and is `None` until the replica has caught up.
    pub fn advance(&mut self, now: Moment, roster: Option<(&Roster, &Census)>) {
        if let Some((roster, census)) = roster {
            self.follow(roster, now);
            // One that is leaving will get no seat again, and nobody counts on it.
            self.has_spoken &= !self.witnesses.is_empty() || !census.members.contains(&self.me);
            self.acknowledge_moves(roster, now);
            self.claim_a_seat(roster, census, now);
        }
        let (me, walls, trusts_walls) = (self.me.node, &self.walls, self.trusts_walls);
        let around =
            roster.map(|(roster, census)| Surroundings { me, roster, census, walls, trusts_walls });
        let first_new = self.events.len();
        for witness in self.witnesses.values_mut() {
            witness.advance(now, around, &mut self.events);
        }
        for place in first_new..self.events.len() {
            if let KeeperEvent::Poll(poll) = self.events[place] {
                self.handle_readings(poll, &self.readings(now), now);
            }
        }
        self.has_spoken = self.has_spoken || self.is_speaking(now);
    }

    /// Seats are claimed as the roster changes, which it does many times a second.
    pub fn next_wakeup(&self) -> Moment {
        self.witnesses.values().map(Witness::next_wakeup).min().unwrap_or(Moment::MAX)
    }

    pub fn poll_event(&mut self) -> Option<KeeperEvent> {
        self.events.pop_front()
    }

    fn follow(&mut self, roster: &Roster, now: Moment) {
        self.moves = roster.moves;
        self.keeps = roster.seats.map(|seat| seat.keeper == self.me && seat.released_by.is_none());
        self.witnesses.retain(|&seat, _| roster.seats_of(self.me).any(|own| own == seat));
        for seat in roster.seats_of(self.me) {
            let random = &mut self.random;
            self.witnesses.entry(seat).or_insert_with(|| {
                self.claim = None;
                Witness::new(seat, random.random(), now)
            });
        }
    }

    fn acknowledge_moves(&mut self, roster: &Roster, now: Moment) {
        if now < self.next_acknowledgement {
            return;
        }
        let awaited = roster.seats.iter().filter_map(|seat| seat.released_by);
        let gone = awaited.filter(|last| self.gone.contains(&last.node));
        for motion in gone.chain([self.me]).filter_map(|by| roster.acknowledgement(by)) {
            self.next_acknowledgement = now + POLL_INTERVAL;
            self.events.push_back(KeeperEvent::Propose(motion));
        }
    }

    fn claim_a_seat(&mut self, roster: &Roster, census: &Census, now: Moment) {
        let Some(seat) = roster.seat_open_to(self.me, census) else {
            self.claim = None;
            return;
        };
        let next_at = now + COURTESY * self.witnesses.len() as u32;
        let claim = self.claim.get_or_insert(Claim { since: now, grants: roster.grants, next_at });
        let is_spare = roster.has_done_without(seat, claim.grants)
            || now >= claim.since + SILENCE_SHOWS_WITHIN;
        if is_spare && now >= claim.next_at {
            claim.next_at = now + POLL_INTERVAL;
            self.events.push_back(KeeperEvent::Propose(roster.motion_to_move(seat, self.me)));
        }
    }
}
