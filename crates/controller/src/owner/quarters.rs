//! Sharing out the memory for what waits at a replica: programs in the lobby, in the backlog or in a
//! gathering, with their copies, and reads, and errands that wait for a leader or for their turn.
//!
//! As with the room for letters, nobody may hold more than is then left free. So one payer takes half
//! at most, and whoever has much is stopped while there is still room for whoever has little.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hopwire_model::{Caller, Claim, Record, Write};

use super::fuel::record_bytes;
use super::mailbag::{Poster, Shares};
use crate::api::Failure;
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Errand, Fetch, Part, Read, Run};

/// A payer may hold this much however little is free: a few dozen payments.
const BYTES_ALWAYS_GRANTED: usize = 64 << 10;
/// What a program takes besides its bytes, or an object's name and bookkeeping.
const BYTES_PER_RUN: usize = 1 << 10;
const BYTES_PER_OBJECT: usize = 128;

#[derive(Clone, Default)]
pub struct Quarters(Arc<Mutex<Shares>>);

/// Bytes that count against their payer until this is dropped. It goes with what it stands for, so no
/// way out of a queue can forget to give them back.
pub struct Berth {
    quarters: Quarters,
    payer: Poster,
    bytes: usize,
}

impl Quarters {
    pub fn take(&self, payer: Poster, bytes: usize, room: usize) -> Option<Berth> {
        let mut shares = self.shares();
        let (own, all) = (shares.of(payer) + bytes, shares.total() + bytes);
        if all > bytes && own > room.saturating_sub(all).max(BYTES_ALWAYS_GRANTED) {
            return None;
        }
        shares.add(payer, bytes);
        Some(Berth { quarters: self.clone(), payer, bytes })
    }

    /// For a program that is about to wait, or has grown while waiting. It counts as `least` or more.
    pub fn lodge(&self, run: &mut Run, least: usize, cx: &Context) -> Result<(), Failure> {
        run.berth = None;
        run.berth = Some(self.take_for(run.payer(), least.max(weigh(run)), cx)?);
        Ok(())
    }

    pub fn lodge_fetch(
        &self,
        fetch: &mut Fetch,
        least: usize,
        cx: &Context,
    ) -> Result<(), Failure> {
        fetch.berth = None;
        let bytes = BYTES_PER_RUN + BYTES_PER_OBJECT * fetch.needs.len();
        fetch.berth = Some(self.take_for(&fetch.payer, least.max(bytes), cx)?);
        Ok(())
    }

    pub fn lodge_read(&self, read: &mut Read, least: usize, cx: &Context) -> Result<(), Failure> {
        read.berth = None;
        read.berth = Some(self.take_for(&read.reader.caller, least.max(BYTES_PER_RUN), cx)?);
        Ok(())
    }

    fn take_for(&self, payer: &Caller, bytes: usize, cx: &Context) -> Result<Arc<Berth>, Failure> {
        let berth = self.take(Poster::named(payer), bytes, cx.limits.waiting_bytes);
        berth.map(Arc::new).ok_or(Failure::OverMemoryShare(cx.me.controller()))
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("payers with berths", self.shares().posters());
    }

    fn shares(&self) -> MutexGuard<'_, Shares> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Berth {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Berth {
    fn drop(&mut self) {
        self.quarters.shares().remove(self.payer, self.bytes);
    }
}

impl fmt::Debug for Berth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a berth of {} bytes", self.bytes)
    }
}

fn weigh(run: &Run) -> usize {
    let program = run.suspended.as_ref().map_or(0, |(_, program)| {
        let objects = program.object_sizes().map(|bytes| BYTES_PER_OBJECT + bytes).sum::<usize>();
        program.program_bytes() + objects + BYTES_PER_OBJECT * program.prefetched().len()
    });
    let copies = run.copies.values().map(|copy| super::appends::size(&copy.version));
    let copies = copies.map(|bytes| BYTES_PER_OBJECT + bytes).sum::<usize>();
    let stops = size_of_val(run.journey.stops.as_slice());
    let journey = stops + BYTES_PER_OBJECT * run.journey.at_hand.len();
    BYTES_PER_RUN + run.invocation.call.arguments.len() + journey + program + copies
}

/// Whose it is, and its bytes, for an errand that can be large. All of those are sent again. Lanes'
/// errands count together, since each is for many payers.
pub fn weigh_errand(errand: &Errand) -> Option<(Poster, usize)> {
    let of_record = |record: &Record| {
        record_bytes(&record.call, &record.verdict) + BYTES_PER_OBJECT * record.appended.len()
    };
    let of_claim = |claim: &Claim| {
        BYTES_PER_OBJECT + claim.write.as_ref().and_then(Write::plain).map_or(0, |it| it.len())
    };
    let of_part = |part: &Part| {
        part.claims.iter().map(of_claim).sum::<usize>()
            + part.receipt.as_ref().map_or(0, |receipt| of_record(&receipt.record))
    };
    match errand {
        Errand::Prepare(prepare) => {
            let alone = prepare.parts.first().filter(|_| prepare.lane().is_none());
            let payer = alone.map_or(Poster::SHARED, |part| part.payer.poster);
            Some((payer, BYTES_PER_RUN + prepare.parts.iter().map(of_part).sum::<usize>()))
        }
        Errand::CloseBookmark(_, record, _) => {
            Some((Poster::named(&record.call.caller), BYTES_PER_RUN + of_record(record)))
        }
        Errand::Reserve(reserve) => {
            Some((Poster::SHARED, BYTES_PER_RUN + BYTES_PER_OBJECT * reserve.asks.len()))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Role;

    use super::*;

    const MIB: usize = 1 << 20;

    fn firm(number: usize) -> Poster {
        Poster::named(&Caller { role: Role::Member, name: number.to_string().into() })
    }

    #[test]
    fn no_number_of_firms_overfills_it_or_keeps_a_small_program_out() {
        let quarters = Quarters::default();
        let mut berths = Vec::new();
        for number in 0..100 {
            berths.extend(std::iter::from_fn(|| quarters.take(firm(number), MIB, 64 * MIB)));
            assert!(number > 0 || berths.len() == 32);
        }
        assert_eq!(berths.len(), 63);
        assert!(quarters.take(firm(100), 4_000, 64 * MIB).is_some());
        berths.clear();
        assert_eq!(quarters.shares().total(), 0);
    }
}
