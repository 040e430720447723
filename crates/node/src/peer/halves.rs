//! One stream, read by a task of its own and written by the event loop. Both are on one thread,
//! and neither holds the stream across a wait.

use std::cell::RefCell;
use std::io;
use std::net::Shutdown;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::tls::Stream;

pub struct Reader(Rc<RefCell<Stream>>);

/// Dropping it ends the connection.
pub struct Writer(Rc<RefCell<Stream>>);

pub fn split(stream: Stream) -> (Reader, Writer) {
    let shared = Rc::new(RefCell::new(stream));
    (Reader(shared.clone()), Writer(shared))
}

impl Reader {
    /// Lets them ride on the next write. Linux forgets this whenever one has waited in vain.
    pub fn delay_acknowledgements(&self) {
        let _ = SockRef::from(self.0.borrow().socket()).set_tcp_quickack(false);
    }
}

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_read(context, buffer)
    }
}

impl Writer {
    pub fn poll_write(&self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_write(context, bytes)
    }

    /// TLS may have taken more than the socket had room for.
    pub fn poll_flush(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_flush(context)
    }

    /// Ends both directions, and discards what the kernel still holds instead of sending it first.
    pub fn abort(&self) {
        let stream = self.0.borrow();
        let socket = SockRef::from(stream.socket());
        let _ = socket.set_linger(Some(Duration::ZERO));
        let _ = socket.shutdown(Shutdown::Both);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = SockRef::from(self.0.borrow().socket()).shutdown(Shutdown::Write);
    }
}
