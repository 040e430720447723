//! Which open transactions a tick must look at.
//!
//! A transaction is open for dozens of ticks, and is seldom due at any. Those with neighbouring serials
//! began together and move on together, so they share one alarm. It is left as it is when they are put off.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hopwire_model::Moment;

/// The serials that share an alarm differ only in these bits.
const SHARED: u64 = 0xff;

/// By the first serial of each range.
#[derive(Default)]
pub struct Alarms(BTreeMap<u64, Moment>);

impl Alarms {
    /// Makes sure that `serial` is looked at by `due`.
    pub fn set(&mut self, serial: u64, due: Moment) {
        if due < Moment::MAX {
            let alarm = self.0.entry(serial & !SHARED).or_insert(due);
            *alarm = due.min(*alarm);
        }
    }

    /// In order. Each range has no alarm until it is set again.
    pub fn take_due(&mut self, now: Moment) -> Vec<RangeInclusive<u64>> {
        let due = self.0.extract_if(.., |_, due| *due <= now);
        due.map(|(first, _)| first..=first | SHARED).collect()
    }

    pub fn covers(&self, serial: u64, due: Moment) -> bool {
        *self.0.get(&(serial & !SHARED)).unwrap_or(&Moment::MAX) <= due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_looked_at_once_when_the_first_of_them_is_due() {
        let mut alarms = Alarms::default();
        for (serial, due) in [(300, 20), (301, 10), (302, 30), (u64::MAX, 20), (7, u64::MAX)] {
            alarms.set(serial, Moment(due));
        }
        assert_eq!(alarms.take_due(Moment(9)), []);
        assert_eq!(alarms.take_due(Moment(10)), [256..=511]);
        assert_eq!(alarms.take_due(Moment::MAX), [u64::MAX - 255..=u64::MAX]);
    }
}
