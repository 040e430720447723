//! Two or three transports on loopback sockets, each with a pool that only reads and writes.

mod builds;
mod connections;
mod revoked;

use std::ops::Deref;
use std::time::Duration;

use tokio::io::AsyncWriteExt;

use super::admission::Machine;
use super::handshake::Refusal;
use super::*;
use crate::pool::{Job, Pool};
use hopwire_machine::tls::TestAuthority;

/// In different regions.
const A: NodeId = NodeId(0);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(4);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
enum Event {
    Message(NodeId, String),
    Down(NodeId),
}

struct Relay {
    peers: Arc<Peers>,
    received: mpsc::UnboundedSender<Event>,
}

impl Job for Relay {
    type Worker = Vec<String>;

    fn worker(&self) -> Vec<String> {
        Vec::new()
    }

    fn read(&self, messages: &mut Vec<String>, socket: SocketId) {
        self.peers.receive(
            socket,
            messages,
            |_, _| Ok(None),
            |from, messages| {
                messages
                    .drain(..)
                    .for_each(|text| drop(self.received.send(Event::Message(from, text))));
            },
        );
    }

    fn fire_timers(&self, _: Moment) {}

    fn work(&self, _: &mut Vec<String>) -> bool {
        false
    }

    fn runnable(&self) -> usize {
        0
    }

    fn flush(&self, now: Moment) {
        self.peers.flush(now);
    }

    fn next_due(&self) -> Moment {
        self.peers.next_due()
    }
}

struct End {
    peers: Arc<Peers>,
    pool: Arc<Pool>,
    received: mpsc::UnboundedReceiver<Event>,
    downs: Downs,
}

impl End {
    fn start(config: &ClusterConfig, node: NodeId, listener: Listener) -> Self {
        Self::start_with(config, node, None, listener)
    }

    fn start_with(config: &ClusterConfig, me: NodeId, tls: Option<Tls>, port: Listener) -> Self {
        Self::start_build(config, (me, hopwire_machine::SPOKEN), tls, port)
    }

    fn start_build(
        config: &ClusterConfig,
        me: (NodeId, Protocols),
        tls: Option<Tls>,
        port: Listener,
    ) -> Self {
        let (poller, config) = (Arc::new(Poller::new().unwrap()), Arc::new(config.clone()));
        let catalog = Catalog::new(config.placement().into());
        let edits = Edits::since(None, &config, &catalog);
        let (peers, downs) = Peers::start(
            me,
            (config, catalog.into(), edits),
            tls,
            port,
            poller.clone(),
            Arc::default(),
            Arc::default(),
        );
        let (sender, received) = mpsc::unbounded_channel();
        let pool = Pool::new(poller, peers.cadence.clone(), 3, 0, Default::default());
        pool.start(&Arc::new(Relay { peers: peers.clone(), received: sender })).unwrap();
        Self { peers, pool, received, downs }
    }

    fn say(&self, to: NodeId, text: &str) {
        self.say_on(Channel::Main, to, text);
    }

    fn say_on(&self, channel: Channel, to: NodeId, text: &str) {
        self.peers.send(to, channel, &text, clock::now());
        self.poller.wake();
    }

    async fn next(&mut self) -> Event {
        tokio::select! {
            biased;
            Some(event) = self.received.recv() => event,
            Some(node) = self.downs.recv() => Event::Down(node),
            () = tokio::time::sleep(PATIENCE) => panic!("an expected event never came"),
        }
    }

    fn edit_machine(&self, node: NodeId, edit: impl FnOnce(&mut Machine)) {
        let mut machine = self.peer(node).machine.lock().clone();
        edit(&mut machine);
        self.set_machine(node, machine);
    }

    fn relocate(&self, node: NodeId, to: &str) {
        self.edit_machine(node, |machine| machine.address = to.into());
    }

    fn connections(&self, node: NodeId) -> usize {
        self.link(Route { node, channel: Channel::Main }).outlet.lock().connections()
    }
}

