//! A leader delivers the letters in its outbox, as a client of a gateway on its own node.
//!
//! Nothing here is durable, and none of it bears on exactly once: a delivery destroys its letter,
//! so of two dispatchers with the same letter only one succeeds. A dispatcher decides only *when*.
//!
//! A timer goes once its time has passed. An immediate letter goes once it is the first of its
//! line and no pending vote could put another before it; a vote yet to be cast cannot, since the
//! letter's commit raised the closed timestamp. Both facts stay true, so a deposed leader does no harm.
//!
//! The letters of a long line do not wait to be first. Each *follows* the one before it to their program's
//! lane, and names it. The lane keeps them in that order, and commits many in one batch.

mod agenda;
mod deliveries;
mod lines;
mod pacing;
mod round;
mod windows;

use std::collections::BTreeMap;
use std::iter::successors;
use std::time::Duration;

use hopwire_lane::InLine;
use hopwire_model::letter::delivery;
use hopwire_model::{Caller, ControllerId, Moment, ObjectId, Revision, StoreResult, Time};
use hopwire_protocol::{BlockedLetter, Counter, Failure};
use hopwire_task::timing::TICK;
use hopwire_task::{Delivery, Footprint, Local, Outputs, View};

use self::deliveries::{Deliveries, Obstacle};
use self::lines::{Lines, place};
use self::round::{Out, Posters, Round};
use crate::state::Vote;
use crate::state::outbox::{self, Outbox, Poster, Waiting};

/// Cluster time is only known a little way ahead.
const LOOK_AHEAD: Duration = Duration::from_secs(1);
/// In each round, so that no number of letters can make a heartbeat late.
const LOOKS_PER_TURN: usize = 256;
const BLOCKED_LISTED_MAX: usize = 20;

