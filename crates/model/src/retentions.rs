//! The retentions under which receipts have expired. An audit judges a key's second use by these, since
//! the setting may have been lengthened since.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// For each retention, the time from before which receipts may have expired under it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retentions(BTreeMap<Duration, Time>);

impl Retentions {
    /// The shortest under which a receipt from `time` may have expired.
    pub fn of(&self, time: Time) -> Option<Duration> {
        self.iter().find(|&(_, before)| time < before).map(|(retention, _)| retention)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Duration, Time)> {
        self.0.iter().map(|(&retention, &before)| (retention, before))
    }
}

impl Extend<(Duration, Time)> for Retentions {
    fn extend<T: IntoIterator<Item = (Duration, Time)>>(&mut self, more: T) {
        for (retention, before) in more {
            let known = self.0.entry(retention).or_default();
            *known = before.max(*known);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_retention_excuses_only_the_receipts_that_expired_under_it() {
        let [minute, hour, day] = [60, 3_600, 86_400].map(Duration::from_secs);
        let mut retentions = Retentions::default();
        retentions.extend([
            (minute, Time(5)),
            (day, Time(30)),
            (hour, Time(20)),
            (minute, Time(2)),
        ]);
        let judged = [4, 5, 20, 30].map(|time| retentions.of(Time(time)));
        assert_eq!(judged, [Some(minute), Some(hour), Some(day), None]);
    }
}
