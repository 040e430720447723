//! The messages that wait for one link, already encoded, in the batches in which they will leave.
//!
//! This is also where an injected delay stands in for the distance between regions. A batch closes
//! when it would have been written, and is held for the delay from then.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::Moment;
use hopwire_protocol::Portion;

use crate::batching::{Interval, Throttle};
use hopwire_machine::frame;

/// A message is taken while less than this waits in messages of its own sort, whatever its size.
pub const BYTES_MAX: usize = 32 << 20;
pub const SMALL_BYTES_MAX: usize = 16 << 10;
/// The largest message of each sort, and how much of that sort may wait. A member decides the size of a
/// continuation, a prepare or a page. So those are counted apart, and neither wait for room behind smaller
/// messages nor shut the heartbeats out.
const SORTS: [(usize, usize); 3] =
    [(SMALL_BYTES_MAX, BYTES_MAX), (4 << 20, BYTES_MAX), (usize::MAX, frame::PAYLOAD_BYTES_MAX)];
const SPARE_BYTES_MAX: usize = 256 << 10;
/// A delayed batch stays open until a multiple of this, as a real one does until its worker is
/// done. A message is never early, and late by half of this on average.
const GRAIN_NANOS: u64 = 250_000;

/// When something that is sent now arrives, over a link with this delay and no throttle.
pub fn arrival(now: Moment, delay: Duration) -> Moment {
    closing(now) + delay
}

fn closing(now: Moment) -> Moment {
    Moment(now.0.next_multiple_of(GRAIN_NANOS))
}

#[derive(Default)]
pub struct Queue {
    delay: Duration,
    throttle: Throttle,
    batches: VecDeque<Batch>,
    /// By sort, here and in a batch.
    bytes: [usize; SORTS.len()],
    /// Saves allocating and growing a buffer for each batch.
    spare: Vec<u8>,
}

struct Batch {
    due: Moment,
    frames: Vec<u8>,
    portions: Vec<Arc<Portion>>,
    bytes: [usize; SORTS.len()],
}

impl Queue {
    pub fn new(delay: Duration) -> Self {
        Self { delay, ..Self::default() }
    }

    /// The frames are all of the sort that has this `length`. False if there is no room for them.
    pub fn push(
        &mut self,
        frames: &[u8],
        length: usize,
        portion: Option<Arc<Portion>>,
        interval: Interval,
        now: Moment,
    ) -> bool {
        let sort = SORTS.partition_point(|&(largest, _)| largest < length);
        if self.bytes[sort] >= SORTS[sort].1 {
            return false;
        }
        self.open_batch(interval, now);
        let batch = self.batches.back_mut().expect("one was just opened");
        batch.frames.extend_from_slice(frames);
        batch.portions.extend(portion);
        self.bytes[sort] += frames.len();
        batch.bytes[sort] += frames.len();
        true
    }

    fn open_batch(&mut self, interval: Interval, now: Moment) {
        let due = match self.batches.back() {
            Some(_) if self.delay.is_zero() => return,
            None if self.delay.is_zero() => self.throttle.departure(interval, now),
            Some(last) if now + self.delay <= last.due => return,
            _ => match self.throttle.departure(interval, now) {
                departure if departure == now => arrival(now, self.delay),
                departure => departure + self.delay,
            },
        };
        let frames = std::mem::take(&mut self.spare);
        self.batches.push_back(Batch {
            due,
            frames,
            portions: Vec::new(),
            bytes: Default::default(),
        });
    }

    pub fn next_due(&self) -> Moment {
        self.batches.front().map_or(Moment::MAX, |batch| batch.due)
    }

    /// Replaces `frames` with all that is due. Keep what it returns for as long as those.
    pub fn take_due(&mut self, now: Moment, frames: &mut Vec<u8>) -> Vec<Arc<Portion>> {
        let mut portions = Vec::new();
        frames.clear();
        while let Some(mut batch) = self.batches.pop_front_if(|batch| batch.due <= now) {
            self.bytes.iter_mut().zip(batch.bytes).for_each(|(waiting, taken)| *waiting -= taken);
            portions.append(&mut batch.portions);
            if frames.is_empty() {
                std::mem::swap(frames, &mut batch.frames);
            } else {
                frames.append(&mut batch.frames);
            }
            if (1..=SPARE_BYTES_MAX).contains(&batch.frames.capacity()) {
                self.spare = batch.frames;
            }
        }
        portions
    }
}