#[derive(Default)]
pub struct Dispatcher {
    lines: Lines,
    /// By the controller of the target, or else the one that the letter's delivery last lacked.
    rounds: BTreeMap<ControllerId, Round>,
    tried: Deliveries,
    posters: Posters,
    /// The first time that this leader could tell.
    took_over: Option<Time>,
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
        let turn_came = self.tried.end(letter);
        let Some(place) = place(letter, waiting) else { return };
        let was_prompt =
            turn_came.is_some_and(|at| view.now < at + view.timing.delivery_timeout / 2);
        self.lines.remove(place, waiting.poster, was_prompt);
        // If a letter is cancelled, the next may now follow another.
        let next = self.lines.after(place).cloned();
        let first = self.lines.first(place.0).filter(|&it| Some(it) != next.as_ref()).cloned();
        for letter in first.into_iter().chain(next) {
            if let Some(waiting) = outbox.get(&letter) {
                self.add(&letter, waiting, view);
            }
        }
    }

    /// A letter that waited for this vote is on no agenda, and nothing else would bring it back.
    pub fn handle_resolved(
        &mut self,
        vote: &Vote,
        outbox: &Outbox,
        view: &View,
    ) -> StoreResult<()> {
        if self.lines.count() == 0 {
            return Ok(());
        }
        for append in vote.appends().filter(|it| it.is_write && it.object().is_letter()) {
            if let Some(line) = outbox::line_sent_on(&append.claim()?)
                && let Some(first) = self.lines.first(line).cloned()
                && self.tried.awaits_a_vote(&first)
                && let Some(waiting) = outbox.get(&first)
            {
                self.add(&first, waiting, view);
            }
        }
        Ok(())
    }

    fn add(&mut self, letter: &ObjectId, waiting: &Waiting, view: &View) {
        let time = first_look(waiting);
        if let Some(place) = place(letter, waiting) {
            let was_shared = self.lines.shared(place.0).is_some();
            self.lines.insert(place, letter, waiting.poster);
            let ahead = self.lines.before(place);
            let may_go = ahead.is_none_or(|ahead| self.tried.may_be_followed(ahead));
            if self.lines.shared(place.0).is_some() && (ahead.is_none() || !was_shared) {
                let first = self.lines.first(place.0).expect("it has this one").clone();
                // The letters of a line all have one target.
                self.round(waiting, view).agenda.insert(time, first, Poster::SHARED);
            }
            if !may_go {
                return;
            }
        }
        self.round(waiting, view).agenda.insert(time, letter.clone(), waiting.poster);
    }

    fn round(&mut self, waiting: &Waiting, view: &View) -> &mut Round {
        self.rounds.entry(view.placement().owner_of_key(waiting.target)).or_default()
    }

    pub fn charge(&mut self, poster: &Caller, fuel: u64, view: &View) {
        self.posters.pacing.charge(poster, fuel, view);
    }

    pub fn note_long_run(&mut self, letter: &ObjectId, fuel: u64, outbox: &Outbox) {
        if let Some((line, ..)) = outbox.get(letter).and_then(|waiting| place(letter, waiting)) {
            self.lines.note_long_run(line, fuel);
        }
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
            Some((controller, round.end(serial, result.is_ok(), &mut self.posters.windows, view)?))
        });
        let (controller, Out { letter, poster, is_follower, is_earned, .. }) = ended?;
        let settled = result.is_ok().then(|| letter.clone());
        match result {
            // The fault was probably with a letter ahead, and its own turn is still to come.
            Err(_) if is_follower => _ = self.tried.end(&letter),
            _ => self.tried.note_answer(&letter, &result, view.now),
        }
        let now = view.passed_time().unwrap_or_default();
        let again_at = now + view.timing.resend_after;
        let (lacked, resume_at) = match result {
            // Its poster's window has shrunk for that, and nobody else need wait.
            Err(Failure::Overloaded(_)) if is_earned => (None, Time::default()),
            Err(Failure::Overloaded(lacked) | Failure::DiskFull(lacked)) => (lacked, again_at),
            Err(Failure::Splitting(lacked)) => (Some(lacked), again_at),
            // That is its poster's trouble alone.
            Err(Failure::OverMemoryShare(_) | Failure::OverDiskShare(_)) => {
                self.posters.pacing.hold(poster, view.now + view.timing.resend_after);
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

    /// Begins the deliveries that are due. `revision_of` reads a letter's latest revision.
    pub fn set_out(
        &mut self,
        from: ControllerId,
        outbox: &Outbox,
        mut revision_of: impl FnMut(&ObjectId) -> Option<Revision>,
        view: &View,
        out: &mut Outputs,
    ) {
        self.rounds.retain(|_, round| !round.is_empty());
        self.posters.pacing.release_due(view);
        self.posters.windows.forget(view.now);
        let Some(now) = view.passed_time() else { return };
        self.took_over.get_or_insert(now);
        let mut rounds = std::mem::take(&mut self.rounds);
        for round in rounds.values_mut() {
            round.set_slow_aside(view);
            for _ in 0..LOOKS_PER_TURN {
                let Some((letter, place_of)) = round.pop_due(now, &self.posters, view) else {
                    break;
                };
                let Some(waiting) = outbox.get(&letter) else { continue };
                // Its refusal was slow to commit, or the answer to an earlier try has put it here.
                let retry =
                    (waiting.retries > 0).then(|| retry_time(waiting, revision_of(&letter)));
                if let Some(time) = retry.filter(|&time| time > now) {
                    round.agenda.insert(time, letter, waiting.poster);
                    continue;
                }
                let look = Look { letter, waiting, place_of, now };
                if self.may_go(&look, round, outbox, view, out) {
                    let (serial, delivery) = self.begin(look, round, outbox, view, out);
                    out.tell(Local::Deliver { from, serial, delivery });
                }
            }
        }
        self.rounds = rounds;
    }

    /// If not, the letter goes back on the agenda, unless something else will bring it there.
    fn may_go(
        &mut self,
        &Look { ref letter, waiting, place_of, now }: &Look,
        round: &mut Round,
        outbox: &Outbox,
        view: &View,
        out: &mut Outputs,
    ) -> bool {
        let mut look_again = |time, poster| round.agenda.insert(time, letter.clone(), poster);
        let place = place(letter, waiting);
        let ahead = place.and_then(|place| self.lines.before(place));
        // The first of a shared line is watched, and goes out of turn if its poster is held
        // back and another on the line is not.
        if place_of == Poster::SHARED {
            let shared = place.and_then(|(line, ..)| self.lines.shared(line));
            let Some(posters) = shared.filter(|_| ahead.is_none()) else { return false };
            look_again(now + view.timing.relaunch_after, place_of);
            let pacing = &mut self.posters.pacing;
            let is_held = pacing.holds(waiting.poster) && !self.tried.is_out(letter);
            if !is_held || !pacing.lets_go_for(posters, view) {
                return false;
            }
        }
        // Once the first has failed, followers would run in vain, and take the places that it needs.
        let may_follow = |ahead| {
            let leader = place.and_then(|place| self.lines.leader(place));
            waiting.adopted.is_none()
                && self.tried.may_be_followed(ahead)
                && leader.is_some_and(|leader| self.tried.may_be_followed(leader))
        };
        if !ahead.is_none_or(may_follow) || self.tried.is_out(letter) {
            return false;
        }
        // With a catalog that is behind, an older version would be asked to deliver it.
        let is_unknown = view.catalog().program(waiting.program).is_none();
        let may_be_overtaken = place.is_some_and(|it| outbox.may_be_overtaken(it.0, waiting.sent));
        if self.tried.is_just_settled(letter, view) {
            look_again(now + view.timing.resend_after, waiting.poster);
        } else if ahead.is_some() && (is_unknown || may_be_overtaken) {
            look_again(now + TICK, waiting.poster);
        } else if is_unknown {
            self.tried.note_wait(letter, Obstacle::UnknownProgram, view.now);
            out.count(Counter::LetterWaited);
            look_again(now + TICK, waiting.poster);
        } else if may_be_overtaken {
            self.tried.note_wait(letter, Obstacle::EarlierVote, view.now);
            out.count(Counter::LetterWaited);
        } else {
            return true;
        }
        false
    }

    /// Returns the delivery, with its serial.
    fn begin(
        &mut self,
        Look { letter, waiting, place_of, now }: Look,
        round: &mut Round,
        outbox: &Outbox,
        view: &View,
        out: &mut Outputs,
    ) -> (u64, Delivery) {
        let place = place(&letter, waiting);
        let ahead = place.and_then(|place| self.lines.before(place));
        let may_lead = |line| {
            self.lines.is_worth_a_lane(line, view)
                && waiting.adopted.is_none()
                && !self.tried.has_failed(&letter)
        };
        let in_line = (ahead.is_some() || place.is_some_and(|(line, ..)| may_lead(line)))
            .then(|| InLine { ahead: ahead.map(|ahead| delivery(ahead, 0).receipt_key()) });
        if let Some(next) = place.filter(|_| in_line.is_some()).and_then(|it| self.lines.after(it))
            && let Some(waiting) = outbox.get(next)
        {
            round.agenda.insert(first_look(waiting), next.clone(), waiting.poster);
        }
        ahead.inspect(|_| out.count(Counter::LetterFollowed));
        let is_earned = round.needs_earned_place(place_of, view);
        let overdue = self.took_over.unwrap_or(now).since(first_look(waiting));
        let delivery = Delivery {
            letter: letter.clone(),
            retries: waiting.retries,
            timeout: self.tried.begin(&letter, overdue, in_line.is_some(), view),
            not_before: waiting.due.unwrap_or_default(),
            holds_up_others: place.is_some_and(|(line, ..)| self.lines.shared(line).is_some()),
            in_line,
            is_earned,
        };
        let (serial, poster, is_follower) = (view.serial(), waiting.poster, ahead.is_some());
        let (since, has_stepped_aside) = (view.now, false);
        let begun =
            Out { letter, poster, place_of, is_follower, since, is_earned, has_stepped_aside };
        round.begin(serial, begun, &mut self.posters.windows);
        (serial, delivery)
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
            place.map_or(0, |place| self.lines.count_behind(place))
        };
        self.tried.blocked((patience, BLOCKED_LISTED_MAX), behind, now)
    }

    /// The time that must pass before it has more to do.
    pub fn next_look(&self, view: &View) -> Option<Time> {
        let next = self.rounds.values().filter_map(|it| it.next_look(&self.posters, view)).min()?;
        Some(view.passed_time().map_or(next, |passed| next.min(passed + LOOK_AHEAD)))
    }

    /// When a poster that is held back is next looked at.
    pub fn next_wakeup(&self) -> Moment {
        self.posters.pacing.next_wakeup()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        self.posters.pacing.measure(footprint);
        footprint.extend([
            ("letters in lines", self.lines.letter_count()),
            ("lines", self.lines.count()),
            ("letters tried", self.tried.count()),
            ("deliveries", self.rounds.values().map(Round::count_out).sum()),
            ("letters on agendas", self.rounds.values().map(|round| round.agenda.letters()).sum()),
        ]);
    }
}

/// A letter that has come up on an agenda.
struct Look<'a> {
    letter: ObjectId,
    waiting: &'a Waiting,
    /// Whose turn it was.
    place_of: Poster,
    now: Time,
}

fn first_look(waiting: &Waiting) -> Time {
    waiting.due.map_or(waiting.sent.time, |due| due.max(waiting.sent.time))
}

/// A retry's `due` was counted from when the refused delivery began, which is the time in the revision
/// that it wrote. The pause is to be counted from that delivery's commit instead.
fn retry_time(waiting: &Waiting, written: Option<Revision>) -> Time {
    let pause = waiting.due.zip(written).map(|(due, written)| due.since(written.parts().0));
    first_look(waiting).max(waiting.sent.time + pause.unwrap_or_default())
}
