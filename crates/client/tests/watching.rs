//! Streams that are read slowly, or that come slowly.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::routing::get;
use futures_util::{StreamExt, stream};
use hopwire_client::{Client, WatchOptions};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

fn event(number: usize, bytes: usize) -> String {
    let event =
        json!({"history_id": format!("{number:08}"), "time": "t".repeat(bytes), "entries": []});
    format!("data: {event}\n\n")
}

/// Each stream has a small event, and then large ones without end, which are counted.
async fn serve(made: Arc<AtomicUsize>) -> std::net::SocketAddr {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = node.local_addr().unwrap();
    let watch = async move || {
        Body::from_stream(stream::iter(0..).map(move |number| {
            made.fetch_add(1, Relaxed);
            Ok::<_, Infallible>(event(number, number.min(1) * 250_000))
        }))
    };
    let routes = axum::Router::new().route("/v1/watch", get(watch)).fallback(async || "a page");
    tokio::spawn(axum::serve(node, routes).into_future());
    address
}

fn client_of(address: std::net::SocketAddr) -> Client {
    let client = Client::pinned_to([format!("http://{address}")], "token").unwrap();
    client.with_patience(Duration::ZERO).with_silence(Duration::from_secs(60))
}

#[tokio::test]
async fn streams_that_are_not_read_hold_up_no_other_answer() {
    let made = Arc::<AtomicUsize>::default();
    let client = client_of(serve(made.clone()).await).with_timeout(Duration::from_secs(60));
    let mut watches = Vec::new();
    for count in 1..=16 {
        watches.push(client.watch(&["deal"], WatchOptions::default()).await.unwrap());
        // So many fill a stream's window.
        let are_full = async {
            while made.load(Relaxed) < count * 10 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), are_full).await.expect("room for each");
    }
    assert_eq!(client.module("a").await.unwrap(), "a page".as_bytes());
}

/// A way to the node that brings 10 kB a second.
async fn slow_link(node: std::net::SocketAddr) -> std::net::SocketAddr {
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = link.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut requests, mut to_client) = link.accept().await.unwrap().0.into_split();
        let (mut answers, mut to_node) = TcpStream::connect(node).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
        let mut piece = [0; 5_000];
        while let Ok(count @ 1..) = answers.read(&mut piece).await
            && to_client.write_all(&piece[..count]).await.is_ok()
        {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    });
    address
}

#[tokio::test]
async fn an_event_may_take_longer_than_a_streams_silence() {
    let client = client_of(slow_link(serve(Arc::default()).await).await);
    let client = client.with_timeout(Duration::from_secs(60));
    let mut watch = client.watch(&["deal"], WatchOptions::default()).await.unwrap();
    for bytes in [0, 250_000, 250_000] {
        assert_eq!(watch.next().await.unwrap().time.len(), bytes);
    }
}

/// As behind a balancer, where the node of the stream is paused and another answers the rest.
#[tokio::test]
async fn other_answers_do_not_hide_that_a_stream_is_dead() {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = client_of(node.local_addr().unwrap()).with_timeout(Duration::from_secs(60));
    let opening = || stream::iter([Ok::<_, Infallible>(event(0, 0))]);
    let dead = get(async move || Body::from_stream(opening().chain(stream::pending())));
    let routes = axum::Router::new().route("/v1/watch", dead).fallback(async || "a".repeat(500));
    tokio::spawn(axum::serve(node, routes).into_future());
    let mut watch = client.watch(&["deal"], WatchOptions::default()).await.unwrap();
    watch.next().await.unwrap();
    tokio::spawn(async move {
        while client.module("a").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    let ended = tokio::time::timeout(Duration::from_secs(60), watch.next()).await;
    let error = ended.expect("an end to the wait").unwrap_err();
    assert!(error.to_string().contains("fell silent"), "{error}");
}

/// See journal/bugs/large-event-over-a-slow-link.md.
#[tokio::test]
#[should_panic(expected = "waited")]
async fn a_stream_opens_behind_the_large_events_of_another() {
    let client = client_of(slow_link(serve(Arc::default()).await).await);
    let options = WatchOptions::default();
    let unhurried = client.clone().with_timeout(Duration::from_secs(60));
    let mut first = unhurried.watch(&["deal"], options).await.unwrap();
    // By the end of one large event, the next ones are queued.
    while first.next().await.unwrap().time.is_empty() {}
    client.watch(&["deal"], options).await.unwrap();
}
