//! Founding a group from an entry in another's log, as a split does.
//!
//! A child that had to ask would wait for every one of its voters. It need not, if it is sure to be
//! the first incarnation of its replica. An empty disk does not show that: it may be an old one,
//! and the entry a replay. But the entry names the parent's incarnations, and one that is named was
//! running before the entry existed.

use bytes::Bytes;
use hopwire_model::{Checkpoint, ReplicaId, ReplicaSet};
use serde::{Deserialize, Serialize};

use super::Group;
use crate::configuration::{Configuration, Logged};
use crate::disk::FOUNDING;
use crate::fence::Incarnation;
use crate::summary::Summary;

/// What the parent logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    configuration: Configuration,
    incarnations: Vec<(ReplicaId, Incarnation)>,
}

/// Proof that a child's replica has never run. It is good for one start.
#[derive(Debug)]
pub struct Birthright(());

impl Founding {
    /// The child's replicas have the ids of the parent's.
    pub fn members(&self) -> ReplicaSet {
        self.configuration.members
    }

    /// The child starts from this and an empty log, once this is durable.
    pub fn checkpoint(&self, memory: Bytes) -> Checkpoint {
        let first = Logged { position: FOUNDING, configuration: self.configuration };
        let summary = Summary { configuration: first, term_ends: vec![FOUNDING] };
        Checkpoint { position: FOUNDING, configuration: summary.encode(), memory }
    }
}

impl Group {
    /// For a leader to propose, unless its members are changing. `epoch` is the child's.
    pub fn founding(&self, epoch: u32) -> Option<Founding> {
        self.leadership.as_ref().filter(|_| self.is_settled())?;
        let admitted = self.peers.iter().filter_map(|&it| Some((it, self.fences.admitted(it)?)));
        Some(Founding {
            configuration: Configuration { epoch, ..*self.configuration() },
            incarnations: admitted.chain([(self.settings.me, self.fences.own())]).collect(),
        })
    }

    /// To be asked of the parent as it applies the entry, and only if the child does not exist yet.
    /// A child that does exist must be left as it is: it may have voted.
    pub fn birthright(&self, founding: &Founding) -> Option<Birthright> {
        let is_named = founding.incarnations.contains(&(self.settings.me, self.fences.own()));
        is_named.then_some(Birthright(()))
    }

    /// Whether an entry has committed since the founding, so that a majority has what it began with.
    pub fn is_established(&self) -> bool {
        self.applied > FOUNDING
    }

    /// Lets a child that has just been made take part at once.
    pub fn skip_asking(&mut self, _: Birthright) {
        assert!(self.last() == FOUNDING && !self.rejoin.is_finished(), "it is not newly founded");
        self.rejoin.skip(FOUNDING);
        self.election.start(self.now, &mut self.random);
    }
}
