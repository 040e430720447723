//! What one thread has encoded for its peers during a turn.
//!
//! Encoding a program can take microseconds, and other threads send on the same links. So a link's
//! lock is taken only to copy frames into its queue, once for all of a turn's.

use hopwire_model::{Moment, NodeId};
use serde::Serialize;
use tracing::error;

use super::queue::SMALL_BYTES_MAX;
use super::{Channel, Counted, Peers, Route};
use hopwire_machine::{clock, frame};

/// So much is handed over at once, and the buffers stay in the cache.
const PARCEL_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Outbox {
    /// Those in use come first. The rest are kept for their buffers.
    parcels: Vec<Parcel>,
    used: usize,
}

struct Parcel {
    route: Route,
    frames: Vec<u8>,
    count: u64,
}

impl Outbox {
    /// Follow with [`Self::dispatch`]. `count` is told the length of a large message, and its portion is kept
    /// until that is written or dropped.
    pub fn add(
        &mut self,
        peers: &Peers,
        to: NodeId,
        channel: Channel,
        message: &impl Serialize,
        count: impl FnOnce(usize) -> Counted,
    ) {
        let parcel = self.parcel_for(Route { node: to, channel });
        let start = parcel.frames.len();
        match frame::append(message, &mut parcel.frames) {
            Ok(..=SMALL_BYTES_MAX) if start < PARCEL_BYTES => return parcel.count += 1,
            Ok(length) => {
                // A queue counts large messages apart.
                let ((earlier, last), now) = (parcel.frames.split_at(start), clock::now());
                peers.enqueue(parcel.route, (earlier, parcel.count), 0, None, now);
                match count(length) {
                    Ok(portion) => peers.enqueue(parcel.route, (last, 1), length, portion, now),
                    Err(_) => _ = peers.metrics.messages_dropped.inc(),
                }
                parcel.frames.clear();
                parcel.count = 0;
            }
            Err(error) => {
                peers.metrics.messages_dropped.inc();
                error!(to = peers.table.get(to).map(|it| &it.name), %error, "cannot send a message");
            }
        }
        parcel.frames.shrink_to(2 * PARCEL_BYTES);
    }

    pub fn dispatch(&mut self, peers: &Peers, now: Moment) {
        for Parcel { route, frames, count } in &mut self.parcels[..std::mem::take(&mut self.used)] {
            peers.enqueue(*route, (frames, std::mem::take(count)), 0, None, now);
            frames.clear();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.used == 0
    }

    fn parcel_for(&mut self, route: Route) -> &mut Parcel {
        let found = self.parcels[..self.used].iter().position(|parcel| parcel.route == route);
        let place = found.unwrap_or(self.used);
        self.used = self.used.max(place + 1);
        match self.parcels.get_mut(place) {
            Some(parcel) => parcel.route = route,
            None => self.parcels.push(Parcel { route, frames: Vec::new(), count: 0 }),
        }
        &mut self.parcels[place]
    }
}
