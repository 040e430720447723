//! Notices which objects are rewritten often.
//!
//! A rewrite holds its object for about two round trips, so even one every few seconds starts to
//! collide. Every replica applies every rewrite, so each keeps its own count, outside the log.
//! Replicas may disagree, and that costs only time.

use foldhash::HashMap;
use hopwire_model::ObjectId;

const PER_REWRITE: u32 = 64;
/// Three rewrites within about two seconds, or one every two seconds for longer.
const HOT: u32 = 5 * PER_REWRITE / 2;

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
    pub fn of(&self, object: &ObjectId) -> Option<u32> {
        self.scores.get(object).copied().filter(|&score| score >= HOT)
    }

    /// Called twice a second.
    pub fn cool(&mut self) {
        self.scores.retain(|_, score| {
            *score -= score.div_ceil(12);
            *score >= PER_REWRITE / 2
        });
    }
}
