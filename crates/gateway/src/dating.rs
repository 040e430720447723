//! One transaction's tries at committing in the millisecond that `now()` gave its program.

use std::time::Duration;

use hopwire_model::{Call, Moment, Time};
use hopwire_protocol::Journey;
use hopwire_task::View;
use hopwire_task::timing::FUTURE_SLACK;
use hopwire_vm::Invocation;

use crate::time_ahead::{LEAD_MAX, Leads};

/// Each miss tells what the next run needs. So these are run again at once, however long they took.
const MISSES_EXCUSED: u16 = 3;

pub struct Dating {
    since: Moment,
    /// When the run that is being voted on called `now()`, by its host's clock.
    called_at: Option<Time>,
    /// From then until that run came home.
    way_home: Duration,
    /// What its own last miss taught. A slow program needs more than its message is ever given.
    lead: Option<Duration>,
    misses: u16,
}

/// Whether a run that called `now()` can be put to the vote.
pub enum Timeliness {
    Due,
    /// Until this time, and not for a span, since our clock may be behind. It holds nothing meanwhile.
    Early(Time),
    /// So late that a voter might not even say by how much.
    Late(Time),
}

impl Timeliness {
    pub fn of(invocation: &Invocation, view: &View) -> Self {
        let Some((passed, fresh)) = view.passed_time().zip(view.fresh_time()) else {
            return Self::Due;
        };
        if invocation.now + view.timing.vote_cutoff / 2 < passed {
            Self::Late(fresh)
        } else if invocation.now > fresh + LEAD_MAX {
            Self::Early(invocation.now - LEAD_MAX)
        } else {
            Self::Due
        }
    }
}

impl Dating {
    pub fn new(now: Moment) -> Self {
        Self { since: now, called_at: None, way_home: Duration::ZERO, lead: None, misses: 0 }
    }

    pub fn lead(&self, call: &Call, leads: &Leads, view: &View) -> Duration {
        self.lead.unwrap_or_else(|| leads.of(call)).max(view.least_lead())
    }

    pub fn note_run(
        &mut self,
        invocation: &Invocation,
        journey: &Journey,
        is_dated: bool,
        view: &View,
    ) {
        self.called_at = is_dated.then(|| invocation.now - journey.lead);
        let times = view.fresh_time().zip(self.called_at);
        self.way_home = times.map_or(Duration::ZERO, |(fresh, called)| fresh.since(called));
    }

    /// Returns whether the miss is excused.
    pub fn note_miss(
        &mut self,
        call: &Call,
        reached: Time,
        leads: &mut Leads,
        view: &View,
    ) -> bool {
        // More than the transaction has lasted is a jump of time, and says nothing of the next run.
        let most = view.now.since(self.since) + FUTURE_SLACK;
        let needed = self.called_at.map(|called| reached.since(called)).filter(|&it| it <= most);
        self.lead =
            needed.map(|needed| leads.note_miss(call, needed) + view.spare_lead()).or(self.lead);
        // A miss shows only how far one voter had got, so each could ask for a little more. From the
        // second on, the date lies beyond the moment when the prepares leave.
        if self.misses > 0 && needed.is_some() && self.way_home <= most {
            self.lead = self.lead.max(Some(self.way_home));
        }
        self.misses += 1;
        self.misses <= MISSES_EXCUSED
    }

    pub fn note_commit(&self, call: &Call, leads: &mut Leads, view: &View) {
        if let Some(called) = self.called_at
            && let Some(fresh) = view.fresh_time()
        {
            leads.note_commit(call, fresh.since(called));
        }
    }
}
