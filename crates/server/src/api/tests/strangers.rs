//! What somebody can do whose token the node does not know.

use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::scripted::{self, Pending, Script};
use super::*;
use crate::http_threads::HttpThreads;
use crate::listener::Listener;

fn get(api: &Arc<Api>, path: &str, timeout_ms: u32) -> tokio::task::JoinHandle<u16> {
    let request = Request::get(path).header("authorization", "Bearer new");
    let request = request.header("hopwire-timeout-ms", timeout_ms).body(Body::empty()).unwrap();
    let answer = TowerToHyperService::new(routes::router(api.clone())).call(request);
    tokio::spawn(async { answer.await.unwrap().status().as_u16() })
}

async fn next_enquiry(script: &mut Script) -> Pending {
    match script.requests.recv().await {
        Some((Asked::Refresh, reply)) => reply,
        _ => panic!("the replica was asked something else"),
    }
}

/// The token `new` is an auditor's, so `/v1/node` answers 403 once it is known.
fn issue(script: &Script) {
    let caller = Caller { role: Role::Auditor, name: "a".into() };
    let (hash, issued, expires) = (Digest::of(b"new"), Time(0), Time::MAX);
    *script.catalog.lock() = catalog_with(vec![Credential {
        hash,
        caller,
        issued,
        expires,
        revoked: false,
        attributes: None,
    }]);
}

#[tokio::test]
async fn a_new_token_is_recognised_however_many_requests_bring_it_at_once() {
    let (api, mut script) = scripted::start();
    let requests: Vec<_> = (0..1000).map(|_| get(&api, "/v1/node", 60_000)).collect();
    tokio::spawn(async move {
        loop {
            let reply = next_enquiry(&mut script).await;
            issue(&script);
            reply.answer(Answer::Directory(Ok(())));
        }
    });
    assert!(join_all(requests).await.into_iter().all(|status| status.unwrap() == 403));
}

#[tokio::test]
async fn a_token_is_not_called_unknown_on_an_earlier_failed_or_missing_answer() {
    let (api, mut script) = scripted::start();
    let first = get(&api, "/v1/node", 60_000);
    let earlier = next_enquiry(&mut script).await;
    let second = get(&api, "/v1/node", 60_000);
    assert_eq!(get(&api, "/v1/node", 1).await.unwrap(), 503);
    earlier.answer(Answer::Directory(Ok(())));
    assert_eq!(first.await.unwrap(), 401);
    next_enquiry(&mut script).await.answer(Answer::Directory(Err(DirectoryError::Unavailable)));
    assert_eq!(second.await.unwrap(), 503);
}

#[tokio::test]
async fn no_public_route_asks_anything_of_the_replica() {
    let (api, mut script) = scripted::start();
    for path in ["/readyz", "/healthz", "/openapi.json", "/"] {
        tokio::select! {
            status = get(&api, path, 60_000) => assert_eq!(status.unwrap(), 200),
            _ = script.requests.recv() => panic!("{path} reached the replica"),
        }
    }
}

fn frame(sort: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[sort, flags], &stream.to_be_bytes(), payload].concat()
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

/// Fails if the node closes the connection before it has taken all of these.
async fn send_frames(socket: &mut TcpStream, frames: &[u8]) -> std::io::Result<()> {
    socket.write_all(&[frames, &frame(PING, 0, 0, b"all read")].concat()).await?;
    let (mut said, mut socket) = (Vec::new(), tokio::io::BufReader::new(socket));
    while !said.ends_with(b"all read") {
        said.push(socket.read_u8().await?);
    }
    Ok(())
}

/// How many connections can each send `frames` and stay open, if that is under `limit`.
async fn connections_kept(frames: &[u8], limit: usize) -> usize {
    let ((api, _script), listener) =
        (scripted::start(), Listener::bind("127.0.0.1", 0, 1024).unwrap());
    let address = ("127.0.0.1", listener.port());
    tokio::spawn(serve(listener, None, api, HttpThreads::current()));
    let opening = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frames].concat();
    let mut kept = Vec::new();
    loop {
        let mut socket = TcpStream::connect(address).await.unwrap();
        if send_frames(&mut socket, &opening).await.is_err() {
            return kept.len();
        }
        kept.push(socket);
        assert!(kept.len() <= limit, "strangers hold more than 128 MB");
    }
}

#[tokio::test]
async fn strangers_lose_their_connections_before_small_frames_take_much_memory() {
    // POST, http, a path, a token and a timeout, as HPACK has them.
    let head =
        b"\x83\x86\x04\x11/v1/objects/a:b/c\x0f\x08\x08Bearer x\0\x12hopwire-timeout-ms\x0560000";
    let frames = [
        frame(SETTINGS, 0, 0, b""),
        frame(HEADERS, END_HEADERS, 1, head),
        frame(DATA, 0, 1, b"x").repeat(15_000),
    ];
    // Each holds about 4 MB.
    let kept = connections_kept(&frames.concat(), 32).await;
    assert!(kept > 8, "the node closed them for another reason");
}

#[tokio::test]
async fn strangers_lose_their_connections_before_trailers_take_much_memory() {
    // With a window of nothing no answer can leave, so every stream stays open.
    let mut frames = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    for stream in (1..400).step_by(2) {
        frames.extend(frame(HEADERS, END_HEADERS, stream, b"\x82\x86\x04\x08/healthz"));
        // One field is put in HPACK's table, and each further byte repeats it.
        let trailers = [&b"\x40\x01a\0"[..], &[0xbe; 480]].concat();
        frames.extend(frame(HEADERS, END_HEADERS | END_STREAM, stream, &trailers));
    }
    // Each holds about 9 MB.
    assert!(connections_kept(&frames, 14).await > 3, "the node closed them for another reason");
}
