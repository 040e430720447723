//! One transaction's tries at committing in the millisecond that `now()` gave its program.

use std::time::Duration;

use hopwire_model::{Call, Moment, Time};
use hopwire_vm::Invocation;

use crate::context::Context;
use crate::leads::LEAD_MAX;
use crate::message::Journey;
use crate::timing::{FUTURE_SLACK, USUAL_ROUND_TRIP};

/// Each miss tells what the next run needs. So these are run again at once, however long they took.
const MISSES_EXCUSED: u16 = 3;

pub struct Dating {
    since: Moment,
    /// When the run that is being voted on called `now()`, by its host's clock.
    called_at: Option<Time>,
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
    pub fn of(invocation: &Invocation, cx: &Context) -> Self {
        let Some((passed, fresh)) = cx.passed_time().zip(cx.fresh_time()) else { return Self::Due };
        if invocation.now + cx.timing.close_after / 2 < passed {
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
        Self { since: now, called_at: None, lead: None, misses: 0 }
    }

    pub fn lead(&self, call: &Call, cx: &Context) -> Duration {
        self.lead.unwrap_or_else(|| cx.leads.of(call)).max(cx.least_lead())
    }

    pub fn note_run(&mut self, invocation: &Invocation, journey: &Journey, is_dated: bool) {
        self.called_at = is_dated.then(|| invocation.now - journey.lead);
    }

    /// Returns whether the miss is excused.
    pub fn note_miss(&mut self, call: &Call, reached: Time, cx: &mut Context) -> bool {
        // More than the transaction has lasted is a jump of time, and says nothing of the next run.
        let most = cx.now.since(self.since) + FUTURE_SLACK;
        let needed = self.called_at.map(|called| reached.since(called)).filter(|&it| it <= most);
        // On long links another miss would cost much more than a wait.
        let spare =
            if cx.round_trip() > USUAL_ROUND_TRIP { cx.round_trip() } else { Duration::ZERO };
        self.lead = needed.map(|needed| cx.leads.note_miss(call, needed) + spare).or(self.lead);
        self.misses += 1;
        self.misses <= MISSES_EXCUSED
    }

    /// Whether its last miss asked for more than the first prepare may be ahead of its date.
    pub fn needs_more_than_a_vote_allows(&self) -> bool {
        self.lead.is_some_and(|lead| lead > LEAD_MAX)
    }

    pub fn note_commit(&self, call: &Call, cx: &mut Context) {
        if let Some(called) = self.called_at
            && let Some(fresh) = cx.fresh_time()
        {
            cx.leads.note_commit(call, fresh.since(called));
        }
    }
}
