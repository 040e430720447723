//! Shuts out the dead.
//!
//! A replica that starts again may have forgotten what it said before, and some of what it said
//! may still be in flight. So each run of a replica is a *life* with a random name, and a replica
//! listens to just one life of each peer: the one it has *admitted*.
//!
//! Lives cannot be numbered, because the count would have to come from a disk. They are ordered
//! by proof instead. A life is admitted when it echoes a challenge, and each admission draws a new
//! challenge. Whoever echoes that was alive after the admitted life began, and so is a later one.
//! No delayed message can bring an earlier life back, or lock out the present one.
//!
//! None of this is saved. A replica that starts has admitted nobody, so its fences outlast even
//! the loss of its disk. It needs the lives of a seat to follow one another: see [`crate::seating`].

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::SEATS;
use crate::message::{Body, Message};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Life(#[serde(with = "postcard::fixint::le")] u64);

/// The default asks nothing, and proves nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hello {
    challenge: Option<u64>,
    echo: Option<u64>,
}

impl Hello {
    pub fn wants_reply(&self) -> bool {
        self.challenge.is_some()
    }
}

pub(crate) struct Fences {
    life: Life,
    admitted: [Option<Life>; SEATS],
    challenges: [u64; SEATS],
}

impl Fences {
    pub fn new(random: &mut impl Rng) -> Self {
        Self { life: Life(random.random()), admitted: [None; SEATS], challenges: random.random() }
    }

    pub fn life(&self) -> Life {
        self.life
    }

    pub fn admitted(&self, peer: u8) -> Option<Life> {
        self.admitted[usize::from(peer)]
    }

    pub fn shut_out(&mut self, peer: u8, random: &mut impl Rng) {
        self.admitted[usize::from(peer)] = None;
        self.challenges[usize::from(peer)] = random.random();
    }

    /// Opens the exchange after which each side has admitted the other.
    pub fn greeting(&self, peer: u8) -> Hello {
        Hello { challenge: Some(self.challenges[usize::from(peer)]), echo: None }
    }

    /// Admits `life` if it has proved itself, and returns the reply if either side needs one.
    pub fn handle_hello(
        &mut self,
        peer: u8,
        life: Life,
        hello: Hello,
        random: &mut impl Rng,
    ) -> Option<Hello> {
        let admitted = &mut self.admitted[usize::from(peer)];
        let challenge = &mut self.challenges[usize::from(peer)];
        if *admitted != Some(life) && hello.echo == Some(*challenge) {
            *admitted = Some(life);
            *challenge = random.random();
        }
        let challenge = (*admitted != Some(life)).then_some(*challenge);
        challenge.or(hello.challenge).map(|_| Hello { challenge, echo: hello.challenge })
    }

    /// Whether this is from the admitted life of `peer`, to the present life of this replica.
    pub fn lets_in(&self, peer: u8, message: &Message) -> bool {
        self.admitted(peer) == Some(message.from) && message.to == Some(self.life)
    }

    pub fn address(&self, peer: u8, body: Body) -> Message {
        Message { from: self.life, to: self.admitted(peer), body, lineage: None }
    }
}
