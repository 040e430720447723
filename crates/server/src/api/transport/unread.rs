//! What becomes of an HTTP/1.1 request's body when the answer did not need all of it.
//!
//! The next request lies behind it, so either it is read or the connection closes. Hyper would
//! close without a word, and the client would lose its next request.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::response::Response;
use bytes::Bytes;
use http::{HeaderValue, header};
use hyper::body::{Body, Frame, Incoming};

/// Enough for a body that was sent with its head. A refusal should not cost a new connection.
const PATIENCE: Duration = Duration::from_millis(10);
const DISCARD_BYTES_MAX: usize = 64 << 10;

/// A body that outlives its handler.
#[derive(Clone)]
pub struct LentBody(Arc<Mutex<Rest>>);

enum Rest {
    Coming(Incoming),
    Read,
    Broken,
}

impl LentBody {
    pub fn new(body: Incoming) -> Self {
        let rest = if body.is_end_stream() { Rest::Read } else { Rest::Coming(body) };
        Self(Arc::new(Mutex::new(rest)))
    }

    /// Throws away what is left, or else has `answer` say that the connection closes.
    pub async fn finish(self, answer: &mut Response) {
        if matches!(*self.rest(), Rest::Coming(_)) {
            let _ = tokio::time::timeout(PATIENCE, self.discard()).await;
        }
        if !matches!(*self.rest(), Rest::Read) {
            answer.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
    }

    async fn discard(&self) {
        let mut bytes = 0;
        while bytes <= DISCARD_BYTES_MAX
            && let Some(Ok(frame)) = poll_fn(|cx| self.poll_next(cx)).await
        {
            bytes += frame.data_ref().map_or(0, Bytes::len);
        }
    }

    fn poll_next(&self, cx: &mut Context) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let mut rest = self.rest();
        let Rest::Coming(body) = &mut *rest else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(body).poll_frame(cx));
        match frame {
            None => *rest = Rest::Read,
            Some(Err(_)) => *rest = Rest::Broken,
            Some(Ok(_)) => {}
        }
        Poll::Ready(frame)
    }

    fn rest(&self) -> MutexGuard<'_, Rest> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

impl Body for LentBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.poll_next(cx)
    }
}
