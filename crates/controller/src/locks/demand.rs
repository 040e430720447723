//! How often each object is read, as far as a sample of the transactions shows.

use foldhash::HashMap;
use hopwire_model::{Moment, ObjectId};
use hopwire_task::View;

/// With the usual sample and window, enough for 200,000 reads a second of objects that differ.
const OBJECTS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Demand(HashMap<ObjectId, Count>);

struct Count {
    since: Moment,
    reads: u32,
}

impl Demand {
    /// Returns its reads a second, each time that it has had enough within the window to be leased.
    pub fn note_reads(&mut self, object: &ObjectId, reads: u16, view: &View) -> Option<f64> {
        let fresh = || Count { since: view.now, reads: 0 };
        if self.0.len() >= OBJECTS_MAX {
            // What is read often is soon counted again.
            self.0.clear();
        }
        let count = self.0.entry(object.clone()).or_insert_with(fresh);
        if view.now >= count.since + view.timing.lease.window {
            *count = fresh();
        }
        count.reads += u32::from(reads);
        let Count { since, reads } =
            (count.reads >= view.limits.lease.reads).then(|| std::mem::replace(count, fresh()))?;
        Some(f64::from(reads) / view.now.since(since).as_secs_f64().max(1e-3))
    }

    pub fn expire(&mut self, view: &View) {
        self.0.retain(|_, count| view.now < count.since + view.timing.lease.window);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
