//! Who is waiting for whom at this replica. It is worked out only when an operator asks.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hopwire_lane::LaneId;
use hopwire_model::{NodeId, ObjectId, RequestKey, Store};
use hopwire_protocol::{Holdup, Requests};

use crate::Replica;

const HOLDUPS_MAX: usize = 8;

impl<S: Store> Replica<S> {
    /// The longest queues first. `in_lanes` has the transactions in the lanes beside it: what each
    /// contends for, its key, and whether it is being voted on.
    pub fn holdups(&self, me: NodeId, in_lanes: &[(ObjectId, RequestKey, bool)]) -> Vec<Holdup> {
        let mut queues: BTreeMap<&ObjectId, (Requests, Requests)> = BTreeMap::new();
        let in_lanes = || in_lanes.iter();
        let unvoted =
            in_lanes().filter(|(.., is_voting)| !is_voting).map(|(object, key, _)| (object, key));
        for (object, key) in self.waiting.programs().chain(unvoted) {
            queues.entry(object).or_default().1.add(key);
        }
        if queues.is_empty() {
            return Vec::new();
        }
        let votes = self.state.pending().in_order().into_iter().map(|(_, pending)| &pending.vote);
        let is_own_lane = |lane: LaneId| (lane.node, lane.host) == (me, self.controller);
        for vote in votes.filter(|vote| !vote.lane().is_some_and(is_own_lane)) {
            let parts = Vec::from_iter(vote.parts());
            for (place, claim) in vote.claims().unwrap_or_default() {
                if let Some((holders, _)) = queues.get_mut(&claim.object) {
                    let part = parts.iter().find(|part| part.place == place);
                    part.inspect(|part| holders.add(&part.request.as_str().into()));
                }
            }
        }
        let voting =
            in_lanes().filter(|(.., is_voting)| *is_voting).map(|(object, key, _)| (object, key));
        for (object, key) in voting {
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
