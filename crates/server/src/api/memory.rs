//! Bounds the memory behind open requests. Admission turns work away well before this does,
//! unless bodies are large or slow to arrive, or answers are left unread.
//!
//! Nobody but an operator holds more than its quota, or more than it leaves free. So one
//! takes half at most, the next half of the rest, and a firm with few requests open finds room.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use compact_str::CompactString;
use foldhash::HashMap;
use hopwire_directory::Catalog;
use hopwire_model::{Caller, Role};
use http::request::Parts;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::problem::{Code, Limit, Problem};

/// A request takes one block, and one more for each this much of its body or its answer.
const BLOCK_BYTES: usize = 4 << 10;
/// A scan holds megabytes, and takes threads from payments.
const SCANS: usize = 8;
/// A page of history may take megabytes too, and nobody knows until it has been read.
const PAGES_PER_MEMBER: usize = 16;
/// HTTP/2 can say a header again in one byte, and each then takes this much besides its text.
const BYTES_PER_HEADER: usize = 128;

pub struct RequestMemory {
    taken: Arc<Mutex<Taken>>,
    scans: Semaphore,
}

/// In blocks.
struct Taken {
    free: usize,
    by_member: HashMap<CompactString, Share>,
}

struct Share {
    held: usize,
    pages: Arc<Semaphore>,
}

/// Given back when it is dropped.
pub struct Reservation {
    taken: Arc<Mutex<Taken>>,
    member: Option<CompactString>,
    quota_bytes: u64,
    count: usize,
}

struct Unsent {
    answer: Vec<u8>,
    _reservation: Reservation,
}

impl RequestMemory {
    pub fn new(bytes: usize) -> Self {
        let taken = Taken { free: bytes / BLOCK_BYTES, by_member: HashMap::default() };
        Self { taken: Arc::new(Mutex::new(taken)), scans: Semaphore::new(SCANS) }
    }

    pub fn reserve(&self, caller: &Caller, catalog: &Catalog) -> Result<Reservation, Problem> {
        let member = (caller.role != Role::Operator).then(|| caller.name.clone());
        let quota_bytes = catalog.quotas(&caller.name).memory_bytes;
        let mut reservation =
            Reservation { taken: self.taken.clone(), member, quota_bytes, count: 0 };
        reservation.make_room_for(0).map(|()| reservation)
    }

    pub fn begin_scan(&self) -> Result<SemaphorePermit<'_>, Problem> {
        self.scans.try_acquire().map_err(|_| full())
    }
}

impl Reservation {
    pub fn make_room_for(&mut self, bytes: usize) -> Result<(), Problem> {
        let lacking = (1 + bytes / BLOCK_BYTES).saturating_sub(self.count);
        if lacking == 0 {
            return Ok(());
        }
        let mut taken = self.taken.lock();
        let left_free = taken.free.checked_sub(lacking).ok_or_else(full)?;
        if let Some(member) = &self.member {
            let held = &mut taken.by_member.entry(member.clone()).or_default().held;
            if ((*held + lacking) * BLOCK_BYTES) as u64 > self.quota_bytes {
                return Err(
                    self.over(format_args!("your memory quota of {} bytes", self.quota_bytes))
                );
            }
            if *held + lacking > left_free {
                return Err(self.over("your fair share of memory"));
            }
            *held += lacking;
        }
        taken.free -= lacking;
        self.count += lacking;
        Ok(())
    }

    /// A member's turn to read a page of history.
    pub async fn wait_for_page(
        &self,
        patience: Duration,
    ) -> Result<Option<OwnedSemaphorePermit>, Problem> {
        let Some(member) = &self.member else { return Ok(None) };
        let pages = self.taken.lock().by_member[member].pages.clone();
        let turn = tokio::time::timeout(patience, pages.acquire_owned()).await;
        turn.map(Result::ok).map_err(|_| self.over("your fair share of memory"))
    }

    fn over(&self, limit: impl std::fmt::Display) -> Problem {
        let advice = "keep fewer requests open on this node, and read their answers";
        Limit::MemoryQuota.met(format_args!("you are over {limit}; {advice}"))
    }

    /// It is given back only once the client has taken the answer, or has gone.
    pub fn hold_until_sent(mut self, answer: Vec<u8>) -> Result<Bytes, Problem> {
        self.make_room_for(answer.len())?;
        Ok(Bytes::from_owner(Unsent { answer, _reservation: self }))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        taken.free += self.count;
        // Entries stay: there are no more of them than tokens.
        if let Some(share) = self.member.as_ref().and_then(|name| taken.by_member.get_mut(name)) {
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

fn full() -> Problem {
    Code::Overloaded.because("this node has too many open requests; wait")
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;
    use crate::config::tests::example;

    static CATALOG: LazyLock<Catalog> =
        LazyLock::new(|| Catalog::new(example().placement().into()));
    const BLOCKS: usize = 32_768;

    fn caller(role: Role, name: &str) -> Caller {
        Caller { role, name: name.into() }
    }

    fn take(memory: &RequestMemory, caller: &Caller) -> Result<Reservation, Problem> {
        memory.reserve(caller, &CATALOG)
    }

    #[test]
    fn large_bodies_and_unread_answers_leave_no_room_until_they_are_done_with() {
        let (memory, operator) =
            (RequestMemory::new(BLOCKS * BLOCK_BYTES), caller(Role::Operator, "olga"));
        let mut reservation = take(&memory, &operator).unwrap();
        reservation.make_room_for((BLOCKS - 1) * BLOCK_BYTES).unwrap();
        assert!(take(&memory, &operator).is_err());
        let answer = reservation.hold_until_sent(b"{}".into()).unwrap();
        assert!(take(&memory, &operator).is_err());
        drop(answer);
        assert!(take(&memory, &operator).is_ok());
    }

    #[test]
    fn firms_that_take_all_they_can_leave_room_for_another() {
        let memory = RequestMemory::new(BLOCKS * BLOCK_BYTES);
        let hoard = |firm: &str| -> Vec<Reservation> {
            std::iter::from_fn(|| take(&memory, &caller(Role::Member, firm)).ok()).collect()
        };
        let hoards = ["bolt", "crux", "dyne"].map(hoard);
        assert_eq!(hoards.each_ref().map(Vec::len), [BLOCKS / 2, BLOCKS / 4, BLOCKS / 8]);
        assert!(take(&memory, &caller(Role::Member, "acme")).is_ok());
        drop(hoards);
        assert_eq!(hoard("bolt").len(), BLOCKS / 2);
    }
}
