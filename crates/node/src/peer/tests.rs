//! Two or three transports on loopback sockets, driven by hand.

use std::future::poll_fn;

use tokio::io::AsyncWriteExt;
use tokio::runtime::LocalRuntime;

use super::*;
use crate::clock;
use crate::config::tests::example;

/// In different regions.
const A: NodeId = NodeId(3);
const B: NodeId = NodeId(4);

fn on_one_thread(test: impl Future<Output = ()>) {
    let bounded = async { tokio::time::timeout(Duration::from_secs(60), test).await };
    LocalRuntime::new().unwrap().block_on(bounded).expect("an expected event never came");
}

/// Opens a port for `node`, and notes it in `config`.
fn listen(config: &mut ClusterConfig, node: NodeId) -> Listener {
    let listener = Listener::bind("127.0.0.1", 0, 8).unwrap();
    let address = config.nodes.get_mut(&node.to_string()).unwrap();
    address.peer = format!("localhost:{}", listener.port());
    listener
}

fn start(config: &ClusterConfig, node: NodeId, listener: Listener) -> Peers<String> {
    Peers::start(node, Arc::new(config.clone()), listener, Arc::default()).unwrap()
}

fn pair(config: &mut ClusterConfig) -> (Peers<String>, Peers<String>) {
    let (a, b) = (listen(config, A), listen(config, B));
    (start(config, A, a), start(config, B, b))
}

/// Drives both until `watched` has had at least `count` events.
async fn events(
    other: &mut Peers<String>,
    watched: &mut Peers<String>,
    count: usize,
) -> Vec<PeerEvent<String>> {
    let mut events = Vec::new();
    poll_fn(|context| {
        other.exchange(context, &mut Vec::new());
        watched.exchange(context, &mut events);
        if events.len() >= count { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    events
}

fn message(from: NodeId, text: &str) -> PeerEvent<String> {
    PeerEvent::Message { from, message: text.into() }
}

#[test]
fn messages_queued_together_arrive_in_order_from_one_write() {
    on_one_thread(async {
        let (mut a, mut b) = pair(&mut example());
        ["one", "two"].into_iter().for_each(|text| a.send(B, &text.into()));
        assert_eq!(events(&mut a, &mut b, 2).await, [message(A, "one"), message(A, "two")]);
        assert_eq!(a.network.metrics.peer_writes.get(), 1);
    });
}

#[test]
fn a_full_queue_drops_messages_and_what_it_kept_arrives_whole() {
    on_one_thread(async {
        let (mut a, mut b) = pair(&mut example());
        let large = "x".repeat(3 << 20);
        (0..10).for_each(|_| a.send(B, &large));
        assert_eq!(a.network.metrics.messages_dropped.get(), 7);
        let arrived = events(&mut a, &mut b, 3).await;
        assert!(arrived.iter().all(|event| *event == message(A, &large)));
    });
}

#[test]
fn a_delayed_message_is_never_early() {
    on_one_thread(async {
        let link_delay = Duration::from_millis(50);
        let (mut a, mut b) = pair(&mut ClusterConfig { link_delay, ..example() });
        let sent = clock::now();
        a.send(B, &"slow".into());
        events(&mut a, &mut b, 1).await;
        assert!(clock::now() >= sent + link_delay);
    });
}

#[test]
fn a_cut_drops_messages_until_it_is_healed() {
    on_one_thread(async {
        let (mut a, mut b) = pair(&mut example());
        a.cut(&[B]);
        a.send(B, &"lost".into());
        a.cut(&[]);
        a.send(B, &"found".into());
        assert_eq!(events(&mut a, &mut b, 1).await, [message(A, "found")]);
    });
}

#[test]
fn a_node_that_closes_or_refuses_is_reported_down() {
    on_one_thread(async {
        let mut config = example();
        let silent = NodeId(8);
        config.nodes.get_mut(&silent.to_string()).unwrap().peer = "127.0.0.1:1".into();
        let (mut a, mut b) = pair(&mut config);
        a.send(silent, &"anybody?".into());
        assert_eq!(events(&mut b, &mut a, 1).await, [PeerEvent::Down(silent)]);
        a.send(B, &"goodbye".into());
        events(&mut a, &mut b, 1).await;
        b.link(A).keep_only("nowhere");
        assert_eq!(events(&mut b, &mut a, 1).await, [PeerEvent::Down(B)]);
    });
}

#[test]
fn garbage_from_a_stranger_disturbs_nobody() {
    on_one_thread(async {
        let (mut a, mut b) = pair(&mut example());
        let mut stranger = tokio::net::TcpStream::connect(&*a.network.address(B)).await.unwrap();
        stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        a.send(B, &"still here".into());
        assert_eq!(events(&mut a, &mut b, 1).await, [message(A, "still here")]);
    });
}

#[test]
fn a_replacement_is_answered_before_its_address_is_known() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        let listener = listen(&mut config, B);
        let mut replacement = start(&config, B, listener);
        replacement.send(A, &"may I join?".into());
        events(&mut replacement, &mut a, 1).await;
        a.send(B, &"welcome".into());
        assert_eq!(events(&mut a, &mut replacement, 1).await, [message(A, "welcome")]);
    });
}

#[test]
fn a_replaced_machine_that_comes_back_does_not_divert_messages() {
    on_one_thread(async {
        let mut config = example();
        let (mut a, mut replaced) = pair(&mut config);
        let listener = listen(&mut config, B);
        let mut replacement = start(&config, B, listener);
        a.relocate(|node| (node == B).then_some(&*config.address(B).peer));
        a.send(B, &"first".into());
        events(&mut a, &mut replacement, 1).await;
        replaced.send(A, &"I am back".into());
        events(&mut replaced, &mut a, 1).await;
        a.send(B, &"second".into());
        assert_eq!(events(&mut a, &mut replacement, 1).await, [message(A, "second")]);
    });
}