impl Deref for End {
    type Target = Peers;

    fn deref(&self) -> &Peers {
        &self.peers
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.pool.stop();
    }
}

/// Nothing can listen where its nodes are, until a test opens their ports.
fn example() -> ClusterConfig {
    let mut config = hopwire_machine::config::example();
    config.listed_mut().for_each(|it| it.address.peer = "127.0.0.1:0".into());
    config
}

/// Opens a port for `node`, and notes it in `config`.
fn listen(config: &mut ClusterConfig, node: NodeId) -> Listener {
    let listener = Listener::bind("127.0.0.1", 0, 8).unwrap();
    set_address(config, node, format!("localhost:{}", listener.port()));
    listener
}

fn set_address(config: &mut ClusterConfig, node: NodeId, address: String) {
    config.address_mut(node).peer = address;
}

/// Both know the cluster's secret, whatever their keys.
fn pair_with(mut config: ClusterConfig, [a_keys, b_keys]: [Option<Tls>; 2]) -> (End, End) {
    let (a, b) = (listen(&mut config, A), listen(&mut config, B));
    (End::start_with(&config, A, a_keys, a), End::start_with(&config, B, b_keys, b))
}

fn pair(config: &mut ClusterConfig) -> (End, End) {
    let (a, b) = (listen(config, A), listen(config, B));
    (End::start(config, A, a), End::start(config, B, b))
}

fn pair_over_tls() -> (End, End) {
    let authority = TestAuthority::new(example());
    pair_with(authority.config.clone(), [A, B].map(|node| Some(authority.tls(node))))
}

fn message(from: NodeId, text: &str) -> Event {
    Event::Message(from, text.into())
}

// Nothing is dialled before a test first awaits, so until then what it sends stays in the queue.

#[tokio::test]
async fn messages_queued_together_arrive_in_order_from_one_write() {
    let (a, mut b) = pair(&mut example());
    ["one", "two"].into_iter().for_each(|text| a.say(B, text));
    assert_eq!([b.next().await, b.next().await], [message(A, "one"), message(A, "two")]);
    drop(a.link(Route { node: B, channel: Channel::Main }).outlet.lock());
    assert_eq!(a.metrics.peer_writes.get(), 1);
}

#[tokio::test]
async fn many_threads_share_a_links_writes_and_each_ones_messages_stay_in_order() {
    const EACH: u32 = 20_000;
    for (a, mut b) in [pair(&mut example()), pair_over_tls()] {
        a.say(B, "hello");
        b.next().await;
        let began = clock::now();
        std::thread::scope(|threads| {
            for thread in 0..4 {
                let a = &a;
                threads.spawn(move || (0..EACH).for_each(|n| a.say(B, &format!("{thread} {n}"))));
            }
        });
        let mut expected = [0; 4];
        while expected != [EACH; 4] {
            let Event::Message(_, text) = b.next().await else { panic!("the link broke") };
            let (thread, n) = text.split_once(' ').unwrap();
            let expected = &mut expected[thread.parse::<usize>().unwrap()];
            assert_eq!(n.parse(), Ok(*expected));
            *expected += 1;
        }
        let intervals =
            clock::now().since(began).div_duration_f64(Cadence::default().interval().span());
        assert!(a.metrics.peer_writes.get() <= 10 + intervals as u64);
    }
}

#[tokio::test]
async fn a_turns_messages_of_any_size_arrive_in_order_and_only_where_they_were_sent() {
    let ((a, mut b), mut outbox) = (pair(&mut example()), Outbox::default());
    let texts = [1, 2, 20_000, 3, 15_000, 15_001, 15_002, 4, 5].map(|length| "x".repeat(length));
    for order in [[B, C], [C, B]] {
        for (text, to) in texts.iter().flat_map(|text| order.map(|to| (text.as_str(), to))) {
            outbox.add(&a, to, Channel::Main, &if to == B { text } else { "for another" }, |_| {
                Ok(None)
            });
        }
        outbox.dispatch(&a, clock::now());
        a.poller.wake();
        for text in &texts {
            assert!(b.next().await == message(A, text));
        }
    }
    assert_eq!(a.metrics.messages_sent.get(), 4 * texts.len() as u64);
}

