//! Bounds the memory behind open requests. Admission turns work away well before this does,
//! unless bodies are large or slow to arrive, or answers are left unread.
//!
//! Nobody but an operator without scopes holds more than its quota, or more than it leaves free. So
//! one takes half at most, the next half of the rest, and a firm with few requests open finds room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use bytes::Bytes;
use foldhash::HashMap;
use hopwire_directory::Catalog;
use hopwire_model::Caller;
use http::request::Parts;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::api::problem::{Code, Limit, Problem};

/// A request takes one block, and one more for each this much of its body or its answer.
pub const BLOCK_BYTES: usize = 4 << 10;
/// What one caller's large reads may load at once. It fits in a link's queue, beside what else that
/// carries. They take no more than a quarter of its quota, since JSON is larger than what is stored.
const LOADING_BYTES_MAX: usize = 4 << 20;
/// That is shared out in this many parts.
const LOADING_PARTS: usize = 1024;
/// HTTP/2 can say a header again in one byte, and each then takes this much besides its text.
const BYTES_PER_HEADER: usize = 128;

pub struct RequestMemory {
    taken: Arc<Mutex<Taken>>,
}

/// In blocks.
struct Taken {
    free: usize,
    /// Entries stay: there are no more of them than tokens.
    by_caller: HashMap<Caller, Share>,
}

struct Share {
    held: usize,
    /// How many of its reservations hold more than one block.
    large: usize,
    loading: Arc<Semaphore>,
}

/// One request's memory. It is given back when its last clone is dropped.
#[derive(Clone)]
pub struct Reservation(Arc<Holding>);

struct Holding {
    taken: Arc<Mutex<Taken>>,
    caller: Caller,
    quota_bytes: u64,
    is_exempt: bool,
    /// A request does one thing at a time, so only one thread changes it at a time.
    count: AtomicUsize,
    /// Its request's first holding, unless this is that.
    first: Option<Arc<Holding>>,
    /// In a first holding, how many of its request's hold more than one block. `taken` guards it.
    large: AtomicUsize,
}

struct Unsent {
    answer: Bytes,
    _reservation: Reservation,
}

impl RequestMemory {
    pub fn new(bytes: usize) -> Self {
        let taken = Taken { free: bytes / BLOCK_BYTES, by_caller: HashMap::default() };
        Self { taken: Arc::new(Mutex::new(taken)) }
    }

    pub fn reserve(&self, caller: &Caller, catalog: &Catalog) -> Result<Reservation, Problem> {
        let memory = self.empty(caller, None, catalog);
        memory.make_room_for(0).map(|()| memory)
    }

    /// An empty reservation for the same request as `first`. Together they count as one answer.
    pub fn reserve_beside(
        &self,
        Reservation(first): &Reservation,
        catalog: &Catalog,
    ) -> Reservation {
        self.empty(&first.caller, Some(first.clone()), catalog)
    }

    fn empty(
        &self,
        caller: &Caller,
        first: Option<Arc<Holding>>,
        catalog: &Catalog,
    ) -> Reservation {
        let is_exempt = catalog.is_exempt_from_shares(caller);
        let quota_bytes =
            if is_exempt { u64::MAX } else { catalog.quotas(&caller.name).memory_bytes };
        let (taken, caller) = (self.taken.clone(), caller.clone());
        let (count, large) = Default::default();
        Reservation(Arc::new(Holding {
            taken,
            caller,
            quota_bytes,
            is_exempt,
            count,
            first,
            large,
        }))
    }

    #[cfg(test)]
    pub fn bytes_held(&self) -> usize {
        self.taken.lock().by_caller.values().map(|share| share.held * BLOCK_BYTES).sum()
    }
}

impl Reservation {
    pub fn make_room_for(&self, bytes: usize) -> Result<(), Problem> {
        self.0.grow_to(blocks_for(bytes), false)
    }

    /// A caller that holds nothing else that is large gets one answer, however small its quota.
    pub fn make_room_for_answer(&self, bytes: usize) -> Result<(), Problem> {
        self.0.grow_to(blocks_for(bytes), true)
    }

    pub fn shrink_to(&self, bytes: usize) {
        self.0.shrink_to(blocks_for(bytes));
    }

    /// Keeps room for an answer of this size, and for nothing else.
    pub fn fit_answer(&self, bytes: usize) -> Result<(), Problem> {
        self.make_room_for_answer(bytes).map(|()| self.shrink_to(bytes))
    }

    /// How much its caller should load at once.
    pub fn loading_bytes(&self) -> usize {
        (self.0.quota_bytes / 4).clamp(1, LOADING_BYTES_MAX as u64) as usize
    }

    /// Makes room for an answer that has yet to be loaded, in its turn among its caller's.
    pub async fn wait_to_load(
        &self,
        bytes: usize,
        deadline: Instant,
    ) -> Result<OwnedSemaphorePermit, Problem> {
        let Holding { taken, caller, .. } = &*self.0;
        let loading = taken.lock().by_caller[caller].loading.clone();
        let parts = (bytes * LOADING_PARTS).div_ceil(self.loading_bytes()).min(LOADING_PARTS);
        let turn = timeout_at(deadline, loading.acquire_many_owned(parts as u32)).await;
        let turn = turn.map_err(|_| self.0.over("your fair share of memory"))?;
        self.make_room_for_answer(bytes)?;
        Ok(turn.expect("it is never closed"))
    }

    /// It is given back only once the client has taken the answer, or has gone.
    pub fn hold_until_sent(self, answer: impl Into<Bytes>) -> Result<Bytes, Problem> {
        let answer = answer.into();
        self.fit_answer(answer.len())?;
        Ok(Bytes::from_owner(Unsent { answer, _reservation: self }))
    }

