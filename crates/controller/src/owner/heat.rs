//! Notices which objects are rewritten often.
//!
//! A rewrite holds its object for about two round trips, so even one every few seconds starts to
//! collide. Every replica applies every rewrite, so each keeps its own count, outside the log.
//! Replicas may disagree, and that costs only time.
//!
//! A rewrite that lost its vote counts too. Few commit while the object is still held for each, so
//! a sudden rush would lose twice and start to queue before commits alone showed the heat.

use foldhash::HashMap;
use hopwire_model::{Claim, ObjectId};
use serde::{Deserialize, Serialize};

use crate::limits::Footprint;

const PER_REWRITE: u32 = 64;
/// Three rewrites within about two seconds, or one every two seconds for longer.
const HOT: u32 = 5 * PER_REWRITE / 2;
/// About four rewrites a second, at which half of all reads are stale before their vote.
const SCORCHING: u32 = 24 * PER_REWRITE;

/// How hot a hot object is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Warmth(u32);

impl Warmth {
    /// Whether a transaction should make special arrangements for `claim`. Readers bear more, or
    /// an object that everyone reads and a few rewrite would draw all the traffic to one leader.
    pub fn dooms(self, claim: &Claim) -> bool {
        claim.write.is_some() || self.0 >= SCORCHING
    }
}

#[derive(Default)]
pub struct Heat {
    scores: HashMap<ObjectId, u32>,
}

impl Heat {
    pub fn note_rewrite(&mut self, object: &ObjectId) {
        let score = self.scores.entry(object.clone()).or_default();
        *score = score.saturating_add(PER_REWRITE);
    }

    /// How hot the object is, if it is hot at all.
    pub fn of(&self, object: &ObjectId) -> Option<Warmth> {
        self.scores.get(object).copied().filter(|&score| score >= HOT).map(Warmth)
    }

    /// Called twice a second.
    pub fn cool(&mut self) {
        self.scores.retain(|_, score| {
            *score -= score.div_ceil(12);
            *score >= PER_REWRITE / 2
        });
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("warm objects", self.scores.len());
    }
}
