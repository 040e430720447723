//! How often each rare path ran. Seeds that never reach a path say nothing about it.

use std::collections::BTreeMap;
use std::fmt;

use hopwire_model::Repairs;
use hopwire_protocol::{Counter, Status};
use hopwire_storage::{Storage, Wal};

use crate::disk::CheckedStore;

/// A storm forges nothing, leaves room for its letters, and seldom has cause to
/// trust a disk. Scenarios reach all but the last, which must never happen.
const OUT_OF_REACH: [&str; 4] =
    ["LettersTurnedAway", "RunLost", "disks_trusted", "messages_malformed"];

/// A key ran a second time, after its retention.
pub const KEY_USED_AGAIN: &str = "keys_used_again";
/// A replica met damage, and started again while the rest of its node ran on.
pub const REPLICA_RESTARTED: &str = "replicas_restarted";

/// The directory has carried out an order that changed its members.
pub const DIRECTORY_MOVED: &str = "directory_moved";

/// Two nodes' disks forgot, and every group went on by itself.
pub const LOSS_MADE_GOOD: &str = "losses_made_good";
/// One stopped until a real disk was back.
pub const STOPPED_FOR_A_LOSS: &str = "stops_for_a_loss";
/// All the replicas of a controller forgot, and it stopped until two real ones were back.
pub const STOPPED_FOR_THREE_DISKS: &str = "stops_for_three_disks";

/// So many machines rebooted that the cluster closed, until the operator confirmed its history.
pub const CLOSED_AFTER_REBOOTS: &str = "closures_after_reboots";

/// Faults that no counter of a node shows.
pub const WILD_CLOCKS: &str = "wild_clocks";
pub const LASTING_FAULT: &str = "lasting_faults";

const NOTED: [&str; 9] = [
    CLOSED_AFTER_REBOOTS,
    KEY_USED_AGAIN,
    REPLICA_RESTARTED,
    DIRECTORY_MOVED,
    LOSS_MADE_GOOD,
    STOPPED_FOR_A_LOSS,
    STOPPED_FOR_THREE_DISKS,
    WILD_CLOCKS,
    LASTING_FAULT,
];
const DISK: [&str; 5] = [
    "cold_reads",
    "files_repaired",
    "log_bytes_copied",
    "log_segments_repaired",
    "segments_sealed",
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(BTreeMap<String, u64>);

impl Default for Coverage {
    fn default() -> Self {
        let consensus = hopwire_consensus::Counters::default().named();
        let names = (Counter::ALL.iter().map(|counter| format!("{counter:?}")))
            .chain(consensus.map(|(name, _)| name.to_owned()))
            .chain(DISK.map(String::from))
            .chain(NOTED.map(String::from));
        Self(names.map(|name| (name, 0)).collect())
    }
}

impl Coverage {
    /// Adds one life of one node.
    pub(crate) fn count(&mut self, status: &Status) {
        for consensus in status.replicas.iter().map(|replica| replica.consensus.counters) {
            let node = status.node;
            assert_eq!(consensus.messages_malformed, 0, "{node:?} refused an honest message");
            consensus.named().into_iter().for_each(|(name, times)| self.add(name, times));
        }
        status.counters.iter().for_each(|(name, times)| self.add(&format!("{name:?}"), *times));
    }

    /// Adds what the disk did in one life of one node.
    pub(crate) fn count_disk<'a>(
        &mut self,
        wal: &Wal,
        storage: &Storage,
        stores: impl Iterator<Item = &'a CheckedStore> + Clone,
    ) {
        let counts = [
            storage.usage().cold_reads,
            stores.clone().map(|store| store.health().repaired).sum(),
            wal.stats().copied_bytes,
            wal.health().repaired,
            stores.map(|store| u64::from(store.real().open_segment())).sum(),
        ];
        DISK.into_iter().zip(counts).for_each(|(name, times)| self.add(name, times));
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
