//! Serves HTTP/1.1 and HTTP/2 on one port, with TLS or without, and gives up on clients that stall.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::Response;
use http::{HeaderValue, Request, header};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Api;
use super::crowd::{Crowd, Visit};
use super::lookout::Watch;
use super::problem::Limit;
use super::stall::StallGuard;
use super::unread::LentBody;
use super::unsent::{CountedBody, Exchange};
use crate::descriptors::Shares;
use crate::listener::Listener;
use crate::tls::{Stream, Tls};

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

pub async fn serve(listener: Listener, tls: Option<Tls>, api: Arc<Api>) {
    let nodes = api.config.nodes.len();
    let backlog = api.lookout.start(api.replica.clone());
    let (router, crowd) = (super::routes::router(api), Arc::<Crowd>::default());
    loop {
        let (socket, place) =
            listener.accept_watched(|| backlog.look(), || backlog.found_empty()).await;
        let Ok(address) = socket.peer_addr() else { continue };
        let visit = Arc::new(crowd.enter(address, Shares::current(nodes).clients));
        let (router, tls, watch) = (router.clone(), tls.clone(), Arc::new(backlog.of_connection()));
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = visit.dismissed() => {}
                // A client that leaves or talks nonsense harms nobody but itself.
                _ = serve_connection(socket, tls, router, visit.clone(), watch) => {}
            }
            drop(place);
        });
        if crowd.has_many_strangers() {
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
    visit: Arc<Visit>,
    watch: Arc<Watch>,
) -> io::Result<()> {
    let (stream, is_http2) = timeout(HEADER_TIMEOUT, open(socket, tls)).await??;
    let stream = TokioIo::new(StallGuard::new(stream, visit.clone(), watch.clone(), is_http2));
    let router = TowerToHyperService::new(router);
    let served = if is_http2 {
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(visit.clone());
            request.extensions_mut().insert(watch.note());
            let (answer, visit) = (router.call(request), visit.clone());
            let exchange = visit.begin_exchange();
            async move {
                let Ok(answer) = answer.await;
                visit.count_answer();
                Ok::<_, Infallible>(counted(answer, exchange, &visit))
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
            .serve_connection(stream, service)
            .await
    } else {
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(visit.clone());
            request.extensions_mut().insert(watch.note());
            let request = request.map(LentBody::new);
            let (body, answer) = (request.body().clone(), router.call(request));
            let (exchange, visit) = (visit.begin_exchange(), visit.clone());
            async move {
                let Ok(mut answer) = answer.await;
                body.finish(&mut answer).await;
                if answer.extensions().get() == Some(&Limit::ConnectionQuota) {
                    let close = HeaderValue::from_static("close");
                    answer.headers_mut().insert(header::CONNECTION, close);
                }
                Ok::<_, Infallible>(counted(answer, exchange, &visit))
            }
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            // Otherwise an answer may be copied to a buffer, where it is no longer counted.
            .writev(true)
            .max_buf_size(2 * HEADER_BYTES_MAX as usize)
            .serve_connection(stream, service)
            .await
    };
    served.map_err(io::Error::other)
}

fn counted(answer: Response, exchange: Exchange, visit: &Visit) -> Response<CountedBody> {
    visit.make_room_for_answer();
    answer.map(|body| exchange.answer_with(body))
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
