//! Requests that lay in a socket while the node stood still, or in a proxy.

use hopwire_directory::CatalogVersion;
use hopwire_model::{HistoryId, Sent};
use tokio::task::JoinHandle;

use super::scripted;
use super::*;

const NOW: Time = Time(100 * 3_600 * 1_000_000_000);
const SEND: &str = "POST /v1/objects/account:a/pay";

fn call(api: Arc<Api>, line: &str, headers: &[(&str, u64)]) -> JoinHandle<Response> {
    let (method, uri) = line.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(uri);
    let request = request.header(TOKEN.0, TOKEN.1).header(KEY.0, KEY.1);
    let request = headers.iter().fold(request, |request, &(name, it)| request.header(name, it));
    let answer =
        TowerToHyperService::new(routes::router(api)).call(request.body(Body::from("{}")).unwrap());
    tokio::spawn(async { answer.await.unwrap() })
}

/// What a node is asked, whose time is [`NOW`] and whose catalog has changed since version 0.
async fn asked(line: &str, headers: &[(&str, u64)]) -> Asked {
    let (api, mut script) = scripted::start();
    let caller = Caller { role: Role::Member, name: "acme".into() };
    let (hash, issued, expires) = (Digest::of(b"new"), NOW, Time::MAX);
    *script.catalog.lock() = catalog_with(vec![Credential {
        hash,
        caller,
        issued,
        expires,
        revoked: false,
        attributes: None,
    }]);
    *script.said.lock() = NOW;
    let _call = call(api, line, headers);
    script.requests.recv().await.unwrap().0
}

async fn sent(after: Option<Time>, doubt_after: Option<Time>) -> Option<Sent> {
    let headers = [("hopwire-sent-after", after), ("hopwire-doubt-after", doubt_after)];
    let given = headers.iter().filter_map(|&(name, time)| Some((name, time?.millisecond())));
    let Asked::Send { call, .. } = asked(SEND, &Vec::from_iter(given)).await else {
        panic!("no send")
    };
    call.sent
}

#[tokio::test]
async fn a_send_has_the_date_that_its_client_gives_and_otherwise_none() {
    assert_eq!(sent(None, None).await, None);
    for given in [Time::from_millisecond(7), NOW + Duration::from_secs(1)] {
        assert_eq!(sent(Some(given), None).await, Some(Sent::first(given)));
    }
}

/// The node may have stood still. Its gateway judges the date, once it has asked the witnesses.
#[tokio::test]
async fn a_date_that_this_node_has_yet_to_hear_of_is_not_dropped() {
    for given in [6, 86_400].map(|ahead| NOW + Duration::from_secs(ahead)) {
        assert_eq!(sent(Some(given), None).await, Some(Sent::first(given)));
    }
}

#[tokio::test]
async fn no_header_says_that_a_send_was_made_just_now() {
    for header in ["hopwire-sent-after", "hopwire-doubt-after"] {
        let Asked::Send { call, .. } = asked(SEND, &[(header, u64::MAX)]).await else { panic!() };
        assert_eq!(call.sent, None);
    }
}

#[tokio::test]
async fn a_resend_is_dated_no_later_than_the_retention_after_the_try_that_is_in_doubt() {
    let (long_ago, lately) = (Time(0), NOW - Duration::from_secs(1));
    let retention = example().receipt_retention;
    for (first, date) in [(long_ago, long_ago + retention), (lately, NOW)] {
        assert_eq!(sent(Some(NOW), Some(first)).await.unwrap().after, date);
        assert_eq!(sent(None, Some(first)).await.unwrap().after, first + retention);
    }
}

#[tokio::test]
async fn the_date_of_a_doubt_goes_with_the_resend_to_its_controller() {
    let doubt_after = Some(Time::from_millisecond(7));
    assert_eq!(sent(None, doubt_after).await.unwrap().doubt_after, doubt_after);
}

#[tokio::test]
async fn a_command_goes_by_the_catalog_that_its_client_names() {
    for version in [0, 1] {
        let asked = asked("PUT /v1/quotas", &[("hopwire-seen", version)]).await;
        let Asked::Replace { seen, .. } = asked else { panic!("{asked:?}") };
        assert_eq!(seen, CatalogVersion(version));
    }
}

#[tokio::test]
async fn a_node_that_is_behind_a_commands_version_asks_the_directory_before_it_judges() {
    let asked = asked("PUT /v1/quotas", &[("hopwire-seen", 2)]).await;
    assert!(matches!(asked, Asked::Refresh), "{asked:?}");
}

#[tokio::test]
async fn a_command_that_names_no_version_or_a_future_one_is_told_the_one_to_send() {
    for (line, body) in [
        ("POST /v1/programs", "module"),
        ("PUT /v1/members/east-1", r#"{"peer": "127.0.0.1:1", "url": "http://127.0.0.1:2"}"#),
        ("PUT /v1/time/leap", r#"{"to": "2031-05-17T12:00:00Z"}"#),
        ("PUT /v1/quotas", "{}"),
        ("PUT /v1/quotas/acme", "{}"),
        ("PUT /v1/closed", r#"{"closed": false}"#),
        ("PUT /v1/switches/leases", r#"{"on": false}"#),
        ("DELETE /v1/nodes/east-1/drain", ""),
    ] {
        assert_rejected(line, &[TOKEN], body, (428, "seen_required")).await;
        assert_rejected(line, &[TOKEN, ("hopwire-seen", "1")], body, (428, "seen_required")).await;
        assert_rejected(line, &[TOKEN, SEEN, SEEN], body, (400, "invalid_parameter")).await;
    }
}

/// The node has the time to tell, or has yet to learn it. It is never asked to run the send.
#[tokio::test]
async fn a_send_with_the_date_0_is_told_the_time_and_does_not_run() {
    for said in [Time(0), NOW] {
        let (api, mut script) = scripted::start();
        *script.said.lock() = said;
        let mut call = call(api, SEND, &[("hopwire-sent-after", 0)]);
        let answer = loop {
            let (request, pending) = tokio::select! {
                answer = &mut call => break answer.unwrap(),
                Some(asked) = script.requests.recv() => asked,
            };
            assert!(matches!(request, Asked::Now { .. }), "{request:?}");
            *script.said.lock() = NOW;
            pending.answer(Answer::Now(HistoryId::default()));
        };
        assert_eq!(answer.headers()["hopwire-time"], NOW.millisecond().to_string());
        let body = answer.collect().await.unwrap().to_bytes();
        assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["code"], "too_old");
    }
}
