//! How each firm fared, since a small one could be starved without moving any percentile of the whole.

use std::fmt::{self, Display};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::DEADLINE;
use crate::job::{FirmNo, Population};

/// By the firm's number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Firms(Vec<Firm>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Firm {
    name: String,
    offered: u64,
    /// Settled after the deadline, or never.
    late: u64,
    /// Of those that settled.
    longest_ms: u64,
}

impl Firms {
    /// `None` is an infinite wait.
    pub fn record(&mut self, firm: FirmNo, population: &Population, wait: Option<Duration>) {
        let unseen = (self.0.len() as u16..=firm.0).map(|it| population.firm_name(FirmNo(it)));
        self.0.extend(unseen.map(|name| Firm { name: name.into(), ..Firm::default() }));
        self.0[usize::from(firm.0)].add(&Firm {
            offered: 1,
            late: wait.is_none_or(|wait| wait > DEADLINE).into(),
            longest_ms: wait.unwrap_or_default().as_millis() as u64,
            ..Firm::default()
        });
    }

    pub fn add(&mut self, other: Self) {
        let mut theirs = other.0.into_iter();
        self.0.iter_mut().zip(&mut theirs).for_each(|(mine, theirs)| mine.add(&theirs));
        self.0.extend(theirs);
    }

    /// The firm with the largest share of late requests, and of equals the one that waited longest.
    pub fn worst(&self) -> Option<&Firm> {
        self.0.iter().filter(|firm| firm.offered > 0).max_by(|a, b| {
            (a.late * b.offered, a.longest_ms).cmp(&(b.late * a.offered, b.longest_ms))
        })
    }
}

impl Firm {
    fn add(&mut self, other: &Self) {
        self.offered += other.offered;
        self.late += other.late;
        self.longest_ms = self.longest_ms.max(other.longest_ms);
    }
}

impl Display for Firm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, offered, late, longest_ms } = self;
        write!(
            f,
            "{name}: {late} of {offered} late, and the slowest to settle took {longest_ms} ms"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_firm_has_the_largest_share_late_over_all_generators() {
        let population = Population::new("bench", 0.01, 3);
        let part = |sends: &[(u16, u32, Option<Duration>)]| {
            let mut firms = Firms::default();
            for &(firm, count, wait) in sends {
                (0..count).for_each(|_| firms.record(FirmNo(firm), &population, wait));
            }
            firms
        };
        let mut firms = part(&[(0, 90, Some(DEADLINE)), (0, 10, None), (2, 1, None)]);
        firms.add(part(&[
            (2, 19, Some(DEADLINE)),
            (7, 3, Some(DEADLINE)),
            (7, 1, Some(2 * DEADLINE)),
        ]));
        let worst = firms.worst().unwrap();
        assert_eq!(worst.name, population.firm_name(FirmNo(7)));
        assert_eq!((worst.late, worst.offered, worst.longest_ms), (1, 4, 4_000));
    }
}
