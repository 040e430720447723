//! The routes, with the test standing where the node would.

mod access;
mod closing;
mod cluster;
mod connections;
mod holdings;
mod late;
mod receipts;
mod scopes;
mod scripted;
mod sends;
mod strangers;
mod upgrading;

use std::time::Duration;

use axum::body::Body;
use futures_util::future::BoxFuture;
use hopwire_directory::{Command, Credential, DirectoryError, Rejection};
use hopwire_model::{Caller, ControllerId, Digest, Moment, Role, Time};
use hopwire_node::{Priority, Request as Asked, Threshold};
use hopwire_protocol::{Answer, Failure, Misfit, Status};
use http::{HeaderMap, Request};
use http_body_util::BodyExt;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::*;
use crate::answers::Holdings;
use crate::handle::Touch;
use crate::observe::{Glance, Parent, Wanted};
use crate::peer::Rehearsal;
use hopwire_machine::config::example;

const TOKEN: (&str, &str) = ("authorization", "Bearer sesame");
const KEY: (&str, &str) = ("idempotency-key", "k1");
const SEEN: (&str, &str) = ("hopwire-seen", "0");

struct Told {
    status: u16,
    headers: HeaderMap,
    body: Value,
}

/// A node that always gives `answer`, and whose founding token is `sesame`.
#[derive(Clone)]
struct TestNode {
    answer: Answer,
    credentials: Vec<Credential>,
    /// When it was last in touch with the directory. The default never gets old.
    touched: Option<Moment>,
    rehearsal: bool,
    /// Of every node.
    service: hopwire_model::Service,
}

impl TestNode {
    fn new(answer: Answer) -> Self {
        let (credentials, rehearsal, service) = Default::default();
        Self { answer, credentials, touched: Some(Moment::MAX), rehearsal, service }
    }

    /// The directory answers, and all else ends in `failure`.
    fn answering(failure: Failure) -> Self {
        Self::new(Answer::Failed(failure))
    }

    fn start(&self) -> Arc<Api> {
        api_on(self.clone(), self.rehearsal)
    }

    async fn ask(
        &self,
        line: &str,
        headers: &[(&str, &str)],
        body: &(impl AsRef<[u8]> + ?Sized),
    ) -> Told {
        let (method, uri) = line.split_once(' ').unwrap();
        let mut request = Request::builder().method(method).uri(uri);
        for &(name, text) in headers {
            request = request.header(name, text);
        }
        let request = request.body(Body::from(body.as_ref().to_vec())).unwrap();
        let service = TowerToHyperService::new(routes::router(self.start()));
        let (parts, body) = service.call(request).await.unwrap().into_parts();
        let body = serde_json::from_slice(&body.collect().await.unwrap().to_bytes());
        let (status, body) = (parts.status.as_u16(), body.unwrap_or_default());
        Told { status, headers: parts.headers, body }
    }
}

fn api_on(node: impl Backend, rehearsal: bool) -> Arc<Api> {
    let config =
        ClusterConfig { operator_token_hash: Digest::of(b"sesame"), rehearsal, ..example() };
    let capacity = Capacity { threads: 1, memory_bytes: 0 };
    let folders = Folders { config: "".into(), keys: hopwire_machine::tls::KeyFolder("".into()) };
    Api::new(NodeId(3), (Arc::new(config), folders), node, Arc::default(), capacity)
}

fn catalog_with(credentials: Vec<Credential>) -> Arc<Catalog> {
    let mut catalog = Catalog::new(example().placement().into());
    catalog.record(credentials).unwrap();
    Arc::new(catalog)
}

