use hopwire_model::Role;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::admission::{Gate, Rank, Tolerance};
use crate::timing::TICK;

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

#[test]
fn on_a_strained_replica_every_heavy_run_makes_way_for_light_callers_if_there_are_any() {
    let mut backlog = Costed::new(RATION);
    assert!(!backlog.is_long(HEAVY_FUEL, true, at(0)));
    backlog.charge(&firm("l"), 10, at(0));
    assert!(backlog.is_long(HEAVY_FUEL, true, at(1)));
    assert!(!backlog.is_long(HEAVY_FUEL, false, at(1)) && !backlog.is_long(10, true, at(1)));
}

/// A slow machine, on which a turn's ration takes longer than the lag that the gate allows. The
/// flood comes through a dozen gateways, each of which lets in one whenever the bar allows.
#[test]
fn a_flood_of_heavy_runs_through_many_gateways_does_not_get_light_callers_barred() {
    let (mut backlog, mut gate) = (Costed::new(4_000_000), Gate::new(Tolerance::default()));
    let (mut random, mut now, mut lateness) = (ChaCha8Rng::seed_from_u64(1), 0, [0; 2]);
    let (mut barred, mut heavy_runs) = (0, 0);
    let mut heavy_waiting = 0;
    while now < 20_000 {
        for _ in 0..lateness[1] / 2 {
            match gate.admits(Rank::behind(0, &mut random)) {
                true => queue(&mut backlog, "l", 15_000, 1, at(now)),
                false => barred += u32::from(now > 2_000),
            }
        }
        let free_gateways = 12 - heavy_waiting;
        for _ in 0..free_gateways {
            if gate.admits(Rank::behind(0, &mut random)) {
                queue(&mut backlog, "h", 1_000_000, 1, at(now));
                heavy_waiting += 1;
            }
        }
        let lag = Duration::from_millis(lateness[0].min(lateness[1]));
        let (is_strained, mut burnt) = (lag > TICK || gate.bar().is_some(), 0);
        while let Some((caller, fuel)) = backlog.pop(at(now)) {
            if backlog.is_long(fuel, is_strained, at(now)) {
                backlog.note_long_run(at(now));
            }
            backlog.charge(&firm(caller), fuel, at(now));
            let is_heavy = usize::from(caller == "h");
            (heavy_waiting, heavy_runs) = (heavy_waiting - is_heavy, heavy_runs + is_heavy);
            burnt += fuel;
        }
        backlog.end_turn();
        lateness = [lateness[1], 2 + burnt / 50_000];
        now += lateness[1];
        gate.tick(lag.max(backlog.delay(at(now))), at(now));
    }
    assert_eq!(barred, 0);
    assert!(heavy_runs > 100, "{heavy_runs}");
}
