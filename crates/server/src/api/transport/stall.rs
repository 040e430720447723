//! Holds back what is read from a client, since HTTP/2 would take all its requests at once and
//! queue every answer.
//!
//! A client that does not read is not listened to, and in the end loses its connection. One that
//! writes a great deal is read a little at a time, in turn with the others, and within its party's
//! budget.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;
use tokio::time::{Sleep, sleep};

use super::connections::ClientConnection;
use super::inflow::Inflow;
use hopwire_machine::tls::Stream;

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// HTTP/1.1 has no ping, and a stream's small events would never fill the socket of a client that
/// has vanished. Other connections go without, since the kernel also counts a slow reader as silent.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(60);
const READ_BYTES_PER_TURN: usize = 16 << 10;
/// Enough to show a token, without waiting behind other strangers.
const OPENING_BYTES: usize = 1 << 10;

/// Marks an answer that goes on until its client leaves.
#[derive(Clone)]
pub struct Endless;

pub struct StallGuard {
    /// Set once an HTTP/1 connection carries an [`Endless`] answer, which is its last.
    pub is_streaming: Arc<AtomicBool>,
    has_unacknowledged_timeout: bool,
    stream: Stream,
    /// While a write is waiting.
    deadline: Option<Pin<Box<Sleep>>>,
    read_this_turn: usize,
    connection: Arc<ClientConnection>,
    opening_left: usize,
    /// While its party's budget is spent.
    turn: Option<JoinHandle<()>>,
    /// Over HTTP/2.
    inflow: Option<Inflow>,
}

impl StallGuard {
    pub fn new(stream: Stream, connection: Arc<ClientConnection>, is_http2: bool) -> Self {
        let (opening_left, inflow) = (OPENING_BYTES, is_http2.then(Inflow::new));
        Self {
            is_streaming: Arc::default(),
            has_unacknowledged_timeout: false,
            stream,
            deadline: None,
            read_this_turn: 0,
            connection,
            opening_left,
            turn: None,
            inflow,
        }
    }

    fn count_inflow(&mut self, bytes: &[u8]) {
        if let Some(inflow) = &mut self.inflow {
            inflow.follow(bytes);
            self.connection.count_inflow(inflow);
        }
    }

    fn read_opening(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let room = self.opening_left.min(buffer.remaining());
        let mut opening = ReadBuf::new(buffer.initialize_unfilled_to(room));
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut opening))?;
        self.count_inflow(opening.filled());
        let bytes = opening.filled().len();
        buffer.advance(bytes);
        self.opening_left -= bytes;
        Poll::Ready(Ok(()))
    }

    fn poll_budget(&mut self, cx: &mut Context) -> Poll<()> {
        self.turn = self.turn.take().or_else(|| self.connection.read_budget()?.wait());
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
        if self.is_streaming.load(Relaxed) && !self.has_unacknowledged_timeout {
            let socket = SockRef::from(self.stream.socket());
            socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
            self.has_unacknowledged_timeout = true;
        }
        let written = write(Pin::new(&mut self.stream), cx);
        if written.is_pending() {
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
        if self.deadline.is_some() {
            return Poll::Pending;
        }
        if self.opening_left > 0 && !self.connection.is_known() {
            return self.read_opening(cx, buffer);
        }
        let read_before = std::mem::take(&mut self.read_this_turn);
        if read_before >= READ_BYTES_PER_TURN {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(self.poll_budget(cx));
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let bytes = room - buffer.remaining();
        self.count_inflow(&buffer.filled()[buffer.filled().len() - bytes..]);
        self.read_this_turn = read_before + bytes;
        self.connection.read_budget().inspect(|budget| budget.spend(bytes));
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
        ready!(self.write(cx, AsyncWrite::poll_flush))?;
        // Hyper reads nothing while it answers, but flushes whenever it is woken. A stream whose
        // client has left would otherwise keep its place until two more events had been written.
        if self.is_streaming.load(Relaxed)
            && Pin::new(&mut self.stream).poll_read(cx, &mut ReadBuf::new(&mut [0])).is_ready()
        {
            return Poll::Ready(Err(ErrorKind::ConnectionAborted.into()));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.write(cx, AsyncWrite::poll_shutdown)
    }
}
