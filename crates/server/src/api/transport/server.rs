//! Serves HTTP/1.1 and HTTP/2 on one port, with TLS or without, and gives up on clients that stall.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::response::Response;
use hopwire_client::Unhurried;
use http::{HeaderValue, Request, header};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::connections::{ClientConnection, Connections};
use super::listening::Listening;
use super::stall::{Endless, StallGuard};
use super::unread::LentBody;
use super::unsent::{CountedBody, Exchange};
use crate::api::Api;
use crate::api::problem::Limit;
use crate::descriptors::Shares;
use crate::http_threads::HttpThreads;
use crate::listener::Listener;
use hopwire_machine::tls::{Stream, Tls};

/// A firm sends all its transactions down one connection, and each waits a wide-area round trip.
const STREAMS_MAX: u32 = 16_384;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// So much of a body can pile up before its token has been checked.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// Beyond what is in flight. The kernel would take megabytes for a client that does not read.
const SOCKET_UNSENT_BYTES_MAX: u32 = 256 << 10;
const HEADER_BYTES_MAX: u32 = 16 << 10;
/// It also ends an idle HTTP/1.1 connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const PING_AFTER: Duration = Duration::from_secs(30);
const HTTP2_PREFACE: &[u8; 24] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub async fn serve(listener: Listener, tls: Option<Tls>, api: Arc<Api>, threads: HttpThreads) {
    let all = Arc::new(Connections::new(api.capacity.client_bytes()));
    let router = crate::api::routes::router(api.clone());
    loop {
        let (socket, permit) = listener.accept().await;
        let Ok(address) = socket.peer_addr() else { continue };
        let nodes = api.node.catalog().placement().nodes().count();
        let connection = Arc::new(all.enter(address, Shares::current(nodes).clients));
        let (router, tls) = (router.clone(), tls.clone());
        threads.serve(socket, move |socket| async move {
            tokio::select! {
                biased;
                () = connection.dismissed() => {}
                // A client that leaves or talks nonsense harms nobody but itself.
                _ = serve_connection(socket, tls, router, connection.clone()) => {}
            }
            drop(permit);
        });
        if all.has_many_strangers() {
            // They get to show their tokens, and those that have made way to close their sockets.
            tokio::task::yield_now().await;
        }
    }
}

/// With whether the client speaks HTTP/2.
async fn open(socket: TcpStream, tls: Option<Tls>) -> io::Result<(Stream, bool)> {
    socket.set_nodelay(true)?;
    // Not every kernel has it, and the connection works without.
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(SOCKET_UNSENT_BYTES_MAX);
    match tls {
        Some(tls) => tls.accept_client(socket).await,
        None => opens_as_http2(&socket).await.map(|is_http2| (Box::new(socket) as _, is_http2)),
    }
}

async fn serve_connection(
    socket: TcpStream,
    tls: Option<Tls>,
    router: Router,
    connection: Arc<ClientConnection>,
) -> io::Result<()> {
    let (stream, is_http2) = timeout(HEADER_TIMEOUT, open(socket, tls)).await??;
    let stream = StallGuard::new(stream, connection.clone(), is_http2);
    let is_streaming = stream.is_streaming.clone();
    let router = TowerToHyperService::new(router);
    let served = if is_http2 {
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(connection.clone());
            let (answer, connection) = (router.call(request), connection.clone());
            let exchange = connection.begin_exchange();
            async move {
                let Ok(answer) = answer.await;
                connection.count_answer();
                Ok::<_, Infallible>(sent_out(answer, exchange, &connection))
            }
        });
        http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_AFTER)
            .max_concurrent_streams(STREAMS_MAX)
            // A client that gives up on all its requests at once is not attacking.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .max_header_list_size(HEADER_BYTES_MAX)
            .serve_connection(TokioIo::new(Listening::new(Unhurried::new(stream))), service)
            .await
    } else {
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(connection.clone());
            let request = request.map(LentBody::new);
            let (body, answer) = (request.body().clone(), router.call(request));
            let (exchange, connection) = (connection.begin_exchange(), connection.clone());
            let is_streaming = is_streaming.clone();
            async move {
                let Ok(mut answer) = answer.await;
                body.finish(&mut answer).await;
                let is_endless = answer.extensions().get::<Endless>().is_some();
                is_streaming.store(is_endless, Relaxed);
                if is_endless || answer.extensions().get() == Some(&Limit::ConnectionQuota) {
                    let close = HeaderValue::from_static("close");
                    answer.headers_mut().insert(header::CONNECTION, close);
                }
                Ok::<_, Infallible>(sent_out(answer, exchange, &connection))
            }
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            // A client that has shut its side may still be reading, and its send may commit.
            .half_close(true)
            // Otherwise an answer may be copied to a buffer, where it is no longer counted.
            .writev(true)
            .max_buf_size(2 * HEADER_BYTES_MAX as usize)
            .serve_connection(TokioIo::new(stream), service)
            .await
    };
    served.map_err(io::Error::other)
}

/// Every answer leaves through here, whichever layer made it.
fn sent_out(
    mut answer: Response,
    exchange: Exchange,
    connection: &ClientConnection,
) -> Response<CountedBody> {
    forbid_caching(&mut answer);
    connection.make_room_for_answer();
    answer.map(|body| exchange.answer_with(body))
}

/// An answer is for one caller at one moment, but nginx's cache would give it to any other caller.
pub fn forbid_caching(answer: &mut Response) {
    answer.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
}

/// Hyper can tell the versions apart itself, but would wait for ever on a silent client.
async fn opens_as_http2(stream: &TcpStream) -> io::Result<bool> {
    let mut opening = [0; HTTP2_PREFACE.len()];
    loop {
        let length = stream.peek(&mut opening).await?;
        if length == 0 || length == opening.len() || !HTTP2_PREFACE.starts_with(&opening[..length])
        {
            return Ok(opening == *HTTP2_PREFACE);
        }
        // Peeking again at once would find the same few bytes, and spin.
        sleep(Duration::from_millis(50)).await;
    }
}
