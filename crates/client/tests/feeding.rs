//! Reading pages side by side, from a node whose suggestions and pages are as awkward as they may be.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use hopwire_client::{Client, FeedOptions, Page};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::Barrier;

const PRESENT: u64 = 5_000;
const PAGE: usize = 20;

type Wanted = Query<HashMap<String, String>>;

fn id(time: u64) -> String {
    format!("{time:08}")
}

/// Quiet spells and bursts take turns.
fn times() -> impl Iterator<Item = u64> {
    (1..=PRESENT).filter(|time| time % [1, 97, 3, 11][*time as usize / 400 % 4] == 0)
}

fn span_in(Query(wanted): &Wanted) -> (u64, u64) {
    let cut = |name: &str| wanted.get(name).map(|it| it.parse().unwrap());
    (cut("after").unwrap_or(0), cut("at").unwrap_or(PRESENT))
}

fn page((after, at): (u64, u64), step: u64) -> Json<serde_json::Value> {
    let mut found = Vec::from_iter(times().filter(|&time| after < time && time <= at));
    let next = if found.len() > PAGE { found[PAGE - 1] } else { at };
    found.truncate(PAGE);
    let ahead = (1..=32).map(|count| next + count * step).filter(|&cut| cut <= PRESENT);
    let (next, caught_up, ahead) = (id(next), next == at, Vec::from_iter(ahead.map(id)));
    Json(
        json!({"transactions": found, "next": next, "caught_up": caught_up, "at": id(at), "ahead": ahead}),
    )
}

async fn client_of(routes: Router) -> Client {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", node.local_addr().unwrap());
    tokio::spawn(axum::serve(node, routes).into_future());
    let client = Client::pinned_to([url], "token").unwrap().with_patience(Duration::ZERO);
    client.with_silence(Duration::from_secs(60)).with_timeout(Duration::from_secs(60))
}

#[tokio::test]
async fn no_suggestion_or_failure_causes_a_gap_or_a_repeat() {
    let requests = Arc::<AtomicUsize>::default();
    let feed = async move |wanted: Wanted| {
        let span = span_in(&wanted);
        let is_failure = requests.fetch_add(1, Relaxed) % 41 == 40;
        let page = page(span, [1, 15, 40, 300, 7][span.0 as usize % 5]);
        if is_failure { Err(StatusCode::BAD_GATEWAY) } else { Ok(page) }
    };
    let client = client_of(Router::new().route("/v1/feed", get(feed))).await;
    for (at, follow) in [(Some("4321"), false), (None, true)] {
        let options = FeedOptions { after: Some("00000123"), at, follow, ..Default::default() };
        let (mut feed, mut read) = (client.read_feed_as::<u64>(options), Vec::new());
        loop {
            let Ok(page) = feed.next().await else { continue };
            let page = page.expect("no page has reached the end");
            read.extend(page.transactions);
            if page.caught_up {
                break;
            }
        }
        let end = if follow { PRESENT } else { 4321 };
        assert_eq!(read, Vec::from_iter(times().filter(|time| (124..=end).contains(time))));
        assert_eq!(matches!(feed.next().await, Ok(None)), !follow);
    }
}

/// The first page is the old cluster's. Its suggestions are above the cut, and the reader is below.
#[tokio::test]
async fn a_restore_stops_only_a_reader_whose_own_place_is_above_its_cut() {
    let feed = async move |wanted: Wanted| {
        let span = span_in(&wanted);
        let is_old = span.0 == 0 || span.0 == 4_000;
        if !is_old && (wanted.contains_key("at") || span.0 > 4_000) {
            let problem =
                json!({"outcome": "rejected", "code": "abandoned_history", "message": ""});
            return Err((StatusCode::BAD_REQUEST, Json(problem)));
        }
        Ok(page(span, if is_old { 100 } else { PRESENT }))
    };
    let client = client_of(Router::new().route("/v1/feed", get(feed))).await;
    let second_page = async |after| {
        let options = FeedOptions { after, follow: true, ..Default::default() };
        let mut feed = client.read_feed_as::<u64>(options);
        feed.next().await.unwrap();
        feed.next().await
    };
    assert_eq!(second_page(None).await.unwrap().unwrap().transactions, Vec::from_iter(21..=40));
    let above = second_page(Some("00004000")).await.unwrap_err();
    assert_eq!(above.problem().unwrap().code, "abandoned_history");
}

#[tokio::test]
async fn the_suggested_spans_are_all_asked_for_before_any_is_answered() {
    let all_asked = Arc::new(Barrier::new(16));
    let feed = async move |wanted: Wanted| {
        let span = span_in(&wanted);
        if span.0 > 0 {
            all_asked.wait().await;
        }
        page(span, 10)
    };
    let client = client_of(Router::new().route("/v1/feed", get(feed))).await;
    let mut feed = client.read_feed_as::<u64>(FeedOptions { follow: true, ..Default::default() });
    feed.next().await.unwrap();
    assert_eq!(feed.next().await.unwrap().unwrap().transactions, Vec::from_iter(21..=30));
}

#[tokio::test]
async fn a_history_is_whole_though_its_pages_differ_in_length_and_pass_over_entries() {
    let seqs = || (1..=2_000_u64).filter(|seq| !(700..950).contains(seq));
    let history = async move |wanted: Wanted| {
        let (after, _) = span_in(&wanted);
        let length = [50, 50, 20, 70][after as usize / 300 % 4];
        let entry = |seq| json!({"seq": seq, "history_id": "", "request": "", "change": "added", "fields": {}, "hash": ""});
        let entries = Vec::from_iter(seqs().filter(|&seq| seq > after).take(length).map(entry));
        Json(json!({"id": "cell:a", "entries": entries}))
    };
    let client = client_of(Router::new().route("/v1/objects/{id}/history", get(history))).await;
    for (after, limit) in [(0, None), (5, Some(1_234)), (0, Some(0))] {
        let part = Page { after, limit, at: Some("1") };
        let read = client.history_between("cell:a", None, None, part).await.unwrap();
        let expected = seqs().skip(after as usize).take(limit.unwrap_or(u32::MAX) as usize);
        assert!(read.iter().map(|entry| entry.seq).eq(expected));
    }
}
