//! What a request holds, and for how long.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use hopwire_model::value::Token;
use hopwire_model::{
    Change, Entry, Expired, Gathering, HistoryId, Record, Seq, State, Verdict, Version, letter,
};
use hopwire_protocol::{Found, Query, Receipt, Scan};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::scripted::{self, Pending, Script};
use super::*;

const SECOND: Duration = Duration::from_secs(1);
const CALLERS: [(&str, Role); 4] = [
    ("member", Role::Member),
    ("auditor", Role::Auditor),
    ("rival", Role::Auditor),
    ("operator", Role::Operator),
];

/// Each token is its caller's name. Objects are letters, the one kind that needs no deployment.
pub struct Node {
    pub api: Arc<Api>,
    pub script: Script,
}

impl Node {
    pub fn new() -> Self {
        let (api, script) = scripted::start();
        let credentials = CALLERS.map(|(name, _)| Credential {
            hash: Digest::of(name.as_bytes()),
            caller: caller(name),
            issued: Time(1),
            expires: Time::MAX,
            revoked: false,
            attributes: None,
        });
        *script.catalog.lock() = catalog_with(credentials.into());
        Self { api, script }
    }

    pub fn call(&self, token: &str, line: &str) -> JoinHandle<Response> {
        let (method, uri) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(uri).header(KEY.0, KEY.1);
        let request = request.header("authorization", format!("Bearer {token}"));
        let service = TowerToHyperService::new(routes::router(self.api.clone()));
        tokio::spawn(service.call(request.body(Body::empty()).unwrap()).map(Result::unwrap))
    }

    /// The clock is paused, so `None` means that every handler waits for something else.
    pub async fn asked(&mut self) -> Option<(Asked, Pending)> {
        timeout(SECOND / 1000, self.script.requests.recv()).await.ok()?
    }

    /// Each answer takes the replica a second.
    async fn serve(
        &mut self,
        token: &str,
        line: &str,
        mut answer: impl FnMut(Asked) -> Answer,
    ) -> Response {
        let call = self.call(token, line);
        while !call.is_finished() {
            if let Some((asked, reply)) = self.asked().await {
                sleep(SECOND).await;
                reply.answer(answer(asked));
            }
        }
        call.await.unwrap()
    }

    pub async fn has_a_request_inside(&self, name: &str) -> bool {
        self.api.queue.apply(&caller(name), SECOND).admit().await.unwrap().priority
            > Priority::threshold_at(1)
    }
}

fn caller(name: &str) -> Caller {
    let (_, role) = CALLERS.into_iter().find(|(known, _)| *known == name).unwrap();
    Caller { role, name: name.into() }
}

/// Every route that needs a token, but those of operators alone, with who may use it.
async fn uses() -> Vec<(&'static str, String)> {
    let mut uses = Vec::new();
    // One who joins is a stranger, whatever else it has a token for.
    for route in routes::table(false).into_iter().filter(|route| route.path != "/v1/join") {
        let path = route.path.replace("{id}", "letter:a").replace("{kind}", "letter");
        let line = format!("{} {}", route.method, path);
        let line = line.replace(['{', '}'], "");
        for token in ["member", "auditor"] {
            let mut node = Node::new();
            let _call = node.call(token, &line);
            uses.extend(node.asked().await.map(|_| (token, line.clone())));
        }
    }
    assert!(uses.len() >= 21, "{uses:?}");
    uses
}

fn entry(seq: u64, owner: &str) -> Entry {
    let (kind, mut plain) = (letter::kind(), Vec::new());
    for field in kind.plain_fields() {
        let is_owner = Some(&field.name) == kind.owner.as_ref();
        if is_owner { Token::String(owner) } else { Token::Null }.write(&mut plain);
    }
    let state = Some(State { plain: plain.into(), ..State::default() });
    Entry {
        seq: Seq(seq),
        history_id: HistoryId::default(),
        request: "key".into(),
        change: Change::Rewritten,
        version: Version { state, ..Version::default() },
        hash: Digest::of(b""),
    }
}

fn found(found: Found) -> Answer {
    Answer::Found { at: HistoryId::default(), found }
}

fn receipt(call: hopwire_model::Call, result: &str) -> Box<Receipt> {
    let mut encoded = Vec::new();
    Token::String(result).write(&mut encoded);
    let record = Record {
        call,
        program: Digest::of(b""),
        time: Time(1),
        verdict: Verdict::Returned(encoded.into()),
        appended: Vec::new(),
        leased: Vec::new(),
        attempt: Default::default(),
        attempts: 1,
        hops: 0,
        send: Default::default(),
    };
    Box::new(Receipt { history_id: HistoryId::default(), record })
}

