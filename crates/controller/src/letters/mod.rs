//! A leader delivers the letters in its outbox, as a client of a gateway on its own node.
//!
//! Nothing here is durable, and none of it bears on exactly once: a delivery destroys its letter,
//! so of two dispatchers with the same letter only one succeeds. A dispatcher decides only *when*.
//!
//! A timer goes once its time has passed. An immediate letter goes once it is the first of its
//! line and no pending vote could put another before it; a vote yet to be cast cannot, since the
//! letter's commit raised the closed timestamp. Both facts stay true, so a deposed leader does no harm.

mod agenda;
mod deliveries;
mod pacing;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::iter::successors;
use std::time::Duration;

use hopwire_model::letter::Line;
use hopwire_model::{Caller, ControllerId, HistoryId, Moment, ObjectId, Shares, StoreResult, Time};
use hopwire_protocol::{BlockedLetter, Counter, Failure};
use hopwire_task::timing::TICK;
use hopwire_task::{Delivery, Footprint, Local, Outputs, View};

use self::agenda::Agenda;
use self::deliveries::{Deliveries, Obstacle};
use self::pacing::Pacing;
use crate::state::Vote;
use crate::state::outbox::{self, Outbox, Poster, Waiting};

/// Cluster time is only known a little way ahead.
const LOOK_AHEAD: Duration = Duration::from_secs(1);
/// In each round, so that no number of letters can make a heartbeat late.
const LOOKS_PER_TURN: usize = 256;
const BLOCKED_LISTED_MAX: usize = 20;

#[derive(Default)]
pub struct Dispatcher {
    /// Immediate letters, in the order in which they must arrive.
    lines: BTreeMap<Place, ObjectId>,
    /// Each line's letters by their posters, kept so that nothing need walk the lines.
    lengths: BTreeMap<Line, Shares<Poster>>,
    /// By the controller of the target, or else the one that the letter's delivery last lacked.
    rounds: BTreeMap<ControllerId, Round>,
    tried: Deliveries,
    pacing: Pacing,
    /// The first time that this leader could tell.
    took_over: Option<Time>,
}

/// A line, the transaction that sent the letter, and the letter's number in that transaction.
type Place = (Line, HistoryId, u16);

#[derive(Default)]
struct Round {
    /// When to look at each letter next. One that has gone, or must wait its turn, is then dropped.
    agenda: Agenda,
    out: BTreeMap<u64, Out>,
    /// Of those that are out, and have not stepped aside.
    shares: Shares<Poster>,
    /// Of those that have, since they are slow.
    slow: Shares<Poster>,
    /// After a delivery has found the controller, or the gateway, unable to take it.
    resume_at: Time,
}

struct Out {
    letter: ObjectId,
    poster: Poster,
    /// Its poster, unless it went out of turn.
    place_of: Poster,
    /// When it may step aside, or `None` if it has.
    slow_at: Option<Moment>,
}

impl Dispatcher {
    pub fn new(outbox: &Outbox, view: &View) -> Self {
        let mut dispatcher = Self::default();
        outbox.letters().for_each(|(letter, waiting)| dispatcher.add(letter, waiting, view));
        dispatcher
    }

    /// The letter has just been put in the outbox, or taken out. For a retry it is both, one after the other.
    pub fn handle_news(
        &mut self,
        letter: &ObjectId,
        waiting: &Waiting,
        outbox: &Outbox,
        view: &View,
    ) {
        if outbox.get(letter).is_some_and(|latest| latest.retries == waiting.retries) {
            return self.add(letter, waiting, view);
        }
        // The target's controller may have split since the letter was put on an agenda.
        let map = view.placement();
        for owner in successors(Some(map.owner_of_key(waiting.target)), |&it| map.parent(it)) {
            if let Some(round) = self.rounds.get_mut(&owner) {
                round.agenda.remove(first_look(waiting), letter.clone(), waiting.poster);
            }
        }
        self.tried.end(letter);
        let Some(place) = place(letter, waiting) else { return };
        if self.lines.remove(&place).is_some()
            && let Entry::Occupied(mut length) = self.lengths.entry(place.0)
        {
            length.get_mut().remove(&waiting.poster, 1);
            if length.get().total() == 0 {
                length.remove();
            }
        }
        if let Some(next) = first_in(&self.lines, place.0).cloned()
            && let Some(waiting) = outbox.get(&next)
        {
            self.add(&next, waiting, view);
        }
    }

