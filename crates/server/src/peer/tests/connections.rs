//! When connections are made, which of two is used, and when one is given up.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicUsize;

use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::*;

async fn dial_at_once(a: &End, b: &End) {
    for (end, node) in [(a, B), (b, A)] {
        tokio::spawn(opening::dial(end.peers.clone(), Route { node, channel: Channel::Main }, 0));
    }
    let connected = async {
        while a.connections(B).min(b.connections(A)) < 2 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(PATIENCE, connected).await.unwrap();
}

/// Has `node` reached by way of a tap, which counts the bytes that pass in either direction.
fn listen_behind_tap(config: &mut ClusterConfig, node: NodeId) -> (Listener, Arc<AtomicUsize>) {
    let (own, target) = (listen(config, node), config.address(node).peer.clone());
    let (tap, passed) = (listen(config, node), Arc::new(AtomicUsize::new(0)));
    let counted = passed.clone();
    tokio::spawn(async move {
        loop {
            let (said, to_caller) = tap.accept().await.0.into_split();
            let (answered, to_called) = TcpStream::connect(&target).await.unwrap().into_split();
            for (mut from, mut to) in [(said, to_called), (answered, to_caller)] {
                let (mut buffer, counted) = ([0; 1024], counted.clone());
                tokio::spawn(async move {
                    while let Ok(count @ 1..) = from.read(&mut buffer).await {
                        counted.fetch_add(count, Relaxed);
                        let _ = to.write_all(&buffer[..count]).await;
                    }
                });
            }
        }
    });
    (own, passed)
}

#[tokio::test]
async fn two_nodes_that_dialled_at_once_come_to_use_the_same_connection() {
    let mut config = example();
    let [(a, to_a), (b, to_b)] = [A, B].map(|node| listen_behind_tap(&mut config, node));
    let (mut a, mut b) = (End::start(&config, A, a), End::start(&config, B, b));
    dial_at_once(&a, &b).await;
    let text = "x".repeat(10_000);
    a.say(B, &text);
    b.next().await;
    b.say(A, &text);
    a.next().await;
    let carried = [to_a, to_b].map(|passed| passed.load(Relaxed) / text.len());
    assert!(carried == [0, 2] || carried == [2, 0], "{carried:?}");
}

#[tokio::test]
async fn a_message_that_was_begun_on_the_other_connection_is_finished_there() {
    let (mut a, b) = pair(&mut example());
    dial_at_once(&a, &b).await;
    let large = "x".repeat(30 << 20);
    b.say(A, &large);
    a.say(B, "this way");
    assert!(a.next().await == message(B, &large));
}

/// Passes connections on to `target`. The first to carry much only trickles, in that direction.
async fn clog_once(listener: Listener, target: String, has_clogged: Arc<AtomicBool>) {
    loop {
        let (mut said, mut to_caller) = listener.accept().await.0.into_split();
        let called = TcpStream::connect(&target).await.unwrap();
        let ((mut answered, mut to_called), has_clogged) =
            (called.into_split(), has_clogged.clone());
        tokio::spawn(async move { tokio::io::copy(&mut answered, &mut to_caller).await });
        tokio::spawn(async move {
            let (mut buffer, mut is_clogged) = (vec![0; 32 << 10], false);
            while let Ok(count @ 1..) = said.read(&mut buffer).await {
                to_called.write_all(&buffer[..count]).await.unwrap();
                is_clogged |= count == buffer.len() && !has_clogged.swap(true, Relaxed);
                if is_clogged {
                    sleep(Duration::from_millis(200)).await;
                }
            }
        });
    }
}

/// B sends nothing, so it opens no way that is clear.
fn pair_that_clogs_once() -> (End, End, Arc<AtomicBool>) {
    let mut config = example();
    let (a, b) = (listen(&mut config, A), listen(&mut config, B));
    let (b, target) = (End::start(&config, B, b), config.address(B).peer.clone());
    let has_clogged = Arc::new(AtomicBool::new(false));
    tokio::spawn(clog_once(listen(&mut config, B), target, has_clogged.clone()));
    (End::start(&config, A, a), b, has_clogged)
}

#[tokio::test]
async fn a_connection_that_only_trickles_is_dropped_and_dialled_again() {
    let (a, mut b, has_clogged) = pair_that_clogs_once();
    (0..3).for_each(|_| a.say(B, &"x".repeat(3 << 20)));
    (0..3).for_each(|_| a.say(B, &"x".repeat(5 << 20)));
    let heard = async {
        loop {
            a.say(B, "anyone there?");
            let next = timeout(Duration::from_millis(50), b.next()).await;
            if next.is_ok_and(|event| event == message(A, "anyone there?")) {
                break;
            }
        }
    };
    timeout(PATIENCE, heard).await.unwrap();
    assert!(has_clogged.load(Relaxed), "nothing trickled, so nothing was tested");
}

#[tokio::test]
async fn a_heartbeat_overtakes_a_long_transfer() {
    let (a, mut b, has_clogged) = pair_that_clogs_once();
    a.say_on(Channel::Bulk, B, &"x".repeat(1 << 20));
    while !has_clogged.load(Relaxed) {
        sleep(Duration::from_millis(1)).await;
    }
    a.say(B, "heartbeat");
    assert!(b.next().await == message(A, "heartbeat"));
}
