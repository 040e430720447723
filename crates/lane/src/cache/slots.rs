//! The table of a lane's slots.
//!
//! A busy lane has more of them than the processor's cache holds, and it touches a dozen for each
//! transaction, several times over. So whatever it will touch next is fetched ahead, many at once.

use std::ops::{Deref, DerefMut};

use hopwire_model::{ObjectId, Subject};
use hopwire_slots::{Hash, Slot as SlotId, Table};
use smallvec::SmallVec;

use super::Pin;
use super::slot::Slot;

/// As many as the processor can fetch while the last so many are dealt with.
pub const FETCHED_AT_ONCE: usize = 16;

/// An object is hashed as its id alone, so that it is found without making a [`Subject`] of it.
#[derive(Default)]
pub struct Slots(Table<Subject, Slot>);

fn hash_of(subject: &Subject) -> Hash {
    match subject {
        Subject::Object(object) => Hash::of(object),
        Subject::Receipt(key) => Hash::of(key),
    }
}

impl Slots {
    pub fn find(&self, subject: &Subject) -> Option<SlotId> {
        self.0.find_by(hash_of(subject), |it| it == subject)
    }

    pub fn find_object(&self, object: &ObjectId) -> Option<SlotId> {
        self.0.find_by(Hash::of(object), |it| it.object() == Some(object))
    }

    pub fn find_or_insert(&mut self, subject: &Subject, new: impl FnOnce() -> Slot) -> SlotId {
        self.0.find_or_insert_by(hash_of(subject), |it| it == subject, || (subject.clone(), new()))
    }

    /// For subjects that are about to be looked up, and inserted if they are new.
    pub fn anticipate<'a>(&self, subjects: impl Iterator<Item = &'a Subject>) {
        let hashes = SmallVec::<[_; FETCHED_AT_ONCE]>::from_iter(
            subjects.take(FETCHED_AT_ONCE).map(hash_of),
        );
        hashes.iter().for_each(|&hash| self.0.prefetch_cell(hash));
        let missing = hashes.iter().filter(|&&hash| self.0.prefetch_row(hash).is_none()).count();
        self.0.prefetch_vacant(missing);
    }

    /// Calls `visit` for the slot of each pin, while those a little further on are fetched.
    pub fn visit<'a>(
        &mut self,
        pins: impl Iterator<Item = &'a Pin> + Clone,
        mut visit: impl FnMut(&mut Slot),
    ) {
        let mut ahead = pins.clone().skip(FETCHED_AT_ONCE / 2);
        for pin in pins {
            ahead.next().inspect(|later| self.0.prefetch_slot(later.slot));
            visit(&mut self.0[pin.slot]);
        }
    }
}

impl Deref for Slots {
    type Target = Table<Subject, Slot>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Slots {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
