//! Stands in for the distance between regions, on machines that have none.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hopwire_model::{Moment, NodeId};

use super::link::Cargo;
use crate::clock::{self, Alarm};

/// Arrivals are rounded up to this, which caps the wake-ups that the delay itself causes. A frame
/// is never early, and late by half of this on average.
const GRAIN_NANOS: u64 = 250_000;
const HELD_BYTES_MAX: usize = 64 << 20;

/// When something sent now over a link of this delay arrives.
pub fn arrival(delay: Duration) -> Moment {
    Moment((clock::now() + delay).0.next_multiple_of(GRAIN_NANOS))
}

/// Every delayed link has the same delay, so one queue in order of sending serves them all.
pub struct DelayLine {
    held: VecDeque<(Moment, NodeId, Vec<u8>, Cargo)>,
    held_bytes: usize,
    alarm: Alarm,
}

impl DelayLine {
    pub fn new() -> io::Result<Self> {
        Ok(Self { held: VecDeque::new(), held_bytes: 0, alarm: Alarm::new()? })
    }

    /// False if the frame was dropped.
    pub fn hold(&mut self, to: NodeId, frame: Vec<u8>, cargo: Cargo, delay: Duration) -> bool {
        let has_room = self.held_bytes < HELD_BYTES_MAX;
        if has_room {
            self.held_bytes += frame.len();
            self.held.push_back((arrival(delay), to, frame, cargo));
        }
        has_room
    }

    /// The next frame whose time has come. Poll it again after each `hold`.
    pub fn poll_release(&mut self, context: &mut Context<'_>) -> Poll<(NodeId, Vec<u8>, Cargo)> {
        let Some(&(due, ..)) = self.held.front() else { return Poll::Pending };
        if due > clock::now() {
            ready!(self.alarm.poll_at(due, context));
        }
        let (_, to, frame, cargo) = self.held.pop_front().expect("it was just seen");
        self.held_bytes -= frame.len();
        Poll::Ready((to, frame, cargo))
    }
}
