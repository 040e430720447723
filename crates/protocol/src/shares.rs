//! Who pays for a transaction, and the memory that waiting work holds, which [`Shares`] shares out.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use compact_str::CompactString;
use hopwire_model::{Caller, ControllerId, Shares};
use serde::{Deserialize, Serialize};

use crate::{BYTES_PER_WAITER, UNCOUNTED_BYTES_MAX};

/// A payer may hold this much memory however little is free: a few small programs.
const BYTES_ALWAYS_GRANTED: usize = 64 << 10;

/// Whose shares a transaction uses: its caller's, or for a delivery those of its letter's poster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Payer {
    pub caller: Caller,
    /// It delivers a letter behind which another poster's wait.
    pub holds_up_others: bool,
}

/// What decides whether a program is let in at a controller that it has not yet read from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass {
    pub payer: Payer,
    /// Whether a full disk or a bar may turn it away. Not once it has cost a vote.
    pub is_new_work: bool,
    /// A query stores nothing, so no disk is too full for it.
    pub is_query: bool,
    /// Controllers that lag, and that its gateway's admission has no room at for it.
    pub barred: Vec<ControllerId>,
}

/// A member has more on one node's disk than is left free there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overdraft {
    pub member: CompactString,
    /// It has more than this many times what is free.
    pub times: u8,
}

/// Its payer has all the memory that it may.
#[derive(Debug)]
pub struct OverShare;

/// The memory that one node has for one stage of its callers' work.
#[derive(Clone)]
pub struct Pool {
    taken: Arc<Mutex<Taken>>,
    bytes: usize,
}

#[derive(Default)]
struct Taken {
    shares: Shares<Option<Caller>>,
    /// The bytes of the largest portion. Once that is dropped, only later ones are compared.
    largest: usize,
}

/// Bytes that count against their payer until this is dropped. It goes with what it stands for, so no
/// way out of a queue can forget to give them back.
pub struct Portion {
    pool: Pool,
    payer: Option<Caller>,
    bytes: usize,
}

impl Overdraft {
    /// Said only of a member that has not filled the disk. Something else has taken the room, and
    /// stopping the member would save next to none.
    pub const TIMES_MAX: u8 = 2 * Payer::LEEWAY_MAX as u8;
}

impl Payer {
    /// The most that [`Self::leeway`] gives.
    pub const LEEWAY_MAX: usize = 4;

    /// How many times its usual share of what is free it may have. To stop a delivery would stop those
    /// behind it too. But without any bound, whoever got others to wait could take all the room.
    pub fn leeway(&self) -> usize {
        if self.holds_up_others { Self::LEEWAY_MAX } else { 1 }
    }
}

impl Pool {
    pub fn new(bytes: usize) -> Self {
        Self { taken: Arc::default(), bytes }
    }

    /// The lanes' requests have no `payer`, and count together, since each is for many. There is always
    /// room for one thing of any size and a few small ones, such as a program and its own fetches. So
    /// nothing is too large ever to wait.
    pub fn take(&self, payer: Option<&Caller>, bytes: usize) -> Option<Portion> {
        let (payer, bytes) = (payer.cloned(), bytes.max(BYTES_PER_WAITER));
        let Taken { shares, largest } = &mut *self.taken();
        let (own, all) = (shares.of(&payer) + bytes, shares.total() + bytes);
        let is_crowded = all - bytes.max(*largest) > BYTES_ALWAYS_GRANTED;
        if is_crowded && own > self.bytes.saturating_sub(all).max(BYTES_ALWAYS_GRANTED) {
            return None;
        }
        shares.add(&payer, bytes);
        *largest = bytes.max(*largest);
        Some(Portion { pool: self.clone(), payer, bytes })
    }

    /// For things whose number is bounded in another way. Small ones are not counted, since that would
    /// cost every transaction a lock.
    pub fn take_if_large(
        &self,
        payer: &Caller,
        bytes: usize,
    ) -> Result<Option<Arc<Portion>>, OverShare> {
        let take = || self.take(Some(payer), bytes).map(Arc::new).ok_or(OverShare);
        (bytes > UNCOUNTED_BYTES_MAX).then(take).transpose()
    }

    pub fn payers(&self) -> usize {
        self.taken().shares.holder_count()
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        let Taken { shares, largest } = &mut *self.pool.taken();
        shares.remove(&self.payer, self.bytes);
        if *largest == self.bytes {
            *largest = 0;
        }
    }
}

impl fmt::Debug for Portion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a portion of {} bytes", self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Role;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn no_number_of_firms_overfills_it_or_keeps_a_small_program_out() {
        let firm = |number: usize| Caller { role: Role::Member, name: number.to_string().into() };
        let (pool, mut portions) = (Pool::new(64 * MIB), Vec::new());
        for number in 0..100 {
            portions.extend(std::iter::from_fn(|| pool.take(Some(&firm(number)), MIB)));
            assert!(number > 0 || portions.len() == 32);
        }
        assert_eq!(portions.len(), 63);
        assert!(pool.take(Some(&firm(100)), 4_000).is_some());
        portions.clear();
        assert_eq!(pool.taken().shares.total(), 0);
    }

    #[test]
    fn one_thing_of_any_size_fits_beside_eight_small_ones_in_either_order() {
        let pool = Pool::new(MIB);
        let small = || Vec::from_iter(std::iter::from_fn(|| pool.take(None, 0)));
        let large = pool.take(None, 2 * MIB).unwrap();
        let few = small();
        assert_eq!(few.len(), 8);
        drop(large);
        let large = pool.take(None, MIB).unwrap();
        drop(few);
        assert!(pool.take(None, MIB).is_none());
        drop(large);
        let _many = small();
        assert!(pool.take(None, MIB).is_none());
    }
}
