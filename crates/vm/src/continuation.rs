//! A running program, as data.

use bytes::Bytes;
use hopwire_model::{Claim, Digest, Version};
use serde::{Deserialize, Serialize};

use crate::footprint::Footprint;
use crate::{Invocation, Need};

/// A program stopped in the middle of a read. It holds no code, and means something only beside
/// its [`Invocation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuation {
    /// The start of the program's hash: enough to catch a mix-up.
    pub(crate) program: [u8; 4],
    pub(crate) need: Need,
    pub(crate) footprint: Footprint,
    pub(crate) result: Bytes,
    /// `None` while the need is the addressed object itself, before any code has run.
    pub(crate) frozen: Option<Frozen>,
}

/// An instance at the moment it called `open`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frozen {
    pub fuel: u32,
    pub pages: u32,
    pub patch_bytes: u32,
    /// A [patch](crate::patch) to its globals and memory, and then what asyncify wrote as it unwound.
    pub state: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidContinuation {
    #[error("the program {0} is not loaded on this machine; load it, then resume")]
    ProgramNotLoaded(Digest),
    #[error("the continuation is damaged, or another program's; start the transaction again")]
    Damaged,
}

pub(crate) fn program_prefix(invocation: &Invocation) -> [u8; 4] {
    *invocation.program.0.first_chunk().expect("a digest is longer than its prefix")
}

impl Continuation {
    /// The read that the program is waiting for.
    pub fn need(&self) -> &Need {
        &self.need
    }

    /// What the program has named with `prefetch` and not yet read, in order. A host that brings all
    /// of it at once saves hops. One that does not gets the same verdict.
    pub fn prefetched(&self) -> &[Need] {
        self.footprint.prefetched()
    }

    /// If it seems to be working through a long list, does as if it had prefetched the rest.
    pub fn read_ahead(&mut self, invocation: &Invocation) {
        if !self.prefetched().contains(&self.need) {
            self.footprint.read_ahead(&self.need, &invocation.call.arguments);
        }
    }

    /// All that the world has given it so far, in order.
    pub fn reads(&self) -> impl Iterator<Item = (&Need, &Version)> {
        self.footprint.reads()
    }

    /// What must be true for another run to get to the same place.
    pub fn relied_on(&self) -> impl Iterator<Item = Claim> {
        self.footprint.relied_on()
    }

    /// Starts bringing it into the processor's cache, from that of the core which made it.
    pub fn draw_into_cache(&self) {
        self.footprint.draw_into_cache();
        if let Some(frozen) = &self.frozen {
            frozen.state.chunks(512).take(4).for_each(hopwire_slots::prefetch);
        }
    }

    pub fn called_now(&self) -> bool {
        self.footprint.called_now
    }

    /// The bytes of plain fields that it carries for each object.
    pub fn object_sizes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.footprint.sizes()
    }

    /// About how many it takes to send, besides its objects.
    pub fn program_bytes(&self) -> usize {
        self.result.len() + self.frozen.as_ref().map_or(0, |own| own.state.len())
    }

    pub(crate) fn could_come_from(&mut self, invocation: &Invocation) -> bool {
        let addressed = Need { object: invocation.call.object.clone(), at: None };
        let (place, is_delivery) = (self.footprint.find(&addressed), addressed.object.is_letter());
        let begins_with_addressed = match self.frozen {
            Some(_) if is_delivery => place == Some(crate::post::DELIVERED),
            Some(_) => place == Some(crate::footprint::ADDRESSED),
            None if self.footprint.len() == 0 => self.need == addressed,
            None => is_delivery && self.footprint.len() == 1 && place.is_some(),
        };
        self.program == program_prefix(invocation)
            && begins_with_addressed
            && self.footprint.is_consistent()
            && self.footprint.find(&self.need).is_none()
    }
}
