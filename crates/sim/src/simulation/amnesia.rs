//! Two or three disks of one group forget, in the midst of a second storm.
//!
//! The group must go on with every commit, or stop and say so. If it has stopped, the real disks come
//! back one at a time, and it must go on by the time that only one is still missing. Meanwhile the world
//! watches that no leader lacks a commit. The audit then finds what was overwritten, or left half done.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_consensus::Status;
use hopwire_model::{LogPosition, NodeId, REPLICAS};
use rand::Rng;
use rand::seq::SliceRandom;

use super::Simulation;
use crate::chance::{Chance, ms};
use crate::coverage::{LOSS_MADE_GOOD, STOPPED_FOR_A_LOSS};
use crate::disk::Disk;
use crate::world::{Cut, Death};

/// The directory has logged by then how far a replica had come. See [`Simulation::age_backups`].
const LAST_MOMENT: Duration = ms(2_000);
/// As long as a cluster is given to heal.
const VERDICT_WITHIN: Duration = ms(25_000);
/// A replica may tell of a loss for a moment, until it has heard its peers again.
const STOP_LASTS: Duration = ms(3_000);

type Group = [NodeId; REPLICAS as usize];

impl Simulation {
    /// Takes a cluster that has healed.
    pub(super) fn suffer_amnesia(&mut self) {
        let nodes = self.plan.topology.nodes().len() as u16;
        let member = NodeId(self.random.random_range(0..nodes));
        let mut group: Group = [0, 1, 2].map(|seat| member.sibling(seat));
        self.world.watch_commits_of(member.controller());
        let are_old = self.age_backups(group);
        let is_directory = member.controller().is_none();
        if is_directory && are_old && self.random.random_bool(0.5) {
            return self.restore_the_directory(group);
        }
        self.storm.set_apart(member.controller(), are_old && !is_directory);
        self.storm.begin(&mut self.world);

        group.shuffle(&mut self.random);
        let has_laggard = self.random.random_bool(0.7);
        if has_laggard {
            self.storm.remove(&group[2..], self.random.span(&[1_000, 4_000]), &mut self.world);
        }
        self.rage(4);
        // One disk may still be making good its loss when the others forget. Its replica may have
        // acknowledged something since, so what it had before is now an old disk, and stays away.
        let mut forgetful = BTreeSet::new();
        if self.random.random_bool(0.4) {
            let first = self.random.pick(&group);
            self.storm.make_forget(first, &mut self.world);
            forgetful.insert(first);
            let lull = self.random.span(&[5, 100, 400, 1_500]);
            self.run_for(lull);
        }
        if self.random.random_bool(0.4) {
            // The third then lacks only commits of which the directory has yet to hear.
            let cut = Cut { until: self.world.now() + ms(1_000), holds_messages: false };
            self.world.cut(&group[..2], &group[2..], cut);
        }
        self.begin_burst(self.plan.burst);
        if self.random.random_bool(0.3) {
            group.shuffle(&mut self.random);
        }
        let count = self.random.pick(&[2 - forgetful.len(), 2, 2, 3]);
        let forget = |&node: &NodeId| (node, self.storm.make_forget(node, &mut self.world));
        let mut real: Vec<(NodeId, Disk)> = group[..count].iter().map(forget).collect();
        real.shuffle(&mut self.random);
        if self.random.random_bool(0.4) {
            self.restart_unadvised(group);
        } else if self.random.random_bool(0.4) {
            self.override_without_one(group);
        }
        self.put_back(group, real, &forgetful, 3);
    }

    /// The directory's disks may be old, but only beside a laggard, and in calm.
    ///
    /// Open: see journal/bug-old-disk-beside-an-empty-one.md. Nobody remembers how far each of its seats
    /// had come, so if the third lacks only its last moment, all but its answers may be lost. And the other
    /// nodes remember the group's landmark only while they run.
    fn restore_the_directory(&mut self, mut group: Group) {
        self.storm.set_apart(None, true);
        group.shuffle(&mut self.random);
        let (laggard, back_at) = (group[2], self.world.now() + 2 * LAST_MOMENT);
        self.storm.remove(&[laggard], 2 * LAST_MOMENT, &mut self.world);
        self.begin_burst(self.plan.burst);
        self.run_for(LAST_MOMENT);
        let last = |node| self.world.log(node).entries.last().map(|entry| entry.position);
        let reach = self.world.status(laggard).map(|it| it.consensus.last).max(last(laggard));
        let beyond = reach.map_or(u64::MAX, |it| it.index + 1);
        let is_ahead =
            |node| self.world.status(node).is_some_and(|it| it.consensus.applied > beyond);
        if !group[..2].iter().copied().all(is_ahead) {
            return;
        }
        self.world.count_commits_as_told();
        self.run_for(back_at.saturating_sub(self.world.now() + ms(500)));
        if self.world.status(laggard).is_some() {
            // By held messages or a detour, it may get all but a moment that no node remembers.
            self.world.excuse_untold_commits();
        }
        let forget = |&node: &NodeId| (node, self.storm.make_forget(node, &mut self.world));
        let real = group[..2].iter().map(forget).collect();
        self.put_back(group, real, &BTreeSet::new(), 0);
    }

