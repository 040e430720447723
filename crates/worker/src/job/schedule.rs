//! When a job's runs are due.

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, Utc};
use chrono_tz::Tz;
use croner::Cron;
use hopwire_model::Time;

pub struct Schedule {
    cron: Cron,
    zone: Tz,
    /// Both, as the program wrote them.
    pub text: String,
}

impl Schedule {
    pub fn new(cron: &str, zone: &str) -> Result<Self> {
        let schedule = Self {
            cron: cron.parse().with_context(|| format!("{cron:?} is no cron pattern"))?,
            zone: zone
                .parse()
                .ok()
                .with_context(|| format!("{zone:?} is no zone, such as Europe/London"))?,
            text: format!("{cron} {zone}"),
        };
        ensure!(schedule.next_after(DateTime::UNIX_EPOCH).is_some(), "{cron:?} is never due");
        Ok(schedule)
    }

    pub fn next_after(&self, time: DateTime<Utc>) -> Option<Time> {
        let whole = DateTime::from_timestamp(time.timestamp(), 0)?.with_timezone(&self.zone);
        let next = self.cron.find_next_occurrence(&whole, false).ok()?;
        Some(Time::from_millisecond(next.timestamp_millis().try_into().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Rfc3339;

    use super::*;

    fn runs(cron: &str, from: &str, count: usize) -> Vec<String> {
        let schedule = Schedule::new(cron, "Europe/London").unwrap();
        let next =
            |time: &String| Some(Rfc3339(schedule.next_after(time.parse().unwrap())?).to_string());
        let times = std::iter::successors(Some(from.to_owned()), next).skip(1).take(count);
        times.map(|time| time[5..16].to_owned()).collect()
    }

    #[test]
    fn a_daily_run_is_due_once_a_day_when_the_clocks_change() {
        assert_eq!(
            runs("0 22 * * *", "2027-03-27T21:59:59.999Z", 2),
            ["03-27T22:00", "03-28T21:00"]
        );
        // London has no 01:30 on 28 March, and has it twice on 31 October.
        assert_eq!(runs("30 1 * * *", "2027-03-27T12:00:00Z", 2), ["03-28T01:00", "03-29T00:30"]);
        assert_eq!(runs("30 1 * * *", "2027-10-30T12:00:00Z", 2), ["10-31T00:30", "11-01T01:30"]);
    }

    #[test]
    fn a_frequent_run_keeps_moving_forward_through_a_repeated_hour() {
        let times = runs("*/20 * * * *", "2027-10-30T23:50:00Z", 9);
        assert!(times.len() == 9 && times.is_sorted_by(|a, b| a < b), "{times:?}");
    }

    #[test]
    fn a_schedule_that_cannot_run_is_refused() {
        for (cron, zone) in [
            ("0 22 * *", "UTC"),
            ("0 25 * * *", "UTC"),
            ("0 0 30 2 *", "UTC"),
            ("0 0 * * *", "London"),
        ] {
            assert!(Schedule::new(cron, zone).is_err(), "{cron} {zone}");
        }
    }
}
