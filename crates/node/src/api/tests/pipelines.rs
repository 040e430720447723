//! Sends that share one stream.

use futures_util::stream;
use hopwire_model::Time;
use http::Version;
use tokio::sync::mpsc;

use super::*;

/// An HTTP/2 pipeline of the member `acme`, to a node that knows no program.
struct Open {
    sends: mpsc::UnboundedSender<String>,
    answers: Body,
}

fn acme(revoked: bool) -> Credential {
    let caller = Caller { role: Role::Member, name: "acme".into() };
    Credential { hash: Digest::of(b"acme"), caller, issued: Time(1), expires: Time::MAX, revoked }
}

fn node() -> TestNode {
    TestNode { credentials: vec![acme(false)], ..TestNode::answering(Failure::Unknown) }
}

fn line(number: u64, changes: Value) -> String {
    let mut line = json!({"number": number, "object": "account:a", "message": "pay", "key": "k"});
    line.as_object_mut().unwrap().extend(changes.as_object().cloned().unwrap_or_default());
    format!("{line}\n")
}

impl Open {
    async fn on(api: Arc<Api>) -> Self {
        let (sends, mut received) = mpsc::unbounded_channel();
        let body = stream::poll_fn(move |context| {
            received.poll_recv(context).map(|text| text.map(Ok::<String, std::io::Error>))
        });
        let request = Request::post("/v1/pipeline").version(Version::HTTP_2);
        let request = request.header("authorization", "Bearer acme").body(Body::from_stream(body));
        let service = TowerToHyperService::new(routes::router(api));
        Self { sends, answers: service.call(request.unwrap()).await.unwrap().into_body() }
    }

    /// The number, status and code of the next answer, or null at the end.
    async fn after(&mut self, text: &str) -> Value {
        drop(self.sends.send(text.to_owned()));
        let Some(frame) = self.answers.frame().await else { return Value::Null };
        let told: Value = serde_json::from_slice(frame.unwrap().data_ref().unwrap()).unwrap();
        json!([told["number"], told["status"], told["answer"]["code"]])
    }
}

#[tokio::test]
async fn each_line_is_judged_as_a_request_of_its_own_and_spoils_no_other() {
    let mut open = Open::on(node().start()).await;
    for (number, (changes, status, code)) in (0..).zip([
        (json!({"object": "account"}), 400, "invalid_id"),
        (json!({"key": ""}), 400, "invalid_key"),
        (json!({"timeout_ms": 0}), 400, "invalid_parameter"),
        (json!({"arguments": {"amount": 1}}), 404, "unknown_kind"),
    ]) {
        let line = line(number, changes);
        let (start, end) = line.split_at(20);
        open.sends.send(start.to_owned()).unwrap();
        assert_eq!(open.after(end).await, json!([number, status, code]));
    }
}

#[tokio::test]
async fn a_token_that_is_revoked_while_its_pipeline_is_open_sends_no_more() {
    let (api, catalog) = node().start_with_catalog();
    let mut open = Open::on(api).await;
    assert_eq!(open.after(&line(1, Value::Null)).await, json!([1, 404, "unknown_kind"]));
    catalog.send_modify(|known| Arc::make_mut(known).record(vec![acme(true)]).unwrap());
    assert_eq!(open.after(&line(2, Value::Null)).await, json!([2, 401, "unauthorized"]));
}

#[tokio::test]
async fn nothing_is_read_after_a_line_that_is_malformed_or_endless() {
    let endless = " ".repeat(1 << 20);
    for (text, status, code) in [("{\n", 400, "malformed_json"), (&endless, 413, "too_large")] {
        let mut open = Open::on(node().start()).await;
        assert_eq!(open.after(text).await, json!([null, status, code]));
        assert_eq!(open.after(&line(1, Value::Null)).await, Value::Null);
    }
}

#[tokio::test]
async fn each_open_send_takes_a_place_of_its_callers() {
    let api = node().start();
    let mut open = Open::on(api.clone()).await;
    let hoard: Vec<_> = std::iter::from_fn(|| api.places.take(&acme(false).caller).ok()).collect();
    assert_eq!(open.after(&line(1, Value::Null)).await, json!([1, 429, "overloaded"]));
    drop(hoard);
    assert_eq!(open.after(&line(2, Value::Null)).await, json!([2, 404, "unknown_kind"]));
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_that_is_left_idle_is_ended() {
    assert_eq!(Open::on(node().start()).await.after("{\"number\":").await, Value::Null);
}

#[tokio::test]
async fn over_http_1_it_is_a_batch_whose_last_line_needs_no_ending() {
    let told = node().ask("POST /v1/pipeline", &[TOKEN], line(7, Value::Null).trim_end()).await;
    assert_eq!((told.status, &told.body["number"]), (200, &json!(7)));
}
