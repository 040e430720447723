//! Requests that lie in a socket while the node stands still, or in a proxy.

use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::HistoryId;

use super::*;
use crate::listener::Listener;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3_600);
const SEND: &str = "POST /v1/objects/account:a/pay HTTP/1.1\r\nidempotency-key: k\r\n";
const SET_QUOTAS: &str = "PUT /v1/quotas HTTP/1.1\r\n";

/// What the replica is asked, if an hour and a change of the catalog pass between the request's
/// arrival and the node's next turn. No clock of the node's shows that.
async fn asked_after_a_pause(head: &str, is_connected_before: bool) -> Asked {
    let (operator_token_hash, receipt_retention) = (Digest::of(b"sesame"), MINUTE);
    let config =
        ClusterConfig { operator_token_hash, receipt_retention, ..crate::config::tests::example() };
    let (replica, mut inbox) = inbox::channel();
    inbox.touch.send_replace(Some(Touch { at: Moment::MAX, time: Time(9) }));
    let listener = Listener::bind("127.0.0.1", 0, 8).unwrap();
    let port = listener.port();
    let connect = || std::net::TcpStream::connect(("127.0.0.1", port)).unwrap();
    let connected = is_connected_before.then(connect);
    let api = Api::new(NodeId(3), Arc::new(config), replica, Arc::default());
    tokio::spawn(serve(listener, None, api));
    tokio::time::sleep(Duration::from_millis(300)).await;

    // The node runs on this thread, so it stands still until the next `await`.
    let mut socket = connected.unwrap_or_else(connect);
    let request = format!("{head}authorization: Bearer sesame\r\ncontent-length: 2\r\n\r\n{{}}");
    socket.write_all(request.as_bytes()).unwrap();
    let (time, mut changed) = (Time(0) + HOUR, Catalog::default());
    let caller = Caller { role: Role::Member, name: "acme".into() };
    let (hash, expires) = (Digest::of(b"new"), Time::MAX);
    changed
        .record(vec![Credential { hash, caller, issued: time, expires, revoked: false }])
        .unwrap();
    let changed = Arc::new(changed);
    inbox.catalog.send_replace(changed);
    inbox.said.store(time.0, Relaxed);
    loop {
        let Some(Input::Request(request, _, reply)) = inbox.inputs.recv().await else { continue };
        let _ = reply.send(match *request {
            Asked::Refresh => Answer::Directory(Ok(())),
            asked => return asked,
        });
    }
}

#[tokio::test]
async fn a_send_is_dated_before_the_pause_unless_its_client_gives_a_date() {
    for is_connected_before in [false, true] {
        for (header, date) in [("", 0), ("hopwire-sent-after: 7\r\n", 7_000_000)] {
            let asked = asked_after_a_pause(&format!("{SEND}{header}"), is_connected_before).await;
            let Asked::Send { call, .. } = asked else { panic!("{asked:?}") };
            assert_eq!(call.sent_after, Some(Time(date)));
        }
    }
}

#[tokio::test]
async fn a_command_goes_by_the_catalog_that_its_client_names() {
    for is_connected_before in [false, true] {
        for version in [0, 7] {
            let head = format!("{SET_QUOTAS}hopwire-seen: {version}\r\n");
            let asked = asked_after_a_pause(&head, is_connected_before).await;
            let Asked::Replace { seen, .. } = asked else { panic!("{asked:?}") };
            assert_eq!(seen, CatalogVersion(version));
        }
    }
}

async fn date_after_a_pause(headers: &str) -> Option<Time> {
    let asked = asked_after_a_pause(&format!("{SEND}{headers}"), true).await;
    let Asked::Send { call, .. } = asked else { panic!("{asked:?}") };
    call.sent_after
}

#[tokio::test]
async fn a_date_that_has_yet_to_come_does_not_hide_a_pause() {
    assert_eq!(date_after_a_pause("hopwire-sent-after: 7200000\r\n").await, Some(Time(0)));
}