impl Backend for TestNode {
    fn ask_holding(&self, _: Holdings, _: Option<Parent>, request: Asked) -> BoxFuture<'_, Answer> {
        Box::pin(std::future::ready(match (request, &self.answer) {
            (Asked::Refresh, Answer::Failed(_) | Answer::Survey(_)) => Answer::Directory(Ok(())),
            // A directory that is out of tokens has room for all else.
            (
                Asked::Refresh | Asked::Command(Command::Curtail(_), _),
                Answer::Directory(Err(DirectoryError::Rejected(Rejection::TooManyTokens))),
            ) => Answer::Directory(Ok(())),
            (Asked::Confirm { .. }, _) => Answer::Now(Default::default()),
            (_, answer) => answer.clone(),
        }))
    }

    fn catalog(&self) -> Arc<Catalog> {
        catalog_with(self.credentials.clone())
    }

    fn stored(&self) -> Arc<hopwire_model::StoredBytes> {
        Arc::default()
    }

    fn threshold(&self) -> Option<Threshold> {
        None
    }

    fn service_of(&self, _: NodeId) -> hopwire_model::Service {
        self.service
    }

    fn share(&self) -> u8 {
        self.service.share
    }

    fn vouched(&self) -> Option<hopwire_directory::Vouched> {
        None
    }

    fn touch(&self) -> Option<Touch> {
        self.touched.map(|at| Touch { at, time: Time(9) })
    }

    fn await_first_touch(&self, _: Duration) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn said_time(&self) -> Time {
        Time(0)
    }

    fn is_ready(&self) -> bool {
        false
    }

    fn status(&self) -> BoxFuture<'_, Status> {
        Box::pin(async { status_without_replicas(NodeId(3)) })
    }

    fn gather(&self, _: Wanted) -> mpsc::Receiver<Glance> {
        mpsc::channel(1).1
    }

    fn rehearse(&self, _: &Rehearsal) {}

    fn announce_move(&self, _: crate::peer::Announcement) {}

    fn describe_move(&self, _: NodeId) -> hopwire_directory::Move {
        hopwire_directory::Move::Unvouched
    }
}

fn status_without_replicas(node: NodeId) -> Status {
    Status {
        load: Default::default(),
        findings: None,
        build: Default::default(),
        wrong_clock: None,
        node,
        certificate: None,
        ready: false,
        wall_offset: None,
        drifts: Vec::new(),
        is_disk_nearly_full: false,
        log: Default::default(),
        replicas: Vec::new(),
        detours: Vec::new(),
        is_idle: true,
        counters: Default::default(),
    }
}

async fn ask(line: &str, headers: &[(&str, &str)], body: &str, answer: Answer) -> Told {
    TestNode::new(answer).ask(line, headers, body).await
}

async fn assert_rejected(line: &str, headers: &[(&str, &str)], body: &str, expected: (u16, &str)) {
    let told = ask(line, headers, body, Answer::Directory(Ok(()))).await;
    assert_eq!((told.status, told.body["code"].as_str().unwrap_or("")), expected, "{line}");
    assert_eq!(told.body["outcome"], "rejected");
}

#[tokio::test]
async fn bad_paths_and_queries_are_rejected_with_a_stable_code() {
    for (line, expected) in [
        ("GET /v2/now", (404, "unknown_route")),
        ("DELETE /v1/objects/account:a", (404, "unknown_route")),
        ("PUT /v1/rehearsal/cuts", (404, "unknown_route")),
        ("PUT /v1/rehearsal/moves", (404, "unknown_route")),
        ("GET /v1/objects/account", (400, "invalid_id")),
        ("GET /v1/objects/account:%ff", (400, "invalid_parameter")),
        ("GET /v1/objects/account:a?at=yesterday", (400, "invalid_history_id")),
        ("GET /v1/objects/account:a?as_of=0", (400, "invalid_parameter")),
        ("GET /v1/objects/account:a/history?limit=-1", (400, "invalid_parameter")),
        ("GET /v1/objects/account:a/requests/%00", (400, "invalid_key")),
    ] {
        assert_rejected(line, &[TOKEN], "", expected).await;
    }
}

