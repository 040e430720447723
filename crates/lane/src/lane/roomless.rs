//! Keeping a firm that is short of room for letters from felling the batches.
//!
//! Only a vote can tell that it is, and that No costs everybody in the batch a round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use hopwire_model::Moment;
use hopwire_vm::Finished;

use crate::HandOver;

/// The firms whose letters were in a transaction that a vote refused without naming an object.
#[derive(Default)]
pub struct Roomless(BTreeMap<CompactString, Refusal>);

struct Refusal {
    barred_until: Moment,
    /// Until then, if it is repeated, a batch takes only one of its transactions that send letters.
    forgotten_at: Moment,
    is_repeated: bool,
}

impl Roomless {
    /// A lone refusal may have had another reason, such as a deployment that the lane has yet to hear of.
    /// So it bars its poster only for the `vote` in which the others that fell join new batches.
    pub fn note(
        &mut self,
        poster: CompactString,
        has_none: bool,
        (vote, span): (Duration, Duration),
        now: Moment,
    ) {
        self.0.retain(|_, refusal| now < refusal.forgotten_at);
        let is_repeated = self.0.contains_key(&poster);
        let lasting_until = if is_repeated && has_none { now + span } else { now };
        let (barred_until, forgotten_at) = (lasting_until.max(now + vote), lasting_until + span);
        self.0.insert(poster, Refusal { barred_until, forgotten_at, is_repeated });
    }

    /// As at the vote, one letter may take the place of another, and a delivery that others wait
    /// behind may find more room.
    pub fn bars(
        &self,
        request: &HandOver,
        run: &Finished,
        is_second: impl Fn() -> bool,
        now: Moment,
    ) -> bool {
        let is_in_force = |refusal: &&Refusal| now < refusal.forgotten_at;
        let Some(refusal) = self.0.get(&request.payer.name).filter(is_in_force) else {
            return false;
        };
        let letters = run.claims.iter().filter(|it| it.object.is_letter() && it.write.is_some());
        let added: isize = letters.map(|claim| if claim.creates() { 1 } else { -1 }).sum();
        let is_barred = || now < refusal.barred_until || refusal.is_repeated && is_second();
        added > 0 && !request.holds_up_others && is_barred()
    }
}
