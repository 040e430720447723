//! The one rule against floods: a payer may hold no more than it leaves free.
//!
//! This is the dynamic threshold of Choudhury and Hahne. One payer alone gets half of the room, and
//! whoever has much is stopped while there is still room for whoever has little. So nobody needs a
//! quota. It shares out memory, disks, letters, deliveries and a gateway's places.

use std::hash::Hash;

use foldhash::HashMap;

/// How much of something each holder has.
pub struct Shares<H> {
    by_holder: HashMap<H, usize>,
    total: usize,
}

impl<H> Default for Shares<H> {
    fn default() -> Self {
        Self { by_holder: HashMap::default(), total: 0 }
    }
}

impl<H: Clone + Eq + Hash> Shares<H> {
    pub fn of(&self, holder: &H) -> usize {
        self.by_holder.get(holder).copied().unwrap_or_default()
    }

    pub fn total(&self) -> usize {
        self.total
    }

    /// Whether `holder` may take one more of `room` places.
    pub fn has_place_for(&self, holder: &H, room: usize) -> bool {
        self.of(holder) < room.saturating_sub(self.total)
    }

    /// Whether `holder` would hold no more than it left free of `room`, if it took `amount` more.
    pub fn has_room_for(&self, holder: &H, amount: usize, room: usize) -> bool {
        self.of(holder) + amount <= room.saturating_sub(self.total + amount)
    }

    /// In no particular order.
    pub fn holders(&self) -> impl Iterator<Item = &H> {
        self.by_holder.keys()
    }

    pub fn holder_count(&self) -> usize {
        self.by_holder.len()
    }

    pub fn add(&mut self, holder: &H, amount: usize) {
        self.total += amount;
        *self.by_holder.entry(holder.clone()).or_default() += amount;
    }

    pub fn remove(&mut self, holder: &H, amount: usize) {
        self.total -= amount;
        match self.of(holder) - amount {
            0 => self.by_holder.remove(holder),
            left => self.by_holder.insert(holder.clone(), left),
        };
    }
}
