//! One HTTP/2 stream that carries a busy caller's sends to one node, a line each.
//!
//! No send ever waits for it. It is opened in the background once sends come often, and until then,
//! or if it cannot be, each is a request of its own.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::oneshot;
use tokio::time::{Instant, interval_at};

use crate::Response;

/// A caller is busy with a node if it sends this many in one [`PERIOD`].
const BUSY_SENDS: u32 = 8;
/// A stream is closed after one of these with nothing to do, since an open one costs pings.
const PERIOD: Duration = Duration::from_secs(1);
/// A larger send would hold up the others.
const LINE_BYTES_MAX: usize = 16 << 10;
/// Bounds what piles up behind a node that has stopped reading.
const UNSENT_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Pipeline(Mutex<State>);

enum State {
    Closed { since: Option<Instant>, sends: u32 },
    Opening,
    Open(Arc<Lines>),
}

#[derive(Default)]
pub(crate) struct Lines(Mutex<Traffic>);

#[derive(Default)]
struct Traffic {
    unsent: Vec<u8>,
    writer: Option<Waker>,
    numbered: u64,
    waiting: HashMap<u64, oneshot::Sender<Response>>,
    is_ended: bool,
}

/// The request's body.
pub(crate) struct Outgoing(pub Arc<Lines>);

#[derive(Serialize)]
pub(crate) struct SendLine<'a, A> {
    pub number: u64,
    pub object: &'a str,
    pub message: &'a str,
    pub key: &'a str,
    pub timeout_ms: u128,
    pub arguments: &'a A,
}

#[derive(Deserialize)]
struct AnswerLine<'a> {
    number: u64,
    status: u16,
    retry_after: Option<u32>,
    #[serde(borrow)]
    answer: &'a RawValue,
}

pub(crate) enum Offer {
    /// If the answer is dropped, the send's fate is unknown.
    Taken(oneshot::Receiver<Response>),
    Declined,
    /// Declined too, and the caller must now open a stream and [`Pipeline::serve`] it.
    OpenNow,
}

impl Default for State {
    fn default() -> Self {
        Self::Closed { since: None, sends: 0 }
    }
}

impl Pipeline {
    pub fn offer(&self, line: SendLine<impl Serialize>) -> Offer {
        let mut state = lock(&self.0);
        match &mut *state {
            State::Open(lines) => lock(&lines.0).push(line).map_or(Offer::Declined, Offer::Taken),
            State::Opening => Offer::Declined,
            State::Closed { since, sends } => {
                if since.is_none_or(|since| since.elapsed() >= PERIOD) {
                    (*since, *sends) = (Some(Instant::now()), 0);
                }
                *sends += 1;
                if *sends < BUSY_SENDS {
                    return Offer::Declined;
                }
                *state = State::Opening;
                Offer::OpenNow
            }
        }
    }

    /// Passes on the answers to `lines` until the stream ends or falls idle.
    pub async fn serve(&self, lines: &Arc<Lines>, mut answers: Incoming) {
        *lock(&self.0) = State::Open(lines.clone());
        let mut ticks = interval_at(Instant::now() + PERIOD, PERIOD);
        let (mut partial, mut numbered_before) = (BytesMut::new(), 0);
        loop {
            tokio::select! {
                frame = answers.frame() => {
                    let Some(Ok(frame)) = frame else { return };
                    partial.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
                    if lock(&lines.0).answer(&mut partial).is_err() {
                        return;
                    }
                }
                _ = ticks.tick() => if lock(&lines.0).end_if_idle(&mut numbered_before) {
                    return;
                },
            }
        }
    }

    /// After a stream has ended, or could not be opened.
    pub fn close(&self, lines: &Lines) {
        let mut traffic = lock(&lines.0);
        (traffic.is_ended, traffic.waiting, traffic.unsent) = (true, HashMap::new(), Vec::new());
        traffic.wake_writer();
        drop(traffic);
        *lock(&self.0) = State::default();
    }
}

impl Traffic {
    fn push(&mut self, line: SendLine<impl Serialize>) -> Option<oneshot::Receiver<Response>> {
        let (start, number) = (self.unsent.len(), self.numbered);
        if self.is_ended || start > UNSENT_BYTES_MAX {
            return None;
        }
        self.unsent.reserve(512);
        let written = serde_json::to_writer(&mut self.unsent, &SendLine { number, ..line });
        let text = &self.unsent[start..];
        // Arguments that are raw JSON already can have line breaks.
        if written.is_err() || text.len() > LINE_BYTES_MAX || text.contains(&b'\n') {
            self.unsent.truncate(start);
            return None;
        }
        self.unsent.push(b'\n');
        let (reply, answer) = oneshot::channel();
        self.waiting.insert(number, reply);
        self.numbered += 1;
        self.wake_writer();
        Some(answer)
    }

    /// Takes the whole lines out of `received`.
    fn answer(&mut self, received: &mut BytesMut) -> serde_json::Result<()> {
        while let Some(end) = received.iter().position(|&byte| byte == b'\n') {
            let line = received.split_to(end + 1).freeze();
            let AnswerLine { number, status, retry_after, answer } = serde_json::from_slice(&line)?;
            let retry_after = retry_after.map(|seconds| Duration::from_secs(seconds.into()));
            let body = line.slice_ref(answer.get().as_bytes());
            if let Some(reply) = self.waiting.remove(&number) {
                drop(reply.send(Response { status, body, retry_after }));
            }
        }
        Ok(())
    }

    fn end_if_idle(&mut self, numbered_before: &mut u64) -> bool {
        self.waiting.retain(|_, reply| !reply.is_closed());
        let is_unused = std::mem::replace(numbered_before, self.numbered) == self.numbered;
        self.is_ended = is_unused && self.waiting.is_empty();
        self.is_ended
    }

    fn wake_writer(&mut self) {
        if let Some(writer) = self.writer.take() {
            writer.wake();
        }
    }
}

impl Body for Outgoing {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut traffic = lock(&self.0.0);
        if !traffic.unsent.is_empty() {
            return Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut traffic.unsent).into()))));
        }
        traffic.writer = Some(context.waker().clone());
        if traffic.is_ended { Poll::Ready(None) } else { Poll::Pending }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
