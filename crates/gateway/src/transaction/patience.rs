//! How long a transaction is tried, and what its client is told if no try succeeds.
//!
//! Only time that was lost to a real obstacle uses it up, so that the client is never told of one
//! that it did not meet. None of this bears on safety.

use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::Moment;
use hopwire_protocol::Failure;
use hopwire_task::View;
use hopwire_task::timing::TICK;

pub struct Patience {
    /// What the client is told if we give up.
    pub obstacle: Failure,
    /// The deployment of the last try that was refused without naming an object.
    refused_under: Option<CatalogVersion>,
    give_up_at: Moment,
    /// A try that began later might still be undecided at the deadline.
    last_try_at: Moment,
    deadline: Moment,
}

/// When a gateway last stood still. It wakes without the time and with every transaction's patience
/// used up, and would blame the directory before it had asked it.
pub struct Pauses {
    /// A turn that comes later follows a pause.
    next_turn_by: Moment,
    resumed_at: Moment,
}

impl Patience {
    pub fn new(timeout: Duration, view: &View) -> Self {
        Self {
            // Until something has stood in its way, it has merely run out of time.
            obstacle: Failure::Unknown,
            refused_under: None,
            give_up_at: view.now + view.timing.give_up_after,
            last_try_at: view.now + (timeout - timeout / 4),
            deadline: view.now + timeout,
        }
    }

    pub fn deadline(&self) -> Moment {
        self.deadline
    }

    pub fn give_up_at(&self) -> Moment {
        self.give_up_at
    }

    /// It begins again at `from`, since nothing stands in the transaction's way until then.
    pub fn renew(&mut self, from: Moment, view: &View) {
        self.give_up_at = self.give_up_at.max(from + view.timing.give_up_after);
    }

    /// The longer wait for votes on long links must not cost the transaction its next try.
    pub fn excuse_slow_vote(&mut self, view: &View) {
        let later =
            self.give_up_at + view.vote_patience().saturating_sub(view.timing.withdraw_after);
        self.give_up_at = later.min(self.last_try_at).max(self.give_up_at);
    }

    /// Whether this is the first refusal under `deployment`. A later one may have overtaken the try,
    /// of which this node has yet to hear.
    pub fn excuses_refusal(&mut self, deployment: CatalogVersion) -> bool {
        self.refused_under.replace(deployment) != Some(deployment)
    }

    /// Whether another try might leave the client in doubt, who can now be told that nothing was applied.
    pub fn is_too_late_to_try(&self, now: Moment) -> bool {
        now >= self.last_try_at
    }

    pub fn is_used_up(&mut self, pauses: &Pauses, view: &View) -> bool {
        self.renew(pauses.resumed_at(view.now), view);
        let usual = view.timing.give_up_after;
        match self.obstacle {
            Failure::Contended(_) => {
                self.is_too_late_to_try(view.now)
                    || view.now >= self.give_up_at + view.stretched(usual).saturating_sub(usual)
            }
            // The block ends by itself.
            Failure::Splitting(_) => self.is_too_late_to_try(view.now),
            _ => view.now >= self.give_up_at,
        }
    }
}

impl Default for Pauses {
    fn default() -> Self {
        Self { next_turn_by: Moment::MAX, resumed_at: Moment::default() }
    }
}

impl Pauses {
    /// A gateway that is not idle has a turn at every tick.
    pub fn end_turn(&mut self, is_idle: bool, view: &View) {
        self.resumed_at = self.resumed_at(view.now);
        self.next_turn_by =
            if is_idle { Moment::MAX } else { view.now + TICK + view.timing.withdraw_after };
    }

    fn resumed_at(&self, now: Moment) -> Moment {
        if now > self.next_turn_by { now } else { self.resumed_at }
    }
}