    /// The same for one part of an answer, for which room has been made.
    pub fn hold_part(&self, part: Vec<u8>) -> Bytes {
        Bytes::from_owner(Unsent { answer: part.into(), _reservation: self.clone() })
    }
}

impl Holding {
    fn large_in_request(&self) -> &AtomicUsize {
        &self.first.as_deref().unwrap_or(self).large
    }

    fn grow_to(&self, count: usize, is_for_answer: bool) -> Result<(), Problem> {
        let had = self.count.load(Relaxed);
        if count <= had {
            return Ok(());
        }
        let (mut taken, lacking) = (self.taken.lock(), count - had);
        let left_free = taken.free.checked_sub(lacking).ok_or_else(full)?;
        let share = taken.by_caller.entry(self.caller.clone()).or_default();
        let held = share.held + lacking;
        let is_excused = is_for_answer && share.large == self.large_in_request().load(Relaxed);
        if (held * BLOCK_BYTES) as u64 > self.quota_bytes && !is_excused {
            return Err(self.over(format_args!("your memory quota of {} bytes", self.quota_bytes)));
        }
        if held > left_free && !self.is_exempt {
            return Err(self.over("your fair share of memory"));
        }
        let became_large = usize::from(had <= 1 && count > 1);
        (share.held, share.large) = (held, share.large + became_large);
        self.large_in_request().fetch_add(became_large, Relaxed);
        taken.free = left_free;
        self.count.store(count, Relaxed);
        Ok(())
    }

    fn shrink_to(&self, count: usize) {
        let had = self.count.load(Relaxed);
        if count < had {
            let mut taken = self.taken.lock();
            taken.free += had - count;
            if let Some(share) = taken.by_caller.get_mut(&self.caller) {
                share.held -= had - count;
                let became_small = usize::from(had > 1 && count <= 1);
                share.large -= became_small;
                self.large_in_request().fetch_sub(became_small, Relaxed);
            }
            self.count.store(count, Relaxed);
        }
    }

    fn over(&self, limit: impl std::fmt::Display) -> Problem {
        let advice = "keep fewer requests open on this node, and read their answers";
        Limit::MemoryQuota.met(format_args!("you are over {limit}; {advice}"))
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl Default for Share {
    fn default() -> Self {
        Self { held: 0, large: 0, loading: Arc::new(Semaphore::new(LOADING_PARTS)) }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

fn blocks_for(bytes: usize) -> usize {
    1 + bytes / BLOCK_BYTES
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

    use hopwire_model::Role;

    use super::*;
    use hopwire_machine::config::example;

    static CATALOG: LazyLock<Catalog> =
        LazyLock::new(|| Catalog::new(example().placement().into()));
    const BLOCKS: usize = 32_768;

    fn caller(role: Role, name: &str) -> Caller {
        Caller { role, name: name.into() }
    }

    fn take(all: &RequestMemory, caller: &Caller) -> Result<Reservation, Problem> {
        all.reserve(caller, &CATALOG)
    }

    #[test]
    fn large_bodies_and_unread_answers_leave_no_room_until_they_are_done_with() {
        let (all, operator) =
            (RequestMemory::new(BLOCKS * BLOCK_BYTES), caller(Role::Operator, "olga"));
        let memory = take(&all, &operator).unwrap();
        memory.make_room_for((BLOCKS - 1) * BLOCK_BYTES).unwrap();
        assert!(take(&all, &operator).is_err());
        let answer = memory.hold_until_sent(vec![0; (BLOCKS - 1) * BLOCK_BYTES]).unwrap();
        assert!(take(&all, &operator).is_err());
        drop(answer);
        assert!(take(&all, &operator).is_ok());
    }

    #[test]
    fn firms_that_take_all_they_can_leave_room_for_another() {
        let all = RequestMemory::new(BLOCKS * BLOCK_BYTES);
        let hoard = |firm: &str| -> Vec<Reservation> {
            std::iter::from_fn(|| take(&all, &caller(Role::Member, firm)).ok()).collect()
        };
        let hoards = ["bolt", "crux", "dyne"].map(hoard);
        assert_eq!(hoards.each_ref().map(Vec::len), [BLOCKS / 2, BLOCKS / 4, BLOCKS / 8]);
        assert!(take(&all, &caller(Role::Member, "acme")).is_ok());
        drop(hoards);
        assert_eq!(hoard("bolt").len(), BLOCKS / 2);
    }

    #[test]
    fn a_caller_gets_one_answer_however_small_its_quota_and_no_second() {
        let (all, member) =
            (RequestMemory::new(BLOCKS * BLOCK_BYTES), caller(Role::Member, "acme"));
        let with_small_quota = || {
            let mut memory = take(&all, &member).unwrap();
            Arc::get_mut(&mut memory.0).unwrap().quota_bytes = 1 << 16;
            memory
        };
        let (first, second) = (with_small_quota(), with_small_quota());
        assert!(first.make_room_for(1 << 20).is_err(), "a body is not excused");
        let answer = first.hold_until_sent(vec![0; 1 << 20]).unwrap();
        assert!(second.make_room_for_answer(1 << 13).is_err());
        drop(answer);
        assert!(second.make_room_for_answer(1 << 20).is_ok());
    }

    #[test]
    fn an_auditor_has_reservations_though_a_member_of_its_name_has_none() {
        let (all, member) =
            (RequestMemory::new(BLOCKS * BLOCK_BYTES), caller(Role::Member, "acme"));
        let _held: Vec<_> = std::iter::from_fn(|| take(&all, &member).ok()).collect();
        assert!(take(&all, &caller(Role::Auditor, "acme")).is_ok());
    }
}
