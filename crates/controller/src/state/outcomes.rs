//! The outcomes that somebody may still ask for.
//!
//! There are some seconds' worth, which is far more than the processor's cache holds, and few are ever
//! looked up. Attempts are decided, and forgotten, roughly in order of time. So they lie in small
//! tables in order of arrival: only the newest is written, and the oldest is usually dropped whole.

use hopwire_model::{AttemptId, HistoryId, Time};
use hopwire_protocol::{Objection, Participants};
use hopwire_slots::{Hash, Table};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const GENERATION_ROWS: usize = 4_096;

#[derive(Serialize, Deserialize)]
pub enum Decided {
    Committed(HistoryId, Participants),
    Aborted {
        /// The first reason for a No, for a coordinator that has missed the reports. It is only a hint.
        #[serde(skip)]
        reason: Option<Box<Objection>>,
    },
}

#[derive(Default)]
pub struct Outcomes {
    /// Oldest first. None is empty.
    generations: Vec<Generation>,
    /// The time of the latest attempt that has had an outcome here.
    newest: Option<Time>,
}

struct Generation {
    /// The times of its attempts lie between these.
    oldest: Time,
    newest: Time,
    rows: Table<AttemptId, Decided>,
}

impl Outcomes {
    pub fn insert(&mut self, attempt: AttemptId, outcome: Decided) {
        let (time, filled) = (attempt.time, self.generations.last().map_or(0, |it| it.rows.len()));
        if filled % GENERATION_ROWS == 0 {
            let rows = Table::with_capacity(filled);
            self.generations.push(Generation { oldest: time, newest: time, rows });
        }
        let last = self.generations.last_mut().expect("there is one by now");
        (last.oldest, last.newest) = (last.oldest.min(time), last.newest.max(time));
        last.rows.insert(attempt, outcome);
        self.newest = self.newest.max(Some(time));
    }

    pub fn get(&self, attempt: AttemptId) -> Option<&Decided> {
        self.newest.filter(|&newest| attempt.time <= newest)?;
        let may_have = |it: &&Generation| (it.oldest..=it.newest).contains(&attempt.time);
        self.generations.iter().rev().filter(may_have).find_map(|it| it.rows.get(&attempt))
    }

    /// For attempts that are about to be inserted.
    pub fn prefetch(&self, attempts: &[Hash]) {
        if let Some(last) = self.generations.last() {
            attempts.iter().for_each(|&it| last.rows.prefetch_cell(it));
            last.rows.prefetch_vacant(attempts.len());
        }
    }

    /// Drops those from `before` that time of which `is_unneeded` holds.
    pub fn forget(&mut self, before: Time, is_unneeded: impl Fn(AttemptId, &Decided) -> bool) {
        let goes = |attempt: &AttemptId, it: &_| attempt.time < before && is_unneeded(*attempt, it);
        self.generations.retain_mut(|Generation { oldest, newest, rows }| {
            if *newest < before && rows.iter().all(|(attempt, it)| goes(attempt, it)) {
                return false;
            } else if *oldest < before {
                rows.remove_if(goes);
                rows.compact();
            }
            !rows.is_empty()
        });
    }

    pub fn newest(&self) -> Option<Time> {
        self.newest
    }

    pub fn len(&self) -> usize {
        self.generations.iter().map(|it| it.rows.len()).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&AttemptId, &Decided)> {
        self.generations.iter().flat_map(|it| it.rows.iter())
    }
}

impl Serialize for Outcomes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|row| rows.serialize_element(&row))?;
        rows.end()
    }
}

impl<'de> Deserialize<'de> for Outcomes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut outcomes = Self::default();
        for (attempt, outcome) in Vec::deserialize(deserializer)? {
            outcomes.insert(attempt, outcome);
        }
        Ok(outcomes)
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::{decode, encode};

    use super::*;

    #[test]
    fn an_outcome_is_found_until_it_is_unneeded_in_whatever_order_it_came() {
        let count = 5 * GENERATION_ROWS as u64;
        let time = |serial| if serial % 9_001 == 0 { 1 } else { serial + serial * 7_919 % 500 };
        let attempts = || (1..count).map(|serial| AttemptId { time: Time(time(serial)), serial });
        let mut outcomes = Outcomes::default();
        for it in attempts() {
            outcomes.insert(it, Decided::Committed(it.committed_at(it.time), Participants::new()));
        }
        let is_needed = |attempt: AttemptId| attempt.serial == 5_000;
        for before in (0..count + 4_000).step_by(3_000).map(Time) {
            outcomes.forget(before, |attempt, _| !is_needed(attempt));
            for copy in [&outcomes, &decode(&encode(&outcomes)).unwrap()] {
                let found = attempts().filter(|&it| {
                    matches!(copy.get(it), Some(Decided::Committed(id, _)) if id.serial == it.serial)
                });
                assert!(found.eq(attempts().filter(|&it| it.time >= before || is_needed(it))));
            }
        }
        assert_eq!(outcomes.len(), 1);
        assert!(outcomes.generations[0].rows.memory_bytes() < 1_000);
    }
}
