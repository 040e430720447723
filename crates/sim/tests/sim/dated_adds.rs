//! A member's bounded add to another's tally that also calls `now()`. That controller is asked last,
//! and the first vote outlasts the most that it may be dated ahead.

use hopwire_check::{Edition, probe};
use hopwire_controller::{Answer, Failure, Found, Request};
use hopwire_model::{Caller, ControllerId, HistoryId, NodeId, Placement, Role, Topology};
use hopwire_sim::world::{Death, Notice, World};
use hopwire_sim::{Plan, await_drained};

use crate::long_links::cut_two_regions_apart;
use crate::stage::*;

const OWN: u16 = 0;
const OTHERS: u16 = 1;
const FITS: i64 = 1;
const TOO_MUCH: i64 = 101;

struct Purses {
    world: World,
    own: String,
    other: String,
    sent: usize,
}

impl Purses {
    fn new(placement: Placement, link_ms: u64, fault: impl Fn(&mut World)) -> Self {
        let topology = Topology { controllers: 3, placement };
        let mut world =
            stage_planned(Plan { topology, link_delay: ms(link_ms), ..Plan::ordinary(1, 3) });
        world.deploy(Edition::Plain.of(probe::INTERPRETER));
        world.run_for(ms(1_000));
        let [own, other] = [OWN, OTHERS].map(|it| owned(&world, it, "gen_purse").next().unwrap());
        for purse in [&own, &other] {
            settled(world.ask(GATEWAY, send(purse, probe::OPEN, &[], "open")));
        }
        await_drained(&mut world);
        fault(&mut world);
        world.run_for(ms(12_000));
        Self { world, own, other, sent: 0 }
    }

    /// It has the key of the last add.
    fn request(&self, script: String) -> Request {
        let member = Caller { role: Role::Member, name: "member".into() };
        send_as(member, &self.own, probe::RUN, &[script], &self.sent.to_string())
    }

    /// Meanwhile reads at cuts that are yet to come keep the other's floor right behind the clock.
    fn add(&mut self, gateway: NodeId, amount: i64, timeout_ms: u64) -> Answer {
        self.sent += 1;
        let script = format!("do now x; try {} s y {amount} 0 100; unless y refuse", self.other);
        let mut add = self.request(script);
        if let Request::Send { timeout, .. } = &mut add {
            *timeout = ms(timeout_ms);
        }
        let Self { world, other, .. } = self;
        let ticket = world.request(gateway, add);
        let answer = (0..600).find_map(|_| {
            let mut read = get(other);
            if let Request::Read { at, .. } = &mut read {
                *at = Some(HistoryId::cut_at(world.cluster_time() + ms(300)));
            }
            world.request(leader(world, OTHERS), read);
            world.run_for(ms(10)).into_iter().find_map(|notice| match notice {
                Notice::Answered(it, answer) if Some(it) == ticket => Some(answer),
                _ => None,
            })
        });
        world.run_for(ms(3_000));
        answer.expect("it is answered")
    }

    fn leaves_a_receipt(&mut self, amount: i64, timeout_ms: u64) -> bool {
        self.add(GATEWAY, amount, timeout_ms);
        let other = self.request("do let x 1 + 1".into());
        matches!(self.world.ask(GATEWAY, other), Answer::Failed(Failure::KeyReused))
    }

    fn balance(&mut self) -> i64 {
        match self.world.ask(GATEWAY, get(&self.other)) {
            Answer::Found { found: Found::Object(Some(entry)), .. } => entry.version.tally(0),
            other => panic!("{other:?}"),
        }
    }
}

fn all_settle(link_ms: u64, fault: impl Fn(&mut World)) {
    for placement in [Placement::Spread, Placement::Homed] {
        let mut purses = Purses::new(placement, link_ms, &fault);
        let before = purses.balance();
        for gateway in NodeId::DIRECTORY {
            for amount in [FITS, TOO_MUCH] {
                let answer = purses.add(gateway, amount, 5_000);
                let case = format!("{amount}, {placement:?}, by {gateway}: {answer:?}");
                assert!(matches!(answer, Answer::Settled { .. }), "{case}");
                assert_eq!(is_committed(&answer), amount == FITS, "{case}");
            }
        }
        assert_eq!(purses.balance(), before + 3 * FITS);
    }
}

fn kill_a_follower(world: &mut World) {
    let leader = leader(world, OWN);
    world.crash(leader.sibling((leader.replica() + 1) % 3), Death::Killed, FOR_GOOD);
}

#[test]
fn they_settle_on_long_links_while_a_follower_is_dead() {
    all_settle(100, kill_a_follower);
}

#[test]
fn they_settle_while_two_far_regions_are_cut_apart() {
    all_settle(100, |world| cut_two_regions_apart(world, 2));
}

#[test]
fn they_settle_on_short_links_while_syncs_are_slow() {
    for link_ms in [1, 30] {
        all_settle(link_ms, |world| {
            for node in ControllerId(OWN).replicas() {
                world.slow_disk(node, ms(150), FOR_GOOD);
            }
        });
    }
}

/// A lane drops what has timed out. If only an amount that fits went there, that would be a free answer.
#[test]
fn no_timeout_tells_whether_one_that_misses_its_time_fits() {
    let mut purses = Purses::new(Placement::Spread, 100, kill_a_follower);
    let mut settled = 0;
    for timeout_ms in (600..2_600).step_by(200) {
        if purses.leaves_a_receipt(TOO_MUCH, timeout_ms) {
            assert!(purses.leaves_a_receipt(FITS, timeout_ms + 20), "only what fits was dropped");
            settled += 1;
        }
    }
    assert!((1..10).contains(&settled), "{settled} of 10 refusals settled");
}
