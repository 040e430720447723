//! A busy client's sends, against scripted servers that take them down one stream.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::routing::post;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use hopwire_client::{Client, Outcome};
use serde_json::{Value, json};
use tokio::net::TcpListener;

fn committed(history_id: &Value) -> Value {
    json!({"outcome": "committed", "history_id": history_id, "hops": 0, "attempts": 1})
}

/// A commit is named after its key. Lines that arrive together are answered last first.
fn answers(sends: &[u8]) -> Option<String> {
    let lines = str::from_utf8(sends).unwrap().lines().rev().map(|line| {
        let send: Value = serde_json::from_str(line).unwrap();
        let (status, answer) = match send["key"].as_str().unwrap() {
            "hang up" => return None,
            "too much" => (429, json!({"outcome": "aborted", "code": "overloaded"})),
            _ => (200, committed(&send["key"])),
        };
        let number = &send["number"];
        Some(format!(
            "{}\n",
            json!({"number": number, "status": status, "retry_after": 3, "answer": answer})
        ))
    });
    lines.collect()
}

async fn client_of(app: axum::Router) -> Client {
    let app = app.fallback(async |_body: String| committed(&json!("alone")).to_string());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    Client::new([url], "token").unwrap()
}

async fn send(client: &Client, key: &str) -> Outcome {
    client.send_once("a:b", "m", &json!({}), key).await
}

async fn is_pipelined(client: &Client) -> bool {
    send(client, "k").await.history_id().unwrap() == "k"
}

async fn busy_client() -> Client {
    let pipeline = async |body: Body| {
        let lines = stream::unfold(body.into_data_stream(), async |mut body| {
            Some((Ok::<_, Infallible>(answers(&body.next().await?.ok()?)?), body))
        });
        Body::from_stream(lines)
    };
    let client = client_of(axum::Router::new().route("/v1/pipeline", post(pipeline))).await;
    assert!(!is_pipelined(&client).await);
    while !is_pipelined(&client).await {}
    client
}

#[tokio::test]
async fn each_answer_reaches_its_own_send_in_whatever_order_they_come() {
    let client = busy_client().await;
    let keys: Vec<_> = (0..50).map(|number| number.to_string()).collect();
    let outcomes = join_all(keys.iter().map(|key| send(&client, key))).await;
    assert_eq!(Vec::from_iter(outcomes.iter().filter_map(Outcome::history_id)), keys);
    let Outcome::Aborted(problem) = send(&client, "too much").await else { panic!() };
    assert_eq!((problem.status, problem.retry_after), (Some(429), Some(Duration::from_secs(3))));
}

#[tokio::test]
async fn a_send_that_its_pipeline_ends_without_answering_is_unknown_and_the_next_goes_alone() {
    let client = busy_client().await.with_timeout(Duration::MAX);
    assert!(matches!(send(&client, "hang up").await, Outcome::Unknown(_)));
    assert!(!is_pipelined(&client).await);
}

#[tokio::test]
async fn another_callers_sends_and_large_ones_stay_out_of_it() {
    let client = busy_client().await;
    assert!(!is_pipelined(&client.clone().with_token("another").unwrap()).await);
    let large = client.send_once("a:b", "m", &" ".repeat(20_000), "k").await;
    assert_eq!(large.history_id(), Some("alone"));
}

#[tokio::test]
async fn no_send_waits_for_a_pipeline_that_never_opens() {
    let stuck = axum::Router::new().route("/v1/pipeline", post(std::future::pending::<()>));
    let client = client_of(stuck).await;
    for _ in 0..50 {
        assert!(!is_pipelined(&client).await);
    }
}
