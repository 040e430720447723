//! One caller's requests at this node, and the priority that they earn its next.
//!
//! A threshold holds at each node, so a firm that floods them all could take many times the share
//! of a large one that uses three. Therefore a caller's open requests count for more once nearly
//! all its others are refused. At forty times its share it gets a tenth of it: pushing never pays.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hopwire_node::Priority;
use parking_lot::Mutex;

use super::backlog::Backlog;

/// The fraction that is refused is taken over about this many requests.
const REQUESTS_REMEMBERED: f32 = 512.0;
/// A large firm is often somewhat over its share through no fault of its own.
const ADMITTED_FRACTION_FAIR: f32 = 0.25;
const WEIGHT_MAX: f32 = 16.0;

#[derive(Default)]
pub struct Share {
    open: AtomicUsize,
    refused_fraction: Mutex<f32>,
    pub backlog: Backlog,
}

impl Share {
    pub fn next_priority(&self) -> Priority {
        let admitted_fraction = 1.0 - *self.refused_fraction.lock();
        let weight = (ADMITTED_FRACTION_FAIR / admitted_fraction).sqrt().clamp(1.0, WEIGHT_MAX);
        Priority::behind((self.open.load(Relaxed) as f32 * weight) as usize, &mut rand::rng())
    }

    pub fn open_now(&self) -> usize {
        self.open.load(Relaxed)
    }

    pub fn open(&self) {
        self.remember(0.0);
        self.open.fetch_add(1, Relaxed);
    }

    pub fn close(&self) {
        self.open.fetch_sub(1, Relaxed);
    }

    pub fn note_refusal(&self) {
        self.remember(1.0);
    }

    fn remember(&self, refusals: f32) {
        let mut fraction = self.refused_fraction.lock();
        *fraction += (refusals - *fraction) / REQUESTS_REMEMBERED;
    }
}