fn call_of(caller: Caller) -> hopwire_model::Call {
    let (object, arguments) = ("letter:a".parse().unwrap(), Bytes::new());
    hopwire_model::Call { object, message: "m".into(), arguments, caller, key: "key".into() }
}

pub fn succeed(asked: Asked) -> Answer {
    match asked {
        Asked::Send { .. } => {
            Answer::Settled { receipt: receipt(call_of(caller("member")), ""), route: Vec::new() }
        }
        Asked::Read { query, reader, .. } | Asked::ReadUndated { query, reader, .. } => {
            found(match query {
                Query::Archive { .. } => Found::Object(None),
                Query::Object(_) | Query::Living(_) => Found::Object(Some(entry(1, "member"))),
                Query::History { .. } => Found::History(vec![entry(1, "member")]),
                Query::Receipt { .. } => Found::Receipt(Some(receipt(call_of(reader.caller), ""))),
                Query::Scan(keys, Scan::Kind { .. } | Scan::RefusedLetters { .. }) => {
                    Found::Kind { keys, living: vec![], stopped_at: None }
                }
                Query::Scan(keys, Scan::Stretch { after, .. } | Scan::Entries { after, .. }) => {
                    Found::Stretch {
                        keys,
                        from: None,
                        stretch: Gathering::new(after, after, 0).finish(),
                        expired: Expired::default(),
                    }
                }
            })
        }
        Asked::Now { .. } | Asked::Confirm { .. } => Answer::Now(HistoryId::default()),
        Asked::Query { .. } => {
            Answer::Queried { program: Digest::default(), verdict: Verdict::Returned(Bytes::new()) }
        }
        Asked::Survey => Answer::Survey(Vec::new()),
        _ => Answer::Directory(Ok(())),
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_request_counts_until_the_replica_has_answered_on_every_route_at_every_step() {
    for (token, line) in uses().await {
        'steps: for steps in 0.. {
            let mut node = Node::new();
            let (call, mut with_replica) = (node.call(token, &line), Vec::new());
            for _ in 0..=steps {
                for (asked, reply) in with_replica.drain(..) {
                    Pending::answer(reply, succeed(asked));
                }
                while let Some(asked) = node.asked().await {
                    with_replica.push(asked);
                }
                if with_replica.is_empty() {
                    break 'steps;
                }
            }
            call.abort();
            assert!(call.await.is_err());
            assert!(node.api.memory.bytes_held() > 0, "{token}: {line}");
            assert!(node.has_a_request_inside(token).await, "{token}: {line}");
            drop(with_replica);
            assert_eq!(node.api.memory.bytes_held(), 0, "{token}: {line}");
            assert!(!node.has_a_request_inside(token).await, "{token}: {line}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_counts_until_it_is_taken_on_every_route() {
    for (token, line) in uses().await {
        let mut node = Node::new();
        let answer = node.serve(token, &line, succeed).await;
        // No module is deployed.
        if !line.ends_with("/hash") {
            assert_eq!(answer.status(), 200, "{token}: {line}");
            assert!(node.api.memory.bytes_held() > 0, "{token}: {line}");
        }
        drop(answer);
        assert_eq!(node.api.memory.bytes_held(), 0, "{token}: {line}");
    }
}

#[tokio::test(start_paused = true)]
async fn room_is_held_before_a_large_answer_is_sent_and_for_only_a_few_at_once() {
    let (mut node, bytes) = (Node::new(), 1 << 20);
    let _calls: Vec<_> =
        (0..100).map(|_| node.call("member", "GET /v1/objects/letter:a")).collect();
    let mut loading = Vec::new();
    while let Some((Asked::Read { reader, .. }, reply)) = node.asked().await {
        if reader.room < bytes {
            reply.answer(found(Found::TooLarge { bytes, outline: Some(entry(1, "member")) }));
        } else {
            loading.push(reply);
        }
    }
    assert_eq!(loading.len(), 4);
    assert!(node.api.memory.bytes_held() > 4 << 20);
}

#[tokio::test(start_paused = true)]
async fn no_room_is_made_for_anothers_object_since_that_would_tell_of_it() {
    let too_large = |_| found(Found::TooLarge { bytes: 1 << 30, outline: Some(entry(1, "other")) });
    let mut node = Node::new();
    assert_eq!(node.serve("member", "GET /v1/objects/letter:a", too_large).await.status(), 404);
    let history = node.serve("member", "GET /v1/objects/letter:a/history", too_large).await;
    assert_eq!(history.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_failing_archive_fails_a_members_old_read_of_an_unused_id_as_it_would_a_rivals() {
    for readable in [None, Some(entry(1, "other"))] {
        let without_archive = |asked| match asked {
            Asked::Read { query: Query::Archive { .. }, .. } => {
                Answer::Failed(Failure::ArchiveUnavailable(hopwire_model::ControllerId(0)))
            }
            Asked::Read { .. } => found(Found::Object(readable.clone())),
            other => succeed(other),
        };
        let old = format!("?at={}", HistoryId::default());
        for (rest, status) in [("", 404), (&*old, 503), ("/history", 503)] {
            let line = format!("GET /v1/objects/letter:a{rest}");
            assert_eq!(
                Node::new().serve("member", &line, without_archive).await.status(),
                status,
                "{line}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_that_finds_no_room_is_unknown_and_not_aborted() {
    let mut node = Node::new();
    let held = node.api.reserve_for(&caller("member")).unwrap();
    held.make_room_for(63 << 20).unwrap();
    let receipt = receipt(call_of(caller("member")), &"x".repeat(2 << 20));
    let settled = |_| Answer::Settled { receipt: receipt.clone(), route: Vec::new() };
    assert_eq!(node.serve("member", "POST /v1/objects/letter:a/m", settled).await.status(), 504);
}

#[tokio::test(start_paused = true)]
async fn a_search_through_an_earlier_owners_entries_ends_in_time_and_goes_on_when_asked_again() {
    let one_at_a_time = |asked| match asked {
        Asked::Read { timeout, .. } if timeout < SECOND => Answer::Failed(Failure::NoClock),
        Asked::Read { query: Query::History { after: Seq(after), .. }, .. } => {
            let owner = if after < 20 { "seller" } else { "member" };
            found(Found::History(vec![entry(after + 1, owner)]))
        }
        other => succeed(other),
    };
    let (mut node, mut statuses) = (Node::new(), Vec::new());
    while statuses.last() != Some(&200) {
        let began = Instant::now();
        let answer = node.serve("member", "GET /v1/objects/letter:a/history", one_at_a_time).await;
        assert!(began.elapsed() < input::TIMEOUT_DEFAULT + 2 * SECOND);
        statuses.push(answer.status().as_u16());
        let body: Value =
            serde_json::from_slice(&answer.collect().await.unwrap().to_bytes()).unwrap();
        assert!(body["code"] == "not_ready" || body["entries"][0]["seq"] == 21, "{body}");
        assert!(statuses.len() < 10);
    }
}

#[tokio::test(start_paused = true)]
async fn auditors_whose_scans_hang_leave_permits_for_others_and_wait_for_their_own() {
    let mut node = Node::new();
    let line = format!("GET /v1/scan?at={}", HistoryId::default());
    let (mut calls, mut scanning) = (Vec::new(), Vec::new());
    for (token, permits) in [("auditor", 4), ("rival", 2), ("operator", 2)] {
        calls.extend((0..12).map(|_| node.call(token, &line)));
        let before = scanning.len();
        while let Some(asked) = node.asked().await {
            match asked {
                (date @ Asked::Confirm { .. }, reply) => reply.answer(succeed(date)),
                read => scanning.push(read),
            }
        }
        assert_eq!(scanning.len() - before, permits, "{token}");
    }
    while let Some((asked, reply)) = scanning.pop() {
        reply.answer(succeed(asked));
        while let Some(asked) = node.asked().await {
            scanning.push(asked);
        }
    }
    for call in calls {
        assert_eq!(call.await.unwrap().status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_takes_no_permit_until_its_cut_has_come() {
    let mut node = Node::new();
    let ahead = HistoryId::cut_at(Time(0) + SECOND * 9 / 10);
    let _call = node.call("auditor", &format!("GET /v1/feed?at={ahead}"));
    while let Some((asked, reply)) = node.asked().await {
        assert!(matches!(asked, Asked::Now { .. }), "{asked:?}");
        reply.answer(succeed(asked));
    }
    sleep(SECOND).await;
    assert!(matches!(node.asked().await, Some((Asked::Read { .. }, _))));
}

#[tokio::test]
async fn a_caller_has_one_large_answer_written_at_a_time_even_if_it_cancels() {
    let api = Node::new().api;
    let (later, (go_on, gate)) = (Instant::now() + 600 * SECOND, std::sync::mpsc::channel::<()>());
    let (member, auditor, held) = (caller("member"), caller("auditor"), Arc::new(()));
    let slow = api.renderers.run(&member, 1 << 20, later, held.clone(), move || gate.recv());
    assert!(slow.now_or_never().is_none());
    assert_eq!(Arc::strong_count(&held), 2);
    assert!(api.renderers.run(&member, 1 << 20, Instant::now(), (), || ()).await.is_err());
    assert!(api.renderers.run(&auditor, 1 << 20, later, (), || ()).await.is_ok());
    drop(go_on);
    assert!(api.renderers.run(&member, 1 << 20, later, (), || ()).await.is_ok());
}