#[tokio::test]
async fn a_full_queue_drops_messages_and_what_it_kept_arrives_whole() {
    let (a, mut b) = pair(&mut example());
    let large = "x".repeat(queue::BYTES_MAX / 10);
    (0..17).for_each(|_| a.say(B, &large));
    assert_eq!(a.metrics.messages_dropped.get(), 7);
    for _ in 0..10 {
        assert!(b.next().await == message(A, &large));
    }
}

/// A member decides the size of programs, prepares, results, copies and pages.
#[tokio::test]
async fn nor_do_other_bulky_frames_shut_small_ones_out() {
    let (a, mut b) = pair(&mut example());
    let prepare = "x".repeat(3 << 20);
    (0..20).for_each(|_| a.say(B, &prepare));
    a.say(B, "heartbeat");
    assert_eq!(a.metrics.messages_dropped.get(), 9);
    for _ in 0..11 {
        assert!(b.next().await == message(A, &prepare));
    }
    assert_eq!(b.next().await, message(A, "heartbeat"));
}

#[tokio::test]
async fn a_program_counts_against_its_payer_until_it_is_written() {
    let ((a, mut b), mut outbox) = (pair(&mut example()), Outbox::default());
    let (pool, program) = (hopwire_protocol::Pool::new(1 << 20), "x".repeat(100_000));
    {
        let _stalled = a.link(Route { node: B, channel: Channel::Main }).outlet.lock();
        outbox
            .add(&a, B, Channel::Main, &program, |bytes| Ok(pool.take(None, bytes).map(Arc::new)));
        assert_eq!(pool.payers(), 1);
    }
    // The second is taken from the queue only once the program has been written.
    a.say(B, "first");
    assert!(b.next().await == message(A, &program));
    assert_eq!(b.next().await, message(A, "first"));
    a.say(B, "second");
    assert_eq!(b.next().await, message(A, "second"));
    assert_eq!(pool.payers(), 0);
}

#[tokio::test]
async fn the_largest_messages_pass_a_full_queue_and_leave_room_behind_them_even_over_tls() {
    let (a, mut b) = pair_over_tls();
    let largest = "x".repeat(hopwire_vm::limits::CONTINUATION_BYTES_MAX + (1 << 20));
    let filler = "y".repeat(queue::BYTES_MAX / 10);
    let sent = [&[&largest][..], &[&filler; 10], &[&largest]].concat();
    sent.iter().for_each(|text| a.say(B, text));
    assert_eq!(a.metrics.messages_dropped.get(), 0);
    for text in sent {
        assert!(b.next().await == message(A, text));
    }
}

#[tokio::test]
async fn the_secret_and_the_authoritys_word_are_not_enough_without_the_nodes_own_key() {
    let authority = TestAuthority::new(example());
    let of_another_cluster = TestAuthority::new(example()).tls(A);
    for keys in
        [None, Some(of_another_cluster), Some(authority.impostor(A)), Some(authority.tls(C))]
    {
        let (mut a, mut b) = pair_with(authority.config.clone(), [keys, Some(authority.tls(B))]);
        b.say(A, "for the real one");
        assert_eq!(b.next().await, Event::Down(A));
        a.say(B, "forged");
        assert_eq!(a.next().await, Event::Down(B));
        assert!(a.received.is_empty() && b.received.is_empty());
    }
}

