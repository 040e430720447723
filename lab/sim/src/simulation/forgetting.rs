//! Two nodes' disks forget at once, or all the replicas of a controller, in the midst of a second storm.
//!
//! Each group must go on with every commit, or stop and say so. If one has stopped, a real disk
//! comes back, and then all must go on. Meanwhile the world watches that no leader lacks a commit.
//! The audit then finds what was overwritten, or left half done.

use std::time::Duration;

use hopwire_model::{GroupId, NodeId};
use rand::Rng;
use rand::seq::SliceRandom;

use super::Simulation;
use crate::chance::{Chance, ms};
use crate::faults::pause_balancer;
use crate::world::{Cut, Death, World};

/// As long as a cluster is given to heal.
const VERDICT_WITHIN: Duration = ms(25_000);
/// A replica may tell of a loss for a moment, until it has heard its peers again.
const STOP_LASTS: Duration = ms(3_000);

impl Simulation {
    /// Takes a cluster that has healed.
    pub(super) fn suffer_forgetful_disks(&mut self) {
        // Healing cannot scrub a node that it has only just started. Rot there would be a third loss.
        self.world.placement().nodes().for_each(|node| self.world.scrub(node));
        self.await_calm();
        let map = self.world.placement();
        let group = self.random.pick(&Vec::from_iter(map.groups()));
        self.world.watch_commits_of(group);
        self.storm.spare_disks(&self.world);
        self.storm.begin(&mut self.world);

        let mut members = self.world.members(group);
        members.shuffle(&mut self.random);
        if self.random.random_bool(0.7) {
            let laggard = members[members.len() - 1];
            self.storm.remove(&[laggard], self.random.span(&[1_000, 4_000]), &mut self.world);
        }
        self.rage(4);
        if self.random.random_bool(0.4) {
            // The others then lack only the last commits.
            let cut = Cut { until: self.world.now() + ms(1_000), holds_messages: false };
            self.world.sever(&members[..2], &members[2..], cut);
        }
        self.begin_burst(self.plan.burst);
        if self.random.random_bool(0.4) && must_notice_any_loss(&self.world, group) {
            return self.make_every_replica_forget(group);
        }
        if self.random.random_bool(0.3) {
            members.shuffle(&mut self.random);
        }
        let [first, second] = [members[0], members[1]];
        let mut real = vec![(first, self.storm.make_forget(first, &mut self.world))];
        if self.random.random_bool(0.4) {
            // It may acknowledge something meanwhile, so what it had is now an old disk too.
            real.clear();
            let lull = self.random.span(&[5, 100, 400, 1_500]);
            self.run_for(lull);
        }
        if !bears_both(&self.world, [first, second]) {
            assert!(self.goes_on(), "it stopped for the disk of {first:?} alone");
            return;
        }
        real.push((second, self.storm.make_forget(second, &mut self.world)));
        if self.random.random_bool(0.4) {
            self.restart_unadvised(&members);
        }
        if self.goes_on() {
            return self.world.note(crate::coverage::LOSS_MADE_GOOD);
        }
        self.world.note(crate::coverage::STOPPED_FOR_A_LOSS);
        let (node, disk) = real.swap_remove(self.random.random_range(0..real.len()));
        self.world.crash(node, Death::Killed, ms(1));
        self.world.restore(node, disk);
        assert!(self.goes_on(), "it stays stopped, though {node:?} has its real disk back");
    }

    /// The group goes on only if some old copy happens to have every commit.
    fn make_every_replica_forget(&mut self, group: GroupId) {
        let Self { storm, world, .. } = self;
        let members = world.members(group).into_iter();
        let mut real =
            Vec::from_iter(members.map(|it| (it, storm.make_replica_forget(it, group, world))));
        if self.goes_on() {
            return;
        }
        self.world.note(crate::coverage::STOPPED_FOR_THREE_DISKS);
        // One alone may be a laggard's.
        real.shuffle(&mut self.random);
        for (node, disk) in &real[1..] {
            self.world.crash(*node, Death::Killed, ms(1));
            self.world.restore_replica(*node, group, disk);
        }
        assert!(self.goes_on(), "it stays stopped, though only {:?} lacks its disk", real[0].0);
    }

