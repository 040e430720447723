//! Whether an unanswered prepare is worth sending again.
//!
//! A controller that is merely behind would otherwise get every prepare three times, just when it
//! can least afford to. So a gateway reasons as TCP does. If a later attempt has been reported on,
//! this one was probably lost. If not, a few resends are enough to find out whether anyone leads.

use std::time::Duration;

use hopwire_model::{AttemptId, ControllerId, Moment, Time};

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A controller that reports on no new attempt for this long may have been without a leader.
const SILENCE: Duration = Duration::from_millis(1_000);

pub struct Reminders(Vec<Recipient>);

#[derive(Clone, Copy, Default)]
struct Recipient {
    /// The time of the latest attempt that it has reported on.
    reported: Time,
    /// When it last reported on a new attempt.
    voted_at: Option<Moment>,
    /// When it last did so too late.
    late_at: Option<Moment>,
    probe_at: Moment,
}

impl Reminders {
    pub fn new(controllers: u16) -> Self {
        Self(vec![Recipient::default(); controllers.into()])
    }

    pub fn note_report(
        &mut self,
        from: ControllerId,
        attempt: AttemptId,
        is_late: bool,
        now: Moment,
    ) {
        let recipient = &mut self.0[usize::from(from.0)];
        if attempt.time > recipient.reported {
            (recipient.reported, recipient.voted_at) = (attempt.time, Some(now));
            recipient.late_at = is_late.then_some(now).or(recipient.late_at);
        }
    }

    pub fn is_voting(&self, controller: ControllerId, now: Moment) -> bool {
        self.0[usize::from(controller.0)].voted_at.is_some_and(|at| now < at + SILENCE)
    }

    pub fn is_voting_late(&self, controller: ControllerId, now: Moment) -> bool {
        self.0[usize::from(controller.0)].late_at.is_some_and(|at| now < at + SILENCE)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_controller_gets_one_reminder_but_all_that_were_overtaken_are_sent_again() {
        let attempt = |time| AttemptId { time: Time(time), ..AttemptId::default() };
        let (mut reminders, to, now) = (Reminders::new(1), ControllerId(0), Moment(0));
        let allowed = |reminders: &mut Reminders| {
            (1..=9).filter(|&time| reminders.allow(to, attempt(time), now)).count()
        };
        assert_eq!(allowed(&mut reminders), 1);
        reminders.note_report(to, attempt(6), false, now);
        assert_eq!(allowed(&mut reminders), 6);
    }
}
