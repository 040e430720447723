//! Dating the transactions that were handed over before their gateways had their dates.
//!
//! The lane's node asks the witnesses itself, since a question that leaves after a hand-over has come
//! also leaves after its request came. Those that come close together share a *round* of questions.
//! Invariant: a batch is sealed only above the date of its last round, and only if that date bears out
//! every guess in it.

use std::collections::VecDeque;

use hopwire_directory::CatalogVersion;
use hopwire_lane::{HandOver, HandOverId, ProgramId, Round};
use hopwire_model::{Digest, Moment, Time};
use hopwire_task::timing::{FUTURE_SLACK, TICK};
use hopwire_task::{Outputs, View};

use crate::arrival::Arrival;
use crate::witnesses::Witnesses;

/// A date takes a crossing less than a vote does, so it can spare a little of that.
const ROUNDS_PER_CROSSING: u32 = 6;

#[derive(Default)]
pub struct Guesses {
    witnesses: Witnesses,
    /// Those of the round that is yet to be asked for.
    open: Vec<Guess>,
    open_until: Moment,
    /// The rounds from `dated.below` on.
    asked: VecDeque<(Arrival, Vec<Guess>)>,
    dated: Dated,
}

/// The rounds below this one have ended, and none had a later date.
#[derive(Clone, Copy, Default)]
pub struct Dated {
    below: Round,
    time: Time,
}

struct Guess {
    id: HandOverId,
    program: ProgramId,
    time: Time,
    deployment: CatalogVersion,
    token: Option<Digest>,
}

impl Dated {
    pub fn date_of(self, round: Round) -> Option<Time> {
        (round < self.below).then_some(self.time)
    }
}

impl Guess {
    /// As a gateway judges its own. Programs are told the guess, so it must be near.
    fn holds_at(&self, date: Time, view: &View) -> bool {
        let catalog = view.catalog();
        catalog.last_deployment() == self.deployment
            && !catalog.is_closed()
            && !self.token.is_some_and(|token| catalog.has_ended(&token, date))
            && date <= self.time + FUTURE_SLACK
    }
}

impl Guesses {
    pub fn add(&mut self, request: &HandOver, token: Option<Digest>) -> Round {
        let &HandOver { id, program, deployment, .. } = request;
        self.open.push(Guess { id, program, time: request.invocation.time, deployment, token });
        self.dated.below + self.asked.len() as Round
    }

    pub fn dated(&self) -> Dated {
        self.dated
    }

    /// Ends the rounds whose dates have come, or are overdue. Returns the guesses that must not commit.
    pub fn take_wrong(&mut self, view: &View) -> Vec<(ProgramId, HandOverId)> {
        let mut wrong = Vec::new();
        if !self.asked.is_empty() {
            self.witnesses.catch_up(view);
        }
        while let Some((arrival, guesses)) = self.asked.front_mut() {
            let date = arrival.late_date(&mut self.witnesses, view);
            if date.is_none() && arrival.waited(view.now) < view.timing.withdraw_after {
                break;
            }
            let is_wrong = |guess: &&Guess| !date.is_some_and(|date| guess.holds_at(date, view));
            wrong.extend(guesses.iter().filter(is_wrong).map(|guess| (guess.program, guess.id)));
            let time = self.dated.time.max(date.unwrap_or_default());
            self.dated = Dated { below: self.dated.below + 1, time };
            self.asked.pop_front();
        }
        wrong
    }

    /// Asks for the dates that are wanted, and says when it wants the next turn.
    pub fn end_turn(&mut self, view: &View, out: &mut Outputs) -> Moment {
        if !self.open.is_empty() && view.now >= self.open_until {
            let number = view.serial();
            self.witnesses.foresee_date(number);
            self.asked.push_back((Arrival::new(number, view), std::mem::take(&mut self.open)));
            self.open_until = view.now + view.crossing() / ROUNDS_PER_CROSSING;
        }
        let ask_at = self.witnesses.end_turn(None, self.asked.is_empty(), view, out);
        let look_at = (!self.asked.is_empty()).then(|| view.now + TICK);
        let close_at = (!self.open.is_empty()).then_some(self.open_until);
        look_at.into_iter().chain(close_at).fold(ask_at, Moment::min)
    }

    pub fn count(&self) -> usize {
        self.open.len() + self.asked.iter().map(|(_, guesses)| guesses.len()).sum::<usize>()
    }
}
