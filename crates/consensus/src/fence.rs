//! Shuts out the dead.
//!
//! A replica that starts again may have forgotten what it said before, and some of what it said
//! may still be in flight. So each run of a replica is an *incarnation* with a random name, and a
//! replica listens to just one incarnation of each peer: the one it has *admitted*.
//!
//! Incarnations cannot be numbered, because the count would have to come from a disk. They are
//! ordered by proof instead. An incarnation is admitted when it echoes a challenge, and each
//! admission draws a new challenge. Whoever echoes that was alive after the admitted incarnation
//! began, and so is a later one. No delayed message can bring an earlier incarnation back, or lock
//! out the present one.
//!
//! None of this is saved. A replica that starts has admitted nobody, so its fences outlast even
//! the loss of its disk. It does assume that a replica has one process at a time that peers can reach.

use std::collections::BTreeMap;

use hopwire_model::ReplicaId;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::message::Message;

/// One run of a replica, from a start until it stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    challenge: Option<u64>,
    echo: Option<u64>,
}

pub(crate) struct Fences {
    incarnation: Incarnation,
    peers: BTreeMap<ReplicaId, Fence>,
}

struct Fence {
    admitted: Option<Incarnation>,
    challenge: u64,
    /// A message of the admitted incarnation's has been let in.
    has_met: bool,
}

impl Fences {
    pub fn new(random: &mut impl Rng) -> Self {
        Self { incarnation: Incarnation(random.random()), peers: BTreeMap::new() }
    }

    pub fn own(&self) -> Incarnation {
        self.incarnation
    }

    pub fn admitted(&self, peer: ReplicaId) -> Option<Incarnation> {
        self.peers.get(&peer)?.admitted
    }

    /// Opens the exchange after which each side has admitted the other.
    pub fn greeting(&mut self, peer: ReplicaId, random: &mut impl Rng) -> Hello {
        Hello { challenge: Some(self.fence(peer, random).challenge), echo: None }
    }

    /// Admits `incarnation` if it has proved itself, and returns the reply if either side needs
    /// one.
    pub fn handle_hello(
        &mut self,
        peer: ReplicaId,
        incarnation: Incarnation,
        hello: Hello,
        random: &mut impl Rng,
    ) -> Option<Hello> {
        let Fence { admitted, challenge, has_met } = self.fence(peer, random);
        if *admitted != Some(incarnation) && hello.echo == Some(*challenge) {
            (*admitted, *has_met) = (Some(incarnation), false);
            *challenge = random.random();
        }
        let challenge = (*admitted != Some(incarnation)).then_some(*challenge);
        challenge.or(hello.challenge).map(|_| Hello { challenge, echo: hello.challenge })
    }

    /// Whether this is from the admitted incarnation of `peer`, to the present incarnation of this
    /// replica.
    pub fn lets_in(&self, peer: ReplicaId, message: &Message) -> bool {
        self.admitted(peer) == Some(message.from) && message.to == Some(self.incarnation)
    }

    /// A message from `peer` has been let in. Returns whether it is that incarnation's first.
    pub fn note_met(&mut self, peer: ReplicaId) -> bool {
        self.peers.get_mut(&peer).is_some_and(|it| !std::mem::replace(&mut it.has_met, true))
    }

    /// Whether each side is known to have admitted the other.
    pub fn has_met(&self, peer: ReplicaId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.has_met)
    }

    /// Forgetting a peer is as safe as starting is: it must prove itself again.
    pub fn retain(&mut self, is_kept: impl Fn(ReplicaId) -> bool) {
        self.peers.retain(|&peer, _| is_kept(peer));
    }

    fn fence(&mut self, peer: ReplicaId, random: &mut impl Rng) -> &mut Fence {
        self.peers.entry(peer).or_insert_with(|| Fence {
            admitted: None,
            challenge: random.random(),
            has_met: false,
        })
    }
}