#[tokio::test]
async fn a_resend_is_dated_no_later_than_the_retention_after_the_try_that_is_in_doubt() {
    for (first, date) in [(0, MINUTE), (3_599_000, HOUR)] {
        let headers = format!("hopwire-sent-after: 3600000\r\nhopwire-doubt-after: {first}\r\n");
        assert_eq!(date_after_a_pause(&headers).await, Some(Time(0) + date));
    }
}

#[tokio::test]
async fn a_command_that_names_no_version_is_told_the_one_to_send() {
    for (line, body) in [
        ("POST /v1/programs", "module"),
        ("PUT /v1/members/c0-a", r#"{"peer": "localhost:1", "url": "http://localhost:2"}"#),
        ("PUT /v1/time/leap", r#"{"to": "2031-05-17T12:00:00Z"}"#),
        ("PUT /v1/closed", r#"{"closed": false}"#),
        ("PUT /v1/quotas", "{}"),
        ("PUT /v1/quotas/acme", "{}"),
    ] {
        assert_rejected(line, &[TOKEN], body, (428, "seen_required")).await;
        assert_rejected(line, &[TOKEN, SEEN, SEEN], body, (400, "invalid_parameter")).await;
    }
}

/// The replica has the time to tell, or has yet to learn it. It is never asked to run the send.
#[tokio::test]
async fn a_send_with_the_date_0_is_told_the_time_and_does_not_run() {
    for said in [Time(0), Time(0) + HOUR] {
        let operator_token_hash = Digest::of(b"sesame");
        let config = ClusterConfig { operator_token_hash, ..crate::config::tests::example() };
        let (replica, mut inbox) = inbox::channel();
        inbox.touch.send_replace(Some(Touch { at: Moment::MAX, time: Time(9) }));
        inbox.said.store(said.0, Relaxed);
        let listener = Listener::bind("127.0.0.1", 0, 8).unwrap();
        let mut socket = std::net::TcpStream::connect(("127.0.0.1", listener.port())).unwrap();
        let api = Api::new(NodeId(3), Arc::new(config), replica, Arc::default());
        tokio::spawn(serve(listener, None, api));
        let head = "hopwire-sent-after: 0\r\nauthorization: Bearer sesame\r\nconnection: close\r\n";
        write!(socket, "{SEND}{head}content-length: 2\r\n\r\n{{}}").unwrap();
        let mut reading = tokio::task::spawn_blocking(|| std::io::read_to_string(socket).unwrap());
        let answer = loop {
            let input = tokio::select! {
                answer = &mut reading => break answer.unwrap(),
                input = inbox.inputs.recv() => input,
            };
            let Some(Input::Request(request, _, reply)) = input else { continue };
            assert!(matches!(*request, Asked::Now { .. }), "{request:?}");
            inbox.said.store((Time(0) + HOUR).0, Relaxed);
            let _ = reply.send(Answer::Now(HistoryId::default()));
        };
        assert!(answer.contains("too_old") && answer.contains("hopwire-time: 3600000"), "{answer}");
    }
}

#[tokio::test]
async fn no_answer_bears_a_time_that_no_controller_has_nearly_logged() {
    let (replica, inbox) = inbox::channel();
    inbox.publish_time(Time(0) + 2 * HOUR, Time(0) + HOUR);
    let listener = Listener::bind("127.0.0.1", 0, 8).unwrap();
    let mut socket = std::net::TcpStream::connect(("127.0.0.1", listener.port())).unwrap();
    let config = Arc::new(crate::config::tests::example());
    tokio::spawn(serve(listener, None, Api::new(NodeId(3), config, replica, Arc::default())));
    write!(socket, "{SEND}connection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
    let reading = tokio::task::spawn_blocking(|| std::io::read_to_string(socket).unwrap());
    let answer = reading.await.unwrap();
    assert!(answer.contains("hopwire-time: 3600000"), "{answer}");
}

#[tokio::test]
async fn the_date_of_a_doubt_goes_with_the_resend_to_its_controller() {
    let asked = asked_after_a_pause(&format!("{SEND}hopwire-doubt-after: 7\r\n"), true).await;
    let Asked::Send { call, .. } = asked else { panic!("{asked:?}") };
    assert_eq!(call.doubt_after, Some(Time(7_000_000)));
}
