//! Telling the store which objects a batch of work will want, before any of it is done.
//!
//! An account is seldom in the processor's cache. Asked for one at a time, each costs a whole wait
//! for memory. Nothing here changes what the replica does, so a wrong guess costs only time.

use hopwire_model::{ObjectId, Store};

use super::Owner;
use super::ledger::{Ruling, Vote};
use crate::message::{Errand, Message};

impl<S: Store> Owner<S> {
    pub fn anticipate_messages<'a>(&self, messages: impl Iterator<Item = &'a Message>) {
        let (mut objects, mut votes) = (Vec::new(), Vec::new());
        for message in messages {
            match (message, &self.leading) {
                (Message::Run(run), _) => objects.push(run.next_object()),
                (Message::ForLeader { errand: Errand::Prepare(prepare), .. }, Some(_)) => {
                    objects.extend(prepare.claims().map(|claim| &claim.object));
                }
                (Message::ForLeader { errand: Errand::Outcome(attempt, _), .. }, Some(l)) => {
                    votes.extend(l.desk.vote(*attempt));
                }
                _ => {}
            }
        }
        self.anticipate(objects, &votes);
    }

    pub(super) fn anticipate_rulings(&self, rulings: &[Ruling]) {
        let committed = rulings.iter().filter_map(|ruling| match ruling {
            Ruling::Commit { attempt, .. } => Some(&*self.ledger.pending().get(attempt)?.vote),
            _ => None,
        });
        self.anticipate(Vec::new(), &Vec::from_iter(committed));
    }

    fn anticipate<'a>(&self, mut objects: Vec<&'a ObjectId>, votes: &[&'a Vote]) {
        // The votes have gone cold too, so all are reached before any of their claims is.
        let claims = Vec::from_iter(votes.iter().map(|vote| &vote.prepare.parts[..]));
        let claims = Vec::from_iter(
            claims.into_iter().flatten().flat_map(|part| &part.claims).map(|c| (c, c.appends())),
        );
        objects.extend(claims.iter().filter(|(_, appends)| *appends).map(|(c, _)| &c.object));
        self.store.anticipate(&objects);
    }
}
