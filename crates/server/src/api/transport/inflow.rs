//! Follows the frames that an HTTP/2 client sends, to tell how much memory they may take.
//!
//! The library queues every frame of a body until the handler reads it, at some hundreds of bytes
//! however small the frame is, and its queue never shrinks. It does not say how long that is.
//! It queues trailers too, even if nobody will read them, and they unpack to a hundred times their size.

const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;

/// With the slack of a queue that grows by doubling.
const BYTES_PER_QUEUED_FRAME: usize = 512;
/// A stream and an answer that the library makes by itself, which no handler gets to count.
const BYTES_PER_REQUEST: usize = 2 * BYTES_PER_QUEUED_FRAME;
/// A larger frame pays for its place in the queue, and flow control bounds those.
const SMALL_FRAME_BYTES: usize = 1 << 10;
/// An honest client may send a body in a few pieces, for as long as its connection lasts.
const SMALL_FRAMES_PER_REQUEST: usize = 4;
/// The library itself closes a connection that has about so many of the smallest queued.
const SMALL_FRAMES_MAX: usize = 16_384;

pub struct Inflow {
    /// Of the preface or of a payload.
    to_skip: usize,
    head: Vec<u8>,
    bytes: usize,
    data_frames: usize,
    requests: usize,
    last_stream: u32,
    trailers: usize,
    /// Beyond what the requests since then allow for. No allowance can be saved up.
    small_frames: usize,
    small_frames_most: usize,
}

impl Inflow {
    pub fn new() -> Self {
        Self {
            to_skip: PREFACE_BYTES,
            head: Vec::with_capacity(HEAD_BYTES),
            bytes: 0,
            data_frames: 0,
            requests: 0,
            last_stream: 0,
            trailers: 0,
            small_frames: 0,
            small_frames_most: 0,
        }
    }

    pub fn follow(&mut self, mut bytes: &[u8]) {
        self.bytes += bytes.len();
        while !bytes.is_empty() {
            let skipped = self.to_skip.min(bytes.len());
            self.to_skip -= skipped;
            bytes = &bytes[skipped..];
            let (head, rest) = bytes.split_at(bytes.len().min(HEAD_BYTES - self.head.len()));
            self.head.extend_from_slice(head);
            bytes = rest;
            if let [high, middle, low, sort, _, a, b, c, d] = self.head[..] {
                self.to_skip = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.head.clear();
                // The highest bit is no part of a stream's number.
                self.count(sort, u32::from_be_bytes([a & 0x7f, b, c, d]), self.to_skip);
            }
        }
    }

    /// Nothing reads a stranger's bodies, so all that it has sent may still be held.
    pub fn held_for_stranger(&self) -> usize {
        self.bytes + BYTES_PER_QUEUED_FRAME * self.data_frames + BYTES_PER_REQUEST * self.requests
    }

    /// How many sets of them have ever come.
    pub fn trailers(&self) -> usize {
        self.trailers
    }

    pub fn held_for_caller(&self) -> usize {
        BYTES_PER_QUEUED_FRAME * self.small_frames_most.saturating_sub(SMALL_FRAMES_PER_REQUEST)
    }

    fn count(&mut self, sort: u8, stream: u32, payload_bytes: usize) {
        self.data_frames += usize::from(sort == DATA);
        if sort == HEADERS && stream <= self.last_stream {
            self.trailers += 1;
        } else if sort == HEADERS {
            (self.requests, self.last_stream) = (self.requests + 1, stream);
            self.small_frames = self.small_frames.saturating_sub(SMALL_FRAMES_PER_REQUEST);
        } else if sort == DATA && payload_bytes < SMALL_FRAME_BYTES {
            self.small_frames = SMALL_FRAMES_MAX.min(self.small_frames + 1);
            self.small_frames_most = self.small_frames_most.max(self.small_frames);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(sort: u8, payload_bytes: u8) -> Vec<u8> {
        [vec![0, 0, payload_bytes, sort, 0, 0, 0, 0, 1], vec![0; payload_bytes.into()]].concat()
    }

    fn after(frames: &[u8], bytes_per_read: usize) -> Inflow {
        let mut inflow = Inflow::new();
        let all = [&[0; PREFACE_BYTES], frames].concat();
        all.chunks(bytes_per_read).for_each(|read| inflow.follow(read));
        inflow
    }

    #[test]
    fn frames_are_counted_wherever_the_reads_end() {
        let frames = [frame(HEADERS, 40), frame(DATA, 1).repeat(104)].concat();
        for bytes_per_read in 1..100 {
            let held = after(&frames, bytes_per_read).held_for_caller();
            assert_eq!(held, 100 * BYTES_PER_QUEUED_FRAME);
        }
    }

    /// It answers one whose head is too large, and a thousand of those take 17 KB to send.
    #[test]
    fn a_strangers_request_counts_even_if_only_the_library_sees_it() {
        assert!(after(&frame(HEADERS, 8), 4096).held_for_stranger() > 1000);
    }

    #[test]
    fn requests_in_a_few_pieces_cost_nothing_and_save_up_nothing() {
        let request = |number: u32| {
            let mut frames = [frame(HEADERS, 40), frame(DATA, 30), frame(DATA, 0)].concat();
            frames[5..HEAD_BYTES].copy_from_slice(&(2 * number + 1).to_be_bytes());
            frames
        };
        let requests: Vec<u8> = (0..10_000).flat_map(request).collect();
        let inflow = after(&requests, 4096);
        assert_eq!((inflow.held_for_caller(), inflow.trailers()), (0, 0));
        let then_crumbs = [requests, frame(DATA, 1).repeat(1000)].concat();
        assert!(after(&then_crumbs, 4096).held_for_caller() > 990 * BYTES_PER_QUEUED_FRAME);
    }
}