#[tokio::test]
async fn an_expired_certificate_matters_only_to_a_node_that_has_forgotten_who_was_revoked() {
    let authority = TestAuthority::new(example());
    let keys = [authority.lapsed(A), authority.tls(B)].map(Some);
    let (mut a, mut b) = pair_with(authority.config.clone(), keys);
    b.note_lost_catalog();
    b.say(A, "not for a thief");
    assert_eq!(b.next().await, Event::Down(A));
    a.say(B, "too soon");
    assert_eq!(a.next().await, Event::Down(B));
    b.trust_catalog(true);
    a.say(B, "now");
    assert_eq!(b.received.recv().await.unwrap(), message(A, "now"));
}

#[tokio::test]
async fn a_revoked_or_rekeyed_machine_loses_its_connections_and_gets_no_others() {
    let revoke: fn(&mut Machine) = |machine| machine.bar = Some(Refusal::Revoked);
    let rekey: fn(&mut Machine) = |machine| machine.key = "00".parse().ok();
    for edit in [revoke, rekey] {
        let (mut a, mut b) = pair_over_tls();
        a.say(B, "hello");
        b.next().await;
        b.edit_machine(A, edit);
        assert_eq!(a.next().await, Event::Down(B));
        b.say(A, "not for it");
        a.say(B, "let me in");
        assert_eq!(a.next().await, Event::Down(B));
        assert!(a.received.is_empty() && b.received.is_empty());
    }
}

#[tokio::test]
async fn a_retired_node_is_told_so() {
    let (a, b) = pair(&mut example());
    b.edit_machine(A, |machine| machine.bar = Some(Refusal::Retired));
    a.say(B, "anybody?");
    tokio::time::timeout(PATIENCE, a.await_retirement()).await.unwrap();
}

#[tokio::test]
async fn a_delayed_message_is_never_early() {
    let link_delay = Duration::from_millis(50);
    let (a, mut b) = pair(&mut ClusterConfig { link_delay, ..example() });
    let peers = a.peers.clone();
    std::thread::spawn(move || {
        for _ in 0..500 {
            peers.send(B, Channel::Main, &clock::now().0.to_string(), clock::now());
            peers.poller.wake();
            std::thread::sleep(Duration::from_micros(200));
        }
    });
    for _ in 0..500 {
        let Event::Message(_, sent) = b.next().await else { panic!("the link broke") };
        assert!(clock::now() >= Moment(sent.parse().unwrap()) + link_delay);
    }
}

#[tokio::test]
async fn a_cut_drops_messages_until_it_is_healed() {
    let (a, mut b) = pair(&mut example());
    a.rehearse(&Rehearsal { cut: vec![B], ..Rehearsal::default() });
    a.say(B, "lost");
    a.rehearse(&Rehearsal::default());
    a.say(B, "found");
    assert_eq!(b.next().await, message(A, "found"));
}

#[tokio::test]
async fn a_node_that_closes_or_refuses_is_reported_down() {
    let mut config = example();
    set_address(&mut config, C, "127.0.0.1:1".into());
    let (mut a, mut b) = pair(&mut config);
    a.say(C, "anybody?");
    assert_eq!(a.next().await, Event::Down(C));
    a.say(B, "goodbye");
    b.next().await;
    b.relocate(A, "nowhere");
    assert_eq!(a.next().await, Event::Down(B));
}

#[tokio::test]
async fn garbage_from_a_stranger_disturbs_nobody() {
    let (a, mut b) = pair(&mut example());
    let mut stranger = tokio::net::TcpStream::connect(&*a.address(B)).await.unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    a.say(B, "still here");
    assert_eq!(b.next().await, message(A, "still here"));
}