    /// A letter that waited for this vote is on no agenda, and nothing else would bring it back.
    pub fn handle_resolved(
        &mut self,
        vote: &Vote,
        outbox: &Outbox,
        view: &View,
    ) -> StoreResult<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        for append in vote.appends().filter(|it| it.is_write && it.object().is_letter()) {
            if let Some(line) = outbox::line_sent_on(&append.claim()?)
                && let Some(first) = first_in(&self.lines, line).cloned()
                && self.tried.awaits_a_vote(&first)
                && let Some(waiting) = outbox.get(&first)
            {
                self.add(&first, waiting, view);
            }
        }
        Ok(())
    }

    fn add(&mut self, letter: &ObjectId, waiting: &Waiting, view: &View) {
        if let Some(place) = place(letter, waiting) {
            let posters = self.lengths.entry(place.0).or_default();
            let was_shared = posters.holder_count() > 1;
            if self.lines.insert(place, letter.clone()).is_none() {
                posters.add(&waiting.poster, 1);
            }
            let first = first_in(&self.lines, place.0).expect("it has this one").clone();
            let is_first = first == *letter;
            if posters.holder_count() > 1 && (is_first || !was_shared) {
                // The letters of a line all have one target.
                self.round(waiting, view).agenda.insert(first_look(waiting), first, Poster::SHARED);
            }
            if !is_first {
                return;
            }
        }
        self.round(waiting, view).agenda.insert(
            first_look(waiting),
            letter.clone(),
            waiting.poster,
        );
    }

    fn round(&mut self, waiting: &Waiting, view: &View) -> &mut Round {
        self.rounds.entry(view.placement().owner_of_key(waiting.target)).or_default()
    }

    pub fn charge(&mut self, poster: &Caller, fuel: u64, view: &View) {
        self.pacing.charge(poster, fuel, view);
    }

    /// Whatever the answer, only the state machine can say that a letter is done with. Returns the
    /// letter if its delivery was settled.
    pub fn handle_answer(
        &mut self,
        me: ControllerId,
        serial: u64,
        result: Result<(), Failure>,
        view: &View,
        out: &mut Outputs,
    ) -> Option<ObjectId> {
        let ended = self.rounds.iter_mut().find_map(|(&controller, round)| {
            let Out { letter, poster, place_of, slow_at } = round.out.remove(&serial)?;
            if slow_at.is_some() { &mut round.shares } else { &mut round.slow }
                .remove(&place_of, 1);
            Some((controller, letter, poster))
        });
        let (controller, letter, poster) = ended?;
        let settled = result.is_ok().then(|| letter.clone());
        self.tried.note_answer(&letter, &result, view.now);
        let now = view.passed_time().unwrap_or_default();
        let again_at = now + view.timing.resend_after;
        let (lacked, resume_at) = match result {
            Err(Failure::Overloaded(lacked) | Failure::DiskFull(lacked)) => (lacked, again_at),
            Err(Failure::Splitting(lacked)) => (Some(lacked), again_at),
            // That is its poster's trouble alone.
            Err(Failure::OverMemoryShare(_) | Failure::OverDiskShare(_)) => {
                self.pacing.hold(poster, view.now + view.timing.resend_after);
                (None, Time::default())
            }
            Err(Failure::Unreachable(lacked)) => {
                out.count(Counter::DeliveryFailed);
                (Some(lacked), now + view.timing.relaunch_after)
            }
            Err(_) => {
                out.count(Counter::DeliveryFailed);
                (None, Time::default())
            }
            Ok(()) => {
                out.count(Counter::DeliverySettled);
                (None, Time::default())
            }
        };
        // It waits with the others that need what it lacked. Every letter needs this controller.
        let lacked = lacked.filter(|&lacked| lacked != me);
        let round = self.rounds.entry(lacked.unwrap_or(controller)).or_default();
        round.agenda.insert(again_at, letter, poster);
        round.resume_at = round.resume_at.max(resume_at);
        settled
    }

    /// Begins the deliveries that are due.
    pub fn set_out(&mut self, from: ControllerId, outbox: &Outbox, view: &View, out: &mut Outputs) {
        self.rounds.retain(|_, round| !round.agenda.is_empty() || !round.out.is_empty());
        self.pacing.release_due(view);
        let Some(now) = view.passed_time() else { return };
        let took_over = *self.took_over.get_or_insert(now);
        for round in self.rounds.values_mut() {
            round.set_slow_aside(view);
            for _ in 0..LOOKS_PER_TURN {
                let Some((letter, place_of)) = round.pop_due(now, &self.pacing, view) else {
                    break;
                };
                let Some(waiting) = outbox.get(&letter) else { continue };
                // The answer to an earlier try has put it here, before the time of this one.
                if waiting.retries > 0 && first_look(waiting) > now {
                    round.agenda.insert(first_look(waiting), letter, waiting.poster);
                    continue;
                }
                let line = place(&letter, waiting).map(|(line, ..)| line);
                let is_behind =
                    line.is_some_and(|line| first_in(&self.lines, line) != Some(&letter));
                let posters = line.and_then(|line| self.lengths.get(&line));
                let shared = posters.filter(|posters| posters.holder_count() > 1);
                // The first of a shared line is watched, and goes out of turn if its poster is held
                // back and another on the line is not.
                if place_of == Poster::SHARED {
                    let Some(posters) = shared.filter(|_| !is_behind) else { continue };
                    round.agenda.insert(now + view.timing.relaunch_after, letter.clone(), place_of);
                    let is_held = self.pacing.holds(waiting.poster) && !self.tried.is_out(&letter);
                    if !is_held || !self.pacing.lets_go_for(posters, view) {
                        continue;
                    }
                }
                if is_behind || self.tried.is_out(&letter) {
                    continue;
                }
                // With a catalog that is behind, an older version would be asked to deliver it.
                if view.catalog().program(waiting.program).is_none() {
                    self.tried.note_wait(&letter, Obstacle::UnknownProgram, view.now);
                    out.count(Counter::LetterWaited);
                    round.agenda.insert(now + TICK, letter, waiting.poster);
                    continue;
                }
                if line.is_some_and(|line| outbox.may_be_overtaken(line, waiting.sent)) {
                    self.tried.note_wait(&letter, Obstacle::EarlierVote, view.now);
                    out.count(Counter::LetterWaited);
                    continue;
                }
                let delivery = Delivery {
                    letter: letter.clone(),
                    retries: waiting.retries,
                    timeout: self.tried.begin(&letter, took_over.since(first_look(waiting)), view),
                    not_before: waiting.due.unwrap_or_default(),
                    holds_up_others: shared.is_some(),
                };
                let serial = view.serial();
                out.tell(Local::Deliver { from, serial, delivery });
                // By then a node that met silence has found a whole controller to be lost.
                let slow_at = Some(view.now + 2 * view.timing.relaunch_after);
                round.out.insert(serial, Out { letter, poster: waiting.poster, place_of, slow_at });
                round.shares.add(&place_of, 1);
            }
        }
    }

    /// How many letters have had their turn for too long, and the oldest of them.
    pub fn blocked(
        &self,
        outbox: &Outbox,
        patience: Duration,
        now: Moment,
    ) -> (u32, Vec<BlockedLetter>) {
        let behind = |letter: &ObjectId| {
            let place = outbox.get(letter).and_then(|waiting| place(letter, waiting));
            place.map_or(0, |place| {
                // It was first when it was tried, so few can be before it.
                let up_to_it = self.lines.range((place.0, HistoryId::default(), 0)..=place).count();
                self.lengths.get(&place.0).map_or(0, |length| length.total() - up_to_it)
            })
        };
        self.tried.blocked((patience, BLOCKED_LISTED_MAX), behind, now)
    }

    /// The time that must pass before it has more to do.
    pub fn next_look(&self, view: &View) -> Option<Time> {
        let next = self.rounds.values().filter_map(|it| it.next_look(&self.pacing, view)).min()?;
        Some(view.passed_time().map_or(next, |passed| next.min(passed + LOOK_AHEAD)))
    }

    /// When a poster that is held back is next looked at.
    pub fn next_wakeup(&self) -> Moment {
        self.pacing.next_wakeup()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        self.pacing.measure(footprint);
        footprint.extend([
            ("letters in lines", self.lines.len()),
            ("lines", self.lengths.len()),
            ("letters tried", self.tried.count()),
            ("deliveries", self.rounds.values().map(|round| round.out.len()).sum()),
            ("letters on agendas", self.rounds.values().map(|round| round.agenda.letters()).sum()),
        ]);
    }
}

