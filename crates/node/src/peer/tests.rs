//! Two or three transports on loopback sockets, driven by hand.

mod connections;

use std::future::poll_fn;

use tokio::io::AsyncWriteExt;
use tokio::runtime::LocalRuntime;

use super::*;
use crate::clock;
use crate::config::tests::example;
use crate::tls::tests::TestAuthority;

/// In different regions.
const A: NodeId = NodeId(3);
const B: NodeId = NodeId(4);

impl PeerMessage for String {
    fn without_testimony(self) -> Self {
        self.replace("it is noon", "...")
    }

    fn testified_in(&self) -> Option<CatalogVersion> {
        self.split_once(" in version ")?.1.parse().ok().map(CatalogVersion)
    }
}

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
    start_with(config, node, None, listener)
}

fn start_with(
    config: &ClusterConfig,
    node: NodeId,
    tls: Option<Tls>,
    listener: Listener,
) -> Peers<String> {
    Peers::start(node, Arc::new(config.clone()), tls, listener, Arc::default()).unwrap()
}

/// Both know the cluster's secret, whatever their keys.
fn pair_with(mut config: ClusterConfig, keys: [Option<Tls>; 2]) -> (Peers<String>, Peers<String>) {
    let ([a_keys, b_keys], a, b) = (keys, listen(&mut config, A), listen(&mut config, B));
    (start_with(&config, A, a_keys, a), start_with(&config, B, b_keys, b))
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
fn the_largest_messages_pass_a_full_queue_and_leave_room_behind_them_even_over_tls() {
    on_one_thread(async {
        let (authority, config) = (TestAuthority::new(), example());
        let keys = [A, B].map(|node| Some(authority.tls(&config, node)));
        let (mut a, mut b) = pair_with(config, keys);
        let largest = "x".repeat(hopwire_vm::limits::CONTINUATION_BYTES_MAX + (1 << 20));
        let filler = "y".repeat(3 << 20);
        let sent = [&largest, &filler, &filler, &filler, &largest];
        sent.iter().for_each(|text| a.send(B, text));
        assert_eq!(a.network.metrics.messages_dropped.get(), 0);
        assert!(events(&mut a, &mut b, sent.len()).await == sent.map(|text| message(A, text)));
    });
}

#[test]
fn large_programs_take_little_of_a_queue_and_shut_nothing_else_out() {
    on_one_thread(async {
        let (mut a, mut b) = pair_with(example(), [None, None]);
        let (program, heartbeat) = ("x".repeat(3 << 20), "heartbeat".to_owned());
        (0..10).for_each(|_| a.send_program(B, &program));
        a.send(B, &heartbeat);
        assert_eq!(a.network.metrics.messages_dropped.get(), 4);
        assert!(events(&mut a, &mut b, 7).await.last() == Some(&message(A, &heartbeat)));
    });
}

/// A member decides the size of prepares, results, copies and pages too.
#[test]
fn nor_do_other_bulky_frames_shut_small_ones_out() {
    on_one_thread(async {
        let (mut a, mut b) = pair_with(example(), [None, None]);
        let (prepare, heartbeat) = ("x".repeat(3 << 20), "heartbeat".to_owned());
        (0..10).for_each(|_| a.send(B, &prepare));
        a.send(B, &heartbeat);
        assert_eq!(a.network.metrics.messages_dropped.get(), 7);
        assert!(events(&mut a, &mut b, 4).await.last() == Some(&message(A, &heartbeat)));
    });
}

#[test]
fn knowing_the_secret_is_not_enough_without_the_seats_own_certificate() {
    on_one_thread(async {
        let (authority, config) = (TestAuthority::new(), example());
        let of_another_cluster = authority.tls(&example(), A).posing_in(config.cluster_id);
        let of_another_authority = TestAuthority::new().tls(&config, A);
        let of_another_seat = authority.tls(&config, NodeId(5));
        for keys in
            [None, Some(of_another_cluster), Some(of_another_authority), Some(of_another_seat)]
        {
            let (mut a, mut b) = pair_with(config.clone(), [keys, Some(authority.tls(&config, B))]);
            b.send(A, &"for the real one".into());
            assert_eq!(events(&mut a, &mut b, 1).await, [PeerEvent::Down(A)]);
            a.send(B, &"forged".into());
            assert_eq!(events(&mut b, &mut a, 1).await, [PeerEvent::Down(B)]);
        }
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
fn an_old_catalog_does_not_turn_away_a_node_that_has_moved_again() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        let listener = listen(&mut config, B);
        let mut latest = start(&config, B, listener);
        latest.send(A, &"I have moved again".into());
        assert_eq!(events(&mut latest, &mut a, 1).await, [message(B, "I have moved again")]);
    });
}

#[test]
fn only_the_machine_that_the_catalog_seats_is_heard_as_a_witness() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        let listener = listen(&mut config, B);
        let mut caller = start(&config, B, listener);
        // It had the seat, and has heard that it was replaced.
        caller.date_addresses(CatalogVersion(1));
        caller.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        caller.date_addresses(CatalogVersion(2));
        caller.send(A, &"hello, it is noon".into());
        assert_eq!(events(&mut caller, &mut a, 1).await, [message(B, "hello, ...")]);
        a.relocate(|node| (node == B).then_some(&config.address(B).peer));
        caller.send(A, &"hello, it is noon".into());
        assert_eq!(events(&mut caller, &mut a, 1).await, [message(B, "hello, it is noon")]);
    });
}