#[tokio::test]
async fn a_machine_at_another_address_is_heard_only_once_it_is_listed_there() {
    let mut config = example();
    set_address(&mut config, B, "127.0.0.1:1".into());
    let listener = listen(&mut config, A);
    let mut a = End::start(&config, A, listener);
    let listener = listen(&mut config, B);
    let mut moved = End::start(&config, B, listener);
    let refused = opening::connect(&moved, A, &moved.address(A), handshake::Purpose::Probe).await;
    assert_eq!(refused.err().map(|it| it.downcast().unwrap()), Some(Refusal::Elsewhere));

    a.relocate(B, &config.address(B).peer);
    moved.say(A, "I have moved");
    assert_eq!(a.next().await, message(B, "I have moved"));
    a.say(B, "welcome");
    assert_eq!(moved.next().await, message(A, "welcome"));
    a.say_on(Channel::Bulk, B, "a checkpoint");
    assert_eq!(moved.next().await, message(A, "a checkpoint"));
}

#[tokio::test]
async fn a_replaced_machine_that_comes_back_is_turned_away_and_diverts_no_messages() {
    for is_catalog_current in [false, true] {
        let mut config = example();
        let (a, mut replaced) = pair(&mut config);
        let listener = listen(&mut config, B);
        let mut replacement = End::start(&config, B, listener);
        a.relocate(B, &config.address(B).peer);
        a.trust_catalog(is_catalog_current);
        a.say(B, "first");
        replacement.next().await;
        replaced.say(A, "I am back");
        assert_eq!(replaced.next().await, Event::Down(A));
        a.say(B, "second");
        assert_eq!(replacement.next().await, message(A, "second"));
    }
}

/// It has a copy of the configuration, and so claims the same address, though it listens elsewhere.
fn copy_of(config: &ClusterConfig, node: NodeId) -> End {
    End::start(config, node, Listener::bind("127.0.0.1", 0, 8).unwrap())
}

#[tokio::test]
async fn a_machine_that_claims_its_successors_address_is_turned_away() {
    let mut config = example();
    let (mut a, mut b) = pair(&mut config);
    for has_met_the_real_one in [false, true] {
        let mut copy = copy_of(&config, B);
        copy.say(A, "forged");
        assert_eq!(copy.next().await, Event::Down(A), "{has_met_the_real_one}");
        a.say(B, "for the real one");
        assert_eq!(b.next().await, message(A, "for the real one"));
    }
    b.say(A, "real");
    assert_eq!(a.next().await, message(B, "real"));
}

#[tokio::test]
async fn nor_is_a_copy_let_in_while_the_real_machine_does_not_answer() {
    let mut config = example();
    let (listener, _paused) = (listen(&mut config, A), listen(&mut config, B));
    let (a, mut copy) = (End::start(&config, A, listener), copy_of(&config, B));
    copy.say(A, "forged");
    assert_eq!(copy.next().await, Event::Down(A));
    assert!(a.received.is_empty());
}

#[tokio::test]
async fn a_machine_is_not_heard_once_its_seat_has_moved() {
    let (a, mut b) = pair(&mut example());
    a.say(B, "hello");
    b.next().await;
    // The next message stays in the kernel until the machine has been shut out.
    b.pool.stop();
    let socket = *b.peers.connections.lock().keys().next().unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    a.say(B, "too late");
    let connection = b.peers.connections.lock()[&socket].clone();
    while connection.socket.peek(&mut [0]).is_err() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    b.edit_machine(A, |machine| machine.bar = Some(Refusal::Revoked));
    b.peers.receive::<String>(
        socket,
        &mut Vec::new(),
        |_, _| Ok(None),
        |_, heard| panic!("it heard {heard:?}"),
    );
}

#[tokio::test]
async fn silent_strangers_in_every_place_keep_no_peer_out() {
    let (a, mut b) = pair(&mut example());
    let mut strangers = Vec::new();
    // Each would hold one of the eight places for 3 s, which is as long as a caller waits.
    for _ in 0..24 {
        strangers.push(tokio::net::TcpStream::connect(&*a.address(B)).await.unwrap());
    }
    opening::connect(&a, B, &a.address(B), handshake::Purpose::Probe).await.unwrap();
    a.say(B, "past them");
    assert_eq!(b.next().await, message(A, "past them"));
}
