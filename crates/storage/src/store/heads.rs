//! The last entries of the objects in use, decoded.
//!
//! This is a cache, and also the only index of what is in no run yet: such a head is pinned.
//!
//! Most objects are touched too seldom to stay in the processor's cache, so what a head costs is
//! the loads that wait for each other. There are two: a small cell of the table, and the slot. Both
//! can be started for a whole batch at once.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{Change, Entry, ObjectId, Version};
use hopwire_slots::{Hash, Index, Published, Viewer, prefetch};

use crate::node::budget::Charge;

/// Slots lie in chunks of so many, so that growing moves none. The list of chunks must be short, or
/// reading it would be a third load to wait for.
const CHUNK_SLOTS: usize = 2_048;
/// With its share of the table, which is from a quarter to half full.
const SLOT_BYTES: usize = size_of::<Slot>() + 3 * Index::CELL_BYTES;
/// The hand looks at so many slots for one to evict. If all are pinned, the store grows instead.
const LOOKS_MAX: usize = 64;
const ANTICIPATED_AT_ONCE: usize = 64;

pub struct Slot {
    object: ObjectId,
    pub entry: Entry,
    /// The number of the append that made it, or zero if it was read from a run.
    pub append: u64,
    hash: Hash,
    is_used: AtomicBool,
}

/// From one. Valid until the next head is added or dropped.
#[derive(Clone, Copy)]
pub struct SlotId(u32);

#[derive(Default)]
pub struct Slots {
    index: Index,
    chunks: Vec<Vec<Slot>>,
}

pub struct Heads {
    slots: Published<Slots>,
    count: u32,
    /// The clock hand of eviction.
    hand: u32,
    /// Appends from this number on are in no run.
    pinned_from: u64,
    /// The append and the hash of each destroyed head. They go first, and even with memory to spare.
    destroyed: VecDeque<(u64, Hash)>,
    bytes: usize,
    charge: Charge,
}

impl Slot {
    fn bytes(&self) -> usize {
        let spilled = |length: usize, inline: usize| if length > inline { length + 16 } else { 0 };
        let plain = self.entry.version.state.as_ref().map_or(0, |state| state.plain.len());
        let [object, request] = [self.object.as_str(), &self.entry.request].map(str::len);
        SLOT_BYTES + spilled(plain, 46) + spilled(object, 24) + spilled(request, 24)
    }
}

impl Slots {
    pub fn version(&self, object: &ObjectId) -> Option<Version> {
        self.find(object).map(|id| self.get(id).entry.version.clone())
    }

    fn get(&self, SlotId(slot): SlotId) -> &Slot {
        let place = slot as usize - 1;
        &self.chunks[place / CHUNK_SLOTS][place % CHUNK_SLOTS]
    }

    fn get_mut(&mut self, SlotId(slot): SlotId) -> &mut Slot {
        let place = slot as usize - 1;
        &mut self.chunks[place / CHUNK_SLOTS][place % CHUNK_SLOTS]
    }

    fn find(&self, object: &ObjectId) -> Option<SlotId> {
        let found = self.find_where(Hash::of(object), |slot| {
            prefetch(slot);
            slot.object == *object
        })?;
        // A write would take the line from every other core that reads this head.
        let is_used = &self.get(found).is_used;
        if !is_used.load(Relaxed) {
            is_used.store(true, Relaxed);
        }
        Some(found)
    }

    fn find_where(&self, hash: Hash, is_it: impl Fn(&Slot) -> bool) -> Option<SlotId> {
        self.index.find(hash, |slot| is_it(self.get(SlotId(slot)))).map(SlotId)
    }

    fn push(&mut self, slot: Slot) {
        self.index.insert(slot.hash, self.index.len() as u32 + 1);
        if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_SLOTS) {
            // The first grows by itself, so that a store with few objects stays small.
            let capacity = if self.chunks.is_empty() { 0 } else { CHUNK_SLOTS };
            self.chunks.push(Vec::with_capacity(capacity));
        }
        self.chunks.last_mut().expect("there is one").push(slot);
    }

    /// The last slot takes its place, so that memory goes back to the node a chunk at a time.
    fn remove(&mut self, id: SlotId) {
        let last_id = SlotId(self.index.len() as u32);
        self.index.remove(self.get(id).hash, id.0);
        if id.0 != last_id.0 {
            self.index.renumber(self.get(last_id).hash, last_id.0, id.0);
        }
        let last = self.chunks.last_mut().and_then(Vec::pop).expect("no chunk is empty");
        if id.0 != last_id.0 {
            *self.get_mut(id) = last;
        }
        self.chunks.pop_if(|chunk| chunk.is_empty());
    }
}

