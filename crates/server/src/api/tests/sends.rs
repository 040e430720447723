//! Many sends in one request.

use futures_util::FutureExt;
use tokio::time::sleep;

use super::holdings::{Node, succeed};
use super::scripted::Pending;
use super::*;

const LINES: (&str, &str) = ("accept", "application/x-ndjson");

fn send(key: impl ToString) -> Value {
    json!({"object": "letter:a", "message": "m", "arguments": {}, "key": key.to_string()})
}

fn with(mut send: Value, name: &str, value: impl Into<Value>) -> Value {
    send[name] = value.into();
    send
}

fn body(sends: impl IntoIterator<Item = Value>) -> String {
    json!({"sends": Value::from_iter(sends)}).to_string()
}

impl Node {
    async fn post(&self, token: &str, headers: &[(&str, &str)], body: String) -> Response {
        let request = Request::post("/v1/sends").header("authorization", format!("Bearer {token}"));
        let request = headers.iter().fold(request, |it, &(name, text)| it.header(name, text));
        let service = TowerToHyperService::new(routes::router(self.api.clone()));
        service.call(request.body(Body::from(body)).unwrap()).await.unwrap()
    }

    async fn all_asked(&mut self) -> Vec<(Asked, Pending)> {
        let mut all = Vec::new();
        while let Some(asked) = self.asked().await {
            all.push(asked);
        }
        all
    }
}

fn commit((asked, reply): (Asked, Pending)) {
    reply.answer(succeed(asked));
}

async fn json_of(response: Response) -> Value {
    serde_json::from_slice(&response.into_body().collect().await.unwrap().to_bytes()).unwrap()
}

