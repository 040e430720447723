//! How often each rare path ran. Seeds that never reach a path say nothing about it.

use std::collections::BTreeMap;
use std::fmt;

use hopwire_controller::{Counter, Status};
use hopwire_model::encoding::decode;

/// The simulator sends no malformed message. Only a plan made by hand
/// has so little room for letters that a storm fills it.
const OUT_OF_REACH: [&str; 2] = ["LettersTurnedAway", "messages_malformed"];

/// A key ran a second time, after its retention.
pub const KEY_USED_AGAIN: &str = "keys_used_again";
/// Several disks of a group forgot, and it went on by itself.
pub const LOSS_MADE_GOOD: &str = "losses_made_good";
/// It stopped until a real disk was back.
pub const STOPPED_FOR_A_LOSS: &str = "stops_for_a_loss";
pub const SYNC_FAILED: &str = "syncs_failed";
pub const REFUSED_FOR_ROOM: &str = "refusals_for_a_full_disk";
const NOTED: [&str; 5] =
    [KEY_USED_AGAIN, LOSS_MADE_GOOD, STOPPED_FOR_A_LOSS, SYNC_FAILED, REFUSED_FOR_ROOM];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(BTreeMap<String, u64>);

impl Default for Coverage {
    /// Lists the counters by decoding each number in turn, so that a new one cannot be left out.
    fn default() -> Self {
        let counters = (0..=u8::MAX).map_while(|number| decode::<Counter>(&[number]).ok());
        let consensus = hopwire_consensus::Counters::default().named();
        let names = (counters.map(|counter| format!("{counter:?}")))
            .chain(consensus.map(|(name, _)| name.to_owned()))
            .chain(NOTED.map(str::to_owned));
        Self(names.map(|name| (name, 0)).collect())
    }
}

impl Coverage {
    /// Adds one life of one node.
    pub(crate) fn count(&mut self, status: &Status) {
        let consensus = status.consensus.counters;
        assert_eq!(consensus.messages_malformed, 0, "{} refused an honest message", status.node);
        consensus.named().into_iter().for_each(|(name, times)| self.add(name, times));
        status.counters.iter().for_each(|(name, times)| self.add(&format!("{name:?}"), *times));
    }

    pub(crate) fn note(&mut self, name: &str) {
        self.add(name, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, times)| self.add(name, *times));
    }

    /// Counts each path that `seed` reached, once.
    pub(crate) fn count_reached(&mut self, seed: &Self) {
        seed.0.iter().for_each(|(name, times)| self.add(name, (*times).min(1)));
    }

    pub fn times(&self, counter: Counter) -> u64 {
        self.0[&format!("{counter:?}")]
    }

    pub fn never_reached(&self) -> Vec<&str> {
        self.reached_less_than(1).into_iter().map(|(name, _)| name).collect()
    }

    pub(crate) fn reached_less_than(&self, least: u64) -> Vec<(&str, u64)> {
        let paths = self.0.iter().map(|(name, times)| (&**name, *times));
        paths.filter(|(name, times)| *times < least && !OUT_OF_REACH.contains(name)).collect()
    }

    fn add(&mut self, name: &str, times: u64) {
        *self.0.get_mut(name).expect("every counter is listed") += times;
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, times)| writeln!(f, "{times:>12} {name}"))
    }
}
