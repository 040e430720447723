//! Bounds the memory behind open requests. The replica turns work away well before this does,
//! unless bodies are large or slow to arrive, or answers are left unread.
//!
//! Nobody but an operator holds more than its quota, or more places than it leaves free. So one
//! takes half at most, the next half of the rest, and a firm with few requests open finds room.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use hopwire_directory::Catalog;
use hopwire_model::{Caller, NodeId, Role};
use http::request::Parts;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::problem::{Code, Limit, Problem};

const PLACES: usize = 32_768;
/// A request takes one place, and one more for each this much of its body or its answer.
const BYTES_PER_PLACE: usize = 4 << 10;
/// A scan holds megabytes, and takes its turns on the replica's thread from payments.
const SCANS: usize = 8;
/// A page of history may take megabytes too, and nobody knows until it has been read.
const PAGES_PER_MEMBER: usize = 16;
/// HTTP/2 can say a header again in one byte, and each then takes this much besides its text.
const BYTES_PER_HEADER: usize = 128;

pub struct Places {
    me: NodeId,
    taken: Arc<Mutex<Taken>>,
    scans: Semaphore,
}

#[derive(Default)]
struct Taken {
    in_all: usize,
    by_member: HashMap<Caller, Share>,
}

struct Share {
    held: usize,
    pages: Arc<Semaphore>,
}

/// Given back when it is dropped.
pub struct Place {
    me: NodeId,
    taken: Arc<Mutex<Taken>>,
    member: Option<Caller>,
    quota_bytes: u64,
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

    pub fn take(&self, caller: &Caller, catalog: &Catalog) -> Result<Place, Problem> {
        let member = (caller.role != Role::Operator).then(|| caller.clone());
        let quota_bytes = catalog.quotas(&caller.name).memory_bytes;
        let mut place =
            Place { me: self.me, taken: self.taken.clone(), member, quota_bytes, count: 0 };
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
            let held = &mut taken.by_member.entry(member.clone()).or_default().held;
            if ((*held + lacking) * BYTES_PER_PLACE) as u64 > self.quota_bytes {
                return Err(
                    self.over(format_args!("your memory quota of {} bytes", self.quota_bytes))
                );
            }
            if *held + lacking > left_free {
                return Err(self.over("your fair share of memory"));
            }
            *held += lacking;
        }
        taken.in_all += lacking;
        self.count += lacking;
        Ok(())
    }

    /// A member's turn to read a page of history.
    pub async fn wait_for_page(
        &self,
        patience: Duration,
    ) -> Result<Option<OwnedSemaphorePermit>, Problem> {
        let Some(member) = &self.member else { return Ok(None) };
        let pages = lock(&self.taken).by_member[member].pages.clone();
        let turn = tokio::time::timeout(patience, pages.acquire_owned()).await;
        turn.map(Result::ok).map_err(|_| self.over("your fair share of memory"))
    }

    fn over(&self, limit: impl std::fmt::Display) -> Problem {
        let advice = "keep fewer requests open on this node, and read their answers";
        Limit::MemoryQuota
            .met(format_args!("you are over {limit}; {advice}"))
            .at(self.me.controller())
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
        if let Some(share) = self.member.as_ref().and_then(|who| taken.by_member.get_mut(who)) {
            share.held -= self.count;
        }
    }
}

impl Default for Share {
    fn default() -> Self {
        Self { held: 0, pages: Arc::new(Semaphore::new(PAGES_PER_MEMBER)) }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

/// About the memory that a request's path and headers take.
pub fn head_bytes(Parts { uri, headers, .. }: &Parts) -> usize {
    let headers =
        headers.iter().map(|(name, text)| BYTES_PER_HEADER + name.as_str().len() + text.len());
    uri.path_and_query().map_or(0, |path| path.as_str().len()) + headers.sum::<usize>()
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

    fn take(places: &Places, caller: &Caller) -> Result<Place, Problem> {
        places.take(caller, &Catalog::default())
    }

    #[test]
    fn large_bodies_and_unread_answers_leave_no_room_until_they_are_done_with() {
        let (places, operator) = (Places::new(NodeId(0)), caller(Role::Operator, "olga"));
        let mut place = take(&places, &operator).unwrap();
        place.make_room_for((PLACES - 1) * BYTES_PER_PLACE).unwrap();
        assert!(take(&places, &operator).is_err());
        let answer = place.hold_until_sent(b"{}".into()).unwrap();
        assert!(take(&places, &operator).is_err());
        drop(answer);
        assert!(take(&places, &operator).is_ok());
    }

    #[test]
    fn firms_that_take_all_they_can_leave_room_for_another() {
        let places = Places::new(NodeId(0));
        let hoard = |firm: &str| -> Vec<Place> {
            std::iter::from_fn(|| take(&places, &caller(Role::Member, firm)).ok()).collect()
        };
        let hoards = ["bolt", "crux", "dyne"].map(hoard);
        assert_eq!(hoards.each_ref().map(Vec::len), [PLACES / 2, PLACES / 4, PLACES / 8]);
        assert!(take(&places, &caller(Role::Member, "acme")).is_ok());
        drop(hoards);
        assert_eq!(hoard("bolt").len(), PLACES / 2);
    }

    #[test]
    fn an_auditor_has_places_though_a_member_of_its_name_has_none() {
        let (places, member) = (Places::new(NodeId(0)), caller(Role::Member, "acme"));
        let _held: Vec<_> = std::iter::from_fn(|| take(&places, &member).ok()).collect();
        assert!(take(&places, &caller(Role::Auditor, "acme")).is_ok());
    }
}
