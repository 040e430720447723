//! Whether an unanswered request is worth sending again.
//!
//! A controller that is merely behind would otherwise get every request three times, just when it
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
    /// When it last reported on any.
    heard_at: Moment,
    probe_at: Moment,
}

impl Reminders {
    pub fn note_report(&mut self, from: ControllerId, attempt: AttemptId, now: Moment) {
        let recipient = self.0.entry(from).or_default();
        (recipient.reported, recipient.heard_at) = (recipient.reported.max(attempt.time), now);
    }

    /// An inquiry in the place of a prepare goes by this too. Where prepares are taken out of order, a
    /// later vote shows no loss.
    pub fn allow_prepare(
        &mut self,
        (to, is_out_of_order): (ControllerId, bool),
        attempt: AttemptId,
        now: Moment,
        probe_every: Duration,
    ) -> bool {
        let recipient = self.0.entry(to).or_default();
        if attempt.time <= recipient.reported && !is_out_of_order {
            return true;
        }
        let is_probe = now >= recipient.probe_at;
        if is_probe {
            recipient.probe_at = now + probe_every;
        }
        is_probe
    }

    /// For a seal that was first `asked` for at that time. A silent controller needs no probe, since it
    /// casts no votes that would bring it more seals. Reports take different ways, so the later attempt
    /// must be later by half of `resend_after`.
    pub fn allow_seal(
        &self,
        to: ControllerId,
        asked: Time,
        now: Moment,
        resend_after: Duration,
    ) -> bool {
        let recipient = self.0.get(&to).copied().unwrap_or_default();
        now >= recipient.heard_at + resend_after || asked + resend_after / 2 <= recipient.reported
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: ControllerId = ControllerId(0);

    fn attempt(time: u64) -> AttemptId {
        AttemptId { time: Time(time), ..AttemptId::default() }
    }

    #[test]
    fn a_slow_controller_gets_one_reminder_but_all_that_were_overtaken_are_sent_again() {
        let (mut reminders, now) = (Reminders::default(), Moment(0));
        let allowed = |reminders: &mut Reminders, lags| {
            let allow = |&time: &u64| {
                reminders.allow_prepare((TO, lags), attempt(time), now, Duration::MAX)
            };
            (1..=9).filter(allow).count()
        };
        assert_eq!(allowed(&mut reminders, false), 1);
        reminders.note_report(TO, attempt(6), now);
        assert_eq!([false, true].map(|lags| allowed(&mut reminders, lags)), [6, 0]);
    }

    #[test]
    fn a_seal_is_sent_again_only_if_it_was_overtaken_or_its_controller_is_silent() {
        let mut reminders = Reminders::default();
        reminders.note_report(TO, attempt(50), Moment(100));
        let allows = |(asked, now)| {
            reminders.allow_seal(TO, Time(asked), Moment(now), Duration::from_nanos(20))
        };
        assert_eq!([(41, 119), (40, 119), (41, 120)].map(allows), [false, true, true]);
    }
}
