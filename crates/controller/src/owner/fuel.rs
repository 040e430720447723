//! What a run costs a replica, and what each member has spent of its quota.
//!
//! Everything is reckoned in fuel, so that a program which does little but ship or store large
//! objects pays as one that loops does. These prices decide only when a program runs. They are no
//! part of any verdict, and so may change freely.

use compact_str::CompactString;
use foldhash::HashMap;
use hopwire_directory::Catalog;
use hopwire_model::{Call, Caller, Moment, Record, Role, Verdict, Write};
use hopwire_vm::{Finished, Step};

use crate::message::ObjectCopy;

/// Finding an object, and later sending, judging and logging the claim on it.
const FUEL_PER_OBJECT: u64 = 2_000;
/// Finding an object, and sending a copy of it.
const FUEL_PER_COPY: u64 = 500;
const FUEL_PER_BYTE_SENT: u64 = 2;
/// It is hashed and written three times over, and kept for ever.
const FUEL_PER_BYTE_STORED: u64 = 32;
/// Smaller objects are paid for by [`FUEL_PER_OBJECT`].
const LARGE_OBJECT_BYTES: usize = 1 << 10;
/// About what it takes to name an object.
const NEED_BYTES: usize = 64;

/// What a step costs besides running the program.
pub fn for_data(call: &Call, step: &Step) -> u64 {
    let (objects, sent, stored) = match step {
        Step::Suspended { continuation, .. } => {
            // It may yet add to them, and end where their owner could not make it pay.
            let large = continuation.object_sizes().filter(|&bytes| bytes > LARGE_OBJECT_BYTES);
            let named = NEED_BYTES * continuation.prefetched().len();
            (continuation.object_sizes().len(), continuation.program_bytes() + named, large.sum())
        }
        Step::Finished(finished) => (finished.reads.len(), 0, bytes_stored(call, finished)),
    };
    FUEL_PER_OBJECT * objects as u64
        + FUEL_PER_BYTE_SENT * (call.arguments.len() + sent) as u64
        + FUEL_PER_BYTE_STORED * stored as u64
}

/// What it costs to give or to take `copies`, when so many were `asked` for.
pub fn for_copies(asked: usize, copies: &[Option<ObjectCopy>]) -> u64 {
    let states = copies.iter().flatten().filter_map(|copy| copy.version.state.as_ref());
    let bytes: usize = states.map(|state| state.plain.len()).sum();
    FUEL_PER_COPY * asked as u64 + FUEL_PER_BYTE_SENT * bytes as u64
}

/// What it costs to answer a read, whether or not all that was loaded for it is sent.
pub fn for_read(entries: usize, bytes_loaded: u64) -> u64 {
    FUEL_PER_OBJECT * entries.max(1) as u64 + FUEL_PER_BYTE_SENT * bytes_loaded
}

/// What it costs to answer a resend.
pub fn for_receipt(Record { call, verdict, appended, .. }: &Record) -> u64 {
    for_read(1, (record_bytes(call, verdict) + NEED_BYTES * appended.len()) as u64)
}

pub fn record_bytes(call: &Call, verdict: &Verdict) -> usize {
    let answer = match verdict {
        Verdict::Returned(result) => result.len(),
        Verdict::Refused { message, .. } => message.len(),
    };
    call.arguments.len() + answer
}

/// Every entry holds its whole object, so the smallest add to a large one stores all of it.
fn bytes_stored(call: &Call, finished: &Finished) -> usize {
    let written = finished.claims.iter().map(|claim| match &claim.write {
        Some(Write::Put(_, plain)) => plain.len(),
        _ => 0,
    });
    let copied = finished.claims_with_reads().filter_map(|(claim, version)| {
        let bytes = version.state.as_ref()?.plain.len();
        (bytes > LARGE_OBJECT_BYTES && claim.appends() && claim.write.is_none()).then_some(bytes)
    });
    record_bytes(call, &finished.verdict) + written.chain(copied).sum::<usize>()
}

/// A leaky bucket for each member, which holds a second's worth. A run's cost is known only
/// afterwards, so the last one may overfill it. Entries stay: there are no more than tokens.
#[derive(Default)]
pub struct Spending(HashMap<CompactString, Bucket>);

#[derive(Default)]
pub struct Bucket {
    fuel: u64,
    at: Moment,
}

impl Spending {
    pub fn charge(&mut self, caller: &Caller, fuel: u64, catalog: &Catalog, now: Moment) {
        if caller.role == Role::Member {
            let bucket = self.0.entry(caller.name.clone()).or_default();
            bucket.fill(fuel, catalog.quotas(&caller.name).fuel_per_second, now);
        }
    }

    /// The seconds until `caller` is within its quota again, unless it is now.
    pub fn excess(&self, caller: &Caller, catalog: &Catalog, now: Moment) -> Option<u64> {
        let bucket = self.0.get(&caller.name).filter(|_| caller.role == Role::Member)?;
        let quota = catalog.quotas(&caller.name).fuel_per_second.max(1);
        Some(bucket.left(quota, now) / quota).filter(|&seconds| seconds > 0)
    }
}

impl Bucket {
    pub fn fill(&mut self, fuel: u64, per_second: u64, now: Moment) {
        *self = Self { fuel: self.left(per_second, now).saturating_add(fuel), at: now };
    }

    pub fn left(&self, per_second: u64, now: Moment) -> u64 {
        self.fuel.saturating_sub((per_second as f64 * now.since(self.at).as_secs_f64()) as u64)
    }
}
