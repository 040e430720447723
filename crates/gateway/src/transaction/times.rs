//! The times that a request bears, and the date that each of its tries waits for.

use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::{Moment, Sent, Time};
use hopwire_protocol::{Counter, Journey, TransactionId};
use hopwire_task::View;
use hopwire_task::timing::TICK;

use super::Turn;
use crate::NamedCall;
use crate::arrival::{Arrival, likely_date};

/// A date that is no further ahead can hide only so much of a delay, which the grace covers.
const DATE_SLACK: Duration = Duration::from_secs(5);

pub struct Times {
    serial: u64,
    /// Of the try that is about to be launched. Each has its own, and so the version then in force.
    arrival: Option<Arrival>,
    /// How long the first try waited for its date.
    wait_for_date: Duration,
    came_at: Moment,
    /// No later than it came, however long this machine may stand still before the first launch.
    came: Time,
    /// When it came, had time not jumped just before its latest try.
    steady: Option<Time>,
    began: Option<Time>,
    /// The lowest fresh time since it came. Any from here on is above all that was acknowledged before.
    earliest: Time,
    /// The request's own time, once it has a date or a guess.
    time: Option<Time>,
    guess: Option<Guess>,
    /// The last run's [`valid_until`](hopwire_vm::Finished::valid_until).
    not_after: Option<Time>,
}

/// What the first try was launched with, while its date is still to come.
struct Guess {
    arrival: Arrival,
    /// By then it should have been woken with its date.
    expected_at: Moment,
    likely: Time,
    time: Time,
    deployment: CatalogVersion,
}

/// What its date shows of a guess.
pub enum Guessed {
    /// The try is as good as one that had waited for this date.
    Right(Time),
    /// So it is, but that its time is below this date.
    Low(Time),
    /// Nothing may come of the try.
    Wrong,
}

/// What the clock says at a launch.
#[derive(Clone, Copy)]
pub struct Reading {
    fresh: Time,
    /// The time to give the run. It is `fresh`, unless the clock is blurred.
    now: Time,
}

/// Why a request cannot be launched now.
pub enum Hindrance {
    NoClock,
    /// The clock is too vague. The request waits, though no longer than its answer would have had to.
    Blurred,
    /// The witnesses are being asked. This try has been waiting for them for so long.
    Undated(Duration),
    /// Its token was checked against an older catalog, or by a clock that had stood still.
    TokenEnded,
    Closed,
}

impl Times {
    pub fn new(serial: u64, view: &View) -> Self {
        Self {
            serial,
            arrival: Some(Arrival::new(serial, view)),
            wait_for_date: Duration::ZERO,
            came_at: view.now,
            came: view.fresh_time().unwrap_or(view.directory().outlook),
            steady: view.steady_time(),
            began: None,
            earliest: Time::MAX,
            time: None,
            guess: None,
            not_after: None,
        }
    }

    /// An earlier process on this node may have used the same serial.
    pub fn is_own(&self, journey: &Journey) -> bool {
        self.began == Some(journey.transaction.began)
    }

    pub fn read_clock(&mut self, Turn { view, out, .. }: &mut Turn) -> Result<Reading, Hindrance> {
        let (fresh, horizon) = view.fresh_time().zip(view.horizon()).ok_or(Hindrance::NoClock)?;
        self.earliest = self.earliest.min(fresh);
        self.steady = view.steady_time().map(|steady| steady - view.now.since(self.came_at));
        if self.earliest > horizon {
            out.count(Counter::ClockBlurred);
            return Err(Hindrance::Blurred);
        }
        Ok(Reading { fresh, now: fresh.min(horizon) })
    }

    /// Instead of [`Self::date`], for a request that has just come. Returns whether it may be launched.
    pub fn guess(&mut self, call: &mut NamedCall, Turn { memory, view, .. }: &mut Turn) -> bool {
        if self.began.is_some() || view.now != self.came_at || call.object.is_letter() {
            return false;
        }
        let (catalog, deployment) = (view.catalog(), view.catalog().last_deployment());
        if let Some(likely) = likely_date(&memory.witnesses, view)
            && let time = likely + memory.guess_lead.get(view.crossing())
            && admit(call, time, view).is_ok()
            && !is_dated_beyond(call, time)
            && (view.deployment_in_force() == deployment
                || memory.witnesses.has_said_version(deployment))
            && call.encode(catalog).is_ok()
            && let Some(arrival) = self.arrival.take()
        {
            memory.witnesses.foresee_date(self.serial);
            let expected_at = view.now + view.round_trip() + view.crossing() + TICK;
            self.time = Some(time);
            self.guess = Some(Guess { arrival, expected_at, likely, time, deployment });
        }
        self.is_guessing()
    }

    pub fn is_guessing(&self) -> bool {
        self.guess.is_some()
    }

    /// From then on its questions may have been lost, and a guess must be checked at every tick.
    pub fn guess_due(&self) -> Moment {
        self.guess.as_ref().map_or(Moment::MAX, |guess| guess.expected_at)
    }

    /// Ends the guess, once its date has come or is overdue.
    pub fn check_guess(&mut self, call: &NamedCall, turn: &mut Turn) -> Option<Guessed> {
        let (view, guess) = (turn.view, self.guess.as_mut()?);
        let waited = guess.arrival.waited(view.now);
        // It is woken only once, perhaps with a date that it cannot use yet.
        guess.expected_at = view.now;
        let date = guess.arrival.late_date(&mut turn.memory.witnesses, view);
        date.inspect(|date| turn.memory.guess_lead.note_date(date.since(guess.likely)));
        let guessed = match date {
            None if waited < view.timing.withdraw_after => return None,
            None => Guessed::Wrong,
            Some(_) if view.catalog().last_deployment() != guess.deployment => Guessed::Wrong,
            Some(date) if admit(call, date, view).is_err() => Guessed::Wrong,
            Some(date) if date > guess.time => Guessed::Low(date),
            Some(date) => {
                (self.guess, self.wait_for_date) = (None, waited.min(view.timing.resend_after));
                return Some(Guessed::Right(date));
            }
        };
        self.drop_guess();
        Some(guessed)
    }

