//! The leased versions that a node has. One task keeps them up to date, and all read them without a lock.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwap, Guard};
use foldhash::HashMap;
use hopwire_model::{ObjectId, Time};
use hopwire_protocol::Lease;

#[derive(Default)]
pub struct Leases(ArcSwap<Leased>);

pub type Leased = HashMap<ObjectId, HeldLease>;

pub struct HeldLease {
    pub lease: Lease,
    pub renewed_to: RenewedTo,
}

/// The end of one epoch of one controller's leases. They share it, so a renewal is one store.
#[derive(Clone)]
pub struct RenewedTo(Arc<AtomicU64>);

impl Leases {
    pub fn load(&self) -> Guard<Arc<Leased>> {
        self.0.load()
    }

    pub fn publish(&self, leased: Leased) {
        self.0.store(Arc::new(leased));
    }
}

impl HeldLease {
    pub fn end(&self) -> Time {
        self.lease.standing.end(Time(self.renewed_to.0.load(Relaxed)))
    }
}

impl RenewedTo {
    pub fn new(end: Time) -> Self {
        Self(Arc::new(end.0.into()))
    }

    pub fn raise(&self, end: Time) {
        self.0.fetch_max(end.0, Relaxed);
    }
}
