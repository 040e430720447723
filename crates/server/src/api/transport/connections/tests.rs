use std::pin::pin;
use std::task::{Context, Waker};

use super::*;

const CAPACITY: usize = 320;
const STRANGERS_MAX: usize = 40;
const CALLERS_MAX: usize = 270;

fn is_dismissed(connection: &ClientConnection) -> bool {
    pin!(connection.dismissed()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
}

fn stranger(all: &Arc<Connections>, host: u8) -> ClientConnection {
    all.enter(([10, 0, 0, host], 1).into(), CAPACITY)
}

fn caller(all: &Arc<Connections>, role: Role, name: &str) -> Option<ClientConnection> {
    let connection = stranger(all, 1);
    connection
        .recognise(&Caller { role, name: name.into() }, || {
            (role != Role::Operator).then_some(u64::MAX)
        })
        .ok()
        .map(|()| connection)
}

fn member(all: &Arc<Connections>, name: &str) -> ClientConnection {
    caller(all, Role::Member, name).unwrap()
}

#[test]
fn a_flood_of_strangers_pushes_out_only_its_own() {
    let all = Arc::new(Connections::new(128 << 20));
    let (acme, newcomer) = (member(&all, "acme"), stranger(&all, 2));
    let flood: Vec<_> = (0..2 * STRANGERS_MAX).map(|_| stranger(&all, 1)).collect();
    assert!(!is_dismissed(&acme) && !is_dismissed(&newcomer));
    assert_eq!(
        flood.iter().filter(|connection| !is_dismissed(connection)).count(),
        STRANGERS_MAX - 1
    );
    drop((acme, newcomer, flood));
    let pools = all.pools.lock();
    assert!(pools.strangers.parties.is_empty() && pools.callers.count == 0);
}

#[test]
fn a_firm_gets_half_of_the_connections_at_most() {
    let all = Arc::new(Connections::new(128 << 20));
    let hoard: Vec<_> = std::iter::from_fn(|| caller(&all, Role::Member, "bolt")).collect();
    assert_eq!(hoard.len(), CALLERS_MAX / 2 + 1);
    assert!(!hoard.iter().chain([&member(&all, "acme")]).any(is_dismissed));
}

#[test]
fn in_a_full_pool_whoever_holds_most_makes_way() {
    let all = Arc::new(Connections::new(128 << 20));
    let acme = member(&all, "acme");
    let operator = |_| caller(&all, Role::Operator, "olga").unwrap();
    let hoard: Vec<_> = (1..CALLERS_MAX).map(operator).collect();
    let _bolt = member(&all, "bolt");
    assert!(!is_dismissed(&acme) && is_dismissed(&hoard[0]) && !is_dismissed(&hoard[1]));
}

#[test]
fn whoever_leaves_most_unread_loses_its_connections() {
    let all = Arc::new(Connections::new(128 << 20));
    let connections = ["acme", "bolt", "bolt"].map(|name| member(&all, name));
    let megabyte = bytes::Bytes::from(vec![0; 1 << 20]);
    let answer = |connection: &ClientConnection| {
        connection.make_room_for_answer();
        connection.begin_exchange().answer_with(megabyte.clone().into())
    };
    let unread: Vec<_> =
        (0..130).map(|number| answer(&connections[usize::from(number > 9)])).collect();
    assert_eq!(connections.each_ref().map(is_dismissed), [false, true, true]);
    drop(unread);
    assert_eq!(all.unsent_bytes.load(Relaxed), 0);
}

#[test]
fn only_a_stranger_runs_out_of_answers() {
    let all = Arc::new(Connections::new(128 << 20));
    let connections = [member(&all, "acme"), stranger(&all, 1)];
    (0..=STRANGER_REQUESTS_MAX)
        .for_each(|_| connections.iter().for_each(ClientConnection::count_answer));
    assert_eq!(connections.each_ref().map(is_dismissed), [false, true]);
}

#[test]
fn strangers_cannot_cost_a_firm_its_connections_by_holding_a_little_less() {
    let crowd = Arc::new(Connections::new(128 << 20));
    let visits = [member(&crowd, "acme"), stranger(&crowd, 1)];
    // About 80 MB and 60 MB.
    let open = |visit: &ClientConnection, count| {
        Vec::from_iter((0..count).map(|_| visit.begin_exchange()))
    };
    let _exchanges = [open(&visits[0], 32_000), open(&visits[1], 24_000)];
    assert_eq!(visits.each_ref().map(is_dismissed), [false, true]);
}