    /// Brings `real` disks back until the group goes on, with up to so many strikes before each.
    fn put_back(
        &mut self,
        group: Group,
        mut real: Vec<(NodeId, Disk)>,
        forgetful: &BTreeSet<NodeId>,
        strikes_max: u32,
    ) {
        let mut outcome = LOSS_MADE_GOOD;
        while !self.goes_on(group, strikes_max) {
            outcome = STOPPED_FOR_A_LOSS;
            let missing = forgetful.iter().chain(real.iter().map(|(node, _)| node));
            let missing = BTreeSet::from_iter(missing.copied());
            assert!(missing.len() > 1, "it stopped for {missing:?} alone: {:?}", self.logs(group));
            let (node, disk) = real.pop().expect("only one forgot earlier");
            self.world.crash(node, Death::Killed, ms(1));
            self.world.put_disk(node, disk);
        }
        self.world.note(outcome);
    }

    /// Lets the group get beyond every backup so far, and the directory hear of that. Returns whether
    /// those may then come back beside another loss.
    ///
    /// No later backup is used. A commit that nobody has applied yet may rightly be lost, and the world
    /// demands every commit of a leader. The scripted tests of `forgetting` play the last moment.
    fn age_backups(&mut self, group: Group) -> bool {
        group.into_iter().for_each(|node| self.storm.back_up(node, &self.world));
        let newest = self.logs(group).iter().map(|log| log.last).max();
        let LogPosition { index, .. } = newest.expect("a healed group runs");
        self.begin_burst(self.plan.burst);
        self.run_for(ms(400));
        self.arrivals.clear();
        let is_beyond = self.logs(group).iter().all(|log| log.applied > index);
        self.listen_until(self.world.now() + LAST_MOMENT);
        is_beyond
    }

    /// Replicas hear each other, save what they have heard, and restart, before anybody else can tell them more.
    fn restart_unadvised(&mut self, group: Group) {
        let cut = Cut { until: self.world.now() + ms(3_000), holds_messages: false };
        self.world.isolate(&group, cut);
        while self.world.now() < cut.until {
            let lull = self.random.span(&[50, 400, 1_000]);
            self.run_for(lull);
            let death = self.random.pick(&[Death::Killed, Death::PowerCut]);
            self.world.crash(self.random.pick(&group), death, self.random.span(&[1, 400]));
        }
    }

    /// The operator vouches for two disks, rightly or not.
    fn override_without_one(&mut self, mut group: Group) {
        group.shuffle(&mut self.random);
        group.into_iter().for_each(|node| self.world.crash(node, Death::Killed, ms(3_000)));
        group[1..].iter().for_each(|&node| self.world.start_with_override(node));
        self.run_for(ms(2_000));
    }

    /// The storm strikes up to so many times.
    fn rage(&mut self, strikes_max: u32) {
        for _ in 0..self.random.random_range(0..=strikes_max) {
            self.begin_burst(self.plan.burst.min(10));
            self.storm.strike(&mut self.world);
            let lull = self.random.span(self.plan.lulls_ms);
            self.run_for(lull);
        }
    }

    /// After some more of the storm, whether the group serves. If not, it has stopped and says so.
    fn goes_on(&mut self, group: Group, strikes_max: u32) -> bool {
        self.rage(strikes_max);
        self.begin_burst(4);
        self.arrivals.clear();
        self.storm.end(&mut self.world);
        let calm_at = self.world.heal();
        self.listen_until(calm_at);
        let (deadline, mut silent_at) = (self.world.now() + VERDICT_WITHIN, self.world.now());
        while self.world.now() < silent_at + STOP_LASTS {
            self.listen_until(self.world.now() + ms(250));
            let logs = self.logs(group);
            if logs.len() == group.len() && logs.iter().all(|it| it.ready && it.leader.is_some()) {
                return true;
            }
            if !logs.iter().any(tells_of_a_loss) || logs.iter().any(|it| it.leader.is_some()) {
                silent_at = self.world.now();
                assert!(silent_at < deadline, "it neither goes on nor says why not: {logs:?}");
            }
        }
        false
    }

    fn logs(&self, group: Group) -> Vec<Status> {
        let log = |node| Some(self.world.status(node)?.consensus);
        group.into_iter().filter_map(log).collect()
    }
}

fn tells_of_a_loss(log: &Status) -> bool {
    log.loss.is_some() || log.gap.is_some_and(|gap| gap.is_stuck)
}
