//! Shows an HTTP/2 client that its upload is arriving.
//!
//! A client's ping queues behind its own bodies, so on a slow link a node that waited for the ping
//! would seem silent. The node therefore sends an empty frame of a type that clients must ignore.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

/// No payload, the unassigned type 0xf7, no flags and no stream.
const SIGN: &[u8] = &[0, 0, 0, 0xf7, 0, 0, 0, 0, 0];
const SIGN_EVERY: Duration = Duration::from_millis(100);
/// A ping does not wait long behind less.
const UNANSWERED_BYTES_MAX: usize = 4 << 10;

/// Relies on HTTP/2 flushing whenever it has read, and only between its frames.
pub struct Listening<S> {
    stream: S,
    unanswered_bytes: usize,
    next_sign: Instant,
    unwritten: &'static [u8],
}

impl<S: AsyncWrite + Unpin> Listening<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, unanswered_bytes: 0, next_sign: Instant::now(), unwritten: &[] }
    }

    fn poll_sign(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        while !self.unwritten.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, self.unwritten))? {
                0 => return Poll::Ready(Err(std::io::ErrorKind::WriteZero.into())),
                count => self.unwritten = &self.unwritten[count..],
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Listening<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.unanswered_bytes += room - buffer.remaining();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Listening<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<Result<usize>> {
        ready!(self.poll_sign(cx))?;
        self.unanswered_bytes = 0;
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        ready!(self.poll_sign(cx))?;
        if self.unanswered_bytes > UNANSWERED_BYTES_MAX && self.next_sign <= Instant::now() {
            (self.unwritten, self.unanswered_bytes) = (SIGN, 0);
            self.next_sign = Instant::now() + SIGN_EVERY;
            ready!(self.poll_sign(cx))?;
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sign_follows_only_much_that_is_unanswered_and_at_most_ten_times_a_second() {
        let mut node = Listening::new(tokio::io::join(tokio::io::repeat(1), Vec::new()));
        let mut signs_after = async |bytes: usize, answer: &[u8]| {
            node.read_exact(&mut vec![0; bytes]).await.unwrap();
            node.write_all(answer).await.unwrap();
            node.flush().await.unwrap();
            std::mem::take(node.stream.writer_mut()).split_off(answer.len())
        };
        assert!(signs_after(5_000, b"an answer").await.is_empty());
        assert!(signs_after(3_000, b"").await.is_empty());
        assert_eq!(signs_after(3_000, b"").await, SIGN);
        assert!(signs_after(5_000, b"").await.is_empty());
        tokio::time::sleep(SIGN_EVERY).await;
        assert_eq!(signs_after(1, b"").await, SIGN);
    }
}
