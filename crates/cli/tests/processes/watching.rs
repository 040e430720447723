//! What an operator sees: the console, traces, metrics, logs and help.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use hopwire_client::Client;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::harness::{
    BINARY, PATIENCE, PYTHON, TestCluster, committed, eventually, hopwire, run, turn,
};

const GATEWAY: &str = "east-2";
const TRACE_ID: &str = "0af7651916cd43dd8448eb211c80319c";
const CALLERS_SPAN: &str = "b7ad6b7169203331";

async fn start_with_gateway_options(options: &[&str]) -> (TestCluster, Client) {
    let cluster = TestCluster::start().await;
    let add = |command: &mut Vec<String>| command.extend(options.iter().map(|&text| text.into()));
    cluster.restart_with(GATEWAY, add).unwrap();
    cluster.wait_ready().await.unwrap();
    let gateway = cluster.client_of(GATEWAY);
    (cluster, gateway)
}

/// Its URL, and the bodies that are posted to it.
async fn start_collector() -> (String, mpsc::UnboundedReceiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/otlp/", listener.local_addr().unwrap());
    let (posted, bodies) = mpsc::unbounded_channel();
    let take = async move |axum::Json(body): axum::Json<Value>| drop(posted.send(body.to_string()));
    let router = Router::new().route("/otlp/v1/traces", post(take));
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, bodies)
}

fn assert_is_otlp(body: &str) {
    assert!(
        Path::new(PYTHON).exists(),
        "this test needs Python packages; scripts/test installs them"
    );
    let mut checker =
        Command::new(PYTHON).arg("tests/check_otlp.py").stdin(Stdio::piped()).spawn().unwrap();
    checker.stdin.take().unwrap().write_all(body.as_bytes()).unwrap();
    assert!(checker.wait().unwrap().success(), "{body}");
}

fn pay_under_a_traceparent(cluster: &TestCluster, payer: &str, payee: &str) {
    let manifest = cluster.manifest();
    let address = manifest.node(GATEWAY).unwrap().url.trim_start_matches("http://");
    let body = json!({"to": payee, "amount": 1}).to_string();
    let request = format!(
        "POST /v1/objects/{payer}/pay HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\
         authorization: Bearer {}\r\nidempotency-key: traced\r\n\
         traceparent: 00-{TRACE_ID}-{CALLERS_SPAN}-01\r\ncontent-length: {}\r\n\r\n{body}",
        manifest.token,
        body.len(),
    );
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    socket.read_to_end(&mut Vec::new()).unwrap();
}

#[tokio::test]
async fn a_callers_trace_follows_its_program_across_controllers_to_a_collector() {
    let (url, mut bodies) = start_collector().await;
    let options = ["--otlp-endpoint", &url, "--traces-per-second", "0"];
    let (cluster, _) = start_with_gateway_options(&options).await;
    let (payer, payee) =
        (cluster.open_account(1, "a", 9).await, cluster.open_account(2, "b", 0).await);
    pay_under_a_traceparent(&cluster, &payer, &payee);

    let body = tokio::time::timeout(PATIENCE, bodies.recv()).await.unwrap().unwrap();
    assert_is_otlp(&body);
    let body: Value = serde_json::from_str(&body).unwrap();
    let spans = body["resourceSpans"][0]["scopeSpans"][0]["spans"].as_array().unwrap();
    assert!(spans.iter().all(|span| span["traceId"] == TRACE_ID));
    assert_eq!(spans[0]["parentSpanId"], CALLERS_SPAN);
    let names: Vec<&str> = spans.iter().map(|span| span["name"].as_str().unwrap()).collect();
    for step in ["account.pay", "start at c1", "hop to c2", "c1 votes Yes", "c2 votes Yes"] {
        assert!(names.iter().any(|name| name.starts_with(step)), "no {step} in {names:?}");
    }
}

#[tokio::test]
async fn a_collector_that_never_answers_costs_only_traces_and_the_json_log_says_so() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    let options = ["--otlp-endpoint", &url, "--log-format", "json"];
    let (cluster, gateway) = start_with_gateway_options(&options).await;
    committed(gateway.send("account:a", "open", &json!({"balance": 1})).await);
    let metrics = eventually("a dropped trace", async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        gateway.metrics().await.ok().filter(|text| !text.contains("traces_dropped_total 0\n"))
    })
    .await;
    assert!(metrics.contains("hopwire_sends_total{outcome=\"committed\"} 1\n"), "{metrics}");

    let log = std::fs::read_to_string(cluster.folder().log_path(GATEWAY)).unwrap();
    // Its first life wrote text.
    let lines = log.lines().skip_while(|line| !line.starts_with('{'));
    let lines: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        lines.iter().any(|line| line["level"] == "WARN" && line["message"] == "dropping traces")
    );
}

#[tokio::test]
async fn the_console_works_in_a_browser() {
    let _turn = turn().await;
    let folder = Path::new("../../console/test");
    assert!(
        folder.join("node_modules").exists(),
        "this test needs Playwright; scripts/test installs it"
    );
    let mut node = Command::new("node");
    node.env("HOPWIRE_CACHE", env!("CARGO_TARGET_TMPDIR"));
    run(node.arg("console.test.js").current_dir(folder).env("HOPWIRE_BINARY", BINARY))
        .expect_code(0);
}

#[test]
fn codes_are_explained_and_shells_are_taught() {
    let entry =
        run(&mut hopwire(["explain", "key_reused"])).expect_code(0).expect_text("a new key");
    assert!(!entry.stdout.contains("overtaken"));
    run(&mut hopwire(["explain", "insufficient_funds"]))
        .expect_code(1)
        .expect_text("program's own");
    let complete = "source <($0 completions bash); COMP_WORDS=(hopwire expl); COMP_CWORD=1
        _hopwire hopwire expl hopwire; echo $COMPREPLY";
    run(Command::new("bash").args(["-c", complete, BINARY])).expect_text("explain\n");
}
