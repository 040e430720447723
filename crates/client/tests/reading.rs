//! Answers and events that cannot be read, and those that are only hard to read.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Uri;
use futures_util::stream;
use hopwire_client::{Client, Error, FeedOptions, Outcome, WatchOptions};
use serde_json::{Map, Value, json};
use tokio::net::TcpListener;

/// A client of a node that gives `answer(after)` to every request, in pieces of 1 KiB.
async fn client_of(answer: impl Fn(&str) -> String + Clone + Send + Sync + 'static) -> Client {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", node.local_addr().unwrap());
    let routes = axum::Router::new().fallback(async move |uri: Uri| {
        let mut pairs = uri.query().unwrap_or_default().split('&');
        let text = answer(pairs.find_map(|pair| pair.strip_prefix("after=")).unwrap_or_default());
        let pieces = text.as_bytes().chunks(1 << 10).map(Bytes::copy_from_slice);
        Body::from_stream(stream::iter(Vec::from_iter(pieces.map(Ok::<_, Infallible>))))
    });
    tokio::spawn(axum::serve(node, routes).into_future());
    let client = Client::pinned_to([url], "token").unwrap().with_patience(Duration::from_secs(1));
    client.with_timeout(Duration::from_secs(60)).with_silence(Duration::from_secs(60))
}

fn event(place: &str, fields: &Value) -> String {
    let entry = json!({"object": "a:b", "seq": 1, "change": "created", "fields": fields});
    format!("data: {}\n\n", json!({"history_id": place, "time": "", "entries": [entry]}))
}

fn unreadable() -> [String; 3] {
    ["{\"history_id\":".into(), "{\"history_id\":null,\"entries\":[]}".into(), "[".repeat(100_000)]
}

#[tokio::test]
async fn a_watch_does_not_pass_an_event_that_it_cannot_read() {
    for bad in unreadable() {
        let is_mended = Arc::<AtomicBool>::default();
        let seen = is_mended.clone();
        let client = client_of(move |after| {
            let text = |place| match place {
                "0b" if !seen.load(Relaxed) => format!("data: {bad}\n\n"),
                _ => event(place, &Value::Null),
            };
            ["0a", "0b", "0c"].into_iter().filter(|place| *place >= after).map(text).collect()
        });
        let mut watch = client.await.watch(&["a"], WatchOptions::default()).await.unwrap();
        assert_eq!(watch.next().await.unwrap().history_id, "0a");
        for _ in 0..2 {
            assert!(matches!(watch.next().await, Err(Error::Malformed(_))));
        }
        is_mended.store(true, Relaxed);
        assert_eq!(watch.next().await.unwrap().history_id, "0b");
    }
}

#[tokio::test]
async fn a_feed_does_not_pass_a_page_that_it_cannot_read() {
    let client = client_of(|after| {
        let transactions = if after == "0a" { json!([{"history_id": 5}]) } else { json!([]) };
        json!({"transactions": transactions, "next": "0b", "caught_up": false}).to_string()
    });
    let options = FeedOptions { after: Some("0a"), follow: true, ..FeedOptions::default() };
    let mut feed = client.await.read_feed(options);
    for _ in 0..2 {
        assert!(matches!(feed.next().await, Err(Error::Malformed(_))));
    }
}

#[tokio::test]
async fn an_answer_that_cannot_be_read_ends_its_call() {
    for bad in unreadable() {
        let client = client_of(move |_| bad.clone()).await;
        assert!(matches!(client.now().await, Err(Error::Malformed(_))));
        let outcome = client.send("a:b", "m", &json!({})).await;
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome}");
    }
}

/// A search from the line's start after each piece would look at 100 GB.
#[tokio::test]
async fn a_large_event_of_keys_that_collide_is_read_quickly() {
    // "Aa" and "BB" are alike to the usual hash that multiplies by 31.
    let key = |number: u32| (0..18).map(move |bit| ["Aa", "BB"][(number >> bit & 1) as usize]);
    let map = Map::from_iter((0..1 << 18).map(|number| (key(number).collect(), json!(1))));
    let fields = json!({"map": map, "text": "t".repeat(4 << 20)});
    let text = event("0a", &fields);
    assert!(text.len() > 14_000_000);
    let client = client_of(move |_| text.clone()).await;
    let read = async { client.watch(&["a"], WatchOptions::default()).await?.next().await };
    let event = tokio::time::timeout(Duration::from_secs(60), read).await.unwrap().unwrap();
    assert!(event.entries[0].fields == fields);
}
