//! Reads over a link on which they take longer than any of the client's limits.

use std::time::Duration;

use futures_util::future::join_all;
use hopwire_client::{Client, Method};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const PAGE_BYTES: usize = 500_000;

/// Returns the URL of a server of pages, behind a link of 100 kB a second that takes one connection.
async fn serve_slowly() -> String {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, url) = (node.local_addr().unwrap(), link.local_addr().unwrap());
    let pages = axum::Router::new().fallback(async || vec![7_u8; PAGE_BYTES]);
    tokio::spawn(axum::serve(node, pages).into_future());
    tokio::spawn(async move {
        let (mut requests, mut to_client) = link.accept().await.unwrap().0.into_split();
        let (mut answers, mut to_node) = TcpStream::connect(address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
        let mut piece = [0; 10_000];
        while let Ok(count @ 1..) = answers.read(&mut piece).await
            && to_client.write_all(&piece[..count]).await.is_ok()
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    format!("http://{url}")
}

#[tokio::test]
async fn pages_that_share_a_slow_link_all_arrive_at_the_first_try() {
    let client = Client::pinned_to([serve_slowly().await], "token")
        .unwrap()
        .with_patience(Duration::ZERO)
        .with_timeout(Duration::from_secs(3))
        .with_silence(Duration::from_secs(5));
    for page in join_all(["a", "b"].map(|hash| client.module(hash))).await {
        assert!(page.unwrap() == vec![7; PAGE_BYTES]);
    }
}

#[tokio::test]
async fn a_querys_answer_may_outlast_the_timeout_too() {
    let client = Client::pinned_to([serve_slowly().await], "token")
        .unwrap()
        .with_timeout(Duration::from_secs(3));
    let answer = client.request(Method::POST, "/v1/objects/a:b/queries/q", None, "{}").await;
    assert_eq!(answer.unwrap().body.len(), PAGE_BYTES);
}
