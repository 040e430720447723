//! When connections are made, which of two is used, and when one is given up.

use std::cell::Cell;

use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::*;

/// Drives both until each has this many connections to the other.
async fn connect(a: &mut Peers<String>, b: &mut Peers<String>, count: usize) {
    poll_fn(|context| {
        a.exchange(context, &mut Vec::new());
        b.exchange(context, &mut Vec::new());
        let fewest = a.link(B).connections().min(b.link(A).connections());
        if fewest >= count { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

async fn dial_at_once(a: &mut Peers<String>, b: &mut Peers<String>) {
    a.dial_if_unconnected(B);
    b.dial_if_unconnected(A);
    connect(a, b, 2).await;
}

/// Has `node` reached by way of a tap, which counts the bytes that pass in either direction.
fn listen_behind_tap(config: &mut ClusterConfig, node: NodeId) -> (Listener, Rc<Cell<usize>>) {
    let (own, target) = (listen(config, node), config.address(node).peer.clone());
    let (tap, passed) = (listen(config, node), Rc::new(Cell::new(0)));
    let counted = passed.clone();
    spawn_local(async move {
        loop {
            let (said, to_caller) = tap.accept().await.0.into_split();
            let (answered, to_called) = TcpStream::connect(&target).await.unwrap().into_split();
            for (mut from, mut to) in [(said, to_called), (answered, to_caller)] {
                let (mut buffer, counted) = ([0; 1024], counted.clone());
                spawn_local(async move {
                    while let Ok(count @ 1..) = from.read(&mut buffer).await {
                        counted.set(counted.get() + count);
                        let _ = to.write_all(&buffer[..count]).await;
                    }
                });
            }
        }
    });
    (own, passed)
}

#[test]
fn nodes_that_are_likely_to_work_together_connect_before_they_have_anything_to_say() {
    on_one_thread(async {
        let (mut a, mut b) = pair(&mut example());
        connect(&mut a, &mut b, 1).await;
        assert_eq!(a.network.metrics.messages_sent.get(), 0);
    });
}

#[test]
fn two_nodes_that_dialled_at_once_come_to_use_the_same_connection() {
    on_one_thread(async {
        let mut config = example();
        let [(a, to_a), (b, to_b)] = [A, B].map(|node| listen_behind_tap(&mut config, node));
        let (mut a, mut b) = (start(&config, A, a), start(&config, B, b));
        dial_at_once(&mut a, &mut b).await;
        let text = "x".repeat(10_000);
        a.send(B, &text);
        events(&mut a, &mut b, 1).await;
        b.send(A, &text);
        events(&mut b, &mut a, 1).await;
        let carried = [to_a, to_b].map(|passed| passed.get() / text.len());
        assert!(carried == [0, 2] || carried == [2, 0], "{carried:?}");
    });
}

#[test]
fn a_message_that_was_begun_on_the_other_connection_is_finished_there() {
    on_one_thread(async {
        let (mut a, mut b) = pair(&mut example());
        dial_at_once(&mut a, &mut b).await;
        let large = "x".repeat(30 << 20);
        b.send(A, &large);
        a.send(B, &"this way".into());
        assert!(events(&mut b, &mut a, 1).await == [message(B, &large)]);
    });
}

/// Passes connections on to `target`. The first to carry much only trickles, in that direction.
async fn clog_once(listener: Listener, target: String, has_clogged: Rc<Cell<bool>>) {
    loop {
        let (mut said, mut to_caller) = listener.accept().await.0.into_split();
        let called = TcpStream::connect(&target).await.unwrap();
        let ((mut answered, mut to_called), has_clogged) =
            (called.into_split(), has_clogged.clone());
        spawn_local(async move { tokio::io::copy(&mut answered, &mut to_caller).await });
        spawn_local(async move {
            let (mut buffer, mut is_clogged) = (vec![0; 32 << 10], false);
            while let Ok(count @ 1..) = said.read(&mut buffer).await {
                to_called.write_all(&buffer[..count]).await.unwrap();
                is_clogged |= count == buffer.len() && !has_clogged.replace(true);
                if is_clogged {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
        });
    }
}

#[test]
fn a_connection_that_only_trickles_is_dropped_and_dialled_again() {
    on_one_thread(async {
        let mut config = example();
        let b = listen(&mut config, B);
        // B does not know where A is, so it cannot open a way that is clear.
        let (mut b, target) = (start(&config, B, b), config.address(B).peer.clone());
        let has_clogged = Rc::new(Cell::new(false));
        spawn_local(clog_once(listen(&mut config, B), target, has_clogged.clone()));
        let a = listen(&mut config, A);
        let mut a = start(&config, A, a);
        (0..3).for_each(|_| a.send(B, &"x".repeat(3 << 20)));
        (0..3).for_each(|_| a.send(B, &"x".repeat(5 << 20)));
        loop {
            a.send(B, &"anyone there?".into());
            let next = tokio::time::timeout(Duration::from_millis(50), events(&mut a, &mut b, 1));
            if next.await.is_ok_and(|events| events.contains(&message(A, "anyone there?"))) {
                break;
            }
        }
        assert!(has_clogged.get(), "nothing trickled, so nothing was tested");
    });
}
