use hopwire_directory::Credential;
use hopwire_model::{Digest, Placement, Scope, TokenAttributes};

use super::*;

const NOW: Moment = Moment(0);

/// A job is its caller and its cost.
type Costed = Queue<(&'static str, u64)>;

fn catalog() -> Catalog {
    Catalog::new(Placement::even(3, 3, 1, Default::default()).unwrap().into())
}

fn member(name: &str) -> Caller {
    Caller { role: Role::Member, name: name.into() }
}

fn push(queue: &mut Costed, caller: &'static str, fuel: u64, count: usize) {
    (0..count).for_each(|_| _ = queue.push(&member(caller), (caller, fuel), false, NOW));
}

/// Runs so many, one after the other, and returns their callers.
fn run(queue: &mut Costed, count: usize) -> String {
    let run_one = |_| {
        let (Turn { job: (caller, fuel), .. }, slot) = queue.pop(&catalog(), NOW).unwrap();
        queue.finish(slot, fuel);
        caller
    };
    (0..count).map(run_one).collect()
}

/// Starts all that may run at once, and returns their callers.
fn start_all(queue: &mut Costed) -> String {
    std::iter::from_fn(|| queue.pop(&catalog(), NOW)).map(|(turn, _)| turn.job.0).collect()
}

#[test]
fn callers_get_equal_fuel_however_much_each_has_queued() {
    let mut queue = Queue::new(1, 1_000);
    push(&mut queue, "a", 100, 500);
    push(&mut queue, "b", 10, 200);
    let ran = run(&mut queue, 44);
    assert_eq!((ran.matches('a').count(), ran.matches('b').count()), (4, 40));
}

#[test]
fn an_operator_does_not_wait_behind_a_member_of_its_name() {
    let mut queue = Costed::new(1, 1_000);
    push(&mut queue, "a", 100, 500);
    queue.push(&Caller { role: Role::Operator, ..member("a") }, ("O", 10), false, NOW);
    assert!(run(&mut queue, 2).contains('O'));
}

#[test]
fn an_operator_with_a_scoped_token_has_a_members_threads_and_quota() {
    let scopes = Some(vec![Scope::Send(None)]);
    let attributes = Some(TokenAttributes { scopes, ..TokenAttributes::default() }.into());
    let (caller, mut catalog) = (Caller { role: Role::Operator, ..member("job") }, catalog());
    let scoped = Credential { caller, attributes, ..Credential::founding(Digest::default()) };
    catalog.record(vec![scoped]).unwrap();
    let threads_and_quota = |name| {
        let (mut queue, caller) =
            (Costed::new(8, 9), Caller { role: Role::Operator, ..member(name) });
        (0..9).for_each(|_| _ = queue.push(&caller, (name, 1), false, NOW));
        queue.charge(&caller, 3 * catalog.default_quotas().fuel_per_second, &catalog, NOW);
        let turns = Vec::from_iter(std::iter::from_fn(|| queue.pop(&catalog, NOW)));
        (turns.len(), turns[0].0.seconds_over_quota)
    };
    assert_eq!(["job", "olga"].map(threads_and_quota), [(4, Some(3)), (8, None)]);
}

#[test]
fn a_newcomer_gets_half_of_the_threads_and_heavy_members_share_a_quarter() {
    let mut queue = Queue::new(8, 1_000);
    push(&mut queue, "g", fuel::HEAVY, 9);
    push(&mut queue, "h", fuel::HEAVY, 9);
    assert_eq!(run(&mut queue, 2), "gh");
    assert_eq!((start_all(&mut queue).len(), queue.threads_wanted()), (2, 0));
    assert_eq!(queue.delay(NOW + ACTIVE_FOR), Duration::ZERO);
    push(&mut queue, "n", fuel::HEAVY, 9);
    assert_eq!(start_all(&mut queue), "nnnn");
}

/// Starts all that may run at once, and interrupts those that it must. Returns the callers of the rest.
fn start_and_interrupt(queue: &mut Costed) -> String {
    let mut running = String::new();
    loop {
        let started = Vec::from_iter(std::iter::from_fn(|| queue.pop(&catalog(), NOW)));
        if started.is_empty() {
            return running;
        }
        for (Turn { job: (caller, fuel), may_be_long, .. }, slot) in started {
            if may_be_long || fuel <= fuel::LONG {
                running += caller;
            } else {
                queue.push(&member(caller), (caller, fuel), true, NOW);
                queue.finish(slot, fuel::LONG);
            }
        }
    }
}

#[test]
fn several_members_first_long_runs_leave_a_thread_for_a_light_one() {
    for threads in [1, 2, 4] {
        let mut queue = Queue::new(threads, 1_000);
        for member in ["a", "b", "c", "d"] {
            push(&mut queue, member, hopwire_vm::limits::SCRIPT_FUEL_MAX, 12);
        }
        assert_eq!(start_and_interrupt(&mut queue).len(), 1);
        push(&mut queue, "l", 100, 1);
        assert_eq!(start_all(&mut queue), "l", "long runs have every thread");
    }
}

#[test]
fn nor_does_a_heavy_member_wait_for_long_runs() {
    let mut queue = Queue::new(4, 1_000);
    push(&mut queue, "h", fuel::HEAVY, 1);
    run(&mut queue, 1);
    push(&mut queue, "a", 100 * fuel::LONG, 9);
    assert_eq!(start_and_interrupt(&mut queue), "a");
    push(&mut queue, "h", fuel::HEAVY, 1);
    assert_eq!(start_all(&mut queue), "h");
}

#[test]
fn a_run_is_interrupted_only_once_however_light_its_callers_others_are() {
    let mut queue = Queue::new(4, 1_000);
    push(&mut queue, "a", 100, 9);
    queue.push(&member("a"), ("A", fuel::LONG), true, NOW);
    let (turn, _) = queue.pop(&catalog(), NOW).unwrap();
    assert!(turn.job.0 == "A" && turn.may_be_long);
}

#[test]
fn a_member_over_its_quota_is_remembered_until_it_has_paid() {
    let (mut queue, catalog) = (Costed::new(1, 1), catalog());
    let after = |seconds| NOW + Duration::from_secs(seconds);
    queue.charge(&member("a"), 10 * catalog.default_quotas().fuel_per_second, &catalog, NOW);
    queue.forget_idle_callers(&catalog, after(4));
    push(&mut queue, "a", 0, 1);
    let (turn, slot) = queue.pop(&catalog, after(4)).unwrap();
    assert_eq!(turn.seconds_over_quota, Some(6));
    queue.finish(slot, 0);
    queue.forget_idle_callers(&catalog, after(10));
    assert!(queue.places.is_empty());
}

/// Such a queue has jobs at its head that are dropped for their age, at no cost.
#[test]
fn a_heavy_members_long_queue_is_never_taken_for_the_nodes_lag() {
    let mut queue = Queue::new(8, 1_000);
    for (fuel, count) in [(4 * fuel::HEAVY, 1), (0, 20), (100, 1), (fuel::HEAVY, 9)] {
        push(&mut queue, "h", fuel, count);
    }
    run(&mut queue, 22);
    assert_eq!(queue.delay(NOW + ACTIVE_FOR), Duration::ZERO);
    assert_eq!(start_all(&mut queue), "hh");
}

#[test]
fn the_delay_is_the_time_to_drain_the_queue_and_not_the_busiest_callers_wait() {
    let (mut queue, millis) = (Queue::new(1, 1_000), Duration::from_millis);
    push(&mut queue, "a", 1, 110);
    queue.delay(NOW);
    run(&mut queue, 10);
    assert_eq!(queue.delay(NOW + millis(100)), millis(100), "no job has waited longer");
    run(&mut queue, 50);
    assert_eq!(queue.delay(NOW + millis(190)), millis(90));
    run(&mut queue, 49);
    assert_eq!(queue.delay(NOW + millis(210)), millis(70), "a third of the longest wait");
    assert_eq!(queue.delay(NOW + millis(300)), millis(300), "it stands still");
}
