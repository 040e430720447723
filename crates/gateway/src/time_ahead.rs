//! How far ahead to date a transaction that calls `now()`.
//!
//! `now()` is the time of the transaction's identifier, so it must be chosen before the votes, and
//! yet be above the closed timestamp of each participant when the prepare gets there. Too short a *lead* costs
//! an attempt. Too long a one costs time, since the commit waits for its date. What is enough
//! depends on the program, the links and the other traffic, so a gateway learns it for each
//! message. None of this bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use hopwire_model::Call;
use hopwire_task::timing::DATED_AHEAD_MAX;

/// Leaves room for the difference between our clock and a voter's.
pub const LEAD_MAX: Duration = DATED_AHEAD_MAX.saturating_sub(Duration::from_millis(50));
const NEGLIGIBLE: Duration = Duration::from_micros(100);

/// By kind and message. Those that need no lead are left out, so as a rule it is empty.
#[derive(Default)]
pub struct Leads(BTreeMap<(CompactString, CompactString), Duration>);

impl Leads {
    pub fn of(&self, call: &Call) -> Duration {
        let known = if self.0.is_empty() { None } else { self.0.get(&key(call)) };
        known.copied().unwrap_or_default()
    }

    /// An attempt missed its time, and would have needed so much. Returns its next lead.
    pub fn note_miss(&mut self, call: &Call, needed: Duration) -> Duration {
        let enough = needed + needed / 4 + Duration::from_millis(1);
        let lead = self.0.entry(key(call)).or_default();
        *lead = enough.min(LEAD_MAX).max(*lead);
        enough
    }

    /// An attempt committed, this long after its call of `now()`.
    ///
    /// A Yes does not say how much was to spare, so the lead shrinks until one misses. It takes 57
    /// commits to use up the quarter that a miss adds, which bounds the share of misses. But what
    /// only a stall can explain goes quickly.
    pub fn note_commit(&mut self, call: &Call, took: Duration) {
        let key = key(call);
        let Some(lead) = self.0.get_mut(&key) else { return };
        *lead -= *lead / if *lead > 4 * took + Duration::from_millis(10) { 8 } else { 256 };
        if *lead < NEGLIGIBLE {
            self.0.remove(&key);
        }
    }
}

fn key(call: &Call) -> (CompactString, CompactString) {
    (call.object.program_kind().into(), call.message.clone())
}