fn column(answers: &Value, name: &str) -> Value {
    answers["answers"].as_array().unwrap().iter().map(|answer| answer[name].clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn answers_are_in_the_order_of_the_sends_and_a_bad_send_spoils_only_itself() {
    let mut node = Node::new();
    let sends = [
        send("first"),
        with(send("id"), "object", "letter"),
        send(" "),
        with(send("typo"), "argument", 1),
        json!(["letter:a", "m", {}, "k", null]),
        with(send("twice"), "arguments", "TWICE"),
        send("last"),
    ];
    let text = body(sends).replace("\"TWICE\"", r#"{"a": 1, "a": 2}"#);
    let response = node.post("member", &[], format!("\u{feff}{text}\r\n")).await;
    let [first, last] = node.all_asked().await.try_into().ok().unwrap();
    last.1.answer(Answer::Failed(Failure::Closed));
    assert!(node.asked().await.is_none());
    commit(first);
    let answers = json_of(response).await;
    assert_eq!(column(&answers, "index"), json!([0, 1, 2, 3, 4, 5, 6]));
    assert_eq!(column(&answers, "status"), json!([200, 400, 400, 400, 400, 400, 503]));
    let bad = "malformed_json";
    let codes = json!([null, "invalid_id", "invalid_key", bad, bad, bad, "closed"]);
    assert_eq!(column(&answers, "code"), codes);
    let last = &answers["answers"][6];
    assert_eq!(
        json!([last["id"], last["key"], last["retry_after"]]),
        json!(["letter:a", "last", 1])
    );
}

/// A node would keep it in traces, and send it over links, where nothing counts it.
#[tokio::test(start_paused = true)]
async fn a_name_that_is_longer_than_any_messages_never_reaches_the_node() {
    let mut node = Node::new();
    let sends = [64, 65, 500_000].map(|bytes| with(send(bytes), "message", "m".repeat(bytes)));
    let response = node.post("member", &[], body(sends)).await;
    let [longest] = node.all_asked().await.try_into().ok().expect("only one is asked");
    commit(longest);
    let codes = json!([null, "unknown_message", "unknown_message"]);
    assert_eq!(column(&json_of(response).await, "code"), codes);
}

#[tokio::test(start_paused = true)]
async fn a_slow_send_holds_up_no_other_line() {
    let mut node = Node::new();
    let mut lines = node.post("member", &[LINES], body((0..3).map(send))).await.into_body();
    for (index, asked) in node.all_asked().await.into_iter().enumerate().rev() {
        assert!(lines.frame().now_or_never().is_none());
        commit(asked);
        let line = lines.frame().await.unwrap().unwrap().into_data().unwrap();
        let answer: Value = serde_json::from_slice(line.strip_suffix(b"\n").unwrap()).unwrap();
        assert_eq!(json!([answer["index"], answer["key"]]), json!([index, index.to_string()]));
    }
    assert!(lines.frame().await.is_none());
}

#[tokio::test(start_paused = true)]
async fn lines_go_only_to_a_client_that_prefers_them() {
    let node = Node::new();
    for (accept, gets_lines) in [
        ("application/x-ndjson", true),
        ("Application/X-NDJSON; charset=UTF-8", true),
        ("application/x-ndjson, */*", true),
        ("application/json; q=0.5, application/x-ndjson;Q=0.51", true),
        ("application/json;q=0, application/*", true),
        ("nonsense, application/x-ndjson", true),
        ("application/json, application/x-ndjson", false),
        ("application/x-ndjson, application/json", false),
        ("application/x-ndjson;q=0.9, application/json; charset=utf-8", false),
        ("application/x-ndjson;q=0.1, */*", false),
        ("application/x-ndjson;q=0", false),
        ("text/plain; x=\"a,application/x-ndjson,b\"", false),
        ("*/*", false),
        ("", false),
    ] {
        let response = node.post("member", &[("accept", accept)], body([])).await;
        assert_eq!(response.headers()["content-type"] == LINES.1, gets_lines, "{accept}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_refused_whole_runs_none_of_its_sends() {
    let mut node = Node::new();
    let long = with(send(1), "arguments", "x".repeat(input::JSON_BYTES_MAX));
    let cut_short = body((0..2).map(send)).replace("]}", "");
    for (token, header, text, expected) in [
        ("member", LINES, body((0..1_001).map(send)), (413, "too_large")),
        ("member", LINES, body([send(0), long]), (413, "too_large")),
        ("member", LINES, cut_short, (400, "malformed_json")),
        ("member", LINES, json!([[send(0)]]).to_string(), (400, "malformed_json")),
        ("member", ("hopwire-timeout-ms", "0"), String::new(), (400, "invalid_parameter")),
        ("member", ("hopwire-sent-after", "0"), body([send(0)]), (429, "too_old")),
        ("auditor", LINES, body([with(send(0), "token", "member")]), (403, "forbidden")),
    ] {
        *node.script.said.lock() = Time::from_millisecond(5);
        let response = node.post(token, &[header], text).await;
        assert_eq!(response.status(), expected.0);
        assert_eq!(json_of(response).await["code"], expected.1);
        assert!(node.asked().await.is_none());
    }
    assert_eq!(json_of(node.post("member", &[], body([])).await).await, json!({"answers": []}));
}

#[tokio::test(start_paused = true)]
async fn each_send_runs_as_the_owner_of_its_token_and_with_the_dates_of_the_request() {
    let mut node = Node::new();
    *node.script.said.lock() = Time::from_millisecond(9);
    let own = ["operator", "auditor", "nobody"].map(|token| with(send(token), "token", token));
    let dates = [("hopwire-sent-after", "7"), ("hopwire-doubt-after", "5")];
    let response = node.post("member", &dates, body(own.into_iter().chain([send("member")]))).await;
    let (answers, mut senders) = (tokio::spawn(json_of(response)), Vec::new());
    while !answers.is_finished() {
        for asked in node.all_asked().await {
            if let Asked::Send { call, .. } = &asked.0 {
                assert_eq!(call.caller.name.as_str(), call.key.as_str());
                assert_eq!(call.token, Some(Digest::of(call.key.as_bytes())));
                let sent = call.sent.unwrap();
                assert_eq!(
                    [sent.after, sent.doubt_after.unwrap()],
                    [7, 5].map(Time::from_millisecond)
                );
                senders.push(call.caller.role);
            }
            commit(asked);
        }
    }
    assert_eq!(senders, [Role::Operator, Role::Member]);
    assert_eq!(column(&answers.await.unwrap(), "status"), json!([200, 403, 401, 200]));
}

#[tokio::test(start_paused = true)]
async fn a_send_whose_token_is_null_does_not_run_with_the_requests() {
    let mut node = Node::new();
    let sends = r#"{"sends":[{"object":"letter:a","message":"m","key":"k","token":null}]}"#;
    let answers = tokio::spawn(json_of(node.post("operator", &[], sends.into()).await));
    assert!(node.all_asked().await.is_empty());
    assert_eq!(column(&answers.await.unwrap(), "status"), json!([400]));
}

#[tokio::test(start_paused = true)]
async fn a_send_does_not_run_without_the_arguments_in_its_query() {
    let mut node = Node::new();
    let _call = node.call("member", "POST /v1/objects/letter:a/m?amount=500");
    assert!(node.all_asked().await.is_empty());
    let _call = node.call("member", "POST /v1/objects/letter:a/m");
    assert_eq!(node.all_asked().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn no_more_are_admitted_than_if_they_came_alone() {
    let (mut alone, mut together) = (Node::new(), Node::new());
    let _calls =
        Vec::from_iter((0..1_000).map(|_| alone.call("member", "POST /v1/objects/letter:a/m")));
    let admitted = alone.all_asked().await;
    let _response = together.post("member", &[], body((0..1_000).map(send))).await;
    let admitted_together = together.all_asked().await;
    assert!(admitted.len() < 1_000);
    assert_eq!(admitted_together.len(), admitted.len());
    assert!(together.api.memory.bytes_held() >= alone.api.memory.bytes_held());
}

#[tokio::test(start_paused = true)]
async fn the_sends_of_a_client_that_has_gone_count_until_the_node_has_answered() {
    let mut node = Node::new();
    let response = node.post("member", &[LINES], body((0..100).map(send))).await;
    let asked = node.all_asked().await;
    drop(response);
    assert!(node.asked().await.is_none());
    assert_eq!(node.api.memory.bytes_held(), 100 * limits::memory::BLOCK_BYTES);
    assert!(node.has_a_request_inside("member").await);
    drop(asked);
    assert_eq!(node.api.memory.bytes_held(), 0);
}

#[tokio::test(start_paused = true)]
async fn answers_that_are_left_unread_count_in_full_and_stop_at_the_quota() {
    let long_name = with(send(0), &"\u{1}".repeat(60), 0);
    for bad in [json!(0), long_name] {
        let (node, mut unread) = (Node::new(), Vec::new());
        let (text, quota) = (body(vec![bad; 1_000]), node.api.node.catalog().quotas("member"));
        let refusal = loop {
            let response = node.post("member", &[LINES], text.clone()).await;
            if response.status() != 200 {
                break json_of(response).await;
            }
            sleep(Duration::from_millis(1)).await;
            unread.push(response.into_body().collect().await.unwrap());
            assert!(node.api.memory.bytes_held() as u64 <= quota.memory_bytes);
        };
        assert_eq!(refusal["limit"], "memory_quota");
        let held = node.api.memory.bytes_held();
        assert!(unread.into_iter().map(|body| body.to_bytes().len()).sum::<usize>() <= held);
        assert_eq!(node.api.memory.bytes_held(), 0);
    }
}