#[tokio::test]
async fn bad_sends_are_rejected_with_a_stable_code() {
    let pay = "POST /v1/objects/account:a/pay";
    let long_key = "k".repeat(129);
    let long_key = ("idempotency-key", long_key.as_str());
    let never = ("hopwire-timeout-ms", "0");
    assert_rejected(pay, &[TOKEN], "{}", (400, "invalid_key")).await;
    assert_rejected(pay, &[TOKEN, ("idempotency-key", "\"\"")], "{}", (400, "invalid_key")).await;
    assert_rejected(pay, &[TOKEN, long_key], "{}", (400, "invalid_key")).await;
    assert_rejected(pay, &[TOKEN, KEY, never], "{}", (400, "invalid_parameter")).await;
    assert_rejected(pay, &[TOKEN, KEY], "{\"amount\":", (400, "malformed_json")).await;
    assert_rejected(pay, &[TOKEN, KEY], &"[".repeat(100_000), (400, "malformed_json")).await;
    assert_rejected(pay, &[TOKEN, KEY], &" ".repeat(1 << 20), (413, "too_large")).await;
    assert_rejected(pay, &[TOKEN, KEY, KEY], "{}", (400, "invalid_key")).await;
    for line in [pay, "POST /v1/objects/account:a/history"] {
        let unknown = Failure::Misfit(Box::new(Misfit::UnknownKind("account".into())));
        let told = ask(line, &[TOKEN, KEY], "{}", Answer::Failed(unknown)).await;
        assert_eq!((told.status, &told.body["code"]), (404, &json!("unknown_kind")), "{line}");
    }
}

#[tokio::test]
async fn a_move_needs_a_known_node_and_whole_addresses() {
    let moved = |peer| json!({"peer": peer, "url": "http://spare:2"}).to_string();
    let (known, unknown) = ("PUT /v1/members/east-1", "PUT /v1/members/east-9");
    assert_rejected(unknown, &[TOKEN], &moved("spare:1"), (404, "unknown_node")).await;
    assert_rejected(known, &[TOKEN], &moved("spare"), (400, "invalid_address")).await;
    assert_rejected(known, &[TOKEN], "{}", (400, "invalid_arguments")).await;
}

