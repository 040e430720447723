//! Streams behind a proxy, which allows few on a connection and may rewrite their text.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::routing::get;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use hopwire_client::{Client, Error, Watch, WatchOptions};
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
const OPENING: &str = "data: {\"history_id\": \"1\", \"time\": \"t\", \"entries\": []}\n\n";

/// Each stream has `text`, a byte at a time, and then only comments. Also returns the count of open connections.
async fn proxy(streams_max: u32, text: String) -> (Client, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::pinned_to([format!("http://{}", listener.local_addr().unwrap())], "token");
    let watch = async move || {
        let comments = stream::repeat(()).then(async |()| {
            sleep(Duration::from_secs(1)).await;
            b": still here\n\n".to_vec()
        });
        let bytes = stream::iter(text.into_bytes()).map(|byte| vec![byte]);
        Body::from_stream(bytes.chain(comments).map(Ok::<_, Infallible>))
    };
    let routes = axum::Router::new().route("/v1/watch", get(watch)).fallback(async || "a page");
    let open = Arc::<AtomicUsize>::default();
    let count = open.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (service, count) = (TowerToHyperService::new(routes.clone()), count.clone());
            count.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                let mut server = Builder::new(TokioExecutor::new());
                let server = server.max_concurrent_streams(streams_max);
                drop(server.serve_connection(TokioIo::new(socket), service).await);
                count.fetch_sub(1, Relaxed);
            });
        }
    });
    let client = client.unwrap().with_patience(Duration::ZERO);
    (client.with_silence(PATIENCE).with_timeout(PATIENCE), open)
}

async fn watch(client: &Client) -> Result<Watch, Error> {
    client.watch(&["deal"], WatchOptions::default()).await
}

#[tokio::test]
async fn watches_leave_room_for_requests_and_take_no_more_connections_than_they_need() {
    for (streams_max, needed) in [(100, 2), (1, 110), (7, 16), (16_384, 1)] {
        let (client, connections) = proxy(streams_max, OPENING.into()).await;
        let watches = try_join_all((0..110).map(|_| watch(&client))).await.unwrap();
        assert_eq!(connections.load(Relaxed), needed);
        assert_eq!(client.module("a").await.unwrap(), "a page".as_bytes());
        drop(watches);
        let are_closed = async {
            while connections.load(Relaxed) > 1 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(PATIENCE, are_closed).await.expect("only the requests' connection to stay");
    }
}

#[tokio::test]
async fn a_stream_may_be_written_in_any_way_that_the_standard_allows() {
    let text = [
        ": hello\n\nretry: 500\n\n\n",
        OPENING,
        "event: ping\ndata: pong\n\n",
        ": a\nid: 2\ndata:{\"history_id\": \"2\",\n: b\ndata: \"time\": \"t\", \"entries\": []}\n\n",
        ": c\nevent:error\ndata: {\"code\": \"forbidden\", \"status\": 403, \"title\": \"t\", \"detail\": \"d\"}\n\n",
    ];
    for ending in ["\n", "\r\n", "\r"] {
        let (client, _) = proxy(100, text.concat().replace('\n', ending)).await;
        let mut watch = watch(&client).await.unwrap();
        for id in ["1", "2"] {
            assert_eq!(watch.next().await.unwrap().history_id, id);
        }
        let error = watch.next().await.unwrap_err();
        assert!(matches!(error, Error::Answered(_)), "{error}");
    }
}

#[tokio::test]
async fn comments_do_not_hide_that_a_stream_is_dead() {
    let mut watch = watch(&proxy(100, OPENING.into()).await.0).await.unwrap();
    watch.next().await.unwrap();
    let error = timeout(PATIENCE, watch.next()).await.expect("an end to the wait").unwrap_err();
    assert!(error.to_string().contains("fell silent"), "{error}");
}
