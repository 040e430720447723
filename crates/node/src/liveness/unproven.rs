//! The first messages on a link that has been idle, which may have broken unnoticed.
//!
//! They are kept until a ping gets through. If that takes a detour, they are sent again by it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{NODES_MAX, NodeId};
use hopwire_protocol::{Forwarded, Message, Pool};
use parking_lot::Mutex;

const KEPT_MAX: u8 = 8;

pub struct Unproven {
    /// How many more to keep for each peer. It spares a link that is in use the lock.
    places: Box<[AtomicU8]>,
    kept: Mutex<BTreeMap<NodeId, Vec<Forwarded>>>,
}

impl Unproven {
    pub fn new() -> Self {
        Self { places: (0..NODES_MAX).map(|_| KEPT_MAX.into()).collect(), kept: Mutex::default() }
    }

    pub fn note_sent(&self, from: NodeId, to: NodeId, message: &Message, transit: &Pool) {
        let take_one = |left: u8| left.checked_sub(1).filter(|_| !message.is_bulk());
        if self.places(to).fetch_update(Relaxed, Relaxed, take_one).is_ok() {
            let copy = Forwarded::wrap(from, to, message, false).count_instead_in(transit);
            self.kept.lock().entry(to).or_default().extend(copy);
        }
    }

    /// Keeps no more for `node`, and returns what it had.
    pub fn take(&self, node: NodeId) -> Vec<Forwarded> {
        if self.places(node).load(Relaxed) > 0 {
            self.places(node).store(0, Relaxed);
        }
        self.kept.lock().remove(&node).unwrap_or_default()
    }

    pub fn note_idle(&self, node: NodeId) {
        self.take(node);
        self.places(node).store(KEPT_MAX, Relaxed);
    }

    fn places(&self, node: NodeId) -> &AtomicU8 {
        &self.places[usize::from(node.0)]
    }
}
