use hopwire_model::Role;

use super::*;

const RATION: u64 = 800;

fn at(milliseconds: u64) -> Moment {
    Moment(0) + Duration::from_millis(milliseconds)
}

fn firm(name: &str) -> Caller {
    Caller { role: Role::Member, name: name.into() }
}

/// A run is its caller and its cost.
type Costed = Backlog<(&'static str, u64)>;

fn queue(backlog: &mut Costed, caller: &'static str, fuel: u64, count: usize, now: Moment) {
    (0..count).for_each(|_| backlog.push(firm(caller), (caller, fuel), now));
}

/// The callers whose programs ran, in order.
fn turn(backlog: &mut Costed, now: Moment) -> String {
    let mut ran = String::new();
    while let Some((caller, fuel)) = backlog.pop(now) {
        backlog.charge(&firm(caller), fuel, now);
        if fuel >= LONG_RUN_FUEL {
            backlog.note_long_run(now);
        }
        ran += caller;
    }
    backlog.end_turn();
    ran
}

#[test]
fn callers_get_equal_fuel_however_much_each_has_queued() {
    let mut backlog = Backlog::new(RATION);
    queue(&mut backlog, "a", 100, 500, at(0));
    queue(&mut backlog, "b", 10, 200, at(0));
    let ran = turn(&mut backlog, at(0));
    assert_eq!((ran.matches('a').count(), ran.matches('b').count()), (4, 40));
}

#[test]
fn after_a_long_run_only_light_callers_run_for_a_while() {
    let mut backlog = Backlog::new(RATION);
    queue(&mut backlog, "h", LONG_RUN_FUEL, 4, at(0));
    assert_eq!([0, 50].map(|now| turn(&mut backlog, at(now))), ["h", ""]);
    assert_eq!(backlog.next_wakeup(at(50)), Some(at(200)));
    assert_eq!(backlog.delay(at(50)), Duration::from_millis(50));
    queue(&mut backlog, "l", 10, 1, at(100));
    assert_eq!([100, 200].map(|now| turn(&mut backlog, at(now))), ["l", "h"]);
    assert_eq!(backlog.delay(at(200)), Duration::ZERO);
}

#[test]
fn an_operator_does_not_wait_behind_a_member_of_its_name() {
    let mut backlog = Backlog::new(RATION);
    queue(&mut backlog, "a", 100, 500, at(0));
    backlog.push(Caller { role: Role::Operator, ..firm("a") }, ("O", 10), at(0));
    assert!(turn(&mut backlog, at(0)).contains('O'));
}

#[test]
fn in_a_lane_a_pause_holds_back_only_those_whose_own_runs_are_long() {
    let mut backlog = Costed::new(RATION);
    backlog.note_long_run_in_lane(&firm("a"), at(0));
    assert!(!backlog.may_run_in_lane(&firm("a"), HEAVY_FUEL, at(1)));
    assert!(!backlog.may_run_in_lane(&firm("b"), LONG_RUN_FUEL, at(1)));
    assert!(backlog.may_run_in_lane(&firm("b"), HEAVY_FUEL, at(1)));
    assert!(backlog.may_run_in_lane(&firm("a"), 1, at(1)));
}
