//! Whether a lane has room for one more transaction.
//!
//! Work is counted in fuel. An object or a caller may have a multiple of the room that is still
//! free (the dynamic threshold of Choudhury and Hahne), so whoever has most is refused first, while
//! there is still room for whoever has little.

use std::hash::Hash;

use foldhash::HashMap;
use hopwire_model::{Caller, ObjectId};

use crate::HandOver;

/// What reserving, validating and voting on one object cost, in fuel.
const FUEL_PER_OBJECT: u64 = 2_000;
const OBJECT_MULTIPLE: u64 = 1;
const CALLER_MULTIPLE: u64 = 8;

pub struct Load {
    pub capacity: u64,
    work_max: u64,
    total: u64,
    by_cause: HashMap<ObjectId, u64>,
    by_caller: HashMap<Caller, u64>,
}

impl Load {
    pub fn new(capacity: u64) -> Self {
        Self {
            capacity,
            work_max: capacity.div_ceil(4),
            total: 0,
            by_cause: HashMap::default(),
            by_caller: HashMap::default(),
        }
    }

    /// Its own size is not held against a caller's first, so that any transaction can run in a quiet
    /// lane. It is against the next, or a few heavy ones would leave nothing free.
    pub fn admits(&self, request: &HandOver) -> bool {
        let free = self.capacity.saturating_sub(self.total);
        let of_cause = self.by_cause.get(&request.cause).copied().unwrap_or(0);
        let of_caller = self.by_caller.get(&request.payer).copied().unwrap_or(0);
        let own = if of_caller == 0 { 0 } else { self.work(request) };
        self.total <= 2 * self.capacity
            && of_cause <= OBJECT_MULTIPLE * free
            && of_caller + own <= CALLER_MULTIPLE * free.saturating_sub(own)
    }

    pub fn add(&mut self, request: &HandOver, work: u64) {
        self.total += work;
        *self.by_cause.entry(request.cause.clone()).or_default() += work;
        *self.by_caller.entry(request.payer.clone()).or_default() += work;
    }

    pub fn remove(&mut self, request: &HandOver, work: u64) {
        self.total -= work;
        subtract(&mut self.by_cause, &request.cause, work);
        subtract(&mut self.by_caller, &request.payer, work);
    }

    /// None counts for more than a quarter of the usual room, so that it takes a queue to fill a lane.
    pub fn work(&self, request: &HandOver) -> u64 {
        let for_objects = FUEL_PER_OBJECT * (1 + request.needs.len() as u64);
        request.fuel.saturating_add(for_objects).min(self.work_max)
    }
}

fn subtract<K: Hash + Eq>(shares: &mut HashMap<K, u64>, key: &K, work: u64) {
    let share = shares.get_mut(key).expect("it was added");
    *share -= work;
    if *share == 0 {
        shares.remove(key);
    }
}
