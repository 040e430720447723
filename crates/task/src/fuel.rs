//! What a run costs a node.
//!
//! Everything is reckoned in fuel, so that a program which does little but ship or store large
//! objects pays as one that loops does. These prices decide only when a program runs. They are no
//! part of any verdict, and so may change freely.

use hopwire_model::{Call, Moment, Record, Verdict, Write};
use hopwire_protocol::ObjectCopy;
use hopwire_vm::{Finished, Step};

/// A caller is heavy if a recent run cost this much, which is some fifteen trades.
pub const HEAVY: u64 = 500_000;
/// A run is long if it costs this much, which takes some milliseconds.
pub const LONG: u64 = 4_000_000;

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

/// What a payer has burnt, leaking away at its quota. A run's cost is known only afterwards, so the
/// last one may overfill it.
#[derive(Default)]
pub struct Bucket {
    fuel: u64,
    at: Moment,
}

impl Bucket {
    pub fn fill(&mut self, fuel: u64, per_second: u64, now: Moment) {
        *self = Self { fuel: self.left(per_second, now).saturating_add(fuel), at: now };
    }

    pub fn left(&self, per_second: u64, now: Moment) -> u64 {
        self.fuel.saturating_sub((per_second as f64 * now.since(self.at).as_secs_f64()) as u64)
    }
}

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
        Step::Interrupted(_) | Step::Failed(_) => (0, 0, 0),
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

/// What it costs to answer a resend.
pub fn for_receipt(Record { call, verdict, .. }: &Record) -> u64 {
    FUEL_PER_OBJECT + FUEL_PER_BYTE_SENT * record_bytes(call, verdict) as u64
}

fn record_bytes(call: &Call, verdict: &Verdict) -> usize {
    call.arguments.len() + verdict.bytes()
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
