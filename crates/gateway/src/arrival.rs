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
        // Any date is safe. One that is far ahead would only make the answer wait.
        let (fresh, horizon) = view.fresh_time().zip(view.horizon())?;
        let is_patient = view.now < self.at + PATIENCE;
        let date = witnesses.date(self.number, view).filter(|date| {
            date.time <= horizon && (date.time <= fresh + TICK || date.is_final || !is_patient)
        });
        let Some(date) = date else {
            witnesses.want_date(self.number);
            return None;
        };
        self.version = self.version.min(date.version);
        (self.version <= view.catalog().version()).then_some(date.time)
    }
}
