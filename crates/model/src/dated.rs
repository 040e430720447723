//! Dated ids: `kind:~MILLISECONDS-name`.
//!
//! No id is created twice, so an ordinary one that was destroyed is remembered for ever. A dated one
//! can be created only within a *window* of its date. Once that has closed nobody need know whether it
//! was ever used, and the replicas forget it.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{ObjectId, Time};

/// The window reaches this far on each side of the date, unless the cluster was founded otherwise.
pub const DATED_ID_WINDOW_DEFAULT: Duration = Duration::from_secs(60 * 60);

/// Enough for three centuries, and few enough that a date fits a [`Time`].
const DIGITS_MAX: usize = 13;
pub(crate) const DATE_MAX: u64 = 10_u64.pow(DIGITS_MAX as u32) - 1;

/// The date at the start of a name, and what follows it.
pub(crate) fn split_date(name: &str) -> Option<(Time, &str)> {
    let rest = name.strip_prefix('~')?;
    let digits = rest.bytes().take_while(u8::is_ascii_digit).take(DIGITS_MAX).count();
    let (date, rest) = rest.split_at(digits);
    Some((Time::from_millisecond(date.parse().ok()?), rest.strip_prefix('-')?))
}

impl ObjectId {
    /// `None` unless it is a dated id.
    pub fn date(&self) -> Option<Time> {
        split_date(self.name()).map(|(date, _)| date)
    }

    /// The times at which a dated id can be created. They hold both the time of the request that
    /// creates it, and that request's history identifier.
    pub fn creatable(&self, window: Duration) -> Option<RangeInclusive<Time>> {
        self.date().map(|date| date - window..=date + window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dated_id_has_its_date_and_its_home() {
        let id: ObjectId = "order:~1800000000123-7-a@acme".parse().unwrap();
        assert_eq!(id.date(), Some(Time::from_millisecond(1_800_000_000_123)));
        assert_eq!(id.home(), Some("acme"));
        assert_eq!("order:1800000000123-7".parse::<ObjectId>().unwrap().date(), None);
    }

    #[test]
    fn a_tilde_begins_a_date_or_is_refused() {
        for name in
            ["~", "~-a", "~1", "~1-", "~1a-b", "~+1-a", "a~1-b", "~1-~2-a", "~12345678901234-a"]
        {
            assert!(format!("order:{name}").parse::<ObjectId>().is_err(), "{name:?}");
        }
    }
}