#[test]
fn a_move_that_an_accepted_loss_has_voided_lets_no_replaced_machine_back_in() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        a.hold_seat_for(B, Some(hopwire_controller::machine_at("127.0.0.1:2")));
        a.trust_addresses(true);
        let founder = config.address(B).peer.as_str();
        let admits = |address| a.network.check_seat(B, address, CatalogVersion(1)).is_ok();
        assert_eq!([founder, "127.0.0.1:1", "127.0.0.1:2"].map(admits), [false, false, true]);
    });
}

#[test]
fn nor_is_one_that_was_replaced_before_it_had_heard_that_it_was_seated() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        let listener = listen(&mut config, B);
        let mut caller = start(&config, B, listener);
        a.relocate(|node| (node == B).then_some(&config.address(B).peer));
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        caller.send(A, &"hello, it is noon".into());
        let heard = events(&mut caller, &mut a, 1).await;
        assert_eq!(heard, [message(B, "hello, ...")], "it is heard as a witness");
    });
}

#[test]
fn a_claimant_is_heard_only_while_its_catalog_is_as_new_as_the_hearers() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        let listener = listen(&mut config, B);
        let mut claimant = start(&config, B, listener);
        for (version, heard) in [(5, "it is noon in version 5"), (6, "... in version 5")] {
            a.date_addresses(CatalogVersion(version));
            claimant.send(A, &"it is noon in version 5".into());
            assert_eq!(events(&mut claimant, &mut a, 1).await, [message(B, heard)]);
        }
    });
}

