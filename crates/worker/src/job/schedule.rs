//! When a job's runs are due.
//!
//! A pattern names times on the zone's clocks, and each is due at the first instant at which the clocks
//! have reached it. So a time that they skip is due as they change, and one that they repeat is due once.

use std::iter::successors;

use anyhow::{Context, Result, ensure};
use croner::Cron;
use hopwire_model::Time;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp};

const SECOND: SignedDuration = SignedDuration::from_secs(1);
/// The minutes by which new rules may have moved a zone's times, likeliest first. Later comes before
/// earlier, since a run that is left out can be made by hand, and one that is repeated cannot be undone.
const MOVES: [i64; 7] = [0, 60, -60, 30, -30, 120, -120];

pub struct Schedule {
    cron: Cron,
    zone: TimeZone,
    /// Both, as the program wrote them.
    pub text: String,
}

impl Schedule {
    pub fn new(cron: &str, zone: &str) -> Result<Self> {
        // The machine's own rules are not used, since workers on two machines must agree.
        let known = TimeZoneDatabase::bundled().get(zone).ok().filter(|it| !it.is_unknown());
        let schedule = Self {
            cron: cron.parse().with_context(|| format!("{cron:?} is no cron pattern"))?,
            zone: known.with_context(|| format!("{zone:?} is no zone, such as Europe/London"))?,
            text: format!("{cron} {zone}"),
        };
        ensure!(schedule.first_after(Timestamp::UNIX_EPOCH).is_some(), "{cron:?} is never due");
        Ok(schedule)
    }

    /// `through` is when the last run was due, or else when the schedule began to count.
    ///
    /// A build with other rules for the zone may have made that run, at an instant that is not due by
    /// these. The schedule then goes on from where these rules put that run.
    pub fn next_after(&self, through: Timestamp) -> Option<Time> {
        let is_due = |at: &Timestamp| self.first_after(*at - SECOND) == Some(*at);
        let mut moved = MOVES.into_iter().map(|it| through + SignedDuration::from_mins(it));
        let next = self.first_after(moved.find(is_due).unwrap_or(through))?;
        // No run can be cut before the last one.
        let next = if next > through { next } else { through + SECOND };
        Some(Time::from_millisecond(next.as_millisecond().try_into().ok()?))
    }

    fn first_after(&self, time: Timestamp) -> Option<Timestamp> {
        let time = Timestamp::from_second(time.as_second()).ok()?;
        let next = |after: &DateTime| self.cron.find_next_occurrence(after, false).ok();
        let times = successors(next(&self.zone.to_datetime(time)), next);
        let first = times.filter_map(|it| self.first_reached(it)).find(|&it| it > time);
        first.into_iter().chain(self.first_in_a_repeat(time)).min()
    }

    fn first_reached(&self, shown: DateTime) -> Option<Timestamp> {
        let instants = self.zone.to_ambiguous_timestamp(shown);
        let earlier = instants.earlier().ok()?;
        match instants.offset() {
            AmbiguousOffset::Gap { .. } => Some(self.zone.following(earlier).next()?.timestamp()),
            _ => Some(earlier),
        }
    }

    /// A pattern for every hour of the day keeps its pace through an hour that the clocks repeat.
    fn first_in_a_repeat(&self, after: Timestamp) -> Option<Timestamp> {
        if !(0..24).all(|hour| self.cron.pattern.hour_match(hour).unwrap_or(false)) {
            return None;
        }
        let after = after.to_zoned_datetime(self.zone.clone());
        Some(self.cron.find_next_occurrence(&after, false).ok()?.timestamp())
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Rfc3339;

    use super::*;

    fn all_runs(schedule: &Schedule, from: &str) -> impl Iterator<Item = Timestamp> {
        let next = |time: &Timestamp| Rfc3339(schedule.next_after(*time)?).to_string().parse().ok();
        successors(Some(from.parse().unwrap()), next).skip(1)
    }

    fn runs_in(zone: &str, cron: &str, from: &str, count: usize) -> Vec<String> {
        let schedule = Schedule::new(cron, zone).unwrap();
        all_runs(&schedule, from).take(count).map(|it| it.to_string()[5..16].to_owned()).collect()
    }

    fn runs(cron: &str, from: &str, count: usize) -> Vec<String> {
        runs_in("Europe/London", cron, from, count)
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

    /// Watches the clocks every ten minutes, and notes each matching time that they reach.
    fn watched_runs(Schedule { cron, zone, .. }: &Schedule, is_hourly: bool) -> Vec<Timestamp> {
        let step = SignedDuration::from_mins(10);
        let start: Timestamp = "2027-01-01T00:00:00Z".parse().unwrap();
        let matches = |time| cron.is_time_matching(&time).unwrap();
        let mut reached = zone.to_datetime(start);
        let is_due = |now: &Timestamp| {
            let shown = zone.to_datetime(*now);
            let mut is_due = is_hourly && matches(shown);
            while reached < shown {
                reached += step;
                is_due |= matches(reached);
            }
            is_due
        };
        (1..365 * 24 * 6).map(|count| start + step * count).filter(is_due).collect()
    }

    #[test]
    fn a_years_runs_are_those_that_watching_the_clocks_gives() {
        let zones = "UTC Europe/London America/New_York America/Santiago America/Nuuk Asia/Kolkata \
                     Australia/Lord_Howe Antarctica/Troll Africa/Cairo";
        let daily = "30 1,13 * * *;0,30 1-2 * * *;*/20 0-3 * * *;30 1-23/12 * * *;0 */2 * * *;\
                     30 23 * * 6;0 0 * * *";
        let daily = daily.split(';').map(|cron| (cron, false));
        for (cron, is_hourly) in daily.chain([("30 * * * *", true), ("0,40 0-23 * * 0", true)]) {
            for zone in zones.split_whitespace() {
                let schedule = Schedule::new(cron, zone).unwrap();
                let watched = watched_runs(&schedule, is_hourly);
                let made = all_runs(&schedule, "2027-01-01T00:00:00.001Z");
                let differing = watched.iter().zip(made).find(|(due, made)| *due != made);
                assert!(watched.len() > 50 && differing.is_none(), "{cron} {zone}: {differing:?}");
            }
        }
    }

    #[test]
    fn the_zones_rules_are_recent() {
        // Vancouver has stayed at UTC-7 since 2026.
        let made = runs_in("America/Vancouver", "0 22 * * *", "2027-02-01T00:00:00Z", 1);
        assert_eq!(made, ["02-01T05:00"]);
    }

    #[test]
    fn new_rules_neither_repeat_nor_drop_a_run() {
        // Each `last` is an hour or so from where these rules put that run.
        for (cron, last, next) in [
            ("0 22 * * *", "01T21:00", ["02T22:00", "03T22:00"]),
            ("0 22 * * *", "01T23:00", ["02T22:00", "03T22:00"]),
            ("0 22 * * *", "01T21:30", ["02T22:00", "03T22:00"]),
            ("0,30 22 * * *", "01T21:00", ["01T22:30", "02T22:00"]),
            ("0,30 22 * * *", "01T21:30", ["02T22:00", "02T22:30"]),
            ("0,30 20 * * *", "01T21:00", ["01T21:00", "02T20:00"]),
        ] {
            let made = runs(cron, &format!("2027-02-{last}:00Z"), 2);
            assert_eq!(made, next.map(|it| format!("02-{it}")), "{cron} after {last}");
        }
        // A schedule that only began to count then has made no run.
        assert_eq!(runs("0 22 * * *", "2027-02-01T21:00:00.250Z", 1), ["02-01T22:00"]);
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
