//! Puts the HTTP/2 frames that are ready together into one write.
//!
//! Left alone, `h2` writes and flushes for each body of 256 bytes or more. And Hyper hands it a
//! request's body only after it has taken the headers, so those would have a write of their own too.
//! Here a flush that follows a write is put off, and the task is woken to come back. `h2` flushes
//! whenever it is polled, so the bytes leave as soon as it has nothing to add. No timer is involved.

use std::io::{ErrorKind, IoSlice, Result};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// One record of TLS.
const HELD_BYTES_MAX: usize = 16 << 10;
/// One for the headers and one for the bodies. A steady trickle must not keep the first waiting.
const POLLS_MAX: u8 = 2;

/// A stream for one HTTP/2 connection, at either end.
pub struct Unhurried<S> {
    stream: S,
    held: Vec<u8>,
    has_written: bool,
    has_put_off: bool,
    /// That have ended with bytes held. A read shows that another has begun.
    polls: u8,
}

impl<S: AsyncWrite + Unpin> Unhurried<S> {
    /// The first flush is not put off, since a server's handshake makes no second.
    pub fn new(stream: S) -> Self {
        Self { stream, held: Vec::new(), has_written: false, has_put_off: false, polls: POLLS_MAX }
    }

    fn poll_release(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        while !self.held.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.held))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => drop(self.held.drain(..count)),
            }
        }
        // An idle connection keeps no buffer.
        (self.held, self.polls, self.has_put_off) = (Vec::new(), 0, false);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Unhurried<S> {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        let bytes: usize = parts.iter().map(|part| part.len()).sum();
        if self.held.len() + bytes > HELD_BYTES_MAX {
            ready!(self.poll_release(context))?;
        }
        if bytes > HELD_BYTES_MAX {
            return Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        }
        if self.held.is_empty() {
            self.held.reserve(HELD_BYTES_MAX);
        }
        parts.iter().for_each(|part| self.held.extend_from_slice(part));
        self.has_written = true;
        Poll::Ready(Ok(bytes))
    }

    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        if std::mem::take(&mut self.has_written) && self.polls < POLLS_MAX {
            self.has_put_off = true;
            context.waker().wake_by_ref();
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_release(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        ready!(self.poll_release(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Unhurried<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        if std::mem::take(&mut self.has_put_off) {
            self.polls += 1;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use bytes::Bytes;
    use futures_util::future::join_all;
    use http::{Request, Response};
    use http_body_util::{BodyExt, Full};
    use hyper::body::Incoming;
    use hyper::service::service_fn;
    use hyper::{client, server};
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tokio::io::{DuplexStream, WriteHalf};

    use super::*;

    struct Counting(WriteHalf<DuplexStream>, Arc<AtomicUsize>);

    impl AsyncWrite for Counting {
        fn poll_write(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<Result<usize>> {
            self.1.fetch_add(1, Relaxed);
            Pin::new(&mut self.0).poll_write(context, bytes)
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    /// Has bodies of these sizes echoed at once, through a pipe that holds so much. Returns how
    /// many writes both ends made.
    async fn writes_to_echo(sizes: &[usize], pipe_bytes: usize) -> usize {
        let (writes, (near, far)) = (Arc::<AtomicUsize>::default(), tokio::io::duplex(pipe_bytes));
        let [near, far] = [near, far].map(tokio::io::split).map(|(read, write)| {
            TokioIo::new(Unhurried::new(tokio::io::join(read, Counting(write, writes.clone()))))
        });
        let echo = service_fn(|request: Request<Incoming>| async {
            let body = request.collect().await.unwrap().to_bytes();
            Ok::<_, Infallible>(Response::new(Full::new(body)))
        });
        let server = server::conn::http2::Builder::new(TokioExecutor::new());
        tokio::spawn(server.serve_connection(far, echo));
        let (sender, connection) =
            client::conn::http2::handshake(TokioExecutor::new(), near).await.unwrap();
        tokio::spawn(connection);
        let exchange = async |&size: &usize| {
            let body = Bytes::from_iter((0..size).map(|_| rand::random::<u8>()));
            let request = Request::post("http://node/").body(Full::new(body.clone())).unwrap();
            let answer = sender.clone().send_request(request).await.unwrap();
            assert_eq!(answer.collect().await.unwrap().to_bytes(), body);
        };
        exchange(&1).await;
        writes.store(0, Relaxed);
        join_all(sizes.iter().map(exchange)).await;
        writes.load(Relaxed)
    }

    #[tokio::test]
    async fn a_request_takes_one_write_each_way_and_so_do_ten_at_once() {
        assert_eq!(writes_to_echo(&[400], 1 << 20).await, 2);
        assert_eq!(writes_to_echo(&[400; 10], 1 << 20).await, 2);
        assert_eq!(writes_to_echo(&[0], 1 << 20).await, 2);
    }

    #[tokio::test]
    async fn bodies_of_any_size_pass_whole_through_a_socket_that_is_often_full() {
        let sizes = [0, 300, HELD_BYTES_MAX - 9, HELD_BYTES_MAX, 300, 300_000, 1, 9_000, 9_000];
        for pipe_bytes in [100, 5_000, 1 << 20] {
            writes_to_echo(&sizes, pipe_bytes).await;
        }
    }
}
