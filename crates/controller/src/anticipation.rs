//! Telling the store which objects a batch of work will want, before any of it is done.
//!
//! An account is seldom in the processor's cache. Asked for one at a time, each costs a whole wait
//! for memory. Nothing here changes what the replica does, so a wrong guess costs only time.

use hopwire_model::{ObjectId, Store};
use hopwire_protocol::LeaderRequest;

use crate::Replica;
use crate::state::Vote;

impl<S: Store> Replica<S> {
    pub fn anticipate_requests<'a>(&self, requests: impl Iterator<Item = &'a LeaderRequest>) {
        let Some(leading) = &self.leading else { return };
        let most = requests.size_hint().1.unwrap_or_default();
        let (mut objects, mut votes) = (Vec::with_capacity(4 * most), Vec::with_capacity(most));
        for request in requests {
            match request {
                LeaderRequest::Prepare(prepare) => {
                    objects.extend(prepare.claims().map(|claim| &claim.object))
                }
                LeaderRequest::Outcome(attempt, _) => votes.extend(leading.locks.vote(*attempt)),
                _ => {}
            }
        }
        self.anticipate(objects, &votes);
    }

    fn anticipate<'a>(&self, objects: Vec<&'a ObjectId>, votes: &[&'a Vote]) {
        let appended =
            Vec::from_iter(votes.iter().flat_map(|it| it.appends()).map(|it| it.object()));
        self.store.anticipate(&Vec::from_iter(objects.into_iter().chain(&appended)));
    }
}
