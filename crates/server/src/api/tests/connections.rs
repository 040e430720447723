//! HTTP/1.1 connections whose requests are refused before their bodies are read.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;
use crate::http_threads::HttpThreads;
use crate::listener::Listener;

const HEAD: &str = "POST /v1/objects/account:a/pay HTTP/1.1\r\ncontent-length: 2\r\n\r\n";

/// All that a node says, up to the moment it hangs up.
async fn exchange(requests: &str) -> String {
    let listener = Listener::bind("127.0.0.1", 0, 1).unwrap();
    let mut socket = TcpStream::connect(("127.0.0.1", listener.port())).await.unwrap();
    socket.write_all(requests.as_bytes()).await.unwrap();
    let api = TestNode::answering(Failure::Unknown).start();
    tokio::spawn(serve(listener, None, api, HttpThreads::current()));
    let mut answers = String::new();
    socket.read_to_string(&mut answers).await.unwrap();
    answers
}

#[tokio::test]
async fn an_answer_that_comes_before_the_body_says_that_the_connection_closes() {
    let answer = exchange(HEAD).await;
    assert!(answer.starts_with("HTTP/1.1 401") && answer.contains("connection: close"), "{answer}");
}

#[tokio::test]
async fn a_refusal_keeps_the_connection_if_the_body_has_come() {
    let answers = exchange(&format!("{HEAD}{{}}{HEAD}")).await;
    assert_eq!(answers.matches("HTTP/1.1 401").count(), 2, "{answers}");
}
