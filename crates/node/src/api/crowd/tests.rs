use std::pin::pin;
use std::task::{Context, Waker};

use super::*;

const CAPACITY: usize = 320;
const STRANGERS_MAX: usize = 40;
const CALLERS_MAX: usize = 270;

fn is_dismissed(visit: &Visit) -> bool {
    pin!(visit.dismissed()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
}

fn stranger(crowd: &Arc<Crowd>, host: u8) -> Visit {
    crowd.enter(([10, 0, 0, host], 1).into(), CAPACITY)
}

fn caller(crowd: &Arc<Crowd>, role: Role, name: &str) -> Option<Visit> {
    let visit = stranger(crowd, 1);
    visit.recognise(&Caller { role, name: name.into() }, || u64::MAX).ok().map(|()| visit)
}

fn member(crowd: &Arc<Crowd>, name: &str) -> Visit {
    caller(crowd, Role::Member, name).unwrap()
}

#[test]
fn a_flood_of_strangers_pushes_out_only_its_own() {
    let crowd = Arc::default();
    let (acme, newcomer) = (member(&crowd, "acme"), stranger(&crowd, 2));
    let flood: Vec<_> = (0..2 * STRANGERS_MAX).map(|_| stranger(&crowd, 1)).collect();
    assert!(!is_dismissed(&acme) && !is_dismissed(&newcomer));
    assert_eq!(flood.iter().filter(|visit| !is_dismissed(visit)).count(), STRANGERS_MAX - 1);
    drop((acme, newcomer, flood));
    let rooms = lock(&crowd.rooms);
    assert!(rooms.strangers.parties.is_empty() && rooms.callers.count == 0);
}

#[test]
fn a_firm_gets_half_of_the_connections_at_most() {
    let crowd = Arc::default();
    let hoard: Vec<_> = std::iter::from_fn(|| caller(&crowd, Role::Member, "bolt")).collect();
    assert_eq!(hoard.len(), CALLERS_MAX / 2 + 1);
    assert!(!hoard.iter().chain([&member(&crowd, "acme")]).any(is_dismissed));
}

#[test]
fn in_a_full_room_whoever_holds_most_makes_way() {
    let crowd = Arc::default();
    let acme = member(&crowd, "acme");
    let operator = |_| caller(&crowd, Role::Operator, "olga").unwrap();
    let hoard: Vec<_> = (1..CALLERS_MAX).map(operator).collect();
    let _bolt = member(&crowd, "bolt");
    assert!(!is_dismissed(&acme) && is_dismissed(&hoard[0]) && !is_dismissed(&hoard[1]));
}

#[test]
fn whoever_leaves_most_unread_loses_its_connections() {
    let crowd = Arc::default();
    let visits = ["acme", "bolt", "bolt"].map(|name| member(&crowd, name));
    let megabyte = bytes::Bytes::from(vec![0; 1 << 20]);
    let answer = |visit: &Visit| {
        visit.make_room_for_answer();
        visit.begin_exchange().answer_with(megabyte.clone().into())
    };
    let unread: Vec<_> = (0..130).map(|number| answer(&visits[usize::from(number > 9)])).collect();
    assert_eq!(visits.each_ref().map(is_dismissed), [false, true, true]);
    drop(unread);
    assert_eq!(crowd.unsent_bytes.load(Relaxed), 0);
}

#[test]
fn only_a_stranger_runs_out_of_answers() {
    let crowd = Arc::default();
    let visits = [member(&crowd, "acme"), stranger(&crowd, 1)];
    (0..=STRANGER_REQUESTS_MAX).for_each(|_| visits.iter().for_each(Visit::count_answer));
    assert_eq!(visits.each_ref().map(is_dismissed), [false, true]);
}

#[test]
fn strangers_cannot_cost_a_firm_its_connections_by_holding_a_little_less() {
    let crowd = Arc::default();
    let visits = [member(&crowd, "acme"), stranger(&crowd, 1)];
    // About 80 MB and 60 MB.
    let open = |visit: &Visit, count| Vec::from_iter((0..count).map(|_| visit.begin_exchange()));
    let _exchanges = [open(&visits[0], 32_000), open(&visits[1], 24_000)];
    assert_eq!(visits.each_ref().map(is_dismissed), [false, true]);
}
