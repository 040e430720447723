//! Damage in a [`super::MemoryStore`]. An addition that has rotted cannot be read until a peer's
//! copy has come. Its place in the archive stands for the offset in a real history.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::encode;
use hopwire_model::{Damage, Health, Part, Repair, StoreError, StoreResult};

use super::archive::Addition;

#[derive(Default)]
pub struct Rot {
    pub places: BTreeSet<usize>,
    pub health: Health,
    /// The replica has had the chance to see the damage to its log, and to write the log again.
    is_log_shown: bool,
}

pub fn damage_at(place: usize) -> Damage {
    Damage { part: Part::History(place as u64), what: format!("addition {place} has rotted") }
}

impl Rot {
    /// Fails if an addition that `is_read` has rotted.
    pub fn check(&self, all: &[Addition], is_read: impl Fn(&Addition) -> bool) -> StoreResult<()> {
        let met = self.places.iter().find(|&&place| is_read(&all[place]));
        met.map_or(Ok(()), |&place| Err(StoreError::Damaged(damage_at(place))))
    }

    pub fn note(&mut self, damage: Damage) {
        let wanted = match damage.part {
            Part::History(place) if !self.places.contains(&(place as usize)) => return,
            Part::History(place) => Some(place..place + 1),
            _ => None,
        };
        if !self.health.is_damaged(damage.part) {
            self.is_log_shown &= wanted.is_some();
            self.health.found += 1;
            self.health.repairs.push(Repair { damage, wanted, is_stuck: false });
        }
    }

    pub fn poll(&mut self) {
        if std::mem::replace(&mut self.is_log_shown, true) {
            self.note_repaired(None);
        }
    }

    pub fn copy(&self, all: &[Addition], place: usize) -> Bytes {
        let sound = all.get(place).filter(|_| !self.places.contains(&place));
        sound.map(encode).unwrap_or_default().into()
    }

    pub fn take_copy(&mut self, all: &[Addition], range: Range<u64>, bytes: &[u8]) {
        let place = range.start as usize;
        if !bytes.is_empty() && self.places.remove(&place) {
            assert_eq!(bytes, encode(&all[place]), "a peer has another addition at {place}");
            self.note_repaired(Some(range));
        }
    }

    fn note_repaired(&mut self, wanted: Option<Range<u64>>) {
        let repaired = self.health.repairs.extract_if(.., |repair| repair.wanted == wanted).count();
        self.health.repaired += repaired as u64;
    }
}
