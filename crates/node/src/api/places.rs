//! Bounds the memory behind open requests. The replica turns work away well before this does,
//! unless bodies are large or slow to arrive, or answers are left unread.
//!
//! A member never holds more places than it leaves free. So one takes half at most, the next half
//! of the rest, and a firm with few requests open still finds room.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use compact_str::CompactString;
use hopwire_model::{Caller, NodeId, Role};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::problem::{Code, Problem};

const PLACES: usize = 32_768;
/// A request takes one place, and one more for each this much of its body or its answer.
const BYTES_PER_PLACE: usize = 4 << 10;
/// A scan holds megabytes, and takes its turns on the replica's thread from payments.
const SCANS: usize = 8;

pub struct Places {
    me: NodeId,
    taken: Arc<Mutex<Taken>>,
    scans: Semaphore,
}

#[derive(Default)]
struct Taken {
    in_all: usize,
    by_member: HashMap<CompactString, usize>,
}

/// Given back when it is dropped.
pub struct Place {
    me: NodeId,
    taken: Arc<Mutex<Taken>>,
    member: Option<CompactString>,
    count: usize,
}

struct Unsent {
    answer: Vec<u8>,
    _place: Place,
}

impl Places {
    pub fn new(me: NodeId) -> Self {
        Self { me, taken: Arc::default(), scans: Semaphore::new(SCANS) }
    }

    pub fn take(&self, caller: &Caller) -> Result<Place, Problem> {
        let member = (caller.role == Role::Member).then(|| caller.name.clone());
        let mut place = Place { me: self.me, taken: self.taken.clone(), member, count: 0 };
        place.make_room_for(0).map(|()| place)
    }

    pub fn take_for_scan(&self) -> Result<SemaphorePermit<'_>, Problem> {
        self.scans.try_acquire().map_err(|_| full(self.me))
    }
}

impl Place {
    pub fn make_room_for(&mut self, bytes: usize) -> Result<(), Problem> {
        let lacking = (1 + bytes / BYTES_PER_PLACE).saturating_sub(self.count);
        if lacking == 0 {
            return Ok(());
        }
        let mut taken = lock(&self.taken);
        let left_free = PLACES.checked_sub(taken.in_all + lacking).ok_or_else(|| full(self.me))?;
        if let Some(member) = &self.member {
            let held = taken.by_member.entry(member.clone()).or_default();
            if *held + lacking > left_free {
                return Err(full(self.me));
            }
            *held += lacking;
        }
        taken.in_all += lacking;
        self.count += lacking;
        Ok(())
    }

    /// The place is given back only once the client has taken the answer, or has gone.
    pub fn hold_until_sent(mut self, answer: Vec<u8>) -> Result<Bytes, Problem> {
        self.make_room_for(answer.len())?;
        Ok(Bytes::from_owner(Unsent { answer, _place: self }))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = lock(&self.taken);
        taken.in_all -= self.count;
        // Entries stay: there are no more of them than tokens.
        if let Some(held) = self.member.as_ref().and_then(|name| taken.by_member.get_mut(name)) {
            *held -= self.count;
        }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

fn lock(taken: &Mutex<Taken>) -> MutexGuard<'_, Taken> {
    taken.lock().unwrap_or_else(PoisonError::into_inner)
}

fn full(me: NodeId) -> Problem {
    Code::Overloaded.because("this node has too many open requests; wait").at(me.controller())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn caller(role: Role, name: &str) -> Caller {
        Caller { role, name: name.into() }
    }

    #[test]
    fn large_bodies_and_unread_answers_leave_no_room_until_they_are_done_with() {
        let (places, operator) = (Places::new(NodeId(0)), caller(Role::Operator, "olga"));
        let mut place = places.take(&operator).unwrap();
        place.make_room_for((PLACES - 1) * BYTES_PER_PLACE).unwrap();
        assert!(places.take(&operator).is_err());
        let answer = place.hold_until_sent(b"{}".into()).unwrap();
        assert!(places.take(&operator).is_err());
        drop(answer);
        assert!(places.take(&operator).is_ok());
    }

    #[test]
    fn firms_that_take_all_they_can_leave_room_for_another() {
        let places = Places::new(NodeId(0));
        let hoard = |firm: &str| -> Vec<Place> {
            std::iter::from_fn(|| places.take(&caller(Role::Member, firm)).ok()).collect()
        };
        let hoards = ["bolt", "crux", "dyne"].map(hoard);
        assert_eq!(hoards.each_ref().map(Vec::len), [PLACES / 2, PLACES / 4, PLACES / 8]);
        assert!(places.take(&caller(Role::Member, "acme")).is_ok());
        drop(hoards);
        assert_eq!(hoard("bolt").len(), PLACES / 2);
    }
}