#[test]
fn a_machine_that_is_replaced_while_it_is_being_dialled_is_no_witness() {
    on_one_thread(async {
        let mut config = example();
        let listener = listen(&mut config, A);
        let mut a = start(&config, A, listener);
        let listener = listen(&mut config, B);
        // So that it cannot dial `A` itself.
        config.nodes.get_mut(&A.to_string()).unwrap().peer = "127.0.0.1:2".into();
        let mut replaced = start(&config, B, listener);
        replaced.date_addresses(CatalogVersion(1));
        a.relocate(|node| (node == B).then_some(&config.address(B).peer));
        let (network, notifier) = (a.network.clone(), a.notifier.clone());
        let mut dial = Box::pin(connection::dial(B, 0, network, notifier));
        assert!(poll_fn(|context| Poll::Ready(dial.as_mut().poll(context))).await.is_pending());
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        a.date_addresses(CatalogVersion(2));
        dial.await;
        poll_fn(|context| {
            replaced.exchange(context, &mut Vec::new());
            if replaced.link(A).connections() > 0 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        replaced.send(A, &"it is noon in version 1".into());
        assert_eq!(events(&mut replaced, &mut a, 1).await, [message(B, "... in version 1")]);
    });
}

#[test]
fn directory_replicas_let_each_other_in_while_a_seat_is_kept_for_an_earlier_holder() {
    on_one_thread(async {
        let (mut config, [own, sibling, _]) = (example(), NodeId::DIRECTORY);
        let listener = listen(&mut config, own);
        let mut replica = start(&config, own, listener);
        replica.hold_seat_for(sibling, Some(hopwire_controller::machine_at("127.0.0.1:2")));
        replica.trust_addresses(true);
        let admits = |it| replica.network.check_seat(sibling, it, CatalogVersion(0)).is_ok();
        assert_eq!([&*config.address(sibling).peer, "127.0.0.1:1"].map(admits), [true, false]);
    });
}

/// `A` last heard, in version 5, that the seat had left the configuration's address.
#[test]
fn an_old_catalog_lets_in_the_configured_machine_only_if_a_newer_one_gives_it_the_seat() {
    // The caller's catalog, whether that moves the seat to it or away, and whether `A`'s is current.
    for (version, is_seated, is_current, refusal) in [
        (6, true, false, None),
        (4, true, false, Some(Refusal::SeemsReplaced)),
        (5, false, false, Some(Refusal::SeemsReplaced)),
        (6, false, false, Some(Refusal::SeemsReplaced)),
        (4, true, true, Some(Refusal::Replaced)),
    ] {
        on_one_thread(async move {
            let mut config = example();
            let (mut a, mut b) = pair(&mut config);
            a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
            a.date_addresses(CatalogVersion(5));
            a.trust_addresses(is_current);
            let seated = if is_seated { &config.address(B).peer } else { "127.0.0.1:1" };
            b.relocate(|node| (node == B).then_some(seated));
            b.date_addresses(CatalogVersion(version));
            let (address, purpose) = (b.network.address(A), handshake::Purpose::Messages);
            let met = connection::connect(A, &address, purpose, &b.network).await;
            // The connection is kept open, or `A` would report its end.
            let said =
                met.as_ref().err().map(|error| error.get_ref().unwrap().downcast_ref().unwrap());
            assert_eq!(said, refusal.as_ref());
            if refusal.is_none() {
                b.send(A, &"the seat is mine again".into());
                assert_eq!(events(&mut b, &mut a, 1).await, [message(B, "the seat is mine again")]);
            }
        });
    }
}

#[test]
fn a_replaced_machine_that_comes_back_is_turned_away_and_diverts_no_messages() {
    [false, true].into_iter().for_each(turn_away_a_replaced_machine);
}

fn turn_away_a_replaced_machine(is_catalog_current: bool) {
    on_one_thread(async move {
        let mut config = example();
        let (mut a, mut replaced) = pair(&mut config);
        let listener = listen(&mut config, B);
        let mut replacement = start(&config, B, listener);
        a.relocate(|node| (node == B).then_some(&*config.address(B).peer));
        a.trust_addresses(is_catalog_current);
        a.send(B, &"first".into());
        events(&mut a, &mut replacement, 1).await;
        replaced.send(A, &"I am back".into());
        assert_eq!(events(&mut a, &mut replaced, 1).await, [PeerEvent::Down(A)]);
        a.send(B, &"second".into());
        assert_eq!(events(&mut a, &mut replacement, 1).await, [message(A, "second")]);
    });
}

#[test]
fn messages_go_to_the_claimant_of_a_seat_though_the_old_machine_is_still_connected() {
    on_one_thread(async {
        let mut config = example();
        let (mut a, mut paused) = pair(&mut config);
        a.send(B, &"before".into());
        events(&mut a, &mut paused, 1).await;
        let listener = listen(&mut config, B);
        let mut successor = start(&config, B, listener);
        successor.send(A, &"I claim the seat".into());
        events(&mut successor, &mut a, 1).await;
        let machine = hopwire_controller::machine_at(&config.address(B).peer);
        a.favour_claimants(|seat| (seat == B.replica()).then_some(machine));
        a.send(B, &"after".into());
        assert_eq!(events(&mut a, &mut successor, 1).await, [message(A, "after")]);
    });
}

#[test]
fn an_old_catalog_asks_a_directory_machine_that_a_newer_one_seats_though_the_old_one_runs() {
    for version in [5, 6] {
        on_one_thread(async move {
            let (mut config, seat) = (example(), NodeId::DIRECTORY[0]);
            let (listener, old_listener) = (listen(&mut config, A), listen(&mut config, seat));
            let (mut a, mut old) =
                (start(&config, A, listener), start(&config, seat, old_listener));
            a.date_addresses(CatalogVersion(5));
            let listener = listen(&mut config, seat);
            let mut other = start(&config, seat, listener);
            other.date_addresses(CatalogVersion(version));
            for machine in [&mut old, &mut other] {
                machine.send(A, &"here".into());
                assert_eq!(events(machine, &mut a, 1).await, [message(seat, "here")]);
            }
            a.send(seat, &"poll".into());
            let asked = if version > 5 { &mut other } else { &mut old };
            assert_eq!(events(&mut a, asked, 1).await, [message(A, "poll")]);
        });
    }
}

#[test]
fn a_machine_that_claims_its_successors_address_is_turned_away() {
    [false, true].into_iter().for_each(turn_away_a_second_process);
}

fn turn_away_a_second_process(has_heard_of_the_move: bool) {
    on_one_thread(async move {
        let mut config = example();
        let elsewhere = listen(&mut config, B);
        let (mut a, mut successor) = pair(&mut config);
        if has_heard_of_the_move {
            a.relocate(|node| (node == B).then_some(&*config.address(B).peer));
            a.trust_addresses(true);
        }
        let mut replaced = start(&config, B, elsewhere);
        replaced.send(A, &"I am back".into());
        a.send(B, &"who is there?".into());
        assert_eq!(events(&mut a, &mut replaced, 1).await, [PeerEvent::Down(A)]);
        successor.send(A, &"the real one".into());
        assert_eq!(events(&mut successor, &mut a, 1).await, [message(B, "the real one")]);
    });
}

#[test]
fn a_machine_is_not_heard_once_its_seat_has_moved() {
    on_one_thread(async {
        let mut config = example();
        let (mut a, mut replaced) = pair(&mut config);
        replaced.send(A, &"before".into());
        events(&mut replaced, &mut a, 1).await;
        a.relocate(|node| (node == B).then_some("127.0.0.1:1"));
        a.trust_addresses(true);
        replaced.send(A, &"after".into());
        let mut heard = Vec::new();
        poll_fn(|context| {
            let mut told = Vec::new();
            replaced.exchange(context, &mut told);
            a.exchange(context, &mut heard);
            if told.contains(&PeerEvent::Down(A)) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        assert!(!heard.contains(&message(B, "after")));
    });
}
