//! Turns what one connection brings into messages.
//!
//! A frame may take long to come, and every peer may be sending one. So one that is large counts against
//! its payer from its beginning. If that has no room, the frame is passed over, as if it had been lost.

use std::sync::Arc;

use hopwire_protocol::Portion;
use serde::de::DeserializeOwned;

use super::Counted;
use super::connection::READ_BYTES;
use super::queue::SMALL_BYTES_MAX;
use hopwire_machine::frame::{self, FrameError, HEADER_BYTES, PAYLOAD_BYTES_MAX};

#[derive(Default)]
pub struct Frames {
    /// Between reads, the beginning of one frame.
    pub received: Vec<u8>,
    first: First,
}

#[derive(Default)]
enum First {
    #[default]
    Uncounted,
    Counted {
        _portion: Option<Arc<Portion>>,
    },
    PassedOver {
        bytes_to_come: usize,
    },
}

impl Frames {
    /// Adds the messages that are whole. `count` gets the beginning and the length of a large one that is not.
    pub fn decode<M: DeserializeOwned>(
        &mut self,
        messages: &mut Vec<M>,
        count: impl FnOnce(&[u8], usize) -> Counted,
    ) -> Result<(), FrameError> {
        let (Self { received, first }, mut done) = (self, 0);
        if let First::PassedOver { bytes_to_come } = first {
            done = received.len().min(*bytes_to_come);
            *bytes_to_come -= done;
            if *bytes_to_come == 0 {
                *first = First::Uncounted;
            }
        }
        while let Some((message, taken)) = frame::decode_first(&received[done..])? {
            messages.push(message);
            (done, *first) = (done + taken, First::Uncounted);
        }
        if let First::Uncounted = first
            && let Some((header, beginning)) = received[done..].split_first_chunk::<HEADER_BYTES>()
            && beginning.len() > SMALL_BYTES_MAX
        {
            let length = frame::payload_bytes(header, PAYLOAD_BYTES_MAX)?;
            *first = match count(beginning, length) {
                Ok(_portion) => First::Counted { _portion },
                Err(_) => {
                    done = received.len();
                    First::PassedOver { bytes_to_come: length - beginning.len() }
                }
            };
        }
        if done > 0 {
            received.drain(..done);
            received.shrink_to(4 * READ_BYTES);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Caller, Role};
    use hopwire_protocol::Pool;

    use super::*;

    /// Each of twenty connections brings two frames of 100 kB and a small one, a piece at a time.
    #[test]
    fn frames_that_have_half_come_take_only_their_payers_share_and_the_next_is_still_read() {
        let (large, firm) =
            ("x".repeat(100_000), Caller { role: Role::Member, name: "firm".into() });
        let stream = [&large, &large, "small"].map(|text| frame::encode(&text).unwrap()).concat();
        for piece_bytes in [1_000, 33_337, 50_000] {
            let (pool, mut messages) = (Pool::new(1 << 20), Vec::<String>::new());
            let mut connections: [Frames; 20] = Default::default();
            for piece in stream.chunks(piece_bytes) {
                for frames in &mut connections {
                    frames.received.extend(piece);
                    frames
                        .decode(&mut messages, |_, bytes| pool.take_if_large(&firm, bytes))
                        .unwrap();
                }
                let held = connections.iter().filter(|it| it.received.len() > 2 * SMALL_BYTES_MAX);
                assert!(held.count() <= 5);
            }
            assert_eq!(messages.iter().filter(|it| *it == "small").count(), 20);
            assert_eq!((messages.len(), pool.payers()), (30, 0));
        }
    }
}
