//! How often each object is read, as far as a sample of the transactions shows.
//!
//! A lease makes each write to its object wait. So no member can bring one about alone, by reading
//! another's object often: it takes several.

use compact_str::CompactString;
use foldhash::HashMap;
use hopwire_model::{Caller, Moment, ObjectId, Role};
use hopwire_task::View;

/// With the usual sample and window, enough for 200,000 reads a second of objects that differ.
const OBJECTS_MAX: usize = 16_384;
/// Each counts for at most its part of the reads that a lease takes. Operators count in full.
const MEMBERS_MIN: u32 = 4;

#[derive(Default)]
pub struct Demand(HashMap<ObjectId, Count>);

struct Count {
    since: Moment,
    reads: u32,
    /// How many of those count. It takes a few dozen samples to reach the limit, so this is short.
    by_member: Vec<(CompactString, u32)>,
    counted: u32,
}

impl Count {
    fn add(&mut self, reader: &Caller, reads: u32, member_max: u32) {
        self.reads = self.reads.saturating_add(reads);
        if reader.role != Role::Member {
            return self.counted += reads;
        }
        let place = self.by_member.iter().position(|(name, _)| *name == reader.name);
        let place = place.unwrap_or_else(|| {
            self.by_member.push((reader.name.clone(), 0));
            self.by_member.len() - 1
        });
        let (_, own) = &mut self.by_member[place];
        let gain = reads.min(member_max - *own);
        (*own, self.counted) = (*own + gain, self.counted + gain);
    }
}

impl Demand {
    /// Returns its reads a second, each time that it has had enough within the window to be leased.
    pub fn note_reads(
        &mut self,
        object: &ObjectId,
        reader: &Caller,
        reads: u16,
        view: &View,
    ) -> Option<f64> {
        let fresh = || Count { since: view.now, reads: 0, by_member: Vec::new(), counted: 0 };
        if self.0.len() >= OBJECTS_MAX {
            // What is read often is soon counted again.
            self.0.clear();
        }
        let count = self.0.entry(object.clone()).or_insert_with(fresh);
        if view.now >= count.since + view.timing.lease.window {
            *count = fresh();
        }
        count.add(reader, reads.into(), view.limits.lease.reads.div_ceil(MEMBERS_MIN));
        let Count { since, reads, .. } = (count.counted >= view.limits.lease.reads)
            .then(|| std::mem::replace(count, fresh()))?;
        Some(f64::from(reads) / view.now.since(since).as_secs_f64().max(1e-3))
    }

    pub fn expire(&mut self, view: &View) {
        self.0.retain(|_, count| view.now < count.since + view.timing.lease.window);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
