//! Bad requests and bad programs get a clear error, change nothing and crash nothing.

use hopwire_client::{Client, Method, Outcome, Problem, Response, fresh_key};
use hopwire_local::TALLYHALL;
use serde_json::{Value, json};

use crate::harness::{TestCluster, committed};

#[track_caller]
fn assert_rejected(response: &Response, status: u16, mentions: &str) {
    let body: Value = response.json().unwrap();
    assert_eq!((response.status, &body["outcome"]), (status, &json!("rejected")), "{body}");
    let problem: Problem = response.json().unwrap();
    assert!(!problem.code.is_empty() && !problem.message.is_empty(), "{body}");
    assert!(problem.message.contains(mentions), "no {mentions:?} in {body}");
}

async fn assert_only_opened(cluster: &TestCluster, objects: &[&str]) {
    for object in objects {
        assert_eq!(
            cluster.client.history(object, None).await.unwrap().len(),
            1,
            "{object} changed"
        );
    }
}

#[tokio::test]
async fn malformed_requests_are_rejected_with_the_reason() {
    let cluster = TestCluster::start().await;
    cluster.commit("account:a", "open", json!({"balance": 100})).await;
    cluster.commit("account:b", "open", json!({"balance": 100})).await;
    let pay = |amount: &str| format!(r#"{{"to": "account:b", "amount": {amount}}}"#);
    let cases = [
        ("account:a/pay", r#"{"to": "account:b", "#.to_owned(), 400, "JSON"),
        ("account:a/pay", "[".repeat(10_000), 400, ""),
        ("account:a/pay", "[1, 2]".to_owned(), 400, ""),
        ("account:a/pay", pay("1") + &" ".repeat(8 << 20), 413, ""),
        ("account:a/pay", pay("true"), 400, "amount"),
        ("account:a/pay", pay("1.5"), 400, "amount"),
        ("account:a/pay", pay("9223372036854775808"), 400, "amount"),
        ("account:a/pay", pay("\"99999999999999999999\""), 400, "amount"),
        ("account:a/pay", pay("1, \"tip\": 1"), 400, "tip"),
        ("account:a/pay", pay("1, \"amount\": 90"), 400, "\"amount\" is given twice"),
        ("account:a/pay", r#"{"amount": 1}"#.to_owned(), 400, "to"),
        ("account:a/pay", r#"{"to": "escrow:b", "amount": 1}"#.to_owned(), 400, "to"),
        ("account:a/embezzle", "{}".to_owned(), 404, "no such message"),
        ("unicorn:a/pay", pay("1"), 404, "unicorn"),
        ("no-kind/pay", pay("1"), 400, "kind:name"),
    ];
    for (target, body, status, mentions) in cases {
        let path = format!("/v1/objects/{target}");
        let response = cluster.client.request(Method::POST, &path, Some(&fresh_key()), body).await;
        assert_rejected(&response.unwrap(), status, mentions);
    }
    for key in [None, Some(""), Some(&"k".repeat(4096))] {
        let response =
            cluster.client.request(Method::POST, "/v1/objects/account:a/pay", key, pay("1"));
        assert_rejected(&response.await.unwrap(), 400, "");
    }
    for (query, mentions) in [
        ("?at=yesterday", "identifier"),
        (&format!("?at=7{:031}", 0), "future"),
        ("/history?after=-1", ""),
    ] {
        let path = format!("/v1/objects/account:a{query}");
        assert_rejected(
            &cluster.client.request(Method::GET, &path, None, "").await.unwrap(),
            400,
            mentions,
        );
    }
    assert_only_opened(&cluster, &["account:a", "account:b"]).await;
}

#[tokio::test]
async fn nothing_is_sent_read_or_deployed_without_the_token() {
    let cluster = TestCluster::start().await;
    let stranger = Client::pinned_to([&cluster.manifest().nodes[3].url], "guess").unwrap();
    let routes = [
        (Method::POST, "/v1/objects/account:a/open"),
        (Method::GET, "/v1/objects/account:a"),
        (Method::GET, "/v1/objects/account:a/history"),
        (Method::GET, "/v1/cluster"),
        (Method::POST, "/v1/programs"),
        (Method::PUT, "/v1/members/east-1"),
        (Method::PUT, "/v1/rehearsal/cuts"),
    ];
    for (method, path) in routes {
        let response = stranger.request(method, path, Some("key"), r#"{"balance": 1}"#).await;
        assert_rejected(&response.unwrap(), 401, "");
    }
    assert_eq!(cluster.client.get("account:a", None).await.unwrap(), None);
}

#[tokio::test]
async fn a_key_reused_with_other_arguments_is_rejected() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let payee = cluster.open_account(1, "payee", 0).await;
    let pay =
        async |payment: Value| cluster.client.send_with_key(&payer, "pay", &payment, "k").await;
    let first = committed(pay(json!({"to": payee, "amount": 1})).await);

    let other = pay(json!({"to": payee, "amount": 2})).await;
    assert!(matches!(&other, Outcome::Rejected(problem) if problem.status == Some(409)), "{other}");
    let respelled = committed(pay(json!({"amount": "1", "to": payee})).await);
    assert_eq!(respelled.history_id, first.history_id);
    assert_eq!(cluster.field(&payee, "balance").await, 1);
}

#[tokio::test]
async fn a_payment_that_would_overflow_the_payee_is_refused() {
    let cluster = TestCluster::start().await;
    let payer = cluster.open_account(0, "payer", 100).await;
    let payee = cluster.open_account(1, "payee", i64::MAX).await;
    let outcome = cluster.client.send(&payer, "pay", &json!({"to": payee, "amount": 1})).await;
    assert!(
        matches!(&outcome, Outcome::Refused(refusal) if refusal.code.contains("overflow")),
        "{outcome}"
    );
    assert_only_opened(&cluster, &[&payer, &payee]).await;
}

#[tokio::test]
async fn an_invalid_module_is_not_deployed() {
    let cluster = TestCluster::start().await;
    let before = cluster.client.programs().await.unwrap();
    let client = cluster.client.as_of_now().await.unwrap();
    let empty_module = b"\0asm\x01\0\0\0";
    for module in [b"", b"not a module".as_slice(), empty_module, &TALLYHALL[..TALLYHALL.len() / 2]]
    {
        let response = client.request(Method::POST, "/v1/programs", None, module).await;
        assert_rejected(&response.unwrap(), 400, "");
    }
    assert_eq!(cluster.client.programs().await.unwrap(), before);
    cluster.open_account(0, "still-works", 1).await;
}

#[tokio::test]
async fn an_endless_loop_a_memory_bomb_and_endless_recursion_are_refused() {
    let cluster = TestCluster::start_with_probe().await;
    let (cell, other) = (cluster.id_on(0, "cell:a").await, cluster.id_on(1, "cell:b").await);
    cluster.commit(&cell, "open", json!({"value": 0})).await;
    cluster.commit(&other, "open", json!({"value": 0})).await;
    for (message, mentions) in [("spin", "fuel"), ("hoard", "memory"), ("plunge", "stack")] {
        let outcome = cluster.client.send(&cell, message, &json!({"other": other})).await;
        assert!(matches!(outcome, Outcome::Refused(_)), "{message} ended {outcome}");
        assert!(outcome.to_string().contains(mentions), "{message} ended {outcome}");
    }
    assert_only_opened(&cluster, &[&cell, &other]).await;
    cluster.commit(&cell, "walk", json!({"cells": [other]})).await;
}

#[tokio::test]
async fn noise_on_either_port_harms_nobody() {
    use std::io::Write;
    let cluster = TestCluster::start().await;
    for address in cluster.folder().config().unwrap().unwrap().nodes.iter().map(|it| &it.address) {
        for socket in [address.peer_socket().unwrap(), address.http_socket().unwrap()] {
            // The node may well hang up before it has heard it all.
            drop(std::net::TcpStream::connect(socket).unwrap().write_all(&[0xff; 4096]));
        }
    }
    for controller in 0..3 {
        cluster.open_account(controller, "after", 1).await;
    }
}
