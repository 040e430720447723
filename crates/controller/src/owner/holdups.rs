//! Who is waiting for whom at this replica. It is worked out only when an operator asks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hopwire_lane::Lane;
use hopwire_model::{NodeId, ObjectId, RequestKey, Store};
use serde::{Deserialize, Serialize};

use super::Owner;
use crate::message::Prepare;

const HOLDUPS_MAX: usize = 8;
const NAMED_MAX: usize = 4;

/// An object that transactions are waiting for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    pub object: ObjectId,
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
    pub fn holdups(&self, me: NodeId) -> Vec<Holdup> {
        let mut queues: BTreeMap<&ObjectId, (Requests, Requests)> = BTreeMap::new();
        let desk = self.leading.as_ref().map(|leading| &leading.desk);
        let in_lanes = || self.lanes.iter().flat_map(Lane::transactions);
        let unvoted =
            in_lanes().filter(|(.., is_voting)| !is_voting).map(|(object, key, _)| (object, key));
        for (object, key) in self.lobby.waiters().chain(unvoted) {
            queues.entry(object).or_default().1.add(key);
        }
        let mut holders: Vec<&Prepare> = match desk {
            _ if queues.is_empty() => return Vec::new(),
            Some(desk) => desk.holders().collect(),
            None => self.ledger.pending().values().map(|pending| &pending.vote.prepare).collect(),
        };
        holders.sort_unstable_by_key(|prepare| prepare.attempt);
        let parts = holders
            .iter()
            .filter(|prepare| prepare.lane().is_none_or(|lane| lane.node != me))
            .flat_map(|prepare| &prepare.parts);
        let held =
            parts.flat_map(|part| part.claims.iter().map(|claim| (&claim.object, &part.request)));
        let voting =
            in_lanes().filter(|(.., is_voting)| *is_voting).map(|(object, key, _)| (object, key));
        for (object, key) in held.chain(voting) {
            if let Some((holders, _)) = queues.get_mut(object) {
                holders.add(key);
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
