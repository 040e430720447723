//! The times that a request bears.

use hopwire_model::Time;
use hopwire_protocol::{Counter, Failure, Journey, TransactionId, Undated};
use hopwire_task::View;

use super::Turn;
use crate::NamedCall;
use crate::second_clock::{self, Arrival};

pub struct Times {
    /// It was checked when the request came, but this clock may have stood still.
    token_expires: Time,
    arrival: Arrival,
    /// No later than it came, however long this machine may stand still before the first launch.
    came: Time,
    began: Option<Time>,
    /// The lowest fresh time since it came. Any from here on is above all that was acknowledged before.
    earliest: Time,
    /// The request's own time, once a second machine's clock has had its say.
    time: Option<Time>,
    /// The time of its one provisional run, if it has had that.
    provisional: Option<Time>,
    /// When the window closes of a dated id that the last run tried to create.
    not_after: Option<Time>,
}

/// What the clock says at a launch.
#[derive(Clone, Copy)]
pub struct Reading {
    fresh: Time,
    /// The time to give the run. It is `fresh`, unless the clock is blurred.
    now: Time,
    pub is_provisional: bool,
}

/// Why a request cannot be launched now.
pub enum Hindrance {
    NoClock,
    /// The clock is too vague. The request waits, though no longer than its answer would have had to.
    Blurred,
    /// Another node is being asked the time.
    Undated,
    Final(Failure),
}

impl Times {
    pub fn new(call: &NamedCall, serial: u64, view: &View) -> Self {
        let credential = call.token.and_then(|token| view.catalog().credential(&token));
        Self {
            token_expires: credential.map_or(Time::MAX, |credential| credential.expires),
            arrival: Arrival::new(serial, view),
            came: view.fresh_time().unwrap_or(view.directory().outlook),
            began: None,
            earliest: Time::MAX,
            time: None,
            provisional: None,
            not_after: None,
        }
    }

    /// An earlier process on this node may have used the same serial.
    pub fn is_own(&self, journey: &Journey) -> bool {
        self.began == Some(journey.transaction.began)
    }

    /// Every run of one send bears one of these times. So does another send, now and then.
    pub fn may_be_own(&self, time: Time) -> bool {
        [self.time, self.provisional].contains(&Some(time))
    }

    /// The first stop is the second clock, unless the gateway `must_ask` another node itself.
    pub fn read(
        &mut self,
        call: &mut NamedCall,
        must_ask: bool,
        Turn { memory, view, out }: &mut Turn,
    ) -> Result<Reading, Hindrance> {
        // Only at the very start, and only for a call that fits its program.
        let is_provisional = must_ask
            && self.began.is_none()
            && self.time.is_none()
            && second_clock::is_far(view)
            && call.encode(view.catalog()).is_ok();
        let cleared = match self.time {
            Some(_) => Ok(None),
            None => self.arrival.clear(must_ask && !is_provisional, &mut memory.second_clock, view),
        };
        let (fresh, horizon) = view.fresh_time().zip(view.horizon()).ok_or(Hindrance::NoClock)?;
        self.earliest = self.earliest.min(fresh);
        if self.earliest > horizon {
            out.count(Counter::ClockBlurred);
            return Err(Hindrance::Blurred);
        }
        let now = fresh.min(horizon);
        match cleared {
            Ok(Some(second)) if second >= self.token_expires => {
                return Err(Hindrance::Final(Failure::OutOfDate));
            }
            Ok(second) => self.time = self.time.or(second.map(|second| second.max(now))),
            Err(Failure::NoClock) => return Err(Hindrance::Undated),
            Err(failure) => return Err(Hindrance::Final(failure)),
        }
        Ok(Reading { fresh, now, is_provisional })
    }

    /// For a run that is being launched: its transaction's name, the request's time, and `now()`.
    pub fn stamp(&mut self, serial: u64, reading: Reading) -> (TransactionId, Time, Time) {
        let Reading { fresh, now, is_provisional } = reading;
        // At its first time it could never commit. At this one it is refused, or dates its ids anew.
        if self.not_after.take_if(|&mut last| last < now).is_some() {
            self.time = Some(now);
        }
        let time = self.time.unwrap_or(now);
        if is_provisional {
            self.provisional = Some(time);
        }
        let began = *self.began.get_or_insert(self.came.min(fresh));
        (TransactionId { began, serial }, time, now.max(time.next()))
    }

    /// What a second clock must still check, unless one has.
    pub fn undated(&self, view: &View) -> Option<Undated> {
        self.time.is_none().then(|| self.to_check(view))
    }

    pub fn to_check(&self, view: &View) -> Undated {
        Undated { catalog: self.arrival.catalog(view), token_expires: self.token_expires }
    }

    /// A run has finished, at this time.
    pub fn note_run(&mut self, time: Time, not_after: Option<Time>) {
        (self.time, self.not_after) = (Some(time), not_after);
    }
}
