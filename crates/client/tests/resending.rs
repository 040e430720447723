//! The client against scripted servers: what it resends, and what it concludes.

mod naming;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use hopwire_client::{Client, Error, Outcome};
use serde_json::json;
use tokio::net::TcpListener;

const COMMITTED: (u16, &str) = (
    200,
    r#"{"outcome":"committed","history_id":"0a","result":9223372036854775807,"hops":1,"attempts":1}"#,
);
const UNKNOWN: (u16, &str) = (504, r#"{"outcome":"unknown","code":"timeout","message":""}"#);
const CONTENDED: (u16, &str) = (429, r#"{"outcome":"aborted","code":"contended","message":""}"#);
const OVERLOADED: (u16, &str) = (429, r#"{"outcome":"aborted","code":"overloaded"}"#);
const CUT_OFF: (u16, &str) = (503, r#"{"outcome":"aborted","code":"unreachable"}"#);
/// Nothing listens on port 1.
const DEAD: &str = "http://127.0.0.1:1";

/// Gives the answers in turn, then repeats the last. Returns its URL and the keys that it saw.
async fn serve(script: &'static [(u16, &'static str)]) -> (String, Arc<Mutex<Vec<String>>>) {
    let keys = Arc::new(Mutex::new(Vec::new()));
    let seen = keys.clone();
    let app = axum::Router::new().fallback(async move |headers: HeaderMap, _body: String| {
        let mut keys = seen.lock().unwrap();
        let (status, body) = script[keys.len().min(script.len() - 1)];
        keys.extend(headers.get("idempotency-key").map(|key| key.to_str().unwrap().to_owned()));
        let retry_after = match (status, body) {
            OVERLOADED => "1",
            CUT_OFF => "3600",
            _ => "0",
        };
        (
            StatusCode::from_u16(status).unwrap(),
            [("retry-after", retry_after)],
            naming::named(body, &headers),
        )
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    (url, keys)
}

#[tokio::test]
async fn a_send_passes_a_dead_node_and_keeps_its_key_until_it_commits() {
    let (url, keys) = serve(&[UNKNOWN, CONTENDED, COMMITTED]).await;
    let client = Client::new([DEAD, &url], "token").unwrap();
    let Outcome::Committed(commit) = client.send("a:b", "m", &json!({})).await else { panic!() };
    assert_eq!(commit.result.as_i64(), Some(i64::MAX));
    let keys = keys.lock().unwrap();
    assert_eq!(*keys, vec![keys[0].clone(); 3]);
}

#[tokio::test]
async fn aborts_after_an_unknown_leave_the_outcome_unknown() {
    let (url, _) = serve(&[UNKNOWN, CONTENDED]).await;
    let client = Client::new([url], "token").unwrap().with_patience(Duration::from_millis(200));
    assert!(matches!(client.send("a:b", "m", &json!({})).await, Outcome::Unknown(_)));
}

/// As when its token is revoked between two tries.
#[tokio::test]
async fn a_rejection_after_an_unknown_leaves_the_outcome_unknown() {
    let (url, _) =
        serve(&[UNKNOWN, (401, r#"{"outcome":"rejected","code":"unauthorized"}"#)]).await;
    let client = Client::new([url], "token").unwrap();
    assert!(matches!(client.send("a:b", "m", &json!({})).await, Outcome::Unknown(_)));
}

#[tokio::test]
async fn a_request_that_never_left_is_aborted() {
    let outcome =
        Client::new([DEAD], "token").unwrap().send_once("a:b", "m", &json!({}), "k").await;
    assert!(matches!(outcome, Outcome::Aborted(problem) if problem.code == "unreachable"));
}

#[tokio::test]
async fn a_send_whose_head_no_node_would_read_is_rejected_unsent() {
    let ((url, keys), long) = (serve(&[UNKNOWN]).await, &*"k".repeat(20_000));
    let client = Client::new([url], "token").unwrap();
    for [object, message, key] in [[long, "m", "k"], ["a:b", long, "k"], ["a:b", "m", long]] {
        let outcome = client.send_once(object, message, &json!({}), key).await;
        assert!(matches!(outcome, Outcome::Rejected(_)), "{outcome:?}");
    }
    assert!(keys.lock().unwrap().is_empty());
}

#[tokio::test]
async fn a_proxys_503_does_not_pass_for_an_abort() {
    let (url, _) = serve(&[(503, r#"{"code":"upstream_reset"}"#)]).await;
    let outcome = Client::new([url], "token").unwrap().send_once("a:b", "m", &json!({}), "k").await;
    assert!(matches!(outcome, Outcome::Unknown(_)));
}

#[tokio::test]
async fn only_the_word_aborted_or_rejected_says_that_nothing_was_applied() {
    for script in [
        &[(503, r#"{"outcome":"unknown","code":"upstream_reset"}"#)],
        &[(408, r#"{"outcome":"error","code":"timeout"}"#)],
    ] {
        let client = Client::new([serve(script).await.0], "token").unwrap();
        assert!(matches!(client.send_once("a:b", "m", &json!({}), "k").await, Outcome::Unknown(_)));
    }
}

#[tokio::test]
async fn a_node_that_fell_silent_is_left_and_gets_no_request_until_it_answers_a_probe() {
    // The kernel accepts connections to it, and nothing ever reads them: a paused process.
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_url = format!("http://{}", paused.local_addr().unwrap());
    let (url, _) = serve(&[COMMITTED]).await;
    let client = Client::new([&paused_url, &url], "token").unwrap().with_timeout(Duration::MAX);
    assert!(matches!(client.send_once("a:b", "m", &json!({}), "k").await, Outcome::Unknown(_)));

    // Longer than a node that merely failed is avoided.
    tokio::time::sleep(Duration::from_millis(2_100)).await;
    assert!(client.send_once("a:b", "m", &json!({}), "k").await.is_settled());

    let resumed = axum::Router::new().fallback(async || "resumed");
    tokio::spawn(axum::serve(paused, resumed).into_future());
    while client.metrics().await.unwrap() != "resumed" {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn an_overloaded_cluster_is_left_alone_for_as_long_as_it_asks() {
    let (url, _) = serve(&[OVERLOADED, COMMITTED]).await;
    let (client, began) = (Client::new([&url, &url], "token").unwrap(), Instant::now());
    assert!(client.send("a:b", "m", &json!({})).await.is_settled());
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_node_in_trouble_delays_a_resend_only_if_there_is_no_other() {
    for nodes in [1, 2] {
        let (url, _) = serve(&[CUT_OFF, COMMITTED]).await;
        let client = Client::new(vec![url; nodes], "token").unwrap();
        assert_eq!(client.send("a:b", "m", &json!({})).await.is_settled(), nodes > 1);
    }
}

#[tokio::test]
async fn the_nearer_node_is_preferred_though_it_is_given_last() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let far = format!("http://{}", listener.local_addr().unwrap());
    let slowly = axum::Router::new().fallback(async |headers: HeaderMap, _body: String| {
        tokio::time::sleep(Duration::from_millis(300)).await;
        naming::named(COMMITTED.1, &headers)
    });
    tokio::spawn(axum::serve(listener, slowly).into_future());
    let (near, keys) = serve(&[COMMITTED]).await;
    let client = Client::new([far, near], "token").unwrap().preferring_nearest();
    for _ in 0..20 {
        assert!(client.send("a:b", "m", &json!({})).await.is_settled());
    }
    assert!(keys.lock().unwrap().len() > 10);
}

/// The first request gets `first`, and all later ones `later`.
async fn revoke_after(first: (u16, &'static str), later: (u16, &'static str)) -> Error {
    let answers = Arc::new(Mutex::new(vec![first]));
    let app = axum::Router::new().fallback(async move || {
        let (status, body) = answers.lock().unwrap().pop().unwrap_or(later);
        (StatusCode::from_u16(status).unwrap(), body)
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    Client::new([url], "token").unwrap().revoke_token("id").await.unwrap_err()
}

#[tokio::test]
async fn a_change_that_may_have_been_applied_stays_in_doubt_whatever_fails_later() {
    let rejected = (409, r#"{"outcome":"rejected","code":"overtaken"}"#);
    let status = |error: Error| error.problem().and_then(|problem| problem.status);
    assert_eq!(status(revoke_after(UNKNOWN, rejected).await), Some(504));
    assert_eq!(status(revoke_after(CUT_OFF, rejected).await), Some(409));
    assert!(matches!(revoke_after((502, "bad gateway"), rejected).await, Error::NoAnswer { .. }));
}

#[tokio::test]
async fn a_proxys_200_does_not_pass_for_a_move_or_a_leap() {
    let (url, _) = serve(&[(200, r#"{"version":1}"#)]).await;
    let client = Client::new([url], "token").unwrap();
    assert!(client.relocate("c0-a", "host:1", "http://host:2").await.is_err());
    assert!(client.allow_leap("2031-05-17T12:00:00Z").await.is_err());
}

#[tokio::test]
async fn the_answer_to_another_request_is_not_believed() {
    for script in [
        &[(
            200,
            r#"{"id":"a:b","key":"j","outcome":"committed","history_id":"0a","hops":1,"attempts":1}"#,
        )],
        &[(
            200,
            r#"{"id":"a:c","key":"k","outcome":"committed","history_id":"0a","hops":1,"attempts":1}"#,
        )],
        &[(409, r#"{"id":"a:b","key":"j","outcome":"rejected","code":"key_reused"}"#)],
        &[(404, r#"{"id":"a:c","outcome":"rejected","code":"not_found"}"#)],
        &[(
            200,
            r#"{"id":"a:c","seq":1,"history_id":"0a","fields":{},"at":"0a","entries":[],"controller":0}"#,
        )],
    ] {
        let client = Client::new([serve(script).await.0], "token").unwrap();
        assert!(matches!(client.send_once("a:b", "m", &json!({}), "k").await, Outcome::Unknown(_)));
        assert!(client.receipt("a:b", "k").await.is_err());
        assert!(client.get("a:b", None).await.is_err());
        assert!(client.history("a:b", Some("0a")).await.is_err());
        assert!(client.owner("a:b").await.is_err());
        assert!(client.now().await.is_err());
    }
}

#[tokio::test]
async fn an_idle_client_follows_the_nodes() {
    let (asked, mut askings) = tokio::sync::mpsc::unbounded_channel();
    let nodes = async move || asked.send(()).map(|()| r#"{"version": 0, "nodes": []}"#).unwrap();
    let app = axum::Router::new().route("/v1/nodes", axum::routing::get(nodes));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    let client = Client::new([url], "token").unwrap().following_nodes();
    client.nodes().await.unwrap();
    // That call, the first asking, and one more.
    for _ in 0..3 {
        assert!(tokio::time::timeout(Duration::from_secs(60), askings.recv()).await.is_ok());
    }
}
