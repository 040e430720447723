//! Whether an unanswered prepare is worth sending again.
//!
//! A controller that is merely behind would otherwise get every prepare three times, just when it
//! can least afford to. So a gateway reasons as TCP does. If a later attempt has been reported on,
//! this one was probably lost. If not, a few resends are enough to find out whether anyone leads.

use std::time::Duration;

use hopwire_model::{AttemptId, ControllerId, Moment, Time};

const PROBE_EVERY: Duration = Duration::from_millis(100);

pub struct Reminders(Vec<Recipient>);

#[derive(Clone, Copy, Default)]
struct Recipient {
    /// The time of the latest attempt that it has reported on.
    reported: Time,
    probe_at: Moment,
}

impl Reminders {
    pub fn new(controllers: u16) -> Self {
        Self(vec![Recipient::default(); controllers.into()])
    }

    pub fn note_report(&mut self, from: ControllerId, attempt: AttemptId) {
        let recipient = &mut self.0[usize::from(from.0)];
        recipient.reported = recipient.reported.max(attempt.time);
    }

    pub fn allow(&mut self, to: ControllerId, attempt: AttemptId, now: Moment) -> bool {
        let recipient = &mut self.0[usize::from(to.0)];
        if attempt.time <= recipient.reported {
            return true;
        }
        let is_probe = now >= recipient.probe_at;
        if is_probe {
            recipient.probe_at = now + PROBE_EVERY;
        }
        is_probe
    }
}