    /// The request is then as if it had waited for its date. Returns whether there was a guess.
    pub fn drop_guess(&mut self) -> bool {
        let Some(Guess { arrival, .. }) = self.guess.take() else { return false };
        (self.arrival, self.time, self.not_after) = (Some(arrival), None, None);
        true
    }

    /// Dates the next try. The first date also fixes the request's own time.
    pub fn date(
        &mut self,
        call: &NamedCall,
        reading: Reading,
        turn: &mut Turn,
    ) -> Result<(), Hindrance> {
        let (view, (date, waited)) = (turn.view, self.ask_for_date(turn));
        let date = date.ok_or(Hindrance::Undated(waited))?;
        if self.time.is_none() {
            admit(call, date, view)?;
            self.wait_for_date = waited.min(view.timing.resend_after);
            self.time = Some(date.max(reading.now).max(call.not_before));
        } else if view.catalog().is_closed() {
            return Err(Hindrance::Closed);
        }
        // What a version does may be seen before its deployment is answered. No later request may
        // then be dated by a majority that knows only the older one.
        let is_in_force = turn.memory.witnesses.has_said_version(view.catalog().last_deployment());
        is_in_force.then_some(()).ok_or(Hindrance::Undated(waited))
    }

    /// When to ask for the date of a try that is `due`, so as to have it by then.
    pub fn asks_at(&self, due: Moment) -> Moment {
        due - (self.wait_for_date + TICK)
    }

    /// With how long that has taken so far.
    pub fn ask_for_date(
        &mut self,
        Turn { memory, view, .. }: &mut Turn,
    ) -> (Option<Time>, Duration) {
        let witnesses = &mut memory.witnesses;
        let again = || Arrival::new(witnesses.number_retry(self.serial, view), view);
        let arrival = self.arrival.get_or_insert_with(again);
        (arrival.date(witnesses, view), arrival.waited(view.now))
    }

    /// The try that the date was asked for will not be made now, and a later one needs its own.
    pub fn drop_date(&mut self) {
        self.arrival = None;
    }

    /// For a run that is being launched: its transaction's name, the request's time, and `now()`.
    pub fn stamp(&mut self, Reading { fresh, now }: Reading) -> (TransactionId, Time, Time) {
        // At its first time it could never commit. At this one it is refused, or dates its ids anew.
        if self.not_after.take_if(|&mut last| last < now).is_some() {
            self.time = self.time.max(Some(now));
        }
        self.drop_date();
        let time = self.time.expect("it has been dated");
        let began = *self.began.get_or_insert(self.came.min(fresh));
        (TransactionId { began, serial: self.serial }, time, now.max(time.next()))
    }

    /// For a run that has been stamped: from when its send's age counts, and whether it is undated.
    ///
    /// Invariant: a client's date is judged only by the request's own time, which is above every
    /// true date. One that is far beyond that is another cluster's or a wrong clock's, and counts as none.
    pub fn sent(&self, call: &NamedCall) -> (Sent, bool) {
        let (time, came) = self.time.zip(self.began).expect("it has been stamped");
        // A delivery needs no date, since it destroys its letter.
        let given = call.sent.or(call.is_delivery().then_some(Sent::JUST_NOW));
        let believed = given.and_then(|Sent { after, .. }| match after == Sent::JUST_NOW.after {
            true => Some(came),
            false => (!is_dated_beyond(call, time)).then_some(after.min(time)),
        });
        let doubt_after = given.and_then(|sent| sent.doubt_after);
        (Sent { after: believed.unwrap_or(time), doubt_after }, believed.is_none())
    }

    /// A run has finished, at this time.
    pub fn note_run(&mut self, time: Time, not_after: Option<Time>) {
        (self.time, self.not_after) = (Some(time), not_after);
    }

    /// How much more cluster time than real time has passed since the request came. All of it, for
    /// all that a node without the time can tell.
    pub fn gain_since_it_came(&self, view: &View) -> Duration {
        self.gain(self.began.unwrap_or(self.came), view.fresh_time().unwrap_or(Time::MAX), view)
    }

    /// The same since it was first told the time.
    pub fn gain_since_first_reading(&self, view: &View) -> Duration {
        self.gain(self.earliest, view.fresh_time().unwrap_or(Time::MAX), view)
    }

    /// The same, or since a second before its latest try if that is earlier, and counting
    /// a leap that this node has only been told of.
    pub fn jump(&self, view: &View) -> Duration {
        let before = self.earliest.min(self.steady.unwrap_or(Time::MAX));
        self.gain(before, view.fresh_time().unwrap_or(view.directory().outlook), view)
    }

    fn gain(&self, from: Time, to: Time, view: &View) -> Duration {
        to.since(from).saturating_sub(view.now.since(self.came_at))
    }
}

fn is_dated_beyond(call: &NamedCall, time: Time) -> bool {
    call.sent.is_some_and(|it| it.after != Sent::JUST_NOW.after && it.after > time + DATE_SLACK)
}

fn admit(call: &NamedCall, date: Time, view: &View) -> Result<(), Hindrance> {
    if call.token.is_some_and(|token| view.catalog().has_ended(&token, date)) {
        Err(Hindrance::TokenEnded)
    } else if view.catalog().is_closed() {
        Err(Hindrance::Closed)
    } else {
        Ok(())
    }
}
