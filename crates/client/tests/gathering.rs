//! Sends that are made at the same time, against scripted servers.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use hopwire_client::{Client, Outcome};
use serde_json::{Value, json};
use tokio::net::TcpListener;

/// The body of each request of many, and the key and date of doubt of each lone send.
type Seen = Arc<Mutex<Vec<Value>>>;

fn commit(key: &Value) -> Value {
    json!({"outcome": "committed", "id": "a:b", "key": key, "history_id": key, "hops": 0, "attempts": 1})
}

fn line(index: usize, status: u16, mut answer: Value) -> String {
    (answer["index"], answer["status"]) = (index.into(), status.into());
    format!("{answer}\n")
}

fn commits(sends: &[Value]) -> Vec<String> {
    sends.iter().enumerate().map(|(index, send)| line(index, 200, commit(&send["key"]))).collect()
}

/// Lone sends commit. The client has been told the time 7.
async fn serve(answer: fn(&[Value]) -> Response) -> (Client, Seen) {
    let seen = Seen::default();
    let (many, lone) = (seen.clone(), seen.clone());
    let many = async move |body: String| {
        let sends = serde_json::from_str::<Value>(&body).unwrap()["sends"].take();
        many.lock().unwrap().push(sends.clone());
        answer(sends.as_array().unwrap())
    };
    let lone = async move |headers: HeaderMap, _body: String| {
        let header = |name| json!(headers.get(name).map(|value| value.to_str().unwrap()));
        let key = header("idempotency-key");
        lone.lock().unwrap().push(json!({"key": key, "doubt": header("hopwire-doubt-after")}));
        ([("hopwire-time", "7")], commit(&key).to_string())
    };
    let app = axum::Router::new().route("/v1/sends", post(many)).fallback(lone);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client =
        Client::pinned_to([format!("http://{}", listener.local_addr().unwrap())], "t").unwrap();
    tokio::spawn(axum::serve(listener, app).into_future());
    assert!(send(&client, 0).await.is_settled());
    assert_eq!(seen.lock().unwrap().pop(), Some(json!({"key": "0", "doubt": null})));
    (client, seen)
}

async fn send(client: &Client, key: usize) -> Outcome {
    client.send_with_key("a:b", "m", &json!({"n": i64::MAX}), &key.to_string()).await
}

async fn all_commit(client: &Client, count: usize) {
    for (key, outcome) in join_all((0..count).map(|key| send(client, key))).await.iter().enumerate()
    {
        assert_eq!(outcome.history_id(), Some(&*key.to_string()), "{outcome}");
    }
}

fn sizes(seen: &Seen) -> Vec<Option<usize>> {
    seen.lock().unwrap().drain(..).map(|request| request.as_array().map(Vec::len)).collect()
}

fn backwards(sends: &[Value]) -> Response {
    let text = commits(sends).into_iter().rev().collect::<String>().into_bytes();
    let pieces = Vec::from_iter(text.chunks(333).map(|piece| Ok::<_, Infallible>(piece.to_vec())));
    Body::from_stream(stream::iter(pieces)).into_response()
}

#[tokio::test]
async fn concurrent_sends_share_requests_of_a_thousand_at_most_and_a_lone_one_goes_alone() {
    let (client, seen) = serve(backwards).await;
    all_commit(&client, 2_500).await;
    let mut shared = sizes(&seen);
    shared.sort();
    assert_eq!(shared, [500, 1_000, 1_000].map(Some));
    all_commit(&client, 1).await;
    all_commit(&client.sending_singly(), 2).await;
    assert_eq!(sizes(&seen), [None; 3]);
}

#[tokio::test]
async fn a_send_for_another_caller_carries_its_token() {
    let (client, seen) = serve(backwards).await;
    let other = client.clone().with_token("u").unwrap();
    drop(join_all([send(&client, 1), send(&other, 2)]).await);
    let sends = &seen.lock().unwrap()[0];
    assert_eq!(json!([sends[0]["token"], sends[1]["token"]]), json!([null, "u"]));
    assert_eq!(sends[1]["arguments"]["n"], i64::MAX);
}

#[tokio::test]
async fn an_answer_is_passed_on_while_others_are_awaited() {
    let (client, _) = serve(|sends| {
        let second = stream::iter([Ok::<_, Infallible>(commits(sends).remove(1))]);
        Body::from_stream(second.chain(stream::pending())).into_response()
    })
    .await;
    let client = client.with_timeout(Duration::from_secs(3_600));
    let mut open = FuturesUnordered::from_iter([send(&client, 0), send(&client, 1)]);
    assert_eq!(open.next().await.unwrap().history_id(), Some("1"));
}

#[tokio::test]
async fn only_the_sends_that_lack_answers_are_sent_again_and_with_the_date_of_their_doubt() {
    let (client, seen) = serve(|sends| commits(sends)[..2].concat().into_response()).await;
    all_commit(&client, 3).await;
    assert_eq!(seen.lock().unwrap()[1..], [json!({"key": "2", "doubt": "7"})]);
}

#[tokio::test]
async fn sends_go_alone_and_in_no_doubt_when_a_node_refuses_their_request() {
    let (client, seen) = serve(|_| {
        (StatusCode::NOT_FOUND, r#"{"outcome":"rejected","code":"unknown_route"}"#).into_response()
    })
    .await;
    all_commit(&client.with_patience(Duration::ZERO), 2).await;
    assert!(seen.lock().unwrap()[1..].iter().all(|send| send["doubt"].is_null()));
    assert_eq!(sizes(&seen), [Some(2), None, None]);
}

#[tokio::test]
async fn what_is_not_a_nodes_answer_to_that_send_leaves_it_unknown() {
    let strays: [fn(&[Value]) -> Response; 5] = [
        |_| (StatusCode::SERVICE_UNAVAILABLE, r#"{"code":"upstream_reset"}"#).into_response(),
        |_| {
            let other = r#"{"outcome":"aborted","code":"contended","id":"a:c","key":"k"}"#;
            (StatusCode::TOO_MANY_REQUESTS, other).into_response()
        },
        |_| "maintenance\n".into_response(),
        |_| "".into_response(),
        |sends| commits(&[sends[1].clone(), sends[0].clone()]).concat().into_response(),
    ];
    for stray in strays {
        let client = serve(stray).await.0.with_patience(Duration::ZERO);
        for outcome in join_all([send(&client, 0), send(&client, 1)]).await {
            assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome}");
        }
    }
}

#[tokio::test]
async fn an_abort_keeps_its_status_and_its_wait() {
    let (client, _) = serve(|sends| {
        let abort = json!({"outcome": "aborted", "code": "overloaded", "id": "a:b", "key": "1", "retry_after": 3});
        (commits(sends).remove(0) + &line(1, 429, abort)).into_response()
    })
    .await;
    let client = client.with_patience(Duration::ZERO);
    let outcomes = join_all([send(&client, 0), send(&client, 1)]).await;
    let [Outcome::Committed(_), Outcome::Aborted(problem)] = &outcomes[..] else { panic!() };
    assert_eq!((problem.status, problem.retry_after), (Some(429), Some(Duration::from_secs(3))));
}

/// One date holds for a whole request, and would let the undated sends' keys expire.
#[tokio::test]
async fn sends_whose_keys_are_kept_share_no_request_with_dated_ones() {
    let (client, seen) = serve(backwards).await;
    let keeping = client.clone().keeping_keys();
    drop(
        join_all([send(&client, 1), send(&client, 2), send(&keeping, 3), send(&keeping, 4)]).await,
    );
    assert_eq!(sizes(&seen), [Some(2), Some(2)]);
}
