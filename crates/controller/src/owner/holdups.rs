//! Who is waiting for whom at this replica. It is worked out only when an operator asks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hopwire_model::{ObjectId, RequestKey, Store};
use serde::{Deserialize, Serialize};

use super::Owner;
use crate::message::Prepare;

const HOLDUPS_MAX: usize = 8;
const NAMED_MAX: usize = 4;

/// An object that transactions are waiting for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    pub object: ObjectId,
    /// Empty if the object is reserved for a transaction that is on its way to a vote.
    pub holders: Requests,
    pub waiters: Requests,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Requests {
    pub count: u32,
    /// The idempotency keys of a few.
    pub keys: Vec<RequestKey>,
}

impl<S: Store> Owner<S> {
    /// The longest queues first.
    pub fn holdups(&self) -> Vec<Holdup> {
        let mut queues: BTreeMap<&ObjectId, (Requests, Requests)> = BTreeMap::new();
        let desk = self.leading.as_ref().map(|leading| &leading.desk);
        let prepares = desk.into_iter().flat_map(|desk| desk.waiters());
        for (object, key) in self.lobby.waiters().chain(prepares) {
            queues.entry(object).or_default().1.add(key);
        }
        let mut holders: Vec<&Prepare> = match desk {
            _ if queues.is_empty() => return Vec::new(),
            Some(desk) => desk.holders().collect(),
            None => self.ledger.pending().values().map(|pending| &pending.vote.prepare).collect(),
        };
        holders.sort_unstable_by_key(|prepare| prepare.attempt);
        for prepare in holders {
            for claim in &prepare.claims {
                if let Some((holders, _)) = queues.get_mut(&claim.object) {
                    holders.add(&prepare.request);
                }
            }
        }
        let mut holdups: Vec<_> = (queues.into_iter())
            .map(|(object, (holders, waiters))| Holdup { object: object.clone(), holders, waiters })
            .collect();
        holdups.sort_by_key(|holdup| Reverse(holdup.waiters.count));
        holdups.truncate(HOLDUPS_MAX);
        holdups
    }
}

impl Requests {
    fn add(&mut self, key: &RequestKey) {
        self.count += 1;
        if self.keys.len() < NAMED_MAX {
            self.keys.push(key.clone());
        }
    }
}
