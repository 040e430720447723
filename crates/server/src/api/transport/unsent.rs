//! Counts the memory that each connection makes the node hold: open requests, answers that the
//! client has not taken, and HTTP/2's tables of streams and frames, which grow and never shrink.
//!
//! Refusing requests cannot bound this, since a refusal is an answer too. So when there is too
//! much of it, the node closes connections.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;

use super::inflow::Inflow;

/// A stream, with the task that serves it.
const BYTES_PER_STREAM: usize = 2 << 10;
/// An answer's head, and its place in the queue.
const BYTES_PER_ANSWER: usize = 2 << 10;
const BYTES_PER_STREAM_EVER_OPEN: usize = 512;
/// The most that one set unpacks to. An open stream can hold one, and this API uses none.
const BYTES_PER_TRAILERS: usize = 96 << 10;
/// Thousands of firms each have a small burst now and then.
const STREAMS_UNCOUNTED: usize = 64;

/// One connection's.
pub struct Unsent {
    of_all: Arc<AtomicUsize>,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    answer_bytes: usize,
    inflow_if_stranger: usize,
    inflow_if_known: usize,
    trailers: usize,
    streams: usize,
    streams_most: usize,
    is_known: bool,
    is_closed: bool,
}

/// One request, from its arrival until its answer has left.
pub struct Exchange {
    connection: Arc<Unsent>,
    answer_bytes: usize,
}

/// Hands its exchange on to its data. An answer that comes in pieces keeps it, and has room reserved for them.
pub struct CountedBody {
    body: Body,
    exchange: Option<Exchange>,
}

struct CountedBytes {
    bytes: Bytes,
    _exchange: Option<Exchange>,
}

impl Unsent {
    pub fn new(of_all: Arc<AtomicUsize>) -> Self {
        Self { of_all, counts: Mutex::default() }
    }

    pub fn bytes(&self) -> usize {
        self.counts.lock().bytes()
    }

    pub fn begin(self: &Arc<Self>) -> Exchange {
        self.change(|counts| {
            counts.streams += 1;
            counts.streams_most = counts.streams_most.max(counts.streams);
        });
        Exchange { connection: self.clone(), answer_bytes: 0 }
    }

    pub fn count_inflow(&self, inflow: &Inflow) {
        self.change(|counts| {
            counts.inflow_if_stranger = inflow.held_for_stranger();
            counts.inflow_if_known = inflow.held_for_caller();
            counts.trailers = inflow.trailers();
        });
    }

    /// It has carried a valid token.
    pub fn recognise(&self) {
        self.change(|counts| counts.is_known = true);
    }

    /// Its memory is as good as free.
    pub fn close(&self) {
        self.change(|counts| counts.is_closed = true);
    }

    fn change(&self, change: impl FnOnce(&mut Counts)) {
        let mut counts = self.counts.lock();
        let before = counts.bytes();
        change(&mut counts);
        self.of_all.fetch_add(counts.bytes().wrapping_sub(before), Relaxed);
    }
}

impl Counts {
    fn bytes(&self) -> usize {
        let tables =
            BYTES_PER_STREAM_EVER_OPEN * self.streams_most.saturating_sub(STREAMS_UNCOUNTED);
        let inflow = if self.is_known { self.inflow_if_known } else { self.inflow_if_stranger };
        let trailers = BYTES_PER_TRAILERS * self.trailers.min(self.streams);
        if self.is_closed {
            0
        } else {
            self.answer_bytes + inflow + trailers + BYTES_PER_STREAM * self.streams + tables
        }
    }
}

impl Exchange {
    pub fn answer_with(mut self, body: Body) -> CountedBody {
        self.answer_bytes = BYTES_PER_ANSWER + body.size_hint().lower() as usize;
        self.connection.change(|counts| counts.answer_bytes += self.answer_bytes);
        CountedBody { body, exchange: Some(self) }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.connection.change(|counts| {
            counts.streams -= 1;
            counts.answer_bytes -= self.answer_bytes;
        });
    }
}

impl HttpBody for CountedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        let is_last = self.body.is_end_stream();
        let _exchange = self.exchange.take_if(|_| is_last);
        let count = |bytes| Bytes::from_owner(CountedBytes { bytes, _exchange });
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(count))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
