//! The node's failure detector, as much of it as a group depends on.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_consensus::Group;
use hopwire_model::{Moment, NodeId};

pub const PING_EVERY_MS: u64 = 100;
const DOUBT_AFTER_MS: u64 = 400;
const REPEAT_EVERY_MS: u64 = 1000;

/// What one node knows of one peer.
#[derive(Default)]
pub struct Watch {
    /// Pings on their way: when each arrives, and whether it tells of a stalled disk.
    pub pings: VecDeque<(u64, bool)>,
    heard_ms: u64,
    is_stalled: bool,
    /// While the peer is in doubt, when to say so again.
    repeat_ms: Option<u64>,
}

impl Watch {
    pub fn new(now_ms: u64) -> Self {
        Self { heard_ms: now_ms, ..Self::default() }
    }

    pub fn advance(&mut self, peer: NodeId, group: &mut Group, now_ms: u64) {
        while let Some((_, is_stalled)) = self.pings.pop_front_if(|(at, _)| *at <= now_ms) {
            (self.heard_ms, self.is_stalled) = (now_ms, is_stalled);
        }
        let (now, silent_ms) = (Moment(now_ms * 1_000_000), now_ms - self.heard_ms);
        if silent_ms < DOUBT_AFTER_MS && !self.is_stalled {
            if self.repeat_ms.take().is_some() {
                group.handle_peer_return(peer, now);
            }
        } else if self.repeat_ms.is_none_or(|repeat_ms| now_ms >= repeat_ms) {
            self.repeat_ms = Some(now_ms + REPEAT_EVERY_MS);
            group.handle_peer_doubt(peer, Duration::from_millis(silent_ms), now);
        }
    }
}
