//! A member's bounded add to another's tally that also calls `now()`. Its vote outlasts
//! the most that it may be dated ahead.

use hopwire_check::{Edition, probe};
use hopwire_model::{Caller, ControllerId, HistoryId, Layout, NodeId, Role};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Found};
use hopwire_sim::world::{Death, Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained};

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
    fn new(layout: Layout, link_ms: u64, fault: impl Fn(&mut World)) -> Self {
        let cluster = Cluster::apart(3, layout);
        let mut world =
            stage_planned(Plan { cluster, link_delay: ms(link_ms), ..Plan::ordinary(1, 3) });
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

    fn balance(&mut self) -> i64 {
        match self.world.ask(GATEWAY, get(&self.other)) {
            Answer::Found { found: Found::Object(Some(entry)), .. } => entry.version.tally(0),
            other => panic!("{other:?}"),
        }
    }
}

fn all_settle(link_ms: u64, fault: impl Fn(&mut World)) {
    for layout in [Layout::Spread, Layout::Homed] {
        let mut purses = Purses::new(layout, link_ms, &fault);
        let before = purses.balance();
        for gateway in DIRECTORY {
            for amount in [FITS, TOO_MUCH] {
                let answer = purses.add(gateway, amount, 5_000);
                let case = format!("{amount}, {layout:?}, by {gateway:?}: {answer:?}");
                assert!(matches!(answer, Answer::Settled { .. }), "{case}");
                assert_eq!(is_committed(&answer), amount == FITS, "{case}");
            }
        }
        assert_eq!(purses.balance(), before + 3 * FITS);
    }
}

fn kill_a_follower(world: &mut World) {
    let leader = leader(world, OWN);
    world.crash(sibling(world, leader, 1), Death::Killed, FOR_GOOD);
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
            for node in world.replicas(ControllerId(OWN)) {
                world.slow_disk(node, ms(150), FOR_GOOD);
            }
        });
    }
}
