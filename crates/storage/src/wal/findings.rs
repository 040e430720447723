//! Damage that has been found in the log. A segment is repaired by being emptied and given up.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::{Damage, GroupId, Health, Part, Repair, StoreError, StoreResult};
use tracing::warn;

#[derive(Default)]
pub(super) struct Findings {
    segments: BTreeMap<u64, String>,
    /// Those that have lost a record, and have not been told.
    pub groups: BTreeSet<GroupId>,
    pub scrubs: u64,
    found: u64,
}

impl Findings {
    pub fn note(&mut self, segment: u64, what: String) {
        self.segments.entry(segment).or_insert_with(|| {
            warn!(what, "found damage in the log");
            self.found += 1;
            what
        });
    }

    /// Of damage that lay in no segment.
    pub fn note_repaired(&mut self) {
        self.found += 1;
    }

    /// For the result of reading from `segment`: `None` if it met damage.
    pub fn unless_damaged<T>(
        &mut self,
        segment: u64,
        read: StoreResult<T>,
    ) -> StoreResult<Option<T>> {
        match read {
            Err(StoreError::Damaged(damage)) => {
                self.note(segment, damage.what);
                Ok(None)
            }
            other => other.map(Some),
        }
    }

    /// Segments are given up in order, so all up to this one must be emptied.
    pub fn last_segment(&self) -> Option<u64> {
        self.segments.keys().next_back().copied()
    }

    pub fn release_below(&mut self, oldest: u64) {
        self.segments.retain(|&segment, _| segment >= oldest);
    }

    pub fn health(&self) -> Health {
        let repairs = self.segments.iter().map(|(&segment, what)| Repair {
            damage: Damage { part: Part::Log(segment), what: what.clone() },
            wanted: Default::default(),
            is_stuck: false,
        });
        let repaired = self.found - self.segments.len() as u64;
        Health {
            repairs: repairs.collect(),
            found: self.found,
            repaired,
            scrubs: self.scrubs,
            diverged_at: None,
        }
    }
}
