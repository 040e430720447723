//! Which nodes a client uses by default, of those that the cluster lists.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::Uri;
use hopwire_client::Client;
use http::Method;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Node {
    url: String,
    listed: Mutex<Vec<String>>,
    is_failing: Mutex<bool>,
    paths: Mutex<Vec<String>>,
}

impl Node {
    async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let node = Arc::new(Self { url, ..Self::default() });
        let served = node.clone();
        let app = axum::Router::new().fallback(async move |uri: Uri| served.answer(uri.path()));
        tokio::spawn(axum::serve(listener, app).into_future());
        node
    }

    fn answer(&self, path: &str) -> (http::StatusCode, String) {
        self.paths.lock().unwrap().push(path.into());
        let node = |url| {
            json!({"name": "n", "region": "east", "url": url, "leaving": false,
                "controllers": [], "leads": []})
        };
        let nodes = Vec::from_iter(self.listed.lock().unwrap().clone().into_iter().map(node));
        let status = if *self.is_failing.lock().unwrap() { 503 } else { 200 };
        (status.try_into().unwrap(), json!({"version": 1, "nodes": nodes}).to_string())
    }

    fn list(&self, nodes: &[&Self]) {
        *self.listed.lock().unwrap() = nodes.iter().map(|node| node.url.clone()).collect();
    }

    fn count(&self, path: &str) -> usize {
        self.paths.lock().unwrap().iter().filter(|it| *it == path).count()
    }
}

async fn read_until(client: &Client, is_done: impl Fn() -> bool) {
    let reading = async {
        while !is_done() {
            let _ = client.request(Method::GET, "/v1/now", None, "").await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, reading).await.unwrap();
}

#[tokio::test]
async fn a_new_client_outlives_the_node_that_it_was_given_and_a_pinned_one_keeps_to_it() {
    let (given, joined) = (Node::start().await, Node::start().await);
    given.list(&[&given, &joined]);
    joined.list(&[&given, &joined]);
    let pinned = Client::pinned_to([&given.url], "token").unwrap();
    let client = Client::new([&given.url], "token").unwrap();
    let others = [pinned, client.with_nodes([&given.url]).unwrap()];
    let has_heard = || client.urls().len() == 2;
    tokio::join!(
        read_until(&client, has_heard),
        read_until(&others[0], has_heard),
        read_until(&others[1], has_heard),
    );
    *given.is_failing.lock().unwrap() = true;
    let before = joined.count("/v1/now");
    read_until(&client, || joined.count("/v1/now") > before + 10).await;
    assert!(others.iter().all(|other| other.urls() == [given.url.clone()]));
}

#[tokio::test]
async fn a_client_behind_a_proxy_stays_there() {
    let (proxy, node) = (Node::start().await, Node::start().await);
    proxy.list(&[&node]);
    let client = Client::new([&proxy.url], "token").unwrap();
    read_until(&client, || proxy.count("/v1/nodes") > 0).await;
    let before = proxy.count("/v1/now");
    read_until(&client, || proxy.count("/v1/now") > before + 50).await;
    assert_eq!(client.urls(), std::slice::from_ref(&proxy.url));
    assert!(node.paths.lock().unwrap().is_empty());
}