#[tokio::test]
async fn each_failure_has_its_status_and_names_what_is_at_fault() {
    let hot = Failure::Contended("escrow:hot".parse().unwrap());
    for (failure, status, mut expected) in [
        (hot, 429, json!({"outcome": "aborted", "code": "contended", "object": "escrow:hot"})),
        (
            Failure::Overloaded(Some(ControllerId(2))),
            429,
            json!({"outcome": "aborted", "code": "overloaded", "controller": 2}),
        ),
        (
            Failure::Splitting(ControllerId(2)),
            429,
            json!({"outcome": "aborted", "code": "overloaded", "controller": 2, "limit": "split"}),
        ),
        (
            Failure::Unreachable(ControllerId(1)),
            503,
            json!({"outcome": "aborted", "code": "unreachable", "controller": 1}),
        ),
        (
            Failure::NoClock,
            503,
            json!({"outcome": "aborted", "code": "unreachable", "controller": null}),
        ),
        (Failure::Unknown, 504, json!({"outcome": "unknown", "code": "undecided"})),
        (Failure::KeyReused, 409, json!({"outcome": "rejected", "code": "key_reused"})),
        (Failure::FutureCut, 400, json!({"outcome": "rejected", "code": "future_identifier"})),
    ] {
        expected["id"] = "account:a".into();
        expected["message"] = failure.to_string().into();
        let told = ask("GET /v1/objects/account:a", &[TOKEN], "", Answer::Failed(failure)).await;
        assert_eq!((told.status, &told.body), (status, &expected));
        assert_eq!(told.headers.contains_key("retry-after"), matches!(status, 429 | 503));
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_that_finds_no_room_is_refused_in_the_name_of_its_objects_controller() {
    let full = Answer::Failed(Failure::Overloaded(None));
    let told = ask("POST /v1/objects/account:a/pay", &[TOKEN, KEY], "{}", full).await;
    let owner = example().placement().owner(&"account:a".parse().unwrap());
    assert_eq!((told.status, &told.body["controller"]), (429, &json!(owner.0)));
}

#[tokio::test]
async fn without_the_directory_nothing_is_claimed_that_it_could_contradict() {
    let silence = || Answer::Directory(Err(DirectoryError::Unavailable));
    let programs = ask("GET /v1/programs", &[TOKEN], "", silence()).await;
    assert_eq!(programs.body["outcome"], "aborted");
    let module = include_bytes!("../../../../programs/post/post.wasm");
    let deploy = TestNode::new(silence()).ask("POST /v1/programs", &[TOKEN, SEEN], module).await;
    assert_eq!(deploy.body["outcome"], "unknown");
}

/// The check can take longer than an election, so it must not be the directory's.
#[tokio::test]
async fn a_module_is_checked_by_the_node_that_is_asked_to_deploy_it() {
    let silence = Answer::Directory(Err(DirectoryError::Unavailable));
    let deploy = ask("POST /v1/programs", &[TOKEN, SEEN], "junk", silence).await;
    assert_eq!(deploy.body["code"], "invalid_module");
}

#[tokio::test]
async fn no_body_may_name_a_member_twice() {
    for line in [
        "POST /v1/objects/account:a/pay",
        "POST /v1/tokens",
        "PUT /v1/tokens/0/expiry",
        "PUT /v1/members/east-1",
        "PUT /v1/quotas",
        "PUT /v1/time/leap",
    ] {
        let body = r#"{"amount": 1, "amount": 900}"#;
        assert_rejected(line, &[TOKEN, KEY, SEEN], body, (400, "malformed_json")).await;
    }
}

#[tokio::test]
async fn a_failure_names_the_object_and_the_key_that_were_asked_about() {
    for (line, key) in [
        ("POST /v1/objects/account%3Aa/pay", json!("k1")),
        ("POST /v1/objects/account:a/", json!("k1")),
        ("GET /v1/objects/account:a/requests/%22k%2F2%22%20", json!("\"k/2\"")),
        ("GET /v1/objects/account:a/history", Value::Null),
    ] {
        for headers in [&[TOKEN, KEY][..], &[KEY]] {
            let Told { body, .. } = ask(line, headers, "", Answer::Failed(Failure::NoClock)).await;
            assert_eq!((&body["id"], &body["key"]), (&json!("account:a"), &key), "{line}");
        }
    }
}

#[tokio::test]
async fn a_string_in_a_body_is_never_parsed() {
    let wrapped = json!({"$serde_json::private::RawValue": "["}).to_string();
    let answer = Answer::Failed(Failure::Unknown);
    let told = ask("POST /v1/objects/account:a/pay", &[TOKEN, KEY], &wrapped, answer).await;
    assert_eq!(told.body["code"], "undecided", "the replica was not asked");
}

#[tokio::test]
async fn the_founding_token_is_curtailed_where_none_can_be_issued() {
    let caller = Caller { role: Role::Operator, name: "olga".into() };
    let (hash, issued, expires) = (Digest::of(b"olga"), Time(1), Time::MAX);
    let credentials =
        vec![Credential { hash, caller, issued, expires, revoked: false, attributes: None }];
    let full = Answer::Directory(Err(Rejection::TooManyTokens.into()));
    let node = TestNode { credentials, ..TestNode::new(full) };
    let revoke =
        format!("DELETE /v1/tokens/{}", hopwire_directory::token_id(&Digest::of(b"sesame")));
    let told = node.ask(&revoke, &[("authorization", "Bearer olga")], "").await;
    assert_eq!((told.status, &told.body["state"]), (200, &json!("revoked")));
}
