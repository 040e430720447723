//! When each key was settled, in true time. Its retention counts from then: from when a replica of
//! the addressed object's controller first applied the outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_controller::Receipt;
use hopwire_model::{ControllerId, NodeId, ReceiptKey};

use super::World;
use super::clocks::Clocks;

/// Wall clocks that are weeks fast may be believed. Those that are centuries fast may not.
const AHEAD_MAX: Duration = Duration::from_hours(365 * 24);

#[derive(Default)]
pub struct Settlements {
    keys: BTreeMap<ReceiptKey, Settlement>,
    /// How much of each controller's archive has been looked through.
    seen: BTreeMap<Option<ControllerId>, usize>,
}

pub struct Settlement {
    pub first: Receipt,
    /// Until then the first receipt is owed. From then on the key may run again.
    pub lapses_at: Duration,
    latest_at: Duration,
}

impl World {
    pub fn settlement(&self, key: ReceiptKey) -> Option<&Settlement> {
        self.settlements.keys.get(&key)
    }

    /// For a scene that has put a backup on all of a controller's disks. Its receipts are noted afresh
    /// from those, since a key whose receipt was lost is not promised to stay settled.
    pub fn forget_receipts_of(&mut self, controller: ControllerId) {
        let topology = self.topology();
        let is_kept = |it: &Settlement| topology.owner(&it.first.record.call.object) != controller;
        self.settlements.keys.retain(|_, settlement| is_kept(settlement));
        self.settlements.seen.remove(&Some(controller));
    }

    /// Notes the records that `node` is the first to apply. Panics if a key has run twice too soon.
    pub(super) fn note_settlements(&mut self, node: NodeId) {
        let Some(process) = &self.machines[usize::from(node.0)].process else { return };
        let (now, retention) = (self.now, self.plan.retention);
        let seen = self.settlements.seen.entry(node.controller()).or_default();
        for (key, receipt) in process.store.receipts_beyond(seen) {
            let ahead = receipt.history_id.time.since(Clocks::default().wall(now));
            assert!(ahead < AHEAD_MAX, "cluster time has leapt {ahead:?} ahead of true time");
            let Some(known) = self.settlements.keys.get_mut(&key) else {
                let settlement =
                    Settlement { first: receipt, lapses_at: now + retention, latest_at: now };
                self.settlements.keys.insert(key, settlement);
                continue;
            };
            let waited = now - std::mem::replace(&mut known.latest_at, now);
            assert!(
                waited >= retention,
                "a key was settled twice within {waited:?}, though keys are kept for \
                 {retention:?}: {:?} and {receipt:?}",
                known.first
            );
            self.coverage.note(crate::coverage::KEY_USED_AGAIN);
        }
    }
}