impl Round {
    /// A try that has met silence may last for its whole timeout, while later ones would learn of the
    /// loss at once. So slow ones move to as many places again, which are shared out in the same way.
    fn set_slow_aside(&mut self, view: &View) {
        let is_slow = |out: &&mut Out| out.slow_at.is_none_or(|slow_at| slow_at <= view.now);
        for Out { place_of, slow_at, .. } in self.out.values_mut().take_while(is_slow) {
            let has_place = self.slow.of(place_of) + self.slow.total() < view.limits.deliveries;
            if has_place && slow_at.take().is_some() {
                self.shares.remove(place_of, 1);
                self.slow.add(place_of, 1);
            }
        }
    }

    fn next_look(&self, pacing: &Pacing, view: &View) -> Option<Time> {
        if self.out.len() >= view.limits.deliveries + view.limits.spare_deliveries
            || view.catalog().is_closed()
        {
            return None;
        }
        let time = self.agenda.next_time(|poster| may_go(poster, &self.shares, pacing, view))?;
        Some(self.resume_at.max(time))
    }

    /// A letter, and whose turn it was.
    fn pop_due(&mut self, now: Time, pacing: &Pacing, view: &View) -> Option<(ObjectId, Poster)> {
        if self.next_look(pacing, view)? > now {
            return None;
        }
        self.agenda.pop_due(now, |poster| may_go(poster, &self.shares, pacing, view))
    }
}

/// A delivery may keep its place for minutes, so no caller takes more places than it leaves free. One
/// that has none may have a spare one.
fn may_go(poster: Poster, out: &Shares<Poster>, pacing: &Pacing, view: &View) -> bool {
    let own = out.of(&poster);
    (own == 0 || own + out.total() < view.limits.deliveries) && !pacing.holds(poster)
}

fn first_look(waiting: &Waiting) -> Time {
    waiting.due.map_or(waiting.sent.time, |due| due.max(waiting.sent.time))
}

/// `None` for a timer.
fn place(letter: &ObjectId, waiting: &Waiting) -> Option<Place> {
    let address = letter.letter_address().filter(|_| waiting.due.is_none())?;
    Some((waiting.adopted.map_or(address.line, |it| it.line), waiting.sent, address.number))
}

fn first_in(lines: &BTreeMap<Place, ObjectId>, line: Line) -> Option<&ObjectId> {
    let (place, letter) = lines.range((line, HistoryId::default(), 0)..).next()?;
    (place.0 == line).then_some(letter)
}
