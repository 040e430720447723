//! How reads of receipts share requests, and are held back once one has been refused.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::Path;
use axum::routing::{get, post};
use futures_util::future::join_all;
use hopwire_client::Client;
use http::StatusCode;
use serde_json::{Value, json};
use tokio::net::TcpListener;

/// How many receipts each request has asked for.
type Asked = Arc<Mutex<Vec<usize>>>;

/// The key `busy` is refused for an hour, `quota` is refused for a quota, and others are absent.
fn answer(index: usize, key: &str) -> Value {
    let (status, outcome, code) = match key {
        "busy" | "quota" => (429, "aborted", "overloaded"),
        _ => (404, "rejected", "not_found"),
    };
    let limit = (key == "quota").then_some("memory_quota");
    json!({"index": index, "status": status, "outcome": outcome, "code": code, "limit": limit,
        "retry_after": 3600, "id": "a:b", "key": key})
}

async fn serve(has_route: bool) -> (Client, Asked) {
    let asked = Asked::default();
    let (by_one, by_many) = (asked.clone(), asked.clone());
    let one = async move |Path(key): Path<String>| {
        by_one.lock().unwrap().push(1);
        let answer = answer(0, &key);
        let status = StatusCode::from_u16(answer["status"].as_u64().unwrap() as u16).unwrap();
        (status, [("retry-after", "3600")], answer.to_string())
    };
    let many = async move |body: String| {
        if !has_route {
            return (StatusCode::FORBIDDEN, "<html>A proxy's page</html>".into());
        }
        let body: Value = serde_json::from_str(&body).unwrap();
        let wanted = body["receipts"].as_array().unwrap();
        by_many.lock().unwrap().push(wanted.len());
        let line = |(at, one): (_, &Value)| answer(at, one["key"].as_str().unwrap()).to_string();
        (StatusCode::OK, String::from_iter(wanted.iter().enumerate().map(|it| line(it) + "\n")))
    };
    let app = axum::Router::new().route("/v1/objects/a:b/requests/{key}", get(one));
    let app = app.route("/v1/receipts", post(many));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    let client = Client::pinned_to([url], "token").unwrap();
    (client.with_patience(Duration::ZERO).with_timeout(Duration::from_secs(60)), asked)
}

async fn read_twenty(client: &Client) {
    let read = async |key: u32| client.receipt("a:b", &key.to_string()).await.unwrap();
    assert!(join_all((0..20).map(read)).await.iter().all(Option::is_none));
}

#[tokio::test]
async fn reads_that_are_made_together_share_a_request() {
    let (client, asked) = serve(true).await;
    read_twenty(&client).await;
    assert_eq!(*asked.lock().unwrap(), [20]);
}

#[tokio::test]
async fn they_go_alone_if_a_proxy_refuses_the_route() {
    let (client, asked) = serve(false).await;
    read_twenty(&client).await;
    assert_eq!(*asked.lock().unwrap(), [1; 20]);
}

#[tokio::test]
async fn after_an_overload_only_that_tokens_reads_stay_in_the_client() {
    let (client, asked) = serve(true).await;
    client.receipt("a:b", "quota").await.unwrap_err();
    client.receipt("a:b", "busy").await.unwrap_err();
    let held = client.receipt("a:b", "k").await.unwrap_err();
    assert_eq!(held.problem().unwrap().code, "overloaded");
    assert_eq!(*asked.lock().unwrap(), [1, 1]);
    read_twenty(&client.with_token("another").unwrap()).await;
}
