//! Nothing is sealed, answered or read before a majority of the witnesses has answered a question that left
//! after the request came.
//!
//! A machine that was paused together with its clock cannot tell. Its fresh time lies below what was
//! acknowledged meanwhile, and its catalog seems younger than it is. So may its neighbours'.

use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::{Moment, Time};
use hopwire_task::View;
use hopwire_task::timing::TICK;

use crate::witnesses::Witnesses;

/// For the other witnesses, if one of the first majority seems to be ahead.
const PATIENCE: Duration = Duration::from_millis(250);

/// On shorter links a date comes too soon for a guess to pay.
const CROSSING_WORTH_A_GUESS: Duration = Duration::from_millis(4);

/// What the date of a request that comes now will probably be. Nothing may rest on that.
///
/// `None` unless the witnesses have been answering, since work that is begun without them is in vain.
pub fn likely_date(witnesses: &Witnesses, view: &View) -> Option<Time> {
    let are_heard = |&fresh: &Time| fresh <= witnesses.said(view) + view.vote_patience();
    view.fresh_time().filter(|_| view.crossing() >= CROSSING_WORTH_A_GUESS).filter(are_heard)
}

/// How far beyond its [`likely_date`] a request's time is guessed. None of this bears on safety.
///
/// On a busy node questions wait, and dates come out later. A guess that is too low may cost a second
/// run, just when the node can least afford one. A lead costs nothing if it has passed when the seals are in.
#[derive(Default)]
pub struct GuessLead(Duration);

impl GuessLead {
    /// Within the margin that a lease must have left.
    const LEARNED_MAX: Duration = Duration::from_millis(60);

    /// It is also the least that `now()` gets.
    pub fn get(&self, crossing: Duration) -> Duration {
        self.0.max(crossing / 2)
    }

    /// A date was so far beyond what was likely. One pause moves the lead little, and a backlog much.
    pub fn note_date(&mut self, beyond: Duration) {
        let enough = (beyond + beyond / 2).min(Self::LEARNED_MAX);
        self.0 = self.0 + enough.saturating_sub(self.0) / 8 - self.0.saturating_sub(enough) / 1_024;
    }
}

pub struct Arrival {
    /// Drawn after the request came, from the count that also numbers the questions.
    number: u64,
    at: Moment,
    /// The lowest of its dates', so that a catalog which keeps changing does not keep it waiting.
    version: CatalogVersion,
}

impl Arrival {
    pub fn new(number: u64, view: &View) -> Self {
        Self { number, at: view.now, version: CatalogVersion(u64::MAX) }
    }

    pub fn waited(&self, now: Moment) -> Duration {
        now.since(self.at)
    }

    /// A time at or above every identifier and cut that was revealed before the request came. This
    /// node's catalog then has every token and program that was answered by then, too.
    ///
    /// `None` means: call again after the next reply or tick.
    pub fn date(&mut self, witnesses: &mut Witnesses, view: &View) -> Option<Time> {
        self.date_or(Witnesses::want_date, witnesses, view)
    }

    /// The same, for a request that goes on with a guess meanwhile.
    pub fn late_date(&mut self, witnesses: &mut Witnesses, view: &View) -> Option<Time> {
        self.date_or(Witnesses::foresee_date, witnesses, view)
    }

    fn date_or(
        &mut self,
        ask: fn(&mut Witnesses, u64),
        witnesses: &mut Witnesses,
        view: &View,
    ) -> Option<Time> {
        // Any date is safe. One that is far ahead would only make the answer wait.
        let (fresh, horizon) = view.fresh_time().zip(view.horizon())?;
        let is_patient = view.now < self.at + PATIENCE;
        let date = witnesses.date(self.number, view).filter(|date| {
            date.time <= horizon && (date.time <= fresh + TICK || date.is_final || !is_patient)
        });
        let Some(date) = date else {
            ask(witnesses, self.number);
            return None;
        };
        self.version = self.version.min(date.version);
        (self.version <= view.catalog().version()).then_some(date.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lead_covers_dates_that_keep_coming_late_but_not_one_pause() {
        let (mut lead, ms) = (GuessLead::default(), Duration::from_millis);
        lead.note_date(ms(700));
        assert_eq!(lead.get(ms(30)), ms(15));
        (0..20).for_each(|_| lead.note_date(ms(30)));
        assert!(lead.get(ms(30)) > ms(30));
        (0..2_000).for_each(|_| lead.note_date(ms(1)));
        assert_eq!(lead.get(ms(30)), ms(15));
    }
}
