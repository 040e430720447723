//! Whether an unanswered prepare is worth sending again.
//!
//! A controller that is merely behind would otherwise get every prepare three times, just when it
//! can least afford to. So a gateway reasons as TCP does. If a later attempt has been reported on,
//! this one was probably lost. If not, a few resends are enough to find out whether anyone leads.

use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{AttemptId, ControllerId, Moment, Time};

#[derive(Default)]
pub struct Reminders(HashMap<ControllerId, Recipient>);

#[derive(Clone, Copy, Default)]
struct Recipient {
    /// The time of the latest attempt that it has reported on.
    reported: Time,
    probe_at: Moment,
}

impl Reminders {
    pub fn note_report(&mut self, from: ControllerId, attempt: AttemptId) {
        let recipient = self.0.entry(from).or_default();
        recipient.reported = recipient.reported.max(attempt.time);
    }

    pub fn allow(
        &mut self,
        to: ControllerId,
        attempt: AttemptId,
        now: Moment,
        probe_every: Duration,
    ) -> bool {
        let recipient = self.0.entry(to).or_default();
        if attempt.time <= recipient.reported {
            return true;
        }
        let is_probe = now >= recipient.probe_at;
        if is_probe {
            recipient.probe_at = now + probe_every;
        }
        is_probe
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_controller_gets_one_reminder_but_all_that_were_overtaken_are_sent_again() {
        let attempt = |time| AttemptId { time: Time(time), ..AttemptId::default() };
        let (mut reminders, to, now) = (Reminders::default(), ControllerId(0), Moment(0));
        let allowed = |reminders: &mut Reminders| {
            (1..=9).filter(|&time| reminders.allow(to, attempt(time), now, Duration::MAX)).count()
        };
        assert_eq!(allowed(&mut reminders), 1);
        reminders.note_report(to, attempt(6));
        assert_eq!(allowed(&mut reminders), 6);
    }
}
