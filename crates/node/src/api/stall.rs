//! Holds back what is read from a client, since HTTP/2 would take all its requests at once and
//! queue every answer.
//!
//! A client that does not read is not listened to, and in the end loses its connection. One that
//! writes a great deal is read a little at a time, in turn with the others, and within its party's
//! ration.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;
use tokio::time::{Sleep, sleep};

use super::crowd::Visit;
use super::inflow::Inflow;
use super::lookout::Watch;
use crate::tls::Stream;

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const READ_BYTES_PER_TURN: usize = 16 << 10;
/// Enough to show a token, without waiting behind other strangers.
const OPENING_BYTES: usize = 1 << 10;

pub struct StallGuard {
    stream: Stream,
    /// While a write is waiting.
    deadline: Option<Pin<Box<Sleep>>>,
    read_this_turn: usize,
    visit: Arc<Visit>,
    watch: Arc<Watch>,
    opening_left: usize,
    /// While its party's ration is spent.
    turn: Option<JoinHandle<()>>,
    /// Over HTTP/2.
    inflow: Option<Inflow>,
}

impl StallGuard {
    pub fn new(stream: Stream, visit: Arc<Visit>, watch: Arc<Watch>, is_http2: bool) -> Self {
        let (opening_left, inflow) = (OPENING_BYTES, is_http2.then(Inflow::new));
        Self {
            stream,
            deadline: None,
            read_this_turn: 0,
            visit,
            watch,
            opening_left,
            turn: None,
            inflow,
        }
    }

    fn count_inflow(&mut self, bytes: &[u8]) {
        if let Some(inflow) = &mut self.inflow {
            inflow.follow(bytes);
            self.visit.count_inflow(inflow);
        }
    }

    fn read(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        if read.is_pending() {
            self.watch.found_empty();
        }
        read
    }

    fn read_opening(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let room = self.opening_left.min(buffer.remaining());
        let mut opening = ReadBuf::new(buffer.initialize_unfilled_to(room));
        ready!(self.read(cx, &mut opening))?;
        self.count_inflow(opening.filled());
        let bytes = opening.filled().len();
        buffer.advance(bytes);
        self.opening_left -= bytes;
        Poll::Ready(Ok(()))
    }

    fn poll_ration(&mut self, cx: &mut Context) -> Poll<()> {
        self.turn = self.turn.take().or_else(|| self.visit.ration()?.wait());
        if let Some(turn) = &mut self.turn {
            drop(ready!(Pin::new(turn).poll(cx)));
            self.turn = None;
        }
        Poll::Ready(())
    }

    fn write<T>(
        &mut self,
        cx: &mut Context,
        write: impl FnOnce(Pin<&mut Stream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let written = write(Pin::new(&mut self.stream), cx);
        if written.is_pending() {
            self.watch.look_away();
            let deadline = self.deadline.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
            ready!(deadline.as_mut().poll(cx));
            return Poll::Ready(Err(ErrorKind::TimedOut.into()));
        }
        if self.deadline.take().is_some() {
            // One task both reads and writes, and its read was put off.
            cx.waker().wake_by_ref();
        }
        written
    }
}

impl AsyncRead for StallGuard {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.watch.look();
        if self.deadline.is_some() {
            return Poll::Pending;
        }
        if self.opening_left > 0 && !self.visit.is_known() {
            return self.read_opening(cx, buffer);
        }
        let read_before = std::mem::take(&mut self.read_this_turn);
        if read_before >= READ_BYTES_PER_TURN {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(self.poll_ration(cx));
        let room = buffer.remaining();
        ready!(self.read(cx, buffer))?;
        let bytes = room - buffer.remaining();
        self.count_inflow(&buffer.filled()[buffer.filled().len() - bytes..]);
        self.read_this_turn = read_before + bytes;
        self.visit.ration().inspect(|ration| ration.spend(bytes));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for StallGuard {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.write(cx, |stream, cx| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.write(cx, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.write(cx, AsyncWrite::poll_shutdown)
    }
}
