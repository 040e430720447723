//! When each key was settled, in true time. Its retention counts from then: from when a replica of
//! the addressed object's controller first applied the outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{GroupId, NodeId, ReceiptKey};
use hopwire_protocol::Receipt;

use super::World;
use super::clocks::Clocks;
use crate::disk::{Addition, Chronicle};

/// Wall clocks that are weeks fast may be believed. Those that are centuries fast may not.
const AHEAD_MAX: Duration = Duration::from_hours(365 * 24);

#[derive(Default)]
pub struct Settlements {
    keys: BTreeMap<ReceiptKey, Settlement>,
    /// How much of each controller's chronicle has been looked through.
    seen: BTreeMap<GroupId, usize>,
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

    /// Notes the records that `node` is the first to apply. Panics if a key has run twice too soon.
    pub(super) fn note_settlements(&mut self, node: NodeId) {
        let Some(process) = &self.machines[usize::from(node.0)].process else { return };
        let (now, retention) = (self.now, self.plan.timing.receipt_retention);
        let mut new = Vec::new();
        for group in process.stores.keys() {
            let Chronicle { additions, inherited, .. } = &*self.chronicles[group].borrow();
            let seen = self.settlements.seen.insert(*group, additions.len()).unwrap_or(*inherited);
            for addition in &additions[seen..] {
                if let Addition::Record(key, history_id, record) = addition {
                    new.push((
                        *key,
                        Receipt { history_id: *history_id, record: (**record).clone() },
                    ));
                }
            }
        }
        for (key, receipt) in new {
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