    /// Replicas hear each other, save what they have heard, and restart, before anybody else can tell them more.
    fn restart_unadvised(&mut self, nodes: &[NodeId]) {
        let cut = Cut { until: self.world.now() + ms(3_000), holds_messages: false };
        self.world.isolate(nodes, cut);
        while self.world.now() < cut.until {
            let lull = self.random.span(&[50, 400, 1_000]);
            self.run_for(lull);
            let death = self.random.pick(&[Death::Killed, Death::PowerCut]);
            self.world.crash(self.random.pick(nodes), death, self.random.span(&[1, 400]));
        }
    }

    /// The storm strikes up to so many times.
    fn rage(&mut self, strikes_max: u32) {
        for _ in 0..self.random.random_range(0..=strikes_max) {
            self.splitting.advance(&mut self.world);
            self.begin_burst(self.plan.burst.min(10));
            self.storm.strike(&mut self.world);
            let lull = self.random.span(self.plan.lulls_ms);
            self.run_for(lull);
        }
    }

    /// After some more of the storm, whether every group serves. If not, one has stopped and says so.
    fn goes_on(&mut self) -> bool {
        self.rage(3);
        self.begin_burst(4);
        self.arrivals.clear();
        self.storm.end(&mut self.world);
        let calm_at = self.world.heal();
        self.listen_until(calm_at);
        pause_balancer(&mut self.world);
        let (deadline, mut silent_at) = (self.world.now() + VERDICT_WITHIN, self.world.now());
        while self.world.now() < silent_at + STOP_LASTS {
            self.listen_until(self.world.now() + ms(250));
            let world = &self.world;
            let idle = Vec::from_iter(groups_begun(world).filter(|&it| !serves(world, it)));
            let Some(&group) = idle.first() else { return true };
            if !idle.iter().any(|&group| world.has_stopped_for_a_loss(group)) {
                silent_at = world.now();
                let replicas = world.members(group).into_iter().map(|it| world.replica(it, group));
                assert!(
                    silent_at < deadline,
                    "{group} neither goes on nor says why not: {:?}",
                    Vec::from_iter(replicas)
                );
            }
        }
        false
    }
}

/// A split's child has a log to lose before the map gives it any keys.
fn groups_begun(world: &World) -> impl Iterator<Item = GroupId> {
    let map = world.placement();
    let children = map.split_orders().iter().map(|order| GroupId::Controller(order.child));
    let has_begun = |&child: &GroupId| map.nodes().any(|it| world.replica(it, child).is_some());
    map.groups().chain(Vec::from_iter(children.filter(has_begun)))
}

fn serves(world: &World, group: GroupId) -> bool {
    let is_ready = |node| {
        world.replica(node, group).is_some_and(|it| it.consensus.ready && it.leader.is_some())
    };
    world.members(group).into_iter().all(is_ready)
}

/// A directory of three is promised to bear only one forgetful disk.
fn bears_both(world: &World, nodes: [NodeId; 2]) -> bool {
    let directory = *world.placement().replicas(GroupId::Directory);
    directory.serving.len().min(directory.wanted.len()) > 3
        || !nodes.into_iter().all(|node| directory.hosts(node))
}

/// If all three disks forget, only the loss of what is under a landmark is promised to be noticed.
/// In a move there are more than three, and a split's child may have yet to be made from this log.
fn must_notice_any_loss(world: &World, group: GroupId) -> bool {
    let map = world.placement();
    world.is_every_commit_marked()
        && !map.replicas(group).is_moving()
        && map.split_orders().is_empty()
}
