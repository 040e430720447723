//! One caller's requests at this gateway, and the rank that they earn its next.
//!
//! A bar holds at each gateway, so a firm that floods them all could take many times the share of
//! a large one that uses three. Therefore a caller's open requests count for more once nearly all
//! its others are refused. At forty times its share it gets a tenth of it, and pushing never pays.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use hopwire_controller::Rank;

use super::line::Line;
use super::{Group, lock};

/// The share of refusals is taken over about this many requests.
const REQUESTS_REMEMBERED: f32 = 512.0;
/// A large firm is often somewhat over its share through no fault of its own.
const ADMITTED_SHARE_FAIR: f32 = 0.25;
const WEIGHT_MAX: f32 = 16.0;

#[derive(Default)]
pub struct Party {
    /// Each request that is inside has a clone, so the count is theirs plus one.
    inside: Arc<()>,
    refused_share: Mutex<f32>,
    /// One for each bar, so that a full controller does not hold up work for the others.
    lines: Mutex<BTreeMap<Group, Arc<Line>>>,
}

impl Party {
    pub fn open(&self) -> usize {
        Arc::strong_count(&self.inside) - 1
    }

    pub fn next_rank(&self) -> Rank {
        let open = self.open() as f32;
        let admitted_share = 1.0 - *lock(&self.refused_share);
        let weight = (ADMITTED_SHARE_FAIR / admitted_share).sqrt().clamp(1.0, WEIGHT_MAX);
        Rank::behind((open * weight) as usize, &mut rand::rng())
    }

    /// The request counts against its caller until this is dropped.
    pub fn let_in(&self) -> Arc<()> {
        self.remember(0.0);
        self.inside.clone()
    }

    pub fn note_refusal(&self) {
        self.remember(1.0);
    }

    pub fn line_for(&self, group: Group) -> Arc<Line> {
        lock(&self.lines).entry(group).or_default().clone()
    }

    fn remember(&self, refusals: f32) {
        let mut share = lock(&self.refused_share);
        *share += (refusals - *share) / REQUESTS_REMEMBERED;
    }
}