impl Heads {
    pub fn new(charge: Charge) -> Self {
        Self {
            slots: Published::default(),
            count: 0,
            hand: 0,
            pinned_from: 1,
            destroyed: VecDeque::new(),
            bytes: 0,
            charge,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn unpin_below(&mut self, append: u64) {
        self.pinned_from = append;
    }

    pub fn viewer(&self) -> Viewer<Slots> {
        self.slots.viewer()
    }

    pub fn get(&self, id: SlotId) -> &Slot {
        self.slots.get(id)
    }

    pub fn find(&self, object: &ObjectId) -> Option<SlotId> {
        self.slots.find(object)
    }

    /// Starts drawing these heads into the processor's cache, and names those that have no slot.
    pub fn anticipate(&self, objects: &[&ObjectId], mut note_absent: impl FnMut(&ObjectId)) {
        for objects in objects.chunks(ANTICIPATED_AT_ONCE) {
            let mut hashes = [Hash::default(); ANTICIPATED_AT_ONCE];
            for (object, hash) in objects.iter().zip(&mut hashes) {
                *hash = Hash::of(object);
                self.slots.index.prefetch(*hash);
            }
            for (object, &hash) in objects.iter().zip(&hashes) {
                match self.slots.find_where(hash, |_| true) {
                    Some(id) => prefetch(self.get(id)),
                    None => note_absent(object),
                }
            }
        }
    }

    /// For an object that has no slot.
    pub fn insert(&mut self, object: ObjectId, entry: Entry, append: u64) -> SlotId {
        let slot = Slot { hash: Hash::of(&object), object, entry, append, is_used: true.into() };
        self.drop_one_destroyed();
        if self.charge.budget().is_full(self.bytes) {
            let goal = self.bytes.saturating_sub(slot.bytes());
            while self.bytes > goal && self.evict_one() {}
        }
        self.count += 1;
        self.slots.change().push(slot);
        self.note_added(SlotId(self.count));
        SlotId(self.count)
    }

    pub fn replace(&mut self, id: SlotId, entry: Entry, append: u64) {
        self.bytes -= self.get(id).bytes();
        let mut slots = self.slots.change();
        let slot = slots.get_mut(id);
        (slot.entry, slot.append) = (entry, append);
        drop(slots);
        self.note_added(id);
    }

    /// Gives up at most `limit` heads, to come within the store's share. True if it should go on.
    pub fn trim(&mut self, limit: usize) -> bool {
        let share = self.charge.budget().share();
        if self.bytes <= share {
            return false;
        }
        let trims =
            |_: &usize| self.bytes > share && (self.drop_one_destroyed() || self.evict_one());
        let dropped = (0..limit).take_while(trims).count();
        self.slots.change().index.shrink();
        self.charge.set(self.bytes);
        dropped == limit
    }

    fn note_added(&mut self, id: SlotId) {
        let slot = self.get(id);
        let (bytes, key) = (slot.bytes(), (slot.append, slot.hash));
        if slot.entry.change == Change::Destroyed {
            self.destroyed.push_back(key);
        }
        self.bytes += bytes;
        self.charge.set(self.bytes);
    }

    fn drop_one_destroyed(&mut self) -> bool {
        let pinned_from = self.pinned_from;
        let Some((append, hash)) = self.destroyed.pop_front_if(|it| it.0 < pinned_from) else {
            return false;
        };
        let found = self.slots.find_where(hash, |slot| slot.append == append);
        found.into_iter().for_each(|id| self.remove(id));
        true
    }

    /// One that has not been used since the hand last passed, or else any that is not pinned.
    fn evict_one(&mut self) -> bool {
        let mut victim = None;
        for _ in 0..LOOKS_MAX.min(self.count as usize) {
            self.hand = self.hand % self.count + 1;
            let (id, pinned_from) = (SlotId(self.hand), self.pinned_from);
            let slot = self.get(id);
            if slot.append < pinned_from {
                victim = Some(id);
                if !slot.is_used.swap(false, Relaxed) {
                    break;
                }
            }
        }
        victim.map(|id| self.remove(id)).is_some()
    }

    fn remove(&mut self, id: SlotId) {
        self.bytes -= self.get(id).bytes();
        self.slots.change().remove(id);
        self.count -= 1;
    }
}
