//! Falling back on HTTP/1.1, for a proxy that speaks nothing else.
//!
//! A connection is opened as HTTP/2, and used at once. Such a proxy answers the preface with an
//! HTTP/1 error, which also shows that it has understood none of the requests behind it.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::SendRequest;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::endpoint::lock;

const KEPT_MAX: usize = 64;

pub type Sender = SendRequest<Full<Bytes>>;

/// What is known of the versions that a URL speaks.
#[derive(Default)]
pub struct Fallback {
    has_heard_http2: AtomicBool,
    /// It stays so, since nodes speak HTTP/1.1 too.
    is_needed: AtomicBool,
    kept: Mutex<Vec<Sender>>,
}

/// Tells a [`Fallback`] how a connection's first byte looks.
pub struct Sniffed<S> {
    stream: S,
    untold: Option<Arc<Fallback>>,
}

impl Fallback {
    pub fn has_heard_http2(&self) -> bool {
        self.has_heard_http2.load(Relaxed)
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed.load(Relaxed)
    }

    pub fn sniff<S>(self: &Arc<Self>, stream: S) -> Sniffed<S> {
        Sniffed { stream, untold: Some(self.clone()) }
    }

    pub fn take_idle(&self) -> Option<Sender> {
        let mut kept = lock(&self.kept);
        kept.retain(|sender| !sender.is_closed());
        let place = kept.iter().rposition(Sender::is_ready)?;
        Some(kept.remove(place))
    }

    /// It is idle once its answer has been read to the end.
    pub fn keep(&self, sender: Sender) {
        let mut kept = lock(&self.kept);
        if kept.len() < KEPT_MAX {
            kept.push(sender);
        }
    }
}

impl<S> Sniffed<S> {
    /// Such a proxy hangs up at once, and a failed write would end the connection with its answer
    /// unread. So until the first byte has come, it is left to a read to find the connection closed.
    fn excuse<T>(&self, outcome: Poll<Result<T>>, whole: T) -> Poll<Result<T>> {
        outcome.map(|outcome| match outcome.as_ref().map_err(|error| error.kind()) {
            Err(BrokenPipe | ConnectionReset) if self.untold.is_some() => Ok(whole),
            _ => outcome,
        })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Sniffed<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        if let Some(&first) = buffer.filled().get(before)
            && let Some(fallback) = self.untold.take()
        {
            // HTTP/2 begins with the length of a short frame, and so with a zero.
            let heard = if first == b'H' { &fallback.is_needed } else { &fallback.has_heard_http2 };
            heard.store(true, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Sniffed<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<Result<usize>> {
        let outcome = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.excuse(outcome, bytes.len())
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        let outcome = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        self.excuse(outcome, parts.iter().map(|part| part.len()).sum())
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        let outcome = Pin::new(&mut self.stream).poll_flush(context);
        self.excuse(outcome, ())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_proxy_that_hangs_up_in_the_midst_of_the_first_request_is_still_heard() {
        let (fallback, (near, mut proxy)) = (Arc::<Fallback>::default(), tokio::io::duplex(64));
        let mut stream = fallback.sniff(near);
        proxy.write_all(b"HTTP/1.1 400 Bad Request").await.unwrap();
        drop(proxy);
        stream.write_all(b"the rest of a module").await.unwrap();
        stream.read_u8().await.unwrap();
        assert!(fallback.is_needed());
        assert_eq!(stream.write_all(b"more").await.unwrap_err().kind(), BrokenPipe);
    }
}
