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

use std::collections::BTreeMap;
use std::iter::successors;
use std::time::Duration;

use hopwire_model::letter::Line;
use hopwire_model::{ControllerId, HistoryId, Moment, ObjectId, Time};
use hopwire_protocol::{BlockedLetter, Counter, Failure};
use hopwire_task::timing::TICK;
use hopwire_task::{Footprint, Local, Outputs, View};

use self::agenda::Agenda;
use self::deliveries::{Deliveries, Obstacle};
use crate::state::StateMachine;
use crate::state::outbox::{self, Outbox, Poster, Waiting};

/// Cluster time is only known a little way ahead.
const LOOK_AHEAD: Duration = Duration::from_secs(1);
const BLOCKED_LISTED_MAX: usize = 20;

#[derive(Default)]
pub struct Dispatcher {
    /// Immediate letters, in the order in which they must arrive.
    lines: BTreeMap<Place, ObjectId>,
    /// By the controller of the target.
    rounds: BTreeMap<ControllerId, Round>,
    tried: Deliveries,
}

/// A line, the transaction that sent the letter, and the letter's number in that transaction.
type Place = (Line, HistoryId, u16);

#[derive(Default)]
struct Round {
    /// When to look at each letter next. One that has gone, or must wait its turn, is then dropped.
    agenda: Agenda,
    out: BTreeMap<u64, (ObjectId, Poster)>,
    /// After the gateway has said that it is overloaded.
    resume_at: Time,
}

impl Dispatcher {
    pub fn new(outbox: &Outbox, view: &View) -> Self {
        let mut dispatcher = Self::default();
        outbox.letters().for_each(|(letter, waiting)| dispatcher.add(letter, waiting, view));
        dispatcher
    }

    /// The letter has just been put in the outbox, or taken out.
    pub fn handle_news(
        &mut self,
        letter: &ObjectId,
        waiting: &Waiting,
        outbox: &Outbox,
        view: &View,
    ) {
        if outbox.get(letter).is_some() {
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
        self.lines.remove(&place);
        if let Some(next) = first_in(&self.lines, place.0).cloned()
            && let Some(waiting) = outbox.get(&next)
        {
            self.add(&next, waiting, view);
        }
    }

    fn add(&mut self, letter: &ObjectId, waiting: &Waiting, view: &View) {
        self.lines.extend(place(letter, waiting).map(|place| (place, letter.clone())));
        self.round(waiting, view).agenda.insert(
            first_look(waiting),
            letter.clone(),
            waiting.poster,
        );
    }

    fn round(&mut self, waiting: &Waiting, view: &View) -> &mut Round {
        self.rounds.entry(view.placement().owner_of_key(waiting.target)).or_default()
    }

    /// Whatever the answer, only the state machine can say that a letter is done with.
    pub fn handle_answer(
        &mut self,
        serial: u64,
        result: Result<(), Failure>,
        view: &View,
        out: &mut Outputs,
    ) {
        let again_at = view.passed_time().unwrap_or_default() + view.timing.resend_after;
        for round in self.rounds.values_mut() {
            let Some((letter, poster)) = round.out.remove(&serial) else { continue };
            if let Err(failure) = &result {
                self.tried.note_failure(&letter, failure, view.now);
            }
            round.agenda.insert(again_at, letter, poster);
            match result {
                Err(Failure::Overloaded(_) | Failure::DiskFull(_)) => round.resume_at = again_at,
                Err(_) => out.count(Counter::DeliveryFailed),
                Ok(()) => out.count(Counter::DeliverySettled),
            }
        }
    }

    /// Begins the deliveries that are due.
    pub fn set_out(
        &mut self,
        from: ControllerId,
        state: &StateMachine,
        view: &View,
        out: &mut Outputs,
    ) {
        self.rounds.retain(|_, round| round.agenda.next_time().is_some() || !round.out.is_empty());
        for round in self.rounds.values_mut() {
            let Some(now) = view.passed_time() else { break };
            while round.next_look(view).is_some_and(|time| time <= now) {
                let Some(letter) = round.agenda.pop_due(now) else { break };
                let Some(waiting) = state.outbox().get(&letter) else { continue };
                let line = place(&letter, waiting).map(|(line, ..)| line);
                let is_behind =
                    line.is_some_and(|line| first_in(&self.lines, line) != Some(&letter));
                if is_behind || round.out.values().any(|(sent, _)| *sent == letter) {
                    continue;
                }
                // With a catalog that is behind, an older version would be asked to deliver it.
                let obstacle = if view.catalog().program(waiting.program).is_none() {
                    Some(Obstacle::UnknownProgram)
                } else {
                    let line = line.filter(|&line| may_be_overtaken(line, waiting.sent, state));
                    line.map(|_| Obstacle::EarlierVote)
                };
                if let Some(obstacle) = obstacle {
                    self.tried.note_wait(&letter, obstacle, view.now);
                    out.count(Counter::LetterWaited);
                    round.agenda.insert(now + TICK, letter, waiting.poster);
                    continue;
                }
                let (serial, timeout) = (view.serial(), self.tried.begin(&letter, view));
                out.tell(Local::Deliver { from, serial, letter: letter.clone(), timeout });
                round.out.insert(serial, (letter, waiting.poster));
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
            let line =
                |place: Place| self.lines.range(place..).take_while(move |(p, _)| p.0 == place.0);
            place.into_iter().flat_map(line).skip(1).count()
        };
        self.tried.blocked((patience, BLOCKED_LISTED_MAX), behind, now)
    }

    /// The time that must pass before it has more to do.
    pub fn next_look(&self, view: &View) -> Option<Time> {
        let next = self.rounds.values().filter_map(|round| round.next_look(view)).min()?;
        Some(view.passed_time().map_or(next, |passed| next.min(passed + LOOK_AHEAD)))
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("letters in lines", self.lines.len()),
            ("letters tried", self.tried.count()),
            ("deliveries", self.rounds.values().map(|round| round.out.len()).sum()),
            ("letters on agendas", self.rounds.values().map(|round| round.agenda.letters()).sum()),
        ]);
    }
}

impl Round {
    fn next_look(&self, view: &View) -> Option<Time> {
        let may_go = self.out.len() < view.limits.deliveries && !view.catalog().is_closed();
        let time = self.agenda.next_time().filter(|_| may_go)?;
        Some(self.resume_at.max(time))
    }
}

fn first_look(waiting: &Waiting) -> Time {
    waiting.due.map_or(waiting.sent.time, |due| due.max(waiting.sent.time))
}

/// `None` for a timer.
fn place(letter: &ObjectId, waiting: &Waiting) -> Option<Place> {
    let address = letter.letter_address().filter(|_| waiting.due.is_none())?;
    Some((address.line, waiting.sent, address.number))
}

fn first_in(lines: &BTreeMap<Place, ObjectId>, line: Line) -> Option<&ObjectId> {
    let (place, letter) = lines.range((line, HistoryId::default(), 0)..).next()?;
    (place.0 == line).then_some(letter)
}

/// Whether a pending vote could yet send a letter on `line` before the transaction `sent`.
fn may_be_overtaken(line: Line, sent: HistoryId, state: &StateMachine) -> bool {
    let votes = state.pending().values().map(|pending| &pending.vote);
    let earlier = votes.filter(|vote| vote.proposal <= sent.time);
    let sent = earlier.flat_map(|vote| vote.appends()).filter(|claim| outbox::sends(claim));
    sent.filter_map(|claim| claim.object.letter_address()).any(|address| address.line == line)
}
